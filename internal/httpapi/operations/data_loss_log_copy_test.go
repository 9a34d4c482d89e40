package operations

import (
	"testing"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/service"
)

func TestDataLossPrefersACompleteMemberToAnEarlierBaseCopy(t *testing.T) {
	shard := &protocol.Shard{
		Id: 1, PrimaryTerm: 1, PrimaryCopyId: 1, LogStart: []byte{1},
		InSync:     []*protocol.Copy{{Id: 1, NodeId: 1}, {Id: 3, NodeId: 3, IsLogCopy: true}},
		BaseCopies: []*protocol.Copy{{Id: 2, NodeId: 2}},
	}
	delta, reports := &protocol.StateDelta{Version: 1, LastShardId: 1, Shards: []*protocol.Shard{shard}}, map[protocol.NodeID]*service.NodeReport{}
	for id, lastSeqNo := range map[uint64]uint64{1: 20, 2: 10, 3: 20} {
		delta.Nodes = append(delta.Nodes, &protocol.Node{Id: id, IsAlive: true})
		reports[id] = &service.NodeReport{Copies: []service.CopyReport{{Shard: 1, Copy: id, LastTerm: 1, LastSeqNo: lastSeqNo}}}
	}
	state := cluster.BuildState(delta)
	for id := range reports {
		if err := checkPromotedCopy(state, shard, reports, id, false); (err == nil) != (id == 1) {
			t.Errorf("node %d gives err=%v, expected that only node 1, which has the complete member, is accepted", id, err)
		}
	}
}
