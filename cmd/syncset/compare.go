package main

import (
	"encoding/json"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"syncset/internal/tools/transfer"
)

func newCompareCommand() *cobra.Command {
	var options transfer.CompareOptions
	command := &cobra.Command{
		Use:   "compare --index INDEX --opensearch-url URL",
		Short: "Compare the documents of an index with those in OpenSearch",
		Long: "Compare the documents of an index with those in OpenSearch, in both directions, by routing value, id, version and content.\n" +
			"Both clusters may take writes meanwhile. Each difference is printed as a line of JSON, and makes the exit status non-zero.",
		Example: "  syncset compare --index scans --opensearch-url http://opensearch:9200 --slice 3/64",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			encoder := json.NewEncoder(command.OutOrStdout())
			options.OnDifference = func(difference transfer.Difference) error { return encoder.Encode(difference) }
			if options.FindsOnlyMissing {
				options.OnDifference = func(difference transfer.Difference) error {
					return encoder.Encode(json.RawMessage(difference.FormatDeletion()))
				}
			}
			result, err := transfer.Compare(command.Context(), options)
			if err != nil {
				return fmt.Errorf("the comparison is incomplete: %w", err)
			}
			if options.FindsOnlyMissing {
				fmt.Fprintf(command.ErrOrStderr(), "%d of %d documents of OpenSearch are missing in syncset\n", result.DifferenceCount, result.OpenSearchCount)
				return nil
			}
			fmt.Fprintf(command.ErrOrStderr(), "%d documents of OpenSearch and %d of syncset compared, %d differ\n", result.OpenSearchCount, result.SyncsetCount, result.DifferenceCount)
			if result.DifferenceCount > 0 {
				return fmt.Errorf("differing documents: %d", result.DifferenceCount)
			}
			return nil
		},
	}
	flags := command.Flags()
	options.AddFlags(flags)
	options.AddSelectionFlags(flags)
	flags.StringSliceVar(&options.OpenSearch.URLs, "opensearch-url", nil, "URLs of OpenSearch, with its credentials if it needs any (required)")
	flags.StringVar(&options.OpenSearch.CAFile, "opensearch-ca-file", "", "PEM file of the certificate authorities to trust for OpenSearch")
	flags.StringVar(&options.OpenSearchIndex, "opensearch-index", "", "index, alias or pattern in OpenSearch (default: --index)")
	flags.DurationVar(&options.SettleTime, "settle-time", 6*time.Second, "how long a document may differ while a write reaches both clusters")
	flags.BoolVar(&options.FindsOnlyMissing, "list-deletions", false, "for a rollback: print only the documents that syncset lacks, as deletions to import into OpenSearch, and succeed")
	requireFlags(command, "index", "opensearch-url")
	return command
}
