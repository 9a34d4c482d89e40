package detector

import (
	"slices"
	"time"

	"syncset/internal/core/invariant"
	"syncset/internal/core/placement"
	"syncset/internal/core/protocol"
)

const (
	// failureCountWindow is how long a node must work before its failure count is reset.
	failureCountWindow = time.Minute
	// A node that returns leads no shard for basePrimaryBackoff, doubled for each recent failure.
	basePrimaryBackoff = time.Second
	// A node that was unreachable stays down for minEvictionDuration unless it restarts, so that the
	// second failure of a flapping node stalls no shard. See journal/flapping-nodes.md.
	minEvictionDuration = 2 * time.Second
	// From its second recent failure on, a node that returns without a restart stays down for
	// baseReadmissionBackoff, doubled for each further failure.
	baseReadmissionBackoff = 2 * time.Second
	maxPrimaryBackoff      = 30 * time.Second
	maxReadmissionBackoff  = 10 * time.Second
	// A node that reports a damaged copy has RankBackoff for baseDamageBackoff. That doubles if the damage recurs
	// within maxDamageBackoff of its end, because a disk that cannot read still completes a rebuild.
	baseDamageBackoff, maxDamageBackoff = time.Minute, 16 * time.Minute
	// maxStopDelay bounds how long a stopping node waits for its roles to be handed off.
	maxStopDelay = 3 * time.Second
	// balancingDelay is how long the nodes' status must be stable before balancing starts.
	balancingDelay = time.Second
)

// Rank orders nodes by their eligibility to lead shards. Lower is better.
type Rank uint8

const (
	// RankEligible nodes can take more primaries.
	RankEligible Rank = iota
	// RankBackoff nodes keep their primaries but get no more if another node can take them.
	RankBackoff
	// RankDraining and higher make a node hand its primaries to any node of a lower rank.
	RankDraining
	// RankSlow nodes are much slower than their peers.
	RankSlow
	// RankLeaving nodes are stopping or degraded.
	RankLeaving
	// RankDown is also the rank of a primary that must be replaced by whatever member qualifies.
	RankDown
)

// Status is everything about a node that decisions on its shards depend on.
type Status struct {
	placement.NodeCondition
	Rank Rank
	// IsDegraded means that the node sends heartbeats, but its disk is stalled, it has no cluster state,
	// or it is cut off from its peers.
	IsDegraded bool
	// IsHandoffDelayed is set for a while after a planned handoff from this node has failed.
	IsHandoffDelayed bool
}

// nodeHistory damps a node that fails repeatedly.
type nodeHistory struct {
	failureCount    int
	lastFailureTime time.Duration
	failureCause    string
	lastHealthyTime time.Duration
	// returnTime is when the node last came up.
	returnTime time.Duration
	// downtimeAtReturn is how much of the rebuild delay had elapsed by then. It is zero once the node has caught up.
	downtimeAtReturn time.Duration
	// The backoffs run from the last time at which the node was unusable.
	primaryBackoffEndTime, readmissionTime time.Duration
	handoffRetryTime                       time.Duration
	damageBackoff, damageBackoffEndTime    time.Duration
	// failedHandoffCount counts the calls of DelayHandoffs that began a delay since the node became degraded.
	failedHandoffCount int
	// hasSymptom is set while the node has had a reason to be degraded since symptomStartTime.
	hasSymptom       bool
	symptomStartTime time.Duration
	// lacksState is set if the node's process has received no cluster state by firstStateDeadline.
	lacksState         bool
	firstStateDeadline time.Duration
	// stopDeadline is nonzero once the node has announced its stop.
	stopDeadline time.Duration
	hasStopped   bool
	isolation    isolationEvidence
	// stallEndTime is when the last report of RecordStalledNodes expires.
	stallEndTime time.Duration
}

func (h *nodeHistory) resetIncarnationHistory() {
	h.readmissionTime, h.stopDeadline, h.hasStopped, h.isolation = 0, 0, false, isolationEvidence{}
	h.lacksState, h.firstStateDeadline, h.stallEndTime = false, 0, 0
	h.damageBackoff, h.damageBackoffEndTime = 0, 0
}

func (d *Detector) recordFailure(monitor *NodeMonitor) {
	if d.now-monitor.lastFailureTime > failureCountWindow {
		monitor.failureCount = 0
	}
	if monitor.stopDeadline == 0 && !monitor.isProvisionallyDown {
		monitor.failureCount++
		monitor.lastFailureTime = d.now
	}
	if !monitor.isReachable && !monitor.isProvisionallyDown {
		monitor.readmissionTime = d.now + minEvictionDuration
	}
	d.resetBackoff(monitor)
}

// markUnreachable counts a failure during a backoff as a repeated one. It has stalled no shard, so it
// does not double a backoff that already runs from the node's return.
func (d *Detector) markUnreachable(monitor *NodeMonitor) {
	if monitor.isReachable && !monitor.Status.IsUp && monitor.isInBackoff() {
		monitor.failureCount, monitor.lastFailureTime = max(monitor.failureCount, 2), d.now
	}
	monitor.isReachable = false
}

// isInBackoff is true until a heartbeat follows readmissionTime, since a silent node may be failing again.
func (m *NodeMonitor) isInBackoff() bool {
	return m.lastHeardTime < m.readmissionTime
}

func (d *Detector) resetBackoff(monitor *NodeMonitor) {
	const maxDoublingCount = 8
	doublingCount := min(max(0, monitor.failureCount-1), maxDoublingCount)
	monitor.primaryBackoffEndTime = d.now + min(basePrimaryBackoff<<doublingCount, maxPrimaryBackoff)
	if doublingCount > 0 {
		monitor.readmissionTime = d.now + min(baseReadmissionBackoff<<(doublingCount-1), maxReadmissionBackoff)
		monitor.primaryBackoffEndTime += monitor.readmissionTime - d.now
	}
}

// updateStatus derives the node's status, and schedules its shards for review if that has changed.
func (d *Detector) updateStatus(monitor *NodeMonitor) {
	previous, health := monitor.Status, monitor.Health
	status := Status{IsHandoffDelayed: d.now < monitor.handoffRetryTime}
	// A process that is short of CPU time, or was paused, measures long fsyncs on a healthy disk.
	isDiskStalled := health.GetIsDiskStalled() && (previous.IsDegraded || getSchedulingDelay(health) < d.options.FailureTimeout/6)
	if !monitor.hasSymptom {
		monitor.symptomStartTime, monitor.failedHandoffCount = d.now, 0
	}
	monitor.hasSymptom = monitor.isReachable && (isDiskStalled || monitor.lacksState || d.isIsolated(monitor))
	status.IsDegraded = monitor.hasSymptom && (previous.IsDegraded || d.allowsDegradation(monitor))
	isStalled := status.IsDegraded && (health.GetIsDiskStalled() || monitor.lacksState)
	isNewStall := isStalled && d.now >= monitor.primaryBackoffEndTime
	if !monitor.isReachable || isStalled {
		d.resetBackoff(monitor)
	}
	if previous.IsUp && isStalled && health.GetIsDiskStalled() {
		d.reviewStall(monitor)
	}
	status.IsSlow, status.ShedLevel = monitor.slowness.verdict != nil, monitor.slowness.shedding.level
	isSubstituted := monitor.isSubstituted()
	switch {
	case !monitor.isReachable || d.hasStopped(monitor):
	case previous.IsUp:
		status.IsUp = !isStalled || monitor.slowness.isUnneeded || isSubstituted || d.isRequiredForMinInSync(monitor)
	default:
		status.IsUp = !isStalled && !monitor.isInBackoff() || d.needsReadmission(monitor, isStalled) || !status.IsDegraded && d.needsRackOf(monitor)
	}
	if previous.IsUp && !status.IsUp {
		monitor.failureCause = monitor.describeFailureCause()
		d.recordFailure(monitor)
		// Each registration in a crash loop would otherwise restart the rebuild delay.
		monitor.lastHealthyTime = min(monitor.lastHealthyTime, d.now-monitor.downtimeAtReturn)
	} else if status.IsUp && isNewStall {
		d.recordFailure(monitor) // The node stays up because its shards need it, but it loses its primaries again.
	}

	if status.IsUp && !previous.IsUp {
		monitor.returnTime, monitor.downtimeAtReturn = d.now, d.now-monitor.lastHealthyTime
		d.restartRebuildDelaysOfRack(monitor)
	}
	// This cannot wait for the next failure, because primaries can remove a crashed node's copies before it is down.
	if status.IsUp && monitor.downtimeAtReturn > 0 && !d.isCatchingUp(monitor) {
		monitor.downtimeAtReturn = 0
	}

	status.IsDiskFull = status.IsUp && health.GetIsDiskFull()
	status.IsHealthy = status.IsUp && !status.IsDegraded && !status.IsDiskFull && !health.GetIsStopping()
	if status.IsHealthy && !status.IsSlow {
		monitor.lastHealthyTime = d.now
	}
	// One stall of a substituted node says no more than its slowness.
	isUnusable := !status.IsHealthy && (!isSubstituted || !isStalled)
	status.NeedsRebuild = monitor.Record.IsReplaced || (isUnusable || monitor.slowness.needsRebuild) && d.now-monitor.lastHealthyTime >= d.options.RebuildDelay
	status.MayCatchUp = (monitor.isReachable || monitor.isProvisionallyDown) && !status.NeedsRebuild && !health.GetIsDiskFull() && !health.GetIsStopping() &&
		(!status.IsDegraded || health.GetIsDiskStalled())
	status.HasFailedRecently = d.now < monitor.primaryBackoffEndTime
	status.Rank = d.computeRank(monitor, status)
	status.AcceptsPrimaries = status.Rank == RankEligible
	if status == previous {
		return
	}
	if status.IsDegraded && !previous.IsDegraded {
		d.degradedNodeCount++
	} else if previous.IsDegraded && !status.IsDegraded {
		d.degradedNodeCount--
	}
	if d.degradedNodeCount < 0 || d.degradedNodeCount > len(d.monitorList) {
		invariant.ReportViolation("degradedNodeCount=%d with %d nodes", d.degradedNodeCount, len(d.monitorList))
	}
	if status.IsUp != previous.IsUp {
		d.balancingStartTime = max(d.balancingStartTime, d.now+balancingDelay)
	}
	monitor.Status = status
	d.planner.SetNodeCondition(monitor.Record.Id, status.NodeCondition)
	d.markShardsDirty(monitor)
}

// isCatchingUp reports whether the node has returned within RebuildDelay, and has a recovering copy.
func (d *Detector) isCatchingUp(monitor *NodeMonitor) bool {
	if d.now-monitor.returnTime >= d.options.RebuildDelay {
		return false
	}
	isOnNode := func(listed *protocol.Copy) bool { return listed.NodeId == monitor.Record.Id }
	for id := range d.planner.IterateShardsOnNode(monitor.Record.Id) {
		if slices.ContainsFunc(d.state.GetShard(id).GetRecovering(), isOnNode) {
			return true
		}
	}
	return false
}

// allowsDegradation limits the degraded nodes to a third, since many symptoms at once indicate load, and taking
// the nodes' roles would add to it. A symptom that lasts for FailureTimeout without spreading is exempt.
func (d *Detector) allowsDegradation(monitor *NodeMonitor) bool {
	return d.degradedNodeCount < max(1, len(d.monitorList)/3) ||
		d.now-max(monitor.symptomStartTime, d.lastCommonSymptomTime) >= d.options.FailureTimeout
}

// checkCommonSymptoms records whether most reachable nodes have a symptom, unless those are one rack of several.
func (d *Detector) checkCommonSymptoms() {
	var symptomRacks []string
	reachableCount := 0
	for _, monitor := range d.monitorList {
		if !monitor.isReachable {
			continue
		}
		reachableCount++
		if monitor.hasSymptom || monitor.Health.GetIsDiskStalled() {
			symptomRacks = append(symptomRacks, monitor.Record.Rack)
		}
	}
	if 2*len(symptomRacks) <= reachableCount {
		return
	}
	isInOtherRack := func(monitor *NodeMonitor) bool { return monitor.isReachable && monitor.Record.Rack != symptomRacks[0] }
	if len(slices.Compact(symptomRacks)) > 1 || !slices.ContainsFunc(d.monitorList, isInOtherRack) {
		d.lastCommonSymptomTime = d.now
	}
}

func (d *Detector) computeRank(monitor *NodeMonitor, status Status) Rank {
	switch {
	case !status.IsUp:
		return RankDown
	case status.IsDegraded || monitor.Health.GetIsStopping():
		return RankLeaving
	case status.IsSlow:
		return RankSlow
	case monitor.Record.IsDraining:
		return RankDraining
	case !status.IsHealthy || d.now < max(monitor.primaryBackoffEndTime, monitor.damageBackoffEndTime):
		return RankBackoff
	default:
		return RankEligible
	}
}

// isRequiredForMinInSync reports whether some shard lacks min_in_sync_copies working members without the
// node. A slow or flapping node is then better than none.
func (d *Detector) isRequiredForMinInSync(monitor *NodeMonitor) bool {
	return d.hasShardWhere(monitor, func(shard *protocol.Shard) bool { return !d.HasMinInSyncWithout(shard, monitor) })
}

// hasStopped reports whether a stopping node may exit: it has no primary that can be handed off, and
// no shard that needs it is about to get another member.
func (d *Detector) hasStopped(monitor *NodeMonitor) bool {
	if monitor.hasStopped || !monitor.Health.GetIsStopping() {
		return monitor.hasStopped
	}
	if monitor.stopDeadline == 0 {
		monitor.stopDeadline = d.now + maxStopDelay
	}
	monitor.hasStopped = d.now >= monitor.stopDeadline || !monitor.Record.IsAlive || !d.hasShardWhere(monitor, func(shard *protocol.Shard) bool {
		if !d.IsPrimaryUp(shard) {
			return false
		}
		isPrimary, needsNode := shard.GetPrimary().NodeId == monitor.Record.Id, !d.HasMinInSyncWithout(shard, monitor)
		for listed := range shard.IterateCopies {
			if other := d.monitors[listed.NodeId]; other != monitor && other.Status.IsHealthy && !listed.IsDamaged &&
				(isPrimary && !listed.IsLogCopy || needsNode && !d.state.IsMemberWorking(listed)) {
				return true
			}
		}
		return false
	})
	return monitor.hasStopped
}

// RecordDamage starts or extends the node's damage backoff. Reports during a backoff do not double it.
func (d *Detector) RecordDamage(node protocol.NodeID) {
	monitor := d.monitors[node]
	if elapsed := d.now - monitor.damageBackoffEndTime; elapsed > maxDamageBackoff {
		monitor.damageBackoff = baseDamageBackoff
	} else if elapsed >= 0 {
		monitor.damageBackoff = min(max(2*monitor.damageBackoff, baseDamageBackoff), maxDamageBackoff)
	}
	monitor.damageBackoffEndTime = d.now + monitor.damageBackoff
}

// DelayHandoffs keeps the node's primaries on it for delay, unless they fail.
func (d *Detector) DelayHandoffs(node protocol.NodeID, delay time.Duration) {
	monitor := d.monitors[node]
	if d.now >= monitor.handoffRetryTime {
		monitor.failedHandoffCount++
	}
	monitor.handoffRetryTime = d.now + delay
}

// CountFailedHandoffs returns how often the replacement of the degraded node's primaries has timed out.
func (m *NodeMonitor) CountFailedHandoffs() int {
	return m.failedHandoffCount
}

// InheritDowntime counts downtime toward the node's rebuild delay, which frequent elections would otherwise postpone
// without limit. The node keeps the grace period, because it may only have lacked a leader to report its return to.
func (d *Detector) InheritDowntime(node protocol.NodeID, downtime time.Duration) {
	if monitor := d.monitors[node]; monitor != nil && !monitor.Record.IsAlive {
		monitor.lastHealthyTime = min(monitor.lastHealthyTime, max(d.now-downtime, d.graceEndTime-d.options.RebuildDelay))
	}
}

// HasNodeReturnedWithin reports whether a node has come up in the last period. At a leader's start, all have.
func (d *Detector) HasNodeReturnedWithin(period time.Duration) bool {
	return slices.ContainsFunc(d.monitorList, func(monitor *NodeMonitor) bool { return d.now-monitor.returnTime < period })
}

// GetRemainingRebuildDelay returns the time until an unhealthy node's status gets NeedsRebuild.
func (d *Detector) GetRemainingRebuildDelay(monitor *NodeMonitor) time.Duration {
	return monitor.lastHealthyTime + d.options.RebuildDelay - d.now
}

// IsStable is false soon after a change of liveness.
func (d *Detector) IsStable() bool {
	return d.now >= d.balancingStartTime && d.now >= d.graceEndTime
}
