package cluster

import (
	"maps"
	"slices"

	"syncset/internal/core/protocol"
)

// RackSizes holds the number of nodes of each rack, in descending order.
type RackSizes []int

// GetRackSizes counts the nodes, alive or not, that are neither draining nor replaced.
func (s *State) GetRackSizes() RackSizes {
	nodeCounts := map[string]int{}
	for _, node := range s.Nodes {
		if !node.IsDraining && !node.IsReplaced {
			nodeCounts[node.Rack]++
		}
	}
	return slices.SortedFunc(maps.Values(nodeCounts), func(a, b int) int { return b - a })
}

// CountRacks returns the length of GetRackSizes.
func (s *State) CountRacks() int {
	return len(s.GetRackSizes())
}

func (r RackSizes) countNodes(maxPerRack int) (nodeCount int) {
	for _, size := range r {
		nodeCount += min(size, maxPerRack)
	}
	return nodeCount
}

// SurvivesRackLoss reports whether the best placement of copyCount copies leaves minInSyncCopies after the loss of any
// rack, or as many as one rack per copy would leave.
func (r RackSizes) SurvivesRackLoss(copyCount, minInSyncCopies int) bool {
	copyCount = min(copyCount, r.countNodes(copyCount))
	maxPerRack := max(1, copyCount-minInSyncCopies)
	return r.countNodes(maxPerRack) >= copyCount
}

// GetLoadRatio returns how many times more copies the fullest node must hold than the emptiest, because a rack takes
// only one of a shard's copyCount copies. It is 1 if there are fewer racks than copies.
func (r RackSizes) GetLoadRatio(copyCount int) float64 {
	if len(r) < copyCount || len(r) == 0 {
		return 1
	}
	nodeCount := r.countNodes(r[0])
	for _, size := range r {
		if size*copyCount <= nodeCount {
			break
		}
		copyCount, nodeCount = copyCount-1, nodeCount-size // This rack has a copy of every shard.
	}
	return max(1, float64(r[0]*copyCount)/float64(nodeCount))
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
