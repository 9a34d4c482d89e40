package node

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// The finished tasks predict the remaining work once they have taken 1/sampleDivisor of forkJoin.minWork.
	sampleDivisor = 8
	// More than maxLoopThreadCount threads gain little, because a tenth of an iteration is sequential.
	maxLoopThreadCount = 8
	// With several stripes per thread, a thread that starts late or has a hot shard delays the others little.
	stripesPerThread = 4
)

// getLoopThreadCount returns the most threads that an iteration may use.
func getLoopThreadCount() int {
	return min(initialThreadCount, maxLoopThreadCount)
}

// initialThreadCount is GOMAXPROCS before adaptParallelism lowers it.
var initialThreadCount = runtime.GOMAXPROCS(0)

// forkJoin runs the tasks of one step of the event loop. See journal/stripes.md.
type forkJoin struct {
	maxThreadCount int
	// A step gets one thread per minWork.
	minWork time.Duration
	// threadWaitTime sums the nanoseconds of the steps that GOMAXPROCS has slowed down.
	threadWaitTime *atomic.Int64
}

// runTasks implements dataplane.Storage.RunTasks. The caller runs the tasks by itself for as long as those that it has
// finished predict little remaining work, so a lightly loaded node wakes no other thread.
func (f forkJoin) runTasks(taskCount int, runTask func(index int)) {
	startTime := time.Since(processStartTime)
	for index := range taskCount {
		if threadCount := f.chooseThreadCount(startTime, index, taskCount-index); threadCount > 1 {
			availableCount := runtime.GOMAXPROCS(0)
			runConcurrently(index, taskCount, min(threadCount, availableCount), runTask)
			if threadCount >= availableCount {
				f.threadWaitTime.Add(int64(time.Since(processStartTime) - startTime))
			}
			return
		}
		runTask(index)
	}
}

func (f forkJoin) chooseThreadCount(startTime time.Duration, finishedCount, remainingCount int) int {
	maxCount := min(remainingCount, f.maxThreadCount)
	if finishedCount == 0 || maxCount == 1 {
		return 1
	}
	elapsed := time.Since(processStartTime) - startTime
	if elapsed < f.minWork/sampleDivisor {
		return 1
	}
	return min(int(elapsed*time.Duration(remainingCount)/time.Duration(finishedCount)/f.minWork), maxCount)
}

// runConcurrently waits for the tasks, not for the goroutines: one that starts late finds no task and delays nothing.
func runConcurrently(firstIndex, endIndex, threadCount int, runTask func(index int)) {
	var takenCount atomic.Int64
	var unfinished sync.WaitGroup
	unfinished.Add(endIndex - firstIndex)
	takeTasks := func() {
		for index := firstIndex + int(takenCount.Add(1)) - 1; index < endIndex; index = firstIndex + int(takenCount.Add(1)) - 1 {
			runTask(index)
			unfinished.Done()
		}
	}
	for range threadCount - 1 {
		go takeTasks()
	}
	takeTasks()
	unfinished.Wait()
}
