package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/spf13/cobra"

	"syncset/internal/tools/admin"
	"syncset/internal/tools/client"
)

// operationAttemptTimeout exceeds the node's own timeout of a request to the control plane.
const operationAttemptTimeout = 35 * time.Second

// operation returns the line to print after its success, if any.
type operation func(ctx context.Context, operator admin.Operator, arguments []string) (string, error)

// bindOperation gives command the connection flags, and makes it call run.
func bindOperation(command *cobra.Command, defaultTimeout time.Duration, run operation) *cobra.Command {
	options := client.Options{Timeout: operationAttemptTimeout}
	options.AddFlags(command.Flags())
	timeout := command.Flags().Duration("timeout", defaultTimeout, "maximum wait for the result")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		clusterClient, err := client.New(options)
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(command.Context(), *timeout)
		defer cancel()
		result, err := run(ctx, admin.Operator{Client: clusterClient}, arguments)
		if err == nil && result != "" {
			_, err = fmt.Fprintln(command.OutOrStdout(), result)
		}
		return err
	}
	return command
}

func newDrainCommand() *cobra.Command {
	command := &cobra.Command{Use: "drain NODE", Short: "Move all copies off a node", Args: requireOneArgument}
	shouldWait := command.Flags().Bool("wait", true, "wait until the node has no copy; the drain continues if the wait is interrupted")
	return bindOperation(command, 24*time.Hour, func(ctx context.Context, operator admin.Operator, arguments []string) (string, error) {
		name := arguments[0]
		if err := operator.SetDraining(ctx, name, true); err != nil {
			return "", err
		}
		printRackWarnings(ctx, command, operator)
		if !*shouldWait {
			return fmt.Sprintf("Node %s is draining.", name), nil
		}
		irreplaceableData, err := operator.WaitUntilDrained(ctx, name, func(copyCount int) { command.PrintErrf("%d copies left\n", copyCount) })
		if irreplaceableData != "" {
			return fmt.Sprintf("Node %s is drained. Keep its disk: it %s.", name, irreplaceableData), err
		}
		return fmt.Sprintf("Node %s is drained.", name), err
	})
}

func newUndrainCommand() *cobra.Command {
	command := &cobra.Command{Use: "undrain NODE", Short: "Let a drained node take copies again", Args: requireOneArgument}
	return bindOperation(command, time.Minute, func(ctx context.Context, operator admin.Operator, arguments []string) (string, error) {
		return fmt.Sprintf("Node %s takes copies again.", arguments[0]), operator.SetDraining(ctx, arguments[0], false)
	})
}

func newRemoveNodeCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "remove-node NODE", Short: "Remove a drained or dead node from the cluster", Args: requireOneArgument,
		Long: "Remove a drained or dead node from the cluster. It is refused while the node has an in-sync copy.\n" +
			"A running node exits, so --url must include another one.",
	}
	return bindOperation(command, time.Minute, func(ctx context.Context, operator admin.Operator, arguments []string) (string, error) {
		if err := operator.RemoveNode(ctx, arguments[0]); err != nil {
			return "", err
		}
		printRackWarnings(ctx, command, operator)
		return fmt.Sprintf("Removed node %s.", arguments[0]), nil
	})
}

// printRackWarnings follows a change that has succeeded, so its own failure does not fail the command.
func printRackWarnings(ctx context.Context, command *cobra.Command, operator admin.Operator) {
	ctx, cancel := context.WithTimeout(ctx, statusAttemptTimeout)
	defer cancel()
	status, err := operator.GetStatus(ctx)
	if err != nil {
		command.PrintErrf("Warning: the remaining racks were not checked; run `syncset status`: %v\n", err)
	}
	for _, warning := range status.RackWarnings {
		command.PrintErrln("Warning:", admin.ReplaceUnprintable(warning))
	}
}

func newAddControllerCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "add-controller HOST:PORT", Short: "Add a running controller with an empty data directory", Args: requireOneArgument,
		Long: "Add a running controller with an empty data directory, and wait until it votes. It replaces an\n" +
			"unreachable controller of the same name. For a member that has moved, this updates its address.",
	}
	return bindOperation(command, time.Minute, func(ctx context.Context, operator admin.Operator, arguments []string) (string, error) {
		return fmt.Sprintf("The controller at %s is a voter.", arguments[0]), operator.AddController(ctx, arguments[0])
	})
}

func newRemoveControllerCommand() *cobra.Command {
	command := &cobra.Command{Use: "remove-controller NAME", Short: "Remove a controller, unless that leaves no majority", Args: requireOneArgument}
	return bindOperation(command, time.Minute, func(ctx context.Context, operator admin.Operator, arguments []string) (string, error) {
		return fmt.Sprintf("Removed controller %s. Stop its process.", arguments[0]), operator.RemoveController(ctx, arguments[0])
	})
}

func newAcceptDataLossCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "accept-data-loss", Short: "Force a primary for unavailable shards, losing the writes that its copy lacks", Args: cobra.NoArgs,
		Long: "Make the copy on --node the primary of each shard in --shard. Acknowledged writes that this copy lacks\n" +
			"are lost. The other copies are replaced, and stay on their disks for `syncset salvage` until `syncset discard-kept-copies`.",
	}
	index := command.Flags().String("index", "", "index name (required)")
	shards := command.Flags().UintSlice("shard", nil, "shard numbers, comma-separated (required)")
	node := command.Flags().String("node", "", "name of a live node (required)")
	allowsEmpty := command.Flags().Bool("allow-empty-primary", false, "start the shard with no documents if --node has no intact copy")
	requireFlags(command, "index", "shard", "node")
	return bindOperation(command, time.Minute, func(ctx context.Context, operator admin.Operator, _ []string) (string, error) {
		var refusals []error
		for _, shard := range *shards {
			if shard > math.MaxUint32 {
				refusals = append(refusals, fmt.Errorf("shard %s/%d does not exist", *index, shard))
			} else if err := operator.AcceptDataLoss(ctx, *index, uint32(shard), *node, *allowsEmpty); err != nil {
				refusals = append(refusals, fmt.Errorf("shard %s/%d: %w", *index, shard, err))
			} else {
				_, _ = fmt.Fprintf(command.OutOrStdout(), "The primary of %s/%d is now on node %s.\n", *index, shard, *node)
			}
		}
		return "", errors.Join(refusals...)
	})
}

func newDiscardKeptCopiesCommand() *cobra.Command {
	command := &cobra.Command{Use: "discard-kept-copies", Short: "Delete a shard's copies that were kept for salvage", Args: cobra.NoArgs}
	index := command.Flags().String("index", "", "index name (required)")
	shard := command.Flags().Uint32("shard", 0, "shard number (required)")
	requireFlags(command, "index", "shard")
	return bindOperation(command, time.Minute, func(ctx context.Context, operator admin.Operator, _ []string) (string, error) {
		return fmt.Sprintf("The nodes delete their kept copies of %s/%d once it has all its replicas.", *index, *shard), operator.DiscardKeptCopies(ctx, *index, *shard)
	})
}

func newDiscardQuarantineCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "discard-quarantine", Short: "Delete the unproven writes that syncset status warns of", Args: cobra.NoArgs,
		Long: "Delete the log entries that the nodes have saved for shards with unproven writes. Those writes were never acknowledged,\n" +
			"unless two nodes of a shard started with old disks. In that case, export them with `syncset salvage` first.",
	}
	shardID := command.Flags().Uint64("shard-id", 0, "delete only the entries of the shard with this id, which syncset status prints")
	return bindOperation(command, time.Minute, func(ctx context.Context, operator admin.Operator, _ []string) (string, error) {
		if command.Flags().Changed("shard-id") && *shardID == 0 {
			return "", errors.New("--shard-id is 0, expected a positive id")
		}
		return "The nodes have deleted the quarantined entries.", operator.DiscardQuarantine(ctx, *shardID)
	})
}
