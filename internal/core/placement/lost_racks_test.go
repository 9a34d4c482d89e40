package placement_test

import (
	"testing"

	"syncset/internal/core/cluster/clustertest"
	"syncset/internal/core/placement"
	"syncset/internal/core/protocol"
)

// Nodes 3 and 6 form the lost rack. Node 2 drains, and only node 5 can replace it in its rack.
func TestDrainDuringARackLossKeepsBothRacksOfAShardWithFourCopies(t *testing.T) {
	f := newFixture(t, placement.Options{MaxRecoveriesPerNode: 4}, 6, 3)
	f.applyChanges(clustertest.BuildIndexCreation("scans", 1, 3))
	f.applyPlacements(&protocol.Placement{ShardId: 1, ConfigVersion: 1, InitialNodeIds: []protocol.NodeID{1, 4, 2}})
	f.applyPlacements(&protocol.Placement{ShardId: 1, ConfigVersion: f.state.GetShard(1).ConfigVersion, AddedNodeIds: []protocol.NodeID{3, 6}})
	f.applyChanges(clustertest.BuildDrain(2, true))
	for _, id := range []protocol.NodeID{3, 6} {
		f.planner.SetNodeCondition(id, placement.NodeCondition{NeedsRebuild: true})
	}
	f.planner.SetNodeCondition(5, placement.NodeCondition{IsUp: true})
	if steps := f.buildPlan(false).Placements; len(steps) > 0 {
		t.Fatalf("placements=%v while node 5 is unhealthy, expected none", steps)
	}
	f.planner.SetNodeCondition(5, healthyCondition)
	if steps := f.buildPlan(false).Placements; len(steps) != 1 || len(steps[0].AddedNodeIds) != 1 || len(steps[0].DroppedCopyIds) > 0 {
		t.Fatalf("placements=%v, expected a new copy and no dropped one", steps)
	}
}
