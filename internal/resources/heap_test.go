package resources

import (
	"math"
	"runtime"
	"runtime/debug"
	"testing"
)

func TestCollectionIsForcedOnlyAboveTheMemoryLimitAndAfterAllocations(t *testing.T) {
	const limit = 64 << 20
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	var liveBuffers [][]byte
	for i, step := range []struct {
		limit         int64
		allocatedSize int
		expectedCount uint32
	}{{math.MaxInt64, limit, 0}, {limit, 0, 1}, {limit, 0, 0}, {limit, limit / collectionIntervalDivisor, 1}} {
		debug.SetMemoryLimit(step.limit)
		liveBuffers = append(liveBuffers, make([]byte, step.allocatedSize))
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		CollectIfOverLimit()
		runtime.ReadMemStats(&after)
		if count := after.NumForcedGC - before.NumForcedGC; count != step.expectedCount {
			t.Errorf("step %d: %d forced collections, expected %d", i, count, step.expectedCount)
		}
	}
	runtime.KeepAlive(liveBuffers)
}
