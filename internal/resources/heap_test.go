package resources

import (
	"runtime"
	"runtime/debug"
	"testing"
)

func TestAllocationBeyondTheMemoryLimitWaitsForACollection(t *testing.T) {
	const memoryLimit = 64 << 30
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(memoryLimit))
	for _, c := range []struct {
		concurrentSize, size int
		expectedCount        uint32
	}{{0, memoryLimit / 2, 0}, {0, memoryLimit, 1}, {memoryLimit / 2, memoryLimit / 2, 1}} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		ReserveHeap(c.concurrentSize, func() {
			ReserveHeap(c.size, func() { runtime.ReadMemStats(&after) })
		})
		if collectionCount := after.NumForcedGC - before.NumForcedGC; collectionCount != c.expectedCount {
			t.Errorf("concurrentSize=%d, size=%d: collectionCount=%d, expected %d", c.concurrentSize, c.size, collectionCount, c.expectedCount)
		}
	}
}
