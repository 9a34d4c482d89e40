package node

import (
	"errors"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"syncset/internal/core/protocol"
)

const (
	diskSpaceInterval = 250 * time.Millisecond
	// Writes are refused below the watermark: the smaller of Options.DiskReserve and 1/reservedSpaceDivisor of the
	// disk, which leaves room for flushes and compactions.
	reservedSpaceDivisor = 10
	// Write buffers are flushed before they exceed this fraction of the free space.
	maxBufferedSizeDivisor = 4
	// The startup reserve is a file that a starting node deletes, so that it can open its storage on a full disk.
	startupReserveName = "startup-reserve"
	startupReserveSize = 4 << 20

	diskReportInterval = time.Second
	// minReportedCopySize keeps a report short on a node with thousands of small copies.
	minReportedCopySize = 1 << 20
	// fullDiskListDuration is how long the leader's answer to a report holds.
	fullDiskListDuration = 3 * diskReportInterval
)

func (s *storage) monitorDiskSpace() {
	hasReserve := false
	for isRunning := true; isRunning; isRunning = s.tasks.sleepUnlessClosed(diskSpaceInterval) {
		if s.measureDiskSpace() > startupReserveSize && !hasReserve {
			hasReserve = createStartupReserve(filepath.Join(s.options.DataDirectory, startupReserveName)) == nil
		}
		// The log cannot be trimmed before a flush, which needs space of its own.
		if uint64(s.engine.GetBufferedSize()) > s.health.diskFreeBytes.Load()/maxBufferedSizeDivisor {
			s.engine.RequestFlush()
		}
	}
}

func createStartupReserve(path string) error {
	file, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Preallocate(0, startupReserveSize), file.Close())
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
	if isFull := usage.AvailBytes < watermark; s.health.isDiskFull.Swap(isFull) != isFull {
		s.options.Logger.Warn("free disk space crossed the watermark", "refuses_writes", isFull,
			"free_bytes", usage.AvailBytes, "watermark_bytes", watermark)
	}
	availableSize = int64(usage.AvailBytes) - int64(watermark+watermark/2)
	return availableSize + s.log.LimitGrowth(availableSize)
}

// sendDiskReports tells the control plane which copies fit on this node.
func (s *storage) sendDiskReports(sendMessage func(*protocol.NodeMessage)) {
	for s.tasks.sleepUnlessClosed(diskReportInterval) {
		report := &protocol.DiskReport{}
		report.CopySizes, report.AvailableSize = s.recovery.ListReservations()
		for copyID := range s.engine.ListCopies() {
			_, storedSize := s.engine.GetCopyStats(copyID)
			if size := int64(storedSize) + s.measureStagedTables(copyID); size >= minReportedCopySize {
				report.CopySizes[copyID] = max(size, report.CopySizes[copyID])
			}
		}
		sendMessage(&protocol.NodeMessage{DiskReport: report})
	}
}

// measureStagedTables first discards those of an unlisted copy, which itself stays until its shard is complete.
func (s *storage) measureStagedTables(copyID protocol.CopyID) (size int64) {
	size = s.engine.GetStagedSizes(copyID).GetTotal()
	if state := s.states.GetState(); size > 0 && state != nil && findShardOfCopy(state, copyID) == nil {
		s.engine.DiscardStagedTables(copyID)
		return 0
	}
	return size
}

func (s *storage) isLocalDiskFull() bool {
	return s.health.isDiskFull.Load()
}
