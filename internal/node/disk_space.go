package node

import (
	"errors"
	"path/filepath"
	"slices"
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

func (n *Node) monitorDiskSpace() {
	hasReserve := false
	for isRunning := true; isRunning; isRunning = n.sleepUnlessClosed(diskSpaceInterval) {
		if n.measureDiskSpace() > startupReserveSize && !hasReserve {
			hasReserve = createStartupReserve(filepath.Join(n.options.DataDirectory, startupReserveName)) == nil
		}
		// The log cannot be trimmed before a flush, which needs space of its own.
		if uint64(n.engine.GetBufferedSize()) > n.health.diskFreeBytes.Load()/maxBufferedSizeDivisor {
			n.engine.RequestFlush()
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

// measureDiskSpace updates the node's health and the log's size limit, and returns the bytes that new copies may
// take. The retained log and new copies stop half a watermark early, so that neither causes writes to be refused.
func (n *Node) measureDiskSpace() (availableSize int64) {
	usage, err := vfs.Default.GetDiskUsage(n.options.DataDirectory)
	if err != nil {
		n.options.Logger.Warn("cannot read free disk space", "error", err)
		return 0
	}
	n.health.diskFreeBytes.Store(usage.AvailBytes)
	watermark := min(uint64(n.options.DiskReserve), usage.TotalBytes/reservedSpaceDivisor)
	if isFull := usage.AvailBytes < watermark; n.health.isDiskFull.Swap(isFull) != isFull {
		n.options.Logger.Warn("free disk space crossed the watermark", "refuses_writes", isFull,
			"free_bytes", usage.AvailBytes, "watermark_bytes", watermark)
	}
	availableSize = int64(usage.AvailBytes) - int64(watermark+watermark/2)
	return availableSize + n.log.Load().LimitGrowth(availableSize)
}

// sendDiskReports tells the control plane which copies fit on this node.
func (n *Node) sendDiskReports() {
	for n.sleepUnlessClosed(diskReportInterval) {
		if !n.GetState().IsUpgradeFinalized() {
			continue
		}
		report := &protocol.DiskReport{}
		report.CopySizes, report.AvailableSize = n.recovery.ListReservations()
		for copyID := range n.engine.ListCopies() {
			if _, size := n.engine.GetCopyStats(copyID); size >= minReportedCopySize {
				report.CopySizes[copyID] = int64(size)
			}
		}
		n.control.Send(&protocol.NodeMessage{DiskReport: report})
	}
}

// fullDiskList holds the nodes that the leader has most recently named as full.
type fullDiskList struct {
	nodeIDs     []protocol.NodeID
	receiveTime time.Time
}

// IsDiskFull implements service.Backend.
func (n *Node) IsDiskFull(id protocol.NodeID) bool {
	if id == n.GetNodeID() {
		return n.health.isDiskFull.Load()
	}
	list := n.fullDisks.Load()
	return list != nil && time.Since(list.receiveTime) < fullDiskListDuration && slices.Contains(list.nodeIDs, id)
}
