package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/diskspace"
	"syncset/internal/engine"
	"syncset/internal/service"
	"syncset/internal/testutil"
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
	records.ClusterVersion, records.Shards, records.Indices[0].FirstShardId = cluster.Version4, []*protocol.Shard{shard}, 1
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

// spaceNode has an empty copy. The nodes of unsuitableIDs can load none.
type spaceNode struct {
	reportingNode
	unsuitableIDs []protocol.NodeID
}

func (spaceNode) BeginRestore(protocol.CopyID) bool             { return true }
func (spaceNode) EndInstall(protocol.CopyID, protocol.Position) {}

func (n spaceNode) CallRepository(_ context.Context, id protocol.NodeID, _ *service.RepositoryRequest) (*service.RepositoryResponse, error) {
	if slices.Contains(n.unsuitableIDs, id) {
		return &service.RepositoryResponse{Failure: "no space"}, nil
	}
	return &service.RepositoryResponse{}, nil
}

func TestCopyWithoutSpaceIsExcludedOnlyIfOtherNodesCanLoadIt(t *testing.T) {
	for name, test := range map[string]struct {
		memberCount    int
		unsuitableIDs  []protocol.NodeID
		isExcluded     bool
		successorID    protocol.CopyID
		replacementIDs []protocol.NodeID
	}{
		"spare member":          {3, nil, true, 2, nil},
		"one replica":           {2, nil, true, 2, []protocol.NodeID{3}},
		"no replica":            {1, []protocol.NodeID{2}, true, 0, []protocol.NodeID{3}},
		"one member with space": {3, []protocol.NodeID{3}, false, 0, nil},
		"no node with space":    {1, []protocol.NodeID{2, 3}, false, 0, nil},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f, job := newExclusionFixture(t, nil, true)
				shard := f.node.state.GetShard(1)
				shard.InSync, shard.MinInSyncCopies, shard.PrimaryCopyId = shard.InSync[:test.memberCount], uint32(min(2, test.memberCount)), job.copyID
				f.Space = &diskspace.Allocator{MeasureUsage: func() diskspace.Usage { return diskspace.Usage{FreeSize: -1} }}
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				var report *protocol.RestoreReport
				f.Node = spaceNode{reportingNode{f.node, func(sent *protocol.RestoreReport) { report = sent; cancel() }}, test.unsuitableIDs}
				job.restoreCopy(ctx)
				if (report.ExcludedCopyId == job.copyID) != test.isExcluded || report.SuccessorCopyId != test.successorID || !slices.Equal(report.ReplacementNodeIds, test.replacementIDs) {
					t.Errorf("report=%v, expected %+v", report, test)
				}
			})
		})
	}
}

func TestManifestCheckRequiresSpace(t *testing.T) {
	f, job := newExclusionFixture(t, nil, true)
	var err error
	f.Engine, _, err = engine.Open(engine.Options{FS: vfs.NewMem(), Directory: "engine"})
	testutil.RequireNoError(t, err)
	defer f.Engine.Close()
	for _, test := range []struct {
		reservedSizes  map[protocol.CopyID]int64
		unreservedSize int64
		hasSpace       bool
	}{{nil, 1 << 20, true}, {nil, -1, false}, {map[protocol.CopyID]int64{2: 1}, -1, false}, {map[protocol.CopyID]int64{1: 1}, -1, true}} {
		f.Space = &diskspace.Allocator{MeasureUsage: func() diskspace.Usage { return diskspace.Usage{FreeSize: test.unreservedSize} }}
		for copyID, size := range test.reservedSizes {
			_, err := f.Space.Allocate(diskspace.Usage{FreeSize: size}, diskspace.Request{Priority: diskspace.PriorityCopy, Copy: copyID, Size: size})
			testutil.RequireNoError(t, err)
		}
		response := f.HandleRequest(t.Context(), &service.RepositoryRequest{
			Operation: service.RepositoryCheckManifest, Repository: f.location, Snapshot: &service.Backup{ID: job.restore.SnapshotId}, Name: "scans", CopyID: 1,
		})
		if (response.Failure == "") != test.hasSpace {
			t.Errorf("failure=%q for %+v", response.Failure, test)
		}
	}
}

func TestReplacementAvoidsAUsedRackBesideARackWithoutAccess(t *testing.T) {
	f, job := newExclusionFixture(t, nil, true)
	records := f.node.state.BuildSnapshot()
	records.Nodes = nil
	var unsuitableIDs []protocol.NodeID
	for id := protocol.NodeID(1); id <= 60; id++ {
		records.Nodes = append(records.Nodes, &protocol.Node{Id: id, IsAlive: true, Rack: fmt.Sprint(id % 3)})
		if id%3 == 1 {
			unsuitableIDs = append(unsuitableIDs, id)
		}
	}
	state := cluster.BuildState(records)
	f.Node = spaceNode{reportingNode{f.node, nil}, unsuitableIDs}
	for range 300 { // The search is random.
		if ids := job.findReplacements(t.Context(), state, state.GetShard(1), []protocol.NodeID{2}); len(ids) != 1 || ids[0]%3 != 0 {
			t.Fatalf("replacement ids=%v, expected one node of rack 0", ids)
		}
	}
}
