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

// PlanLogCopies returns the nodes of the log copies that the shard needs to accept writes without the members in removedIDs,
// and without the log copies on full disks.
//
// It returns none while the primary has lost two promotable members on healthy nodes, because the primary is then
// the one that is cut off. Nor may a log copy displace a damaged member, which can be restored only while it is one.
func (p *Planner) PlanLogCopies(shard *protocol.Shard, removedIDs []protocol.CopyID) (nodeIDs []protocol.NodeID) {
	var workingNodes []*nodeEntry
	promotableCount := 0
	for _, member := range shard.InSync {
		node := p.nodes[member.NodeId]
		switch {
		case member.IsDamaged && !member.IsLogCopy:
			return nil
		case !node.condition.IsUp || member.IsDamaged || member.IsLogCopy && node.condition.IsDiskFull:
		case member.IsPendingLogCopy() || !member.IsFailed && !slices.Contains(removedIDs, member.Id):
			workingNodes = append(workingNodes, node)
		case node.condition.IsHealthy && p.state.IsCopyVerified(member):
			promotableCount++
		}
	}
	candidates := slices.DeleteFunc(slices.Clone(p.nodeList), func(node *nodeEntry) bool {
		return !node.acceptsCopies() || !cluster.CanPlaceLogCopy(shard, node.record.Id)
	})
	missingCount := int(shard.MinInSyncCopies) - len(workingNodes)
	if promotableCount >= 2 || len(candidates) < missingCount {
		return nil
	}
	for range missingCount {
		best := slices.MinFunc(candidates, func(a, b *nodeEntry) int {
			return cmp.Or(
				cmp.Compare(getRackConflict(a, workingNodes), getRackConflict(b, workingNodes)),
				compareBools(a.condition.IsSlow, b.condition.IsSlow),
				cmp.Compare(a.logCopyCount, b.logCopyCount),
			)
		})
		p.shards[shard.Id].addLogCopy(shard.Id, best)
		candidates = slices.DeleteFunc(candidates, func(node *nodeEntry) bool { return node == best })
		workingNodes, nodeIDs = append(workingNodes, best), append(nodeIDs, best.record.Id)
	}
	return nodeIDs
}
