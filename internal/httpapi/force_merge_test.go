package httpapi_test

import (
	"context"
	"errors"
	"math"
	"sync/atomic"
	"testing"
	"time"

	"syncset/internal/core/cluster/clustertest"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi"
	"syncset/internal/httpapi/apitest"
	"syncset/internal/service"
)

// erasureBackend replaces EraseLog with eraseLog.
type erasureBackend struct {
	*apitest.Backend
	eraseLog func(ctx context.Context, node protocol.NodeID) error
}

func (b erasureBackend) EraseLog(ctx context.Context, node protocol.NodeID) error {
	return b.eraseLog(ctx, node)
}

func TestForceMergeErasesEachLogOnce(t *testing.T) {
	var erasureCount atomic.Int64
	client := apitest.StartServer(t, httpapi.Options{Backend: erasureBackend{apitest.NewBackend(), func(context.Context, protocol.NodeID) error {
		erasureCount.Add(1)
		return nil
	}}})
	client.RequireStatus(200, "PUT /scans", `{"settings":{"number_of_shards":20}}`)
	for _, query := range []string{"", "?flush=false"} {
		requireField(t, client.RequireStatus(200, "POST /scans/_forcemerge"+query, ""), "_shards.successful", "60")
		if count := erasureCount.Load(); count != apitest.NodeCount {
			t.Errorf("erasureCount=%d after query=%q, expected %d", count, query, apitest.NodeCount)
		}
	}
}

func TestForceMergeFailsTheCopiesOfALogThatWasNotErased(t *testing.T) {
	for _, isNodeDead := range []bool{false, true} {
		backend := apitest.NewBackend()
		client := apitest.StartServer(t, httpapi.Options{Backend: erasureBackend{backend, func(ctx context.Context, node protocol.NodeID) error {
			if node != 3 {
				return nil
			}
			if isNodeDead {
				backend.ApplyChange(&protocol.Change{Operation: &protocol.Change_SetLiveness{
					SetLiveness: &protocol.Liveness{NodeId: node, Incarnation: backend.GetState().Nodes[node].Incarnation},
				}})
				<-ctx.Done()
			}
			return errors.New("not erased")
		}}})
		client.RequireStatus(200, "PUT /scans", `{"settings":{"number_of_shards":2}}`)
		response := client.RequireStatus(200, "POST /scans/_forcemerge", "")
		requireField(t, response, "_shards.failed", "2")
		requireField(t, response, "_shards.failures.#.reason.reason", `["node node3: not erased","node node3: not erased"]`)
	}
}

// joinedNodeBackend reports that joinedNodeID has a further copy of each shard of node 1.
type joinedNodeBackend struct{ erasureBackend }

const joinedNodeID = 99

func (b joinedNodeBackend) GetNodeReport(ctx context.Context, node protocol.NodeID) (*service.NodeReport, error) {
	if node == joinedNodeID {
		node = 1
	}
	return b.Backend.GetNodeReport(ctx, node)
}

func TestForceMergeChecksANodeThatJoinsMeanwhile(t *testing.T) {
	backend := apitest.NewBackend()
	client := apitest.StartServer(t, httpapi.Options{Backend: joinedNodeBackend{erasureBackend{backend, func(_ context.Context, node protocol.NodeID) error {
		if node == 1 {
			backend.ApplyChange(clustertest.BuildRegistration(joinedNodeID, joinedNodeID, 3, joinedNodeID))
		}
		return nil
	}}}})
	client.RequireStatus(200, "PUT /scans", `{"settings":{"number_of_shards":1}}`)
	requireField(t, client.RequireStatus(200, "POST /scans/_forcemerge", ""), "_shards.failures.#.reason.reason",
		`["node node99: it received a copy during the erasure; repeat the request"]`)
}

// fullDiskBackend reports a full disk on node 1, whose copy has applied appliedSeqNo and merges once isMerged is closed.
type fullDiskBackend struct {
	*apitest.Backend
	appliedSeqNo uint64
	isMerged     chan struct{}
}

func (b fullDiskBackend) GetNodeReport(ctx context.Context, node protocol.NodeID) (*service.NodeReport, error) {
	if node != 1 || ctx.Err() != nil {
		report, _ := b.Backend.GetNodeReport(ctx, node)
		return report, ctx.Err()
	}
	stored := service.CopyReport{Shard: 1, Copy: b.GetState().GetShard(1).Recovering[0].Id, AppliedSeqNo: b.appliedSeqNo}
	return &service.NodeReport{IsDiskFull: true, Copies: []service.CopyReport{stored}}, nil
}

func (b fullDiskBackend) WaitForForceMerge(ctx context.Context, node protocol.NodeID, _ protocol.CopyID, _ uint64) error {
	if node != 1 {
		return nil
	}
	select {
	case <-b.isMerged:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// removeCopyOfFirstNode moves copy 3 of shard 1, which is on node 1, to the recovering copies, where it stays.
func removeCopyOfFirstNode(backend *apitest.Backend) {
	backend.SetFaults(apitest.Faults{IsRecoveryStalled: true})
	backend.ApplyChange(&protocol.Change{Operation: &protocol.Change_Place{Place: &protocol.Placement{
		ShardId: 1, ConfigVersion: backend.GetState().GetShard(1).ConfigVersion, FailedCopyIds: []protocol.CopyID{3},
	}}})
}

func TestForceMergeFailsOnlyTheNodeOfARemovedCopyOnAFullDisk(t *testing.T) {
	t.Parallel()
	for appliedSeqNo, expectedReasons := range map[uint64]string{
		0: `["only 2 of the shard's 3 copies are available; repeat the request once the cluster is green",` +
			`"node node1: copy 3 of shard id 1 is catching up: its disk is full; free space, or repeat the request once the copy is rebuilt elsewhere"]`,
		math.MaxUint64: "", // The copy has the entry, so the request waits for its merge.
	} {
		backend := fullDiskBackend{apitest.NewBackend(), appliedSeqNo, make(chan struct{})}
		client := apitest.StartServer(t, httpapi.Options{Backend: backend})
		client.RequireStatus(200, "PUT /scans", `{"settings":{"number_of_shards":1}}`)
		removeCopyOfFirstNode(backend.Backend)
		expectedCount := "2"
		if expectedReasons == "" {
			expectedCount = "3"
			time.AfterFunc(1500*time.Millisecond, func() { close(backend.isMerged) })
		}
		response := client.RequireStatus(200, "POST /scans/_forcemerge?timeout=8s", "")
		requireField(t, response, "_shards.failures.#.reason.reason", expectedReasons)
		requireField(t, response, "_shards.successful", expectedCount)
	}
}

// recoveringCopyBackend answers WaitForForceMerge on node 1 with waitForMerge.
type recoveringCopyBackend struct {
	*apitest.Backend
	waitForMerge func(ctx context.Context) error
}

func (b recoveringCopyBackend) WaitForForceMerge(ctx context.Context, node protocol.NodeID, _ protocol.CopyID, _ uint64) error {
	if node != 1 {
		return nil
	}
	return b.waitForMerge(ctx)
}

func setFirstNodeLiveness(backend *apitest.Backend, isAlive bool) {
	backend.ApplyChange(&protocol.Change{Operation: &protocol.Change_SetLiveness{
		SetLiveness: &protocol.Liveness{NodeId: 1, Incarnation: backend.GetState().Nodes[1].Incarnation, IsAlive: isAlive},
	}})
}

func TestForceMergeWithoutFlushWaitsForACopyThatIsNotInSync(t *testing.T) {
	t.Parallel()
	backend := apitest.NewBackend()
	var queryCount atomic.Int64
	client := apitest.StartServer(t, httpapi.Options{Backend: recoveringCopyBackend{backend, func(ctx context.Context) error {
		switch queryCount.Add(1) {
		case 1:
			return errors.New("unknown copy")
		case 2:
			setFirstNodeLiveness(backend, false)
			<-ctx.Done()
			setFirstNodeLiveness(backend, true)
			return ctx.Err()
		}
		return nil
	}}})
	client.RequireStatus(200, "PUT /scans", `{"settings":{"number_of_shards":1}}`)
	removeCopyOfFirstNode(backend)
	requireField(t, client.RequireStatus(200, "POST /scans/_forcemerge?flush=false", ""), "_shards", `{"total":3,"successful":3,"failed":0}`)
	if count := queryCount.Load(); count != 3 {
		t.Errorf("queryCount=%d, expected 3", count)
	}
}

func TestForceMergeWithoutFlushNamesTheNodeThatStaysDown(t *testing.T) {
	t.Parallel()
	backend := apitest.NewBackend()
	client := apitest.StartServer(t, httpapi.Options{Backend: backend})
	client.RequireStatus(200, "PUT /scans", `{"settings":{"number_of_shards":1}}`)
	removeCopyOfFirstNode(backend)
	setFirstNodeLiveness(backend, false)
	response := client.RequireStatus(200, "POST /scans/_forcemerge?flush=false&timeout=3s", "")
	requireField(t, response, "_shards.failed", "1")
	requireField(t, response, "_shards.failures.#.reason.reason",
		`["copy 3 on node node1 is not in sync: it is down or no longer has the copy; repeat the request once the cluster is green"]`)
}

func TestForceMergeNamesAnUnassignedCopy(t *testing.T) {
	client := apitest.StartServer(t, httpapi.Options{Backend: apitest.NewBackend()})
	client.RequireStatus(200, "PUT /scans", `{"settings":{"number_of_shards":1,"number_of_replicas":3}}`)
	for _, query := range []string{"", "?flush=false"} {
		response := client.RequireStatus(200, "POST /scans/_forcemerge"+query, "")
		requireField(t, response, "_shards.failed", "1")
		requireField(t, response, "_shards.failures.#.reason.reason",
			`["only 3 of the shard's 4 copies are available; repeat the request once the cluster is green"]`)
	}
}
