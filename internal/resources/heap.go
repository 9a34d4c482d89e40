package resources

import (
	"runtime"
	"runtime/metrics"
	"sync/atomic"
)

// The process allocates at least 1/collectionIntervalDivisor of its limit between two forced collections. Otherwise,
// while the live heap itself exceeds the limit, every caller would wait for a collection that can free nothing.
const collectionIntervalDivisor = 64

// collectedAllocationSize is the total of allocated bytes at the start of the last completed forced collection.
var collectedAllocationSize atomic.Uint64

// CollectIfOverLimit waits for a garbage collection if the Go runtime holds more memory than its limit. That limit is
// soft: on a busy machine, a goroutine can allocate many large values while the collector waits for a core.
func CollectIfOverLimit() {
	samples := []metrics.Sample{
		{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}, {Name: "/gc/gomemlimit:bytes"}, {Name: "/gc/heap/allocs:bytes"},
	}
	metrics.Read(samples)
	heldSize, limit, allocationSize := samples[0].Value.Uint64()-samples[1].Value.Uint64(), samples[2].Value.Uint64(), samples[3].Value.Uint64()
	if heldSize > limit && allocationSize >= collectedAllocationSize.Load()+limit/collectionIntervalDivisor {
		runtime.GC()
		collectedAllocationSize.Store(allocationSize)
	}
}
