package wal

import (
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// The read's first entries are in the oldest segment, and the others in a segment that is trimmed before the read opens it.
func TestReadFindsEntriesThatAreRepeatedWhileItRuns(t *testing.T) {
	t.Parallel()
	var log *fixture
	var delayedPath atomic.Pointer[string]
	fileSystem := vfs.NewMem()
	options := newUntrimmedOptions(errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if path := delayedPath.Load(); operation.Kind == errorfs.OpOpen && path != nil && operation.Path == *path && delayedPath.CompareAndSwap(path, nil) {
			log.LimitGrowth(testRetentionSize - log.getLogSize())
			waitUntil(t, "the segment is trimmed", func() bool { return !slices.Contains(listFiles(t, fileSystem, segmentSuffix), *path) })
		}
		return nil
	})))
	log = openFixture(t, options, nil)
	expected := log.appendEntries(1, 1, 1, 2)
	nextSeqNo := log.appendFlushedSegments(2, 1, 2)
	expected = append(expected, log.appendEntries(1, 1, 3, 2)...)
	log.appendFlushedSegments(2, nextSeqNo, 10)
	log.waitForIndexFiles()
	log.mutex.Lock()
	path := log.directory.getPath(collectExtents(log.segments, 1, 3)[0].generation, segmentSuffix)
	log.mutex.Unlock()
	delayedPath.Store(&path)
	log.requireRead(1, expected)
	if delayedPath.Load() != nil {
		t.Fatalf("the read did not open %s", path)
	}
}
