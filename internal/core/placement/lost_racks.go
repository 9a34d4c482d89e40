package placement

import (
	"maps"
	"slices"

	"syncset/internal/core/protocol"
)

// A rack is lost while it has nodes that are neither draining nor replaced, and none of them is up. If the other
// racks cannot each take one of a shard's copies, the lost rack's copies are not rebuilt: two of three zones would
// need half as much disk space again, for copies that do not protect against the loss of another zone.

// getLostRacks returns the set of lost racks, which the caller must not change.
func (p *Planner) getLostRacks() map[string]bool {
	if p.lostRacks == nil {
		p.lostRacks = map[string]bool{}
		for _, node := range p.nodeList {
			if isLost, isListed := p.lostRacks[node.record.Rack]; !node.record.IsDraining && !node.record.IsReplaced {
				p.lostRacks[node.record.Rack] = !node.condition.IsUp && (isLost || !isListed)
			}
		}
		maps.DeleteFunc(p.lostRacks, func(_ string, isLost bool) bool { return !isLost })
	}
	return p.lostRacks
}

// HasLostRack reports whether a whole rack is down.
func (p *Planner) HasLostRack() bool {
	return len(p.getLostRacks()) > 0
}

// countNodesInLostRacks omits a draining node that is up, because its copies still work.
func (p *Planner) countNodesInLostRacks(nodes []*nodeEntry) (nodeCount int) {
	for _, node := range nodes {
		if !node.condition.IsUp && p.getLostRacks()[node.record.Rack] {
			nodeCount++
		}
	}
	return nodeCount
}

// getLiveCopyTarget returns the number of copies that the shard keeps outside the lost racks.
func (p *Planner) getLiveCopyTarget(shard *protocol.Shard) int {
	targetCount := int(shard.TargetCopyCount)
	copyCount := max(int(shard.MinInSyncCopies), p.rackCount-len(p.getLostRacks()))
	if p.rackCount < targetCount { // Copies share racks even while all are up.
		copyCount = max(copyCount, targetCount-p.countNodesInLostRacks(p.shards[shard.Id].holders))
	}
	return min(copyCount, targetCount)
}

// lacksOnlyLostRacks reports whether the shard is below target_copy_count by design, with all the started members that it keeps.
func (p *Planner) lacksOnlyLostRacks(shard *protocol.Shard, copies copySummary) bool {
	liveCount := p.getLiveCopyTarget(shard)
	return liveCount < int(shard.TargetCopyCount) && len(copies.finalNodes) >= liveCount
}

// hasSurplusInLiveRacks reports whether a member has been replaced while a rack has been lost for the rebuild delay.
// A member that is not leaving stays unless the shard lists too many copies, so the shards that never had a copy in that rack keep theirs.
func (p *Planner) hasSurplusInLiveRacks(shard *protocol.Shard, copies copySummary) bool {
	entry := p.shards[shard.Id]
	isLeaving := func(node *nodeEntry) bool { return node.record.IsDraining || node == entry.moveSource }
	return p.lacksOnlyLostRacks(shard, copies) && len(shard.InSync) > p.getLiveCopyTarget(shard) && p.countNodesInLostRacks(copies.retainedNodes) == 0 &&
		(len(entry.holders) > int(shard.TargetCopyCount) || slices.ContainsFunc(entry.holders[:len(shard.InSync)], isLeaving)) &&
		!p.isLostRackWithinRebuildDelay() && !p.isSurplusMemberNeededForItsRack(shard, copies)
}

// isLostRackWithinRebuildDelay reports whether a node of a lost rack may only be restarting. It need not have a copy yet.
func (p *Planner) isLostRackWithinRebuildDelay() bool {
	return slices.ContainsFunc(p.nodeList, func(node *nodeEntry) bool {
		return p.getLostRacks()[node.record.Rack] && !node.record.IsDraining && !node.condition.NeedsRebuild
	})
}

// isSurplusMemberNeededForItsRack reports whether the surplus member is the shard's only working copy in its rack, and
// its replacement belongs in that rack or in a lost one. A drain then waits for that replacement.
func (p *Planner) isSurplusMemberNeededForItsRack(shard *protocol.Shard, copies copySummary) bool {
	node := p.nodes[p.chooseSurplusMember(shard).NodeId]
	keepsRack := func(other *nodeEntry) bool {
		return other.record.Rack == node.record.Rack && !other.record.IsDraining && !other.record.IsReplaced
	}
	return node.condition.IsUp && !containsRack(copies.finalNodes, node.record.Rack) &&
		(p.rackCount >= int(shard.TargetCopyCount) || slices.ContainsFunc(p.nodeList, keepsRack))
}

// ListAwaitedRacks returns, in order, the lost racks if the shard waits for their return instead of a rebuild.
func (p *Planner) ListAwaitedRacks(shard *protocol.Shard) []string {
	if shard = shard.OmitLogCopies(); !p.lacksOnlyLostRacks(shard, p.classifyCopies(shard)) {
		return nil
	}
	return slices.Sorted(maps.Keys(p.getLostRacks()))
}
