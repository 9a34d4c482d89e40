package node

import (
	"cmp"
	"time"

	"syncset/internal/config"
)

// These defaults follow the size of the disk. journal/full-nodes.md has their effect on clients.
const (
	// A disk is refilled in refillDuration, within the limits below.
	refillDuration  = 5 * time.Hour
	minRecoveryRate = int64(100 * config.MiB)
	// maxRecoveryRatePerCore takes about a tenth of each core.
	maxRecoveryRatePerCore = int64(50 * config.MiB)
	// A full disk is read in scrubDuration. With the pause that follows, a scrub starts every two weeks.
	scrubDuration = 84 * time.Hour
	minScrubRate  = int64(4 * config.MiB)
	// A node's writes grow with its data. With 90 days of retention, 1/logRetentionDivisor of the disk holds
	// a quarter of an hour, so that a reboot needs no full copies.
	logRetentionDivisor = 400
	minLogRetentionSize = int64(2 * config.GiB)
)

// diskLimits are the options whose defaults follow the size of the disk.
type diskLimits struct {
	// These are in bytes per second. Transfers start at recoveryRate, and can rise to maxTransferRate.
	maxTransferRate, recoveryRate, scrubRate int64
	logRetentionSize                         int64
}

// computeDiskLimits replaces the options that are zero. Log replay passes through the event loop, so a larger disk does not speed it up.
func (o *Options) computeDiskLimits(diskSize uint64, coreCount int) diskLimits {
	refillRate := min(int64(float64(diskSize)/refillDuration.Seconds()), int64(coreCount)*maxRecoveryRatePerCore)
	return diskLimits{
		maxTransferRate:  cmp.Or(o.RecoveryRate, max(refillRate, minRecoveryRate)),
		recoveryRate:     cmp.Or(o.RecoveryRate, minRecoveryRate),
		scrubRate:        cmp.Or(o.ScrubRate, max(int64(float64(diskSize)/scrubDuration.Seconds()), minScrubRate)),
		logRetentionSize: cmp.Or(o.LogRetentionSize, max(int64(diskSize/logRetentionDivisor), minLogRetentionSize)),
	}
}
