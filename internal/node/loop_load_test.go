package node

import (
	"testing"
	"time"
)

func TestLoopUsesOtherThreadsOnlyWhileItIsBusy(t *testing.T) {
	load, now := loopLoad{}, time.Duration(0)
	for _, phase := range []struct {
		busyPercent           time.Duration
		expectedWorkPerThread time.Duration
		expectsBusy           bool
	}{
		{50, maxWorkPerThread, false},
		{80, maxWorkPerThread, true},
		{95, maxWorkPerThread >> maxForkLevel, true},
		{80, maxWorkPerThread >> maxForkLevel, true},
		{50, maxWorkPerThread, true},
		{30, maxWorkPerThread, false},
	} {
		for range 100 {
			now += time.Millisecond
			load.observeIteration(now-time.Millisecond*phase.busyPercent/100, now)
		}
		if load.getWorkPerThread() != phase.expectedWorkPerThread || load.isBusy != phase.expectsBusy {
			t.Errorf("%+v: workPerThread=%v and isBusy=%t", phase, load.getWorkPerThread(), load.isBusy)
		}
	}
}
