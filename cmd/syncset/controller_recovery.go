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

func addDataLossFlag(command *cobra.Command) {
	isAccepted := command.Flags().Bool("accept-data-loss", false, "confirm the risk described above")
	command.PreRunE = func(*cobra.Command, []string) error {
		if !*isAccepted {
			return errDataLossNotAccepted
		}
		return nil
	}
}

func newOverrideRecoveryCommand() *cobra.Command {
	var flags controllerFlags
	command := &cobra.Command{
		Use:   "override-recovery",
		Short: "Let restarted controllers elect a leader with a bare majority",
		Long: "A restarted controller waits until enough others (3 of 5, both peers of 3) confirm that its disk is\n" +
			"current. This command lets a bare majority proceed. Nothing is lost if their disks are current. If one\n" +
			"was restored from a backup or has dropped writes, committed changes and acknowledged writes can be lost.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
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
	addDataLossFlag(command)
	return command
}

func newResetControllersCommand() *cobra.Command {
	var options controller.Options
	command := &cobra.Command{
		Use:   "reset-controllers",
		Short: "Make one stopped controller the only member, after a majority of disks is lost",
		Long: "Make one stopped controller the only member of its cluster. Choose the survivor whose log ends at the\n" +
			"highest index in `syncset status`, and stop the others permanently. Changes that its log lacks are lost,\n" +
			"which can lose acknowledged writes. Then start it, restart the nodes, and add controllers with empty\n" +
			"data directories by `syncset add-controller`. While all nodes have their disks, prefer\n" +
			"`syncset recover-cluster`, which loses no acknowledged write.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			stateVersion, err := controller.ResetMembership(options)
			if err == nil {
				_, err = fmt.Fprintf(command.OutOrStdout(), "Controller %s is the only member, with the changes through state version %d.\n", options.Name, stateVersion)
			}
			return err
		},
	}
	command.Flags().StringVar(&options.Name, "name", "", "the controller's name (required)")
	command.Flags().StringVar(&options.DataDirectory, "data-dir", "", "its data directory (required)")
	command.Flags().StringVar(&options.AdvertiseAddress, "advertise", "", "its advertised HOST:PORT (required)")
	requireFlags(command, "name", "data-dir", "advertise")
	addDataLossFlag(command)
	return command
}
