package flowcontrol

import (
	"testing"
	"time"
)

// A read of a local copy can complete within the iteration that starts it.
func TestPaceAllowsGrantsAfterALongUptimeWithoutLatency(t *testing.T) {
	l := limiter{limit: 8 << 20, configuredLatency: targetLatency}
	if l.checkPace(24*time.Hour) || l.pacedCost > l.limit {
		t.Errorf("pacedCost=%d, expected a positive part of limit=%d", l.pacedCost, l.limit)
	}
}
