package httpapi_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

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
