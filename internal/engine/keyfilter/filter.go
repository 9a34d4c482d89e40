// Package keyfilter keeps growable in-memory Bloom filters within a shared memory budget. They are
// caches: a filter that lacks memory has more false positives, and a discarded one excludes nothing.
// See journal/key-filters.md.
package keyfilter

import (
	"cmp"
	"hash/maphash"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"syncset/internal/core/protocol"
)

const (
	// The false positives of all segments add up, so a filter spends sparseBitsPerHash (0.03%) instead of
	// bitsPerHash until it has maxSparseSize, or until half of the budget is used.
	bitsPerHash       = 14
	sparseBitsPerHash = 20
	maxSparseSize     = 8 << 20
	// With less than minReservedBitsPerHash, a rebuild is not worth its scan.
	minReservedBitsPerHash = 2
	// A rebuilt filter has the segment of Reserve, and possibly one for a concurrent commit.
	rebuiltSegmentCount = 2
	// A filter's capacity grows eightfold up to fastGrowthHashCount, and then doubles. That keeps
	// both the number of segments and the unused memory low.
	fastGrowthHashCount = 100_000
	// A filter that got no memory asks again after growing by 1/overfillDivisor.
	overfillDivisor = 16
	// insertionBatchSize bounds how long AddHashes blocks readers.
	insertionBatchSize = 256
)

var hashSeed = maphash.MakeSeed()

// ComputeHash returns the hash of a key or a routing prefix.
func ComputeHash(key protocol.Key) uint64 {
	return maphash.String(hashSeed, string(key))
}

// Filter is a set of hashes with false positives. It is safe for concurrent use.
type Filter struct {
	budget *Budget
	// probeCount counts the calls of MayContain since probeRateTime.
	probeCount                atomic.Int64
	isDiscarded, isRebuilding atomic.Bool

	// The budget's mutex guards these fields.
	size          int64
	probeRate     float64
	probeRateTime time.Time
	// lastCapacity is the last segment's hashCount at which the filter asks for another segment.
	lastCapacity int64

	// Changes of segments and their words hold both mutex and the budget's mutex.
	mutex    sync.RWMutex
	segments []*segment
}

// NewFilter returns an empty filter, which holds no memory.
func (b *Budget) NewFilter() *Filter {
	return &Filter{budget: b, probeRate: minProbeRate, probeRateTime: time.Now()}
}

// MayContain returns false only if hash was never added.
func (f *Filter) MayContain(hash uint64) bool {
	if f.probeCount.Add(1); f.isRebuilding.Load() {
		return true
	}
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	var found uint64
	for _, s := range f.segments {
		found |= s.probeHash(hash)
	}
	return found != 0 || f.IsDiscarded()
}

// AddHashes adds hashes. If the budget allows no new segment, it overfills the last one, and discards
// the filter once that is saturated.
func (f *Filter) AddHashes(hashes []uint64) {
	f.budget.mutex.Lock()
	defer f.budget.mutex.Unlock()
	for len(hashes) > 0 && !f.IsDiscarded() {
		if len(f.segments) == 0 || f.getLastSegment().hashCount >= f.lastCapacity {
			f.raiseCapacity(int64(len(hashes)))
			continue
		}
		last := f.getLastSegment()
		batch := hashes[:min(int64(len(hashes)), f.lastCapacity-last.hashCount, insertionBatchSize)]
		hashes = hashes[len(batch):]
		f.mutex.Lock()
		for _, hash := range batch {
			last.insertHash(hash)
		}
		f.mutex.Unlock()
	}
}

// Discard returns the filter's memory to the budget.
func (f *Filter) Discard() {
	f.budget.mutex.Lock()
	defer f.budget.mutex.Unlock()
	f.discardSegments()
}

// IsDiscarded reports whether the filter has lost its contents.
func (f *Filter) IsDiscarded() bool {
	return f.isDiscarded.Load()
}

// BeginRebuild discards f and returns its empty replacement, which excludes nothing until EndRebuild.
// It returns nil unless f is discarded, or lacks memory and would gain from twice as much that is
// available, or from one segment instead of several.
func (f *Filter) BeginRebuild() *Filter {
	f.budget.mutex.Lock()
	defer f.budget.mutex.Unlock()
	f.budget.updateProbeRates(f)
	lacksMemory := slices.ContainsFunc(f.segments, func(s *segment) bool { return 8*s.getSize() <= s.hashCount*bitsPerHash/2 })
	if !f.IsDiscarded() && (!lacksMemory || len(f.segments) <= rebuiltSegmentCount && !f.budget.canAllocate(f, f.size)) {
		return nil
	}
	f.discardSegments()
	replacement := &Filter{budget: f.budget, probeRate: f.probeRate, probeRateTime: f.probeRateTime}
	replacement.isRebuilding.Store(true)
	return replacement
}

// Reserve adds one segment for hashCount hashes, or discards the filter if the budget does not allow it.
func (f *Filter) Reserve(hashCount int64) {
	f.budget.mutex.Lock()
	defer f.budget.mutex.Unlock()
	if !f.IsDiscarded() && !f.appendSegment(hashCount, hashCount*minReservedBitsPerHash/8) {
		f.discardSegments()
	}
}

// EndRebuild declares that all hashes have been added.
func (f *Filter) EndRebuild() {
	f.isRebuilding.Store(false)
}

// The following methods require the budget's mutex.

func (f *Filter) getLastSegment() *segment {
	return f.segments[len(f.segments)-1]
}

func (f *Filter) raiseCapacity(pendingCount int64) {
	// A segment smaller than the last one would soon have more false positives than overfilling causes.
	var hashCount, minSize int64
	for _, s := range f.segments {
		hashCount, minSize = hashCount+s.hashCount, s.getSize()
	}
	switch {
	case f.appendSegment(max(pendingCount, hashCount, 7*min(hashCount, fastGrowthHashCount)), minSize):
	case len(f.segments) == 0 || f.getLastSegment().isSaturated():
		f.discardSegments()
	default:
		f.lastCapacity += f.lastCapacity/overfillDivisor + 1
	}
}

// appendSegment reports whether it got at least minSize bytes for a segment of hashCount hashes.
func (f *Filter) appendSegment(hashCount, minSize int64) bool {
	bitCount, lineLength := int64(bitsPerHash), uint64(wideLineLength)
	if sparseSize := hashCount * sparseBitsPerHash / 8; f.budget.availableSize-sparseSize < f.budget.totalSize/2 {
		lineLength = narrowLineLength
	} else if f.size+sparseSize <= maxSparseSize {
		bitCount = sparseBitsPerHash
	}
	size := f.budget.allocateMemory(f, minSize, max(minSize, hashCount*bitCount/8, 1))
	if size == 0 {
		return false
	}
	added := newSegment(size, lineLength)
	f.lastCapacity = max(hashCount, 8*size/bitCount)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.segments = append(f.segments, added)
	return true
}

// foldLargestSegment releases some memory of a filter that has any.
func (f *Filter) foldLargestSegment() {
	largest := slices.MaxFunc(f.segments, func(a, b *segment) int { return cmp.Compare(a.getSize(), b.getSize()) })
	folded := largest.foldLines()
	if folded == nil {
		f.discardSegments()
		return
	}
	f.budget.addSize(f, -folded.getSize())
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.segments[slices.Index(f.segments, largest)] = folded
}

func (f *Filter) discardSegments() {
	f.budget.addSize(f, -f.size)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isDiscarded.Store(true)
	f.segments = nil
}
