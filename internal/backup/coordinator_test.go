package backup

import (
	"context"
	"os"
	"path/filepath"
	"testing"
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
