package main

import (
	"fmt"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"syncset/internal/tools/devcluster"
)

func newDevCommand() *cobra.Command {
	options := devcluster.Options{Configure: devcluster.AddControllerRack}
	var isSecure bool
	command := &cobra.Command{
		Use:   "dev",
		Short: "Run a local cluster, one process per node, controller and gateway",
		Long: "Create a cluster on loopback, or reopen the one in --data-dir, and run it until SIGINT or SIGTERM.\n" +
			"Once it is ready, cluster.json in --data-dir lists each process with its pid and the command that restarts it.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := options.Validate(); err != nil {
				return err
			}
			if isSecure {
				if err := options.EnableSecurity(); err != nil {
					return err
				}
				command.PrintErrf("The password of user admin is in %s. Clients must trust %s.\n",
					filepath.Join(options.DataDirectory, devcluster.AdminPasswordFileName), options.Client.CAFile)
			}
			cluster, err := devcluster.Start(command.Context(), options)
			if err != nil {
				return err
			}
			output := command.OutOrStdout()
			for _, node := range slices.Concat(cluster.GetNodes(), cluster.GetGateways()) {
				fmt.Fprintf(output, "%-8s %-7s %s\n", node.Name, node.Rack, node.URL)
			}
			if len(cluster.GetNodes()) == 1 {
				fmt.Fprintln(output, `A single node accepts writes only to an index with "number_of_replicas": 0.`)
			}
			fmt.Fprintf(output, "Ready: %d nodes and %d controllers, listed in %s. Press Ctrl-C to stop.\n", len(cluster.GetNodes()),
				len(cluster.GetControllers()), filepath.Join(options.DataDirectory, devcluster.ManifestFileName))
			<-command.Context().Done()
			return cluster.Stop()
		},
	}
	options.AddFlags(command.Flags())
	command.Flags().StringVar(&options.DataDirectory, "data-dir", "syncset-data", "directory for data, logs and cluster.json")
	command.Flags().BoolVar(&isSecure, "secure", false, "use mutual TLS, HTTPS and authentication")
	return command
}
