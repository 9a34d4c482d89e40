package cluster

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"syncset/internal/core/protocol"
)

// snapshotFixture has the repositories "backups" and "alias", and the indices "scans" and "depots".
type snapshotFixture struct {
	t     *testing.T
	state *State
}

func newSnapshotFixture(t *testing.T) *snapshotFixture {
	return &snapshotFixture{t, BuildState(&protocol.StateDelta{
		ClusterId: "cluster", Version: 1, ClusterVersion: Version3, Repositories: []*protocol.Repository{{Name: "backups"}, {Name: "alias"}},
		Indices: []*protocol.Index{{Name: "scans", Uuid: "scans"}, {Name: "depots", Uuid: "depots"}},
	})}
}

// requireResult also checks that the base state is unchanged, and that the delta leads to the new state.
func (f *snapshotFixture) requireResult(expected protocol.AdminError, request *protocol.AdminRequest) {
	f.t.Helper()
	base := proto.CloneOf(f.state.BuildSnapshot())
	next, delta, results := Apply(f.state, &protocol.Command{Changes: []*protocol.Change{{Operation: &protocol.Change_Admin{Admin: request}}}})
	if results[0].Error != expected {
		f.t.Fatalf("%v: result %v, expected %v", request, results[0], expected)
	}
	delta.FormatVersion = FormatVersion
	follower, _, err := ApplyDelta(f.state, delta)
	if err != nil || !proto.Equal(follower.BuildSnapshot(), next.BuildSnapshot()) || !proto.Equal(base, f.state.BuildSnapshot()) {
		f.t.Fatalf("%v changed its base state, or its delta is incomplete: %v", request, err)
	}
	f.state = next
}

func (f *snapshotFixture) buildChange(change *protocol.SnapshotChange) *protocol.AdminRequest {
	return f.state.Repositories["backups"].NewSnapshotChange(change)
}

func buildDeletion(repositoryName string, expectedCount *uint64) *protocol.AdminRequest {
	deletion := &protocol.SnapshotDeletion{SnapshotIds: []string{"monday"}, ExpectedDeletionCount: expectedCount}
	return (&protocol.Repository{Name: repositoryName}).NewSnapshotChange(&protocol.SnapshotChange{Operation: &protocol.SnapshotChange_DeleteSnapshots{DeleteSnapshots: deletion}})
}

func buildRestore(deletionCount uint64, names ...string) *protocol.AdminRequest {
	start := &protocol.RestoreStart{ExpectedDeletionCount: deletionCount}
	for _, name := range names {
		start.Indices = append(start.Indices, &protocol.Index{
			Name: name, Uuid: "new-" + name, Settings: &protocol.IndexSettings{ShardCount: 1, MinInSyncCopies: 1}, Restore: &protocol.IndexRestore{SnapshotId: "monday"},
		})
	}
	return &protocol.AdminRequest{Operation: &protocol.AdminRequest_StartRestore{StartRestore: start}}
}

const (
	isApplied  = protocol.AdminError_ADMIN_ERROR_NONE
	isConflict = protocol.AdminError_ADMIN_ERROR_CONFLICT
	isInUse    = protocol.AdminError_ADMIN_ERROR_ALREADY_EXISTS
)

func TestRestoreAndDeletionExcludeEachOther(t *testing.T) {
	for _, repositoryName := range []string{"backups", "alias"} {
		f := newSnapshotFixture(t)
		f.requireResult(isInUse, buildRestore(0, "restored", "scans"))
		f.requireResult(isApplied, buildRestore(0, "restored"))
		f.requireResult(isInUse, buildDeletion(repositoryName, nil))

		f = newSnapshotFixture(t)
		f.requireResult(isApplied, buildDeletion(repositoryName, nil))
		f.requireResult(isConflict, buildRestore(1, "restored"))
		report := &protocol.ListingReport{Result: &protocol.MaintenanceJob{AttemptedCount: 1}, DeletedIds: []string{"monday"}}
		f.requireResult(isApplied, f.state.Repositories[repositoryName].NewSnapshotChange(&protocol.SnapshotChange{Operation: &protocol.SnapshotChange_ReportListing{ReportListing: report}}))
		if record := f.state.Repositories[repositoryName]; len(record.DeletingIds) > 0 || record.Listing.IsDue() || !record.Cleanup.IsDue() {
			t.Errorf("after the listing the record is %v, expected only a due cleanup", record)
		}
		// The state no longer names the snapshot, which a slow restore has found before the deletion.
		f.requireResult(isConflict, buildRestore(0, "restored"))
	}
}

func TestPolicyActsOnlyOnTheCurrentState(t *testing.T) {
	f := newSnapshotFixture(t)
	f.requireResult(isApplied, f.buildChange(&protocol.SnapshotChange{Operation: &protocol.SnapshotChange_PutPolicy{PutPolicy: &protocol.SnapshotPolicy{Name: "nightly"}}}))
	f.requireResult(isConflict, buildDeletion("backups", new(uint64(0))))
	_, policy := f.state.FindSnapshotPolicy("nightly")
	for i, expected := range []protocol.AdminError{isApplied, isConflict} {
		task := &protocol.SnapshotTask{SnapshotId: string(rune('a' + i)), PolicyName: "nightly"}
		f.requireResult(expected, f.buildChange(&protocol.SnapshotChange{Operation: &protocol.SnapshotChange_StartTask{StartTask: task}, ExpectedPolicyRevision: policy.Revision}))
	}
	if tasks := f.state.Repositories["backups"].Tasks; len(tasks) != 1 {
		t.Errorf("two coordinators have started %v, expected one task", tasks)
	}
}

func TestFailureLastsUntilItsIndicesAreCovered(t *testing.T) {
	f := newSnapshotFixture(t)
	for _, step := range []struct {
		failure              string
		indexUUIDs           map[string]string
		expectedFailureCount int
	}{
		{"disk full", map[string]string{"scans": "", "depots": "", "deleted": ""}, 1},
		{"", map[string]string{"depots": ""}, 1},
		{"", map[string]string{"scans": ""}, 0},
	} {
		task := &protocol.SnapshotTask{SnapshotId: "id", StartTimeMs: 1, ParentIds: step.indexUUIDs}
		f.requireResult(isApplied, f.buildChange(&protocol.SnapshotChange{Operation: &protocol.SnapshotChange_StartTask{StartTask: task}}))
		f.requireResult(isApplied, f.buildChange(&protocol.SnapshotChange{Operation: &protocol.SnapshotChange_EndTask{EndTask: &protocol.SnapshotTask{SnapshotId: "id", Failure: step.failure}}}))
		if tasks := f.state.Repositories["backups"].ListFailedTasks(); len(tasks) != step.expectedFailureCount {
			t.Fatalf("after %+v the failures are %v", step, tasks)
		}
	}
}

func TestRestoreRefusesNoOtherRestoreOrLaterDeletion(t *testing.T) {
	f := &snapshotFixture{t, BuildState(&protocol.StateDelta{ClusterId: "cluster", Version: 1, ClusterVersion: Version4,
		Repositories: []*protocol.Repository{{Name: "backups", Policies: []*protocol.SnapshotPolicy{{Name: "nightly"}}}},
	})}
	f.requireResult(isApplied, buildRestore(0, "first"))
	f.requireResult(isApplied, buildRestore(0, "second"))
	f.requireResult(isApplied, f.buildChange(&protocol.SnapshotChange{Operation: &protocol.SnapshotChange_DeleteSnapshots{DeleteSnapshots: &protocol.SnapshotDeletion{
		SnapshotIds: []string{"sunday"}, ExpectedDeletionCount: new(uint64(0)), LastRestoredShardId: f.state.GetLastRestoredShardID(),
	}}}))
}

func TestRestoreRefusesEarlierPolicyDeletion(t *testing.T) {
	for version, expected := range map[uint32]protocol.AdminError{Version3: isApplied, Version4: protocol.AdminError_ADMIN_ERROR_CONFLICT} {
		f := &snapshotFixture{t, BuildState(&protocol.StateDelta{ClusterId: "cluster", Version: 1, ClusterVersion: version,
			Repositories: []*protocol.Repository{{Name: "backups", Policies: []*protocol.SnapshotPolicy{{Name: "nightly"}}}},
		})}
		restore := buildRestore(0, "restored")
		restore.GetStartRestore().Indices[0].Restore.SnapshotId = "sunday" // So that no running restore protects monday.
		f.requireResult(isApplied, restore)
		f.requireResult(expected, buildDeletion("backups", new(uint64(0))))
	}
}

func TestDeletionEndsOnlyItsOwnFailure(t *testing.T) {
	for _, failureCount := range []int{2, maxEarlierFailureCount + 3} {
		f := newSnapshotFixture(t)
		f.state.ClusterVersion = Version4
		runTask := func(id, indexUUID, failure string) {
			task := &protocol.SnapshotTask{SnapshotId: id, StartTimeMs: 1, ParentIds: map[string]string{indexUUID: ""}}
			f.requireResult(isApplied, f.buildChange(&protocol.SnapshotChange{Operation: &protocol.SnapshotChange_StartTask{StartTask: task}}))
			f.requireResult(isApplied, f.buildChange(&protocol.SnapshotChange{Operation: &protocol.SnapshotChange_EndTask{EndTask: &protocol.SnapshotTask{SnapshotId: id, Failure: failure}}}))
		}
		runTask("sunday", "scans", "disk full")
		for range failureCount - 1 {
			runTask("monday", "depots", "disk full")
		}
		f.requireResult(isApplied, buildDeletion("backups", nil))
		for _, indexUUID := range []string{"depots", "scans"} {
			if tasks := f.state.Repositories["backups"].ListFailedTasks(); len(tasks) != 1 {
				t.Fatalf("failureCount=%d: before a snapshot of %s the failures are %v, expected that of scans", failureCount, indexUUID, tasks)
			}
			runTask("tuesday", indexUUID, "")
		}
		if tasks := f.state.Repositories["backups"].ListFailedTasks(); len(tasks) > 0 {
			t.Errorf("failureCount=%d: the failures are %v, expected none", failureCount, tasks)
		}
	}
}
