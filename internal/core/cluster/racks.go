package cluster

import "syncset/internal/core/protocol"

// CountRacks returns the number of racks that have a node, alive or not, that is neither draining nor replaced.
func (s *State) CountRacks() int {
	racks := map[string]bool{}
	for _, node := range s.Nodes {
		if !node.IsDraining && !node.IsReplaced {
			racks[node.Rack] = true
		}
	}
	return len(racks)
}

// SharesRackNeedlessly reports whether the shard's members are in fewer racks than their number, target_copy_count
// and rackCount allow. rackCount is the result of CountRacks.
func (s *State) SharesRackNeedlessly(shard *protocol.Shard, rackCount int) bool {
	racks := map[string]bool{}
	for _, member := range shard.InSync {
		racks[s.Nodes[member.NodeId].GetRack()] = true
	}
	return len(racks) < min(len(shard.InSync), int(shard.TargetCopyCount), rackCount)
}
