package node

import (
	"runtime"
	"testing"
	"time"
)

func TestOnlyBusyLoopGetsBatchInterval(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	const interval = 3 * time.Millisecond
	m := utilizationMonitor{windowStart: time.Now()}
	for i, c := range []struct {
		busyPercent, threadCount int
		expected                 time.Duration
	}{{50, 3, 0}, {70, 3, interval}, {30, 3, interval}, {20, 3, 0}, {30, 3, 0}, {100, 2, 0}, {100, 3, interval}} {
		runtime.GOMAXPROCS(c.threadCount)
		for endTime, windowEnd := m.windowStart, m.windowStart.Add(utilizationWindow); endTime.Before(windowEnd); {
			endTime = endTime.Add(time.Millisecond)
			m.addIteration(endTime.Add(-time.Millisecond*time.Duration(c.busyPercent)/100), endTime, interval)
		}
		if m.batchInterval != c.expected || m.isBusy != (c.expected != 0) {
			t.Fatalf("window %d: batchInterval=%s and isBusy=%t, expected batchInterval=%s", i, m.batchInterval, m.isBusy, c.expected)
		}
	}
}
