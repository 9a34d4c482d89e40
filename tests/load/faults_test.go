// Package load tests real processes under the checked load of `syncset bench`, and the commands that
// start, load and verify a local cluster.
package load

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"syncset/internal/tools/bench"
	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

const indexName = "scans"

// loadedCluster is a cluster with a bench run in progress.
type loadedCluster struct {
	*testcluster.Cluster
	t         *testing.T
	generator *bench.Generator
	run       *bench.Run
	// lastWrittenSecond is the latest second of the timeline in which a write completed.
	lastWrittenSecond atomic.Int64
}

func startLoadedCluster(t *testing.T) *loadedCluster {
	c := &loadedCluster{Cluster: testcluster.Start(t, devcluster.Options{NodeCount: 6, ControllerCount: 5}), t: t}
	c.lastWrittenSecond.Store(-1)
	driver, err := bench.NewHTTPDriver(t.Context(), c.RequireClient(), bench.IndexOptions{Name: indexName, ShardCount: 12, ReplicaCount: 2})
	c.RequireNoError(err)
	workload, err := bench.GetWorkload("main")
	c.RequireNoError(err)
	workload.ParcelCount, workload.BulkSize = 2000, 20
	workload.Mix[bench.OperationBulk], workload.Mix[bench.OperationMultiGet] = 1, 1
	workload.Mix[bench.OperationUpdate], workload.Mix[bench.OperationDelete] = 3, 3
	c.generator, err = bench.NewGenerator(t.Context(), driver, workload, 0)
	c.RequireNoError(err)
	c.run, err = c.generator.Start(t.Context(), bench.Load{Rate: 1000, ConnectionCount: 120, Duration: time.Hour,
		RetryPolicy: bench.RetryPolicy{RequestTimeout: time.Second, OperationTimeout: testcluster.WaitTimeout},
		OnSecond: func(point bench.TimelinePoint) {
			if point.WriteCount > 0 {
				c.lastWrittenSecond.Store(int64(point.Second))
			}
		}})
	c.RequireNoError(err)
	c.requireProgress()
	return c
}

// requireProgress waits for a write to complete in a second that has not begun yet.
func (c *loadedCluster) requireProgress() {
	c.t.Helper()
	currentSecond := int64(time.Since(c.run.GetStartTime()) / time.Second)
	testcluster.WaitUntil(c.t, func(context.Context) error {
		if c.lastWrittenSecond.Load() <= currentSecond {
			return fmt.Errorf("no write completed after second %d", currentSecond)
		}
		return nil
	})
}

// requireCorrectResult ends the load and checks that nothing was lost, stale or abandoned.
func (c *loadedCluster) requireCorrectResult() {
	c.t.Helper()
	result := c.run.Stop()
	readBackError := c.generator.ReadBack(c.t.Context(), result)
	var timeline strings.Builder
	result.PrintTimeline(&timeline)
	summary := result.Summarize()
	line, _ := json.Marshal(summary)
	c.t.Logf("\n%s%s\nerrors: %q", &timeline, line, result.ErrorExamples)
	c.RequireNoError(readBackError)
	c.RequireNoError(result.CheckCorrectness())
	if summary.AbandonedCount > 0 || !summary.AreHistoriesChecked {
		c.t.Errorf("abandoned=%d and histories_checked=%t, expected 0 and true", summary.AbandonedCount, summary.AreHistoriesChecked)
	}
	c.RequireGreen()
	c.RequireEqualCopies()
}

// targets select the process to fail.
var targets = []struct {
	name string
	find func(*loadedCluster) *devcluster.Process
}{
	{"primary", func(c *loadedCluster) *devcluster.Process {
		primary, _ := c.RequireCopies(indexName, 0)
		return primary
	}},
	{"replica", func(c *loadedCluster) *devcluster.Process {
		_, replicas := c.RequireCopies(indexName, 0)
		return replicas[0]
	}},
	{"leader", func(c *loadedCluster) *devcluster.Process { return c.RequireLeader() }},
}

// requireReplacement waits until the cluster has taken every role away from the failed process.
func (c *loadedCluster) requireReplacement(failed *devcluster.Process) {
	c.t.Helper()
	c.RequireLeader()
	testcluster.WaitUntil(c.t, func(ctx context.Context) error {
		copies, err := c.RequireClient().ListShards(ctx)
		for _, shardCopy := range copies {
			if shardCopy.IsPrimary() && !shardCopy.IsStarted() || shardCopy.IsStarted() && shardCopy.Node == failed.Name {
				return fmt.Errorf("copy %+v remains after the failure of %s", shardCopy, failed.Name)
			}
		}
		return err
	})
}

func TestLoadSurvivesProcessFaults(t *testing.T) {
	t.Parallel()
	faults := []struct {
		name            string
		inject, restore func(*devcluster.Process) error
	}{
		{"kill", func(p *devcluster.Process) error { p.Kill(); return nil }, (*devcluster.Process).Start},
		{"pause", (*devcluster.Process).Pause, (*devcluster.Process).Resume},
		{"terminate", (*devcluster.Process).Stop, (*devcluster.Process).Start},
	}
	for _, fault := range faults {
		t.Run(fault.name, func(t *testing.T) {
			t.Parallel()
			c := startLoadedCluster(t)
			for _, target := range targets {
				process := target.find(c)
				c.run.AddAnnotation(fmt.Sprintf("%s %s %s", fault.name, target.name, process.Name))
				c.setNodeFailed(process, true)
				c.RequireNoError(fault.inject(process))
				c.requireReplacement(process)
				c.requireProgress()
				c.run.AddAnnotation("restore " + process.Name)
				c.RequireNoError(fault.restore(process))
				c.RequireGreen()
				c.setNodeFailed(process, false)
				c.requireProgress()
			}
			c.requireCorrectResult()
		})
	}
}

func (c *loadedCluster) setNodeFailed(process *devcluster.Process, isFailed bool) {
	if process.Role == devcluster.RoleNode {
		c.RequireNoError(c.run.SetNodeFailed(process.URL, isFailed))
	}
}

// A process that is back before its failure is detected must not act on what it forgot.
func TestLoadSurvivesImmediateRestarts(t *testing.T) {
	t.Parallel()
	c := startLoadedCluster(t)
	for _, target := range targets {
		process := target.find(c)
		c.run.AddAnnotation(fmt.Sprintf("restart %s %s", target.name, process.Name))
		c.RequireNoError(process.Restart())
		c.requireProgress()
		c.RequireGreen()
	}
	c.requireCorrectResult()
}

func TestLoadSurvivesRestartsOfTheWholeCluster(t *testing.T) {
	t.Parallel()
	c := startLoadedCluster(t)
	for _, isGraceful := range []bool{false, true} {
		c.run.AddAnnotation(fmt.Sprintf("restart all, isGraceful=%t", isGraceful))
		if isGraceful {
			c.RequireNoError(devcluster.StopAll(c.GetProcesses()...))
		} else {
			devcluster.KillAll(c.GetProcesses()...)
		}
		c.RequireNoError(devcluster.StartAll(c.GetProcesses()...))
		c.RequireGreen()
		c.requireProgress()
	}
	c.requireCorrectResult()
}
