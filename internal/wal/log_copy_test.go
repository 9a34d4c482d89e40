package wal

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"syncset/internal/core/lineage"
	"syncset/internal/core/protocol"
)

const logCopyID, logCopyShardID = 1, 101

var testLogStart = lineage.New(protocol.LineageElement{Position: protocol.Position{Term: 1, SeqNo: 1}, ID: protocol.TermID{7}}, protocol.Position{Term: 1, SeqNo: 500})

// appendToLogCopy creates a log copy with 20 entries, of which the first 15 are committed.
func (f *fixture) appendToLogCopy() []protocol.Entry {
	f.CreateLogCopy(logCopyShardID, logCopyID, testLogStart)
	entries := newEntries(logCopyID, 1, 501, 20)
	f.Append(logCopyShardID, logCopyID, entries, 515)
	f.syncLog()
	return entries
}

func TestLogCopySurvivesTrimmingErasureAndRestarts(t *testing.T) {
	t.Parallel()
	fileSystem := vfs.NewCrashableMem()
	log := openFixture(t, newTestOptions(fileSystem), nil)
	entries, nextSeqNo := log.appendToLogCopy(), uint64(1)
	for range 2 {
		nextSeqNo = log.appendFlushedSegments(2, nextSeqNo, 10)
		waitUntil(t, "the log fits RetentionSize", func() bool { return log.getLogSize() <= testRetentionSize })
		if err := log.EraseHistory(t.Context()); err != nil {
			t.Fatal(err)
		}
		fileSystem = cloneSyncedFiles(fileSystem)
		log = openFixture(t, newTestOptions(fileSystem), flushedSeqNos{2: nextSeqNo - 1})
		log.requireRecovered(logCopyID, entries[15:], false)
		log.requireRead(logCopyID, entries)
		if partial := log.recovered[logCopyID].PartialLog; partial.Start.Last != testLogStart.Last || partial.Lineage.Last != entries[14].Position ||
			!slices.Equal(partial.Lineage.Terms, testLogStart.Terms) {
			t.Fatalf("PartialLog is %+v, expected the entries from %s to %s", partial, testLogStart.Last, entries[14].Position)
		}
	}
	if copyIDs := ListLogCopies(fileSystem, "/log", logCopyShardID); !slices.Equal(copyIDs, []protocol.CopyID{logCopyID}) {
		t.Errorf("ListLogCopies returned %v, expected copy %d", copyIDs, logCopyID)
	}
}

func TestLogCopyWithALostSegmentIsDamaged(t *testing.T) {
	t.Parallel()
	for lostIndex := range 2 {
		fileSystem := vfs.NewCrashableMem()
		log := openFixture(t, newTestOptions(fileSystem), nil)
		log.appendToLogCopy()
		for seqNo := uint64(521); seqNo < 700; seqNo += 10 {
			log.Append(logCopyShardID, logCopyID, newEntries(logCopyID, 1, seqNo, 10), seqNo-1)
			log.syncLog()
		}
		log.requireClose()
		if err := fileSystem.Remove(listFiles(t, fileSystem, segmentSuffix)[lostIndex]); err != nil {
			t.Fatal(err)
		}
		for range 2 {
			log = openFixture(t, newTestOptions(fileSystem), nil)
			if recovered := log.recovered[logCopyID]; recovered == nil || !recovered.IsDamaged {
				t.Fatalf("lostIndex=%d: the log copy is recovered as %+v, expected damage", lostIndex, recovered)
			}
			log.requireClose()
		}
	}
}
