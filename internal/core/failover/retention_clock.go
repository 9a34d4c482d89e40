package failover

import (
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/detector"
	"syncset/internal/core/protocol"
)

// retentionTickCount is the number of ticks in the shortest retention of any index.
const retentionTickCount = 64

// A leader that inherits a running clock ticks once per 1/initialTickDivisor of the time that it has measured, or
// minInitialTickInterval if that is longer. Elections that are more frequent than tickInterval would otherwise stop the clock.
const (
	initialTickDivisor     = 16
	minInitialTickInterval = 100 * time.Millisecond
)

// retentionClock measures the time that ages partitions, and commits it as cluster.State.RetentionClock.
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
	// tickInterval is zero while no index has a retention. The clock then stands still.
	tickInterval time.Duration
}

func newRetentionClock(view *clusterView) *retentionClock {
	c := &retentionClock{clusterView: view, initialReading: view.state.RetentionClock}
	c.trackState(true)
	c.wasRunning = c.tickInterval > 0
	return c
}

func (c *retentionClock) trackState(haveIndicesChanged bool) {
	c.reading = max(c.reading, c.state.RetentionClock)
	if haveIndicesChanged {
		c.tickInterval = min(c.state.GetShortestRetention()/retentionTickCount, cluster.MaxRetentionClockStep/2)
	}
}

// addElapsedTime ignores a step above detector.MaxClockStep, since a pause cannot be told from a jump of the clock.
func (c *retentionClock) addElapsedTime(step time.Duration) {
	if c.tickInterval > 0 && step <= detector.MaxClockStep {
		c.reading = min(c.reading+step, c.state.RetentionClock+cluster.MaxRetentionClockStep)
	}
}

func (c *retentionClock) collectTick() []*protocol.Change {
	interval := c.tickInterval
	if c.wasRunning {
		interval = min(interval, max(minInitialTickInterval, (c.reading-c.initialReading)/initialTickDivisor))
	}
	if interval == 0 || c.reading-c.state.RetentionClock < interval {
		return nil
	}
	return []*protocol.Change{{Operation: &protocol.Change_AdvanceRetentionClockNs{AdvanceRetentionClockNs: int64(c.reading)}}}
}
