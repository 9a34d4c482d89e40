package cluster

import (
	"time"

	"syncset/internal/core/protocol"
)

// MaxRetentionClockStep is the most that one change advances State.RetentionClock.
const MaxRetentionClockStep = 2 * time.Minute

// GetShortestRetention returns the shortest index.retention of any index, or zero if none has one.
func (s *State) GetShortestRetention() (shortest time.Duration) {
	for _, index := range s.Indices {
		if retention := index.GetRetention(); retention > 0 && (shortest == 0 || retention < shortest) {
			shortest = retention
		}
	}
	return shortest
}

// advanceRetentionClock takes an absolute reading, so a repeated or delayed change adds no time.
func (e *editor) advanceRetentionClock(reading time.Duration) *protocol.ChangeResult {
	if reading-e.RetentionClock > MaxRetentionClockStep {
		return refuseInvalid("retention clock reading %v is more than %v ahead of %v", reading, MaxRetentionClockStep, e.RetentionClock)
	}
	if reading > e.RetentionClock {
		e.RetentionClock = reading
		e.endAgePauses()
	}
	return nil
}
