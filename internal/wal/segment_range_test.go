package wal

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"syncset/internal/testutil"
)

// newCrashedLog returns a log after a power loss. Copy 1 has flushed entries in each of its segments, copy 2 an
// unflushed entry in the first, and copy 3 one in the last.
func newCrashedLog(t *testing.T, segmentCount int) (*vfs.MemFS, flushedSeqNos) {
	fileSystem := vfs.NewCrashableMem()
	options := newTestOptions(fileSystem)
	options.RetentionSize = 1 << 30
	log := openFixture(t, options, nil)
	log.appendEntries(2, 1, 1, 1)
	nextSeqNo := log.appendFlushedSegments(1, 1, segmentCount-1)
	for index := range uint64(4) { // Half a segment makes the log prepare the spare.
		log.appendEntries(1, 1, nextSeqNo+index, 1)
		log.syncLog()
	}
	log.appendEntries(3, 1, 1, 1)
	log.syncLog()
	waitUntil(t, "the spare segment exists", func() bool {
		log.mutex.Lock()
		defer log.mutex.Unlock()
		return log.spare != nil
	})
	return cloneSyncedFiles(fileSystem), flushedSeqNos{1: nextSeqNo + 3, 2: 0, 3: 0}
}

func TestLostOldestOrNewestSegmentsDamageCopies(t *testing.T) {
	for _, test := range []struct {
		name         string
		segmentCount int
		// lostIndexes count the files, of which the last is the empty spare.
		lostIndexes []int
		damagedID   uint64
	}{
		{"newest and spare", 4, []int{3, 4}, 3},
		{"newest two", 4, []int{2, 3}, 3},
		{"only", 1, []int{0}, 3},
		{"oldest", 4, []int{0}, 2},
	} {
		t.Run(test.name, func(t *testing.T) {
			fileSystem, flushed := newCrashedLog(t, test.segmentCount)
			paths := listFiles(t, fileSystem, segmentSuffix)
			for _, index := range test.lostIndexes {
				testutil.RequireNoError(t, fileSystem.Remove(paths[index]))
			}
			for range 2 { // The damage outlasts the range that revealed it.
				log := openFixture(t, newTestOptions(fileSystem), flushed)
				log.requireRecovered(test.damagedID, nil, true)
				log.requireClose()
			}
		})
	}
}

func TestLostSpareOrRangeFileDamagesNothing(t *testing.T) {
	for name, applyFault := range map[string]func(*vfs.MemFS) error{
		"lost spare": func(fileSystem *vfs.MemFS) error {
			return fileSystem.Remove(listFiles(t, fileSystem, segmentSuffix)[4])
		},
		"lost range file":    func(fileSystem *vfs.MemFS) error { return fileSystem.Remove("/log.range") },
		"corrupt range file": func(fileSystem *vfs.MemFS) error { getFileData(t, fileSystem, "/log.range")[14] ^= 1; return nil },
	} {
		t.Run(name, func(t *testing.T) {
			fileSystem, flushed := newCrashedLog(t, 4)
			testutil.RequireNoError(t, applyFault(fileSystem))
			openFixture(t, newTestOptions(fileSystem), flushed).requireRecovered(3, newEntries(3, 1, 1, 1), false)
		})
	}
}

func TestRestartsWithoutEntriesDamageNothing(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	openFixture(t, newTestOptions(fileSystem), nil)
	for startCount := range 6 {
		fileSystem = cloneSyncedFiles(fileSystem)
		log := openFixture(t, newTestOptions(fileSystem), flushedSeqNos{1: 5})
		if recovered := log.recovered[1]; recovered != nil && recovered.IsDamaged {
			t.Fatalf("startCount=%d: copy 1 is damaged", startCount)
		}
		switch startCount % 3 { // Every third run ends in a power loss right after its start.
		case 1:
			log.requireClose()
		case 2:
			testutil.RequireNoError(t, log.EraseHistory(t.Context()))
		}
	}
}
