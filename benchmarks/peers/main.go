// Command peers compares syncset with OpenSearch, MongoDB, Valkey and etcd. Each keeps three copies,
// and all but etcd fsync all three before the reply. It needs Linux. From the repository's root:
//
//	go run -C benchmarks/peers .
//
// It is a separate module so that the syncset binary does not depend on the peers' clients.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"syscall"
	"time"

	"github.com/spf13/pflag"
)

// options holds the command-line flags.
type options struct {
	systemNames                           []string
	syncsetExecutable, baselineExecutable string
	syncsetNodeFlags                      []string
	installationPrefix                    string
	dataDirectory, outputPath             string
	serverCores, clientCores              string
	port, roundCount, shardCount          int
	connectionCounts                      []int
	bulkConnectionCount                   int
	bulkSize, parcelCount, peerMemoryGiB  int
	duration, warmUp                      time.Duration
	sustainedOptions
}

func parseFlags() (*options, error) {
	o := new(options)
	serverCoreCount := max(1, min(12, runtime.NumCPU()*2/3))
	pflag.CommandLine.SortFlags = false
	pflag.StringSliceVar(&o.systemNames, "systems", nil, "systems to run (default: syncset, opensearch, mongodb, and without --documents valkey and etcd)")
	pflag.StringVar(&o.syncsetExecutable, "syncset", "", "syncset binary (default: build this checkout)")
	pflag.StringVar(&o.baselineExecutable, "baseline", "", "another syncset binary, to run as the additional system "+baselineName)
	pflag.StringArrayVar(&o.syncsetNodeFlags, "node-flag", nil, "additional argument for every syncset node (repeatable)")
	pflag.StringVar(&o.installationPrefix, "prefix", "", "conda environment that has the peers' packages (default: install them with micromamba)")
	pflag.StringVar(&o.dataDirectory, "data-dir", os.TempDir(), "parent of the temporary directory for all data; it must be on a real disk")
	pflag.StringVar(&o.outputPath, "output", "", "write every run's summary to this JSON file")
	pflag.StringVar(&o.serverCores, "server-cores", fmt.Sprintf("0-%d", serverCoreCount-1), "cores of all server processes, in taskset's list format")
	pflag.StringVar(&o.clientCores, "client-cores", fmt.Sprintf("%d-%d", min(serverCoreCount, runtime.NumCPU()-1), runtime.NumCPU()-1), "cores of the load generator")
	pflag.IntVar(&o.port, "port", 19000, "first of 600 loopback ports")
	pflag.IntVar(&o.roundCount, "rounds", 3, "runs of each row on each system")
	pflag.DurationVar(&o.duration, "duration", 7*time.Second, "measured time of each run")
	pflag.DurationVar(&o.warmUp, "warm-up", 50*time.Second, "initial load on OpenSearch, for its JIT compiler; the others get a sixth of it")
	pflag.IntSliceVar(&o.connectionCounts, "connections", []int{16, 128, 512}, "connection counts to try; each system runs each single-document row with its most efficient one")
	pflag.IntVar(&o.bulkConnectionCount, "bulk-connections", 16, "connections of the bulk row")
	pflag.IntVar(&o.bulkSize, "bulk-size", 500, "scans per bulk request")
	pflag.IntVar(&o.parcelCount, "parcels", 50_000, "parcels, with 10 scans each, that the read rows read")
	pflag.IntVar(&o.shardCount, "shards", memberCount, "shards of syncset and OpenSearch")
	pflag.IntVar(&o.peerMemoryGiB, "peer-memory", 6, "GiB of heap or cache per peer process; syncset keeps its default budget")
	o.addSustainedFlags()
	pflag.Parse()
	if pflag.NArg() > 0 {
		return nil, fmt.Errorf("unexpected argument %q", pflag.Arg(0))
	}
	if o.roundCount < 1 || o.duration <= 0 || o.warmUp <= 0 || o.peerMemoryGiB < 1 || len(o.connectionCounts) == 0 {
		return nil, errors.New("--rounds, --duration, --warm-up, --connections and --peer-memory must be positive")
	}
	if o.systemNames == nil {
		o.systemNames = append([]string{syncsetName}, documentStoreNames...)
		if o.documentCount == 0 {
			o.systemNames = append(o.systemNames, valkeyName, etcdName)
		}
	}
	for _, name := range o.systemNames {
		if startFunctions[name] == nil || name == baselineName {
			return nil, fmt.Errorf("--systems has %q, expected syncset, opensearch, mongodb, valkey or etcd", name)
		}
	}
	if o.baselineExecutable != "" {
		o.systemNames = append(o.systemNames, baselineName)
	}
	return o, o.validateSustainedOptions()
}

func main() {
	if err := runComparison(); err != nil {
		fmt.Fprintln(os.Stderr, "peers:", err)
		os.Exit(1)
	}
}

func runComparison() error {
	o, err := parseFlags()
	if err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if o.dataDirectory, err = os.MkdirTemp(o.dataDirectory, "syncset-peers-"); err != nil {
		return err
	}
	defer os.RemoveAll(o.dataDirectory)
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)  // A closed output pipe must not skip the cleanup.
	if err := os.Chmod(o.dataDirectory, 0o755); err != nil { // OpenSearch can run as another user.
		return err
	}
	c := &comparison{options: o}
	if o.documentCount > 0 {
		err = c.runSustained(ctx)
	} else {
		err = c.runAlternating(ctx)
	}
	if len(c.Measurements) > 0 {
		c.writeTable(os.Stdout)
		err = errors.Join(err, c.writeMeasurements())
	}
	return err
}

func reportProgress(format string, arguments ...any) {
	fmt.Fprintln(os.Stderr, time.Now().Format(time.TimeOnly), fmt.Sprintf(format, arguments...))
}

func runCommand(command *exec.Cmd) error {
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w\n%s", command, err, output)
	}
	return nil
}
