package main

import (
	"github.com/spf13/cobra"

	"syncset/internal/tools/diskfault"
)

func newDiskFaultWrapperCommand() *cobra.Command {
	return &cobra.Command{
		Use:                diskfault.WrapperCommand + " SOCKET COMMAND...",
		Short:              "Run a process of a local cluster under the disk faults of chaos or scenario",
		Hidden:             true,
		DisableFlagParsing: true,
		Args:               cobra.MinimumNArgs(2),
		RunE: func(_ *cobra.Command, arguments []string) error {
			return diskfault.ExecuteFiltered(arguments[0], arguments[1:])
		},
	}
}
