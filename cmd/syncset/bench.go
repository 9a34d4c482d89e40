package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"syncset/internal/config"
	"syncset/internal/tools/bench"
	"syncset/internal/tools/client"
	"syncset/internal/tools/devcluster"
)

// benchFlags holds the flags of `syncset bench`.
type benchFlags struct {
	client          client.Options
	cluster         devcluster.Options
	index           bench.IndexOptions
	load            bench.Load
	report          benchReportFlags
	workloadName    string
	overrides       bench.Workload
	mix             map[string]string
	seed            uint64
	startAt         string
	serverPIDs      []int
	skipsReadBack   bool
	routesToPrimary bool
	isSecure        bool
}

func newBenchCommand() *cobra.Command {
	var f benchFlags
	command := &cobra.Command{
		Use:   "bench",
		Short: "Run the parcel-tracking load, check every answer, and report latency and cost",
		Long: "Load the syncset or OpenSearch cluster at --url, or else a local cluster that it starts. $SYNCSET_URL is ignored.\n" +
			"It prints a timeline to standard error, reads back every acknowledged write, and ends with one JSON line\n" +
			"on standard output. It exits non-zero after a lost write, a stale read or a wrong answer.",
		Example: "  syncset bench\n  syncset bench --url http://127.0.0.1:9200,http://127.0.0.1:9201 --rate 5000 --duration 1m --svg timeline.svg",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return f.runBenchmark(command) },
	}
	flags := command.Flags()
	flags.SortFlags = false
	f.client.AddFlags(flags)
	flags.Lookup("url").DefValue = "[]"
	flags.StringVar(&f.workloadName, "workload", "main", "one of "+strings.Join(bench.ListWorkloads(), ", "))
	flags.Float64Var(&f.load.Rate, "rate", 0, "requests per second, open-loop; 0 saturates: each connection sends as fast as it is answered")
	flags.IntVar(&f.load.ConnectionCount, "connections", 256, "connections, each with one request at a time")
	flags.BoolVar(&f.load.IsConnectionPool, "connection-pool", false, "with --rate, reuse the idle connection that was used last, as an application does, instead of rotating over all")
	flags.DurationVar(&f.load.Duration, "duration", 15*time.Second, "measured time")
	flags.DurationVar(&f.load.WarmUp, "warm-up", 2*time.Second, "unmeasured time before it")
	flags.Int64Var(&f.load.RequestLimit, "requests", 0, "end early after this many requests")
	flags.DurationVar(&f.load.RequestTimeout, "request-timeout", bench.DefaultRetryPolicy.RequestTimeout, "wait for a response before retrying on another node")
	flags.DurationVar(&f.load.OperationTimeout, "operation-timeout", bench.DefaultRetryPolicy.OperationTimeout, "time from a request's schedule after which it is abandoned")
	flags.BoolVar(&f.load.DropsOverloaded, "drop-overloaded", false, "abandon a request at its first 429 instead of retrying")
	flags.StringToStringVar(&f.mix, "mix", nil, "request weights, such as scan=8,get=2, of: scan, repeat-scan, bulk, group, state, late-state, update, delete, get, mget, history, page, depot-batch")
	flags.IntVar(&f.overrides.ParcelCount, "parcels", 0, "parcels in transit (main: 100000)")
	flags.Float64Var(&f.overrides.Skew, "skew", 0, "Zipf exponent of the parcels' popularity; 0 is uniform (main: 0.99)")
	flags.IntVar(&f.overrides.HistoryLength, "history-length", 0, "scans after which a new parcel replaces one (main: 20)")
	flags.IntVar(&f.overrides.DocumentSize, "document-size", 0, "bytes per document; the fixed fields take about 260 (main: 300)")
	flags.IntVar(&f.overrides.BulkSize, "bulk-size", 0, "scans per _bulk request (main: 100)")
	flags.IntVar(&f.overrides.MultiGetSize, "mget-size", 0, "documents per _mget request (main: 20)")
	flags.IntVar(&f.overrides.PreloadScanCount, "preload", 0, "scans to write for every parcel first, with its state (main: 0)")
	flags.StringVar((*string)(&f.overrides.IDShape), "id-shape", string(bench.IDShapeParcelFirst), fmt.Sprint("format of scan ids, one of ", bench.IDShapes))
	flags.BoolVar(&f.routesToPrimary, "route-to-primary", false, "send each request for one shard to the node of its primary, if --url lists that node")
	flags.Uint64Var(&f.seed, "seed", 0, "selects the keys and documents; each run on an index needs its own (default random)")
	flags.StringVar(&f.index.Name, "index", "bench", "index to write to; it is created if absent and never deleted")
	flags.IntVar(&f.index.ShardCount, "shards", 0, "shards of a new index (default 2 per node)")
	flags.IntVar(&f.index.ReplicaCount, "replicas", 2, "replicas of a new index")
	flags.StringToStringVar(&f.index.Settings, "index-setting", nil, "setting of the index, such as index.retention=90d (repeatable)")
	flags.StringVar(&f.startAt, "start-at", "", "RFC 3339 or Unix time at which the warm-up begins, to align several generators")
	flags.IntSliceVar(&f.serverPIDs, "server-pids", nil, "local processes whose CPU time to count (default: ask syncset's nodes)")
	flags.BoolVar(&f.skipsReadBack, "skip-read-back", false, "do not read the writes back; lost is then null")
	f.report.addFlags(flags)
	f.cluster.AddFlags(flags)
	flags.StringVar(&f.cluster.DataDirectory, "data-dir", "", "directory of the local cluster (default: a temporary one)")
	flags.BoolVar(&f.isSecure, "secure", false, "use mutual TLS, HTTPS and authentication in the local cluster")
	for _, name := range []string{"secure", "nodes", "racks", "controllers", "gateways", "port", "node-flag", "gateway-flag", "controller-flag", "data-dir"} {
		command.MarkFlagsMutuallyExclusive("url", name)
	}
	// A value that is set for other commands must not direct the load at an existing cluster.
	config.MarkCommandLineOnly(flags.Lookup("url"))
	config.MarkCommandLineOnly(flags.Lookup("data-dir"))
	command.AddCommand(newBenchMergeCommand())
	return command
}

func (f *benchFlags) buildWorkload(flags *pflag.FlagSet) (bench.Workload, error) {
	workload, err := bench.GetWorkload(f.workloadName)
	if err != nil {
		return workload, err
	}
	for name, applyOverride := range map[string]func(){
		"mix":            func() { workload.Mix = bench.Mix{} },
		"parcels":        func() { workload.ParcelCount = f.overrides.ParcelCount },
		"skew":           func() { workload.Skew = f.overrides.Skew },
		"history-length": func() { workload.HistoryLength = f.overrides.HistoryLength },
		"document-size":  func() { workload.DocumentSize, workload.MaxScanSize = f.overrides.DocumentSize, 0 },
		"bulk-size":      func() { workload.BulkSize = f.overrides.BulkSize },
		"mget-size":      func() { workload.MultiGetSize = f.overrides.MultiGetSize },
		"id-shape":       func() { workload.IDShape = f.overrides.IDShape },
		"preload":        func() { workload.PreloadScanCount = f.overrides.PreloadScanCount },
	} {
		if flags.Changed(name) {
			applyOverride()
		}
	}
	for operation, weight := range f.mix {
		if workload.Mix[bench.Operation(operation)], err = strconv.ParseFloat(weight, 64); err != nil {
			return workload, fmt.Errorf("--mix gives %q the weight %q, expected a number", operation, weight)
		}
	}
	return workload, workload.Validate()
}

func parseStartTime(text string) (time.Time, error) {
	if text == "" {
		return time.Time{}, nil
	}
	if seconds, err := strconv.ParseInt(text, 10, 64); err == nil {
		return time.Unix(seconds, 0), nil
	}
	startTime, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return startTime, fmt.Errorf("--start-at is %q, expected Unix seconds or a time such as 2030-01-02T15:04:05Z", text)
	}
	return startTime, nil
}

func (f *benchFlags) runBenchmark(command *cobra.Command) error {
	workload, workloadError := f.buildWorkload(command.Flags())
	var startTimeError error
	f.load.StartTime, startTimeError = parseStartTime(f.startAt)
	if err := errors.Join(workloadError, startTimeError, f.load.Validate(), f.cluster.Validate(), f.report.checkDirectories()); err != nil {
		return err
	}
	f.client.Timeout = 2 * time.Minute
	if len(f.serverPIDs) > 0 {
		f.load.MeasureCPU = newProcessCPUMeter(f.serverPIDs)
		if _, err := f.load.MeasureCPU(command.Context()); err != nil {
			return fmt.Errorf("--server-pids: %w", err)
		}
	}
	if command.Flags().Changed("url") {
		return f.runOnCluster(command, workload)
	}
	if f.cluster.DataDirectory == "" {
		directory, err := os.MkdirTemp("", "syncset-bench-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(directory)
		signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) // A closed output pipe must not skip the cleanup.
		f.cluster.DataDirectory = directory
	}
	if !command.Flags().Changed("port") {
		if err := f.cluster.ReservePorts(); err != nil {
			return err
		}
	}
	if f.isSecure {
		if err := f.cluster.EnableSecurity(); err != nil {
			return err
		}
	}
	command.PrintErrf("Starting %d nodes in %s (--url selects an existing cluster instead)\n", f.cluster.NodeCount, f.cluster.DataDirectory)
	cluster, err := devcluster.Start(command.Context(), f.cluster)
	if err != nil {
		return err
	}
	f.client, f.load.MeasureCPU = cluster.GetClientOptions(cluster.GetLoadTargets()...), bench.NewTotalCPUMeter(cluster.GetCPUSeconds)
	return errors.Join(f.runOnCluster(command, workload), cluster.Kill(), cluster.TakeExitErrors())
}

func newProcessCPUMeter(pids []int) bench.CPUMeter {
	return func(context.Context) (seconds map[string]float64, err error) {
		seconds = make(map[string]float64)
		for _, pid := range pids {
			if seconds[fmt.Sprint("pid ", pid)], err = devcluster.ReadCPUSeconds(pid); err != nil {
				return nil, err
			}
		}
		return seconds, nil
	}
}

func (f *benchFlags) runOnCluster(command *cobra.Command, workload bench.Workload) error {
	ctx, cancel := context.WithCancel(command.Context())
	defer cancel()
	clusterClient, err := client.New(f.client)
	if err != nil {
		return err
	}
	driver, err := bench.NewHTTPDriver(ctx, clusterClient, f.index)
	if err != nil {
		return err
	}
	if f.load.MeasureCPU == nil && driver.IsLinearizable() {
		f.load.MeasureCPU = clusterClient.GetCPUSeconds
	}
	if f.routesToPrimary {
		if f.load.FindEndpoint, err = driver.StartRouter(ctx); err != nil {
			return fmt.Errorf("--route-to-primary: %w", err)
		}
	}
	generator, err := bench.NewGenerator(ctx, driver, workload, f.seed)
	if err != nil {
		return err
	}
	if workload.PreloadScanCount > 0 {
		command.PrintErrf("Preloading %d parcels with %d scans each\n", workload.ParcelCount, workload.PreloadScanCount)
		if err := errors.Join(generator.Preload(ctx), driver.Refresh(ctx)); err != nil {
			return err
		}
	}
	command.PrintErrf("Running workload %s on index %q at %s: %s of warm-up, then %s\n",
		f.workloadName, f.index.Name, driver.GetEndpoints()[0], f.load.WarmUp, f.load.Duration)
	f.load.OnSecond = bench.NewTimelinePrinter(command.ErrOrStderr())
	result, err := generator.Execute(ctx, f.load)
	if result == nil {
		return err
	}
	if err == nil && !f.skipsReadBack {
		command.PrintErrln("Reading back every acknowledged write")
		err = generator.ReadBack(ctx, result)
	}
	f.report.title = cmp.Or(f.report.title, "Workload "+f.workloadName)
	return errors.Join(err, f.report.writeReport(command, result))
}
