package wal

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"syncset/internal/core/protocol"
	"syncset/internal/testutil"
)

const (
	// testSegmentSize holds six batches of one block, and the end record.
	testSegmentSize   = 7 * blockSize
	testRetentionSize = 4 * testSegmentSize
	testTimeout       = 30 * time.Second
)

type flushedSeqNos = map[protocol.CopyID]uint64

// fixture is a log with its callbacks. Copy n belongs to shard 100+n.
type fixture struct {
	*Log
	t                 testing.TB
	recovered         map[protocol.CopyID]*RecoveredCopy
	batch             uint64
	synced            chan uint64
	failures          chan error
	flushRequestCount atomic.Int64
	closeLog          func() error
}

func newTestOptions(fileSystem vfs.FS) Options {
	return Options{FS: fileSystem, Directory: "/log", SegmentSize: testSegmentSize, RetentionSize: testRetentionSize}
}

func openFixture(t testing.TB, options Options, flushed flushedSeqNos) *fixture {
	t.Helper()
	f := openFixtureWithoutRange(t, options, flushed)
	if err := f.RecordSegmentRange(); err != nil && !isNoSpaceError(err) {
		t.Fatal(err)
	}
	return f
}

// openFixtureWithoutRange opens the log like a node at cluster version 2.
func openFixtureWithoutRange(t testing.TB, options Options, flushed flushedSeqNos) *fixture {
	t.Helper()
	f, err := tryOpenFixture(t, options, flushed)
	if err != nil {
		t.Fatal(err)
	}
	return f
}

func tryOpenFixture(t testing.TB, options Options, flushed flushedSeqNos) (*fixture, error) {
	f := &fixture{t: t, synced: make(chan uint64, 16), failures: make(chan error, 16)}
	options.OnSynced = func(batch uint64) { f.synced <- batch }
	options.OnFailure = func(err error) { f.failures <- err }
	options.RequestFlush = func() { f.flushRequestCount.Add(1) }
	var err error
	if f.Log, f.recovered, err = Open(options, flushed); err != nil {
		return nil, err
	}
	f.closeLog = sync.OnceValue(f.Close)
	t.Cleanup(func() { _ = f.closeLog() })
	return f, nil
}

// newEntries returns entries whose contents depend on the copy and on their position.
func newEntries(copyID protocol.CopyID, term, firstSeqNo uint64, count int) []protocol.Entry {
	entries := make([]protocol.Entry, count)
	for index := range entries {
		position := protocol.Position{Term: term, SeqNo: firstSeqNo + uint64(index)}
		entries[index] = protocol.Entry{
			Position: position, Operation: protocol.OperationCreate, Version: 1,
			Key:    protocol.NewKey("parcel", fmt.Sprint(position.SeqNo)),
			Source: bytes.Repeat(fmt.Appendf(nil, "<%d/%s>", copyID, position), 24),
		}
	}
	return entries
}

func (f *fixture) appendEntries(copyID protocol.CopyID, term, firstSeqNo uint64, count int) []protocol.Entry {
	entries := newEntries(copyID, term, firstSeqNo, count)
	f.Append(100+copyID, copyID, entries, 0)
	return entries
}

func (f *fixture) requestSync() {
	f.batch++
	f.Sync(f.batch)
}

func (f *fixture) waitForSync() {
	f.t.Helper()
	for {
		select {
		case batch := <-f.synced:
			if batch == f.batch {
				return
			}
		case err := <-f.failures:
			f.t.Fatal(err)
		case <-time.After(testTimeout):
			f.t.Fatalf("batch %d was not synced", f.batch)
		}
	}
}

func (f *fixture) syncLog() {
	f.t.Helper()
	f.requestSync()
	f.waitForSync()
}

// appendFlushedSegments fills about segmentCount segments with flushed entries of the copy, and
// returns the next seq_no.
func (f *fixture) appendFlushedSegments(copyID protocol.CopyID, nextSeqNo uint64, segmentCount int) uint64 {
	f.t.Helper()
	const entriesPerBatch, batchesPerSegment = 10, 6
	for range segmentCount * batchesPerSegment {
		f.appendEntries(copyID, 1, nextSeqNo, entriesPerBatch)
		f.syncLog()
		nextSeqNo += entriesPerBatch
		f.MarkFlushed(flushedSeqNos{copyID: nextSeqNo - 1})
	}
	return nextSeqNo
}

func (f *fixture) isTrimmed(copyID protocol.CopyID, seqNo uint64) bool {
	_, err := f.Read(copyID, seqNo, 1)
	return errors.Is(err, ErrTrimmed)
}

func (f *fixture) getLogSize() int64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.getTotalSize()
}

// waitForIndexFiles returns once every closed segment has its index file, and so has no old bytes.
func (f *fixture) waitForIndexFiles() {
	f.t.Helper()
	waitUntil(f.t, "the closed segments are indexed", func() bool {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		return !slices.ContainsFunc(f.segments, func(s *segment) bool { return !s.hasIndexFile && !s.closeTime.IsZero() })
	})
}

// waitForOldestSegment returns the oldest segment once the maintenance goroutine has indexed it.
func (f *fixture) waitForOldestSegment() *segment {
	f.t.Helper()
	f.waitForIndexFiles()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.segments[0]
}

func (f *fixture) requireClose() {
	f.t.Helper()
	if err := f.closeLog(); err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) requireRead(copyID protocol.CopyID, expected []protocol.Entry) {
	f.t.Helper()
	actual, err := f.Read(copyID, expected[0].SeqNo, 1<<30)
	if err != nil {
		f.t.Fatal(err)
	}
	requireEntries(f.t, actual, expected)
}

func (f *fixture) requireRecovered(copyID protocol.CopyID, expected []protocol.Entry, isDamaged bool) {
	f.t.Helper()
	actual := f.recovered[copyID]
	if actual == nil || actual.IsDamaged != isDamaged {
		f.t.Fatalf("copy %d: recovered=%t, expected a copy with IsDamaged=%t", copyID, actual != nil, isDamaged)
	}
	requireEntries(f.t, actual.Entries, expected)
}

func isPrefix(prefix, entries []protocol.Entry) bool {
	return len(prefix) == 0 || (len(prefix) <= len(entries) && reflect.DeepEqual(prefix, entries[:len(prefix)]))
}

func formatPositions(entries []protocol.Entry) (positions []string) {
	for index := range entries {
		positions = append(positions, entries[index].String())
	}
	return positions
}

func requireEntries(t testing.TB, actual, expected []protocol.Entry) {
	t.Helper()
	if len(actual) != len(expected) || !isPrefix(actual, expected) {
		t.Fatalf("entries are %v, expected %v", formatPositions(actual), formatPositions(expected))
	}
}

var waitUntil = testutil.WaitUntil

// listFiles returns the paths of the log's files with this suffix, oldest first.
func listFiles(t testing.TB, fileSystem vfs.FS, suffix string) (paths []string) {
	t.Helper()
	logDirectory := directory{fileSystem, "/log"}
	generations, err := logDirectory.listGenerations(suffix)
	if err != nil {
		t.Fatal(err)
	}
	for _, generation := range generations {
		paths = append(paths, logDirectory.getPath(generation, suffix))
	}
	return paths
}

func getFileData(t testing.TB, fileSystem *vfs.MemFS, path string) []byte {
	t.Helper()
	data, err := fileSystem.UnsafeGetFileDataBuffer(path)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func cloneSyncedFiles(fileSystem *vfs.MemFS) *vfs.MemFS {
	return fileSystem.CrashClone(vfs.CrashCloneCfg{})
}
