package failover

import (
	"cmp"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/detector"
	"syncset/internal/core/protocol"
)

// maxTickInterval lets the reading advance while a tick is being committed.
const maxTickInterval = cluster.MaxRetentionClockStep / 2

// A node's request for ticks lasts for requestIntervalCount of its intervals, or of minRequestInterval, at which an idle
// node repeats it. minRequestedTickInterval bounds the commits that a very short tombstone retention causes.
const (
	requestIntervalCount     = 3
	minRequestInterval       = time.Second
	minRequestedTickInterval = 100 * time.Millisecond
)

// A leader that inherits a running clock ticks once per 1/initialTickDivisor of the time that it has measured, or
// minInitialTickInterval if that is longer. Elections that are more frequent than the ticks would otherwise stop the clock.
const (
	initialTickDivisor     = 16
	minInitialTickInterval = 100 * time.Millisecond
)

// retentionClock measures the time that ages documents and tombstones, and commits it as cluster.State.RetentionClock.
//
// A document must not expire early, so between any two moments the committed clock must gain no more than
// real time. A leader therefore starts from the committed value and adds only intervals that it has
// measured itself. Whatever it loses, such as the uncommitted part at a leader change, only delays expiry.
type retentionClock struct {
	*clusterView
	// reading is at least state.RetentionClock.
	reading time.Duration
	// initialReading is the reading at the start of the leadership.
	initialReading time.Duration
	// wasRunning is set if an index had a retention then.
	wasRunning bool
	// indexTickInterval is zero while no index has a retention.
	indexTickInterval time.Duration
	// requestedTickInterval applies until requestEndTime, for the tombstones of any node.
	requestedTickInterval, requestEndTime time.Duration
}

func newRetentionClock(view *clusterView) *retentionClock {
	c := &retentionClock{clusterView: view, initialReading: view.state.RetentionClock}
	c.trackState(true)
	c.wasRunning = c.indexTickInterval > 0
	return c
}

func (c *retentionClock) trackState(haveIndicesChanged bool) {
	c.reading = max(c.reading, c.state.RetentionClock)
	if haveIndicesChanged {
		c.indexTickInterval = min(c.state.GetShortestRetention()/cluster.RetentionTickCount, maxTickInterval)
	}
}

// handleTickRequest accepts a NodeMessage.retention_tick_interval_ns.
func (c *retentionClock) handleTickRequest(interval time.Duration) {
	interval = min(max(interval, minRequestedTickInterval), maxTickInterval)
	if c.now >= c.requestEndTime || interval <= c.requestedTickInterval {
		c.requestedTickInterval, c.requestEndTime = interval, c.now+requestIntervalCount*max(interval, minRequestInterval)
	}
}

// getTickInterval returns zero while nothing ages. The clock then stands still.
func (c *retentionClock) getTickInterval() time.Duration {
	if c.now >= c.requestEndTime {
		return c.indexTickInterval
	}
	return min(c.requestedTickInterval, cmp.Or(c.indexTickInterval, maxTickInterval))
}

// addElapsedTime ignores a step above detector.MaxClockStep, since a pause cannot be told from a jump of the clock.
func (c *retentionClock) addElapsedTime(step time.Duration) {
	if c.getTickInterval() > 0 && step <= detector.MaxClockStep {
		c.reading = min(c.reading+step, c.state.RetentionClock+cluster.MaxRetentionClockStep)
	}
}

func (c *retentionClock) collectTick() []*protocol.Change {
	interval := c.getTickInterval()
	if c.wasRunning {
		interval = min(interval, max(minInitialTickInterval, (c.reading-c.initialReading)/initialTickDivisor))
	}
	if interval == 0 || c.reading-c.state.RetentionClock < interval {
		return nil
	}
	return []*protocol.Change{{Operation: &protocol.Change_AdvanceRetentionClockNs{AdvanceRetentionClockNs: int64(c.reading)}}}
}
