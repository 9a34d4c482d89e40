package diagnostics_test

import (
	"net/http"
	"testing"

	"google.golang.org/protobuf/proto"

	"syncset/internal/core/cluster/clustertest"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi"
	"syncset/internal/httpapi/apitest"
	"syncset/internal/httpapi/diagnostics"
)

func TestNodeIsNotInSyncWhileAShardWaitsForItsCopy(t *testing.T) {
	backend := apitest.NewBackend()
	client := apitest.StartServer(t, httpapi.Options{Backend: backend, ExtraRoutes: diagnostics.NewRoutes(backend)})
	requireProbes := func(expectedStatus int) {
		t.Helper()
		client.RequireStatus(http.StatusOK, "GET /_syncset/ready", "")
		client.RequireStatus(expectedStatus, "GET /_syncset/in_sync", "")
	}
	// The shard's copies are on nodes 2 and 3, and node 1 serves the requests.
	client.RequireStatus(http.StatusOK, "PUT /scans", `{"settings":{"number_of_shards":1,"number_of_replicas":1}}`)
	shard := backend.GetState().GetShard(1)
	backend.ApplyChange(&protocol.Change{Operation: &protocol.Change_Place{Place: &protocol.Placement{
		ShardId: shard.Id, ConfigVersion: shard.ConfigVersion, AddedNodeIds: []uint64{backend.GetNodeID()},
	}}})
	requireProbes(http.StatusOK) // The shard has all of its copies without the target of a move.

	client.RequireStatus(http.StatusOK, "PUT /scans/_settings", `{"number_of_replicas":2}`)
	requireProbes(http.StatusServiceUnavailable)

	state := backend.GetState()
	addition := clustertest.BuildShardChange(state, state.GetShard(1), func(*protocol.Copy) bool { return true })
	backend.ApplyChange(&protocol.Change{Operation: &protocol.Change_ChangeShard{ChangeShard: addition}})
	requireProbes(http.StatusOK)

	restartNode := func(id protocol.NodeID) {
		node := proto.CloneOf(backend.GetState().Nodes[id])
		node.RegistrationId += apitest.NodeCount
		backend.ApplyChange(&protocol.Change{Operation: &protocol.Change_RegisterNode{RegisterNode: node}})
	}
	restartNode(3)
	requireProbes(http.StatusOK) // The unverified copy is on another node.
	restartNode(backend.GetNodeID())
	requireProbes(http.StatusServiceUnavailable)
}
