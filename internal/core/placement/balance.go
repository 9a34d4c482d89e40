package placement

import (
	"cmp"
	"math"
	"slices"

	"syncset/internal/core/protocol"
)

// balancingScope limits balancing while a node that is down may still return. Each scope includes the earlier ones.
type balancingScope uint8

const (
	// scopeOverload hands off only the primaries of nodes that are overloaded or shed them, and returns those.
	scopeOverload balancingScope = iota
	// scopePrimaries applies if all such nodes are in lost racks, and those are at least 1/lostRackDivisor of all racks. The
	// other nodes then have no capacity for an uneven load.
	scopePrimaries
	scopeAll
)

const lostRackDivisor = 3

func (p *Planner) getBalancingScope() balancingScope {
	scope := scopeAll
	for _, node := range p.nodeList {
		if !node.condition.IsUp && !node.condition.NeedsRebuild && !node.record.IsDraining {
			if scope = scopePrimaries; !p.getLostRacks()[node.record.Rack] || len(p.getLostRacks())*lostRackDivisor < p.rackCount {
				return scopeOverload
			}
		}
	}
	return scope
}

// planBalancing continues the pass over all shards. Only settled shards move copies.
func (p *Planner) planBalancing(plan *Plan, isBusy func(protocol.ShardID) bool) {
	if len(p.balanceQueue) == 0 && (p.needsBalancePass || p.isDirectPass) {
		p.isDirectPass, p.needsBalancePass = p.needsBalancePass, false
		for shard := range p.state.IterateShards {
			p.balanceQueue = append(p.balanceQueue, shard.Id)
		}
	}
	if len(p.balanceQueue) == 0 {
		return
	}
	scope := p.getBalancingScope()
	var index *indexLoads
	var bounds targetBounds
	var meanPrimaryCount float64
	for checkCount := 0; len(p.balanceQueue) > 0 && checkCount < maxBalanceChecksPerPlan && len(plan.Placements) < maxBalanceStepsPerPlan; checkCount++ {
		shard := p.state.GetShard(p.balanceQueue[0])
		p.balanceQueue = p.balanceQueue[1:]
		if shard == nil || isBusy(shard.Id) {
			continue
		}
		if entry := p.shards[shard.Id]; entry.index != index {
			index, bounds = entry.index, p.findTargetBounds(entry.index)
			meanPrimaryCount = float64(index.sum.primaryCount) / float64(max(1, p.countAcceptingNodes()))
		}
		if successor := p.findTrafficHandoffTarget(shard); successor != nil {
			p.planHandoff(plan, shard, successor)
		} else if scope < scopeAll || p.unsettledShards[shard.Id] || !p.planMove(plan, shard, bounds) {
			p.planPrimaryMove(plan, shard, meanPrimaryCount, scope, bounds.lacksDiskReports && p.hasInheritedShards)
		}
	}
}

// copyCounts holds a node's number of copies, or of primaries, in one index and in all.
type copyCounts struct {
	inIndex, inTotal int32
}

// improvesBalance reports whether moving one unit from a node with source counts to a node with
// target counts improves the balance enough. Such a move lowers the sum of squared index counts, or
// keeps it and lowers that of the totals, so balancing terminates.
func improvesBalance(source, target copyCounts) bool {
	const minTotalDifference, toleratedTotalFraction = 3, 10
	indexDifference := source.inIndex - target.inIndex
	return indexDifference >= 2 ||
		indexDifference == 1 && source.inTotal-target.inTotal >= max(minTotalDifference, source.inTotal/toleratedTotalFraction)
}

func (l *indexLoads) getCopyCounts(node *nodeEntry) copyCounts {
	return copyCounts{l.getLoad(node).copyCount, node.total.copyCount}
}

// targetBounds holds lower bounds for the possible targets of an index's moves, which spare a balanced shard the search for one.
type targetBounds struct {
	// lowestCounts covers the nodes up to the low utilization limit. The other two fields cover those above it.
	lowestCounts, lowestFullerCounts copyCounts
	lowestFullerUtilization          float64
	// lacksDiskReports means that the utilizations and the traffic are not known yet.
	lacksDiskReports bool
}

func (p *Planner) findTargetBounds(index *indexLoads) targetBounds {
	maxCounts := copyCounts{math.MaxInt32, math.MaxInt32}
	bounds := targetBounds{maxCounts, maxCounts, math.Inf(1), p.awaitsDiskReports()}
	for _, node := range p.nodeList {
		if !node.acceptsCopies() {
			continue
		}
		lowest, counts := &bounds.lowestCounts, index.getCopyCounts(node)
		if utilization := node.getUtilization(0); utilization > p.limits.low {
			lowest, bounds.lowestFullerUtilization = &bounds.lowestFullerCounts, min(bounds.lowestFullerUtilization, utilization)
		}
		*lowest = copyCounts{min(lowest.inIndex, counts.inIndex), min(lowest.inTotal, counts.inTotal)}
	}
	return bounds
}

// planMove adds a copy that will replace one which shares a rack, or is on a node that is short of space or overloaded.
// Each move reduces the rack conflicts, or else the highest utilizations above the low limit, or else the
// traffic above its low limit, or else improves the balance of the counts, so balancing terminates.
func (p *Planner) planMove(plan *Plan, shard *protocol.Shard, bounds targetBounds) bool {
	entry := p.shards[shard.Id]
	if shard.IsRestoring || entry.primary.outgoingCount >= p.options.MaxRecoveriesPerNode {
		return false
	}
	sources := slices.Clone(entry.holders)
	slices.SortStableFunc(sources, func(a, b *nodeEntry) int { return p.compareCopyCosts(entry.index, b, a) })
	for _, source := range sources {
		// A move waits for the best target. One to the second best would be followed by another move.
		target := p.findMoveTarget(shard, source, bounds)
		if target != nil && target.incomingCount < p.options.MaxRecoveriesPerNode && target.condition.AcceptsPrimaries {
			entry.moveSource = source
			p.countNewCopy(shard.Id, target)
			plan.Placements = append(plan.Placements, &protocol.Placement{
				ShardId: shard.Id, ConfigVersion: shard.ConfigVersion, AddedNodeIds: []protocol.NodeID{target.record.Id},
				Departure: p.buildDeparture(entry, source),
			})
			return true
		}
	}
	return false
}

// findMoveTarget returns the best node for the shard's copy on source, or nil if the copy should stay.
func (p *Planner) findMoveTarget(shard *protocol.Shard, source *nodeEntry, bounds targetBounds) *nodeEntry {
	entry := p.shards[shard.Id]
	sourceConflict, sourceCounts := getRackConflict(source, entry.holders), entry.index.getCopyCounts(source)
	findTarget := func(query targetQuery, maxConflict int) *nodeEntry {
		query.retainedNodes = slices.DeleteFunc(slices.Clone(entry.holders), func(node *nodeEntry) bool { return node == source })
		query.index, query.allowsSharedRack, query.maxIncomingCount = entry.index, maxConflict > 0, math.MaxInt
		query.size, query.traffic = entry.size, entry.traffic.writeRate
		if query.excluded == nil {
			query.excluded = p.listMoveExclusions(shard)
		}
		target := p.findTarget(query)
		if target == nil || getRackConflict(target, query.retainedNodes) > maxConflict {
			return nil
		}
		return target
	}
	if sourceConflict > 0 && p.rackCount > 1 {
		if target := findTarget(targetQuery{excluded: entry.holders}, sourceConflict-1); target != nil {
			return target
		}
	}
	if bounds.lacksDiskReports {
		return nil
	}
	if utilization := source.getUtilization(0); utilization > p.limits.high && entry.size > 0 {
		query := targetQuery{maxUtilization: min(utilization, 1) - minUtilizationGain}
		target := cmp.Or(findTarget(targetQuery{maxUtilization: p.limits.low}, sourceConflict), findTarget(query, sourceConflict))
		if query.excluded = entry.holders; target == nil && utilization > criticalUtilization {
			return findTarget(query, sourceConflict)
		}
		return target
	}
	maxUtilization := max(p.limits.low, min(source.getUtilization(-entry.size), p.limits.high-highLimitMargin))
	if p.shouldShedCopy(entry, source) {
		return findTarget(targetQuery{maxUtilization: maxUtilization, maxTraffic: p.getMaxTrafficForRelief(source), prefersIdleNode: true}, sourceConflict)
	}
	if improvesBalance(sourceCounts, bounds.lowestCounts) ||
		maxUtilization >= bounds.lowestFullerUtilization && improvesBalance(sourceCounts, bounds.lowestFullerCounts) {
		target := findTarget(targetQuery{maxUtilization: maxUtilization, maxTraffic: p.getMaxTrafficForCounts(source, entry.traffic.writeRate)}, sourceConflict)
		if target != nil && improvesBalance(sourceCounts, entry.index.getCopyCounts(target)) {
			return target
		}
	}
	return nil
}

// planPrimaryMove hands off a primary whose copy is surplus, or whose node leads too many shards. With lacksTraffic,
// an earlier leader may have had the traffic as a reason for that.
func (p *Planner) planPrimaryMove(plan *Plan, shard *protocol.Shard, meanPrimaryCount float64, scope balancingScope, lacksTraffic bool) {
	entry, target := p.shards[shard.Id], p.findHandoffTarget(shard)
	if target == nil || !p.state.IsPrimaryAvailable(shard) {
		return
	}
	source, targetNode, movedTraffic := entry.primary, p.nodes[target.NodeId], entry.traffic.getPrimaryTraffic()
	needsRelief := p.needsRelief(entry)
	if scope == scopeOverload && !needsRelief && targetNode.condition.ShedLevel == 0 {
		return
	}
	crossesMean := float64(entry.index.getLoad(source).primaryCount) > meanPrimaryCount && float64(entry.index.getLoad(targetNode).primaryCount) < meanPrimaryCount
	shouldMove := p.improvesPrimaryBalance(entry, targetNode) && (crossesMean || needsRelief || !p.isDirectPass) &&
		(source.condition.ShedLevel > targetNode.condition.ShedLevel || !lacksTraffic && float64(targetNode.traffic+movedTraffic) <= p.getMaxTrafficForCounts(source, movedTraffic))
	if p.unsettledShards[shard.Id] {
		completeShard := shard.OmitLogCopies()
		copies := p.classifyCopies(completeShard)
		if len(shard.InSync) > int(shard.TargetCopyCount) || p.hasReplacedFullMember(shard) || p.hasSurplusInLiveRacks(completeShard, copies) {
			shouldMove = scope > scopeOverload && p.chooseSurplusMember(shard).Id == shard.PrimaryCopyId
		} else if len(copies.finalNodes) < int(shard.MinInSyncCopies) || len(shard.InSync) > len(copies.finalNodes) || len(entry.receivers) > 0 {
			return // A handoff would interrupt the repair.
		}
	}
	if shouldMove {
		p.planHandoff(plan, shard, target)
	}
}

func (p *Planner) planHandoff(plan *Plan, shard *protocol.Shard, successor *protocol.Copy) {
	p.CountNewPrimary(shard.Id, successor.NodeId)
	plan.Placements = append(plan.Placements, &protocol.Placement{ShardId: shard.Id, ConfigVersion: shard.ConfigVersion, SuccessorCopyId: successor.Id})
}

func (p *Planner) canHandOff(shard *protocol.Shard) bool {
	shard = p.state.GetShard(shard.Id) // The caller's can omit the log copies.
	return shard.SuccessorCopyId == 0 && !shard.IsRestoring && !shard.UsesLogCopies() && p.state.IsPrimaryAvailable(shard)
}

func (p *Planner) canSucceedPrimary(shard *protocol.Shard, member *protocol.Copy) bool {
	node := p.nodes[member.NodeId]
	entry := p.shards[shard.Id]
	isEligible := node.condition.AcceptsPrimaries || node.canCatchUp() && entry.primary.condition.IsDiskFull ||
		node.condition.IsSlow && node.condition.IsHealthy && !node.condition.HasFailedRecently &&
			entry.primary != nil && p.isAbovePrimaryLimit(entry.index, entry.primary, 0)
	return member.Id != shard.PrimaryCopyId && p.state.IsCopyStarted(member) && isEligible && !node.record.IsDraining &&
		!p.state.IsCopySubstituted(shard, member.NodeId) && !p.AwaitsPostings(shard, member)
}

// findHandoffTarget returns the started replica whose node leads the fewest shards, or nil. A node in a backoff is the
// last choice, and only of a primary on a full disk, whose shard refuses writes until the handoff. A slow node is a choice
// only of a node above the primary limit.
func (p *Planner) findHandoffTarget(shard *protocol.Shard) *protocol.Copy {
	var best *protocol.Copy
	for _, member := range shard.InSync {
		node := p.nodes[member.NodeId]
		if !p.canSucceedPrimary(shard, member) {
			continue
		}
		if best == nil || cmp.Or(
			compareBools(node.isInBackoff(), p.nodes[best.NodeId].isInBackoff()),
			p.ComparePostings(shard.Id, member, best),
			p.ComparePrimaryLoads(shard.Id, member.NodeId, best.NodeId),
		) < 0 {
			best = member
		}
	}
	return best
}
