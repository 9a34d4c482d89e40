package failover_test

import (
	"fmt"
	"slices"
	"testing"

	"syncset/internal/core/cluster"
	"syncset/internal/core/failover"
	"syncset/internal/core/protocol"
)

func TestEventsNameShardsAndAcceptedDataLoss(t *testing.T) {
	const shardCount = 8
	var oldShards, newShards []*protocol.Shard
	for id := protocol.ShardID(1); id <= shardCount; id++ {
		members := []*protocol.Copy{{Id: 2 * id, NodeId: 1}, {Id: 2*id + 1, NodeId: 2}}
		oldShards = append(oldShards, &protocol.Shard{Id: id, PrimaryTerm: 1, PrimaryCopyId: members[0].Id, InSync: members})
		newShards = append(newShards, &protocol.Shard{Id: id, PrimaryTerm: 2, PrimaryCopyId: members[1].Id, InSync: members})
	}
	newShards[shardCount-1].HistoryId = 2
	var log failover.EventLog
	log.RecordDelta(0, cluster.BuildState(&protocol.StateDelta{
		Version: 1, LastShardId: shardCount, Shards: oldShards, Nodes: []*protocol.Node{{Id: 1, Name: "n1"}, {Id: 2, Name: "n2"}},
		Indices: []*protocol.Index{{Name: "scans", FirstShardId: 1, Settings: &protocol.IndexSettings{ShardCount: shardCount}}},
	}), &protocol.StateDelta{Version: 2, Shards: newShards})
	var lines []string
	for _, event := range log.ListEvents() {
		lines = append(lines, fmt.Sprintf("%s: %s", event.Kind, event.Description))
	}
	if expected := []string{
		"promotion: replaced the primaries of scans/0, scans/1, scans/2, scans/3, scans/4 and 2 more shards on n1",
		"data_loss: accept-data-loss continued scans/7 from the copies on n2",
	}; !slices.Equal(lines, expected) {
		t.Errorf("the events are %q, expected %q", lines, expected)
	}
}
