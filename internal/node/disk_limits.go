package node

import (
	"cmp"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"syncset/internal/config"
	"syncset/internal/resources"
)

// These defaults follow the size of the disk. See journal/full-nodes.md.
const (
	// A full disk is read in scrubDuration. With the pause that follows, a scrub starts every two weeks.
	scrubDuration = 84 * time.Hour
	minScrubRate  = int64(4 * config.MiB)
	// A node's writes grow with its data. With 90 days of retention, 1/logRetentionDivisor of the disk holds
	// the log of a reboot at the peak, so that the node needs no full copies afterwards.
	logRetentionDivisor = 400
	minLogRetentionSize = int64(2 * config.GiB)
)

// GetDefaultMemoryBudget returns the budget for the disk of dataDirectory, which the node may not have created yet.
// The node's start reports a directory whose disk cannot be read.
func GetDefaultMemoryBudget(dataDirectory string) int64 {
	usage, err := vfs.Default.GetDiskUsage(dataDirectory)
	if parent := filepath.Dir(dataDirectory); err != nil && parent != dataDirectory {
		return GetDefaultMemoryBudget(parent)
	}
	return resources.GetDefaultMemoryBudget(usage.TotalBytes)
}

// applyDiskDefaults replaces ScrubRate and LogRetentionSize if they are zero.
func (o *Options) applyDiskDefaults(diskSize uint64) {
	o.ScrubRate = cmp.Or(o.ScrubRate, max(int64(float64(diskSize)/scrubDuration.Seconds()), minScrubRate))
	o.LogRetentionSize = cmp.Or(o.LogRetentionSize, max(int64(diskSize/logRetentionDivisor), minLogRetentionSize))
}
