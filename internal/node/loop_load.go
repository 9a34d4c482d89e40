package node

import "time"

// The event loop passes work to other threads only while it is busy, because that costs wake-ups and cache misses.
// Each pair of utilizations is a hysteresis. See journal/cpu-time.md.
const (
	utilizationWindow = 20 * time.Millisecond
	// Above highReadUtilization, workers execute clients' reads, also those that need no disk.
	highReadUtilization = 0.6
	lowReadUtilization  = 0.4
	// Each window above highForkUtilization halves loopLoad.workPerThread, and each below lowForkUtilization doubles it.
	highForkUtilization = 0.85
	lowForkUtilization  = 0.75
	minWorkPerThread    = 150 * time.Microsecond
	maxWorkPerThread    = 1200 * time.Microsecond
)

// loopLoad measures the event loop's utilization. It changes only between iterations.
type loopLoad struct {
	// The iterations have taken busyTime since the uptime windowStartTime.
	windowStartTime, busyTime time.Duration
	// workPerThread is forkJoin.minWork.
	workPerThread time.Duration
	offloadsReads bool
}

func newLoopLoad() loopLoad {
	return loopLoad{workPerThread: maxWorkPerThread}
}

// observeIteration takes uptimes.
func (l *loopLoad) observeIteration(startTime, endTime time.Duration) {
	l.busyTime += endTime - startTime
	window := endTime - l.windowStartTime
	if window < utilizationWindow {
		return
	}
	utilization := float64(l.busyTime) / float64(window)
	l.windowStartTime, l.busyTime = endTime, 0
	l.offloadsReads = utilization > highReadUtilization || l.offloadsReads && utilization >= lowReadUtilization
	if utilization > highForkUtilization {
		l.workPerThread = max(l.workPerThread/2, minWorkPerThread)
	} else if utilization < lowForkUtilization {
		l.workPerThread = min(l.workPerThread*2, maxWorkPerThread)
	}
}
