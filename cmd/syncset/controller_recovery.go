package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"syncset/internal/controller"
	"syncset/internal/transport"
)

var errDataLossNotAccepted = errors.New("this command can lose acknowledged writes; read --help, then repeat it with --accept-data-loss")

func newOverrideRecoveryCommand() *cobra.Command {
	var flags controllerFlags
	var acceptsDataLoss bool
	command := &cobra.Command{
		Use:   "override-recovery",
		Short: "Let restarted controllers elect a leader with a bare majority",
		Long: "A restarted controller waits until enough others (3 of 5 or 6, both peers of 3) confirm that its disk is\n" +
			"current. This command lets a bare majority proceed. Nothing is lost if their disks are current. If one\n" +
			"was restored from a backup or has dropped writes, committed changes and acknowledged writes can be lost.\n" +
			"It also releases controllers that lack committed changes which a node has seen, and then discards those\n" +
			"changes. `syncset recover-cluster` keeps them, so prefer it in that case.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if !acceptsDataLoss {
				return errDataLossNotAccepted
			}
			return flags.runWithEndpoint(command, func(ctx context.Context, endpoint *transport.Endpoint) error {
				if err := controller.OverrideRecovery(ctx, endpoint, flags.addresses); err != nil {
					return err
				}
				_, err := fmt.Fprintln(command.OutOrStdout(), "The controllers take part in elections again.")
				return err
			})
		},
	}
	flags.addFlags(command, "HOST:PORT of the running controllers, comma-separated (required)")
	requireFlags(command, "controllers")
	command.Flags().BoolVar(&acceptsDataLoss, "accept-data-loss", false, "confirm the risk described above")
	return command
}
