package operations_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"syncset/internal/core/cluster/clustertest"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/apitest"
	"syncset/internal/service"
)

func setSlowness(backend *apitest.Backend, node protocol.NodeID, slowness *protocol.Slowness) {
	backend.ApplyChange(&protocol.Change{Operation: &protocol.Change_SetSlowness{SetSlowness: &protocol.SlownessChange{
		NodeId: node, Incarnation: backend.GetState().Nodes[node].Incarnation, Slowness: slowness,
	}}})
}

func TestStatusShowsTheDrainOfASlowNode(t *testing.T) {
	backend, client := startServer(t)
	backend.ApplyChange(clustertest.BuildRegistration(9, 9, 3, 1))
	for node, expected := range map[protocol.NodeID]string{2: "Node node2 is draining, and still has 2 copies.", 9: "Node node9 is drained."} {
		setSlowness(backend, node, &protocol.Slowness{SyncLatencyUs: 200_000})
		client.RequireStatus(http.StatusOK, fmt.Sprintf("PUT /_syncset/nodes/node%d/drain", node), "")
		if problems := fmt.Sprint(collectStatus(backend, nil, nil).Problems); !strings.Contains(problems, expected) || strings.Contains(problems, "syncset drain") {
			t.Errorf("problems are %s, expected %q and no advice to drain", problems, expected)
		}
	}
}

// The lag of a copy that follows the log has reached its minimum, so its primary reports it after a minute.
func TestExcludedCopyIsNoStalledRecovery(t *testing.T) {
	backend, _ := startServer(t)
	backend.ApplyChange(clustertest.BuildRegistration(9, 9, 3, 1))
	backend.ApplyChange(&protocol.Change{Operation: &protocol.Change_Place{Place: &protocol.Placement{
		ShardId: 1, ConfigVersion: backend.GetState().GetShard(1).ConfigVersion, AddedNodeIds: []protocol.NodeID{9},
	}}})
	reports := map[protocol.NodeID]*service.NodeReport{1: {Copies: []service.CopyReport{{Shard: 1, StalledRecoveryNodes: []protocol.NodeID{9}}}}}
	for _, test := range []struct {
		slowness  *protocol.Slowness
		isStalled bool
	}{
		{&protocol.Slowness{ExcludesCopies: true}, false},
		{&protocol.Slowness{ExcludesCopies: true, RetainedShardIds: []protocol.ShardID{1}}, true},
		{&protocol.Slowness{SyncLatencyUs: 50_000}, true},
	} {
		setSlowness(backend, 9, test.slowness)
		if problems := fmt.Sprint(collectStatus(backend, nil, reports).Problems); strings.Contains(problems, "have made no progress") != test.isStalled {
			t.Errorf("slowness={%v}: problems are %s, expected isStalled=%t", test.slowness, problems, test.isStalled)
		}
	}
}
