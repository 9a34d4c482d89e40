package repository

import (
	"context"
	"errors"
	"path"
	"testing"

	"syncset/internal/testutil"
)

func TestUnreadableRecordBlocksOnlyCleanups(t *testing.T) {
	for _, suffix := range []string{startSuffix, resultSuffix} {
		healthy, ctx := newFixture(t), t.Context()
		firstID, _ := healthy.takeSnapshot("first", "shared")
		secondID, _ := healthy.takeSnapshot("second", "shared", "own")
		f := fixture{&Repository{store: unreadableFileStore{healthy.store, secondID + suffix}, timeouts: healthy.timeouts}, t}
		if snapshots, err := f.ListSnapshots(ctx, "second"); err != nil || len(snapshots) != 1 || !snapshots[0].IsCorrupt {
			t.Fatalf("listed %v with err=%v, expected one snapshot with IsCorrupt", snapshots, err)
		} else if _, err := f.FindSnapshot(ctx, secondID); err == nil {
			t.Error("FindSnapshot has turned a read error into a result")
		}
		thirdID, _ := f.takeSnapshot("third", "own")
		testutil.RequireNoError(t, f.DeleteSnapshot(ctx, firstID))
		if _, err := f.RemoveGarbage(ctx); err == nil {
			t.Error("the cleanup has ignored the unreadable record")
		}
		healthy.requireTables(secondID, "shared", "own")
		f.deleteAndCleanUp(secondID)
		f.requireTables(thirdID, "own")
	}
}

func TestRefusalOfAllReadsFailsTheListing(t *testing.T) {
	f := newFixture(t)
	f.takeSnapshot("first", "table")
	r := &Repository{store: unreadableFileStore{f.store, ""}, timeouts: f.timeouts}
	if snapshots, err := r.ListSnapshots(t.Context(), ""); err == nil {
		t.Errorf("listed %v, expected an error", snapshots)
	}
}

func (f fixture) corruptStartRecord(ctx context.Context, id string) error {
	return errors.Join(f.deleteObjects(ctx, recordDirectory, []string{id + startSuffix}), f.writeObject(ctx, path.Join(recordDirectory, id+startSuffix), []byte("corrupt")))
}

func TestSnapshotIsFoundByItsListedName(t *testing.T) {
	f := newFixture(t)
	intactID, _ := f.takeSnapshot("intact", "table")
	corruptID, _ := f.takeSnapshot("corrupt", "table")
	testutil.RequireNoError(t, f.corruptStartRecord(t.Context(), corruptID))
	for name, expectedCount := range map[string]int{"intact": 1, intactID: 0, "corrupt": 1, corruptID: 1} {
		if snapshots, err := f.ListSnapshots(t.Context(), name); err != nil || len(snapshots) != expectedCount {
			t.Errorf("name=%s lists %v with err=%v, expected %d snapshots", name, snapshots, err, expectedCount)
		}
	}
}

func TestLostManifestOfAParentFreesNoFileOfItsChild(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	parentID, _ := f.takeSnapshot("parent", "shared")
	child, upload := f.startSnapshot("child", 1)
	testutil.RequireNoError(t, uploadSource(ctx, upload, &fakeSource{tables: []string{"shared"}}))
	testutil.RequireNoError(t, f.deleteObjects(ctx, path.Join(manifestDirectory, parentID), []string{testShard.String()}))
	f.deleteAndCleanUp(parentID)
	testutil.RequireNoError(t, f.CompleteSnapshot(ctx, child))
	f.requireTables(child.ID, "shared")
}
