package wal

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"syncset/internal/core/protocol"
)

func TestMissingLogRefusesOpen(t *testing.T) {
	for _, removesDirectory := range []bool{true, false} {
		fileSystem, _ := newClosedLog(t)
		paths := listFiles(t, fileSystem, segmentSuffix)
		if removesDirectory {
			paths = []string{"/log"}
		}
		for _, path := range paths {
			if err := fileSystem.RemoveAll(path); err != nil {
				t.Fatal(err)
			}
		}
		options := newTestOptions(fileSystem)
		options.OnFailure = func(error) {}
		for range 2 {
			if _, _, err := Open(options, flushedSeqNos{1: 0}); err == nil || !strings.Contains(err.Error(), "the log is missing") {
				t.Fatalf("removesDirectory=%t: Open returned %v, expected a refusal", removesDirectory, err)
			}
		}
	}
}

func TestLogWithoutRecordsIsNotMissing(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	openFixture(t, newTestOptions(fileSystem), nil).requireClose()
	recorder := &crashRecorder{random: rand.New(rand.NewPCG(1, 0)), current: crashImage{fileSystem: fileSystem, flushed: flushedSeqNos{1: 0}}}
	for range 3 {
		log := recorder.openRecordedLog(t)
		waitUntil(t, "the empty segment is trimmed", func() bool { return log.getLogSize() == 0 })
		log.requireClose()
	}
	for index := range recorder.images {
		recorder.images[index].checkRecovery(t)
	}
}

// A write that a power loss tears can destroy all of its block.
func TestNoWriteTouchesBlockOfSyncedEntry(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	checkWrite := func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWriteAt && strings.HasSuffix(operation.Path, segmentSuffix) {
			data, start := getFileData(t, fileSystem, operation.Path), int(operation.Offset)&^(blockSize-1)
			// Filler is random, so a search for an entry's text could match it.
			if start < len(data) && len(TrimUnusedSpace(data[start:min(start+blockSize, len(data))])) > 0 {
				t.Errorf("write at offset %d of %s touches a block that has more than filler", operation.Offset, operation.Path)
			}
		}
		return nil
	}
	var entries []protocol.Entry
	for range 4 {
		log := openFixture(t, newUntrimmedOptions(errorfs.Wrap(fileSystem, errorfs.InjectorFunc(checkWrite))), nil)
		if entries != nil {
			log.requireRecovered(1, entries, false)
		}
		for count := range 20 {
			entries = append(entries, log.appendEntries(1, 1, uint64(len(entries))+1, 1+count)...)
			log.syncLog()
		}
		crashed := cloneSyncedFiles(fileSystem)
		log.requireClose()
		fileSystem = crashed
	}
}

func TestPaddingFillsEveryRemainder(t *testing.T) {
	const generation = 7
	for offset := range blockSize + 1 {
		padding := appendPadding(nil, generation, offset, 0)
		if (offset+len(padding))%blockSize != 0 || len(padding) >= reservedSize {
			t.Fatalf("offset=%d has padding of %d bytes", offset, len(padding))
		}
		if len(padding) == 0 {
			continue
		}
		header, err := verifyHeader(padding, generation, offset)
		if err != nil || header.kind != kindDrop || header.copyID != 0 || header.getRecordSize() != len(padding) || !isPayloadValid(padding, &header) {
			t.Fatalf("offset=%d has header %+v and error %v, expected a drop record for copy 0", offset, header, err)
		}
	}
}

// lossyFS models Linux after a failed fsync: the pages stay readable, but no later fsync of that file writes them.
type lossyFS struct {
	vfs.FS
	failedPath atomic.Pointer[string]
	isFailing  atomic.Bool
}

type lossyFile struct {
	vfs.File
	fileSystem *lossyFS
	path       string
}

func (l *lossyFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := l.FS.OpenReadWrite(path, category, options...)
	return lossyFile{file, l, path}, err
}

func (f lossyFile) SyncData() error {
	if f.fileSystem.isFailing.Swap(false) {
		f.fileSystem.failedPath.Store(&f.path)
		return syscall.EIO
	}
	if failedPath := f.fileSystem.failedPath.Load(); failedPath != nil && *failedPath == f.path {
		return nil
	}
	return f.File.SyncData()
}

func TestEntriesRecoveredAfterFailedSyncAreDurable(t *testing.T) {
	memory := vfs.NewCrashableMem()
	fileSystem := &lossyFS{FS: memory}
	log := openFixture(t, newTestOptions(fileSystem), nil)
	entries := log.appendEntries(1, 1, 1, 3)
	log.syncLog()
	fileSystem.isFailing.Store(true)
	entries = append(entries, log.appendEntries(1, 1, 4, 3)...)
	log.requestSync()
	if err := errors.Join(<-log.failures, log.closeLog()); !errors.Is(err, syscall.EIO) {
		t.Fatalf("the log reported %v, expected EIO", err)
	}
	openFixture(t, newTestOptions(fileSystem), nil).requireRecovered(1, entries, false)
	openFixture(t, newTestOptions(cloneSyncedFiles(memory)), nil).requireRecovered(1, entries, false)
}

// requireGapIsMetOnce replays the copy from seq_no 1, as a new copy would, and requires that the next one does not.
func (f *fixture) requireGapIsMetOnce(copyID protocol.CopyID, gapSeqNo uint64) {
	f.t.Helper()
	f.requireRead(copyID, newEntries(copyID, 1, 1, int(gapSeqNo-1)))
	if !f.isTrimmed(copyID, gapSeqNo) || !f.isTrimmed(copyID, 1) {
		f.t.Fatalf("the log still offers the entries before its gap at seq_no %d", gapSeqNo)
	}
}

func TestRepeatedEntriesBeforeGapCountAsTrimmed(t *testing.T) {
	log := openFixture(t, newUntrimmedOptions(vfs.NewMem()), nil)
	log.appendEntries(1, 1, 1, 5)
	nextSeqNo := log.appendFlushedSegments(2, 1, 2)
	log.appendEntries(1, 1, 6, 5)
	log.appendFlushedSegments(2, nextSeqNo, 2)
	oldest := log.waitForOldestSegment()
	if isRetained, err := log.retainExtent(oldest, 1); !isRetained || err != nil {
		t.Fatalf("retainExtent=%t, %v, expected true", isRetained, err)
	}
	latest := log.appendEntries(1, 1, 11, 5)
	log.syncLog()
	log.MarkFlushed(flushedSeqNos{1: 10})
	log.DropCopy(2)
	log.LimitGrowth(testSegmentSize - log.getLogSize())
	waitUntil(t, "only the active segment remains", func() bool { return log.getLogSize() == testSegmentSize })
	log.requireGapIsMetOnce(1, 6)
	log.requireRead(1, latest)
}

// The segment of the commit record has no entry of the copy, so nothing delays its removal.
func TestRepeatedEntriesKeepALaterCommitRecord(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	log := openFixture(t, newUntrimmedOptions(fileSystem), nil)
	entries := log.appendEntries(1, 1, 1, 5)
	nextSeqNo := log.appendFlushedSegments(2, 1, 2)
	log.mutex.Lock()
	log.bufferCommitRecord(1, 4)
	log.mutex.Unlock()
	log.syncLog()
	requireCommitted := func() {
		t.Helper()
		reopened := openFixture(t, newUntrimmedOptions(cloneSyncedFiles(fileSystem)), nil)
		reopened.requireRecovered(1, entries, false)
		if committed := reopened.recovered[1].Committed; committed != 4 {
			t.Fatalf("Committed=%d after a power loss, expected 4", committed)
		}
	}
	requireCommitted()
	log.appendFlushedSegments(2, nextSeqNo, 2)
	oldest := log.waitForOldestSegment()
	if isRetained, err := log.retainExtent(oldest, 1); !isRetained || err != nil {
		t.Fatalf("retainExtent=%t, %v, expected true", isRetained, err)
	}
	log.DropCopy(2)
	log.syncLog()
	log.LimitGrowth(testSegmentSize - log.getLogSize())
	waitUntil(t, "only the active segment remains", func() bool { return log.getLogSize() == testSegmentSize })
	log.requireClose()
	requireCommitted()
}

func TestEntriesBeforeCorruptEntryCountAsTrimmed(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	log := openFixture(t, newUntrimmedOptions(fileSystem), nil)
	log.appendFlushedSegments(1, 1, 1)
	flipPayloadBit(t, fileSystem, newEntries(1, 1, 21, 1)[0])
	log.requireGapIsMetOnce(1, 21)
	log.requireRead(1, newEntries(1, 1, 31, 30))
}

func TestReadableEntriesOfDamagedCopyAreKeptUntilItIsDropped(t *testing.T) {
	fileSystem, final := newClosedLog(t)
	flipPayloadBit(t, fileSystem, final[2][20])
	flushed := flushedSeqNos{1: uint64(len(final[1])), 2: 10}
	log := openFixture(t, newTestOptions(fileSystem), flushed)
	log.requireRecovered(2, final[2][10:20], true)
	flushed[1] = log.appendFlushedSegments(1, flushed[1]+1, 10) - 1
	waitUntil(t, "the log fits RetentionSize", func() bool { return log.getLogSize() <= testRetentionSize })
	log.requireClose()
	entries, err := SalvageEntries(fileSystem, "/log", 2, 10)
	if err != nil {
		t.Fatal(err)
	}
	requireEntries(t, entries, slices.Concat(final[2][10:20], final[2][25:]))

	openFixture(t, newTestOptions(fileSystem), flushed).DropCopy(2)
	waitUntil(t, "the saved records are removed", func() bool { return len(listFiles(t, fileSystem, damagedSuffix)) == 0 })
}

func TestSalvageOmitsDiscardedEntries(t *testing.T) {
	fileSystem, final := newClosedLog(t)
	entries, err := SalvageEntries(fileSystem, "/log", 1, 3)
	if err != nil {
		t.Fatal(err)
	}
	requireEntries(t, entries, final[1][3:])
}

func TestStartWithUnknownFlushedSeqNoKeepsTheEntries(t *testing.T) {
	options := newTestOptions(vfs.NewMem())
	log := openFixture(t, options, nil)
	entries := log.appendEntries(1, 1, 51, 5)
	log.requireClose()

	options.IsFlushedSeqNoUnknown = map[protocol.CopyID]bool{1: true}
	log = openFixture(t, options, flushedSeqNos{1: 0})
	log.requireRecovered(1, nil, true)
	nextSeqNo := log.appendFlushedSegments(2, 1, 10)
	waitUntil(t, "the log fits RetentionSize", func() bool { return log.getLogSize() <= testRetentionSize })
	log.requireClose()

	openFixture(t, newTestOptions(options.FS), flushedSeqNos{1: 50, 2: nextSeqNo - 1}).requireRecovered(1, entries, false)
}

func TestSavedRecordsAreRemovedWhenTheCopyReturns(t *testing.T) {
	fileSystem := vfs.NewMem()
	options := newTestOptions(fileSystem)
	log := openFixture(t, options, nil)
	entries, corrupted := log.appendEntries(1, 1, 51, 5), log.appendEntries(2, 1, 1, 5)
	log.syncLog()
	log.appendEntries(2, 1, 6, 5)
	log.requireClose()
	flipPayloadBit(t, fileSystem, corrupted[0])
	requireFileCount := func(expectedCount int) {
		t.Helper()
		if names := listFiles(t, fileSystem, damagedSuffix); len(names) != expectedCount {
			t.Fatalf("the saved records are in %v, expected %d files", names, expectedCount)
		}
	}

	options.IsFlushedSeqNoUnknown = map[protocol.CopyID]bool{1: true}
	for range 2 {
		openFixture(t, options, flushedSeqNos{1: 0, 2: 0}).requireClose()
		requireFileCount(2)
	}
	log = openFixture(t, newTestOptions(fileSystem), flushedSeqNos{1: 50, 2: 0})
	log.requireRecovered(1, entries, false)
	log.requireRecovered(2, nil, true)
	requireFileCount(1)
}
