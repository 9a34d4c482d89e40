package repository

import (
	"errors"
	"fmt"
	"testing"

	"syncset/internal/testutil"
)

// takeIncompleteSnapshot uploads one of two shards. A snapshot has no result after an outage that lasted until its end.
func (f fixture) takeIncompleteSnapshot(name string, hasResult bool, tables ...string) (id string) {
	snapshot, upload := f.startSnapshot(name, 2)
	upload.PartSize = LargePartSize
	testutil.RequireNoError(f.t, uploadSource(f.t.Context(), upload, &fakeSource{tables: tables}))
	if hasResult {
		testutil.RequireNoError(f.t, f.FailSnapshot(f.t.Context(), snapshot.ID, "failure"))
	}
	return snapshot.ID
}

// takeAdoptingSnapshot is takeSnapshot with FormatLargeParts.
func (f fixture) takeAdoptingSnapshot(name string, tables ...string) (id string, readCount int) {
	snapshot, upload := f.startSnapshot(name, 1)
	upload.PartSize = LargePartSize
	source := &fakeSource{tables: tables}
	if err := errors.Join(uploadSource(f.t.Context(), upload, source), f.CompleteSnapshot(f.t.Context(), snapshot)); err != nil {
		f.t.Error(err)
	}
	return snapshot.ID, source.countReadTables()
}

func (f fixture) requireNoData() {
	f.t.Helper()
	if names, err := f.listNames(f.t.Context(), dataDirectory); len(names) > 0 || err != nil {
		f.t.Errorf("%s keeps %v with err=%v after all snapshots were deleted", dataDirectory, names, err)
	}
}

func TestSnapshotAdoptsTheIntactFilesOfFailedOnes(t *testing.T) {
	f := newFixture(t)
	tables := []string{"first", "flipped", "second", "new"}
	firstID, secondID := f.takeIncompleteSnapshot("first", false, tables[:2]...), f.takeIncompleteSnapshot("second", true, tables[:3]...)
	f.editPart(f.findFile(firstID, "flipped"), flipFirstBit)
	_, err := f.RemoveGarbage(t.Context())
	testutil.RequireNoError(t, err)
	thirdID, readCount := f.takeAdoptingSnapshot("third", tables...)
	if readCount != 2 {
		t.Errorf("readCount=%d, expected only the flipped and the new table", readCount)
	}
	f.deleteAndCleanUp(firstID)
	f.deleteAndCleanUp(secondID)
	f.requireTables(thirdID, tables...)
	f.deleteAndCleanUp(thirdID)
	f.requireNoData()
}

func TestSnapshotWithSmallPartsAdoptsNothing(t *testing.T) {
	f := newFixture(t)
	f.takeIncompleteSnapshot("failed", true, "table")
	if _, readCount := f.takeSnapshot("second", "table"); readCount != 1 {
		t.Errorf("readCount=%d, expected 1", readCount)
	}
}

// Each operation is paused before each of its accesses in turn, while the other runs to its end.
func TestDeletionNeverDamagesAConcurrentAdoption(t *testing.T) {
	for _, hasResult := range []bool{false, true} {
		for _, pausesCleanup := range []bool{false, true} {
			for accessCount, isInterrupted := 0, true; isInterrupted; accessCount++ {
				t.Run(fmt.Sprintf("hasResult=%t,pausesCleanup=%t,accessCount=%d", hasResult, pausesCleanup, accessCount), func(t *testing.T) {
					f := newFixture(t)
					failedID := f.takeIncompleteSnapshot("failed", hasResult, "shared", "old")
					var nextID string
					wrapper := &interruptedStore{store: f.store, remainingCount: accessCount}
					paused := fixture{&Repository{store: wrapper, timeouts: f.timeouts}, t}
					if pausesCleanup {
						wrapper.interrupt = func() { nextID, _ = f.takeAdoptingSnapshot("next", "shared", "new") }
						paused.deleteAndCleanUp(failedID)
					} else {
						wrapper.interrupt = func() { f.deleteAndCleanUp(failedID) }
						nextID, _ = paused.takeAdoptingSnapshot("next", "shared", "new")
					}
					if isInterrupted = wrapper.remainingCount < 0; !isInterrupted {
						return
					}
					f.requireTables(nextID, "shared", "new")
					f.deleteAndCleanUp(nextID)
					f.requireNoData()
				})
			}
		}
	}
}

func TestDeletionFromAFullBucketKeepsAdoptedFiles(t *testing.T) {
	f, bucket, _ := newBucketFixture(t)
	unfinishedID := f.takeIncompleteSnapshot("unfinished", false, "shared", "old")
	nextID, readCount := f.takeAdoptingSnapshot("next", "shared")
	bucket.SetFull(true)
	f.deleteAndCleanUp(unfinishedID)
	f.requireTables(nextID, "shared")
	if partCount := bucket.CountObjects("data/"); readCount != 0 || partCount != 3 {
		t.Errorf("readCount=%d and partCount=%d, expected 0, and the 2 parts of the complete snapshot with its adoption marker", readCount, partCount)
	}
	f.deleteAndCleanUp(nextID)
	f.requireNoData()
}
