package failover

import (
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
	// maxStopDelay bounds how long a stopping node waits for its roles to be handed off.
	maxStopDelay = 3 * time.Second
	// balancingDelay is how long the nodes' status must be stable before balancing starts.
	balancingDelay = time.Second
)

// rank orders nodes by their eligibility to lead shards. Lower is better.
type rank uint8

const (
	rankEligible rank = iota
	// rankBackoff nodes keep their primaries but get no more if another node can take them.
	rankBackoff
	// Nodes from rankDraining on hand their primaries to any node of a lower rank.
	rankDraining
	rankLeaving
	// rankDown is also the rank of a primary that must be replaced by whatever member qualifies.
	rankDown
)

// nodeStatus is everything about a node that decisions on its shards depend on.
type nodeStatus struct {
	placement.NodeCondition
	rank rank
	// isDegraded means that the node sends heartbeats, but its disk is stalled or it is cut off from its
	// replicas.
	isDegraded bool
	// isHandoffDelayed is set for a while after a planned handoff from this node has failed.
	isHandoffDelayed bool
}

// statusTracker derives each node's nodeStatus from its reachability, health and history.
type statusTracker struct {
	*clusterView
	degradedNodeCount int
	// balancingStartTime postpones balancing until the set of nodes has been stable for balancingDelay.
	balancingStartTime time.Duration
}

// nodeHistory damps a node that fails repeatedly.
type nodeHistory struct {
	failureCount    int
	lastFailureTime time.Duration
	failureCause    string
	lastHealthyTime time.Duration
	// The backoffs run from the last time at which the node was unusable.
	primaryBackoffEndTime, readmissionTime time.Duration
	handoffRetryTime                       time.Duration
	// stopDeadline is nonzero once the node has announced its stop.
	stopDeadline time.Duration
	hasStopped   bool
	isolation    isolationDetector
}

func (h *nodeHistory) resetIncarnationHistory() {
	h.readmissionTime, h.stopDeadline, h.hasStopped, h.isolation = 0, 0, false, isolationDetector{}
}

func (t *statusTracker) recordFailure(monitor *nodeMonitor) {
	if t.now-monitor.lastFailureTime > failureCountWindow {
		monitor.failureCount = 0
	}
	if monitor.stopDeadline == 0 && !monitor.isProvisionallyDown {
		monitor.failureCount++
		monitor.lastFailureTime = t.now
	}
	if !monitor.isReachable && !monitor.isProvisionallyDown {
		monitor.readmissionTime = t.now + minEvictionDuration
	}
	t.resetBackoff(monitor)
}

// markUnreachable counts a failure during a backoff as a repeated one. It has stalled no shard, so it
// does not double a backoff that already runs from the node's return.
func (t *statusTracker) markUnreachable(monitor *nodeMonitor) {
	if monitor.isReachable && !monitor.status.IsUp && monitor.isInBackoff() {
		monitor.failureCount, monitor.lastFailureTime = max(monitor.failureCount, 2), t.now
	}
	monitor.isReachable = false
}

// isInBackoff is true until a heartbeat follows readmissionTime, since a silent node may be failing again.
func (m *nodeMonitor) isInBackoff() bool {
	return m.lastHeardTime < m.readmissionTime
}

func (t *statusTracker) resetBackoff(monitor *nodeMonitor) {
	const maxDoublingCount = 8
	doublingCount := min(max(0, monitor.failureCount-1), maxDoublingCount)
	monitor.primaryBackoffEndTime = t.now + min(basePrimaryBackoff<<doublingCount, maxPrimaryBackoff)
	if doublingCount > 0 {
		monitor.readmissionTime = t.now + min(baseReadmissionBackoff<<(doublingCount-1), maxReadmissionBackoff)
		monitor.primaryBackoffEndTime += monitor.readmissionTime - t.now
	}
}

// updateStatus derives the node's status, and schedules its shards for review if that has changed.
func (t *statusTracker) updateStatus(monitor *nodeMonitor) {
	previous, health := monitor.status, monitor.health
	status := nodeStatus{isHandoffDelayed: t.now < monitor.handoffRetryTime}
	// A process that is short of CPU time, or was paused, measures long fsyncs on a healthy disk.
	isDiskStalled := health.GetIsDiskStalled() && (previous.isDegraded || getSchedulingDelay(health) < t.options.FailureTimeout/6)
	// If many nodes look degraded at once, the cause is load, and taking their roles would add to it.
	status.isDegraded = monitor.isReachable && (isDiskStalled || t.isIsolated(monitor)) &&
		(previous.isDegraded || t.degradedNodeCount < max(1, len(t.monitorList)/3))
	isStalled := status.isDegraded && health.GetIsDiskStalled()
	if !monitor.isReachable || isStalled {
		t.resetBackoff(monitor)
	}
	isExcluded := isStalled || !previous.IsUp && monitor.isInBackoff()
	status.IsUp = monitor.isReachable && !t.hasStopped(monitor) && (!isExcluded || t.isRequiredForMinInSync(monitor))
	if previous.IsUp && !status.IsUp {
		monitor.failureCause = describeFailureCause(monitor)
		t.recordFailure(monitor)
	}

	status.IsHealthy = status.IsUp && !status.isDegraded && !health.GetIsDiskFull() && !health.GetIsStopping()
	if status.IsHealthy {
		monitor.lastHealthyTime = t.now
	}
	status.NeedsRebuild = monitor.record.IsReplaced || !status.IsHealthy && t.now-monitor.lastHealthyTime >= t.options.RebuildDelay
	status.rank = t.computeRank(monitor, status)
	status.AcceptsPrimaries = status.rank == rankEligible
	if status == previous {
		return
	}
	if status.isDegraded && !previous.isDegraded {
		t.degradedNodeCount++
	} else if previous.isDegraded && !status.isDegraded {
		t.degradedNodeCount--
	}
	if t.degradedNodeCount < 0 || t.degradedNodeCount > len(t.monitorList) {
		invariant.ReportViolation("degradedNodeCount=%d with %d nodes", t.degradedNodeCount, len(t.monitorList))
	}
	if status.IsUp != previous.IsUp {
		t.balancingStartTime = max(t.balancingStartTime, t.now+balancingDelay)
	}
	monitor.status = status
	t.planner.SetNodeCondition(monitor.record.Id, status.NodeCondition)
	t.markShardsDirty(monitor)
}

func (t *statusTracker) computeRank(monitor *nodeMonitor, status nodeStatus) rank {
	switch {
	case !status.IsUp:
		return rankDown
	case status.isDegraded || monitor.health.GetIsStopping():
		return rankLeaving
	case monitor.record.IsDraining:
		return rankDraining
	case !status.IsHealthy || t.now < monitor.primaryBackoffEndTime:
		return rankBackoff
	default:
		return rankEligible
	}
}

// isRequiredForMinInSync reports whether some shard lacks min_in_sync_copies working members without the
// node. A slow or flapping node is then better than none.
func (t *statusTracker) isRequiredForMinInSync(monitor *nodeMonitor) bool {
	return t.hasShardWhere(monitor, func(shard *protocol.Shard) bool { return !t.hasMinInSyncWithout(shard, monitor) })
}

// hasStopped reports whether a stopping node may exit: it has no primary that can be handed off, and
// no shard that needs it is about to get another member.
func (t *statusTracker) hasStopped(monitor *nodeMonitor) bool {
	if monitor.hasStopped || !monitor.health.GetIsStopping() {
		return monitor.hasStopped
	}
	if monitor.stopDeadline == 0 {
		monitor.stopDeadline = t.now + maxStopDelay
	}
	monitor.hasStopped = t.now >= monitor.stopDeadline || !monitor.record.IsAlive || !t.hasShardWhere(monitor, func(shard *protocol.Shard) bool {
		if !t.isPrimaryUp(shard) {
			return false
		}
		isPrimary, needsNode := shard.GetPrimary().NodeId == monitor.record.Id, !t.hasMinInSyncWithout(shard, monitor)
		for listed := range shard.IterateCopies {
			if other := t.monitors[listed.NodeId]; other != monitor && other.status.IsHealthy && !listed.IsDamaged &&
				(isPrimary || needsNode && !t.state.IsCopyStarted(listed)) {
				return true
			}
		}
		return false
	})
	return monitor.hasStopped
}
