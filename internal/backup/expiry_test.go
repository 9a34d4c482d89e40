package backup

import (
	"context"
	"encoding/json"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"syncset/internal/backup/repository"
	"syncset/internal/backup/schedule"
	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/engine"
	"syncset/internal/service"
	"syncset/internal/testutil"
)

// fakeNode is node 1 of 3. It records its snapshot changes, and its peers only tell the time.
type fakeNode struct {
	Node
	state           *cluster.State
	peerClockOffset time.Duration
	changes         []*protocol.SnapshotChange
	// onChange, if set, returns the result of each change.
	onChange func() protocol.AdminError
}

func (n *fakeNode) GetState() *cluster.State                                { return n.state }
func (*fakeNode) GetStateChanged() <-chan struct{}                          { return nil }
func (*fakeNode) GetNodeID() protocol.NodeID                                { return 1 }
func (*fakeNode) ReadRetentionClock(context.Context) (time.Duration, error) { return 0, nil }

func (n *fakeNode) ExecuteAdmin(_ context.Context, request *protocol.AdminRequest) (*protocol.AdminResponse, error) {
	n.changes = append(n.changes, request.GetChangeSnapshots())
	if n.onChange != nil {
		return &protocol.AdminResponse{Error: n.onChange()}, nil
	}
	return &protocol.AdminResponse{}, nil
}

func (n *fakeNode) CallRepository(_ context.Context, _ protocol.NodeID, request *service.RepositoryRequest) (*service.RepositoryResponse, error) {
	if request.Operation != service.RepositoryReadClock {
		return &service.RepositoryResponse{Failure: "unknown operation"}, nil
	}
	return &service.RepositoryResponse{WallClock: time.Now().Add(n.peerClockOffset)}, nil
}

type recordSource struct{ repository.Source }

func (recordSource) ListTables() []engine.TableInfo { return nil }

func (recordSource) WriteRecords(output io.Writer) error {
	_, err := io.WriteString(output, "records")
	return err
}

// expiryFixture has two complete snapshots of a policy whose max_age has expired the first.
type expiryFixture struct {
	expiryJob
	node       *fakeNode
	repository *repository.Repository
	snapshots  []*service.Backup
}

func newExpiryFixture(t *testing.T) *expiryFixture {
	definition, err := json.Marshal(schedule.Definition{MaxAge: time.Nanosecond})
	testutil.RequireNoError(t, err)
	record := &protocol.Repository{Name: "backups", Type: "fs", Settings: map[string]string{"location": "."},
		Policies: []*protocol.SnapshotPolicy{{Name: "nightly", IsEnabled: true, Definition: definition}}}
	records := &protocol.StateDelta{
		ClusterId: "cluster", ClusterVersion: cluster.Version3, Repositories: []*protocol.Repository{record},
		Nodes:   []*protocol.Node{{Id: 1, IsAlive: true}, {Id: 2, IsAlive: true}, {Id: 3, IsAlive: true}},
		Indices: []*protocol.Index{{Name: "scans", Uuid: "scans", Settings: &protocol.IndexSettings{ShardCount: 1}}},
	}
	f := &expiryFixture{node: &fakeNode{state: cluster.BuildState(records)}}
	options := Options{Node: f.node, Config: &repository.Config{Paths: []string{t.TempDir()}}, Logger: slog.New(slog.DiscardHandler)}
	f.expiryJob = expiryJob{maintenanceJob{NewService(options), record}, &sync.Map{}}
	f.repository, err = repository.Open(f.Config, record)
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { f.repository.Close() })
	for _, name := range []string{"monday", "tuesday"} {
		snapshot := &service.Backup{Name: name, UserMetadata: `{"sm_policy": "nightly"}`}
		testutil.RequireNoError(t, f.repository.StartSnapshot(t.Context(), snapshot, records))
		f.completeSnapshot(t, snapshot)
	}
	f.snapshots, err = f.repository.ListSnapshots(t.Context(), "")
	testutil.RequireNoError(t, err)
	return f
}

func (f *expiryFixture) completeSnapshot(t *testing.T, snapshot *service.Backup) {
	testutil.RequireNoError(t, f.uploads.runTransfer(t.Context(), f.repository, repository.Shard{IndexUUID: "scans"}, 0, func(transfer repository.Transfer) error {
		upload := repository.Upload{Transfer: transfer, SnapshotID: snapshot.ID}
		return upload.UploadShard(t.Context(), recordSource{}, repository.ShardManifest{Contents: &engine.Manifest{}})
	}))
	testutil.RequireNoError(t, f.repository.CompleteSnapshot(t.Context(), snapshot))
}

func (f *expiryFixture) corruptObject(t *testing.T, pattern string) {
	paths, err := filepath.Glob(filepath.Join(f.Config.Paths[0], pattern))
	testutil.RequireNoError(t, err)
	content, err := os.ReadFile(paths[0])
	testutil.RequireNoError(t, err)
	content[0] ^= 1
	testutil.RequireNoError(t, os.WriteFile(paths[0], content, 0o600))
}

func TestPolicyDeletesOnlyOnProof(t *testing.T) {
	for _, fault := range []string{"none", "fast clock", "no majority", "corrupt successor", "corrupt metadata", "corrupt successor of a restored index", "restore during the listing"} {
		t.Run(fault, func(t *testing.T) {
			f := newExpiryFixture(t)
			state := f.node.state
			switch fault {
			case "fast clock":
				f.node.peerClockOffset = -time.Hour
			case "no majority":
				f.node.peerClockOffset, state.Nodes[3].IsAlive = time.Hour, false
			case "corrupt successor":
				f.corruptObject(t, "data/*/"+f.snapshots[1].ID+"*")
			case "corrupt metadata":
				f.corruptObject(t, "manifests/"+f.snapshots[1].ID+"/metadata")
			case "corrupt successor of a restored index":
				f.snapshots[0].Indices[0].UUID = "deleted"
				state.Indices["scans"].Origin = &protocol.IndexOrigin{SnapshotId: f.snapshots[0].ID}
				f.corruptObject(t, "data/*/"+f.snapshots[1].ID+"*")
			case "restore during the listing":
				records := state.BuildSnapshot()
				records.Indices = append(records.Indices, &protocol.Index{Name: "restored", Uuid: "restored", Origin: &protocol.IndexOrigin{SnapshotId: f.snapshots[0].ID}})
				f.node.state = cluster.BuildState(records)
			}
			testutil.RequireNoError(t, f.deleteExpiredSnapshots(t.Context(), state, f.snapshots))
			if hasDeleted := len(f.node.changes) > 0; hasDeleted != (fault == "none") {
				t.Fatalf("the policy has committed %v", f.node.changes)
			}
		})
	}
}

func TestRefusedDeletionRepeatsNoReadBack(t *testing.T) {
	f := newExpiryFixture(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	f.node.onChange = func() protocol.AdminError {
		// The first refusal takes all slots, so another read-back would block.
		if !f.readBacks.getLimits(f.repository.LocationSetting).slots.TryAcquire(maxTransferCount) {
			cancel()
		}
		return protocol.AdminError_ADMIN_ERROR_CONFLICT
	}
	f.applyPolicies(ctx, f.node.state, f.snapshots)
	if len(f.node.changes) != 2 {
		t.Fatalf("the policy has sent %v, expected a deletion and its retry", f.node.changes)
	}
}

func TestListingDoesNotWaitForReadBack(t *testing.T) {
	f := newExpiryFixture(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	f.node.state.Settings = map[string]string{f.repository.LocationSetting: "true"}
	testutil.RequireNoError(t, f.readBacks.getLimits(f.repository.LocationSetting).slots.Acquire(ctx, maxTransferCount))
	f.node.onChange = func() protocol.AdminError {
		cancel()
		return protocol.AdminError_ADMIN_ERROR_NONE
	}
	f.runListings(ctx)
	if len(f.node.changes) != 1 || f.node.changes[0].GetReportListing() == nil {
		t.Fatalf("the job has sent %v, expected a listing report", f.node.changes)
	}
}

func TestSnapshotEndFreesDeletedParent(t *testing.T) {
	f := newExpiryFixture(t)
	f.location.Tasks = []*protocol.SnapshotTask{f.snapshots[1].BuildTask()}
	testutil.RequireNoError(t, f.repository.DeleteSnapshot(t.Context(), f.snapshots[0].ID))
	snapshotJob{f.Service, f.location, f.snapshots[1].ID}.coordinateSnapshot(t.Context())
	if !f.node.changes[0].GetRequestCleanup() {
		t.Fatalf("the coordinator has committed %v, expected a cleanup request first", f.node.changes)
	}
}

func TestKeptSnapshotIsNoSuccessorOfANewerOne(t *testing.T) {
	var snapshots []*service.Backup
	for _, id := range []string{"older", "kept", "newer", "newest"} {
		snapshots = append(snapshots, &service.Backup{ID: id, Result: &service.SnapshotResult{}, Indices: []service.SnapshotIndex{{UUID: "scans"}}})
	}
	expiry := groupExpiriesByIndex(&cluster.State{}, snapshots, []string{"older", "newer"})["scans"]
	if len(expiry.successorIDs) != 1 || expiry.successorIDs[0] != "newest" {
		t.Errorf("successorIDs=%v, expected only the newest snapshot", expiry.successorIDs)
	}
}

func TestSnapshotAfterADataLossIsNoSuccessor(t *testing.T) {
	for _, isRestored := range []bool{false, true} {
		f := newExpiryFixture(t)
		for _, snapshot := range f.snapshots {
			snapshot.Result.HistoryNumbers["scans"] = []uint64{1}
		}
		// The third snapshot has the id of the first, so that it is readable.
		afterLoss := &service.Backup{ID: f.snapshots[0].ID, Indices: f.snapshots[1].Indices, Result: &service.SnapshotResult{HistoryNumbers: map[string][]uint64{"scans": {8}}}}
		f.snapshots[0].ID = "expired"
		if isRestored {
			f.snapshots[0].Indices[0].UUID, f.node.state.Indices["scans"].Origin = "deleted", &protocol.IndexOrigin{SnapshotId: "expired"}
		}
		snapshots := append(f.snapshots, afterLoss)
		if ids := f.excludeLastRestorable(t.Context(), snapshots, []string{"expired"}); len(ids) != 1 {
			t.Errorf("isRestored=%t: the policy keeps a snapshot with a readable successor", isRestored)
		}
		f.corruptObject(t, "manifests/"+f.snapshots[1].ID+"/metadata")
		if ids := f.excludeLastRestorable(t.Context(), snapshots, []string{"expired"}); len(ids) > 0 {
			t.Errorf("isRestored=%t: the policy deletes the last restorable snapshot from before the loss", isRestored)
		}
	}
}
