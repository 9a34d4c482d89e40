package node

import (
	"sync/atomic"
	"time"

	"syncset/internal/core/protocol"
	"syncset/internal/engine"
)

const (
	// A bounded read, or the saving of a state, counts as hung after this many failure timeouts.
	hangTimeoutFactor = 5
	// A flush counts as hung after this many failure timeouts without progress: the first applies while it causes writes to be refused.
	blockingFlushTimeoutFactor, flushTimeoutFactor = 10, 100
	// minDiskBytesPerSecond is the log's write rate on the slowest disk that counts as healthy.
	minDiskBytesPerSecond = 32 << 20
)

// healthMonitor holds what the node tells the control plane about its disk. The leader finds a disk that is
// merely slow from the latency reports.
type healthMonitor struct {
	isDiskFull    atomic.Bool
	diskFreeBytes atomic.Uint64
	// preparationStart is the getUptime at which the running prepareForState began, or zero.
	preparationStart atomic.Int64
	// iterationStart is the same for the running iteration of the event loop.
	iterationStart atomic.Int64
	reads          readMonitor
}

// getTransferTime keeps the large batches of a node that catches up from counting as a hung disk.
func (s *storage) getTransferTime() time.Duration {
	return time.Duration(s.log.GetRecentBatchSize()) * time.Second / minDiskBytesPerSecond
}

// IsStateBlocked implements service.Backend.
func (s *storage) IsStateBlocked() bool {
	start := s.health.preparationStart.Load()
	return start != 0 && time.Duration(getUptime(time.Now())-start) >= hangTimeoutFactor*s.options.FailureTimeout
}

func (s *storage) isFlushOverdue() bool {
	timeoutCount := s.engine.GetFlushStallDuration() / s.options.FailureTimeout
	return timeoutCount >= flushTimeoutFactor || timeoutCount >= blockingFlushTimeoutFactor && s.engine.GetPressure() != engine.PressureNone
}

// isDiskHung is a stall that blocks writes, and that has lasted too long for a disk that is merely slow.
func (s *storage) isDiskHung() bool {
	return s.log.GetPendingSyncDuration()-s.getTransferTime() >= hangTimeoutFactor*s.options.FailureTimeout ||
		s.isFlushOverdue() && s.engine.GetPressure() != engine.PressureNone
}

func (s *storage) getHealth(isStopping bool) *protocol.NodeHealth {
	now := getUptime(time.Now())
	iterationStart := s.health.iterationStart.Load()
	isLoopBlocked := iterationStart != 0 && time.Duration(now-iterationStart) >= s.options.FailureTimeout
	isSyncOverdue := s.log.GetPendingSyncDuration()-s.getTransferTime() >= s.options.FailureTimeout
	// A write that waits for a read requests no sync, so a hung disk may show only here.
	workers, overdueTime := s.workers, now-int64(hangTimeoutFactor*s.options.FailureTimeout)
	// A read with RWF_NOWAIT in points can block too, while the kernel submits the read of the missing pages.
	isReadOverdue := workers.points.hasTaskSince(overdueTime) || workers.coldLookups.hasTaskSince(overdueTime) ||
		workers.coldReads.hasTaskSince(overdueTime) || workers.logReads.hasTaskSince(overdueTime)
	// The other jobs may take any time, so they count only while a single read is overdue too.
	isReadOverdue = isReadOverdue || s.health.reads.hasReadSince(overdueTime) &&
		(workers.scans.hasTaskSince(overdueTime) || workers.feedLogReads.hasTaskSince(overdueTime) ||
			workers.largeReads.hasTaskSince(overdueTime) || workers.merges.hasTaskSince(overdueTime) ||
			workers.queries.hasTaskSince(overdueTime) || workers.largeQueries.hasTaskSince(overdueTime) ||
			s.indexedReader.small.workers.hasTaskSince(overdueTime) || s.indexedReader.large.workers.hasTaskSince(overdueTime))
	return &protocol.NodeHealth{
		IsDiskStalled:       isLoopBlocked || isSyncOverdue || isReadOverdue || s.isFlushOverdue() || s.IsStateBlocked() || s.recovery.IsDiskStalled(),
		IsDiskFull:          s.health.isDiskFull.Load(),
		SavedStateVersion:   s.savedStates.getSavedVersion(),
		Stamp:               s.getCurrentStamp(),
		IsStopping:          isStopping,
		OutdatedGatewayHost: s.endpoint.FindOutdatedGatewayHost(),
	}
}
