package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"syncset/internal/service"
	"syncset/internal/timeutil"
	"syncset/internal/tools/client"
)

const (
	progressInterval = 10 * time.Second
	// maxUnreportedDuration ends the wait for a node that hangs. One that runs detects a stalled copy by itself.
	maxUnreportedDuration = time.Hour
)

// printProgress returns when ctx ends, or when no node has reported a verification or a read for one for
// maxUnreportedDuration. Behind a load balancer, the reports can lack the gateway that serves the verification.
func printProgress(ctx context.Context, output io.Writer, getReports func(ctx context.Context, isLocal bool) (client.ProcessReports, error)) error {
	scannedSizes := map[string]uint64{}
	for reportTime := time.Now(); timeutil.SleepFor(ctx, progressInterval); {
		queryContext, cancel := context.WithTimeout(ctx, progressInterval)
		reports, _ := getReports(queryContext, false) // After an error there is no report.
		cancel()
		for name, report := range reports.Nodes {
			if report.RequestedScanBytes != scannedSizes[name] {
				reportTime, scannedSizes[name] = time.Now(), report.RequestedScanBytes
			}
			for _, progress := range report.Progress {
				if progress.Operation == service.OperationVerification {
					reportTime = time.Now()
					fmt.Fprintln(output, progress)
				}
			}
		}
		if time.Since(reportTime) >= maxUnreportedDuration {
			return fmt.Errorf("no node has reported the verification for %v", maxUnreportedDuration)
		}
	}
	return ctx.Err()
}

func newVerifyCommand() *cobra.Command {
	var options client.Options
	command := &cobra.Command{
		Use:   "verify",
		Short: "Compare all copies of every shard at a common checkpoint",
		Long: "Compare all copies of every shard at a common checkpoint.\n" +
			"Exits non-zero if copies differ or an in-sync copy cannot be compared. Writes can continue meanwhile.\n" +
			"It prints its progress to standard error every 10 s.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			clusterClient, err := client.New(options)
			if err != nil {
				return err
			}
			ctx, cancel := context.WithCancelCause(command.Context())
			defer cancel(nil)
			go func() { cancel(printProgress(ctx, command.ErrOrStderr(), clusterClient.GetProcessReports)) }()
			verification, err := clusterClient.VerifyCopies(ctx)
			if err != nil {
				return cmp.Or(context.Cause(ctx), err)
			}
			fmt.Fprintf(command.OutOrStdout(), "OK: %d copies of %d shards match\n", verification.CopyCount, verification.ShardCount)
			if verification.UncomparedCount > 0 {
				fmt.Fprintf(command.OutOrStdout(), "Not compared: %d copies that are out of sync or missing; `syncset status` says why\n", verification.UncomparedCount)
			}
			return nil
		},
	}
	options.AddFlags(command.Flags())
	command.Flags().DurationVar(&options.Timeout, "timeout", 0, "maximum wait for the result (default: none, as long as a node reports the verification)")
	return command
}
