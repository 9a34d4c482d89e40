package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"syncset/internal/tools/bench"
)

// benchReportFlags holds the output flags that `bench` and `bench merge` share.
type benchReportFlags struct{ resultPath, svgPath, title string }

func (f *benchReportFlags) addFlags(flags *pflag.FlagSet) {
	flags.StringVar(&f.resultPath, "output", "", "write per-second histograms to this file (gzip-compressed JSON), for bench merge")
	flags.StringVar(&f.svgPath, "svg", "", "draw the timeline into this file")
	flags.StringVar(&f.title, "title", "", "title of the drawing")
}

// checkDirectories finds a mistyped output path before the run instead of after it.
func (f *benchReportFlags) checkDirectories() error {
	_, resultError := os.Stat(filepath.Dir(f.resultPath))
	_, svgError := os.Stat(filepath.Dir(f.svgPath))
	return errors.Join(resultError, svgError)
}

// writeReport writes the files and the JSON line, and returns an error for an incorrect result.
func (f *benchReportFlags) writeReport(command *cobra.Command, result *bench.Result) error {
	failures := []error{result.CheckCorrectness()}
	if f.resultPath != "" {
		failures = append(failures, result.WriteFile(f.resultPath))
	}
	if f.svgPath != "" {
		failures = append(failures, result.WriteSVG(f.svgPath, cmp.Or(f.title, "syncset bench")))
	}
	for _, warning := range result.Warnings {
		command.PrintErrln("Warning:", warning)
	}
	for _, class := range slices.Sorted(maps.Keys(result.ErrorExamples)) {
		command.PrintErrf("%d errors of class %s, for example: %s\n", result.Errors[class], class, result.ErrorExamples[class])
	}
	return errors.Join(append(failures, json.NewEncoder(command.OutOrStdout()).Encode(result.Summarize()))...)
}
