package node

import (
	"runtime"
	"sync/atomic"
	"testing"
	"time"
)

func TestShortTasksRunOnTheCallersGoroutine(t *testing.T) {
	for _, f := range []forkJoin{{maxThreadCount: 8, minWork: time.Hour}, {maxThreadCount: 1, minWork: 1}} {
		nextIndex := 0
		f.runTasks(100, func(index int) {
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
	f := forkJoin{maxThreadCount: 8, minWork: time.Microsecond, threadWaitTime: &atomic.Int64{}}
	var runCounts [16]int
	lastTaskStarted := make(chan struct{})
	f.runTasks(len(runCounts), func(index int) {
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
