// Package keyfilter keeps growable in-memory Bloom filters within a shared memory budget. They are
// caches: a filter that does not fit is discarded, and then excludes nothing.
package keyfilter

import (
	"hash/maphash"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"syncset/internal/core/protocol"
)

const (
	// bitsPerHash gives a full segment 0.2% false positives. Those of all segments add up, so a filter
	// that grows spends sparseBitsPerHash (0.03%) until it has maxSparseLineCount lines, or until
	// half of the budget is used.
	bitsPerHash        = 14
	sparseBitsPerHash  = 20
	maxSparseLineCount = 128 << 10
	hashesPerLine      = 512 / bitsPerHash
	lineSize           = 64
	// A filter's capacity grows eightfold up to fastGrowthLineCount, and then doubles. That keeps
	// both the number of segments and the unused memory low.
	minLineCount        = 16
	fastGrowthLineCount = 4 << 10
	// insertionBatchSize bounds how long AddHashes blocks readers.
	insertionBatchSize = 256
	// idleTimeout is the time without a probe after which another filter may take a filter's memory.
	idleTimeout = 10 * time.Second
)

var hashSeed = maphash.MakeSeed()

// ComputeHash returns the hash of a key or a routing prefix.
func ComputeHash(key protocol.Key) uint64 {
	return maphash.String(hashSeed, string(key))
}

// segment is a blocked Bloom filter: a hash selects one cache line, and one bit in each word of it.
type segment [][lineSize / 8]uint64

// selectLine returns the line for hash, and its bit positions as eight 6-bit fields.
func (s segment) selectLine(hash uint64) (line *[lineSize / 8]uint64, positions uint64) {
	return &s[hash>>32*uint64(len(s))>>32], hash * 0x9e3779b97f4a7c15 >> 16
}

// probeHash returns 1 if the segment may contain hash, and else 0. It has no data-dependent branch,
// so the cache misses of consecutive probes overlap.
func (s segment) probeHash(hash uint64) uint64 {
	line, positions := s.selectLine(hash)
	found := uint64(1)
	for i := range line {
		found &= line[i] >> (positions & 63)
		positions >>= 6
	}
	return found
}

// insertHash returns 1 if it changed the segment, and else 0.
func (s segment) insertHash(hash uint64) int {
	line, positions := s.selectLine(hash)
	found := uint64(1)
	for i := range line {
		found &= line[i] >> (positions & 63)
		line[i] |= 1 << (positions & 63)
		positions >>= 6
	}
	return int(found ^ 1)
}

// Budget bounds the memory of its filters. It is safe for concurrent use.
type Budget struct {
	mutex                    sync.Mutex
	totalSize, availableSize int64
	usages                   []*usage
}

type usage struct {
	filter *Filter
	size   int64
	// lastProbeTime is when reserveMemory last found the filter's wasProbed set.
	lastProbeTime time.Time
}

// NewBudget returns a budget of size bytes, which its filters allocate on demand.
func NewBudget(size int64) *Budget {
	return &Budget{totalSize: size, availableSize: size}
}

func (b *Budget) isHalfAvailable() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.availableSize > b.totalSize/2
}

// Filter is a set of hashes with false positives. It is safe for concurrent use.
type Filter struct {
	budget    *Budget
	wasProbed atomic.Bool

	// growthMutex serializes AddHashes and Reserve, and guards the counts.
	growthMutex sync.Mutex
	// freeCount is the number of hashes that still fit into the last segment.
	freeCount, lineCount int

	mutex       sync.RWMutex
	segments    []segment
	isDiscarded atomic.Bool
}

// NewFilter returns an empty filter, which holds no memory.
func (b *Budget) NewFilter() *Filter {
	return &Filter{budget: b}
}

// MayContain returns false only if hash was never added.
func (f *Filter) MayContain(hash uint64) bool {
	if !f.wasProbed.Load() {
		f.wasProbed.Store(true)
	}
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	var found uint64
	for _, s := range f.segments {
		found |= s.probeHash(hash)
	}
	return found != 0 || f.IsDiscarded()
}

// IsDiscarded reports whether the filter has lost its contents.
func (f *Filter) IsDiscarded() bool {
	return f.isDiscarded.Load()
}

// Reserve makes room for hashCount hashes, or discards the filter if the budget does not allow it.
// The filter counts as being in use.
func (f *Filter) Reserve(hashCount int) {
	f.growthMutex.Lock()
	defer f.growthMutex.Unlock()
	f.wasProbed.Store(true)
	f.appendSegment(hashCount/hashesPerLine+minLineCount, hashesPerLine)
}

// AddHashes adds hashes, or discards the filter if the budget does not allow it.
func (f *Filter) AddHashes(hashes []uint64) {
	f.growthMutex.Lock()
	defer f.growthMutex.Unlock()
	for len(hashes) > 0 && !f.IsDiscarded() {
		if f.freeCount == 0 {
			density := hashesPerLine
			if f.lineCount < maxSparseLineCount && f.budget.isHalfAvailable() {
				density = 512 / sparseBitsPerHash
			}
			f.appendSegment(max(minLineCount, len(hashes)/density+1, f.lineCount, min(7*f.lineCount, 7*fastGrowthLineCount)), density)
			continue
		}
		batch := hashes[:min(len(hashes), f.freeCount, insertionBatchSize)]
		hashes = hashes[len(batch):]
		f.mutex.Lock()
		if !f.IsDiscarded() {
			last, insertedCount := f.segments[len(f.segments)-1], 0
			for _, hash := range batch {
				insertedCount += last.insertHash(hash)
			}
			f.freeCount -= insertedCount
		}
		f.mutex.Unlock()
	}
}

// appendSegment adds a segment for density hashes per line.
func (f *Filter) appendSegment(lineCount, density int) {
	if !f.budget.reserveMemory(f, int64(lineCount)*lineSize) {
		return
	}
	added := make(segment, lineCount)
	f.freeCount, f.lineCount = lineCount*density, f.lineCount+lineCount
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !f.IsDiscarded() {
		f.segments = append(f.segments, added)
	}
}

// Discard returns the filter's memory to the budget.
func (f *Filter) Discard() {
	f.budget.mutex.Lock()
	defer f.budget.mutex.Unlock()
	f.budget.discardFilter(f)
}

// reserveMemory takes size bytes for f, if necessary from idle filters. Otherwise it discards f.
// Replicas are never probed, so their filters are the first to go.
func (b *Budget) reserveMemory(f *Filter, size int64) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	var idleUsages []*usage
	reclaimableSize, now := b.availableSize, time.Now()
	for _, u := range b.usages {
		if u.filter.wasProbed.Swap(false) {
			u.lastProbeTime = now
		}
		if u.filter != f && now.Sub(u.lastProbeTime) >= idleTimeout {
			idleUsages, reclaimableSize = append(idleUsages, u), reclaimableSize+u.size
		}
	}
	if size > reclaimableSize || f.IsDiscarded() {
		b.discardFilter(f)
		return false
	}
	slices.SortStableFunc(idleUsages, func(x, y *usage) int { return x.lastProbeTime.Compare(y.lastProbeTime) })
	for i := 0; size > b.availableSize; i++ {
		b.discardFilter(idleUsages[i].filter)
	}
	b.availableSize -= size
	if index := b.findUsage(f); index >= 0 {
		b.usages[index].size += size
	} else {
		b.usages = append(b.usages, &usage{filter: f, size: size})
	}
	return true
}

func (b *Budget) findUsage(f *Filter) int {
	return slices.IndexFunc(b.usages, func(u *usage) bool { return u.filter == f })
}

func (b *Budget) discardFilter(f *Filter) {
	if index := b.findUsage(f); index >= 0 {
		b.availableSize += b.usages[index].size
		b.usages = slices.Delete(b.usages, index, index+1)
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isDiscarded.Store(true)
	f.segments = nil
}
