// Package metrics records a node's latencies and exports its statistics to Prometheus.
package metrics

import (
	"sync"
	"sync/atomic"
	"time"

	"syncset/internal/service"
)

// snapshotInterval makes the recent p99 cover the last 2 to 4 s.
const snapshotInterval = 2 * time.Second

// Recorder holds the figures that are observed per event. It is safe for concurrent use, and runs no
// goroutine or timer.
type Recorder struct {
	writeLatency, readLatency, fsyncLatency histogram
	writeCount, readCount                   atomic.Uint64
	queryCount, malformedValueCount         atomic.Uint64
	writeOutcomes, readOutcomes             outcomeCounter

	// getUptime is replaced by tests.
	getUptime          func() time.Duration
	nextSnapshotUptime atomic.Int64
	snapshotMutex      sync.Mutex
	// The counts at the two most recent snapshots.
	olderSnapshot, newerSnapshot snapshot
}

type snapshot struct {
	latencies     bucketCounts
	writes, reads service.OutcomeCounts
}

type outcomeCounter struct{ succeededCount, failedCount atomic.Uint64 }

func (c *outcomeCounter) getCounts() service.OutcomeCounts {
	return service.OutcomeCounts{SucceededCount: c.succeededCount.Load(), FailedCount: c.failedCount.Load()}
}

// NewRecorder returns a Recorder with all counts at zero.
func NewRecorder() *Recorder {
	startTime := time.Now()
	return &Recorder{getUptime: func() time.Duration { return time.Since(startTime) }}
}

// ObserveRequest records one client request with its numbers of write and read operations.
func (r *Recorder) ObserveRequest(writeCount, readCount int, duration time.Duration) {
	r.rotateSnapshots()
	if writeCount > 0 {
		r.writeCount.Add(uint64(writeCount))
		r.writeLatency.observeDuration(duration)
	}
	if readCount > 0 {
		r.readCount.Add(uint64(readCount))
		r.readLatency.observeDuration(duration)
	}
}

// ObserveOutcomes records the responses to the operations of one client request.
func (r *Recorder) ObserveOutcomes(isWrite bool, counts service.OutcomeCounts) {
	counter := &r.readOutcomes
	if isWrite {
		counter = &r.writeOutcomes
	}
	r.rotateSnapshots()
	counter.succeededCount.Add(counts.SucceededCount)
	if counts.FailedCount > 0 {
		counter.failedCount.Add(counts.FailedCount)
	}
}

// GetOutcomes returns the sums of the counts passed to ObserveOutcomes.
func (r *Recorder) GetOutcomes() service.Outcomes {
	r.rotateSnapshots()
	r.snapshotMutex.Lock()
	defer r.snapshotMutex.Unlock()
	writes, reads := r.writeOutcomes.getCounts(), r.readOutcomes.getCounts()
	return service.Outcomes{
		Writes: writes, Reads: reads, RecentWrites: writes.Subtract(r.olderSnapshot.writes), RecentReads: reads.Subtract(r.olderSnapshot.reads),
	}
}

// ObserveFsync records the duration of one write and fsync of the log.
func (r *Recorder) ObserveFsync(duration time.Duration) {
	r.fsyncLatency.observeDuration(duration)
}

// ObserveQuery records the evaluation of a query on one routing value, which treated malformedCount values as missing.
func (r *Recorder) ObserveQuery(malformedCount uint64) {
	r.queryCount.Add(1)
	r.malformedValueCount.Add(malformedCount)
}

// GetOperationCounts returns the totals passed to ObserveRequest.
func (r *Recorder) GetOperationCounts() (writeCount, readCount uint64) {
	return r.writeCount.Load(), r.readCount.Load()
}

// GetRecentP99 returns the p99 latency of the last few seconds' requests, or zero if there were none.
func (r *Recorder) GetRecentP99() time.Duration {
	r.rotateSnapshots()
	r.snapshotMutex.Lock()
	defer r.snapshotMutex.Unlock()
	counts := r.getRequestCounts()
	return counts.computeQuantileSince(&r.olderSnapshot.latencies, 0.99)
}

func (r *Recorder) getRequestCounts() (counts bucketCounts) {
	r.writeLatency.addCountsTo(&counts)
	r.readLatency.addCountsTo(&counts)
	return counts
}

func (r *Recorder) rotateSnapshots() {
	uptime, dueUptime := r.getUptime(), r.nextSnapshotUptime.Load()
	delay := uptime - time.Duration(dueUptime)
	if delay < 0 || !r.nextSnapshotUptime.CompareAndSwap(dueUptime, int64(uptime+snapshotInterval)) {
		return
	}
	r.snapshotMutex.Lock()
	defer r.snapshotMutex.Unlock()
	r.olderSnapshot, r.newerSnapshot = r.newerSnapshot, snapshot{r.getRequestCounts(), r.writeOutcomes.getCounts(), r.readOutcomes.getCounts()}
	if delay > snapshotInterval {
		// Nothing was observed for a whole interval, so no counted request is recent.
		r.olderSnapshot = r.newerSnapshot
	}
}
