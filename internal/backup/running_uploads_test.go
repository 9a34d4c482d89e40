package backup

import (
	"context"
	"crypto/rand"
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"syncset/internal/backup/repository"
	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/engine"
	"syncset/internal/service"
	"syncset/internal/testutil"
)

// uploadingNode is not the coordinator, and its state can change.
type uploadingNode struct {
	*fakeNode
	current atomic.Pointer[cluster.State]
	changed chan struct{}
}

func (n *uploadingNode) GetState() *cluster.State                       { return n.current.Load() }
func (n *uploadingNode) GetStateChanged() <-chan struct{}               { return n.changed }
func (*uploadingNode) GetNodeID() protocol.NodeID                       { return 2 }
func (*uploadingNode) GetCommittedConfigVersion(protocol.CopyID) uint64 { return 1 }

func (n *uploadingNode) changeState(change func(*protocol.StateDelta)) {
	records := proto.CloneOf(n.GetState().BuildSnapshot())
	change(records)
	n.current.Store(cluster.BuildState(records))
	n.changed <- struct{}{}
}

// runInBubbleWithEmptyPools is synctest.Test for a test that writes tables. Their writer keeps channels in a sync.Pool,
// and a channel must not cross a bubble's boundary. Two collections empty every pool.
func runInBubbleWithEmptyPools(t *testing.T, test func(*testing.T)) {
	t.Helper()
	emptyPools := func() {
		runtime.GC()
		runtime.GC()
	}
	emptyPools()
	defer emptyPools()
	synctest.Test(t, test)
}

func TestRunningUploadOutlastsAHandoffButNotItsSnapshot(t *testing.T) {
	for name, endUpload := range map[string]func(*protocol.StateDelta){
		"no further change": nil,
		"ended task":        func(records *protocol.StateDelta) { records.Repositories[0].Tasks = nil },
		"deleted index":     func(records *protocol.StateDelta) { records.Indices, records.Shards = nil, nil },
	} {
		runInBubbleWithEmptyPools(t, func(t *testing.T) {
			f, snapshot := newExpiryFixture(t), &service.Backup{Name: "wednesday"}
			e, _, err := engine.Open(engine.Options{FS: vfs.NewMem(), Directory: "engine", MemoryBudget: 1 << 30, Logger: slog.New(slog.DiscardHandler)})
			testutil.RequireNoError(t, err)
			defer e.Close()
			source := make([]byte, 3<<20) // Its upload takes about 30 s.
			_, _ = rand.Read(source)
			e.CreateCopy(1, 1)
			e.Apply(1, []protocol.Entry{{Position: protocol.Position{Term: 1, SeqNo: 1}, Operation: protocol.OperationCreate, Version: 1, Key: protocol.NewKey("parcel", "scan"), Source: source}})
			records := f.node.state.BuildSnapshot()
			records.Indices[0].FirstShardId, f.location.Settings["max_snapshot_bytes_per_sec"] = 1, "64kb"
			records.Shards = []*protocol.Shard{{Id: 1, PrimaryTerm: 1, PrimaryCopyId: 1, InSync: []*protocol.Copy{{Id: 1, NodeId: 2}, {Id: 2, NodeId: 3}}}}
			testutil.RequireNoError(t, f.repository.StartSnapshot(t.Context(), snapshot, records))
			f.location.Tasks = []*protocol.SnapshotTask{snapshot.BuildTask()}
			node := &uploadingNode{fakeNode: f.node, changed: make(chan struct{})}
			node.current.Store(cluster.BuildState(records))
			f.Node, f.Engine = node, e
			ctx, cancel := context.WithCancel(t.Context())
			var runner sync.WaitGroup
			defer runner.Wait()
			defer cancel()
			runner.Go(func() { f.Run(ctx) })
			hasManifest := func() bool {
				_, err := f.repository.ReadManifest(ctx, snapshot.ID, repository.Shard{IndexUUID: "scans"})
				return err == nil
			}

			if time.Sleep(10 * time.Second); hasManifest() {
				t.Fatal("the upload has ended before the handoff")
			}
			node.changeState(func(records *protocol.StateDelta) {
				records.Shards[0].PrimaryTerm, records.Shards[0].PrimaryCopyId = 2, 2
			})
			if time.Sleep(time.Second); endUpload != nil {
				node.changeState(endUpload)
			}
			if time.Sleep(time.Minute); hasManifest() != (endUpload == nil) {
				t.Errorf("%s: hasManifest=%t, expected the opposite", name, hasManifest())
			}
		})
	}
}
