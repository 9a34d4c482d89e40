package detector

import (
	"time"

	"syncset/internal/core/detector/linkmonitor"
	"syncset/internal/core/placement"
)

const (
	// shedIncrement is how far evidence against a node raises its level. The level falls by one at a time.
	shedIncrement = 2
	// The time between two decrements doubles with each increase. It starts again after stepIntervalWindow without one.
	baseStepInterval, maxStepInterval = time.Second, 30 * time.Second
	stepIntervalWindow                = 10 * time.Minute
	// fastStepInterval applies to a node that is about as fast as the others, once it has kept up for one whole step interval.
	// A node with bursts of lateness is fast between them.
	fastStepInterval = 3 * time.Second
	// settlingPeriod covers the handoffs, and the report that began before them.
	settlingPeriod = 2 * linkmonitor.LatencyReportInterval
	// minIncreaseInterval lets the reports show the effect of an increase.
	minIncreaseInterval = settlingPeriod + 3*linkmonitor.LatencyReportInterval
)

// sheddingController finds how many primaries a node can lead. A node without primaries looks fast whatever its capacity,
// so only leading a few more shows that it can.
type sheddingController struct {
	// level is the node's placement.NodeCondition.ShedLevel.
	level        uint8
	stepInterval time.Duration
	// stepStartTime is when the level last changed, or the node last failed to keep up.
	increaseTime, stepStartTime time.Duration
	// lateTime is when the level last rose, or the node last failed to keep up.
	lateTime time.Duration
	// isReturning is set from a decrement until the level is zero.
	isReturning bool
}

func (c *sheddingController) increaseLevel(now time.Duration, increment uint8) {
	if now-c.increaseTime > stepIntervalWindow {
		c.stepInterval = 0
	}
	c.level = min(c.level+increment, placement.MaxShedLevel)
	c.stepInterval = min(max(2*c.stepInterval, baseStepInterval), maxStepInterval)
	c.increaseTime, c.stepStartTime, c.lateTime = now, now, now
}

func (c *sheddingController) lowerLevel(now time.Duration, decrement uint8) {
	c.level -= decrement
	c.isReturning, c.stepStartTime = c.level > 0, now
}

// getEvidenceStartTime omits the reports about an earlier load, unless the node's lateness is new and may yet prove conclusive.
func (c *sheddingController) getEvidenceStartTime() time.Duration {
	if c.isReturning {
		return c.increaseTime + settlingPeriod
	}
	return 0
}

func (m *NodeMonitor) isShedding() bool {
	return m.Status.IsUp && m.slowness.shedding.level > 0
}

// reviewShedding gives more primaries to a node that has kept up with its current ones.
func (d *Detector) reviewShedding(monitor *NodeMonitor) {
	c := &monitor.slowness.shedding
	switch elapsed := d.now - c.stepStartTime; {
	case c.level == 0:
	case d.findLateLinks(monitor, keepUpRule).satisfiesRule(keepUpRule):
		c.stepStartTime, c.lateTime = d.now, d.now
	case elapsed >= c.stepInterval, elapsed >= fastStepInterval && d.now-c.lateTime >= c.stepInterval && !d.findLateLinks(monitor, busyRule).satisfiesRule(busyRule):
		c.lowerLevel(d.now, 1)
	}
}
