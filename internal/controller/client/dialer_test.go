package client

import (
	"testing"
	"time"
)

func TestRefusedAttemptsRepeatAtTheRetryInterval(t *testing.T) {
	if delay := computeRetryDelay(time.Millisecond, time.Minute); delay != retryInterval-time.Millisecond {
		t.Fatalf("delay is %s, expected %s", delay, retryInterval-time.Millisecond)
	}
}

func TestSlowAttemptsAreSpreadOverTheSearchDuration(t *testing.T) {
	for searchDuration, limit := range map[time.Duration]time.Duration{time.Second: time.Second / 2, time.Minute: maxRetryDelay} {
		var longest time.Duration
		for range 1000 {
			longest = max(longest, computeRetryDelay(time.Second, searchDuration))
		}
		if longest < limit/2 || longest >= limit {
			t.Errorf("longest delay after a search of %s is %s, expected just under %s", searchDuration, longest, limit)
		}
	}
}
