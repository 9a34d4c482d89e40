// Command audit checks syncset's promises from outside. It imports no package of the product.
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
	"os"
	"os/signal"
	"strings"
	"sync"
	"syscall"
	"time"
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

// addLoadFlags defines the flags that record and run share.
func addLoadFlags(flags *flag.FlagSet) *loadOptions {
	options := &loadOptions{}
	flags.DurationVar(&options.duration, "duration", time.Minute, "duration of the load")
	flags.DurationVar(&options.settleTimeout, "settle-timeout", 5*time.Minute, "timeout of the setup, and of the final reads")
	flags.IntVar(&options.clientCount, "clients", 48, "number of concurrent clients")
	flags.IntVar(&options.shardCount, "shards", 6, "number of shards per index")
	flags.IntVar(&options.operationLimit, "operations", 400_000, "operations to spread over --duration; bounds the record's size")
	flags.Uint64Var(&options.seed, "seed", 1, "seed of the workload and the faults")
	flags.StringVar(&options.outputPath, "output", "audit.jsonl.gz", "file for the record")
	return options
}

func runRecordCommand(ctx context.Context, arguments []string) error {
	flags := flag.NewFlagSet("record", flag.ExitOnError)
	options := addLoadFlags(flags)
	urls := flags.String("url", "", "comma-separated node URLs (required)")
	caFile := flags.String("ca-file", os.Getenv("SYNCSET_CA_FILE"), "CA certificate for HTTPS")
	user := flags.String("user", os.Getenv("SYNCSET_USER"), "user with the grant admin:*")
	password := flags.String("password", "", "the user's password (default $SYNCSET_PASSWORD)")
	flags.BoolVar(&options.isUpgrade, "upgrade", false, "the cluster runs the previous release, and you finalize its upgrade during the load")
	// The user injects the faults.
	backups := backupLoad{runFaults: func(int) error { return nil }, waitForRecovery: func() error { return nil }}
	flags.StringVar(&backups.repository, "repository", "", "JSON body that registers the repository \"audit\"; enables snapshots, policies and restores")
	flags.DurationVar(&backups.clockSkew, "clock-skew", 100*time.Millisecond, "with --repository, how far a controller's clock may be ahead of this machine's")
	_ = flags.Parse(arguments) // ExitOnError
	if *urls == "" {
		return errors.New("--url is required")
	}
	if *password == "" {
		*password = os.Getenv("SYNCSET_PASSWORD")
	}
	client, err := newAPIClient(strings.Split(*urls, ","), *caFile, *user, *password)
	if err != nil {
		return err
	}
	backups.recorder = newRecorder(client, *options)
	return backups.recordLoad(ctx, func(ctx context.Context) error {
		var upgradeError, backupError error
		var group sync.WaitGroup
		if options.isUpgrade {
			group.Go(func() { upgradeError = backups.waitForFinalization(ctx) })
		}
		if backups.repository != "" {
			backupError = backups.runBackups(ctx)
		}
		<-ctx.Done()
		group.Wait()
		return errors.Join(upgradeError, backupError)
	})
}

func runCheckCommand(_ context.Context, paths []string) error {
	if len(paths) == 0 {
		return errors.New("check needs at least one record file")
	}
	var failures []error
	for _, path := range paths {
		operations, err := readRecord(path)
		if err != nil {
			return fmt.Errorf("read %s: %w", path, err)
		}
		fmt.Printf("%s: %s\n", path, summarizeRecord(operations))
		result := checkRecord(operations)
		if violationCount := result.printTo(os.Stdout); violationCount > 0 {
			failures = append(failures, fmt.Errorf("%s has %d violations", path, violationCount))
		}
	}
	return errors.Join(failures...)
}
