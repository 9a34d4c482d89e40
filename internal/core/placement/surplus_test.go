package placement_test

import (
	"slices"
	"testing"

	"syncset/internal/core/placement"
	"syncset/internal/core/protocol"
)

// Dropping another member would free its node for the replacement of the slow one, and that rebuild could repeat without end.
func TestSurplusIsTheSlowMember(t *testing.T) {
	const nodeCount = 5
	for slowID := protocol.NodeID(1); slowID <= nodeCount; slowID++ {
		f := newFixture(t, placement.Options{MaxRecoveriesPerNode: 4}, nodeCount, nodeCount)
		f.createIndex("scans", 1, nodeCount-2)
		shard := f.state.GetShard(f.state.Indices["scans"].FirstShardId)
		if shard.GetPrimary().NodeId == slowID {
			continue
		}
		findMemberIndex := func(node protocol.NodeID) int {
			return slices.IndexFunc(shard.InSync, func(member *protocol.Copy) bool { return member.NodeId == node })
		}
		for id := range f.state.Nodes {
			if findMemberIndex(id) < 0 {
				f.applyPlacements(&protocol.Placement{ShardId: shard.Id, ConfigVersion: shard.ConfigVersion, AddedNodeIds: []protocol.NodeID{id}})
			}
		}
		shard = f.state.GetShard(shard.Id)
		added := shard.Recovering[0]
		f.applyChanges(&protocol.Change{Operation: &protocol.Change_ChangeShard{ChangeShard: &protocol.ShardChange{
			ShardId: shard.Id, ConfigVersion: shard.ConfigVersion, PrimaryTerm: shard.PrimaryTerm,
			Additions: []*protocol.Addition{{CopyId: added.Id, Incarnation: f.state.Nodes[added.NodeId].Incarnation}},
		}}})
		shard = f.state.GetShard(shard.Id)
		f.planner.SetNodeCondition(slowID, placement.NodeCondition{IsUp: true, IsHealthy: true, IsSlow: true})
		expectedIDs := []protocol.CopyID{shard.InSync[findMemberIndex(slowID)].Id}
		if placements := f.buildPlan(false).Placements; len(placements) != 1 || !slices.Equal(placements[0].DroppedCopyIds, expectedIDs) {
			t.Errorf("slowID=%d: placements=%v, expected one that drops copies %v", slowID, placements, expectedIDs)
		}
	}
}
