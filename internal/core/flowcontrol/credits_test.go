package flowcontrol

import (
	"testing"
	"time"
)

// runBacklog keeps the bulk window full for 60 periods if hasBacklog is set. Two in 100 live requests take
// getTailLatency of the window in units, and the others 1 ms. It returns the window's range in the last 20 periods.
func runBacklog(credits *Credits, now *time.Duration, hasBacklog bool, getTailLatency func(unitCount int) time.Duration) (minUnits, maxUnits int) {
	minUnits = unitsPerWindow
	for period := range 60 {
		var held Credit
		unitCount := 0
		if hasBacklog {
			unitCount = credits.bulk.limit / credits.unitSize
			credits.Acquire(&held, credits.bulk.limit, true)
			credits.GrantNext(*now)
		}
		for i := 0; i < 100 && getTailLatency != nil; i++ {
			latency := time.Millisecond
			if i%50 == 0 {
				latency = getTailLatency(unitCount)
			}
			credits.ObserveLiveLatency(latency)
		}
		held.Release()
		*now += updateInterval
		credits.Tick(*now)
		if period >= 40 {
			minUnits, maxUnits = min(minUnits, credits.bulk.limit/credits.unitSize), max(maxUnits, credits.bulk.limit/credits.unitSize)
		}
	}
	return minUnits, maxUnits
}

func TestBulkWindowUsesTheToleranceOfTheLiveP99(t *testing.T) {
	const delayPerUnit = 200 * time.Microsecond
	for _, idleP99 := range []time.Duration{time.Millisecond, 10 * time.Millisecond, 60 * time.Millisecond} {
		for _, hasIdleStart := range []bool{true, false} {
			credits, now := NewCredits(100*unitsPerWindow), time.Duration(0)
			getTailLatency := func(unitCount int) time.Duration { return idleP99 + time.Duration(unitCount)*delayPerUnit }
			if hasIdleStart {
				runBacklog(credits, &now, false, getTailLatency)
			}
			minUnits, maxUnits := runBacklog(credits, &now, true, getTailLatency)
			if allowedUnits := int(max(idleP99, 20*time.Millisecond) / delayPerUnit); minUnits < allowedUnits/4 || maxUnits > allowedUnits {
				t.Errorf("idleP99=%s, hasIdleStart=%t: the window has %d to %d units, expected %d to %d",
					idleP99, hasIdleStart, minUnits, maxUnits, allowedUnits/4, allowedUnits)
			}
		}
	}
}

func TestBulkWindowFollowsChangesOfTheLoad(t *testing.T) {
	credits, now := NewCredits(100*unitsPerWindow), time.Duration(0)
	getConstant := func(latency time.Duration) func(int) time.Duration {
		return func(int) time.Duration { return latency }
	}
	for _, phase := range []struct {
		name           string
		getTailLatency func(int) time.Duration
		hasBacklog     bool
		expectedUnits  int
	}{
		{"no backlog", getConstant(2 * time.Millisecond), false, initialBulkUnits},
		{"backlog that triples a low p99", getConstant(6 * time.Millisecond), true, unitsPerWindow},
		{"backlog ends", getConstant(2 * time.Millisecond), false, initialBulkUnits},
		{"no live requests", nil, true, unitsPerWindow},
		{"backlog ends again", getConstant(2 * time.Millisecond), false, initialBulkUnits},
		{"other nodes' uploads use up the tolerance", getConstant(30 * time.Millisecond), true, 1},
		{"slowdown without a backlog", getConstant(30 * time.Millisecond), false, initialBulkUnits},
		{"harmless backlog after it", getConstant(30 * time.Millisecond), true, unitsPerWindow},
	} {
		runBacklog(credits, &now, phase.hasBacklog, phase.getTailLatency)
		if minUnits, maxUnits := runBacklog(credits, &now, phase.hasBacklog, phase.getTailLatency); minUnits != phase.expectedUnits || maxUnits != minUnits {
			t.Fatalf("%s: the window has %d to %d units, expected %d", phase.name, minUnits, maxUnits, phase.expectedUnits)
		}
	}
}

func TestSlowStartDoesNotBecomeTheReference(t *testing.T) {
	credits, now, callCount := NewCredits(100*unitsPerWindow), time.Duration(0), 0
	_, maxUnits := runBacklog(credits, &now, true, func(unitCount int) time.Duration {
		if callCount++; callCount <= 6 { // The first three periods.
			return time.Second
		}
		return time.Duration(unitCount) * time.Millisecond
	})
	if maxUnits > 20 {
		t.Errorf("the window reached %d units of 1 ms each, expected at most 20", maxUnits)
	}
}
