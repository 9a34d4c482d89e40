package recovery

import (
	"testing"
	"time"
)

func TestReplayIsLimitedByEntriesAndBytes(t *testing.T) {
	s, now := &Service{replayThrottle: newReplayThrottle(maxReplayBurst)}, time.Now()
	for _, step := range []struct {
		entryCount, totalSize int
		expectedDelay         time.Duration
	}{
		{1, maxReplayBurst, 0},
		{maxReplayBurst / minReplayEntryCost, 1, time.Second},
		{1, maxReplayBurst / 2, 1500 * time.Millisecond},
		{1, 2 * maxReplayBurst, 2500 * time.Millisecond},
	} {
		if delay := s.ReserveReplay(now, step.entryCount, step.totalSize); delay != step.expectedDelay {
			t.Fatalf("delay=%s for %+v", delay, step)
		}
	}
}
