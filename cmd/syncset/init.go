package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"syncset/internal/controller"
	controllerclient "syncset/internal/controller/client"
	"syncset/internal/controller/wire"
	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/operations"
	"syncset/internal/tools/admin"
	"syncset/internal/transport"
)

func newInitCommand() *cobra.Command {
	var flags controllerFlags
	var source passwordFlags
	var clusterVersion uint32
	command := &cobra.Command{
		Use:   "init",
		Short: "Create a cluster from running controllers",
		Long: "Create a cluster from running controllers with empty data directories. If one of them already\n" +
			"belongs to a cluster, no new one is created, so the command is safe to repeat.\n" +
			"It is refused while the nodes of an existing cluster are connecting; see `syncset recover-cluster`.\n" +
			"In three racks or zones, run six controllers, two in each and with --rack. The command warns of a weaker layout.\n" +
			"With --tls-dir a new cluster gets the user \"admin\", with the given password or a random one that is printed.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			isSecure := flags.security.TLSDirectory != ""
			if source.isSet() && !isSecure {
				return errors.New("an admin password needs --tls-dir: a cluster without TLS does not authenticate clients")
			}
			saveAdmin, err := prepareAdmin(command, source, 0)
			if err != nil {
				return err
			}
			return flags.runWithEndpoint(command, func(ctx context.Context, endpoint *transport.Endpoint) error {
				clusterID, isCreated, err := controller.Initialize(ctx, endpoint, flags.addresses, clusterVersion)
				if err != nil {
					return err
				}
				printLayoutWarnings(command, controllerclient.ListControllers(ctx, endpoint, flags.addresses), clusterVersion)
				format := "Cluster %s already exists.\n"
				if isCreated {
					format = "Created cluster %s.\n"
				}
				if _, err := fmt.Fprintf(command.OutOrStdout(), format, clusterID); err != nil || !isSecure {
					return err
				}
				if !isCreated {
					command.PrintErrln("Its users are unchanged. `syncset users reset-admin` sets the admin's password.")
					return nil
				}
				return saveAdmin(ctx, endpoint, flags.addresses)
			})
		},
	}
	flags.addFlags(command, "advertised HOST:PORT of every controller, comma-separated (required)")
	source.addFlags(command, "admin-password")
	command.Flags().Uint32Var(&clusterVersion, "cluster-version", cluster.LatestVersion, "cluster version of a new cluster, 5 or 6; at 5, processes of release 0.5.0 can join")
	requireFlags(command, "controllers")
	return command
}

// printLayoutWarnings ignores what the controllers wait for, because some have not heard from the first leader yet.
func printLayoutWarnings(command *cobra.Command, controllers []*protocol.ControllerInfo, clusterVersion uint32) {
	for _, info := range controllers {
		if !strings.HasPrefix(info.Problem, wire.ProblemUnreachable) {
			info.Problem = ""
		}
	}
	problems, warnings := operations.FindElectionRisks(controllers)
	for _, risk := range slices.Concat(problems, warnings) {
		command.PrintErrln(admin.ReplaceUnprintable("Warning: " + risk.Description + " " + risk.Remedy))
	}
}
