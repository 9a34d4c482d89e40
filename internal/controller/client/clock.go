package client

import (
	"time"

	"syncset/internal/controller/wire"
	"syncset/internal/core/cluster"
)

// leaderTime is the latest reading of the leader's clock. The monotonic clock extends it, so a jump of the
// local clock is noticed even without a leader.
type leaderTime struct {
	reading, receiptTime time.Time
	// heartbeatInterval is zero unless heartbeats are aligned to the reading.
	heartbeatInterval time.Duration
}

func (t *leaderTime) estimateNow() time.Time {
	return t.reading.Add(time.Since(t.receiptTime))
}

func (c *Client) recordLeaderTime(frame *wire.LeaderFrame) {
	if frame.TimeMs != 0 {
		c.leaderTime.Store(&leaderTime{time.UnixMilli(frame.TimeMs), time.Now(), time.Duration(frame.HeartbeatIntervalMs) * time.Millisecond})
	}
}

// getClockSkew returns the local clock minus the leader's, or zero if that is unknown or within cluster.MaxClockSkew.
func (c *Client) getClockSkew() time.Duration {
	latest := c.leaderTime.Load()
	if latest == nil {
		return 0
	}
	skew := c.options.ReadWallClock().Sub(latest.estimateNow())
	if skew.Abs() <= cluster.MaxClockSkew {
		return 0
	}
	return skew
}

// IsClockSkewed reports whether the local clock is more than cluster.MaxClockSkew from the leader's.
func (c *Client) IsClockSkewed() bool {
	return c.getClockSkew() != 0
}
