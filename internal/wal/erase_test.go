package wal

import (
	"bytes"
	"context"
	"errors"
	"io"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"syncset/internal/core/protocol"
	"syncset/internal/testutil"
)

// requireErasedCopy fails the test if any file has an entry of copy 1.
func requireErasedCopy(t *testing.T, fileSystem vfs.FS) {
	t.Helper()
	names, err := fileSystem.List("/log")
	testutil.RequireNoError(t, err)
	for _, name := range names {
		file, err := fileSystem.Open("/log/" + name)
		testutil.RequireNoError(t, err)
		if contents, err := io.ReadAll(file); err != nil || bytes.Contains(contents, []byte("<1/1:")) {
			t.Errorf("%s has an entry of the flushed copy, or the read error %v", name, err)
		}
	}
}

func TestEraseHistoryLeavesOnlyUnflushedEntries(t *testing.T) {
	fileSystem := vfs.NewMem()
	f := openFixture(t, newTestOptions(fileSystem), nil)
	nextSeqNo := f.appendFlushedSegments(1, 1, 8) // Some of them are recycled.
	unflushed := f.appendEntries(2, 1, 1, 3)
	f.syncLog()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	testutil.RequireNoError(t, f.EraseHistory(ctx))
	f.requireClose()

	requireErasedCopy(t, fileSystem)
	openFixture(t, newTestOptions(fileSystem), flushedSeqNos{1: nextSeqNo - 1}).requireRecovered(2, unflushed, false)
}

func TestEraseHistoryOnAFullDiskFailsAndZeroesTheReusedSegment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isFull atomic.Bool
		fileSystem := newFullDisk(&isFull)
		f := openFixture(t, newTestOptions(fileSystem), nil)
		flushed := flushedSeqNos{1: 0, 2: 0}
		appendFlushedBatch := func(copyID protocol.CopyID) {
			f.appendEntries(copyID, 1, flushed[copyID]+1, 10)
			f.syncLog()
			flushed[copyID] += 10
			f.MarkFlushed(flushed)
		}
		appendFlushedBatch(1)
		isFull.Store(true) // The log has one segment, and no spare.
		appendFlushedBatch(1)
		appendFlushedBatch(1)
		if err := f.EraseHistory(t.Context()); !errors.Is(err, errErasureWithoutSpace) {
			t.Fatalf("EraseHistory returned %v, expected a lack of space", err)
		}
		for !f.isTrimmed(1, flushed[1]) {
			appendFlushedBatch(2)
		}
		requireErasedCopy(t, fileSystem)

		isFull.Store(false)
		waitUntil(t, "an erasure succeeds", func() bool { return f.EraseHistory(t.Context()) == nil })
		unflushed := f.appendEntries(2, 1, flushed[2]+1, 3)
		f.syncLog()
		f.requireClose()
		openFixture(t, newTestOptions(fileSystem), flushed).requireRecovered(2, unflushed, false)
	})
}

func TestEraseHistoryReportsAFailedRemoval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var lastPath atomic.Value
		fileSystem := vfs.NewMem()
		f := openFixture(t, newTestOptions(errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind != errorfs.OpRemove || operation.Path != lastPath.Load() {
				return nil
			}
			time.Sleep(time.Second)
			return syscall.EIO
		}))), nil)
		f.appendFlushedSegments(1, 1, 1)
		synctest.Wait()
		paths := listFiles(t, fileSystem, segmentSuffix)
		lastPath.Store(paths[len(paths)-1])
		if err := f.EraseHistory(t.Context()); !errors.Is(err, syscall.EIO) {
			t.Errorf("EraseHistory returned %v, expected EIO", err)
		}
	})
}

func TestOpenRemovesAnInterruptedReplacement(t *testing.T) {
	fileSystem := vfs.NewMem()
	logDirectory, path := directory{fileSystem, "/log"}, "/log/"+temporaryName
	testutil.RequireNoError(t, errors.Join(logDirectory.createDirectory(), logDirectory.writeFile(path, []byte("deleted document"))))
	openFixture(t, newTestOptions(fileSystem), nil)
	if _, err := fileSystem.Stat(path); err == nil {
		t.Errorf("%s still exists", path)
	}
}

func TestEraseHistoryDoesNotWaitForSegmentsOfALaterCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := openFixture(t, newTestOptions(vfs.NewMem()), nil)
		var hasReturned [2]atomic.Bool
		for index := range hasReturned {
			id := uint64(index + 1)
			f.Pin(id, id, 1, time.Hour)
			f.appendFlushedSegments(id, 1, 2)
			go func() { hasReturned[index].Store(f.EraseHistory(t.Context()) == nil) }()
			time.Sleep(10 * time.Second)
		}
		for unpinnedCount := range len(hasReturned) + 1 {
			f.Unpin(uint64(unpinnedCount))
			time.Sleep(10 * time.Second)
			for index := range hasReturned {
				if actual := hasReturned[index].Load(); actual != (index < unpinnedCount) {
					t.Errorf("call %d: hasReturned=%t with unpinnedCount=%d", index, actual, unpinnedCount)
				}
			}
		}
	})
}

func TestClosedSegmentHasNoBytesOfItsEarlierGeneration(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := vfs.NewMem()
		f := openFixture(t, newTestOptions(fileSystem), nil)
		f.appendFlushedSegments(1, 1, 3)
		const entryCount = 45 // Each batch leaves almost half of its segment unused.
		for number := range uint64(20) {
			f.appendEntries(2, 1, 1+number*entryCount, entryCount)
			f.MarkFlushed(flushedSeqNos{2: (number + 1) * entryCount})
			f.syncLog()
			synctest.Wait()
		}
		f.requireClose()
		requireErasedCopy(t, fileSystem)
	})
}

func TestEraseHistoryRepeatsALogThatIsMostlyUnflushed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := vfs.NewMem()
		f := openFixture(t, newUntrimmedOptions(fileSystem), nil)
		f.appendEntries(1, 1, 1, 1)
		f.MarkFlushed(flushedSeqNos{1: 1})
		var unflushed []protocol.Entry
		for range 10 {
			unflushed = append(unflushed, f.appendEntries(2, 1, uint64(len(unflushed))+1, 70)...)
			f.syncLog()
		}
		ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
		defer cancel()
		testutil.RequireNoError(t, f.EraseHistory(ctx))
		f.requireRead(2, unflushed)
		f.requireClose()
		requireErasedCopy(t, fileSystem)
	})
}

func TestErasureDoesNotBlockTheWriterWithZeros(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var activePath atomic.Value
		var writeCount atomic.Int64
		f := openFixture(t, newTestOptions(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileWriteAt && operation.Path == activePath.Load() {
				writeCount.Add(1)
			}
			return nil
		}))), nil)
		for seqNo := uint64(1); f.active == nil || f.active.segment.getSequenceNumber() < 8; seqNo++ {
			f.appendEntries(1, 1, seqNo, 1)
			f.MarkFlushed(flushedSeqNos{1: seqNo})
			f.syncLog()
			synctest.Wait()
		}
		activePath.Store(f.directory.getPath(f.active.segment.generation, segmentSuffix))
		testutil.RequireNoError(t, f.EraseHistory(t.Context()))
		if count := writeCount.Load(); count != 1 {
			t.Errorf("the erased segment got %d writes, expected only its end record", count)
		}
	})
}
