package failover

import (
	"slices"
	"time"

	"syncset/internal/core/placement"
	"syncset/internal/core/protocol"
)

const (
	// failureCountWindow is how long a node must work before its failure count is reset.
	failureCountWindow = time.Minute
	// A node that returns leads no shard for basePrimaryHold, doubled for each recent failure.
	basePrimaryHold = time.Second
	// A node that was unreachable stays down for minEvictionDuration unless it restarts, so that the
	// second failure of a flapping node stalls no shard. See journal/flapping-nodes.md.
	minEvictionDuration = 2 * time.Second
	// From its second recent failure on, a node that returns without a restart stays down for
	// baseReadmissionHold, doubled for each further failure.
	baseReadmissionHold = 2 * time.Second
	maxPrimaryHold      = 30 * time.Second
	maxReadmissionHold  = 10 * time.Second
	// maxStopDelay bounds how long a stopping node waits for its roles to be handed off.
	maxStopDelay = 3 * time.Second
	// balancingDelay is how long the nodes' status must be stable before balancing starts.
	balancingDelay = time.Second
)

// rank orders nodes by their fitness to lead shards. Lower is better.
type rank uint8

const (
	rankFit rank = iota
	// rankHeld nodes keep their primaries but get no more if another node can take them.
	rankHeld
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
	// isGray means that the node sends heartbeats, but its disk is stalled or it is cut off from its
	// replicas.
	isGray bool
	// isHandoffDelayed is set for a while after a planned handoff from this node has failed.
	isHandoffDelayed bool
}

// nodeHistory damps a node that fails repeatedly.
type nodeHistory struct {
	failureCount    int
	lastFailureTime time.Duration
	failureCause    string
	lastHealthyTime time.Duration
	// The holds run from the last time at which the node was unusable.
	primaryHoldEndTime, readmissionTime time.Duration
	handoffRetryTime                    time.Duration
	// stopDeadline is nonzero once the node has announced its stop.
	stopDeadline time.Duration
	hasStopped   bool
	isolation    isolationDetector
}

func (h *nodeHistory) resetIncarnationHistory() {
	h.readmissionTime, h.stopDeadline, h.hasStopped, h.isolation = 0, 0, false, isolationDetector{}
}

func (l *Leader) recordFailure(monitor *nodeMonitor) {
	if l.now-monitor.lastFailureTime > failureCountWindow {
		monitor.failureCount = 0
	}
	if monitor.stopDeadline == 0 {
		monitor.failureCount++
		monitor.lastFailureTime = l.now
	}
	if !monitor.isReachable {
		monitor.readmissionTime = l.now + minEvictionDuration
	}
	l.restartHolds(monitor)
}

// markUnreachable counts a failure during a hold as a repeated one. It has stalled no shard, so it
// does not double a hold that already runs from the node's return.
func (l *Leader) markUnreachable(monitor *nodeMonitor) {
	if monitor.isReachable && !monitor.status.IsUp && monitor.isHeld() {
		monitor.failureCount, monitor.lastFailureTime = max(monitor.failureCount, 2), l.now
	}
	monitor.isReachable = false
}

// isHeld is true until a heartbeat follows readmissionTime, since a silent node may be failing again.
func (m *nodeMonitor) isHeld() bool {
	return m.lastHeardTime < m.readmissionTime
}

func (l *Leader) restartHolds(monitor *nodeMonitor) {
	const maxDoublingCount = 8
	doublingCount := min(max(0, monitor.failureCount-1), maxDoublingCount)
	monitor.primaryHoldEndTime = l.now + min(basePrimaryHold<<doublingCount, maxPrimaryHold)
	if doublingCount > 0 {
		monitor.readmissionTime = l.now + min(baseReadmissionHold<<(doublingCount-1), maxReadmissionHold)
		monitor.primaryHoldEndTime += monitor.readmissionTime - l.now
	}
}

// updateStatus derives the node's status, and schedules its shards for review if that has changed.
func (l *Leader) updateStatus(monitor *nodeMonitor) {
	previous, health := monitor.status, monitor.health
	status := nodeStatus{isHandoffDelayed: l.now < monitor.handoffRetryTime}
	// If many nodes look gray at once, the cause is load, and taking their roles would add to it.
	status.isGray = monitor.isReachable && (health.GetIsDiskStalled() || l.isIsolated(monitor)) &&
		(previous.isGray || l.grayNodeCount < max(1, len(l.monitorList)/3))
	isStalled := status.isGray && health.GetIsDiskStalled()
	if !monitor.isReachable || isStalled {
		l.restartHolds(monitor)
	}
	isExcluded := isStalled || !previous.IsUp && monitor.isHeld()
	status.IsUp = monitor.isReachable && !l.hasStopped(monitor) && (!isExcluded || l.isRequiredForMinInSync(monitor))
	if previous.IsUp && !status.IsUp {
		monitor.failureCause = describeFailureCause(monitor)
		l.recordFailure(monitor)
	}

	status.IsHealthy = status.IsUp && !status.isGray && !health.GetIsDiskFull() && !health.GetIsStopping()
	if status.IsHealthy {
		monitor.lastHealthyTime = l.now
	}
	status.NeedsRebuild = monitor.record.IsReplaced || !status.IsHealthy && l.now-monitor.lastHealthyTime >= l.options.RebuildDelay
	status.rank = l.computeRank(monitor, status)
	status.AcceptsPrimaries = status.rank == rankFit
	if status == previous {
		return
	}
	if status.isGray && !previous.isGray {
		l.grayNodeCount++
	} else if previous.isGray && !status.isGray {
		l.grayNodeCount--
	}
	if status.IsUp != previous.IsUp {
		l.balancingStartTime = max(l.balancingStartTime, l.now+balancingDelay)
	}
	monitor.status = status
	l.planner.SetNodeCondition(monitor.record.Id, status.NodeCondition)
	l.markShardsDirty(monitor)
}

func (l *Leader) computeRank(monitor *nodeMonitor, status nodeStatus) rank {
	switch {
	case !status.IsUp:
		return rankDown
	case status.isGray || monitor.health.GetIsStopping():
		return rankLeaving
	case monitor.record.IsDraining:
		return rankDraining
	case !status.IsHealthy || l.now < monitor.primaryHoldEndTime:
		return rankHeld
	default:
		return rankFit
	}
}

// hasShardWhere reports whether condition holds for a shard that has a copy on the node.
func (l *Leader) hasShardWhere(monitor *nodeMonitor, condition func(*protocol.Shard) bool) bool {
	return slices.ContainsFunc(l.planner.ListShardsOnNode(monitor.record.Id), func(id protocol.ShardID) bool {
		return condition(l.state.GetShard(id))
	})
}

// isRequiredForMinInSync reports whether some shard lacks min_in_sync_copies working members without the
// node. A slow or flapping node is then better than none.
func (l *Leader) isRequiredForMinInSync(monitor *nodeMonitor) bool {
	return l.hasShardWhere(monitor, func(shard *protocol.Shard) bool { return !l.hasMinInSyncWithout(shard, monitor) })
}

func (l *Leader) hasMinInSyncWithout(shard *protocol.Shard, monitor *nodeMonitor) bool {
	workingCount := 0
	for _, member := range shard.InSync {
		if other := l.monitors[member.NodeId]; other != monitor && other != nil && other.status.IsUp && !member.IsFailed && !member.IsDamaged {
			workingCount++
		}
	}
	return workingCount >= int(shard.MinInSyncCopies)
}

// hasStopped reports whether a stopping node may exit: it has no primary that can be handed off, and
// no shard that needs it is about to get another member.
func (l *Leader) hasStopped(monitor *nodeMonitor) bool {
	if monitor.hasStopped || !monitor.health.GetIsStopping() {
		return monitor.hasStopped
	}
	if monitor.stopDeadline == 0 {
		monitor.stopDeadline = l.now + maxStopDelay
	}
	monitor.hasStopped = l.now >= monitor.stopDeadline || !monitor.record.IsAlive || !l.hasShardWhere(monitor, func(shard *protocol.Shard) bool {
		if !l.isPrimaryUp(shard) {
			return false
		}
		isPrimary, needsNode := shard.GetPrimary().NodeId == monitor.record.Id, !l.hasMinInSyncWithout(shard, monitor)
		for listed := range shard.IterateCopies {
			if other := l.monitors[listed.NodeId]; other != monitor && other.status.IsHealthy && !listed.IsDamaged &&
				(isPrimary || needsNode && !l.state.IsCopyStarted(listed)) {
				return true
			}
		}
		return false
	})
	return monitor.hasStopped
}
