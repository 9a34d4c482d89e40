package placement

import (
	"testing"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

func TestPlannerKeepsNoEntriesForDeletedShards(t *testing.T) {
	index := &protocol.Index{Name: "scans", FirstShardId: 1, Settings: &protocol.IndexSettings{ShardCount: 8}, Deletion: &protocol.IndexDeletion{}}
	planner := NewPlanner(Options{}, cluster.BuildState(&protocol.StateDelta{Indices: []*protocol.Index{index}}))
	if len(planner.shards) != 0 {
		t.Fatalf("the planner has %d shard entries for an index that is being deleted, expected none", len(planner.shards))
	}
}
