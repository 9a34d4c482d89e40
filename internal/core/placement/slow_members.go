package placement

import (
	"cmp"
	"slices"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

// listSubstituteNodes returns the nodes whose log copy would serve the shard as well as the copy on replacedID, and how many
// members the shard lacks without that copy. They share no more racks with the other working members, and are not slow.
func (p *Planner) listSubstituteNodes(shard *protocol.Shard, replacedID protocol.NodeID) (nodes []*nodeEntry, missingCount int) {
	var workingNodes []*nodeEntry
	isPossible := !shard.IsRestoring
	for _, member := range shard.InSync {
		isPossible = isPossible && !member.IsDamaged
		if node := p.nodes[member.NodeId]; member.NodeId != replacedID && node.condition.IsUp && (!member.IsFailed || member.IsPendingLogCopy()) {
			workingNodes = append(workingNodes, node)
		}
	}
	if missingCount = int(shard.MinInSyncCopies) - len(workingNodes); missingCount <= 0 || !isPossible {
		return nil, missingCount
	}
	maxConflict := getRackConflict(p.nodes[replacedID], workingNodes)
	for _, node := range p.nodeList {
		if node.record.Id != replacedID && node.acceptsCopies() && !node.condition.IsSlow && cluster.CanPlaceLogCopy(shard, node.record.Id) &&
			getRackConflict(node, workingNodes) <= maxConflict {
			nodes = append(nodes, node)
		}
	}
	return nodes, missingCount
}

// CanSubstituteLogCopies reports whether the shard has, or can get, the log copies that it needs without its copy on node.
func (p *Planner) CanSubstituteLogCopies(shard *protocol.Shard, node protocol.NodeID) bool {
	nodes, missingCount := p.listSubstituteNodes(shard, node)
	return len(nodes) >= missingCount
}

// PlanSubstitute returns the node of the one log copy that replaces the member on replacedID, or zero.
// A node that sheds primaries gets fewer log copies.
func (p *Planner) PlanSubstitute(shard *protocol.Shard, replacedID protocol.NodeID) protocol.NodeID {
	nodes, missingCount := p.listSubstituteNodes(shard, replacedID)
	if missingCount != 1 || len(nodes) == 0 {
		return 0
	}
	getCost := func(node *nodeEntry) int { return (node.logCopyCount + 1) * (int(node.condition.ShedLevel) + 1) }
	best := slices.MinFunc(nodes, func(a, b *nodeEntry) int { return cmp.Compare(getCost(a), getCost(b)) })
	p.shards[shard.Id].addLogCopy(shard.Id, best)
	return best.record.Id
}

// awaitsCatchUp reports whether listed, which is not usable now, makes no rebuild urgent: a log copy takes the shard's
// writes, and listed can catch up from the log.
func (p *Planner) awaitsCatchUp(id protocol.ShardID, listed *protocol.Copy) bool {
	shard, condition := p.state.GetShard(id), p.nodes[listed.NodeId].condition
	return condition.MayCatchUp && !listed.IsDamaged && slices.ContainsFunc(shard.InSync, func(member *protocol.Copy) bool {
		return p.isReliableLogCopy(shard, member)
	})
}

// isReliableLogCopy reports whether member is a log copy that works, or is about to. Only a shard's first log copy is certain to be filled.
func (p *Planner) isReliableLogCopy(shard *protocol.Shard, member *protocol.Copy) bool {
	return member.IsLogCopy && p.nodes[member.NodeId].condition.IsHealthy &&
		(p.state.IsMemberWorking(member) || member.IsPendingLogCopy() && len(shard.BaseCopies) == 0)
}

// CanReplaceSlowCopy reports whether a node that is not slow is receiving a copy of the shard, or could, and the shard then has as
// many racks without its copy on slowID. Repair would otherwise keep that copy for its rack, and drop the replacement again.
func (p *Planner) CanReplaceSlowCopy(shard *protocol.Shard, slowID protocol.NodeID) bool {
	entry, slow := p.shards[shard.Id], p.nodes[slowID]
	keepsRackCount := func(replacement *nodeEntry) bool {
		others := slices.DeleteFunc(slices.Clone(entry.holders), func(node *nodeEntry) bool { return node == slow || node == replacement })
		return replacement.record.Rack == slow.record.Rack || containsRack(others, slow.record.Rack) || !containsRack(others, replacement.record.Rack)
	}
	if p.HasReceiver(shard.Id) {
		return slices.ContainsFunc(entry.receivers, keepsRackCount)
	}
	target := p.findEventualTarget(shard, p.getCopySize(shard))
	return target != nil && keepsRackCount(target)
}

// HasReceiver reports whether a node that is not slow is receiving a complete copy of the shard.
func (p *Planner) HasReceiver(id protocol.ShardID) bool {
	return len(p.shards[id].receivers) > 0
}

// CountPrimaries returns the number of shards that the node leads, or is about to.
func (p *Planner) CountPrimaries(id protocol.NodeID) int {
	return int(p.nodes[id].total.primaryCount)
}
