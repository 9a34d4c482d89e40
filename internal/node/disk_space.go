package node

import (
	"errors"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	diskSpaceInterval = 250 * time.Millisecond
	// Writes are refused below the watermark: the smaller of Options.DiskReserve and 1/reservedSpaceDivisor of the
	// disk, which leaves room for flushes and compactions.
	reservedSpaceDivisor = 10
	// The startup reserve is a file that a starting node deletes, so that it can open its storage on a full disk.
	startupReserveName = "startup-reserve"
	startupReserveSize = 4 << 20
)

func (n *Node) monitorDiskSpace() {
	hasReserve := false
	for isRunning := true; isRunning; isRunning = n.sleepUnlessClosed(diskSpaceInterval) {
		if n.measureDiskSpace() > startupReserveSize && !hasReserve {
			hasReserve = createStartupReserve(filepath.Join(n.options.DataDirectory, startupReserveName)) == nil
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
