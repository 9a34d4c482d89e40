package node

import (
	"cmp"
	"math"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"syncset/internal/core/cluster"
	"syncset/internal/core/dataplane"
	"syncset/internal/core/placement"
	"syncset/internal/core/protocol"
	"syncset/internal/core/replication"
	"syncset/internal/diskspace"
)

const (
	diskSpaceInterval = 250 * time.Millisecond
	// The writes of one interval must fit into the watermark twice, in the log and in a flush. So the disk is measured
	// every lowSpaceInterval while it has less than lowSpaceWatermarkCount watermarks free and the node accepts writes.
	lowSpaceInterval       = 25 * time.Millisecond
	lowSpaceWatermarkCount = 4
	// startDuration is how long a started node may use the space of its reserve, for a log segment and a flush.
	startDuration = time.Second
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
	defer s.reserves.ReleaseFlushReserve()
	startTime := time.Now()
	var adjustmentTime time.Time
	for interval := time.Duration(0); s.tasks.sleepUnlessClosed(interval); {
		s.hasRefusedWrite.Store(s.log.LacksSpace() || s.engine.IsFlushBlocked() || s.reserves.LacksFlushReserve())
		if measured, err := s.readFileSystemUsage(); err == nil {
			s.quota.UpdateLimit(measured)
		}
		usage := s.measureDiskUsage()
		if time.Since(adjustmentTime) >= diskSpaceInterval {
			adjustmentTime = time.Now()
			s.reserves.AdjustSizes(usage, diskspace.Demand{
				BufferedSize: s.engine.GetBufferedSize(), IsFlushBlocked: s.engine.IsFlushBlocked(), HasUnflushedExpiry: s.engine.HasUnflushedExpiry(),
				IsStarting: time.Since(startTime) < startDuration || !s.log.HasWritableSegment(),
			})
		}
		// The log cannot be trimmed before a flush, which needs space of its own.
		if s.engine.EstimateFlushSize() > usage.FreeSize/maxBufferedSizeDivisor || s.reserves.LacksFlushReserve() {
			s.engine.RequestFlush()
		}
		if interval = diskSpaceInterval; !usage.IsFull() && usage.FreeSize < lowSpaceWatermarkCount*usage.Watermark {
			interval = lowSpaceInterval
		}
	}
}

// lacksFlushSpace keeps the writes between two measurements from taking the space of their own flush. They need it twice, in the log too.
func (s *storage) lacksFlushSpace() bool {
	return uint64(s.engine.GetBufferedSize()) > s.health.diskFreeBytes.Load()/2
}

// lacksInodes is false on a file system that reports no limit.
func lacksInodes(path string) bool {
	var usage syscall.Statfs_t
	return syscall.Statfs(path, &usage) == nil && usage.Ffree < min(maxInodeWatermark, usage.Files/reservedSpaceDivisor)
}

func (s *storage) readFileSystemUsage() (diskspace.Usage, error) {
	measured, err := vfs.Default.GetDiskUsage(s.options.DataDirectory)
	return diskspace.Usage{
		FreeSize: int64(measured.AvailBytes), Watermark: min(s.options.DiskReserve, int64(measured.TotalBytes/reservedSpaceDivisor)),
		LacksInodes: lacksInodes(s.options.DataDirectory), HasRefusedWrite: s.hasRefusedWrite.Load(),
	}, err
}

// measureDiskUsage also updates the node's health, and limits the log to the spare space.
func (s *storage) measureDiskUsage() diskspace.Usage {
	usage, err := s.readFileSystemUsage()
	if err != nil {
		s.options.Logger.Warn("cannot read free disk space", "error", err)
		return diskspace.Usage{FreeSize: int64(s.health.diskFreeBytes.Load())}
	}
	usage = s.quota.LimitUsage(usage)
	s.health.diskFreeBytes.Store(uint64(usage.FreeSize))
	if s.health.isDiskFull.Swap(usage.IsFull()) != usage.IsFull() {
		s.options.Logger.Warn("free disk space crossed the watermark", "refuses_writes", usage.IsFull(),
			"free_bytes", usage.FreeSize, "watermark_bytes", usage.Watermark, "lacks_inodes", usage.LacksInodes, "has_refused_write", usage.HasRefusedWrite)
	}
	if log := s.openedLog.Load(); log != nil {
		usage.TrimmableSize = log.LimitGrowth(usage.GetSpareSize())
	}
	return usage
}

// sendDiskReports tells the control plane which copies fit on this node, and how busy its shards are.
func (s *storage) sendDiskReports(sendMessage func(*protocol.NodeMessage)) {
	meter := loadMeter{getOperationCounts: s.engine.GetOperationCounts}
	var previousLoad *protocol.LoadReport
	for s.tasks.sleepUnlessClosed(diskReportInterval) {
		report := &protocol.DiskReport{TransientSize: s.engine.GetTransientSize(), Load: meter.buildReport(time.Now(), s.states.GetState(), s.directory.identity.NodeID)}
		report.PreviousLoad, previousLoad = previousLoad, cmp.Or(report.Load, previousLoad)
		report.DeletionDelaySeconds = uint32(math.Ceil(replication.GetLivenessCheckDelay(s.options.FailureTimeout).Seconds()))
		report.CopySizes, report.AvailableSize = s.space.ListIncomingCopies()
		report.UnindexedCopyIds = s.listUnindexedCopies(report.CopySizes)
		copies := s.engine.ListCopies()
		for copyID := range copies {
			s.discardUnneededTables(s.states.GetState(), copyID)
			_, copySize := s.engine.GetCopyStats(copyID)
			if size := int64(copySize) + s.engine.GetStagedSizes(copyID).GetTotal(); size >= minReportedCopySize {
				report.CopySizes[copyID] = max(size, report.CopySizes[copyID])
			}
		}
		var oversizedIDs []protocol.CopyID
		maxRepairSize := placement.GetMaxRepairSize(report)
		for copyID := range copies {
			// An outdated copy of any size has a lower priority than its replacement.
			if size := int64(s.engine.GetStoredSize(copyID)); size > 0 && placement.AddGrowthMargin(size) > maxRepairSize {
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
