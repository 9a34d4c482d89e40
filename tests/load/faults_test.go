// Package load tests real processes under the checked load of `syncset bench`, and the commands that
// start, load and verify a local cluster.
package load

import (
	"context"
	"fmt"
	"testing"

	"syncset/internal/testutil"
	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

const indexName = testcluster.LoadIndexName

type loadedCluster struct {
	*testcluster.LoadedCluster
	t *testing.T
}

func startLoadedCluster(t *testing.T) *loadedCluster {
	return &loadedCluster{testcluster.Start(t, devcluster.Options{NodeCount: 6, ControllerCount: 5}).StartLoad(1000), t}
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
	testutil.SkipUnlessLong(t)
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
				c.Run.AddAnnotation(fmt.Sprintf("%s %s %s", fault.name, target.name, process.Name))
				c.setNodeFailed(process, true)
				c.RequireNoError(fault.inject(process))
				c.requireReplacement(process)
				c.RequireProgress()
				c.Run.AddAnnotation("restore " + process.Name)
				c.RequireNoError(fault.restore(process))
				c.RequireGreen()
				c.setNodeFailed(process, false)
				c.RequireProgress()
			}
			c.RequireCorrectResult()
		})
	}
}

func (c *loadedCluster) setNodeFailed(process *devcluster.Process, isFailed bool) {
	if process.Role == devcluster.RoleNode {
		c.RequireNoError(c.Run.SetNodeFailed(process.URL, isFailed))
	}
}

// A process that is back before its failure is detected must not act on what it forgot. Single processes
// restart first, and then the whole cluster.
func TestLoadSurvivesRestarts(t *testing.T) {
	t.Parallel()
	c := startLoadedCluster(t)
	for _, target := range targets {
		process := target.find(c)
		c.Run.AddAnnotation(fmt.Sprintf("restart %s %s", target.name, process.Name))
		c.RequireNoError(process.Restart())
		c.RequireProgress()
		c.RequireGreen()
	}
	for _, isGraceful := range []bool{false, true} {
		c.Run.AddAnnotation(fmt.Sprintf("restart all, isGraceful=%t", isGraceful))
		if isGraceful {
			c.RequireNoError(devcluster.StopAll(c.GetProcesses()...))
		} else {
			devcluster.KillAll(c.GetProcesses()...)
		}
		c.RequireNoError(devcluster.StartAll(c.GetProcesses()...))
		c.RequireGreen()
		c.RequireProgress()
	}
	c.RequireCorrectResult()
}
