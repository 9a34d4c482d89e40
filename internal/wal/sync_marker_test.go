package wal

import (
	"bytes"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"syncset/internal/testutil"
)

const testMarkerPath = "/log" + markerSuffix

func TestDefectInLastSyncedBatchIsDamage(t *testing.T) {
	original, flushed := newCrashedLog(t, 2)
	path := listFiles(t, original, segmentSuffix)[1]
	sourceOffset := bytes.Index(getFileData(t, original, path), newEntries(3, 1, 1, 1)[0].Source)
	batchOffset := sourceOffset &^ (blockSize - 1)
	for name, applyFault := range map[string]func(*vfs.MemFS){
		"payload": func(fileSystem *vfs.MemFS) { flipBit(t, fileSystem, path, sourceOffset) },
		"header":  func(fileSystem *vfs.MemFS) { flipBit(t, fileSystem, path, batchOffset+batchHeaderSize) },
		"zeros":   func(fileSystem *vfs.MemFS) { clear(getFileData(t, fileSystem, path)[batchOffset:]) },
		"truncation": func(fileSystem *vfs.MemFS) {
			testutil.RequireNoError(t, directory{fileSystem, "/log"}.writeFile(path, slices.Clone(getFileData(t, fileSystem, path)[:batchOffset-blockSize/2])))
		},
		"truncation and lost marker": func(fileSystem *vfs.MemFS) {
			testutil.RequireNoError(t, directory{fileSystem, "/log"}.writeFile(path, slices.Clone(getFileData(t, fileSystem, path)[:batchOffset])))
			testutil.RequireNoError(t, fileSystem.Remove(testMarkerPath))
		},
		"zeros and lost marker": func(fileSystem *vfs.MemFS) {
			clear(getFileData(t, fileSystem, path)[batchOffset:])
			testutil.RequireNoError(t, fileSystem.Remove(testMarkerPath))
		},
		"zeroed block and zeroed marker": func(fileSystem *vfs.MemFS) {
			clear(getFileData(t, fileSystem, path)[batchOffset:][:blockSize])
			clear(getFileData(t, fileSystem, testMarkerPath))
		},
		"payload and first slot": func(fileSystem *vfs.MemFS) {
			flipBit(t, fileSystem, path, sourceOffset)
			flipBit(t, fileSystem, testMarkerPath, 5)
		},
		"payload and second slot": func(fileSystem *vfs.MemFS) {
			flipBit(t, fileSystem, path, sourceOffset)
			flipBit(t, fileSystem, testMarkerPath, blockSize+5)
		},
		"payload and lost marker": func(fileSystem *vfs.MemFS) {
			flipBit(t, fileSystem, path, sourceOffset)
			testutil.RequireNoError(t, fileSystem.Remove(testMarkerPath))
		},
	} {
		t.Run(name, func(t *testing.T) {
			fileSystem := cloneSyncedFiles(original)
			applyFault(fileSystem)
			options := newTestOptions(fileSystem)
			options.ExpectsSyncMarker = true
			for range 2 {
				log := openFixture(t, options, flushed)
				log.requireRecovered(3, nil, true)
				log.requireClose()
			}
		})
	}
}

func TestLostMarkerAloneIsNoDamage(t *testing.T) {
	fileSystem, flushed := newCrashedLog(t, 2)
	testutil.RequireNoError(t, fileSystem.Remove(testMarkerPath))
	options := newTestOptions(fileSystem)
	options.ExpectsSyncMarker = true
	openFixture(t, options, flushed).requireRecovered(3, newEntries(3, 1, 1, 1), false)
}

// The log is damaged if it has lost a segment, or if neither the marker nor the range file shows that it has not.
func TestMarkerAndRangeFileReplaceEachOther(t *testing.T) {
	original, flushed := newCrashedLog(t, 2)
	for _, faultyPaths := range [][]string{{"/log.range"}, {testMarkerPath}, {"/log.range", testMarkerPath}} {
		for _, isRemoved := range []bool{false, true} {
			for _, isSegmentLost := range []bool{false, true} {
				t.Logf("faultyPaths=%v isRemoved=%t isSegmentLost=%t", faultyPaths, isRemoved, isSegmentLost)
				fileSystem, expected := cloneSyncedFiles(original), newEntries(3, 1, 1, 1)
				for _, path := range faultyPaths {
					clear(getFileData(t, fileSystem, path))
					if isRemoved {
						testutil.RequireNoError(t, fileSystem.Remove(path))
					}
				}
				if isSegmentLost {
					testutil.RequireNoError(t, fileSystem.Remove(listFiles(t, fileSystem, segmentSuffix)[1]))
					expected = nil
				}
				options := newTestOptions(fileSystem)
				options.ExpectsSegmentRange = true
				for range 2 {
					log := openFixture(t, options, flushed)
					log.requireRecovered(3, expected, isSegmentLost || len(faultyPaths) == 2)
					log.requireClose()
				}
			}
		}
	}
}

func TestLostSegmentWithoutRangeFileIsDamageExceptAfterRollback(t *testing.T) {
	original := vfs.NewCrashableMem()
	log := openFixtureWithoutRange(t, newUntrimmedOptions(original), nil)
	flushed := flushedSeqNos{1: log.appendFlushedSegments(1, 1, 2) - 1, 2: 0}
	entries := log.appendEntries(2, 1, 1, 1)
	log.syncLog()
	paths := listFiles(t, original, segmentSuffix)

	damaged := cloneSyncedFiles(original)
	testutil.RequireNoError(t, damaged.Remove(paths[2]))
	openFixtureWithoutRange(t, newTestOptions(damaged), flushed).requireRecovered(2, nil, true)

	// An earlier release removes the obsolete files when it starts, and trims without updating the marker.
	rolledBack := cloneSyncedFiles(original)
	log.requireClose()
	testutil.RequireNoError(t, directory{rolledBack, "/log"}.removeObsoleteFiles(log.segments))
	testutil.RequireNoError(t, rolledBack.Remove(paths[0]))
	openFixtureWithoutRange(t, newTestOptions(rolledBack), flushed).requireRecovered(2, entries, false)
}

func TestIdleLogRecordsTheCommittedSeqNo(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	log := openFixture(t, newTestOptions(fileSystem), nil)
	entries := log.appendEntries(1, 1, 1, 5)
	log.syncLog()
	log.MarkCommitted(1, 4)
	waitUntil(t, "seq_no 4 is committed after a power loss", func() bool {
		reopened := openFixture(t, newTestOptions(cloneSyncedFiles(fileSystem)), nil)
		defer reopened.requireClose()
		reopened.requireRecovered(1, entries, false)
		return reopened.recovered[1].Committed == 4 && reopened.recovered[1].Shard == 101
	})
}

func TestLostSegmentDamagesACopyThatTheEngineLacks(t *testing.T) {
	fileSystem, flushed := newCrashedLog(t, 2)
	delete(flushed, 3)
	testutil.RequireNoError(t, fileSystem.Remove(listFiles(t, fileSystem, segmentSuffix)[1]))
	options := newTestOptions(fileSystem)
	options.AssignedCopies = map[uint64]uint64{3: 103}
	openFixture(t, options, flushed).requireRecovered(3, nil, true)
}
