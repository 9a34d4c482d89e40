package engine

import (
	"syncset/internal/engine/storage"
	"syncset/internal/engine/writebuffer"
)

// tuning has the sizes of an Engine. No value changes the contents of a copy, so tests vary them all.
type tuning struct {
	storage.Tuning
	// maxBoundedSearchSize is the size of the documents and tombstones that a bounded search may visit.
	maxBoundedSearchSize int
	// A search counts a history itself if that has at most maxUncountedLength records more than the page. A copy
	// keeps the counts of maxCountedHistoryCount longer ones.
	maxUncountedLength, maxCountedHistoryCount int
	// maxIndexedKeyCount bounds the keys that a search adds to a write buffer's index while it holds the copy's mutex.
	maxIndexedKeyCount int
	// A search of secondary indexes starts more goroutines once it has indexed maxSerialIndexingSize bytes of write buffers.
	maxSerialIndexingSize int
	// maxBoundedKeysSize is the size of the documents that a bounded read by keys may visit. Few larger reads run at once,
	// which bounds their memory, and they expire in their queue.
	maxBoundedKeysSize int
	// maxLookupSourceSize bounds the sources that a lookup of several writes copies.
	maxLookupSourceSize int
	// maxCandidateSourceSize bounds the sources that a search copies for candidates, which later
	// matches can displace. Beyond it, sources are loaded by a second scan once the hits are known.
	maxCandidateSourceSize int
	// The allocations for a result's keys and sources double from minResultChunkSize to maxResultChunkSize.
	minResultChunkSize, maxResultChunkSize int
	bufferChunkSizes                       writebuffer.ChunkSizes
	// A read that needs no disk is spread over one goroutine for each keysPerGoroutine, up to maxGoroutineCount.
	keysPerGoroutine, maxGoroutineCount int
	// A read that waits for the disk gets up to maxHelperCount more goroutines.
	maxHelperCount int64
	// maxTotalHelperCount bounds those goroutines, each of which holds a chunk outside the caches. It fills an SSD's queue.
	maxTotalHelperCount int64
	// minKeyRangeSize, in stored bytes, keeps the seeks of a checksum's key range cheap beside its scan.
	minKeyRangeSize, maxKeyRangeCount int64
	// A commit has at least 1/flushRoundsPerLimit of the flush limit. Small commits free memory in small steps, which keeps pressure smooth.
	flushRoundsPerLimit int64
	// maxFlushWriterCount bounds the tables that a flush writes at once.
	maxFlushWriterCount int
	// flushStepSize is the number of flushed bytes between two adjustments of the pressure.
	flushStepSize int64
}

var defaultTuning = tuning{
	Tuning:               storage.DefaultTuning,
	maxBoundedSearchSize: 512 << 10, maxBoundedKeysSize: 512 << 10, maxLookupSourceSize: 4 << 20, maxCandidateSourceSize: 4 << 20,
	maxUncountedLength: 64, maxCountedHistoryCount: 128, maxIndexedKeyCount: 512, maxSerialIndexingSize: 4 << 20,
	minResultChunkSize: 2 << 10, maxResultChunkSize: 64 << 10, bufferChunkSizes: writebuffer.ChunkSizes{Min: 1 << 10, Max: 128 << 10},
	keysPerGoroutine: 128, maxGoroutineCount: 8, maxHelperCount: 24, maxTotalHelperCount: 64,
	minKeyRangeSize: 32 << 20, maxKeyRangeCount: 64, flushRoundsPerLimit: 16, maxFlushWriterCount: 8, flushStepSize: 256 << 10,
}
