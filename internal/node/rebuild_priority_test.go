package node

import (
	"testing"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

func TestRebuildIsUrgentOnlyWhileItsShardRefusesWrites(t *testing.T) {
	for _, test := range []struct {
		isReplicaAlive bool
		target         protocol.CopyID
		isExpected     bool
	}{{true, 3, false}, {false, 3, true}, {false, 9, false}} {
		s := newTestStorage(t, nil)
		s.states.publishState(cluster.BuildState(&protocol.StateDelta{
			Nodes: []*protocol.Node{{Id: 1, IsAlive: true}, {Id: 2, IsAlive: test.isReplicaAlive}, {Id: 3, IsAlive: true}},
			Shards: []*protocol.Shard{{
				Id: 1, MinInSyncCopies: 2, InSync: []*protocol.Copy{{Id: 1, NodeId: 1}, {Id: 2, NodeId: 2}}, Recovering: []*protocol.Copy{{Id: 3, NodeId: 3}},
			}},
		}))
		if isUrgent := s.isRebuildUrgent(test.target); isUrgent != test.isExpected {
			t.Errorf("%+v: isUrgent=%t", test, isUrgent)
		}
	}
}
