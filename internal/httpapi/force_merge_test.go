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

func TestForceMergeFailsOnlyTheNodeOfARemovedCopyOnAFullDisk(t *testing.T) {
	t.Parallel()
	for appliedSeqNo, expectedReasons := range map[uint64]string{
		0:              `["node node1: copy 3 of shard id 1 is catching up: its disk is full; free space, or repeat the request once the copy is rebuilt elsewhere"]`,
		math.MaxUint64: "", // The copy has the entry, so the request waits for its merge.
	} {
		backend := fullDiskBackend{apitest.NewBackend(), appliedSeqNo, make(chan struct{})}
		client := apitest.StartServer(t, httpapi.Options{Backend: backend})
		client.RequireStatus(200, "PUT /scans", `{"settings":{"number_of_shards":1}}`)
		backend.SetFaults(apitest.Faults{IsRecoveryStalled: true})
		backend.ApplyChange(&protocol.Change{Operation: &protocol.Change_Place{Place: &protocol.Placement{
			ShardId: 1, ConfigVersion: backend.GetState().GetShard(1).ConfigVersion, FailedCopyIds: []protocol.CopyID{3},
		}}})
		if expectedReasons == "" {
			time.AfterFunc(1500*time.Millisecond, func() { close(backend.isMerged) })
		}
		response := client.RequireStatus(200, "POST /scans/_forcemerge?timeout=8s", "")
		requireField(t, response, "_shards.failures.#.reason.reason", expectedReasons)
		requireField(t, response, "_shards.successful", "2")
	}
}
