package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	controllerclient "syncset/internal/controller/client"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/operations"
	"syncset/internal/tools/admin"
	"syncset/internal/tools/client"
	"syncset/internal/transport"
)

// statusAttemptTimeout lets the command go on to the next --url when a node is silent.
const statusAttemptTimeout = 5 * time.Second

func newStatusCommand() *cobra.Command {
	options := client.Options{Timeout: statusAttemptTimeout}
	var controllers controllerFlags
	var isJSON bool
	command := &cobra.Command{
		Use:   "status",
		Short: "Report the problems of the cluster, each with its remedy",
		Long: "Report the problems of the cluster, each with its remedy. If no node answers, the controllers\n" +
			"in --controllers are asked directly. Exits non-zero if the health is red or unknown.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			clusterClient, err := client.New(options)
			if err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(command.Context(), controllers.timeout)
			defer cancel()
			status, nodeError := admin.Operator{Client: clusterClient}.GetStatus(ctx)
			if nodeError != nil {
				if len(controllers.addresses) == 0 && client.IsAccessError(nodeError) {
					return nodeError
				} else if len(controllers.addresses) == 0 {
					return fmt.Errorf("%w; use --url for another node, or --controllers to ask the controllers directly", nodeError)
				}
				if err := controllers.runWithEndpoint(command, func(ctx context.Context, endpoint *transport.Endpoint) error {
					status = operations.BuildStatus(nil, &protocol.ControlPlaneStatus{Controllers: controllerclient.ListControllers(ctx, endpoint, controllers.addresses)})
					return nil
				}); err != nil {
					return err
				}
			}
			return errors.Join(nodeError, printStatus(command, status, isJSON))
		},
	}
	options.AddFlags(command.Flags())
	controllers.addFlags(command, "HOST:PORT of the controllers to ask if no node answers, comma-separated")
	command.Flags().BoolVar(&isJSON, "json", false, "print the full status as JSON")
	return command
}

// printStatus returns an error if the cluster is not available.
func printStatus(command *cobra.Command, status *operations.Status, isJSON bool) (err error) {
	if isJSON {
		encoder := json.NewEncoder(command.OutOrStdout())
		encoder.SetIndent("", "  ")
		err = encoder.Encode(status)
	} else {
		_, err = fmt.Fprint(command.OutOrStdout(), admin.FormatStatus(status))
	}
	switch {
	case err != nil:
		return err
	case status.Shards.Unavailable > 0:
		return fmt.Errorf("%d of %d shards are unavailable", status.Shards.Unavailable, status.Shards.Total)
	case status.Leader == "":
		return errors.New("the control plane has no reachable leader")
	case status.Health == operations.HealthRed || status.Health == operations.HealthUnknown:
		return fmt.Errorf("the health is %s", status.Health)
	}
	return nil
}
