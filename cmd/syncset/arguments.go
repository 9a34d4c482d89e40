package main

import (
	"fmt"

	"github.com/spf13/cobra"
)

func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
}

// requireOneArgument is cobra.ExactArgs(1) with the usage line in its error.
func requireOneArgument(command *cobra.Command, arguments []string) error {
	if len(arguments) != 1 {
		return fmt.Errorf("found %d arguments, expected 1; usage: %s", len(arguments), command.UseLine())
	}
	return nil
}

// printHelp is the RunE of a command with subcommands. Without a RunE, cobra accepts an unknown subcommand.
func printHelp(command *cobra.Command, _ []string) error { return command.Help() }
