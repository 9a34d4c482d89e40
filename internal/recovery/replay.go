package recovery

import (
	"time"

	"golang.org/x/time/rate"

	"syncset/internal/background"
)

const (
	// MaxReplayBatchSize bounds a throttled log read, whose entries the target's event loop applies at once.
	MaxReplayBatchSize = 64 << 10
	// minReplayEntryCost is the least that an entry counts toward the rate, in bytes. Unlike a snapshot's
	// records, entries pass through the target's event loop and log, where they delay clients' writes.
	minReplayEntryCost = 4 << 10
	// maxReplayBurst lets copies catch up at full speed after a short outage.
	maxReplayBurst = 8 << 20
)

func newReplayThrottle(bytesPerSecond int64) *rate.Limiter {
	return rate.NewLimiter(rate.Limit(bytesPerSecond), maxReplayBurst)
}

// ReserveReplay accounts for entryCount replayed log entries of totalSize bytes, and returns how long
// the next log read must wait.
func (s *Service) ReserveReplay(now time.Time, entryCount, totalSize int) time.Duration {
	cost := min(max(totalSize, entryCount*minReplayEntryCost), maxReplayBurst)
	return max(s.replayThrottle.ReserveN(now, cost).DelayFrom(now), background.ReserveBytes(now, totalSize))
}
