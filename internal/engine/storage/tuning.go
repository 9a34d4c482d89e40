package storage

import (
	"time"

	"syncset/internal/engine/table"
)

// Tuning has the sizes, counts and rates of a Store. No value changes the result of a read, so tests vary them all.
type Tuning struct {
	table.Limits
	// MergeRunCount runs of similar size are merged. journal/partitions.md compares other counts.
	MergeRunCount int
	// Runs below SmallRunSize wait until there are SmallMergeRunCount, which spares every byte one rewrite. They
	// span little time, so few histories are in several of them. See journal/disk-bytes.md.
	SmallRunSize       uint64
	SmallMergeRunCount int
	// A merge that has fallen behind has at most this multiple of those counts as inputs, which bounds its memory.
	MaxMergeRunFactor int
	// Runs below MinRunSize have similar sizes. A run of LargeRunSize is seldom merged again,
	// unless its partition is closed. Both are uncompressed.
	MinRunSize, LargeRunSize uint64
	// Merges of LargeRunSize leave one of MaxMergeCount slots to smaller ones.
	MaxMergeCount int
	// MergeRate, in uncompressed bytes per second, is about half a core. A backlog raises it. A merge adapts
	// its rate, and checks the free space, after each MergeStepSize.
	MergeRate     float64
	MergeStepSize int
	// SampleKeyCount keys estimate how much of a run is replaced.
	SampleKeyCount int
	// MinDeletionRate is in bytes per second. Freeing many gigabytes at once delays the log's fsyncs.
	MinDeletionRate float64
	// RetryInterval follows a failed merge, sample or deletion, and a merge that lacks disk space.
	RetryInterval time.Duration
	// WritebackSize is the most dirty data that a table accumulates before its writeback starts, so
	// that its final fsync does not queue a burst ahead of the log's.
	WritebackSize int
	// TableWriteSize replaces Pebble's 4 KiB writes, which spend most of their time on system calls.
	TableWriteSize int
	// SequentialReadSize is the readahead of merges and scans.
	SequentialReadSize int
	// Filters are ranked again after RankingMissCount probes have read a page.
	RankingMissCount int64
	// RowRemovalCount bounds how long a commit blocks the row cache's readers.
	RowRemovalCount int
	// MaxTableHashCount bounds the memory for updating the row cache. A larger commit empties the copy's rows instead.
	MaxTableHashCount int
	// MaxRowSize keeps large documents and long histories out of the row cache.
	MaxRowSize int
	// MaxOpenTableCount bounds the open files of runs, as does the descriptor limit.
	MaxOpenTableCount int
	// MaxIdleCursorCount bounds the chunk buffers of a closed view. It covers the runs that a history usually reads.
	MaxIdleCursorCount int
}

// DefaultTuning is that of a node.
var DefaultTuning = Tuning{
	Limits:        table.DefaultLimits,
	MergeRunCount: 6, MinRunSize: 256 << 10, LargeRunSize: 512 << 20, MaxMergeCount: 3, MergeRate: 64 << 20, MergeStepSize: 256 << 10,
	SmallRunSize: 8 << 20, SmallMergeRunCount: 16,
	SampleKeyCount: 64, MinDeletionRate: 256 << 20, RetryInterval: time.Second, WritebackSize: 512 << 10,
	MaxTableHashCount: 2 << 20, MaxRowSize: 32 << 10, MaxOpenTableCount: 1 << 20, MaxIdleCursorCount: 8,
	MaxMergeRunFactor: 4, TableWriteSize: 128 << 10, SequentialReadSize: 128 << 10, RankingMissCount: 1 << 14, RowRemovalCount: 256,
}
