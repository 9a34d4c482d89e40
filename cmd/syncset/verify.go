package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"syncset/internal/tools/client"
)

func newVerifyCommand() *cobra.Command {
	var options client.Options
	command := &cobra.Command{
		Use:   "verify",
		Short: "Compare all copies of every shard at a common checkpoint",
		Long: "Compare all copies of every shard at a common checkpoint.\n" +
			"Exits non-zero if copies differ or an in-sync copy cannot be compared. Writes can continue meanwhile.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			clusterClient, err := client.New(options)
			if err != nil {
				return err
			}
			verification, err := clusterClient.VerifyCopies(command.Context())
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "OK: %d copies of %d shards match\n", verification.CopyCount, verification.ShardCount)
			if verification.UncomparedCount > 0 {
				fmt.Fprintf(command.OutOrStdout(), "Not compared: %d copies that are out of sync or missing; `syncset status` says why\n", verification.UncomparedCount)
			}
			return nil
		},
	}
	options.AddFlags(command.Flags())
	command.Flags().DurationVar(&options.Timeout, "timeout", time.Hour, "maximum wait for the result")
	return command
}
