package node

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A step gets one thread per forkJoin.workPerThread, which lies between these. Each further thread costs a wake-up and
	// the cache misses of its stripes, so short steps are divided only while the event loop limits the node.
	minWorkPerThread = 150 * time.Microsecond
	maxWorkPerThread = 1200 * time.Microsecond
	// After each stepShareWindow, workPerThread is halved if the steps took more than highStepShare of it, and doubled
	// if they took less than lowStepShare.
	stepShareWindow = 20 * time.Millisecond
	highStepShare   = 0.7
	lowStepShare    = 0.6
	// The finished tasks predict the remaining work once they have taken 1/sampleDivisor of workPerThread.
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

// forkJoin runs the tasks of the event loop's steps. See journal/stripes.md and journal/cpu-time.md.
type forkJoin struct {
	maxThreadCount int
	workPerThread  time.Duration
	// The steps have taken stepTime since the uptime windowStartTime.
	windowStartTime, stepTime time.Duration
	// threadWaitTime sums the nanoseconds of the steps that GOMAXPROCS has slowed down.
	threadWaitTime *atomic.Int64
}

func newForkJoin(threadWaitTime *atomic.Int64) forkJoin {
	return forkJoin{maxThreadCount: getLoopThreadCount(), workPerThread: maxWorkPerThread, threadWaitTime: threadWaitTime}
}

// runStep implements dataplane.Storage.RunTasks.
func (f *forkJoin) runStep(taskCount int, runTask func(index int)) {
	startTime := time.Since(processStartTime)
	f.runTasks(startTime, taskCount, runTask)
	f.observeStep(startTime, time.Since(processStartTime))
}

// observeStep adapts workPerThread. Its arguments are uptimes.
func (f *forkJoin) observeStep(startTime, endTime time.Duration) {
	f.stepTime += endTime - startTime
	window := endTime - f.windowStartTime
	if window < stepShareWindow {
		return
	}
	if share := float64(f.stepTime) / float64(window); share > highStepShare {
		f.workPerThread = max(f.workPerThread/2, minWorkPerThread)
	} else if share < lowStepShare {
		f.workPerThread = min(f.workPerThread*2, maxWorkPerThread)
	}
	f.windowStartTime, f.stepTime = endTime, 0
}

// runTasks runs the tasks on the caller's goroutine for as long as the finished ones predict little remaining work.
func (f *forkJoin) runTasks(startTime time.Duration, taskCount int, runTask func(index int)) {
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

func (f *forkJoin) chooseThreadCount(startTime time.Duration, finishedCount, remainingCount int) int {
	maxCount := min(remainingCount, f.maxThreadCount)
	if finishedCount == 0 || maxCount == 1 {
		return 1
	}
	elapsed := time.Since(processStartTime) - startTime
	if elapsed < f.workPerThread/sampleDivisor {
		return 1
	}
	return min(int(elapsed*time.Duration(remainingCount)/time.Duration(finishedCount)/f.workPerThread), maxCount)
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
