package standby

import (
	"time"

	"syncset/internal/core/protocol"
)

const (
	clockTimeBitCount = 40
	// clockTermModulus keeps a reading below 2^53, so that it is an exact JSON number.
	clockTermModulus = 1<<13 - 1
)

// Clock measures a shard's lag on its primary, so that neither a page's transit nor a wrong wall clock can hide it.
type Clock struct {
	Term uint64
	// Now is the process's monotonic time, which includes its stalls.
	Now time.Duration
	// MinTermAge is at most the time since the primary has started.
	MinTermAge time.Duration
}

// readMs has the term in its high bits, so that the readings of other primaries are recognized. It is never zero.
func (c Clock) readMs() uint64 {
	return (1+c.Term%clockTermModulus)<<clockTimeBitCount + uint64(c.Now.Milliseconds())
}

// getAgeMs returns the time since clockMs if that is a past reading of this clock.
func (c Clock) getAgeMs(clockMs uint64) (ageMs uint64, isValid bool) {
	ageMs = c.readMs() - clockMs
	return ageMs, ageMs <= uint64(c.Now.Milliseconds())
}

// AddReadings sets status.ClockMs and status.MinLagMs.
func (c Clock) AddReadings(status *protocol.StandbyStatus) {
	status.ClockMs, status.MinLagMs = c.readMs(), uint64(c.MinTermAge.Milliseconds())
	if ageMs, isValid := c.getAgeMs(status.CompleteClockMs); isValid {
		status.MinLagMs = ageMs
	}
}
