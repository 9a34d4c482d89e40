package keyfilter

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"
)

const (
	// probeRateWindow is the time constant of a filter's average probe rate.
	probeRateWindow = time.Minute
	// minProbeRate, per second, lets the filters of replicas share the memory that primaries do not need.
	minProbeRate = 0.001
)

// Budget bounds the memory of its filters. Once that is exhausted, a filter takes memory from those
// that have more bytes per probe. It is safe for concurrent use.
type Budget struct {
	// mutex serializes all changes of the budget and its filters.
	mutex                    sync.Mutex
	totalSize, availableSize int64
	// filters are those that hold memory.
	filters []*Filter
}

// NewBudget returns a budget of size bytes, which its filters allocate on demand.
func NewBudget(size int64) *Budget {
	return &Budget{totalSize: size, availableSize: size}
}

// GetAvailableSize returns the bytes that no filter holds.
func (b *Budget) GetAvailableSize() int64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.availableSize
}

// allocateMemory returns between minSize and maxSize bytes for f, as a multiple of segmentSizeUnit, or
// zero. The methods from here on require the budget's mutex.
func (b *Budget) allocateMemory(f *Filter, minSize, maxSize int64) int64 {
	b.updateProbeRates(f)
	for unitCount := (maxSize + segmentSizeUnit - 1) / segmentSizeUnit; unitCount*segmentSizeUnit >= max(minSize, 1); unitCount = unitCount * 7 / 8 {
		size := unitCount * segmentSizeUnit
		if !b.canAllocate(f, size) {
			continue
		}
		for b.availableSize < size {
			slices.MaxFunc(b.filters, compareSizesPerProbe).foldLargestSegment()
		}
		if f.size == 0 {
			b.filters = append(b.filters, f)
		}
		b.addSize(f, size)
		return size
	}
	return 0
}

// canAllocate reports whether f can grow by size without having more bytes per probe than a filter
// that it takes memory from.
func (b *Budget) canAllocate(f *Filter, size int64) bool {
	reclaimableSize, sizePerProbe := float64(b.availableSize), float64(f.size+size)/f.probeRate
	for _, other := range b.filters {
		reclaimableSize += max(0, float64(other.size)-sizePerProbe*other.probeRate)
	}
	return reclaimableSize >= float64(size)
}

func compareSizesPerProbe(a, b *Filter) int {
	return cmp.Compare(float64(a.size)/a.probeRate, float64(b.size)/b.probeRate)
}

// updateProbeRates covers f, which may hold no memory, and all filters that do.
func (b *Budget) updateProbeRates(f *Filter) {
	now := time.Now()
	f.updateProbeRate(now)
	for _, other := range b.filters {
		other.updateProbeRate(now)
	}
}

func (f *Filter) updateProbeRate(now time.Time) {
	if elapsed := now.Sub(f.probeRateTime).Seconds(); elapsed > 0 {
		weight := -math.Expm1(-elapsed / probeRateWindow.Seconds())
		f.probeRate = max(minProbeRate, f.probeRate+weight*(float64(f.probeCount.Swap(0))/elapsed-f.probeRate))
		f.probeRateTime = now
	}
}

func (b *Budget) addSize(f *Filter, size int64) {
	b.availableSize -= size
	if f.size += size; f.size == 0 {
		b.filters = slices.DeleteFunc(b.filters, func(other *Filter) bool { return other == f })
	}
}
