package node

import (
	"runtime"
	"runtime/debug"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"syncset/internal/core/dataplane"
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

func TestLargeMergeChecksTheHeap(t *testing.T) {
	opened, _, err := engine.Open(engine.Options{FS: vfs.NewMem(), Directory: "engine", MemoryBudget: 1 << 20})
	requireNoError(t, err)
	defer opened.Close()
	pool := newWorkerPool(newTestEnvironment(t), opened, openTestLog(t, 1<<20))
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(protocol.MaxSourceSize))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	pool.executeLargeLookup(&replication.LookupJob{
		NeedsMerge: true, Writes: []protocol.Write{{Action: protocol.ActionDelete}}, Documents: []protocol.Document{{}}, MergeSize: protocol.MaxSourceSize,
	})
	runtime.ReadMemStats(&after)
	if after.NumForcedGC == before.NumForcedGC {
		t.Error("a merge near the memory limit forced no collection")
	}
}

func TestLogBacklogMakesTheNodeBusy(t *testing.T) {
	opened, _, err := engine.Open(engine.Options{FS: vfs.NewMem(), Directory: "engine", MemoryBudget: 1 << 20})
	requireNoError(t, err)
	defer opened.Close()
	s := &storage{environment: newTestEnvironment(t), engine: opened, log: openTestLog(t, 1<<20)}
	s.options.MemoryBudget = 256 << 20
	for i, expectsBusy := range []bool{false, true} { // The writer takes nothing before a Sync.
		s.log.Append(1, 1, []protocol.Entry{{
			Position: protocol.Position{Term: 1, SeqNo: uint64(i + 1)}, Key: protocol.NewKey("", "id"), Source: make([]byte, 9<<20),
		}}, 0)
		var inputs dataplane.Inputs
		if s.beginIteration(time.Now(), &inputs); inputs.IsStorageBusy != expectsBusy {
			t.Errorf("pendingSize=%d: IsStorageBusy=%t, expected %t", s.log.GetPendingSize(), inputs.IsStorageBusy, expectsBusy)
		}
	}
}
