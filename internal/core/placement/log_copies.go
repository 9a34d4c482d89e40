package placement

import (
	"cmp"
	"slices"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

// The rest of the Planner sees each shard without its log copies and base copies. So it rebuilds the complete copies
// as if the shard still refused writes, and may put one on the node of a log copy.

// countLogCopies lists the shard on the nodes of its log copies and base copies, without adding to their load. It follows the
// counting of the other copies. shard may be nil.
func (p *Planner) countLogCopies(id protocol.ShardID, shard *protocol.Shard) {
	if !shard.UsesLogCopies() {
		return
	}
	entry := p.shards[id]
	for _, listed := range slices.Concat(shard.InSync, shard.BaseCopies) {
		if listed.IsLogCopy {
			entry.addLogCopy(id, p.nodes[listed.NodeId])
		} else if node := p.nodes[listed.NodeId]; !node.shards[id] {
			node.shards[id], entry.baseHolders = true, append(entry.baseHolders, node)
		}
	}
}

func (e *shardEntry) addLogCopy(id protocol.ShardID, node *nodeEntry) {
	node.shards[id], e.logHolders = true, append(e.logHolders, node)
	node.logCopyCount++
}

// discountLogCopies reverses countLogCopies and PlanLogCopies.
func (e *shardEntry) discountLogCopies(id protocol.ShardID) {
	for _, node := range e.logHolders {
		node.logCopyCount--
	}
	for _, node := range slices.Concat(e.logHolders, e.baseHolders) {
		delete(node.shards, id)
	}
	e.logHolders, e.baseHolders = nil, nil
}

// PlanLogCopies returns the nodes of the log copies that the shard needs to accept writes in two racks without the members in failedIDs,
// and the working log copies that those replace. A draining or impaired node is the last resort.
//
// It returns none while the primary has lost two promotable members on healthy nodes, because the primary is then
// the one that is cut off. Nor may a log copy displace a damaged member that the shard needs, which can be restored only while it is one.
func (p *Planner) PlanLogCopies(shard *protocol.Shard, failedIDs []protocol.CopyID) (nodeIDs []protocol.NodeID, replacedIDs []protocol.CopyID) {
	members := p.classifyMembers(shard, failedIDs)
	missingCount := int(shard.MinInSyncCopies) - len(members.workingNodes)
	if members.promotableCount >= 2 || members.hasDamagedCopy && missingCount > 0 {
		return nil, nil
	}
	replacedIDs = members.fullLogCopyIDs
	if missingCount <= 0 && !p.state.HasVersion(cluster.VersionTwoRacks) {
		// The state machine keeps a new log copy only in place of a failed member.
		if members.workingLogCopyID == 0 {
			return nil, nil
		}
		replacedIDs = append(replacedIDs, members.workingLogCopyID)
	}
	for _, node := range p.chooseLogCopyNodes(shard, members.workingNodes) {
		p.shards[shard.Id].addLogCopy(shard.Id, node)
		nodeIDs = append(nodeIDs, node.record.Id)
	}
	if nodeIDs == nil {
		return nil, nil
	}
	return nodeIDs, replacedIDs
}

// memberSummary classifies a shard's members.
type memberSummary struct {
	// workingNodes include those of pending log copies.
	workingNodes []*nodeEntry
	// promotableCount counts the failed members that are verified and on healthy nodes.
	promotableCount int
	// hasDamagedCopy ignores log copies.
	hasDamagedCopy bool
	fullLogCopyIDs []protocol.CopyID
	// workingLogCopyID is that of any working log copy, or zero.
	workingLogCopyID protocol.CopyID
}

func (p *Planner) classifyMembers(shard *protocol.Shard, failedIDs []protocol.CopyID) (result memberSummary) {
	for _, member := range shard.InSync {
		node := p.nodes[member.NodeId]
		switch {
		case member.IsDamaged:
			result.hasDamagedCopy = result.hasDamagedCopy || !member.IsLogCopy
		case !node.condition.IsUp:
		case member.IsLogCopy && node.condition.IsDiskFull:
			result.fullLogCopyIDs = append(result.fullLogCopyIDs, member.Id)
		case !slices.Contains(failedIDs, member.Id) && (!member.IsFailed || member.IsPendingLogCopy() && node.condition.IsHealthy && !node.record.IsImpaired):
			if result.workingNodes = append(result.workingNodes, node); member.IsLogCopy {
				result.workingLogCopyID = member.Id
			}
		case node.condition.IsHealthy && p.state.IsCopyVerified(member):
			result.promotableCount++
		}
	}
	return result
}

// chooseLogCopyNodes returns the nodes that complete workingNodes to min_in_sync_copies and two racks. It returns none if no choice
// would release the writes, as when the only eligible node of another rack has a member or base copy, which must catch up instead.
func (p *Planner) chooseLogCopyNodes(shard *protocol.Shard, workingNodes []*nodeEntry) []*nodeEntry {
	candidates := slices.DeleteFunc(slices.Clone(p.nodeList), func(node *nodeEntry) bool {
		return !node.condition.IsHealthy || !cluster.CanPlaceLogCopy(shard, node.record.Id)
	})
	nodes := slices.Clone(workingNodes)
	for len(nodes) < int(shard.MinInSyncCopies) || p.lacksSecondRack(shard.Id, nodes) {
		hasMinimum := len(nodes) >= int(shard.MinInSyncCopies)
		candidates = slices.DeleteFunc(candidates, func(node *nodeEntry) bool {
			return slices.Contains(nodes, node) || hasMinimum && containsRack(nodes, node.record.Rack)
		})
		if len(candidates) == 0 {
			if hasMinimum && p.state.IsInOneRack(shard) {
				break
			}
			return nil
		}
		nodes = append(nodes, slices.MinFunc(candidates, func(a, b *nodeEntry) int {
			return cmp.Or(
				compareBools(!cluster.IsNodeUsable(a.record), !cluster.IsNodeUsable(b.record)),
				cmp.Compare(getRackConflict(a, nodes), getRackConflict(b, nodes)),
				compareBools(a.condition.IsSlow, b.condition.IsSlow),
				cmp.Compare(a.logCopyCount, b.logCopyCount),
			)
		}))
	}
	return nodes[len(workingNodes):]
}
