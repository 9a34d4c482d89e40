package engine

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"syncset/internal/core/protocol"
)

// createCopies returns the models of the copies with ids 1 to copyCount.
func (e *testEngine) createCopies(copyCount int) map[protocol.CopyID]*model {
	models := map[protocol.CopyID]*model{}
	for copyID := protocol.CopyID(1); len(models) < copyCount; copyID++ {
		e.CreateCopy(copyID, copyID)
		models[copyID] = newModel(nil)
	}
	return models
}

// writeToAll adds documentCount new documents of 1 KiB to each copy.
func (e *testEngine) writeToAll(models map[protocol.CopyID]*model, documentCount int) {
	random := rand.New(rand.NewPCG(1, 0))
	for copyID, m := range models {
		for range documentCount {
			e.Apply(copyID, m.appendWrite(protocol.NewKey("routing", fmt.Sprint(m.getSeqNo())), generateSource(random, 1<<10)))
		}
	}
}

func (e *testEngine) flushAll(t *testing.T, models map[protocol.CopyID]*model) {
	t.Helper()
	e.RequestFlush()
	waitUntil(t, "all copies are flushed", func() bool {
		flushed := e.getFlushed()
		for copyID, m := range models {
			if flushed[copyID] < m.getSeqNo() {
				return false
			}
		}
		return true
	})
}

// The first tick of the retention clock closes a partition on every copy. One commit for all of them would free no
// memory for seconds, and the node would refuse writes.
func TestSimultaneouslyClosedPartitionsAreCommittedInRounds(t *testing.T) {
	const copyCount = 64
	var maxCommitCopyCount atomic.Int64
	e := openTestEngine(t, newTestDisk(), 16<<20, func(options *Options) {
		recordFlush := options.OnFlushed
		options.OnFlushed = func(flushed map[protocol.CopyID]uint64) {
			maxCommitCopyCount.Store(max(maxCommitCopyCount.Load(), int64(len(flushed))))
			recordFlush(flushed)
		}
	})
	models := e.createCopies(copyCount)
	e.commitMutex.Lock()
	e.writeToAll(models, 32)
	for copyID, m := range models {
		e.Apply(copyID, m.closePartition())
	}
	e.commitMutex.Unlock()
	e.flushAll(t, models)
	if actual, expected := maxCommitCopyCount.Load(), e.getRoundSize()/(32<<10); actual > expected {
		t.Errorf("one commit had %d of %d copies, expected at most %d", actual, copyCount, expected)
	}
}

func TestLaggingFlushSyncsSeveralTablesAtOnce(t *testing.T) {
	var waitingCount atomic.Int64
	var isDiskBlocked atomic.Bool
	unblocked := make(chan struct{})
	e := openTestEngine(t, errorfs.Wrap(newTestDisk(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isDiskBlocked.Load() && isSyncOperation(operation) && strings.HasSuffix(operation.Path, ".sst") {
			waitingCount.Add(1)
			<-unblocked
		}
		return nil
	})), 16<<20)
	unblockDisk := sync.OnceFunc(func() { close(unblocked) })
	defer unblockDisk()
	models := e.createCopies(450)
	e.commitMutex.Lock()
	for e.GetPressure() == PressureNone {
		e.writeToAll(models, 1)
	}
	isDiskBlocked.Store(true)
	e.commitMutex.Unlock()
	waitUntil(t, "all writers wait for the disk", func() bool { return waitingCount.Load() == int64(defaultTuning.maxFlushWriterCount) })
	unblockDisk()
	e.flushAll(t, models)
	models[1].checkContents(t, e, 1)
}

func TestSmallMergesOfAllCopiesShareOneRate(t *testing.T) {
	const copyCount, runSize, mergeRate = 16, 32 << 10, 2 << 20
	e := openTestEngine(t, newTestDisk(), 0, func(options *Options) { options.MergeRate = mergeRate })
	models := e.createCopies(copyCount)
	var startTime time.Time
	for range defaultTuning.MergeRunCount {
		e.writeToAll(models, runSize>>10)
		startTime = time.Now()
		e.flushAll(t, models)
	}
	e.waitUntilIdle(t)
	expected := time.Duration(copyCount*runSize*defaultTuning.MergeRunCount) * time.Second / mergeRate / 2
	if elapsed := time.Since(startTime); elapsed < expected {
		t.Errorf("the merges of %d copies took %s at MergeRate=%d, expected at least %s", copyCount, elapsed, mergeRate, expected)
	}
}

func TestLargeBudgetAddsOnlyAllowanceToTheWriteBuffers(t *testing.T) {
	small, large := computeBufferLimits(2<<30), computeBufferLimits(64<<30)
	if large.flush != small.flush || large.high < 16*small.high {
		t.Errorf("limits are %+v for 2 GiB and %+v for 64 GiB, expected the same flush limit and a proportional high limit", small, large)
	}
}
