package node

import (
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"syncset/internal/core/protocol"
)

const (
	// A disk is slow once every sync for slowDiskPeriod took at least slowSyncDuration. The verdict
	// holds until slowDiskHold after the last slow sync. A node that has lost its roles has no syncs to
	// measure, so it probes the disk.
	slowSyncDuration = 50 * time.Millisecond
	slowDiskPeriod   = time.Second
	slowDiskHold     = 3 * time.Second
	probeInterval    = 500 * time.Millisecond
	probeSyncCount   = 4
	probeFileName    = "disk-probe"
	// A bounded read, or the saving of a state, counts as hung after this many failure timeouts.
	hangTimeoutFactor = 5
	// minDiskBytesPerSecond is the log's write rate on the slowest disk that counts as healthy.
	minDiskBytesPerSecond = 32 << 20
)

// healthMonitor holds what the node tells the control plane about its disk.
type healthMonitor struct {
	isDiskFull atomic.Bool
	// isProbing keeps a slow disk's verdict, even while a probe hangs.
	isProbing     atomic.Bool
	diskFreeBytes atomic.Uint64
	// slowUntil is a result of getUptime.
	slowUntil atomic.Int64
	// preparationStart is the getUptime at which the running prepareForState began, or zero.
	preparationStart atomic.Int64
	// iterationStart is the same for the running iteration of the event loop.
	iterationStart atomic.Int64
	// The event loop tracks the current run of slow syncs.
	firstSlowTime, lastSlowTime time.Time
	// checkCPUStarvation covers the time since its previous call.
	checkCPUStarvation func() bool
	// getTransferTime returns the part of a sync's duration that its bytes explain.
	getTransferTime func() time.Duration
}

// observeSync reports whether this sync changes the verdict to slow.
func (m *healthMonitor) observeSync(now time.Time, duration time.Duration) (hasBecomeSlow bool) {
	if duration < slowSyncDuration || duration-m.getTransferTime() < slowSyncDuration {
		m.lastSlowTime = time.Time{}
		return false
	}
	// A sync also waits for the scheduler, before and after the system call.
	isCPUStarved := m.checkCPUStarvation()
	if startTime := now.Add(-duration); isCPUStarved || startTime.Sub(m.lastSlowTime) > slowDiskPeriod {
		m.firstSlowTime = now
	}
	m.lastSlowTime = now
	if now.Sub(m.firstSlowTime) < slowDiskPeriod {
		return false
	}
	return m.slowUntil.Swap(getUptime(now.Add(slowDiskHold))) < getUptime(now)
}

// probeSlowDisk extends the verdict on a slow disk until it is fast again.
func (s *storage) probeSlowDisk() {
	if s.health.isProbing.Swap(true) {
		return
	}
	defer s.health.isProbing.Store(false)
	for s.tasks.sleepUnlessClosed(probeInterval) && getUptime(time.Now()) < s.health.slowUntil.Load() {
		duration, err := measureSyncs(filepath.Join(s.options.DataDirectory, probeFileName))
		if err != nil {
			s.options.Logger.Warn("cannot probe the disk", "error", err)
		} else if duration >= probeSyncCount*slowSyncDuration {
			s.health.slowUntil.Store(getUptime(time.Now().Add(slowDiskHold)))
		}
	}
}

// measureSyncs times probeSyncCount synchronous writes to a temporary file at path.
func measureSyncs(path string) (time.Duration, error) {
	startTime := time.Now()
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_SYNC, 0o600)
	if err != nil {
		return 0, err
	}
	for i := 0; i < probeSyncCount && err == nil; i++ {
		_, err = file.WriteAt([]byte{0}, 0)
	}
	return time.Since(startTime), errors.Join(err, file.Close(), os.Remove(path))
}

// getTransferTime keeps the large batches of a node that catches up from counting as a slow disk.
func (s *storage) getTransferTime() time.Duration {
	return time.Duration(s.log.GetRecentBatchSize()) * time.Second / minDiskBytesPerSecond
}

// IsStateBlocked implements service.Backend.
func (s *storage) IsStateBlocked() bool {
	start := s.health.preparationStart.Load()
	return start != 0 && time.Duration(getUptime(time.Now())-start) >= hangTimeoutFactor*s.options.FailureTimeout
}

func (s *storage) getHealth(isStopping bool) *protocol.NodeHealth {
	now := getUptime(time.Now())
	iterationStart := s.health.iterationStart.Load()
	isLoopBlocked := iterationStart != 0 && time.Duration(now-iterationStart) >= s.options.FailureTimeout
	isSyncOverdue := s.log.GetPendingSyncDuration()-s.getTransferTime() >= s.options.FailureTimeout
	// A write that waits for a read requests no sync, so a hung disk may show only here.
	workers, overdueTime := s.workers, now-int64(hangTimeoutFactor*s.options.FailureTimeout)
	isReadOverdue := workers.points.hasTaskSince(overdueTime) || workers.logReads.hasTaskSince(overdueTime)
	return &protocol.NodeHealth{
		IsDiskStalled: isLoopBlocked || isSyncOverdue || isReadOverdue || s.IsStateBlocked() || s.health.isProbing.Load() || s.recovery.IsDiskStalled(),
		IsDiskFull:    s.health.isDiskFull.Load(),
		IsStopping:    isStopping,
	}
}
