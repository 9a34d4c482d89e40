package main

import (
	"errors"

	"github.com/spf13/cobra"

	"syncset/internal/tools/transfer"
)

func newChangesCommand() *cobra.Command {
	var options transfer.ChangesOptions
	command := &cobra.Command{
		Use:   "changes --index INDEX --cursor-file FILE",
		Short: "Print an index's writes and deletes since the last run as JSON Lines",
		Long: "Print an index's writes and deletes since the last run as JSON Lines. The first run prints every document.\n" +
			"Delivery is at-least-once: the cursor file is saved after the output, so the next run repeats the last changes of one that was killed.\n" +
			"To avoid repetitions, call GET /_syncset/changes/INDEX and commit its cursor with your own output.",
		Example: "  syncset changes --index scans --cursor-file scans.cursor --follow >> scans.jsonl",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if options.CursorPath == "" {
				return errors.New("--cursor-file is empty")
			}
			return transfer.PrintChanges(command.Context(), options, command.OutOrStdout())
		},
	}
	options.AddFlags(command.Flags())
	command.Flags().StringVar(&options.CursorPath, "cursor-file", "", "`file` that holds the position between runs; created if missing (required)")
	command.Flags().BoolVar(&options.Follows, "follow", false, "keep waiting for new changes, until SIGINT or SIGTERM; standard output must not be a pipe")
	command.Flags().StringVar(&options.Shards, "shards", "", "read only this `range` of shards, such as 0-255; a copy of a cursor file continues any part of its shards")
	command.Flags().BoolVar(&options.Resumes, "resume", false, "after a restore, a purge or an expiry, log what was missed and continue, instead of failing")
	requireFlags(command, "index", "cursor-file")
	return command
}
