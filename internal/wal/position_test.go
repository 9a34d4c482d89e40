package wal

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func recoverPosition(t *testing.T, fileSystem vfs.FS) (position uint64, isKnown bool) {
	options := newTestOptions(fileSystem)
	options.SavePosition = func(recovered uint64, isComplete bool) error {
		position, isKnown = recovered, isComplete
		return nil
	}
	openFixture(t, options, nil).requireClose()
	return position, isKnown
}

// The batches fill several segments, so the images include full ones.
func TestRecoveredPositionSeparatesAPowerLossFromAnOldImage(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	f := openFixture(t, newTestOptions(fileSystem), nil)
	var previousPosition uint64
	for seqNo := uint64(1); seqNo <= 20; seqNo++ {
		f.appendEntries(1, 1, seqNo, 1)
		f.syncLog()
		synced := f.GetSyncedPosition()
		position, isKnown := recoverPosition(t, cloneSyncedFiles(fileSystem))
		if !isKnown || position < synced || previousPosition >= synced {
			t.Fatalf("batch %d has synced=%x, position=%x and isKnown=%t, and the previous image position=%x", seqNo, synced, position, isKnown, previousPosition)
		}
		previousPosition = position
	}
	f.requireClose()
	for range 2 {
		if position, isKnown := recoverPosition(t, fileSystem); !isKnown || position < f.GetSyncedPosition() {
			t.Fatalf("position=%x isKnown=%t after a restart, expected at least %x", position, isKnown, f.GetSyncedPosition())
		}
	}
}

func TestAdvancedPositionIsDurableAndChangesNoCopy(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	f := openFixture(t, newTestOptions(fileSystem), nil)
	entries := f.appendEntries(1, 1, 1, 3)
	f.syncLog()
	previous := f.GetSyncedPosition()
	f.AdvancePosition()
	f.syncLog()
	if position, isKnown := recoverPosition(t, cloneSyncedFiles(fileSystem)); !isKnown || position <= previous || position != f.GetSyncedPosition() {
		t.Errorf("position=%x isKnown=%t, expected %x, which must exceed %x", position, isKnown, f.GetSyncedPosition(), previous)
	}
	reopened := openFixture(t, newTestOptions(cloneSyncedFiles(fileSystem)), nil)
	if reopened.requireRecovered(1, entries, false); len(reopened.recovered) != 1 {
		t.Errorf("recovered=%v, expected only copy 1", reopened.recovered)
	}
}

func TestLogWithoutItsNewestSegmentHasNoPosition(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	f := openFixture(t, newTestOptions(fileSystem), nil)
	for seqNo := uint64(1); seqNo <= 8; seqNo++ {
		f.appendEntries(1, 1, seqNo, 1)
		f.syncLog()
	}
	f.requireClose()
	if err := f.directory.removeSegment(f.segments[len(f.segments)-1].generation); err != nil {
		t.Fatal(err)
	}
	if position, isKnown := recoverPosition(t, fileSystem); isKnown {
		t.Errorf("position=%x, expected an unknown one", position)
	}
}
