package repository

import (
	"context"
	"errors"
	"fmt"
	"path"
	"strings"
	"sync/atomic"
	"testing"

	"syncset/internal/testutil"
)

// takeWideSnapshot gives each shard the same table.
func (f fixture) takeWideSnapshot(name string, shardCount uint32, table string) (id string) {
	snapshot, upload := f.startSnapshot(name, shardCount)
	for upload.Shard.Number = 0; upload.Shard.Number < shardCount; upload.Shard.Number++ {
		testutil.RequireNoError(f.t, uploadSource(f.t.Context(), upload, &fakeSource{tables: []string{table}}))
	}
	testutil.RequireNoError(f.t, f.CompleteSnapshot(f.t.Context(), snapshot))
	return snapshot.ID
}

// limitedStore ends a cleanup's context once it has listed the directories of remainingCount shards.
type limitedStore struct {
	store
	remainingCount atomic.Int32
	cancel         context.CancelFunc
}

func (s *limitedStore) listObjects(ctx context.Context, directory, prefix string, visit func(string, objectInfo)) error {
	if strings.HasPrefix(directory, dataDirectory+"/") && s.remainingCount.Add(-1) < 0 {
		s.cancel()
	}
	return s.store.listObjects(ctx, directory, prefix, visit)
}

func TestInterruptedCleanupsContinueEachOther(t *testing.T) {
	const shardCount, shardsPerCall = 4 * maxConcurrentRequests, maxConcurrentRequests + 1
	f, bucket, _ := newBucketFixture(t)
	firstID, secondID := f.takeWideSnapshot("first", shardCount, "first"), f.takeWideSnapshot("second", shardCount, "second")
	keptID := f.takeWideSnapshot("kept", shardCount, "kept")
	testutil.RequireNoError(t, f.DeleteSnapshot(t.Context(), firstID))
	for callCount := 1; ; callCount++ {
		if callCount == 3 { // The first sweep has passed half of the shards.
			testutil.RequireNoError(t, f.DeleteSnapshot(t.Context(), secondID))
		}
		ctx, cancel := context.WithCancel(t.Context())
		limited := &limitedStore{store: f.store, cancel: cancel}
		limited.remainingCount.Store(shardsPerCall)
		_, err := (&Repository{store: limited, timeouts: f.timeouts}).RemoveGarbage(ctx)
		cancel()
		if err == nil {
			break
		} else if !errors.Is(err, context.Canceled) || callCount == 8 {
			t.Fatalf("call %d has err=%v, expected two sweeps to end within 8", callCount, err)
		}
	}
	if objectCount, keptCount := bucket.CountObjects(""), bucket.CountObjects(keptID); objectCount != keptCount+2 || keptCount != 3*shardCount+3 {
		t.Errorf("objectCount=%d and keptCount=%d, expected all of the kept snapshot and two deletion markers", objectCount, keptCount)
	}
}

func TestCleanupKeepsFilesOfRunningSnapshotsAndOfFailedOnesUntilTheirDeletion(t *testing.T) {
	f, bucket, _ := newBucketFixture(t)
	failed, failedUpload := f.startSnapshot("failed", 2)
	running, runningUpload := f.startSnapshot("running", 2)
	source := &fakeSource{tables: []string{"table"}}
	testutil.RequireNoError(t, errors.Join(uploadSource(t.Context(), failedUpload, source), uploadSource(t.Context(), runningUpload, source), f.FailSnapshot(t.Context(), failed.ID, "failure")))
	_, err := f.RemoveGarbage(t.Context())
	testutil.RequireNoError(t, err)
	f.requireTables(failed.ID, "table")
	f.deleteAndCleanUp(failed.ID)
	if partCount := bucket.CountObjects(path.Join(testShard.getDirectory(), failed.ID)); partCount != 0 {
		t.Errorf("the deleted snapshot keeps %d parts", partCount)
	}
	f.requireTables(running.ID, "table")
}

func TestCleanupKeepsTheReplacementOfABadFile(t *testing.T) {
	f := newFixture(t)
	firstID, _ := f.takeSnapshot("first", "table")
	f.editPart(f.findFile(firstID, "table"), func(content []byte) []byte { return content[1:] })
	secondID, _ := f.takeSnapshot("second", "table")
	f.deleteAndCleanUp(secondID)
	testutil.RequireNoError(t, f.CheckShards(t.Context(), firstID, []Shard{testShard}))
	f.deleteAndCleanUp(firstID)
	f.requireNoData()
}

// Two cleanups that each kept one replacement could delete both.
func TestCleanupKeepsEveryReplacementOfABadFile(t *testing.T) {
	f := newFixture(t)
	firstID, _ := f.takeSnapshot("first", "table")
	bad := f.findFile(firstID, "table")
	f.editPart(bad, func(content []byte) []byte { return content[1:] })
	var replacements []File
	for _, name := range []string{"second", "third"} {
		id, _ := f.takeSnapshot(name, "table")
		replacements = append(replacements, f.findFile(id, "table"))
		f.deleteAndCleanUp(id)
	}
	objects, err := f.listDirectory(t.Context(), testShard.getDirectory(), "")
	testutil.RequireNoError(t, err)
	if replacements[0] == replacements[1] || !replacements[0].isReusable(objects) || !replacements[1].isReusable(objects) {
		t.Errorf("objects=%v, expected both of the replacements %v", objects, replacements)
	}
}

func TestCorruptManifestKeepsOnlyItsShardFromACleanup(t *testing.T) {
	f, bucket, _ := newBucketFixture(t)
	deletedID, keptID := f.takeWideSnapshot("deleted", 2, "old"), f.takeWideSnapshot("kept", 2, "new")
	testutil.RequireNoError(t, errors.Join(f.deleteObjects(t.Context(), path.Join(manifestDirectory, keptID), []string{testShard.String()}), f.DeleteSnapshot(t.Context(), deletedID)))
	_, err := f.RemoveGarbage(t.Context())
	if counts := fmt.Sprint(bucket.CountObjects("data/UUID-0/"), bucket.CountObjects("data/UUID-1/")); !errors.Is(err, ErrCorrupt) || counts != "4 2" {
		t.Errorf("the shards keep %s parts with err=%v, expected 4 2 and ErrCorrupt", counts, err)
	}
}

func TestDeletionFromABucketThatRefusesEveryWrite(t *testing.T) {
	f, bucket, _ := newBucketFixture(t)
	firstID, _ := f.takeSnapshot("first", "shared", "old")
	secondID, _ := f.takeSnapshot("second", "shared")
	unfinished, upload := f.startSnapshot("unfinished", 2)
	testutil.RequireNoError(t, uploadSource(t.Context(), upload, &fakeSource{tables: []string{"shared", "new"}}))
	bucket.SetFull(true)
	f.deleteAndCleanUp(unfinished.ID)
	f.deleteAndCleanUp(firstID)
	snapshots, err := f.ListSnapshots(t.Context(), "")
	if partCount := bucket.CountObjects("data/"); err != nil || len(snapshots) != 1 || partCount != 2 {
		t.Fatalf("listed %d snapshots with err=%v and partCount=%d, expected 1 with its 2 parts", len(snapshots), err, partCount)
	}
	f.requireTables(secondID, "shared")
	bucket.SetFull(false)
	f.deleteAndCleanUp(secondID)
	if objectCount, markerCount := bucket.CountObjects(""), bucket.CountObjects(deletedSuffix); objectCount != 2 || markerCount != 2 {
		t.Errorf("objectCount=%d and markerCount=%d, expected only the markers of the two complete snapshots", objectCount, markerCount)
	}
}

// emptyListingStore returns no objects for the listing of recordDirectory at which remainingCount reaches zero.
type emptyListingStore struct {
	store
	remainingCount atomic.Int32
}

func (s *emptyListingStore) listObjects(ctx context.Context, directory, prefix string, visit func(string, objectInfo)) error {
	if directory == recordDirectory && s.remainingCount.Add(-1) == 0 {
		return nil
	}
	return s.store.listObjects(ctx, directory, prefix, visit)
}

func TestOneEmptyListingFreesNoInheritedFile(t *testing.T) {
	for listingNumber := int32(1); ; listingNumber++ {
		f, _, _ := newBucketFixture(t)
		parentID, _ := f.takeSnapshot("parent", "table")
		childID, _ := f.takeSnapshot("child", "table")
		testutil.RequireNoError(t, f.DeleteSnapshot(t.Context(), parentID))
		faulty := &emptyListingStore{store: f.store}
		faulty.remainingCount.Store(listingNumber)
		_, err := (&Repository{store: faulty, timeouts: f.timeouts}).RemoveGarbage(t.Context())
		testutil.RequireNoError(t, err)
		f.requireTables(childID, "table")
		if faulty.remainingCount.Load() > 0 {
			return
		}
	}
}
