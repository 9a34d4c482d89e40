package client

import (
	"time"

	"syncset/internal/controller/wire"
	"syncset/internal/core/detector"
	"syncset/internal/core/protocol"
)

const (
	// Aligned heartbeats have heartbeatPhaseCount phases. Waking the leader costs more than reading a heartbeat,
	// so it should get many at once. See journal/failover-at-1000-nodes.md.
	heartbeatPhaseCount = 4
	// maxAlignmentDelay bounds how far an alignment lengthens one interval, which the leader would take for jitter.
	maxAlignmentDelay = 2 * time.Millisecond
)

// getAlignedInterval returns the interval that the leader has asked for, or zero.
func (c *Client) getAlignedInterval() time.Duration {
	if latest := c.leaderTime.Load(); latest != nil && !c.isGateway() {
		return latest.heartbeatInterval
	}
	return 0
}

// getHeartbeatDelay returns the time until the next heartbeat.
func (c *Client) getHeartbeatDelay() time.Duration {
	switch interval := c.getAlignedInterval(); {
	case c.isGateway():
		return wire.GatewayHeartbeatInterval
	case interval == 0:
		return detector.HeartbeatInterval
	default:
		phase := interval / heartbeatPhaseCount * time.Duration(c.options.Node.Id%heartbeatPhaseCount)
		return computeAlignedDelay(c.leaderTime.Load().estimateNow().Add(phase), interval)
	}
}

// hasUrgentChange reports whether the leader should not wait for an aligned heartbeat to learn of current.
func hasUrgentChange(sent, current *protocol.NodeHealth) bool {
	return sent.GetIsDiskStalled() != current.GetIsDiskStalled() || sent.GetIsStopping() != current.GetIsStopping()
}

// computeAlignedDelay returns the time until the next multiple of interval, or the one after it if that is near.
func computeAlignedDelay(now time.Time, interval time.Duration) time.Duration {
	return min(now.Add(interval/8).Truncate(interval).Add(interval).Sub(now), interval+maxAlignmentDelay)
}

// buildHeartbeat may run on any goroutine.
func (c *Client) buildHeartbeat() *wire.NodeFrame {
	frame := &wire.NodeFrame{Health: c.options.GetHealth()}
	if frame.Health != nil {
		frame.Health.ClockSkewMs = c.getClockSkew().Milliseconds()
	}
	if applied := c.applied.Load(); applied != nil {
		frame.StateVersion, frame.StateAgeMs = applied.state.Version, time.Since(applied.time).Milliseconds()
		if frame.Health != nil {
			c.evidence.addSchedulingDelay(frame.Health)
		}
	}
	return frame
}
