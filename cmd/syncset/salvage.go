package main

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"syncset/internal/tools/salvage"
	"syncset/internal/tools/transfer"
)

func newSalvageCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "salvage --shard-id ID --data-dir DIR --output FILE", Short: "Export what is readable of a shard's damaged or kept copies, and its quarantined writes", Args: cobra.NoArgs,
		Long: "Read a shard's copies from the data directories of stopped nodes, skip the bad blocks, and write the newest version of\n" +
			"each document, or its deletion, for `syncset import`. Several directories fill each other's gaps. Where all lack a document's latest\n" +
			"change, an older version or a deleted document can reappear. The directories are not changed; $TMPDIR needs room for the shard.",
		Example: "  syncset salvage --shard-id 17 --data-dir /mnt/node1 --data-dir /mnt/node2 --output shard17.jsonl.gz",
	}
	shard := command.Flags().Uint64("shard-id", 0, "the id that syncset status prints for the shard (required)")
	dataDirectories := command.Flags().StringArray("data-dir", nil, "a node's data directory; repeat it for each copy (required)")
	outputPath := command.Flags().StringP("output", "o", "", "output `file`, gzip-compressed if its name ends in .gz (required)")
	includesRoutine := command.Flags().Bool("include-routine", false, "also export the quarantined writes that were never acknowledged, or that the shard still has")
	requireFlags(command, "shard-id", "data-dir", "output")
	command.RunE = func(command *cobra.Command, _ []string) error {
		var result salvage.Result
		if err := transfer.WriteFile(*outputPath, func(output io.Writer) (err error) {
			result, err = salvage.Export(command.Context(), *dataDirectories, *shard, *includesRoutine, output)
			return err
		}); err != nil {
			return err
		}
		if result.Skipped != nil {
			fmt.Fprintf(command.ErrOrStderr(), "skipped as unreadable:\n%v\n", result.Skipped)
		}
		fmt.Fprintf(command.ErrOrStderr(), "%d exported from %d copies\n", result.DocumentCount, result.CopyCount)
		if result.SuffixCount > 0 {
			fmt.Fprintf(command.ErrOrStderr(), "that includes the writes of %d quarantine files\n", result.SuffixCount)
		}
		if result.OmittedRoutineCount > 0 {
			fmt.Fprintf(command.ErrOrStderr(), "%d routine writes in quarantine were omitted; --include-routine exports them\n", result.OmittedRoutineCount)
		}
		if result.UnconfirmedCount > 0 {
			fmt.Fprintf(command.ErrOrStderr(), "%d of those lines have \"_unconfirmed\":true, because their writes may never have been acknowledged, or may have been deleted since; "+
				"syncset import lists them instead of storing them\n", result.UnconfirmedCount)
		}
		if result.HasUnlistedPurges {
			return errors.New("the file is empty, and cannot show an import that the copies have purged deletions; " +
				"any document that the index has from an older copy of this shard may be a deleted one")
		}
		return nil
	}
	return command
}
