package placement_test

import (
	"slices"
	"testing"

	"syncset/internal/core/cluster/clustertest"
	"syncset/internal/core/placement"
	"syncset/internal/core/protocol"
)

// newLostRackFixture has one shard with its primary on node 1 and a failed member on node 2. Nodes 3 and 6 form a lost
// rack. Node 4 shares the primary's rack, and node 5 that of the failed member.
func newLostRackFixture(t *testing.T) *fixture {
	f := newFixture(t, placement.Options{MaxRecoveriesPerNode: 4}, 6, 3)
	f.applyChanges(clustertest.BuildIndexCreation("scans", 1, 2))
	f.applyPlacements(&protocol.Placement{ShardId: 1, ConfigVersion: 1, InitialNodeIds: []protocol.NodeID{1, 2, 3}})
	for _, failed := range slices.Backward(slices.Clone(f.state.GetShard(1).InSync[1:])) {
		f.applyPlacements(&protocol.Placement{ShardId: 1, ConfigVersion: f.state.GetShard(1).ConfigVersion, FailedCopyIds: []protocol.CopyID{failed.Id}})
	}
	for _, id := range []protocol.NodeID{3, 6} {
		f.planner.SetNodeCondition(id, placement.NodeCondition{})
	}
	return f
}

func TestUrgentRebuildAvoidsTheRackOfThePrimary(t *testing.T) {
	f := newLostRackFixture(t)
	f.planner.SetNodeCondition(2, placement.NodeCondition{IsUp: true})
	if steps := f.buildPlan(false).Placements; len(steps) != 1 || !slices.Equal(steps[0].AddedNodeIds, []protocol.NodeID{5}) {
		t.Errorf("placements=%v, expected a new copy on node 5", steps)
	}
}

func TestLogCopyPrefersASlowNodeToTheRackOfThePrimary(t *testing.T) {
	f := newLostRackFixture(t)
	slowCondition := healthyCondition
	slowCondition.IsSlow = true
	f.planner.SetNodeCondition(5, slowCondition)
	if nodeIDs, _ := f.planner.PlanLogCopies(f.state.GetShard(1), nil); !slices.Equal(nodeIDs, []protocol.NodeID{5}) {
		t.Errorf("nodeIDs=%v, expected node 5", nodeIDs)
	}
}

func TestUrgentRebuildPrefersASlowNodeToTheRackOfThePrimary(t *testing.T) {
	slowCondition := healthyCondition
	slowCondition.IsSlow = true
	for name, test := range map[string]struct {
		condition      placement.NodeCondition
		expectedNodeID protocol.NodeID
	}{
		"slow":             {slowCondition, 5},
		"slow and stalled": {placement.NodeCondition{IsUp: true, IsSlow: true}, 4},
	} {
		t.Run(name, func(t *testing.T) {
			f := newLostRackFixture(t)
			f.planner.SetNodeCondition(2, placement.NodeCondition{})
			f.planner.SetNodeCondition(5, test.condition)
			if steps := f.buildPlan(false).Placements; len(steps) != 1 || !slices.Equal(steps[0].AddedNodeIds, []protocol.NodeID{test.expectedNodeID}) {
				t.Errorf("placements=%v, expected a new copy on node %d", steps, test.expectedNodeID)
			}
		})
	}
}

func TestDrainingNodeTakesALogCopyOnlyAsTheLastSpare(t *testing.T) {
	for expectedID, downIDs := range map[protocol.NodeID][]protocol.NodeID{4: {2}, 5: {2, 4}} {
		f := newLostRackFixture(t)
		f.applyChanges(clustertest.BuildDrain(5, true))
		for _, id := range downIDs {
			f.planner.SetNodeCondition(id, placement.NodeCondition{})
		}
		if nodeIDs, _ := f.planner.PlanLogCopies(f.state.GetShard(1), nil); !slices.Equal(nodeIDs, []protocol.NodeID{expectedID}) {
			t.Errorf("downIDs=%v: nodeIDs=%v, expected node %d", downIDs, nodeIDs, expectedID)
		}
	}
}

func TestNewShardTakesASlowNodeForItsSecondRack(t *testing.T) {
	f := newFixture(t, placement.Options{MaxRecoveriesPerNode: 4}, 3, 2)
	slowCondition := healthyCondition
	slowCondition.IsSlow, slowCondition.AcceptsPrimaries = true, false
	f.planner.SetNodeCondition(2, slowCondition)
	f.applyChanges(clustertest.BuildIndexCreation("scans", 6, 1))
	steps := f.buildPlan(false).Placements
	if len(steps) != 6 || slices.ContainsFunc(steps, func(step *protocol.Placement) bool { return !slices.Contains(step.InitialNodeIds, 2) }) {
		t.Errorf("placements=%v, expected 6 with node 2", steps)
	}
}
