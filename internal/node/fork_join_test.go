package node

import (
	"runtime"
	"sync/atomic"
	"testing"
	"time"
)

func TestShortTasksRunOnTheCallersGoroutine(t *testing.T) {
	for _, f := range []forkJoin{{maxThreadCount: 8, workPerThread: time.Hour}, {maxThreadCount: 1, workPerThread: 1}} {
		nextIndex := 0
		f.runStep(100, func(index int) {
			if runtime.Gosched(); index != nextIndex {
				t.Errorf("%+v: index=%d, expected %d", f, index, nextIndex)
			}
			nextIndex++
		})
		if nextIndex != 100 {
			t.Errorf("%+v: %d tasks have run, expected 100", f, nextIndex)
		}
	}
}

func TestLongTasksRunConcurrentlyAndOnce(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	f := forkJoin{maxThreadCount: 8, workPerThread: time.Microsecond, threadWaitTime: &atomic.Int64{}}
	var runCounts [16]int
	lastTaskStarted := make(chan struct{})
	f.runStep(len(runCounts), func(index int) {
		switch index {
		case 0:
			time.Sleep(time.Millisecond)
		case 1:
			select {
			case <-lastTaskStarted:
			case <-time.After(time.Minute):
				t.Error("no other goroutine has taken the remaining tasks")
			}
		case len(runCounts) - 1:
			close(lastTaskStarted)
		}
		runCounts[index]++
	})
	for index, runCount := range runCounts {
		if runCount != 1 {
			t.Errorf("task %d has runCount=%d, expected 1", index, runCount)
		}
	}
	if f.threadWaitTime.Load() == 0 {
		t.Error("threadWaitTime=0, expected the time for which 2 threads did the work of 8")
	}
}

func TestShortStepsAreDividedOnlyWhileTheLoopIsBusy(t *testing.T) {
	f, now := newForkJoin(nil), time.Duration(0)
	for _, phase := range []struct {
		name     string
		stepTime time.Duration // In each millisecond.
		expected time.Duration
	}{
		{"half busy", 500 * time.Microsecond, maxWorkPerThread},
		{"between the limits", 650 * time.Microsecond, maxWorkPerThread},
		{"saturated", 900 * time.Microsecond, minWorkPerThread},
		{"relieved by other threads", 650 * time.Microsecond, minWorkPerThread},
		{"half busy again", 500 * time.Microsecond, maxWorkPerThread},
	} {
		for range 100 {
			now += time.Millisecond
			f.observeStep(now-phase.stepTime, now)
		}
		if f.workPerThread != phase.expected {
			t.Errorf("%s: workPerThread=%v, expected %v", phase.name, f.workPerThread, phase.expected)
		}
	}
}
