// Package scenario runs one scripted failure or operation on a new local cluster under checked
// load, and reports what the clients experienced.
//
// Each scenario is a Definition that its file registers in init.
package scenario

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"syncset/internal/tools/bench"
	"syncset/internal/tools/chaos"
	"syncset/internal/tools/devcluster"
)

// The index that every scenario starts with.
const (
	IndexName    = "scans"
	ReplicaCount = 2
)

// Definition is one scenario.
type Definition struct {
	Name, Description string
	// AdjustDefaults, if set, changes the default size and flags.
	AdjustDefaults func(*Options)
	// IsProxied, if set, selects the processes whose incoming connections pass through
	// Session.Network. Only those connections can be blocked. Each costs two file descriptors and
	// CPU time in this process, so a large cluster cannot proxy all its nodes.
	IsProxied func(*devcluster.Spec) bool
	// FaultyDisks names the processes that Session.Disks controls. Their system calls are slower.
	FaultyDisks []string
	// Prepare, if set, precedes the start of the cluster, and can change its options. cleanUp, which
	// can be nil, follows the exit of all processes.
	Prepare func(*Options) (cleanUp func() error, err error)
	// Execute runs on a green cluster. It starts the load, injects the faults and records figures. It
	// leaves every process running or killed, and every link open. An error fails the run.
	Execute func(context.Context, *Session) error
}

var definitions []*Definition

// ListDefinitions returns all scenarios by name.
func ListDefinitions() []*Definition {
	return slices.SortedFunc(slices.Values(definitions), func(a, b *Definition) int { return strings.Compare(a.Name, b.Name) })
}

// FindDefinition returns the named scenario, or nil.
func FindDefinition(name string) *Definition {
	if index := slices.IndexFunc(definitions, func(d *Definition) bool { return d.Name == name }); index >= 0 {
		return definitions[index]
	}
	return nil
}

// Report is the JSON line that ends a scenario.
type Report struct {
	Scenario string `json:"scenario"`
	// IsPassed covers correctness and the recovery from a backlog. No other latency fails a run.
	IsPassed   bool `json:"passed"`
	NodeCount  int  `json:"nodes"`
	ShardCount int  `json:"shards"`
	// Figures holds the scenario's own measurements. A name ends with its unit, unless it is a count or a ratio.
	Figures map[string]float64 `json:"figures"`
	// Summary describes the main load, and the read-back of all loads.
	*bench.Summary
	// Timeline is the main load's result, or nil if it was not started.
	Timeline *bench.Result `json:"-"`
}

// Run creates a cluster, executes the scenario, reads every acknowledged write back and compares all
// copies. It leaves no process running.
func (d *Definition) Run(ctx context.Context, options Options) (report *Report, err error) {
	report = &Report{Scenario: d.Name, NodeCount: options.Cluster.NodeCount, ShardCount: options.ShardCount, Figures: map[string]float64{}}
	if err := options.Validate(); err != nil {
		return report, err
	}
	if entries, _ := os.ReadDir(options.Cluster.DataDirectory); len(entries) > 0 {
		return report, fmt.Errorf("--data-dir %s is not empty", options.Cluster.DataDirectory)
	}
	if d.Prepare != nil {
		cleanUp, prepareError := d.Prepare(&options)
		if prepareError != nil {
			return report, prepareError
		} else if cleanUp != nil {
			defer func() { err = errors.Join(err, cleanUp()) }()
		}
	}
	if options.CPUList != "" {
		options.Cluster.CommandPrefix = []string{"taskset", "--cpu-list", options.CPUList}
	}
	s := &Session{Options: options, report: report, unusedProxies: map[string]string{}}
	if proc, err := procfs.NewDefaultFS(); err == nil {
		if average, err := proc.LoadAvg(); err == nil {
			s.RecordMetric("load_average_at_start", average.Load1)
		}
		defer s.startStealMeter(proc)()
	}
	if d.IsProxied != nil {
		s.Network = chaos.NewNetwork()
		defer s.Network.Close()
		options.Cluster.Configure = func(spec *devcluster.Spec) error {
			err := s.Network.AddProcess(spec)
			if !d.IsProxied(spec) {
				s.unusedProxies[spec.Name] = spec.AdvertiseAddress
				spec.AdvertiseAddress = "" // Its own IP address still identifies it as a source.
			}
			return err
		}
	}
	if len(d.FaultyDisks) > 0 {
		s.Disks = devcluster.AttachDisks(&options.Cluster, d.FaultyDisks...)
		defer s.Disks.Close()
	}
	// Nodes that start together fill their log segments together. Zeroing 150 segments of the default
	// size at once would stall the one machine that they share.
	options.Cluster.NodeFlags = append([]string{"--log-segment-size=1MiB"}, options.Cluster.NodeFlags...)
	if s.Cluster, err = devcluster.Start(ctx, options.Cluster); err != nil {
		return report, err
	}
	err = errors.Join(s.executeAndCheck(ctx, d), s.Cluster.Kill(), s.Cluster.TakeExitErrors())
	err = errors.Join(err, s.recoveryError)
	report.IsPassed = err == nil
	return report, err
}

// startStealMeter returns a function that records the share of CPU time that a hypervisor has withheld since.
func (s *Session) startStealMeter(proc procfs.FS) (record func()) {
	startTime := time.Now()
	before, startError := proc.Stat()
	return func() {
		if after, err := proc.Stat(); err == nil && startError == nil {
			s.RecordMetric("cpu_steal_percent", 100*(after.CPUTotal.Steal-before.CPUTotal.Steal)/time.Since(startTime).Seconds()/float64(len(after.CPU)))
		}
	}
}

func (s *Session) executeAndCheck(ctx context.Context, definition *Definition) error {
	if err := s.createIndex(ctx); err != nil {
		return err
	}
	loadContext, cancelLoads := context.WithCancel(ctx)
	defer cancelLoads()
	err := definition.Execute(loadContext, s)
	if err != nil {
		cancelLoads()
	}
	s.StopLoads()
	if err == nil {
		err = s.Cluster.WaitForConvergence(ctx)
	}
	if err == nil {
		err = s.readBackLoads(ctx)
	}
	if s.MainRun != nil {
		var mergeError error
		if s.report.Timeline, mergeError = s.buildTimeline(); mergeError != nil {
			return errors.Join(err, mergeError)
		}
		s.report.Summary = new(s.report.Timeline.Summarize())
		for class, example := range s.report.Timeline.ErrorExamples {
			fmt.Fprintf(s.Options.Progress, "example of an error of class %s: %s\n", class, example)
		}
		err = errors.Join(err, s.report.Timeline.CheckCorrectness())
	}
	return err
}

func (s *Session) createIndex(ctx context.Context) error {
	operator, err := s.GetOperator()
	if err != nil {
		return err
	}
	startTime := time.Now()
	if err := operator.Client.CreateIndex(ctx, IndexName, s.Options.ShardCount, ReplicaCount); err != nil {
		return err
	}
	if err := s.WaitForGreen(ctx); err != nil {
		return err
	}
	s.RecordDuration("index_creation_ms", time.Since(startTime))
	s.indexSettings, err = operator.Client.GetShardSettings(ctx, IndexName)
	return err
}
