package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"syncset/internal/controller"
	"syncset/internal/transport"
)

func newRelocateControllersCommand() *cobra.Command {
	var flags controllerFlags
	command := &cobra.Command{
		Use:   "relocate-controllers",
		Short: "Let controllers that restarted at new addresses find each other",
		Long: "Let controllers that restarted at new addresses, with their data directories, find each other and store\n" +
			"the addresses. It needs no leader and loses nothing. Give the nodes the new addresses in --controllers too.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return flags.runWithEndpoint(command, func(ctx context.Context, endpoint *transport.Endpoint) error {
				if err := controller.Relocate(ctx, endpoint, flags.addresses); err != nil {
					return err
				}
				_, err := fmt.Fprintln(command.OutOrStdout(), "The controllers have stored their addresses.")
				return err
			})
		},
	}
	flags.addFlags(command, "current HOST:PORT of every running controller, comma-separated (required)")
	requireFlags(command, "controllers")
	return command
}
