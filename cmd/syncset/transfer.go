package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"syncset/internal/config"
	"syncset/internal/tools/transfer"
)

// standardStreamPath stands for standard input or output.
const standardStreamPath = "-"

func getProgressTerminal() io.Writer {
	if term.IsTerminal(int(os.Stderr.Fd())) {
		return os.Stderr
	}
	return nil
}

func newImportCommand() *cobra.Command {
	var options transfer.ImportOptions
	var printsJSON bool
	command := &cobra.Command{
		Use:   "import --index INDEX FILE",
		Short: "Store the documents of a JSON Lines file in an index",
		Long: "Store the documents of a JSON Lines file in an index.\n" +
			"Each line is a document, or a line of `syncset export`, `salvage` or `changes`. FILE may be gzip-compressed, and - is standard input.\n" +
			"Without --keep-existing or --replace-existing, repeating an import undoes no later write.\n" +
			"Rejected lines are reported by number, and make the exit status non-zero.",
		Example: "  syncset import --index scans --id-field scan_id --routing-field parcel_id scans.jsonl",
		Args:    requireOneArgument,
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			input := os.Stdin
			if arguments[0] != standardStreamPath {
				if input, err = os.Open(arguments[0]); err != nil {
					return err
				}
				defer input.Close()
			}
			runImport := transfer.Import
			if info, err := input.Stat(); err == nil && info.Mode().IsRegular() {
				options.InputSize = info.Size()
			} else if term.IsTerminal(int(input.Fd())) {
				signal.Reset(os.Interrupt, syscall.SIGTERM) // Cancellation cannot interrupt a read.
			} else {
				runImport = importFromPipe
			}
			options.Progress = getProgressTerminal()
			rejections := rejectionPrinter{output: command.ErrOrStderr()}
			options.OnRejected = rejections.printRejection
			options.OnUnlisted = func(id, routing string) {
				fmt.Fprintf(command.ErrOrStderr(), "id %q with routing %q has no line, and may have been deleted\n", id, cmp.Or(routing, id))
			}
			result, err := runImport(command.Context(), options, input)
			if err != nil && result == (transfer.ImportResult{}) {
				return err
			}
			rejections.printRepetitions()
			if printsJSON {
				err = cmp.Or(err, json.NewEncoder(command.OutOrStdout()).Encode(result))
			} else {
				fmt.Fprintf(command.OutOrStdout(), "%d imported, %d unchanged, %d superseded by a higher version, %d rejected\n",
					result.Imported, result.Unchanged, result.Superseded, result.Rejected)
				if options.KeepsExisting || result.Kept > 0 {
					fmt.Fprintf(command.OutOrStdout(), "%d existing documents kept\n", result.Kept)
				}
				if result.Deleted > 0 {
					fmt.Fprintf(command.OutOrStdout(), "%d documents of an older copy deleted, which the salvaged copy has removed\n", result.Deleted)
				}
			}
			if errors.Is(err, transfer.ErrPurgedDeletions) {
				return err
			} else if err != nil {
				return fmt.Errorf("the import is incomplete, and safe to repeat: %w", err)
			}
			if result.Rejected > 0 {
				return fmt.Errorf("rejected lines: %d; correct them and repeat the import", result.Rejected)
			}
			return nil
		},
	}
	flags := command.Flags()
	options.AddFlags(flags)
	flags.StringVar(&options.Fields.ID, "id-field", "", "document field that holds the id, such as scan.id (default: an export line's _id, or a hash of the line)")
	flags.StringVar(&options.Fields.Routing, "routing-field", "", "document field that holds the routing value (default: an export line's _routing)")
	flags.BoolVar(&options.KeepsExisting, "keep-existing", false, "store only the missing or deleted documents, whatever their versions, but no salvaged line over a later deletion; needs the role admin")
	flags.BoolVar(&options.ReplacesExisting, "replace-existing", false, "store every document, even over a higher version; needs the role admin")
	flags.BoolVar(&options.PrefersHigherVersion, "prefer-higher-version", false,
		"resolve the conflicts of salvaged and restored lines by _version, where clients have set both versions")
	flags.BoolVar(&options.IncludesUnconfirmed, "include-unconfirmed", false, "also merge the salvaged lines that are marked _unconfirmed; they replace no later write")
	command.MarkFlagsMutuallyExclusive("keep-existing", "replace-existing", "prefer-higher-version")
	flags.IntVar(&options.Concurrency, "concurrency", 4, "number of requests in flight")
	flags.BoolVar(&printsJSON, "json", false, "print the counts as JSON")
	requireFlags(command, "index")
	return command
}

func newExportCommand() *cobra.Command {
	var options transfer.Options
	var outputPath, cursorPath string
	command := &cobra.Command{
		Use:   "export --index INDEX",
		Short: "Write the documents of an index as JSON Lines, with their ids, routing and versions",
		Long: "Write the documents of an index as JSON Lines, with their ids, routing and versions.\n" +
			"The output file appears only once it is complete. Writes can continue meanwhile, but the export is then not one snapshot.",
		Example: "  syncset export --index scans --output scans.jsonl.gz\n" +
			"  syncset export --from-opensearch --url http://opensearch:9200 --index scans --slice 3/64 --cursor-file 3.cursor --output 3.jsonl.gz",
		Args: cobra.NoArgs,
		PersistentPreRunE: func(command *cobra.Command, arguments []string) error {
			if err := config.ApplySourcesToFlag(command.Flags(), "from-opensearch"); err != nil {
				return err
			}
			if options.IsOpenSearch { // These variables describe the syncset cluster, whose password OpenSearch must not receive.
				config.IgnoreVariables("url", "user", "password", "ca-file")
			}
			return command.Root().PersistentPreRunE(command, arguments)
		},
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if !options.IsOpenSearch && (options.Slice.Count > 0 || options.Query != "" || command.Flags().Changed("cursor-file")) {
				return errors.New("--slice, --query and --cursor-file need --from-opensearch")
			}
			if cursorPath != "" && outputPath == standardStreamPath {
				return errors.New("--cursor-file needs --output FILE, because the reader of a stream could lose lines that the cursor has passed")
			}
			var documentCount int
			ctx := command.Context()
			if !signal.Ignored(syscall.SIGHUP) { // A closed terminal must not leave output that looks complete. nohup keeps its effect.
				var stop func()
				ctx, stop = signal.NotifyContext(ctx, syscall.SIGHUP)
				defer stop()
			}
			if outputPath != standardStreamPath || !term.IsTerminal(int(os.Stdout.Fd())) {
				options.Progress = getProgressTerminal()
			}
			switch {
			case outputPath == standardStreamPath:
				documentCount, err = transfer.Export(ctx, options, command.OutOrStdout())
			case cursorPath != "" && options.IsOpenSearch:
				documentCount, err = transfer.ExportResumable(ctx, options, outputPath, cursorPath)
			default:
				documentCount, err = transfer.ExportFile(ctx, options, outputPath)
			}
			if err == nil {
				fmt.Fprintf(command.ErrOrStderr(), "%d exported\n", documentCount)
			}
			return err
		},
	}
	options.AddFlags(command.Flags())
	command.Flags().BoolVar(&options.IsOpenSearch, "from-opensearch", false, "--url is an OpenSearch cluster, to which the variables of --url, --user, --password and --ca-file do not apply")
	options.AddSelectionFlags(command.Flags())
	command.Flags().StringVar(&cursorPath, "cursor-file", "", "`file` that records the progress of an export from OpenSearch, so that repeating the command continues it")
	command.Flags().StringVarP(&outputPath, "output", "o", standardStreamPath, "output `file`, gzip-compressed if its name ends in .gz; - is standard output")
	requireFlags(command, "index")
	return command
}
