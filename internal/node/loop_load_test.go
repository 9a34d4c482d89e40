package node

import (
	"testing"
	"time"
)

func TestLoopUsesOtherThreadsOnlyWhileItIsBusy(t *testing.T) {
	load, now := newLoopLoad(), time.Duration(0)
	for _, phase := range []struct {
		busyPercent           time.Duration
		expectedWorkPerThread time.Duration
		expectsOffloadedReads bool
	}{
		{50, maxWorkPerThread, false},
		{80, maxWorkPerThread, true},
		{95, minWorkPerThread, true},
		{80, minWorkPerThread, true},
		{50, maxWorkPerThread, true},
		{30, maxWorkPerThread, false},
	} {
		for range 100 {
			now += time.Millisecond
			load.observeIteration(now-time.Millisecond*phase.busyPercent/100, now)
		}
		if load.workPerThread != phase.expectedWorkPerThread || load.offloadsReads != phase.expectsOffloadedReads {
			t.Errorf("%+v: workPerThread=%v and offloadsReads=%t", phase, load.workPerThread, load.offloadsReads)
		}
	}
}
