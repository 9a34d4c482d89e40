package operations

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

var (
	restartCount  = flag.Int("restart-count", 0, "number of restarts in each case of TestMeasureWarningsAfterStaggeredRestarts")
	restartRate   = flag.Float64("restart-rate", 1000, "requests per second in that test")
	startInterval = flag.Duration("start-interval", 3*time.Second, "time between the starts of two nodes in that test")
)

// The test stops all processes under load, starts the nodes one by one, and logs how many restarts leave unproven writes.
// It fails only if an acknowledged write is lost. journal/one-round.md has its results.
func TestMeasureWarningsAfterStaggeredRestarts(t *testing.T) {
	if *restartCount == 0 {
		t.Skip("-restart-count is not set")
	}
	for name, stopNodes := range map[string]func(nodes []*devcluster.Process) error{
		"SIGKILL at once": func(nodes []*devcluster.Process) error { devcluster.KillAll(nodes...); return nil },
		"SIGTERM at once": func(nodes []*devcluster.Process) error { return devcluster.StopAll(nodes...) },
		"SIGTERM in turn": func(nodes []*devcluster.Process) error {
			return errors.Join(nodes[0].Stop(), nodes[1].Stop(), nodes[2].Stop())
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := &fixture{Cluster: testcluster.Start(t, devcluster.Options{NodeCount: 3, ControllerCount: 1}), t: t}
			load := f.StartLoad(*restartRate)
			var writeCounts []uint64
			for round := range *restartCount {
				f.RequireNoError(errors.Join(stopNodes(f.GetNodes()), f.GetControllers()[0].Restart()))
				for offset := range 3 {
					time.Sleep(min(time.Duration(offset), 1) * *startInterval)
					f.RequireNoError(f.GetNodes()[(round+offset)%3].Start())
				}
				f.RequireGreen()
				load.RequireProgress()
				writeCounts = append(writeCounts, f.countUnprovenWrites())
				f.requireSuccess("discard-quarantine")
			}
			warnedCount := len(slices.DeleteFunc(slices.Clone(writeCounts), func(count uint64) bool { return count == 0 }))
			t.Logf("%d of %d restarts gave the warning, with these numbers of unproven writes: %v", warnedCount, *restartCount, writeCounts)
			load.RequireCorrectResult()
		})
	}
}

func (f *fixture) countUnprovenWrites() (writeCount uint64) {
	testcluster.WaitUntil(f.t, func(ctx context.Context) error {
		reports, err := f.RequireClient().GetProcessReports(ctx, false)
		if err != nil {
			return err
		} else if len(reports.Nodes) != len(f.GetNodes()) {
			return fmt.Errorf("%d nodes have reported, expected all", len(reports.Nodes))
		}
		for _, report := range reports.Nodes {
			writeCount += report.Quarantine.UnprovenWriteCount
		}
		return nil
	})
	return writeCount
}
