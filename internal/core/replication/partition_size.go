package replication

import (
	"syncset/internal/core/protocol"
)

// Copies flush and merge their open partition at different times, so only closed partitions have the same files on
// all of them. A primary therefore also closes a partition by size, even without a retention. A snapshot that
// continues on another copy, and the next one after a failover, then upload only the open partition again.
// See journal/backup-transfers.md.

const (
	// A large partition has at least 1/largePartitionDivisor of the documents. Those of a retention normally have half as many.
	largePartitionDivisor = 8
	// Without a retention, the first earlyPartitionCount partitions use earlyPartitionDivisor, which covers a copy of 13 GB.
	// A new primary then sends less than 10% of a rebuild again. See journal/full-nodes.md.
	earlyPartitionDivisor, earlyPartitionCount = 16, 24
	// maxClosedPartitionCount bounds the runs that a lookup checks.
	maxClosedPartitionCount = 32
)

// documentSizes estimates the size of a shard's documents from those that the primary has logged.
type documentSizes struct {
	totalSize, count uint64
}

func (d *documentSizes) addEntry(entry *protocol.Entry) {
	if entry.Operation.HasKey() && !entry.Operation.IsDeletion() {
		d.totalSize, d.count = d.totalSize+uint64(len(entry.Key)+len(entry.Source)), d.count+1
	}
}

// closeLargePartition closes only as many partitions as the live documents fill, so overwrites add none.
func (p *primary) closeLargePartition() {
	minSize, sizes, logged := p.manager.options.MinPartitionSize, p.documentSizes, &p.retention.logged
	if minSize == 0 || sizes.count == 0 {
		return
	}
	averageSize, closedCount := sizes.totalSize/sizes.count, uint64(len(logged.Closed))
	divisor := uint64(largePartitionDivisor)
	if p.retention.index.GetRetention() == 0 && closedCount < earlyPartitionCount {
		divisor = earlyPartitionDivisor
	}
	isLarge := logged.Open.DocumentCount*averageSize >= minSize && logged.Open.DocumentCount*divisor >= logged.DocumentCount
	if isLarge && closedCount < min(logged.DocumentCount*averageSize/minSize, maxClosedPartitionCount) && !p.isSealed() {
		p.logEntry(protocol.Entry{Operation: protocol.OperationClosePartition})
	}
}
