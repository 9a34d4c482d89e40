package node

import (
	"maps"
	"testing"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

func TestReplicationPeersIncludeRecoveringCopies(t *testing.T) {
	state := cluster.BuildState(&protocol.StateDelta{Shards: []*protocol.Shard{
		{Id: 1, InSync: []*protocol.Copy{{NodeId: 1}, {NodeId: 2}}, Recovering: []*protocol.Copy{{NodeId: 3}}},
		{Id: 2, InSync: []*protocol.Copy{{NodeId: 4}}, Recovering: []*protocol.Copy{{NodeId: 1}}},
		{Id: 3, InSync: []*protocol.Copy{{NodeId: 2}, {NodeId: 5}}},
	}})
	expected := map[protocol.NodeID]bool{2: true, 3: true, 4: true}
	if peers := findReplicationPeers(state, 1); !maps.Equal(peers, expected) {
		t.Fatalf("peers are %v, expected %v", peers, expected)
	}
}
