// Command audit checks syncset's promises from outside. Its workloads and checks are those of internal/tools/audit.
//
//	audit record --url URL,... --duration 5m --output FILE   sends skewed load and records every result
//	audit check FILE...                                      checks records against each promise
//	audit run --duration 5m --output FILE                    both, on a local cluster under faults (Linux)
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"syncset/internal/tools/audit"
)

// commands maps each subcommand's name to its implementation.
var commands = map[string]func(ctx context.Context, arguments []string) error{
	"record": runRecordCommand,
	"check":  runCheckCommand,
}

func main() {
	if len(os.Args) < 2 || commands[os.Args[1]] == nil {
		fmt.Fprintln(os.Stderr, "usage: audit record|check|run [flags]; run needs Linux")
		os.Exit(2)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := commands[os.Args[1]](ctx, os.Args[2:])
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "audit:", err)
		os.Exit(1)
	}
}

// loadOptions adds the flags from which audit.Options.Rate is derived.
type loadOptions struct {
	audit.Options
	operationLimit int
}

// recordLoad runs the workload beside injectFaults, which must return with all faults removed after its context ends.
// It then completes the record. Cancelling ctx only shortens the load.
func recordLoad(ctx context.Context, recorder *audit.Recorder, duration time.Duration, injectFaults func(context.Context) error) error {
	if err := recorder.StartLoad(ctx); err != nil {
		return err
	}
	slog.Info("load started")
	loadContext, cancel := context.WithTimeout(ctx, duration)
	defer cancel()
	err := injectFaults(loadContext)
	slog.Info("load ended, reading back", "counts", recorder.GetCounts())
	return errors.Join(err, recorder.FinishRecord(context.WithoutCancel(ctx)))
}

func (o *loadOptions) newRecorder(client *audit.Client) *audit.Recorder {
	o.Rate = float64(o.operationLimit) / o.Duration.Seconds()
	return audit.NewRecorder(client, o.Options)
}

// addLoadFlags defines the flags that record and run share.
func addLoadFlags(flags *flag.FlagSet) *loadOptions {
	options := &loadOptions{}
	flags.DurationVar(&options.Duration, "duration", time.Minute, "duration of the load")
	flags.DurationVar(&options.SettleTimeout, "settle-timeout", 5*time.Minute, "timeout of the setup, and of the final reads")
	flags.IntVar(&options.ClientCount, "clients", 48, "number of concurrent clients")
	flags.IntVar(&options.ShardCount, "shards", 6, "number of shards per index")
	flags.IntVar(&options.operationLimit, "operations", 400_000, "operations to spread over --duration; bounds the record's size")
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of the workload and the faults")
	flags.StringVar(&options.OutputPath, "output", "audit.jsonl.gz", "file for the record")
	return options
}

func runRecordCommand(ctx context.Context, arguments []string) error {
	flags := flag.NewFlagSet("record", flag.ExitOnError)
	options := addLoadFlags(flags)
	urls := flags.String("url", "", "comma-separated node URLs (required)")
	caFile := flags.String("ca-file", os.Getenv("SYNCSET_CA_FILE"), "CA certificate for HTTPS")
	user := flags.String("user", os.Getenv("SYNCSET_USER"), "user with the grant admin:*")
	password := flags.String("password", "", "the user's password (default $SYNCSET_PASSWORD)")
	_ = flags.Parse(arguments) // ExitOnError
	if *urls == "" {
		return errors.New("--url is required")
	}
	if *password == "" {
		*password = os.Getenv("SYNCSET_PASSWORD")
	}
	client, err := audit.NewClient(strings.Split(*urls, ","), *caFile, *user, *password)
	if err != nil {
		return err
	}
	return recordLoad(ctx, options.newRecorder(client), options.Duration, func(ctx context.Context) error {
		<-ctx.Done()
		return nil
	})
}

func runCheckCommand(_ context.Context, paths []string) error {
	if len(paths) == 0 {
		return errors.New("check needs at least one record file")
	}
	var failures []error
	for _, path := range paths {
		_, err := audit.CheckFile(path, os.Stdout)
		failures = append(failures, err)
	}
	return errors.Join(failures...)
}
