package node

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"syncset/internal/service"
	"syncset/internal/timeutil"
)

const (
	pauseCheckInterval = 100 * time.Millisecond
	// pauseThreshold is below both the default failure timeout and catalog.NodeQueryTimeout. After either, a change
	// of users is acknowledged without this process.
	pauseThreshold = service.MinDetectedPause
	// maxPauseConfirmationCount lets a request outlast a second pause, which makes the first confirmation time out.
	maxPauseConfirmationCount = 2
	// After minCutOffCheckCount checks without a leader, a confirmation would only time out.
	minCutOffCheckCount = 10
)

// pauseDetector notices that the process did not run. A state may then be unread in a socket, or lost with the session.
type pauseDetector struct {
	confirmVersion func() (isConfirmed bool)
	hasLeader      func() bool
	// checkTime is the getUptime of the last recordCheck. It is stored after current.
	checkTime atomic.Int64
	// current is the period after the latest pause, or nil if that has ended.
	current atomic.Pointer[backlogPeriod]
	mutex   sync.Mutex
	// leaderlessCheckCount counts the consecutive checks without a leader. It requires mutex.
	leaderlessCheckCount int
}

func newPauseDetector(confirmVersion, hasLeader func() bool) *pauseDetector {
	d := &pauseDetector{confirmVersion: confirmVersion, hasLeader: hasLeader}
	d.checkTime.Store(getUptime(time.Now()))
	return d
}

func (d *pauseDetector) runChecks(ctx context.Context) {
	for timeutil.SleepFor(ctx, pauseCheckInterval) {
		d.recordCheck()
	}
}

func (d *pauseDetector) isCheckOverdue(uptime int64) bool {
	return time.Duration(uptime-d.checkTime.Load()) >= pauseThreshold
}

// recordCheck begins a period if the check is overdue. A process that was already cut off from the controllers gets
// its users from other nodes, so it skips that after a pause that is shorter than the wait would be.
func (d *pauseDetector) recordCheck() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	uptime := getUptime(time.Now())
	if d.leaderlessCheckCount++; d.hasLeader() {
		d.leaderlessCheckCount = 0
	}
	isShortPause := time.Duration(uptime-d.checkTime.Load()) < backlogConfirmationTimeout
	if d.isCheckOverdue(uptime) && (d.leaderlessCheckCount <= minCutOffCheckCount || !isShortPause) {
		period := &backlogPeriod{ended: make(chan struct{})}
		d.current.Store(period)
		go func() {
			period.isConfirmed = d.confirmVersion()
			d.current.CompareAndSwap(period, nil)
			close(period.ended)
		}()
	}
	d.checkTime.Store(uptime)
}

// waitForConfirmation returns once the process has the states that were committed during its latest pause.
// Without a control plane it returns after a timeout, so that the last known users apply.
func (d *pauseDetector) waitForConfirmation() {
	for range maxPauseConfirmationCount {
		if d.isCheckOverdue(getUptime(time.Now())) { // A request can run before runChecks does.
			d.recordCheck()
		}
		period := d.current.Load()
		if period == nil {
			return
		}
		if <-period.ended; period.isConfirmed {
			return
		}
	}
}
