package node

import (
	"runtime/metrics"
	"time"
)

const (
	// The process is starved if more than 1/starvedShareDivisor of its runnable goroutines waited for
	// starvationDelay.
	starvationDelay     = 2 * time.Millisecond
	starvedShareDivisor = 4
)

// schedulerMonitor reads the Go runtime's histogram of scheduling delays.
type schedulerMonitor struct {
	totalCount, delayedCount uint64
}

// checkStarvation reports whether goroutines have queued for a CPU since the previous call.
func (m *schedulerMonitor) checkStarvation() bool {
	samples := []metrics.Sample{{Name: "/sched/latencies:seconds"}}
	metrics.Read(samples)
	histogram, previous := samples[0].Value.Float64Histogram(), *m
	*m = schedulerMonitor{}
	for i, count := range histogram.Counts {
		if m.totalCount += count; histogram.Buckets[i] >= starvationDelay.Seconds() {
			m.delayedCount += count
		}
	}
	return (m.delayedCount-previous.delayedCount)*starvedShareDivisor > m.totalCount-previous.totalCount
}
