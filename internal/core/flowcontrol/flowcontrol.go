// Package flowcontrol bounds the work and the memory that clients can cause on a node. It has three
// mechanisms, which docs/overload.md describes for operators:
//
//   - Admission decides when a request starts. It forms batches, and limits the requests in flight.
//   - Credits bound the bytes that a node has sent to primaries, separately for live and bulk traffic.
//   - Budget bounds the bytes that requests hold in memory.
//
// The first two react only to the latency of completed requests. A request that waits for a failover
// does not complete, so it is no evidence of overload.
package flowcontrol

import "time"

const (
	// updateInterval is the period in which limits follow the latency.
	updateInterval = 100 * time.Millisecond
	// A condition is sustained after sustainedUpdateCount periods. The backlog of a failover is gone earlier.
	sustainedUpdateCount = 10
	// A limit that is reached without harm grows by 1/increaseDivisor per period.
	increaseDivisor = 10
)

// Options holds the limits. None of them affects safety.
type Options struct {
	// MaxBatchInterval bounds how long a request waits for others at each node. Zero disables that wait.
	MaxBatchInterval time.Duration
	// TargetLatency is the latency of started requests that an active admission limit maintains.
	TargetLatency time.Duration
	// MaxQueueLength requests may be in flight before the admission limit is turned on, and as many may
	// then wait for it, or eight times as many if refusals lower the throughput.
	MaxQueueLength int
	// WindowSize bounds the bytes in flight of each priority.
	WindowSize int
}

// NewDefaultOptions returns the production options.
func NewDefaultOptions() Options {
	return Options{MaxBatchInterval: 3 * time.Millisecond, TargetLatency: 50 * time.Millisecond, MaxQueueLength: 4096, WindowSize: 8 << 20}
}
