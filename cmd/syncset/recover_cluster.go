package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"syncset/internal/controller"
	"syncset/internal/transport"
)

// maxRiskCount bounds the output for a cluster with thousands of affected shards.
const maxRiskCount = 100

func newRecoverClusterCommand() *cobra.Command {
	var flags controllerFlags
	var acceptsDataLoss bool
	command := &cobra.Command{
		Use:   "recover-cluster",
		Short: "Rebuild the control plane from the nodes, after the controllers' disks are lost",
		Long: "Rebuild the control plane from the nodes. Stop all old controllers permanently, start controllers with\n" +
			"empty data directories, and start all nodes. The nodes stop serving and report their copies, and each\n" +
			"shard continues from its newest intact copy. Indices, templates, settings and users return.\n" +
			"If a node has not reported within --timeout, or a copy that may be newer is missing or damaged, the\n" +
			"command names them and needs --accept-data-loss.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return flags.runWithEndpoint(command, func(_ context.Context, endpoint *transport.Endpoint) error {
				state, risks, err := controller.RecoverCluster(command.Context(), endpoint, flags.addresses, flags.timeout, acceptsDataLoss)
				if len(risks) > maxRiskCount {
					risks = append(risks[:maxRiskCount], fmt.Sprintf("and %d more", len(risks)-maxRiskCount))
				}
				for _, risk := range risks {
					command.PrintErrln("*", risk)
				}
				if err == nil {
					_, err = fmt.Fprintf(command.OutOrStdout(), "Recovered cluster %s with %d nodes, %d indices and %d users.\n",
						state.ClusterID, len(state.Nodes), len(state.Indices), len(state.Users))
				}
				return err
			})
		},
	}
	flags.addFlags(command, "advertised HOST:PORT of every new controller, comma-separated (required)")
	command.Flags().BoolVar(&acceptsDataLoss, "accept-data-loss", false, "recover although nodes or copies are missing or damaged")
	requireFlags(command, "controllers")
	return command
}
