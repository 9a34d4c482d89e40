package placement

import (
	"cmp"
	"math"
	"slices"

	"syncset/internal/core/protocol"
)

// urgentRecoveryFactor multiplies MaxRecoveriesPerNode for shards that refuse writes.
const urgentRecoveryFactor = 4

// planRepairs continues the pass over the unsettled shards, those with the fewest started copies
// first.
func (p *Planner) planRepairs(plan *Plan, isBusy func(protocol.ShardID) bool) {
	if len(p.repairQueue) == 0 && p.needsRepairPass {
		p.needsRepairPass = false
		p.repairQueue = p.listShardsByRisk()
	}
	for checkCount := 0; len(p.repairQueue) > 0 && checkCount < maxRepairChecksPerPlan && len(plan.Placements) < maxInitialShardsPerPlan; {
		shard := p.state.GetShard(p.repairQueue[0]).OmitLogCopies()
		doneCount := 1
		switch {
		case shard == nil || isBusy(shard.Id):
		case shard.PrimaryCopyId == 0:
			doneCount = p.planInitialRound(plan, p.listQueuedUnplacedShards(isBusy))
		case p.state.IsPrimaryAvailable(shard) && p.shards[shard.Id].primary.condition.IsUp:
			p.shards[shard.Id].releaseReservation()
			if !p.planSenderHandoff(plan, shard) && !p.planFullMemberRemoval(plan, shard) {
				p.planShardRepair(plan, shard)
				if p.hasRemovedFullMember(shard) {
					p.reserveReplacementSpace(shard)
				}
			}
			checkCount++
		}
		p.repairQueue = p.repairQueue[doneCount:]
	}
}

func (p *Planner) listShardsByRisk() []protocol.ShardID {
	var byStartedCount [][]protocol.ShardID
	for _, id := range p.ListUnsettledShards() {
		startedCount := p.state.CountStartedCopies(p.state.GetShard(id))
		for len(byStartedCount) <= startedCount {
			byStartedCount = append(byStartedCount, nil)
		}
		byStartedCount[startedCount] = append(byStartedCount[startedCount], id)
	}
	return slices.Concat(byStartedCount...)
}

// listQueuedUnplacedShards returns the unplaced shards of one index at the head of repairQueue, at
// most one per node, up to the first busy one.
func (p *Planner) listQueuedUnplacedShards(isBusy func(protocol.ShardID) bool) []*protocol.Shard {
	var shards []*protocol.Shard
	for _, id := range p.repairQueue[:min(len(p.repairQueue), max(1, len(p.nodeList)))] {
		shard := p.state.GetShard(id)
		if shard == nil || shard.PrimaryCopyId != 0 || isBusy(id) || p.shards[id].index != p.shards[p.repairQueue[0]].index {
			break
		}
		shards = append(shards, shard)
	}
	return shards
}

// copySummary classifies a shard's copies.
type copySummary struct {
	// usableNodes has one element for each working member, and each copy that is being recovered or may soon be.
	usableNodes []*nodeEntry
	// finalNodes hold the started members that need not move.
	finalNodes []*nodeEntry
	// retainedNodes hold the copies that count toward the target: those that need not move and are
	// usable, or whose node may still return.
	retainedNodes []*nodeEntry
}

func (p *Planner) classifyCopies(shard *protocol.Shard) copySummary {
	var result copySummary
	for listed := range shard.IterateCopies {
		node := p.nodes[listed.NodeId]
		isUsable := node.condition.IsHealthy
		if shard.FindMember(listed.Id) != nil {
			isUsable = node.condition.IsUp && !listed.IsFailed && !listed.IsDamaged
		}
		if isUsable || p.awaitsCatchUp(shard.Id, listed) {
			result.usableNodes = append(result.usableNodes, node)
		}
		if node.record.IsDraining || node == p.shards[shard.Id].moveSource {
			continue
		}
		if isUsable && p.state.IsCopyStarted(listed) {
			result.finalNodes = append(result.finalNodes, node)
		}
		// A slow node's copy stays usable, and is still replaced unless it is a member.
		isReplaceable := !isUsable || node.condition.IsSlow && shard.FindMember(listed.Id) == nil
		if (!isReplaceable || !node.condition.NeedsRebuild) && !slices.Contains(result.retainedNodes, node) {
			result.retainedNodes = append(result.retainedNodes, node)
		}
	}
	return result
}

func (p *Planner) planShardRepair(plan *Plan, shard *protocol.Shard) {
	entry := p.shards[shard.Id]
	if entry.moveSource != nil && len(entry.receivers) < len(shard.Recovering) {
		entry.moveSource = nil // The move's target has failed.
	}
	for _, member := range shard.InSync {
		if node := p.nodes[member.NodeId]; entry.moveSource == nil && node.condition.IsDiskFull {
			entry.moveSource = node
		}
	}
	if slices.ContainsFunc(entry.holders, (*nodeEntry).isDraining) {
		entry.moveSource = nil // The move's target replaces the draining node's copy instead.
	}
	if entry.moveSource != nil && getRackConflict(entry.moveSource, entry.holders) == 0 &&
		len(entry.holders) > int(shard.TargetCopyCount) && countDistinctRacks(entry.holders) == int(shard.TargetCopyCount) {
		entry.moveSource = nil // The shard needs the source's rack, so the target replaces a copy that shares one.
	}
	copies := p.classifyCopies(shard)
	placement := &protocol.Placement{ShardId: shard.Id, ConfigVersion: shard.ConfigVersion}
	isComplete := len(copies.finalNodes) >= int(shard.TargetCopyCount)
	// Members that share a rack do not replace a copy in another rack.
	addsRack := func(node *nodeEntry) bool {
		return countDistinctRacks(copies.finalNodes) < int(shard.TargetCopyCount) && !containsRack(copies.finalNodes, node.record.Rack) &&
			!node.record.IsDraining && node != entry.moveSource
	}
	// A returning node's stale copy and a rebuild both run until one of them completes the shard.
	lacksOnlyLostRacks := p.lacksOnlyLostRacks(shard, copies)
	for _, recovering := range shard.Recovering {
		node := p.nodes[recovering.NodeId]
		isUnneeded := (isComplete || lacksOnlyLostRacks && !p.getLostRacks()[node.record.Rack]) && !isKeptAsFallback(node, copies)
		if isUnneeded && !addsRack(node) || node.record.IsReplaced || p.exceedsSpace(shard, recovering) {
			placement.DroppedCopyIds = append(placement.DroppedCopyIds, recovering.Id)
		}
	}
	placement.AddedNodeIds = p.planNewCopies(shard, copies)
	awaitsRack := slices.ContainsFunc(entry.holders, func(node *nodeEntry) bool { return node.canCatchUp() && addsRack(node) })
	hasSurplus := isComplete && len(shard.InSync) > int(shard.TargetCopyCount) || p.hasSurplusInLiveRacks(shard, copies)
	if hasSurplus && !awaitsRack || p.hasReplacedFullMember(shard) {
		surplus := p.chooseSurplusMember(shard)
		switch node := p.nodes[surplus.NodeId]; {
		case surplus.Id == shard.PrimaryCopyId: // It waits until planPrimaryMove has handed it off.
		case p.needsMemberForRack(shard.Id, surplus): // It waits for a replacement in another rack.
		case addsRack(node) && !node.condition.IsDiskFull, isKeptAsFallback(node, copies): // It stays as a recovering copy.
			placement.FailedCopyIds = append(placement.FailedCopyIds, surplus.Id)
		default:
			placement.DroppedCopyIds = append(placement.DroppedCopyIds, surplus.Id)
			entry.moveSource = p.nodes[surplus.NodeId]
			p.countShard(shard.Id, p.state.GetShard(shard.Id))
		}
	}
	if len(placement.AddedNodeIds)+len(placement.DroppedCopyIds)+len(placement.FailedCopyIds) > 0 {
		plan.Placements = append(plan.Placements, placement)
	}
}

// hasReplacedFullMember reports whether the surplus member is on a full disk and has been replaced in its rack, in a
// shard that lacks only the copies of unavailable racks. It would otherwise block writes until those return.
func (p *Planner) hasReplacedFullMember(shard *protocol.Shard) bool {
	holders := p.shards[shard.Id].holders
	if !slices.ContainsFunc(holders, func(node *nodeEntry) bool { return node.condition.IsDiskFull }) {
		return false
	}
	surplusNode, finalNodes := p.nodes[p.chooseSurplusMember(shard).NodeId], p.classifyCopies(shard).finalNodes
	unavailableNodes := slices.DeleteFunc(slices.Clone(holders), func(node *nodeEntry) bool {
		return node.canCatchUp() || containsRack(finalNodes, node.record.Rack)
	})
	return surplusNode.condition.IsDiskFull && !slices.Contains(finalNodes, surplusNode) && containsRack(finalNodes, surplusNode.record.Rack) &&
		len(finalNodes) >= max(int(shard.MinInSyncCopies), int(shard.TargetCopyCount)-countDistinctRacks(unavailableNodes))
}

func (p *Planner) planNewCopies(shard *protocol.Shard, copies copySummary) (nodeIDs []protocol.NodeID) {
	entry := p.shards[shard.Id]
	for {
		recoveryLimit := p.options.MaxRecoveriesPerNode
		if len(copies.usableNodes) < int(shard.MinInSyncCopies) || p.needsUrgentCopyForRack(shard.Id, copies.usableNodes) {
			recoveryLimit *= urgentRecoveryFactor
		} else if targetCount := int(shard.TargetCopyCount); len(copies.retainedNodes) >= targetCount &&
			countDistinctRacks(copies.retainedNodes) >= min(targetCount, p.rackCount) {
			return nodeIDs
		} else if entry.moveSource != nil && entry.moveSource.condition.IsDiskFull && p.awaitsDiskReports() {
			return nodeIDs
		} else if p.hasInheritedShards && len(shard.Recovering) == 0 && entry.primary.disk == nil && p.awaitsDiskReports() {
			return nodeIDs // The missing copy may have left for lack of space, and its size is not known yet.
		}
		nextSender := entry.nextSender
		if entry.getSender().outgoingCount >= recoveryLimit {
			if nextSender = p.findIdleSender(shard, recoveryLimit); nextSender == nil {
				return nodeIDs
			}
		}
		target := p.findRepairTarget(shard, copies, recoveryLimit, p.getCopySize(shard))
		if target == nil {
			return nodeIDs
		}
		entry.setNextSender(nextSender)
		p.countNewCopy(shard.Id, target)
		copies.usableNodes = append(copies.usableNodes, target)
		copies.retainedNodes = append(copies.retainedNodes, target)
		nodeIDs = append(nodeIDs, target.record.Id)
	}
}

func (p *Planner) findRepairTarget(shard *protocol.Shard, copies copySummary, maxIncomingCount int, size int64) *nodeEntry {
	entry := p.shards[shard.Id]
	query := targetQuery{
		index: entry.index, excluded: entry.holders, retainedNodes: copies.retainedNodes,
		allowsSharedRack: p.allowsRepairInSharedRack(shard, copies), maxIncomingCount: maxIncomingCount, size: size, traffic: entry.traffic.writeRate,
		ownReservation: entry.reservation, ignoresReservations: len(copies.usableNodes) < int(shard.MinInSyncCopies),
	}
	if len(copies.usableNodes) < int(shard.MinInSyncCopies) {
		// The new copy will acknowledge writes beside the working members, so their racks weigh twice.
		query.retainedNodes = slices.Concat(copies.retainedNodes, copies.finalNodes)
	}
	query.avoidsFullNodes = size > 0 && !query.ignoresReservations
	query.leavesHeadroom = !p.waitsForFullMember(shard)
	query.avoidsBackoff = shard.TargetCopyCount == 1
	if p.lacksSecondRack(shard.Id, copies.usableNodes) {
		otherRackQuery := query
		otherRackQuery.avoidedRackNodes, otherRackQuery.allowsSharedRack = copies.usableNodes, true
		// A copy in the same rack helps only a shard that is below its minimum or its target.
		if target, isPossible := p.findTargetOrSlowNode(otherRackQuery); isPossible ||
			len(copies.usableNodes) >= int(shard.MinInSyncCopies) && len(copies.retainedNodes) >= int(shard.TargetCopyCount) {
			return target
		}
	}
	if len(copies.usableNodes) >= int(shard.TargetCopyCount) && !slices.ContainsFunc(entry.holders, (*nodeEntry).isDraining) {
		return p.findTarget(query)
	}
	target, _ := p.findTargetOrSlowNode(query)
	return target
}

// findTargetOrSlowNode returns a slow node only if waiting for the other nodes' recoveries would not help.
// isPossible is also true for a nil target if such a wait would help.
func (p *Planner) findTargetOrSlowNode(query targetQuery) (target *nodeEntry, isPossible bool) {
	for _, query.allowsSlowNode = range [...]bool{false, true} {
		eventualQuery := query
		eventualQuery.maxIncomingCount = math.MaxInt
		if target = p.findTarget(query); target != nil || p.findTarget(eventualQuery) != nil {
			return target, true
		}
	}
	return nil, false
}

// allowsRepairInSharedRack is false if the shard lacks only a rack, or the copies of lost racks.
// It is also false while the primary has lost two
// promotable members on healthy nodes: the primary is then about to be replaced, and a new member in its
// isolated rack would remove both from in_sync.
func (p *Planner) allowsRepairInSharedRack(shard *protocol.Shard, copies copySummary) bool {
	retainedCount := len(copies.retainedNodes)
	if len(copies.usableNodes) >= int(shard.MinInSyncCopies) &&
		(retainedCount >= int(shard.TargetCopyCount) || retainedCount-p.countNodesInLostRacks(copies.retainedNodes) >= p.getLiveCopyTarget(shard)) {
		return false
	}
	promotableCount := 0
	for _, member := range shard.InSync {
		if node := p.nodes[member.NodeId]; member.IsFailed && !member.IsDamaged && p.state.IsCopyVerified(member) &&
			node.condition.IsHealthy && node.record.Rack != p.shards[shard.Id].primary.record.Rack {
			promotableCount++
		}
	}
	return promotableCount < 2 && p.allowsSharedRack(shard, len(copies.usableNodes))
}

// findEventualTarget returns the node that takes a copy once the rebuild delay and the running recoveries have ended.
// An unhealthy or slow node then no longer occupies its rack.
func (p *Planner) findEventualTarget(shard *protocol.Shard, size int64) *nodeEntry {
	shard = shard.OmitLogCopies()
	copies := p.classifyCopies(shard)
	copies.retainedNodes = slices.DeleteFunc(copies.retainedNodes, func(node *nodeEntry) bool { return !node.condition.IsHealthy || node.condition.IsSlow })
	return p.findRepairTarget(shard, copies, math.MaxInt, size)
}

// CanAddCopy reports whether some node could take another copy of the shard, delays and disk space aside.
func (p *Planner) CanAddCopy(shard *protocol.Shard) bool {
	return p.findEventualTarget(shard, 0) != nil
}

// LacksSpaceForCopy reports whether disk space is all that keeps every node from taking another copy.
func (p *Planner) LacksSpaceForCopy(shard *protocol.Shard) bool {
	return (p.CanAddCopy(shard) || p.hasFullNodeInFreeRack(shard)) && p.findEventualTarget(shard, p.getCopySize(shard)) == nil
}

// chooseSurplusMember returns the member that a shard above its target loses first. A slow member precedes
// the others, since a dropped one would be rebuilt to replace it.
func (p *Planner) chooseSurplusMember(shard *protocol.Shard) *protocol.Copy {
	entry := p.shards[shard.Id]
	shard = shard.OmitLogCopies()
	memberNodes := entry.holders[:len(shard.InSync)]
	isLeaving := func(member *protocol.Copy) bool {
		node := p.nodes[member.NodeId]
		return node.record.IsDraining || node == entry.moveSource || !node.condition.IsUp || !p.state.IsCopyStarted(member)
	}
	return slices.MaxFunc(shard.InSync, func(a, b *protocol.Copy) int {
		nodeA, nodeB := p.nodes[a.NodeId], p.nodes[b.NodeId]
		return cmp.Or(
			compareBools(isLeaving(a), isLeaving(b)),
			cmp.Compare(getRackConflict(nodeA, memberNodes), getRackConflict(nodeB, memberNodes)),
			compareBools(a.Id != shard.PrimaryCopyId, b.Id != shard.PrimaryCopyId),
			compareBools(nodeA.condition.IsSlow, nodeB.condition.IsSlow),
			p.compareCopyCosts(entry.index, nodeA, nodeB),
		)
	})
}

// compareBools orders false before true.
func compareBools(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	default:
		return -1
	}
}
