package node

import (
	"cmp"
	"time"

	"syncset/internal/config"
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

// applyDiskDefaults replaces ScrubRate and LogRetentionSize if they are zero.
func (o *Options) applyDiskDefaults(diskSize uint64) {
	o.ScrubRate = cmp.Or(o.ScrubRate, max(int64(float64(diskSize)/scrubDuration.Seconds()), minScrubRate))
	o.LogRetentionSize = cmp.Or(o.LogRetentionSize, max(int64(diskSize/logRetentionDivisor), minLogRetentionSize))
}
