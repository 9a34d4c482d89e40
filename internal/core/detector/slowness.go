package detector

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"syncset/internal/core/cluster"
	"syncset/internal/core/detector/linkmonitor"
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
)

// slownessHistory is what the leader knows about one incarnation's speed.
type slownessHistory struct {
	// series are those that the node is an end of, and load is its smoothed LatencyReport.Load.
	series []*latencySeries
	load   float64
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
	var suspects []*NodeMonitor
	shares := map[*NodeMonitor]float64{}
	for _, monitor := range d.monitorList {
		if monitor.slowness.verdict != nil {
			d.reviewSlowNode(monitor)
			continue
		}
		// A node that has just failed gets no primaries before it keeps up.
		if d.now < monitor.primaryBackoffEndTime && d.findLateAcknowledgements(monitor, exclusionRule).satisfiesRule(exclusionRule) {
			monitor.primaryBackoffEndTime = max(monitor.primaryBackoffEndTime, d.now+basePrimaryBackoff)
		}
		share := d.findLateReports(monitor.slowness.series, intermittentRule, func(s *latencySeries) bool { return !s.hasSlowEnd() }).getShare()
		if share > 0 && d.latencies.baseline != 0 && !monitor.Record.IsReplaced && d.now >= monitor.slowness.earliestVerdictTime {
			suspects, shares[monitor] = append(suspects, monitor), share
		}
	}
	// The worst goes first, since its verdict clears its peers.
	slices.SortStableFunc(suspects, func(a, b *NodeMonitor) int { return cmp.Compare(shares[b], shares[a]) })
	for _, suspect := range suspects {
		d.reviewSuspect(suspect)
	}
}

func (d *Detector) reviewSuspect(monitor *NodeMonitor) {
	for _, rule := range [...]latencyRule{severeRule, steadyRule, intermittentRule, stallRule} {
		evidence := d.findEvidence(monitor, rule)
		if evidence == nil {
			continue
		}
		if d.isHot(monitor) || evidence.SyncLatencyUs == 0 && d.areMostNodesCongested() || !d.admitSlowNode() {
			return
		}
		h := &monitor.slowness
		if d.now-h.lastSlowTime > verdictCountWindow {
			h.probation = 0
		}
		// Handing off primaries cannot cure long delays, or a node that has none.
		isLong := time.Duration(evidence.ReplicationLatencyUs)*time.Microsecond > longDelayFactor*d.latencies.limit
		evidence.ExcludesCopies = isLong || !d.hasShardWhere(monitor, func(shard *protocol.Shard) bool {
			return shard.ResolveHandoff().GetPrimary().GetNodeId() == monitor.Record.Id
		})
		h.verdict, h.verdictTime, h.lastSlowTime = evidence, d.now, d.now
		h.probation = min(max(2*h.probation, baseProbation), maxProbation)
		return
	}
}

// areMostNodesCongested reports a saturated network, in which the order of the packets decides which node is slowest.
func (d *Detector) areMostNodesCongested() bool {
	congestedCount := 0
	for _, monitor := range d.monitorList {
		if d.now < monitor.slowness.congestionEndTime {
			congestedCount++
		}
	}
	return 2*congestedCount > len(d.monitorList)
}

// admitSlowNode reports whether one more node may be slow. The limit is the size of the largest rack, and a third of all
// nodes. At the limit it ends the probation of the node that has kept up longest, so that a later review can succeed.
func (d *Detector) admitSlowNode() bool {
	var slowNodes []*slownessHistory
	rackSizes, maxRackSize, shortOfCPUCount := map[string]int{}, 0, 0
	for _, monitor := range d.monitorList {
		rackSizes[monitor.Record.Rack]++
		maxRackSize = max(maxRackSize, rackSizes[monitor.Record.Rack])
		if monitor.slowness.verdict != nil && monitor.Status.IsUp {
			slowNodes = append(slowNodes, &monitor.slowness)
		}
		if monitor.Health.GetIsShortOfCpu() {
			shortOfCPUCount++
		}
	}
	if 2*shortOfCPUCount > len(d.monitorList) {
		return false // The scheduler decides which node is slowest, and none is at fault.
	}
	if len(slowNodes) < min(maxRackSize, max(1, len(d.monitorList)/3)) {
		return true
	}
	recovered := slices.MinFunc(slowNodes, func(a, b *slownessHistory) int { return cmp.Compare(a.lastSlowTime, b.lastSlowTime) })
	if d.now-recovered.lastSlowTime >= baseProbation {
		recovered.endVerdict()
	}
	return false
}

func (h *slownessHistory) endVerdict() {
	h.verdict, h.isUnneeded = nil, false
	for _, s := range h.series {
		*s = latencySeries{observer: s.observer, peer: s.peer} // The old reports must not start the next verdict.
	}
}

func (d *Detector) reviewSlowNode(monitor *NodeMonitor) {
	h := &monitor.slowness
	for _, rule := range probationRules {
		if late := d.findLateAcknowledgements(monitor, rule); late.satisfiesRule(rule) && !d.areStallsCommon(monitor, late, rule) {
			_, lastTime := late.countStalls()
			h.lastSlowTime = max(h.lastSlowTime, lastTime)
		}
	}
	if !monitor.Status.IsUp || monitor.Status.IsDegraded {
		h.lastSlowTime = d.now
	}
	// Without any write, an exclusion would cost redundancy and gain nothing.
	probation := max(h.probation, baseProbation)
	if len(d.latencies.list) == 0 {
		probation = baseProbation
	}
	if d.now-h.lastSlowTime >= probation {
		h.endVerdict()
		return
	}
	verdict := proto.CloneOf(h.verdict)
	verdict.ExcludesCopies = verdict.ExcludesCopies || d.now-h.verdictTime >= handoffPeriod && d.findLateAcknowledgements(monitor, exclusionRule).satisfiesRule(exclusionRule)
	verdict.RetainedShardIds, h.isUnneeded = nil, true
	for _, id := range d.planner.ListShardsOnNode(monitor.Record.Id) {
		shard := d.state.GetShard(id)
		// No shard lacks a copy for long to save time.
		if !d.CanSpareCopy(shard, monitor.Record.Id) || monitor.Status.NeedsRebuild && !d.planner.CanReplaceSlowCopy(shard) {
			verdict.RetainedShardIds = append(verdict.RetainedShardIds, id)
		}
		h.isUnneeded = h.isUnneeded && d.state.IsCopyExcluded(shard, monitor.Record.Id) &&
			!slices.ContainsFunc(shard.InSync, func(member *protocol.Copy) bool { return member.NodeId == monitor.Record.Id })
	}
	h.verdict = verdict
}

// areStallsCommon reports whether rule counts stalls, and the rest of the cluster stalls about as often as the node.
func (d *Detector) areStallsCommon(monitor *NodeMonitor, late lateReports, rule latencyRule) bool {
	if rule.minStallCount == 0 {
		return false
	}
	share, _ := d.getBackgroundShare(monitor, backgroundKey{rule: rule})
	return late.getShare() < probationContrastFactor*share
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
