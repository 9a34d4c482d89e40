package placement

import (
	"slices"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

// lacksSecondRack reports whether the shard would be in one rack with members on nodes, although another rack has an eligible node.
// It is the state machine's rack invariant by the detector's verdicts, so it also holds below cluster.VersionTwoRacks.
func (p *Planner) lacksSecondRack(id protocol.ShardID, nodes []*nodeEntry) bool {
	shard := p.state.GetShard(id)
	return cluster.IsRackRuleApplicable(shard) && countDistinctRacks(nodes) == 1 && slices.ContainsFunc(p.nodeList, func(node *nodeEntry) bool {
		return node.record.Rack != nodes[0].record.Rack && node.acceptsCopies() && !node.record.IsImpaired &&
			cluster.CanJoinWithoutRebuild(shard, node.record.Id)
	})
}

// needsMemberForRack reports whether the shard would lose its second rack with member.
func (p *Planner) needsMemberForRack(id protocol.ShardID, member *protocol.Copy) bool {
	var otherNodes []*nodeEntry
	for _, other := range p.state.GetShard(id).InSync {
		if other.Id != member.Id && !other.IsPendingLogCopy() {
			otherNodes = append(otherNodes, p.nodes[other.NodeId])
		}
	}
	return !containsRack(otherNodes, p.nodes[member.NodeId].record.Rack) && p.lacksSecondRack(id, otherNodes)
}

// needsUrgentCopyForRack reports whether only a new complete copy can give the shard a second rack. Below cluster.VersionTwoRacks,
// a log copy does not suffice, because it cannot stay beside enough complete members.
func (p *Planner) needsUrgentCopyForRack(id protocol.ShardID, usableNodes []*nodeEntry) bool {
	shard := p.state.GetShard(id)
	return p.lacksSecondRack(id, usableNodes) && !(p.state.HasVersion(cluster.VersionTwoRacks) && slices.ContainsFunc(shard.InSync, func(member *protocol.Copy) bool {
		return p.isReliableLogCopy(shard, member) && !containsRack(usableNodes, p.nodes[member.NodeId].record.Rack)
	}))
}
