package backup

import (
	"context"
	"errors"
	"testing"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/service"
)

// restoringNode has peers that can read every manifest.
type restoringNode struct{ reportingNode }

func (restoringNode) CallRepository(context.Context, protocol.NodeID, *service.RepositoryRequest) (*service.RepositoryResponse, error) {
	return &service.RepositoryResponse{}, nil
}

// newExclusionFixture returns the job of copy 1 in a restoring shard, whose copy N is on node N. It appends to reports.
func newExclusionFixture(t *testing.T, reports *[]*protocol.RestoreReport, isMember bool) (*expiryFixture, restoreJob) {
	f := newExpiryFixture(t)
	shard := &protocol.Shard{Id: 1, IsRestoring: true, MinInSyncCopies: 2, InSync: []*protocol.Copy{{Id: 1, NodeId: 1}, {Id: 2, NodeId: 2}, {Id: 3, NodeId: 3}}}
	if !isMember {
		shard.Recovering, shard.InSync = shard.InSync[:1], shard.InSync[1:]
	}
	records := f.node.state.BuildSnapshot()
	records.ClusterVersion, records.Shards, records.Indices[0].FirstShardId = cluster.VersionRestoreRecovery, []*protocol.Shard{shard}, 1
	records.Indices[0].Restore = &protocol.IndexRestore{Repository: f.location, SnapshotId: f.snapshots[0].ID, SourceIndexUuid: "scans"}
	f.node.state = cluster.BuildState(records)
	f.Node = restoringNode{reportingNode{f.node, func(report *protocol.RestoreReport) { *reports = append(*reports, report) }}}
	return f, f.listRestoreJobs(f.node.state)[0]
}

// The copy's own job does not run, as if it repeated a request or waited for a slot.
func TestCopyIsExcludedDuringItsDownload(t *testing.T) {
	t.Parallel()
	var reports []*protocol.RestoreReport
	f, job := newExclusionFixture(t, &reports, true)
	if job.excludeCopy(t.Context(), errors.New("an outage that has ended")) {
		t.Fatalf("reports=%v, expected none for a readable manifest", reports)
	}
	f.corruptObject(t, "manifests/"+job.restore.SnapshotId+"/scans-0")
	f.loadedCopies.Store(&job, nil)
	if f.excludeCopiesWithoutAccess(t.Context(), job.restore.SnapshotId, time.Millisecond); len(reports) > 0 {
		t.Fatalf("reports=%v, expected none for a loaded copy", reports)
	}
	f.loadedCopies.Clear()
	if f.excludeCopiesWithoutAccess(t.Context(), job.restore.SnapshotId, time.Millisecond); len(reports) != 1 || reports[0].ExcludedCopyId != 1 {
		t.Fatalf("reports=%v, expected the exclusion of copy 1", reports)
	}
	jobs := jobSet{}
	if f.addRestoreJobs(jobs, f.node.state); len(jobs) != 2 {
		t.Errorf("jobs=%v, expected restoreCopy and watchRestoreAccess", jobs)
	}
}

func TestRecoveringCopyReportsItsFailureOnlyIfTheShardNeedsIt(t *testing.T) {
	for _, isNeeded := range []bool{false, true} {
		f, job := newExclusionFixture(t, new([]*protocol.RestoreReport), false)
		f.node.state.Nodes[3].IsAlive = !isNeeded
		if isExcluded := job.excludeCopy(t.Context(), errors.New("access denied")); isExcluded == isNeeded {
			t.Errorf("isNeeded=%t: excludeCopy returned %t", isNeeded, isExcluded)
		}
	}
}

func TestPrimaryWithoutAccessPassesOnItsRole(t *testing.T) {
	t.Parallel()
	var reports []*protocol.RestoreReport
	f, job := newExclusionFixture(t, &reports, true)
	f.node.state.GetShard(1).PrimaryCopyId = job.copyID
	f.node.state.Nodes[2].Incarnation++ // Only a primary that has loaded its data can verify a restarted member.
	f.corruptObject(t, "manifests/"+job.restore.SnapshotId+"/scans-0")
	if isExcluded := job.excludeCopy(t.Context(), errors.New("access denied")); isExcluded || len(reports) != 1 || reports[0].SuccessorCopyId != 3 {
		t.Fatalf("isExcluded=%t and reports=%v, expected only the successor 3", isExcluded, reports)
	}
	f.node.state.Nodes[3].Incarnation++
	if isExcluded := job.excludeCopy(t.Context(), errors.New("access denied")); isExcluded || len(reports) != 2 || reports[1].SuccessorCopyId != 0 {
		t.Fatalf("isExcluded=%t and reports=%v, expected a second report without a successor", isExcluded, reports)
	}
}
