package node

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyACutOffProcessSkipsTheConfirmationOfAShortPause(t *testing.T) {
	for _, testCase := range []struct {
		hasLeader           bool
		checkCount          int
		pause               time.Duration
		expectsConfirmation bool
	}{
		{true, 2 * minCutOffCheckCount, pauseThreshold, true},
		{false, 1, pauseThreshold, true},
		{false, minCutOffCheckCount, backlogConfirmationTimeout, true},
		{false, minCutOffCheckCount, pauseThreshold, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			var hasConfirmed atomic.Bool
			detector := newPauseDetector(func() bool {
				hasConfirmed.Store(true)
				return true
			}, func() bool { return testCase.hasLeader })
			for range testCase.checkCount {
				time.Sleep(pauseCheckInterval)
				detector.recordCheck()
			}
			time.Sleep(testCase.pause)
			detector.waitForConfirmation()
			if synctest.Wait(); hasConfirmed.Load() != testCase.expectsConfirmation {
				t.Errorf("%+v: hasConfirmed=%t", testCase, hasConfirmed.Load())
			}
		})
	}
}
