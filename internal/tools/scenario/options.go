package scenario

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/pflag"

	"syncset/internal/config"
	"syncset/internal/tools/bench"
	"syncset/internal/tools/chaos"
	"syncset/internal/tools/devcluster"
)

const maxShardCount = 20_000

// Options sizes one run of a scenario.
type Options struct {
	// Cluster.DataDirectory must be empty or absent.
	Cluster    devcluster.Options
	ShardCount int
	// Rate is the main load's rate per second, of what rateUsage says.
	Rate      float64
	rateUsage string
	// ConnectionCount bounds the main load's outstanding requests.
	ConnectionCount int
	// RequestTimeout is how long a client of the main load waits before it tries another node.
	RequestTimeout time.Duration
	// WarmUp is unmeasured load. Baseline is the measured load before the first fault and after the last.
	WarmUp, Baseline time.Duration
	// Duration is how long the fault lasts, in scenarios that choose it.
	Duration time.Duration
	// DrainTimeout bounds the wait for the backlog after a pause. It is at most waitTimeout.
	DrainTimeout time.Duration
	// CPUList, if set, pins the cluster's processes, as in taskset --cpu-list.
	CPUList string
	// DepotCount, BacklogScanCount and CopySize are zero in scenarios that do not use them.
	DepotCount, BacklogScanCount int
	CopySize                     config.ByteSize
	// IsVerdictOptional, if set, ends a gray failure's wait for the promotions once it returns true.
	IsVerdictOptional func() bool
	// Progress receives the timeline.
	Progress io.Writer
}

// GetDefaultOptions returns the size at which the scenario's published figures are measured.
func (d *Definition) GetDefaultOptions() Options {
	options := Options{
		Cluster:    devcluster.Options{NodeCount: 150, RackCount: 10, ControllerCount: 5, IsOversubscribed: true},
		ShardCount: 3000, Rate: 18_300, ConnectionCount: 9000, RequestTimeout: bench.DefaultRetryPolicy.RequestTimeout,
		WarmUp: 4 * time.Second, Baseline: 5 * time.Second, Duration: 30 * time.Second, DrainTimeout: waitTimeout, Progress: io.Discard,
		rateUsage: "requests per second, open-loop; five in six are writes",
	}
	if d.AdjustDefaults != nil {
		d.AdjustDefaults(&options)
	}
	return options
}

// AddFlags registers a flag for each size, with the present values as defaults.
func (o *Options) AddFlags(flags *pflag.FlagSet) {
	defaults := o.Cluster
	o.Cluster.AddFlags(flags)
	o.Cluster = defaults
	for _, name := range []string{"nodes", "racks", "controllers", "gateways"} {
		flags.Lookup(name).DefValue = flags.Lookup(name).Value.String()
	}
	flags.IntVar(&o.ShardCount, "shards", o.ShardCount, "number of shards, each with 3 copies")
	flags.Float64Var(&o.Rate, "rate", o.Rate, o.rateUsage)
	flags.IntVar(&o.ConnectionCount, "connections", o.ConnectionCount, "client connections, each with one request at a time")
	flags.DurationVar(&o.RequestTimeout, "request-timeout", o.RequestTimeout, "time after which a client tries another node")
	flags.DurationVar(&o.WarmUp, "warm-up", o.WarmUp, "unmeasured load at the start")
	flags.DurationVar(&o.Baseline, "baseline", o.Baseline, "measured load before the first fault and after the last")
	flags.DurationVar(&o.Duration, "duration", o.Duration, "duration of the fault, in scenarios that have one")
	flags.StringVar(&o.CPUList, "cpus", "", "pin the cluster to these CPUs with taskset, such as 0-5")
	flags.StringArrayVar(&o.Cluster.NodeCPULists, "node-cpus", nil, "pin the next node to these CPUs instead (repeatable)")
	flags.StringVar(&o.Cluster.Executable, "executable", "", "syncset binary of the cluster, to compare versions (default: this one)")
	if o.DepotCount > 0 {
		flags.IntVar(&o.DepotCount, "depots", o.DepotCount, "depots that upload at the same time")
	}
	if o.BacklogScanCount > 0 {
		flags.IntVar(&o.BacklogScanCount, "backlog", o.BacklogScanCount, "scans that each depot uploads")
	}
	if o.CopySize > 0 {
		flags.Var(&o.CopySize, "copy-size", "size of each copy on disk before the fault")
	}
}

// Validate checks everything except the data directory. Its errors name the command-line flags.
func (o *Options) Validate() error {
	switch {
	case o.ShardCount < 1 || o.ShardCount > maxShardCount:
		return fmt.Errorf("--shards is %d, expected 1 to %d", o.ShardCount, maxShardCount)
	case !(o.Rate > 0):
		return fmt.Errorf("--rate is %g, expected a positive rate", o.Rate)
	case o.Baseline < time.Second || o.Duration < time.Second:
		return fmt.Errorf("--baseline is %s and --duration is %s, expected at least 1s each", o.Baseline, o.Duration)
	case o.Cluster.RackCount <= ReplicaCount || o.Cluster.NodeCount < o.Cluster.RackCount || o.Cluster.ControllerCount < 3:
		return fmt.Errorf("--racks is %d, --nodes is %d and --controllers is %d, expected at least 3 of each and a node in every rack",
			o.Cluster.RackCount, o.Cluster.NodeCount, o.Cluster.ControllerCount)
	case o.Cluster.CountProcesses() > chaos.MaxProcessCount:
		return fmt.Errorf("--nodes, --controllers and --gateways add up to %d, expected at most %d", o.Cluster.CountProcesses(), chaos.MaxProcessCount)
	}
	load := o.buildMainLoad()
	if err := load.Validate(); err != nil {
		return err
	}
	return o.Cluster.Validate()
}
