package wal

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestRecoveryOnRealFileSystem(t *testing.T) {
	options := Options{Directory: t.TempDir()}
	log := openFixture(t, options, nil)
	first := log.appendEntries(1, 1, 1, 5000)
	log.syncLog()
	second := log.appendEntries(2, 1, 1, 3)
	log.Append(102, 2, second[2:], 2)
	log.syncLog()
	log.requireRead(1, first[1234:])
	log.requireClose()

	log = openFixture(t, options, flushedSeqNos{1: 4000})
	log.requireRecovered(1, first[4000:], false)
	log.requireRecovered(2, second, false)
	log.requireRead(1, first)
	if actual := log.recovered[2]; actual.Shard != 102 || actual.Committed != 2 || log.recovered[1].Committed != 4000 {
		t.Fatalf("shard=%d committed=%d and %d, expected 102, 2 and 4000", actual.Shard, actual.Committed, log.recovered[1].Committed)
	}
}

func TestAppendReplacesSuffix(t *testing.T) {
	options := newTestOptions(vfs.NewMem())
	log := openFixture(t, options, nil)
	old := log.appendEntries(1, 1, 1, 20)
	log.syncLog()
	log.appendFlushedSegments(2, 1, 1)
	replacement := log.appendEntries(1, 2, 8, 2)
	log.requireRead(1, old)
	log.syncLog()
	expected := slices.Concat(old[:7], replacement)
	log.requireRead(1, expected)
	if !log.isTrimmed(1, 10) {
		t.Fatal("discarded seq_no 10 is readable")
	}
	log.requireClose()
	openFixture(t, options, nil).requireRecovered(1, expected, false)
}

func TestReadRespectsMaxBytes(t *testing.T) {
	log := openFixture(t, newTestOptions(vfs.NewMem()), nil)
	entries := log.appendEntries(1, 1, 1, 9)
	log.syncLog()
	for maxBytes, expectedCount := range map[int]int{0: 1, 1: 1, 3 * entries[0].GetSize(): 3} {
		actual, err := log.Read(1, 2, maxBytes)
		if err != nil {
			t.Fatal(err)
		}
		requireEntries(t, actual, entries[1:1+expectedCount])
	}
}

func TestEntryLargerThanSegment(t *testing.T) {
	options := newTestOptions(vfs.NewMem())
	log := openFixture(t, options, nil)
	entries := newEntries(1, 1, 1, 3)
	entries[1].Source = bytes.Repeat([]byte("x"), 3*maxWriteSize+1)
	log.Append(101, 1, entries, 0)
	log.syncLog()
	log.requireRead(1, entries)
	log.requireClose()
	openFixture(t, options, nil).requireRecovered(1, entries, false)
}

func TestDroppedCopyIsNotRecovered(t *testing.T) {
	options := newTestOptions(vfs.NewMem())
	log := openFixture(t, options, nil)
	log.appendEntries(1, 1, 1, 5)
	log.appendEntries(2, 1, 1, 5)
	log.DropCopy(1)
	log.DropCopy(2)
	expected := log.appendEntries(2, 2, 51, 2)
	log.requireClose()
	log = openFixture(t, options, flushedSeqNos{2: 50})
	log.requireRecovered(2, expected, false)
	if log.recovered[1] != nil || !log.isTrimmed(1, 1) || !log.isTrimmed(2, 1) {
		t.Fatal("dropped entries were recovered")
	}
}

func TestRetentionBySizeAndPin(t *testing.T) {
	log := openFixture(t, newTestOptions(vfs.NewMem()), nil)
	log.Pin(7, 1, 1, time.Hour)
	nextSeqNo := log.appendFlushedSegments(1, 1, 8)
	log.requireRead(1, newEntries(1, 1, 1, int(nextSeqNo-1)))
	log.Pin(7, 1, 1, 10*time.Millisecond)
	waitUntil(t, "the log fits RetentionSize", func() bool { return log.getLogSize() <= testRetentionSize })
	if !log.isTrimmed(1, 1) || log.isTrimmed(1, nextSeqNo-100) {
		t.Fatal("expected only the oldest entries to be trimmed")
	}

	log.Pin(7, 1, nextSeqNo, time.Hour)
	endSeqNo := log.appendFlushedSegments(1, nextSeqNo, 30)
	log.requireRead(1, newEntries(1, 1, nextSeqNo, int(endSeqNo-nextSeqNo)))
}

func TestLackOfSpaceOverridesRetentionAndPins(t *testing.T) {
	log := openFixture(t, newUntrimmedOptions(vfs.NewMem()), nil)
	log.Pin(7, 1, 1, time.Hour)
	nextSeqNo := log.appendFlushedSegments(1, 1, 8)
	if size := log.LimitGrowth(-3 * testSegmentSize); size != 7*testSegmentSize {
		t.Fatalf("trimmableSize=%d, expected %d", size, 7*testSegmentSize)
	}
	waitUntil(t, "three segments are trimmed", func() bool { return log.getLogSize() == 5*testSegmentSize })
	log.requireRead(1, newEntries(1, 1, nextSeqNo-250, 250))
}

func TestRetentionByAge(t *testing.T) {
	options := newTestOptions(vfs.NewMem())
	options.RetentionSize, options.RetentionAge = 1<<30, 20*time.Millisecond
	log := openFixture(t, options, nil)
	log.appendFlushedSegments(1, 1, 3)
	waitUntil(t, "only the active segment remains", func() bool { return log.getLogSize() == testSegmentSize })
}

func TestDropReleasesLeadingSegments(t *testing.T) {
	log := openFixture(t, newUntrimmedOptions(vfs.NewMem()), nil)
	log.appendFlushedSegments(1, 1, 8)
	kept := log.appendEntries(2, 1, 1, 3)
	log.syncLog()
	log.DropCopy(1)
	waitUntil(t, "only the active segment remains", func() bool { return log.getLogSize() == testSegmentSize })
	log.requireRead(2, kept)
}

func TestStalledCopyNeitherPinsLogNorLosesTail(t *testing.T) {
	t.Parallel()
	fileSystem := vfs.NewCrashableMem()
	log := openFixture(t, newTestOptions(fileSystem), nil)
	tail := log.appendEntries(1, 1, 1, 10)
	nextSeqNo := uint64(1)
	for range 2 {
		nextSeqNo = log.appendFlushedSegments(2, nextSeqNo, 10)
		waitUntil(t, "the log fits RetentionSize", func() bool { return log.getLogSize() <= testRetentionSize })
	}
	if log.flushRequestCount.Load() == 0 {
		t.Fatal("RequestFlush was not called")
	}
	log.requireRead(1, tail)
	openFixture(t, newTestOptions(cloneSyncedFiles(fileSystem)), flushedSeqNos{2: nextSeqNo - 1}).requireRecovered(1, tail, false)
}

func TestIdleLogUsesOneSmallSegment(t *testing.T) {
	fileSystem := vfs.NewMem()
	log := openFixture(t, Options{FS: fileSystem, Directory: "/log"}, nil)
	log.appendEntries(1, 1, 1, 60)
	log.syncLog()
	log.requireClose()
	if paths := listFiles(t, fileSystem, segmentSuffix); len(paths) != 1 || len(getFileData(t, fileSystem, paths[0])) != initialSegmentSize {
		t.Fatalf("segments are %v, expected one of %d bytes", paths, initialSegmentSize)
	}
}

func TestFailedSyncIsReportedAndNotRetried(t *testing.T) {
	var isFailing atomic.Bool
	var failedSyncCount atomic.Int64
	log := openFixture(t, newTestOptions(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFailing.Load() && operation.Kind == errorfs.OpFileSyncData {
			failedSyncCount.Add(1)
			return syscall.EIO
		}
		return nil
	}))), nil)
	log.appendEntries(1, 1, 1, 1)
	log.syncLog()
	isFailing.Store(true)
	log.appendEntries(1, 1, 2, 1)
	log.requestSync()
	if err := <-log.failures; !errors.Is(err, syscall.EIO) {
		t.Fatalf("OnFailure received %v, expected EIO", err)
	}
	log.requestSync()
	if err := log.closeLog(); !errors.Is(err, syscall.EIO) || failedSyncCount.Load() != 1 || len(log.synced) != 0 {
		t.Fatalf("Close=%v after %d failed syncs and %d OnSynced calls, expected EIO, 1 and 0", err, failedSyncCount.Load(), len(log.synced))
	}
}

// newFullDisk returns a file system on which writes that grow a file fail while isFull is set.
func newFullDisk(isFull *atomic.Bool) vfs.FS {
	memory := vfs.NewMem()
	return errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFull.Load() && operation.Kind == errorfs.OpFileWriteAt {
			if info, err := memory.Stat(operation.Path); err == nil && operation.Offset >= info.Size() {
				return syscall.ENOSPC
			}
		}
		return nil
	}))
}

func TestFullDiskRecyclesRetainedSegments(t *testing.T) {
	var isFull atomic.Bool
	options := newTestOptions(newFullDisk(&isFull))
	options.RetentionSize = 1 << 30
	log := openFixture(t, options, nil)
	nextSeqNo := log.appendFlushedSegments(1, 1, 4)
	isFull.Store(true)
	nextSeqNo = log.appendFlushedSegments(1, nextSeqNo, 20)
	log.requireRead(1, newEntries(1, 1, nextSeqNo-10, 10))
}

func TestFullDiskDelaysSyncUntilSpaceIsFree(t *testing.T) {
	var isFull atomic.Bool
	isFull.Store(true)
	log := openFixture(t, newTestOptions(newFullDisk(&isFull)), nil)
	entries := log.appendEntries(1, 1, 1, 2)
	log.requestSync()
	isDiskFull := func() bool {
		log.mutex.Lock()
		defer log.mutex.Unlock()
		return log.lacksSpace()
	}
	waitUntil(t, "the log finds the disk full", isDiskFull)
	if len(log.synced) != 0 || log.GetPendingSyncDuration() == 0 {
		t.Fatal("expected a pending batch")
	}
	isFull.Store(false)
	log.waitForSync()
	log.requireRead(1, entries)
	if isDiskFull() || log.GetPendingSyncDuration() != 0 {
		t.Fatal("expected free space and no pending batch")
	}
}

func TestCloseReturnsOnFullDisk(t *testing.T) {
	var isFull atomic.Bool
	isFull.Store(true)
	log := openFixture(t, newTestOptions(newFullDisk(&isFull)), nil)
	log.appendEntries(1, 1, 1, 2)
	if err := log.closeLog(); !errors.Is(err, errClosedWithoutSpace) {
		t.Fatalf("Close=%v, expected %v", err, errClosedWithoutSpace)
	}
}

func TestOpenRejectsInvalidOptions(t *testing.T) {
	for _, options := range []Options{{SegmentSize: 1}, {SegmentSize: 1 << 31}, {RetentionSize: -1}, {RetentionAge: -1}} {
		options.FS = vfs.NewMem()
		if _, _, err := Open(options, nil); err == nil || !strings.HasPrefix(err.Error(), "log ") {
			t.Errorf("Open(%+v)=%v, expected a validation error", options, err)
		}
	}
}

func TestLargeRecordsAreBufferedSeparately(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	f := openFixture(t, newUntrimmedOptions(fileSystem), nil)
	entries := newEntries(1, 1, 1, 5)
	for i := range entries {
		if i%2 == 0 {
			entries[i].Source = make([]byte, fullBufferSize)
		}
		f.Append(101, 1, entries[i:i+1], 0)
	}
	f.mutex.Lock()
	capacity := cap(f.pending)
	f.mutex.Unlock()
	if capacity >= 2*fullBufferSize {
		t.Errorf("the last buffer has capacity=%d, expected space for one large record", capacity)
	}
	f.syncLog()
	f.requireRead(1, entries)
	openFixture(t, newUntrimmedOptions(cloneSyncedFiles(fileSystem)), flushedSeqNos{1: 0}).requireRecovered(1, entries, false)
}
