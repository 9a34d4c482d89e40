package testcluster

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"syncset/internal/tools/bench"
	"syncset/internal/tools/devcluster"
)

// LoadIndexName is the index that StartLoad creates.
const LoadIndexName = "scans"

// LoadedCluster is a cluster with a bench run in progress.
type LoadedCluster struct {
	*Cluster
	generator *bench.Generator
	Run       *bench.Run
	// lastWrittenSecond is the latest second of the timeline in which a write completed.
	lastWrittenSecond atomic.Int64
}

// StartLoad creates LoadIndexName, and sends it rate checked requests per second. It returns once a write has
// completed. The requests go to targets, or to all active nodes if none is given.
func (c *Cluster) StartLoad(rate float64, targets ...*devcluster.Process) *LoadedCluster {
	t, loaded := c.t, &LoadedCluster{Cluster: c}
	loaded.lastWrittenSecond.Store(-1)
	driver, err := bench.NewHTTPDriver(t.Context(), c.RequireClient(targets...), bench.IndexOptions{Name: LoadIndexName, ShardCount: 12, ReplicaCount: 2})
	c.RequireNoError(err)
	workload, err := bench.GetWorkload("main")
	c.RequireNoError(err)
	workload.ParcelCount, workload.BulkSize = 2000, 20
	workload.Mix[bench.OperationBulk], workload.Mix[bench.OperationMultiGet] = 1, 1
	workload.Mix[bench.OperationUpdate], workload.Mix[bench.OperationDelete] = 3, 3
	loaded.generator, err = bench.NewGenerator(t.Context(), driver, workload, 0)
	c.RequireNoError(err)
	loaded.Run, err = loaded.generator.Start(t.Context(), bench.Load{Rate: rate, ConnectionCount: 120, Duration: time.Hour,
		RetryPolicy: bench.RetryPolicy{RequestTimeout: time.Second, OperationTimeout: WaitTimeout},
		OnSecond: func(point bench.TimelinePoint) {
			if point.WriteCount > 0 {
				loaded.lastWrittenSecond.Store(int64(point.Second))
			}
		}})
	c.RequireNoError(err)
	loaded.RequireProgress()
	return loaded
}

// RequireProgress waits for a write to complete in a second that has not begun yet.
func (c *LoadedCluster) RequireProgress() {
	c.t.Helper()
	currentSecond := int64(time.Since(c.Run.GetStartTime()) / time.Second)
	WaitUntil(c.t, func(context.Context) error {
		if c.lastWrittenSecond.Load() <= currentSecond {
			return fmt.Errorf("no write completed after second %d", currentSecond)
		}
		return nil
	})
}

// RequireCorrectResult ends the load and checks that nothing was lost, stale or abandoned.
func (c *LoadedCluster) RequireCorrectResult() {
	c.t.Helper()
	result := c.Run.Stop()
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
