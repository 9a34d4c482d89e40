package backup

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"syncset/internal/backup/repository"
	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/service"
	"syncset/internal/testutil"
)

// disconnectedNode ends its job at the first barrier, as the state does that it receives after a partition.
type disconnectedNode struct {
	*fakeNode
	cancelJob context.CancelFunc
}

func (n disconnectedNode) ReadRetentionClock(context.Context) (time.Duration, error) {
	n.cancelJob()
	return 0, context.Canceled
}

func (disconnectedNode) GetCommittedConfigVersion(protocol.CopyID) uint64 { return 1 }

func TestDisconnectedNodeStoresNoFailure(t *testing.T) {
	for _, role := range []string{"coordinator", "primary"} {
		f, snapshot := newExpiryFixture(t), &service.Backup{Name: "wednesday"}
		index := &protocol.Index{Name: "unknown", Uuid: "unknown", Settings: &protocol.IndexSettings{ShardCount: 1}}
		testutil.RequireNoError(t, f.repository.StartSnapshot(t.Context(), snapshot, &protocol.StateDelta{Indices: []*protocol.Index{index}}))
		f.location.Tasks = []*protocol.SnapshotTask{snapshot.BuildTask()}
		ctx, cancel := context.WithCancel(t.Context())
		f.Node = disconnectedNode{f.node, cancel}
		if job := (snapshotJob{f.Service, f.location, snapshot.ID}); role == "coordinator" {
			job.coordinateSnapshot(ctx)
		} else {
			records := f.node.state.BuildSnapshot()
			records.Shards = []*protocol.Shard{{Id: 1, PrimaryCopyId: 1}}
			f.node.state = cluster.BuildState(records)
			shard := repository.Shard{IndexUUID: index.Uuid}
			testutil.RequireNoError(t, os.WriteFile(filepath.Join(f.Config.Paths[0], "manifests", snapshot.ID, shard.String()), []byte("corrupt"), 0o600))
			job.uploadShard(ctx, 1, 1, shard, "")
		}
		cancel()
		if stored, err := f.repository.FindSnapshot(t.Context(), snapshot.ID); err != nil || stored.Result != nil {
			t.Errorf("role=%s: the snapshot is %+v with err=%v, expected no result", role, stored, err)
		}
	}
}

func TestNodeWithoutPendingUploadsFailsNoSnapshot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newExpiryFixture(t)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		f.Node = disconnectedNode{f.node, cancel}
		go snapshotJob{f.Service, f.location, f.snapshots[1].ID}.uploadShard(ctx, 1, 1, repository.Shard{IndexUUID: "scans"}, "")
		synctest.Wait()
		limits := f.uploads.getLimits(f.repository.LocationSetting)
		progressCount := limits.progressCount.Load()
		time.Sleep(time.Hour)
		if limits.progressCount.Load() != progressCount {
			t.Error("a check of the manifest has counted as progress of the uploads")
		}
		testutil.RequireNoError(t, os.RemoveAll(f.Config.Paths[0]))
		time.Sleep(2 * outageTimeout)
		if ctx.Err() != nil {
			t.Error("the job has begun to fail the snapshot after its upload")
		}
	})
}

func TestSnapshotEndFreesOmittedIndex(t *testing.T) {
	f, snapshot := newExpiryFixture(t), &service.Backup{Name: "wednesday"}
	index := &protocol.Index{Name: "deleted", Uuid: "deleted", Settings: &protocol.IndexSettings{ShardCount: 1}}
	testutil.RequireNoError(t, f.repository.StartSnapshot(t.Context(), snapshot, &protocol.StateDelta{Indices: []*protocol.Index{index}}))
	testutil.RequireNoError(t, f.repository.CompleteSnapshot(t.Context(), snapshot, index.Uuid))
	f.location.Tasks = []*protocol.SnapshotTask{snapshot.BuildTask()}
	snapshotJob{f.Service, f.location, snapshot.ID}.coordinateSnapshot(t.Context())
	if !f.node.changes[0].GetRequestCleanup() {
		t.Fatalf("the coordinator has committed %v, expected a cleanup request first", f.node.changes)
	}
}
