package flowcontrol

import (
	"testing"
	"time"
)

func TestBulkWindowFollowsLiveLatency(t *testing.T) {
	const unitSize, windowSize = 100, 100 * unitsPerWindow
	credits, now := NewCredits(windowSize), time.Duration(0)
	for _, phase := range []struct {
		name          string
		latency       time.Duration
		hasBacklog    bool
		expectedLimit int
	}{
		{"no backlog", 3 * step, false, initialBulkUnits * unitSize},
		{"backlog that slows live requests", 6 * step, true, unitSize},
		{"no live requests", 0, true, windowSize},
		{"live requests return", 6 * step, true, unitSize},
		{"backlog ends", 6 * step, false, initialBulkUnits * unitSize},
		{"harmless backlog", 6 * step, true, windowSize},
	} {
		var queued Credit
		if phase.hasBacklog {
			credits.Acquire(&queued, now-backlogDelay, 1, true)
		}
		for end := now + 60*updateInterval; now < end; now += step {
			if phase.latency > 0 {
				credits.ObserveLiveLatency(phase.latency)
			}
			credits.Tick(now)
		}
		if queued.Release(); credits.bulk.limit != phase.expectedLimit {
			t.Fatalf("%s: limit=%d, expected %d", phase.name, credits.bulk.limit, phase.expectedLimit)
		}
	}
}

func TestSmallBulkWindowIsRefilledOncePerTick(t *testing.T) {
	credits := NewCredits(100 * unitsPerWindow)
	credits.bulk.limit = credits.unitSize
	var first, second Credit
	credits.Acquire(&first, 0, credits.unitSize, true)
	credits.Acquire(&second, 0, credits.unitSize, true)
	for _, expected := range []*Credit{&first, &second} {
		if credits.GrantNext(0) != nil {
			t.Fatal("a credit was granted between two ticks")
		}
		if credits.Tick(0); credits.GrantNext(0) != expected || credits.GrantNext(0) != nil {
			t.Fatal("a tick did not grant exactly the oldest credit")
		}
		expected.Release()
	}
}
