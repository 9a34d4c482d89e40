package main

import (
	"encoding/json"
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"syncset/internal/transport"
	"syncset/internal/version"
)

func newVersionCommand() *cobra.Command {
	var printsJSON bool
	command := &cobra.Command{
		Use:   "version",
		Short: "Print the release and the supported wire versions",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			platform := runtime.GOOS + "/" + runtime.GOARCH
			if printsJSON {
				return json.NewEncoder(command.OutOrStdout()).Encode(map[string]any{
					"version": version.Get(), "commit": version.GetCommit(), "go_version": runtime.Version(), "platform": platform,
					"min_wire_version": transport.MinWireVersion, "max_wire_version": transport.MaxWireVersion,
				})
			}
			_, err := fmt.Fprintf(command.OutOrStdout(), "syncset %s (commit %s, %s, %s), wire versions %d to %d\n",
				version.Get(), version.GetCommit(), runtime.Version(), platform, transport.MinWireVersion, transport.MaxWireVersion)
			return err
		},
	}
	command.Flags().BoolVar(&printsJSON, "json", false, "print JSON")
	return command
}
