package detector

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"syncset/internal/core/cluster"
	"syncset/internal/core/detector/linkmonitor"
	"syncset/internal/core/placement"
	"syncset/internal/core/protocol"
)

const (
	// slownessReviewInterval is the time between comparisons of the nodes.
	slownessReviewInterval = linkmonitor.LatencyReportInterval / 2
	// handoffPeriod is how long a slow node has without its primaries before its copies can be excluded.
	// It covers the report that began before the verdict, and the two later ones that exclusionRule examines.
	handoffPeriod = 3 * linkmonitor.LatencyReportInterval
	// A slow node returns once it has kept up for baseProbation, doubled for each earlier verdict. A node that then
	// works for verdictCountWindow starts with baseProbation again.
	baseProbation      = 5 * time.Second
	maxProbation       = 20 * time.Minute
	verdictCountWindow = time.Hour
	// restartGrace is how long a restarted node may be slow, since its caches are cold and its copies catch up.
	restartGrace = 5 * time.Second
	// A slow node that no shard needs may be silent for unneededTimeoutFactor times FailureTimeout.
	unneededTimeoutFactor = 8
	// More than one slow node in faultyNodeDivisor indicates a lack of capacity, which removing or moving copies would worsen.
	faultyNodeDivisor = 8
)

// slownessHistory is what the leader knows about one incarnation's speed.
type slownessHistory struct {
	// series are those that the node is an end of, and load is its smoothed LatencyReport.Load.
	series []*latencySeries
	load   float64
	// lateShare is the share of late reports, by intermittentRule, in the series without a slow end.
	lateShare float64
	shedding  sheddingController
	// latenessEndTime is when the last evidence against the node expires, conclusive or not.
	latenessEndTime time.Duration
	// congestionEndTime is when the node's last LatencyReport.IsCongested expires.
	congestionEndTime time.Duration

	// verdict is the value that Node.Slowness should have. It is immutable.
	verdict                   *protocol.Slowness
	verdictTime, lastSlowTime time.Duration
	earliestVerdictTime       time.Duration
	probation                 time.Duration
	// isUnneeded is set while all copies of a slow node are excluded. No write waits for it then, so declaring it
	// down after a short silence would only make its state flap.
	isUnneeded bool
	// needsRebuild is set once the node's copies are to be replaced.
	needsRebuild bool
	substitution substitution
}

// GetSlownessChange returns the change that commits the verdict on the node, or nil if the state has it.
func (m *NodeMonitor) GetSlownessChange() *protocol.SlownessChange {
	if verdict := m.slowness.verdict; verdict == m.Record.Slowness || proto.Equal(verdict, m.Record.Slowness) {
		return nil
	}
	return &protocol.SlownessChange{NodeId: m.Record.Id, Incarnation: m.Record.Incarnation, Slowness: m.slowness.verdict}
}

// reviewSlowness starts, advances and ends the verdicts.
func (d *Detector) reviewSlowness() {
	if d.now < d.latencies.nextReviewTime {
		return
	}
	d.latencies.nextReviewTime = d.now + slownessReviewInterval
	d.updateLatencies()
	for _, monitor := range d.monitorList {
		monitor.slowness.lateShare = d.findLateReports(monitor.slowness.series, intermittentRule, func(s *latencySeries) bool { return !s.hasSlowEnd() }).getShare()
	}
	var suspects []*NodeMonitor
	for _, monitor := range d.monitorList {
		if monitor.slowness.verdict != nil {
			d.reviewSlowNode(monitor)
			continue
		}
		d.reviewShedding(monitor)
		// A node that has just failed gets no primaries before it keeps up.
		if d.now < monitor.primaryBackoffEndTime && d.findLateAcknowledgements(monitor, exclusionRule).satisfiesRule(exclusionRule) {
			monitor.primaryBackoffEndTime = max(monitor.primaryBackoffEndTime, d.now+basePrimaryBackoff)
		}
		if monitor.slowness.lateShare > 0 && d.latencies.baseline != 0 && !monitor.Record.IsReplaced && d.now >= monitor.slowness.earliestVerdictTime {
			suspects = append(suspects, monitor)
		}
	}
	// The worst goes first, since its verdict clears its peers.
	slices.SortStableFunc(suspects, func(a, b *NodeMonitor) int { return cmp.Compare(b.slowness.lateShare, a.slowness.lateShare) })
	for _, suspect := range suspects {
		d.reviewSuspect(suspect)
	}
}

// reviewSuspect gives a late node a verdict, or else fewer primaries.
func (d *Detector) reviewSuspect(monitor *NodeMonitor) {
	evidence, isConclusive := d.findBestEvidence(monitor)
	if evidence == nil {
		return
	}
	h := &monitor.slowness
	h.latenessEndTime, isConclusive = d.now+minIncreaseInterval, isConclusive && !d.isLatenessCommon(monitor)
	if d.isHot(monitor) || evidence.SyncLatencyUs == 0 && d.areMostNodesCongested() || d.areMostNodesShortOfCPU() {
		return
	}
	hasPrimaries := d.hasShardWhere(monitor, func(shard *protocol.Shard) bool {
		return shard.ResolveHandoff().GetPrimary().GetNodeId() == monitor.Record.Id
	})
	isRelieved := !hasPrimaries || h.shedding.level == placement.MaxShedLevel
	isLong := time.Duration(evidence.ReplicationLatencyUs)*time.Microsecond > longDelayFactor*d.latencies.limit
	// Shedding takes up to 4 s, during which the queue behind a long delay would grow to seconds.
	if !isConclusive || !isLong && !isRelieved && d.mayLackCapacity(monitor) || !d.admitSlowNode(monitor, isLong) {
		if !isRelieved && d.now >= h.shedding.increaseTime+minIncreaseInterval {
			h.shedding.increaseLevel(d.now, shedIncrement)
		}
		return
	}
	// Handing off primaries cannot cure long delays, or a node that has none.
	evidence.ExcludesCopies = isLong || !hasPrimaries
	d.startVerdict(monitor, evidence)
}

func (d *Detector) startVerdict(monitor *NodeMonitor, evidence *protocol.Slowness) {
	h := &monitor.slowness
	if d.now-h.lastSlowTime > verdictCountWindow {
		h.probation = 0
	}
	h.verdict, h.verdictTime, h.lastSlowTime = evidence, d.now, d.now
	h.probation = min(max(2*h.probation, baseProbation), maxProbation)
	h.shedding.increaseLevel(d.now, placement.MaxShedLevel)
}

// mayLackCapacity reports whether a late node more likely has too many primaries than a fault: it is getting
// them back after repeated verdicts, or many nodes in other racks shed theirs.
func (d *Detector) mayLackCapacity(suspect *NodeMonitor) bool {
	sheddingCount := d.countNodes(func(monitor *NodeMonitor) bool {
		return monitor.isShedding() && monitor.Record.Rack != suspect.Record.Rack
	})
	return suspect.slowness.shedding.isReturning && suspect.slowness.probation > baseProbation || sheddingCount >= d.getMaxFaultyNodeCount()
}

// findBestEvidence prefers conclusive evidence.
func (d *Detector) findBestEvidence(monitor *NodeMonitor) (best *protocol.Slowness, isConclusive bool) {
	for _, rule := range [...]latencyRule{severeRule, steadyRule, intermittentRule, stutterRule, stallRule} {
		evidence, isConclusive := d.findEvidence(monitor, rule)
		if isConclusive {
			return evidence, true
		}
		best = cmp.Or(best, evidence)
	}
	return best, false
}

// countNodes returns the number of nodes for which condition holds.
func (d *Detector) countNodes(condition func(*NodeMonitor) bool) (nodeCount int) {
	for _, monitor := range d.monitorList {
		if condition(monitor) {
			nodeCount++
		}
	}
	return nodeCount
}

// isLatenessCommon compares suspect with the nodes of the other racks. Their links would understate it, since a node that sheds primaries has fewer.
func (d *Detector) isLatenessCommon(suspect *NodeMonitor) bool {
	isComparable := func(monitor *NodeMonitor) bool {
		return monitor.Record.Rack != suspect.Record.Rack && monitor.Status.IsUp && monitor.slowness.verdict == nil
	}
	lateCount := d.countNodes(func(monitor *NodeMonitor) bool {
		return isComparable(monitor) && d.now < monitor.slowness.latenessEndTime
	})
	return lateCount > 1 && contrastFactor*lateCount > d.countNodes(isComparable)
}

// areMostNodesShortOfCPU reports that the scheduler decides which node is slowest, so that none is at fault.
func (d *Detector) areMostNodesShortOfCPU() bool {
	return 2*d.countNodes(func(monitor *NodeMonitor) bool { return monitor.Health.GetIsShortOfCpu() }) > len(d.monitorList)
}

// areMostNodesCongested reports a saturated network, in which the order of the packets decides which node is slowest.
func (d *Detector) areMostNodesCongested() bool {
	return 2*d.countNodes(func(monitor *NodeMonitor) bool { return d.now < monitor.slowness.congestionEndTime }) > len(d.monitorList)
}

// admitSlowNode reports whether suspect may be slow too. The limit is the size of the largest rack, and a third of all nodes.
// Slow nodes in several racks share shards, which can spare only one copy, so their limit is lower unless isSevere.
// At the limit it ends the probation of the node that has kept up longest.
func (d *Detector) admitSlowNode(suspect *NodeMonitor, isSevere bool) bool {
	var slowNodes []*slownessHistory
	rackSizes, maxRackSize, spansRacks := map[string]int{}, 0, false
	for _, monitor := range d.monitorList {
		rackSizes[monitor.Record.Rack]++
		maxRackSize = max(maxRackSize, rackSizes[monitor.Record.Rack])
		if monitor.slowness.verdict != nil && monitor.Status.IsUp {
			slowNodes, spansRacks = append(slowNodes, &monitor.slowness), spansRacks || monitor.Record.Rack != suspect.Record.Rack
		}
	}
	limit := min(maxRackSize, max(1, len(d.monitorList)/3))
	if spansRacks && !isSevere {
		limit = min(limit, d.getMaxFaultyNodeCount())
	}
	if len(slowNodes) < limit {
		return true
	}
	recovered := slices.MinFunc(slowNodes, func(a, b *slownessHistory) int { return cmp.Compare(a.lastSlowTime, b.lastSlowTime) })
	if d.now-recovered.lastSlowTime < max(baseProbation, recovered.probation/4) {
		return false
	}
	recovered.endVerdict(d.now)
	return len(slowNodes) == limit
}

// endVerdict lets the node's primaries return step by step.
func (h *slownessHistory) endVerdict(now time.Duration) {
	h.verdict, h.isUnneeded, h.needsRebuild, h.substitution = nil, false, false, substitution{}
	h.shedding.lowerLevel(now, shedIncrement)
	for _, s := range h.series {
		*s = latencySeries{observer: s.observer, peer: s.peer} // The old reports must not start the next verdict.
	}
}

func (d *Detector) reviewSlowNode(monitor *NodeMonitor) {
	h := &monitor.slowness
	for _, rule := range probationRules {
		if late := d.findLateAcknowledgements(monitor, rule); late.satisfiesRule(rule) && !d.matchesBackground(monitor, late, rule) {
			_, lastTime := late.countStalls()
			h.lastSlowTime = max(h.lastSlowTime, lastTime)
		}
	}
	if !monitor.Status.IsUp || monitor.Status.IsDegraded {
		h.lastSlowTime = d.now
	}
	// Without any write, an exclusion would cost redundancy and gain nothing.
	// Nor does a node that keeps up need a rebuild.
	probation, isOverdue := max(h.probation, baseProbation), d.GetRemainingRebuildDelay(monitor) <= 0
	if len(d.latencies.list) == 0 || isOverdue && !h.needsRebuild {
		probation = baseProbation
	}
	if d.now-h.lastSlowTime >= probation {
		h.endVerdict(d.now)
		return
	}
	h.needsRebuild = h.needsRebuild || isOverdue && d.canReplaceSlowNodes(monitor.Record.Rack)
	verdict := proto.CloneOf(h.verdict)
	verdict.ExcludesCopies = verdict.ExcludesCopies || d.now-h.verdictTime >= handoffPeriod && d.findLateAcknowledgements(monitor, exclusionRule).satisfiesRule(exclusionRule)
	verdict.SubstitutedShardIds = d.reviewSubstitution(monitor, verdict.ExcludesCopies)
	verdict.RetainedShardIds, h.isUnneeded = nil, true
	for _, id := range d.planner.ListShardsOnNode(monitor.Record.Id) {
		shard := d.state.GetShard(id)
		// No shard lacks a copy for long to save time.
		if !d.CanSpareCopy(shard, monitor.Record.Id) || isOverdue && (!h.needsRebuild || !d.planner.CanReplaceSlowCopy(shard, monitor.Record.Id)) {
			verdict.RetainedShardIds = append(verdict.RetainedShardIds, id)
		}
		h.isUnneeded = h.isUnneeded && d.state.IsCopyExcluded(shard, monitor.Record.Id) &&
			!slices.ContainsFunc(shard.InSync, func(member *protocol.Copy) bool { return member.NodeId == monitor.Record.Id })
	}
	h.verdict = verdict
}

// canReplaceSlowNodes reports whether few enough nodes shed primaries, in the rack and in all, for the others to take their copies.
func (d *Detector) canReplaceSlowNodes(rack string) bool {
	isInRack := func(monitor *NodeMonitor) bool { return monitor.Record.Rack == rack }
	return d.countNodes((*NodeMonitor).isShedding) <= d.getMaxFaultyNodeCount() &&
		d.countNodes(func(monitor *NodeMonitor) bool { return isInRack(monitor) && monitor.isShedding() }) <= max(1, d.countNodes(isInRack)/faultyNodeDivisor)
}

func (d *Detector) getMaxFaultyNodeCount() int {
	return max(2, len(d.monitorList)/faultyNodeDivisor)
}

// matchesBackground reports whether the rest of the cluster is late about as often as the slow node. That excuses stalls.
// During a shortage of CPU time it excuses any lateness without the contrast of a verdict. No verdict starts then, so the node cannot flap.
func (d *Detector) matchesBackground(monitor *NodeMonitor, late lateReports, rule latencyRule) bool {
	factor := float64(probationContrastFactor)
	if d.areMostNodesShortOfCPU() {
		factor = contrastFactor
	} else if rule.minStallCount == 0 {
		return false
	}
	share, _ := d.getBackgroundShare(monitor, backgroundKey{rule: rule})
	return late.getShare() < factor*share
}

// CanSpareCopy reports whether enough members of the shard, other than one on node, work and will keep working,
// and the shard does not need the rack of node as its second one.
// A draining member is dropped only from a complete shard, so its shard spares no copy.
func (d *Detector) CanSpareCopy(shard *protocol.Shard, node protocol.NodeID) bool {
	isDraining := func(member *protocol.Copy) bool {
		return member.NodeId != node && d.monitors[member.NodeId].Record.IsDraining
	}
	isRemaining := func(member *protocol.Copy) bool {
		return member.NodeId != node && d.monitors[member.NodeId].Status.Rank < RankLeaving
	}
	return !slices.ContainsFunc(shard.InSync, isDraining) && cluster.HasSpareCopy(shard, isRemaining) && !d.state.NeedsRackOfNode(shard, node, isRemaining)
}

func (d *Detector) getHeartbeatTimeout(monitor *NodeMonitor) time.Duration {
	if monitor.slowness.isUnneeded {
		return unneededTimeoutFactor * d.options.FailureTimeout
	}
	return d.options.FailureTimeout
}
