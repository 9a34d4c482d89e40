package resources

import (
	"runtime"
	"runtime/metrics"
	"slices"
	"sync"
	"sync/atomic"
)

const (
	// minLargeAllocationSize is the smallest allocation that is checked against the runtime's memory limit.
	minLargeAllocationSize = 256 << 10
	// heapCheckSize bounds the rate of forced collections in a process whose live heap is near that limit.
	heapCheckSize = 8 << 20
)

var heap struct {
	// mutex makes all large allocations wait during a forced collection.
	mutex sync.Mutex
	// uncheckedSize counts the bytes of ReserveHeap since the last check.
	uncheckedSize int
	// reservedSize counts the bytes that the runtime's statistics may not include yet.
	reservedSize atomic.Int64
}

// ReserveHeap calls allocate, which allocates size bytes. If that would exceed the runtime's memory limit, it completes
// a garbage collection first. The limit alone is soft: on busy cores, many large documents can be allocated during
// one collection.
func ReserveHeap(size int, allocate func()) {
	if size >= minLargeAllocationSize {
		ensureHeapSpace(size)
		defer heap.reservedSize.Add(-int64(size))
	}
	allocate()
}

// GrowBuffer is slices.Grow through ReserveHeap.
func GrowBuffer(buffer []byte, size int) []byte {
	if size > cap(buffer)-len(buffer) {
		ReserveHeap(len(buffer)+size, func() { buffer = slices.Grow(buffer, size) })
	}
	return buffer
}

// AllocateBuffer is make through ReserveHeap.
func AllocateBuffer(size int) (buffer []byte) {
	ReserveHeap(size, func() { buffer = make([]byte, size) })
	return buffer
}

// ensureHeapSpace adds size to heap.reservedSize.
func ensureHeapSpace(size int) {
	heap.mutex.Lock()
	defer heap.mutex.Unlock()
	reservedSize := heap.reservedSize.Add(int64(size))
	if heap.uncheckedSize += size; heap.uncheckedSize < heapCheckSize {
		return
	}
	heap.uncheckedSize = 0
	samples := []metrics.Sample{
		{Name: "/gc/gomemlimit:bytes"}, {Name: "/memory/classes/total:bytes"},
		{Name: "/memory/classes/heap/released:bytes"}, {Name: "/memory/classes/heap/free:bytes"},
	}
	metrics.Read(samples)
	usedSize := samples[1].Value.Uint64() - samples[2].Value.Uint64() - samples[3].Value.Uint64()
	if usedSize+uint64(reservedSize) > samples[0].Value.Uint64() {
		runtime.GC()
	}
}
