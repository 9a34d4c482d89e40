package node

import (
	"runtime"
	"runtime/debug"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"syncset/internal/core/protocol"
	"syncset/internal/core/replication"
	"syncset/internal/engine"
)

func TestGoMemoryLimitLeavesSpaceForOtherMemory(t *testing.T) {
	if limit := (&Options{MemoryBudget: 1 << 30}).GetGoMemoryLimit(); limit < 700<<20 || limit > 1<<30-executableSize {
		t.Errorf("limit=%d, expected 700 MiB to 1 GiB less executableSize", limit)
	}
	if limit := (&Options{MemoryBudget: 32 << 20}).GetGoMemoryLimit(); limit != 32<<20 {
		t.Errorf("limit=%d, expected the whole budget of 32 MiB", limit)
	}
}

func TestAllocationBeyondTheMemoryLimitWaitsForACollection(t *testing.T) {
	const memoryLimit = 64 << 30
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(memoryLimit))
	for size, expectedCount := range map[uint64]uint32{largeJobHeapSize: 0, memoryLimit: 1} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		ensureHeapSpace(size)
		runtime.ReadMemStats(&after)
		if collectionCount := after.NumForcedGC - before.NumForcedGC; collectionCount != expectedCount {
			t.Errorf("size=%d: collectionCount=%d, expected %d", size, collectionCount, expectedCount)
		}
	}
}

func TestLargeMergeChecksTheHeap(t *testing.T) {
	opened, _, err := engine.Open(engine.Options{FS: vfs.NewMem(), Directory: "engine", MemoryBudget: 1 << 20})
	requireNoError(t, err)
	defer opened.Close()
	pool := newWorkerPool(newTestEnvironment(t), opened, openTestLog(t, 1<<20))
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(maxMergeWorkers * largeJobHeapSize))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	pool.executeLargeLookup(&replication.LookupJob{
		NeedsMerge: true, Writes: []protocol.Write{{Action: protocol.ActionDelete}}, Documents: []protocol.Document{{Source: make([]byte, heapCheckSize)}},
	})
	runtime.ReadMemStats(&after)
	if after.NumForcedGC == before.NumForcedGC {
		t.Error("a merge near the memory limit forced no collection")
	}
}
