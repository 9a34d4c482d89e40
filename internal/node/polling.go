package node

import (
	"runtime"
	"time"

	"syncset/internal/resources"
)

const (
	// pollInterval is the period of a polling node's iterations. One in pollsPerSync may sync the log.
	pollInterval = 700 * time.Microsecond
	pollsPerSync = 3

	// The runtime's monitor thread takes a processor away from any system call that spans two of its checks.
	// It checks every 20 us after having done so, and backs off to 10 ms only after backOffDuration without
	// that. So once handoffThreshold consecutive syncs have lost the processor, one sleep lasts that long,
	// at most once per backOffInterval.
	backOffDuration  = 7 * time.Millisecond
	backOffInterval  = time.Second
	handoffThreshold = 8
)

// pollPeriodically runs iterations at fixed times instead of on each input, until load.isPolling ends.
//
// At a few thousand requests a second, most of a node's CPU time goes into waking threads: each packet wakes
// one, which wakes others. A polling node runs on one processor and keeps it while it sleeps, so no thread
// waits on the sockets and a packet wakes nobody. See journal/polling.md.
func (l *eventLoop) pollPeriodically() {
	var backOffTime time.Time
	handoffCount := 0
	l.defersSync = true
	for pollCount, pollTime := 0, time.Now(); l.load.isPolling.Load() && l.node.ctx.Err() == nil; pollCount++ {
		sleepOnProcessor(pollTime)
		if l.poller.waitForPoller() != nil {
			return
		}
		yieldProcessor()
		l.runIteration()
		yieldProcessor() // The responses must not wait for the sync.
		isSyncing := pollCount%pollsPerSync == 0 && l.startDeferredSync()
		if isSyncing {
			yieldProcessor()
		}

		now := time.Now()
		if pollTime = pollTime.Add(pollInterval); pollTime.Before(now) {
			pollTime = now
		}
		if !isSyncing {
			continue
		}
		if handoffCount++; l.node.log.Load().GetPendingSyncDuration() == 0 || runtime.GOMAXPROCS(0) > 1 {
			handoffCount = 0
		} else if handoffCount >= handoffThreshold && now.Sub(backOffTime) >= backOffInterval {
			backOffTime, pollTime = now, now.Add(backOffDuration)
		}
	}
}

// reportDisruption ends polling at once, because a failover or a catch-up needs more than one thread.
func (m *loadMonitor) reportDisruption() {
	if m.hasDisruption.Store(true); m.isPolling.Swap(false) {
		resources.SetThreadCount(diskParallelism)
	}
}

// yieldProcessor lets the runnable goroutines run. One Gosched can return before they have, because the
// scheduler periodically prefers its global queue.
func yieldProcessor() {
	runtime.Gosched()
	runtime.Gosched()
}
