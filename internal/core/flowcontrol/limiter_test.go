package flowcontrol

import (
	"testing"
	"time"
)

// A read of a local copy can complete within the iteration that starts it.
func TestPaceAllowsGrantsAfterALongUptimeWithoutLatency(t *testing.T) {
	l := limiter{limit: 8 << 20, target: targetLatency}
	if l.checkPace(24*time.Hour) || l.pacedCost > l.limit {
		t.Errorf("pacedCost=%d, expected a positive part of limit=%d", l.pacedCost, l.limit)
	}
}

// Another process maintains twice the target. Right after each cut, only the fastest attempts have completed, which ends
// the series of decreases before it is judged.
func TestProcessFollowsAHigherTargetBeforeItStarves(t *testing.T) {
	const initialLimit = 1 << 20
	l := limiter{target: targetLatency, defaultTarget: targetLatency, limit: initialLimit, minLimit: initialLimit / 64}
	for period := range time.Duration(40) {
		now, latency := period*updateInterval, targetLatency*9/10
		if period%2 == 1 {
			latency = 2 * targetLatency
		}
		l.checkDrained(now, nil)
		l.observeLatency(now, latency)
		l.checkLimit(l.limit)
		if l.updateLimit(now, now, l.limit); l.limit < initialLimit/8 {
			t.Fatalf("limit=%d in period %d, expected at least %d", l.limit, period, initialLimit/8)
		}
	}
}
