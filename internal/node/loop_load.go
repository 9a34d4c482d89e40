package node

import "time"

// The event loop passes work to other threads only while it is busy, because that costs wake-ups and cache misses.
// Each pair of utilizations is a hysteresis. See journal/cpu-time.md.
const (
	utilizationWindow = 20 * time.Millisecond
	// These set and clear loopLoad.isBusy.
	highBusyUtilization = 0.6
	lowBusyUtilization  = 0.4
	// Each window above highForkUtilization raises loopLoad.forkLevel, and each below lowForkUtilization lowers it.
	highForkUtilization = 0.85
	lowForkUtilization  = 0.75
	// Each level halves maxWorkPerThread.
	maxForkLevel     = 3
	maxWorkPerThread = 1200 * time.Microsecond
)

// loopLoad measures the event loop's utilization. It changes only between iterations.
type loopLoad struct {
	// The iterations have taken busyTime since the uptime windowStartTime.
	windowStartTime, busyTime time.Duration
	// isBusy moves clients' reads and the sending of frames to other goroutines.
	isBusy    bool
	forkLevel int
}

// getWorkPerThread returns forkJoin.minWork.
func (l *loopLoad) getWorkPerThread() time.Duration {
	return maxWorkPerThread >> l.forkLevel
}

// observeIteration takes uptimes.
func (l *loopLoad) observeIteration(startTime, endTime time.Duration) (hasWindowEnded bool) {
	l.busyTime += endTime - startTime
	window := endTime - l.windowStartTime
	if window < utilizationWindow {
		return false
	}
	utilization := float64(l.busyTime) / float64(window)
	l.windowStartTime, l.busyTime = endTime, 0
	l.isBusy = utilization > highBusyUtilization || l.isBusy && utilization >= lowBusyUtilization
	if utilization > highForkUtilization {
		l.forkLevel = min(l.forkLevel+1, maxForkLevel)
	} else if utilization < lowForkUtilization {
		l.forkLevel = max(l.forkLevel-1, 0)
	}
	return true
}
