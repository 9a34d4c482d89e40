package node

import (
	"runtime"
	"time"
)

const (
	utilizationWindow = 50 * time.Millisecond
	// The event loop is busy from highLoopUtilization on. It then does less by itself, so it stays busy down to lowLoopUtilization.
	highLoopUtilization = 0.6
	lowLoopUtilization  = 0.25
	// Two syncs per batch of requests halve those of a fast disk, and delay a write by a quarter of the interval.
	syncsPerBatch = 2
)

// utilizationMonitor decides whether the event loop is busy. A busy loop trades some latency for fewer syncs and packets,
// and leaves its socket writes to another thread. On any other, that saves less than it costs. See journal/loop-offload.md.
type utilizationMonitor struct {
	windowStart  time.Time
	busyDuration time.Duration
	isBusy       bool
	// batchInterval is that of the requests while isBusy is set, and otherwise zero.
	batchInterval time.Duration
}

func (m *utilizationMonitor) addIteration(startTime, endTime time.Time, batchInterval time.Duration) {
	m.busyDuration += endTime.Sub(startTime)
	elapsed := endTime.Sub(m.windowStart)
	if elapsed < utilizationWindow {
		return
	}
	threshold := highLoopUtilization
	if m.isBusy {
		threshold = lowLoopUtilization
	}
	// With fewer threads the node only reads, or has none to spare.
	m.isBusy = float64(m.busyDuration) > threshold*float64(elapsed) && runtime.GOMAXPROCS(0) >= diskParallelism
	m.windowStart, m.busyDuration, m.batchInterval = endTime, 0, 0
	if m.isBusy {
		m.batchInterval = batchInterval
	}
}
