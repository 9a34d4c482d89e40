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
}

func (c *Client) recordLeaderTime(frame *wire.LeaderFrame) {
	if frame.TimeMs != 0 {
		c.leaderTime.Store(&leaderTime{time.UnixMilli(frame.TimeMs), time.Now()})
	}
}

// GetLeaderTime converts now, which is a result of time.Now, to the leader's clock. It returns now until a leader has answered.
func (c *Client) GetLeaderTime(now time.Time) time.Time {
	if latest := c.leaderTime.Load(); latest != nil {
		return latest.reading.Add(now.Sub(latest.receiptTime))
	}
	return now
}

// getClockSkew returns the local clock minus the leader's, or zero if that is unknown or within cluster.MaxClockSkew.
func (c *Client) getClockSkew() time.Duration {
	if c.leaderTime.Load() == nil {
		return 0
	}
	skew := c.options.ReadWallClock().Sub(c.GetLeaderTime(time.Now()))
	if skew.Abs() <= cluster.MaxClockSkew {
		return 0
	}
	return skew
}

// IsClockSkewed reports whether the local clock is more than cluster.MaxClockSkew from the leader's.
func (c *Client) IsClockSkewed() bool {
	return c.getClockSkew() != 0
}
