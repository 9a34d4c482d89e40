package engine

import (
	"context"
	"errors"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"syncset/internal/core/protocol"
	"syncset/internal/diskspace"
	"syncset/internal/engine/storage"
)

func newAllocator(disk vfs.FS, getWatermark func() int64) *diskspace.Allocator {
	return &diskspace.Allocator{MeasureUsage: func() diskspace.Usage {
		usage, _ := disk.GetDiskUsage(testDirectory)
		return diskspace.Usage{FreeSize: int64(usage.AvailBytes), Watermark: getWatermark()}
	}}
}

func setShortRetry(options *Options) {
	options.RetryInterval = 10 * time.Millisecond
}

func (e *testEngine) waitUntilIdle(t *testing.T) {
	t.Helper()
	waitUntil(t, "no merge or deletion is due", e.store.IsIdle)
}

// startForceMerge returns the function that waits for the result.
func (e *testEngine) startForceMerge(t *testing.T, copyID protocol.CopyID, m *model) func() error {
	e.Apply(copyID, m.appendEntry(protocol.Entry{Operation: protocol.OperationForceMerge}))
	seqNo := m.getSeqNo()
	return func() error {
		ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
		defer cancel()
		return e.WaitForForceMerge(ctx, copyID, seqNo)
	}
}

func TestMergesThatLackSpaceDoNotDelayOneThatFreesIt(t *testing.T) {
	const documentCount, sourceSize = 40, 16 << 10
	disk, random := newFiniteDisk(t, vfs.NewMem()), rand.New(rand.NewPCG(1, 0))
	e := openTestEngine(t, disk, 0, setShortRetry, func(options *Options) { options.LargeRunSize = documentCount * sourceSize / 2 })
	models := map[protocol.CopyID]*model{1: newModel(nil), 2: newModel(nil), 3: newModel(nil)}
	for copyID, m := range models {
		e.CreateCopy(testShard, copyID)
		e.Apply(copyID, m.appendScans(random, 0, documentCount+int(copyID), sourceSize))
		e.flushThrough(t, copyID, m.getSeqNo())
	}
	disk.setFreeSize(int64(e.store.GetSize(1)) / 2)
	var waiters []func() error
	for copyID := range protocol.CopyID(2) {
		e.Apply(copyID+1, models[copyID+1].appendScans(random, 0, 1, 0))
		waiters = append(waiters, e.startForceMerge(t, copyID+1, models[copyID+1]))
		requireErrorIs(t, waiters[copyID](), storage.ErrLacksSpace)
	}
	e.Apply(3, models[3].appendScans(random, 0, documentCount+3, 0))
	e.forceMerge(t, 3, models[3])
	e.waitUntilIdle(t)
	requireNoError(t, errors.Join(waiters[0](), waiters[1]()))
}

func TestMergeLeavesTheDiskReserve(t *testing.T) {
	const reservedSize = 4 << 20
	disk, random, m := newFiniteDisk(t, vfs.NewMem()), rand.New(rand.NewPCG(2, 0)), newModel(nil)
	e := openTestEngine(t, disk, 0, setShortRetry, func(options *Options) { options.Space = newAllocator(disk, func() int64 { return reservedSize }) })
	e.CreateCopy(testShard, 1)
	e.Apply(1, m.appendScans(random, 0, 100, 10_000))
	e.flushThrough(t, 1, m.getSeqNo())
	copySize := int64(e.store.GetSize(1))
	for i, freeSize := range []int64{reservedSize + 2*copySize, reservedSize - 1} { // Below the reserve, writes are refused anyway.
		disk.setFreeSize(reservedSize + copySize/2)
		writtenSize := disk.getCounters().writtenSize
		e.Apply(1, m.appendScans(random, i, i+1, 0))
		waitForMerge := e.startForceMerge(t, 1, m)
		requireErrorIs(t, waitForMerge(), storage.ErrLacksSpace)
		if size := disk.getCounters().writtenSize - writtenSize; size > copySize/10 {
			t.Fatalf("writtenSize=%d, expected only a flush", size)
		}
		disk.setFreeSize(freeSize)
		e.waitUntilIdle(t)
		requireNoError(t, waitForMerge())
	}
}

func TestForceMergeReportsLackOfSpaceOnlyAfterARetry(t *testing.T) {
	disk, random, m := newFiniteDisk(t, vfs.NewMem()), rand.New(rand.NewPCG(5, 0)), newModel(nil)
	e := openTestEngine(t, disk, 0, func(options *Options) { options.RetryInterval = time.Hour })
	e.CreateCopy(testShard, 1)
	e.Apply(1, m.appendScans(random, 0, 100, 10_000))
	e.flushThrough(t, 1, m.getSeqNo())
	copySize := int64(e.store.GetSize(1))
	disk.setFreeSize(copySize / 2)
	e.Apply(1, m.appendScans(random, 0, 1, 0))
	waitForMerge := e.startForceMerge(t, 1, m)
	e.flushThrough(t, 1, m.getSeqNo())
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	requireErrorIs(t, e.WaitForForceMerge(ctx, 1, m.getSeqNo()), context.DeadlineExceeded)

	disk.setFreeSize(4 * copySize)
	e.Apply(1, m.appendScans(random, 1, 2, 0))
	e.flushThrough(t, 1, m.getSeqNo()) // A commit starts the scheduler before RetryInterval has passed.
	requireNoError(t, waitForMerge())
}

func TestRepeatedForceMergeWaitsForItsOwnRetry(t *testing.T) {
	const retryInterval = 200 * time.Millisecond
	disk, random, m := newFiniteDisk(t, vfs.NewMem()), rand.New(rand.NewPCG(5, 0)), newModel(nil)
	e := openTestEngine(t, disk, 0, func(options *Options) { options.RetryInterval = retryInterval })
	e.CreateCopy(testShard, 1)
	e.Apply(1, m.appendScans(random, 0, 100, 10_000))
	e.flushThrough(t, 1, m.getSeqNo())
	disk.setFreeSize(int64(e.store.GetSize(1)) / 2)
	for attempt := range 2 {
		e.Apply(1, m.appendScans(random, attempt, attempt+1, 0))
		startTime := time.Now()
		waitForMerge := e.startForceMerge(t, 1, m)
		e.flushThrough(t, 1, m.getSeqNo())
		if err := waitForMerge(); err == nil || errors.Is(err, context.DeadlineExceeded) || time.Since(startTime) < retryInterval {
			t.Fatalf("attempt=%d: err=%v after %s, expected a lack of space after at least %s", attempt, err, time.Since(startTime), retryInterval)
		}
	}
}

func TestOverwritingSmallDocumentsDoesNotRewriteLargeOnes(t *testing.T) {
	const documentCount = 2000
	disk, random, m := newFiniteDisk(t, vfs.NewMem()), rand.New(rand.NewPCG(3, 0)), newModel(nil)
	e := openTestEngine(t, disk, 0)
	e.CreateCopy(testShard, 1)
	e.Apply(1, m.appendScans(random, documentCount, 2*documentCount, 10_000))
	e.Apply(1, m.appendScans(random, 0, documentCount, 1))
	e.flushThrough(t, 1, m.getSeqNo())
	initialSize := disk.getCounters().writtenSize
	for range 10 {
		e.Apply(1, m.appendScans(random, 0, documentCount, 1))
		e.flushThrough(t, 1, m.getSeqNo())
		e.waitUntilIdle(t)
	}
	size := disk.getCounters().writtenSize - initialSize
	if size > initialSize/10 {
		t.Errorf("writtenSize=%d, expected at most a tenth of initialSize=%d", size, initialSize)
	}
}

func TestDeletingFewLargeDocumentsReturnsTheirSpace(t *testing.T) {
	e, m := openEngineWithCopy(t, 0)
	random := rand.New(rand.NewPCG(4, 0))
	e.Apply(1, m.appendScans(random, 0, 10, 1<<20))
	e.Apply(1, m.appendScans(random, 10, 10_000, 1))
	e.flushThrough(t, 1, m.getSeqNo())
	fullSize := e.store.GetSize(1)
	e.Apply(1, m.appendScans(random, 0, 10, 0))
	e.flushThrough(t, 1, m.getSeqNo())
	waitUntil(t, "the deleted documents are removed", func() bool { return e.store.GetSize(1) < fullSize/4 })
}

func TestForceMergeErasesOrFailsAfterAFailedDeletion(t *testing.T) {
	var failureCount atomic.Int64
	e := openTestEngine(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpRemove && strings.HasSuffix(operation.Path, ".sst") && failureCount.Add(-1) >= 0 {
			return syscall.EIO
		}
		return nil
	})), 0, setShortRetry)
	m, random := newModel(nil), rand.New(rand.NewPCG(5, 0))
	e.CreateCopy(testShard, 1)
	e.Apply(1, m.appendScans(random, 0, 10, 100))
	e.flushThrough(t, 1, m.getSeqNo())

	failureCount.Store(1)
	e.Apply(1, m.appendScans(random, 0, 1, 0))
	e.forceMerge(t, 1, m)
	requireEqual(t, "table count after one error", len(listTablePaths(t, e.options.FS)), 1)

	failureCount.Store(1 << 60)
	e.Apply(1, m.appendScans(random, 1, 2, 0))
	waitForMerge := e.startForceMerge(t, 1, m)
	requireErrorIs(t, waitForMerge(), syscall.EIO)
	failureCount.Store(0)
	e.waitUntilIdle(t)
	requireNoError(t, waitForMerge())
	requireEqual(t, "table count after many errors", len(listTablePaths(t, e.options.FS)), 1)
}

func TestFlushToAFullDiskLeavesNoOpenFile(t *testing.T) {
	disk, m := newFiniteDisk(t, vfs.NewMem()), newModel(nil)
	e := openTestEngine(t, disk, 0)
	e.CreateCopy(testShard, 1)
	disk.setFreeSize(200 << 10)
	e.Apply(1, m.appendScans(rand.New(rand.NewPCG(6, 0)), 0, 100, 10_000))
	e.RequestFlush()
	waitUntil(t, "the flush is retried", func() bool { return disk.getCounters().tableCount > 1 })
	requireNoError(t, e.Close())
	requireEqual(t, "size of the closed engine's files", disk.getCounters().usedSize < 1<<10, true)
}

func TestValidationRepairsTheManifestAndTheCatalog(t *testing.T) {
	original, m := createClosedStore(t)
	for _, isDeleted := range []bool{true, false} {
		disk := original.CrashClone(vfs.CrashCloneCfg{})
		e := openTestEngine(t, disk, 0)
		e.waitUntilIdle(t)
		for _, name := range []string{"copy1.manifest", "catalog-0", "catalog-1"} {
			if path := disk.PathJoin(testDirectory, name); isDeleted {
				requireNoError(t, disk.Remove(path))
			} else {
				getFileContents(t, disk, path)[14] ^= 1
			}
		}
		requireNoError(t, e.ValidateCopy(t.Context(), 1, func(int) error { return nil }))
		requireNoError(t, e.Close())
		e = openTestEngine(t, disk, 0)
		requireEqual(t, "damage flags", e.ListCopies(), map[protocol.CopyID]bool{1: false, 2: false})
		m.checkContents(t, e, 1)
	}
}
