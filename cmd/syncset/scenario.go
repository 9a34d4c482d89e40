package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"runtime/debug"

	"github.com/spf13/cobra"

	"syncset/internal/tools/scenario"
)

// scenarioMemoryLimit is the only trigger of garbage collection unless GOGC is set. On a busy machine,
// each collection delays all clients and proxied links by up to 300 ms.
const scenarioMemoryLimit = 6 << 30

func newScenarioCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "scenario NAME",
		Short: "Run one failure scenario on a new local cluster under load, and report its figures",
		Long: "Each scenario prints a timeline, draws it as an SVG and ends with one JSON line. It exits non-zero on a lost write,\n" +
			"a stale or wrong answer, copies that differ, an unexpected process exit, or a backlog that does not drain. Needs Linux.",
		Args: cobra.NoArgs,
		RunE: printHelp,
	}
	for _, definition := range scenario.ListDefinitions() {
		command.AddCommand(newScenarioRunCommand(definition))
	}
	return command
}

func newScenarioRunCommand(definition *scenario.Definition) *cobra.Command {
	options := definition.GetDefaultOptions()
	var svgPath string
	command := &cobra.Command{
		Use: definition.Name, Short: definition.Description, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if !command.Flags().Changed("port") {
				if err := options.Cluster.ReservePorts(); err != nil {
					return err
				}
			}
			if err := options.Validate(); err != nil {
				return err
			}
			if os.Getenv("GOGC") == "" {
				debug.SetGCPercent(-1)
				debug.SetMemoryLimit(scenarioMemoryLimit)
			}
			options.Progress = command.ErrOrStderr()
			return runInDataDirectory(&options.Cluster.DataDirectory, "syncset-scenario-", func() error {
				fmt.Fprintf(options.Progress, "starting %d nodes; data and logs in %s\n", options.Cluster.NodeCount, options.Cluster.DataDirectory)
				report, err := definition.Run(command.Context(), options)
				if report.Timeline != nil && svgPath != "" {
					title := fmt.Sprintf("%s: %d nodes, %d shards", definition.Name, report.NodeCount, report.ShardCount)
					err = errors.Join(err, report.Timeline.WriteSVG(svgPath, title))
				}
				return errors.Join(err, json.NewEncoder(command.OutOrStdout()).Encode(report))
			})
		},
	}
	flags := command.Flags()
	options.AddFlags(flags)
	flags.Lookup("port").DefValue = "a free port"
	flags.StringVar(&options.Cluster.DataDirectory, "data-dir", "", "empty directory for data and logs (default: a temporary one, kept only after a failure)")
	flags.StringVar(&svgPath, "svg", definition.Name+".svg", "draw the timeline into this file; empty for none")
	return command
}
