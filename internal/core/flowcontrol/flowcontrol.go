// Package flowcontrol bounds the work and the memory that clients can cause on a node. It has three
// mechanisms, which docs/overload.md describes for operators:
//
//   - Batcher starts the requests of a busy node together.
//   - Scheduler limits the cost of the attempts in flight, and shares that limit among the classes of requests.
//   - Budget bounds the bytes that requests hold in memory.
//
// The Scheduler reacts only to the latency of completed attempts. One that waits for a failover does not
// complete, so it is no evidence of overload.
package flowcontrol

import "time"

const (
	// updateInterval is the period in which limits follow the latency.
	updateInterval = 100 * time.Millisecond
	// A condition is sustained after sustainedUpdateCount periods. The backlog of a failover is gone earlier.
	sustainedUpdateCount = 10
)

// Options holds the limits. None of them affects safety.
type Options struct {
	// MaxBatchInterval bounds how long a request waits for others at each node. Zero disables that wait.
	MaxBatchInterval time.Duration
	// TargetLatency is the latency of attempts that the Scheduler maintains under overload, unless their base latency is high.
	TargetLatency time.Duration
	// MaxQueueLength single requests may wait for credit, or eight times as many if refusals lower the throughput.
	MaxQueueLength int
	// WindowSize bounds the bytes in flight of each class.
	WindowSize int
}

// NewDefaultOptions returns the production options.
func NewDefaultOptions() Options {
	return Options{MaxBatchInterval: 3 * time.Millisecond, TargetLatency: 50 * time.Millisecond, MaxQueueLength: 4096, WindowSize: 8 << 20}
}
