package node

import (
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"syncset/internal/core/cluster"
	"syncset/internal/core/dataplane"
	"syncset/internal/core/placement"
	"syncset/internal/core/protocol"
)

const (
	diskSpaceInterval = 250 * time.Millisecond
	// Writes are refused below the watermark: the smaller of Options.DiskReserve and 1/reservedSpaceDivisor of the
	// disk, which leaves room for flushes and compactions.
	reservedSpaceDivisor = 10
	// Write buffers are flushed before they exceed this fraction of the free space.
	maxBufferedSizeDivisor = 4
	// The watermark of free inodes is the smaller of maxInodeWatermark and 1/reservedSpaceDivisor of all.
	maxInodeWatermark = 1024

	diskReportInterval = time.Second
	// minReportedCopySize keeps a report short on a node with thousands of small copies.
	minReportedCopySize = 1 << 20
	// fullDiskListDuration is how long the leader's answer to a report holds.
	fullDiskListDuration = 3 * diskReportInterval
)

func (s *storage) monitorDiskSpace() {
	var flushReserveSize int64
	startTime := time.Now()
	for isRunning := true; isRunning; isRunning = s.tasks.sleepUnlessClosed(diskSpaceInterval) {
		availableSize := s.measureDiskSpace() // It includes log segments that only a flush can release.
		freeSize := int64(s.health.diskFreeBytes.Load())
		availableSize = min(availableSize, freeSize)
		if time.Since(startTime) >= reserveReclaimDelay && s.log.HasWritableSegment() && !s.engine.HasUnflushedExpiry() {
			freeSize -= s.reclaimReserve(freeSize - s.engine.GetBufferedSize())
		}
		s.adjustReserve(availableSize, freeSize, s.engine.GetBufferedSize(), s.engine.HasUnflushedExpiry())
		if s.isLocalDiskFull() {
			availableSize = 0
		}
		flushReserveSize = s.resizeFlushReserve(flushReserveSize, availableSize)
		// The log cannot be trimmed before a flush, which needs space of its own.
		if uint64(s.engine.GetBufferedSize()) > s.health.diskFreeBytes.Load()/maxBufferedSizeDivisor {
			s.engine.RequestFlush()
		}
	}
	s.resizeFlushReserve(flushReserveSize, 0)
}

// lacksInodes is false on a file system that reports no limit.
func lacksInodes(path string) bool {
	var usage syscall.Statfs_t
	return syscall.Statfs(path, &usage) == nil && usage.Ffree < min(maxInodeWatermark, usage.Files/reservedSpaceDivisor)
}

func (o *Options) getWatermark(diskSize uint64) uint64 {
	return min(uint64(o.DiskReserve), diskSize/reservedSpaceDivisor)
}

// measureDiskSpace updates the node's health and the log's size limit, and returns the bytes that new copies may
// take. The retained log and new copies stop half a watermark early, so that neither causes writes to be refused.
func (s *storage) measureDiskSpace() (availableSize int64) {
	usage, err := vfs.Default.GetDiskUsage(s.options.DataDirectory)
	if err != nil {
		s.options.Logger.Warn("cannot read free disk space", "error", err)
		return 0
	}
	s.health.diskFreeBytes.Store(usage.AvailBytes)
	watermark := s.options.getWatermark(usage.TotalBytes)
	isOutOfInodes := lacksInodes(s.options.DataDirectory)
	if isFull := usage.AvailBytes < watermark || isOutOfInodes; s.health.isDiskFull.Swap(isFull) != isFull {
		s.options.Logger.Warn("free disk space crossed the watermark", "refuses_writes", isFull,
			"free_bytes", usage.AvailBytes, "watermark_bytes", watermark, "lacks_inodes", isOutOfInodes)
	}
	availableSize = int64(usage.AvailBytes) - int64(watermark+watermark/2)
	return availableSize + s.log.LimitGrowth(availableSize)
}

// sendDiskReports tells the control plane which copies fit on this node.
func (s *storage) sendDiskReports(sendMessage func(*protocol.NodeMessage)) {
	for s.tasks.sleepUnlessClosed(diskReportInterval) {
		report := &protocol.DiskReport{TransientSize: s.engine.GetTransientSize()}
		report.CopySizes, report.AvailableSize = s.recovery.ListReservations()
		var oversizedIDs []protocol.CopyID
		for copyID := range s.engine.ListCopies() {
			s.discardUnneededTables(s.states.GetState(), copyID)
			_, copySize := s.engine.GetCopyStats(copyID)
			if size := int64(copySize) + s.engine.GetStagedSizes(copyID).GetTotal(); size >= minReportedCopySize {
				report.CopySizes[copyID] = max(size, report.CopySizes[copyID])
			}
			if size := int64(s.engine.GetStoredSize(copyID)); size >= minReportedCopySize && placement.AddGrowthMargin(size) > report.AvailableSize {
				oversizedIDs = append(oversizedIDs, copyID)
			}
		}
		if len(oversizedIDs) > 0 {
			s.inbox.postFunction(func(plane *dataplane.Plane) { plane.Copies.DropOversizedCopies(oversizedIDs) })
		}
		sendMessage(&protocol.NodeMessage{DiskReport: report})
	}
}

// discardUnneededTables deletes the copy's staged tables if writes need their space, or if state has unlisted the copy.
// After a restart, state can be older than the copy.
func (s *storage) discardUnneededTables(state *cluster.State, copyID protocol.CopyID) {
	if len(s.engine.GetStagedSizes(copyID)) == 0 {
		return
	}
	if s.isLocalDiskFull() || state != nil && state.HasIssuedCopy(0, copyID) && findShardOfCopy(state, copyID) == nil {
		s.engine.DiscardStagedTables(copyID)
	}
}

func (s *storage) isLocalDiskFull() bool {
	return s.health.isDiskFull.Load()
}
