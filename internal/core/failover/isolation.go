package failover

import (
	"slices"
	"time"

	"syncset/internal/core/protocol"
)

const (
	// removalRequestWindow is how long a primary's request to remove a copy counts against either node.
	removalRequestWindow = 3 * time.Second
	// isolationDuration is how long a node that could not reach its replicas is treated as degraded.
	isolationDuration = 10 * time.Second
)

// isolationDetector determines whether a node that the leader hears is cut off from its peers.
type isolationDetector struct {
	// removalRequestTimes holds when the node began to ask for the removal of copies on each other node.
	removalRequestTimes map[protocol.NodeID]time.Duration
	// unresponsiveReportTimes holds when the node last reported each other node as unresponsive.
	unresponsiveReportTimes map[protocol.NodeID]time.Duration
	// suspicionEndTime follows a request that leaves a shard without any working replica.
	suspicionEndTime time.Duration
	isolationEndTime time.Duration
}

func (t *statusTracker) recordRemovalRequest(shard *protocol.Shard, change *protocol.ShardChange) {
	if len(change.Removals) == 0 {
		return
	}
	isolation := &t.monitors[shard.GetPrimary().NodeId].isolation
	if isolation.removalRequestTimes == nil {
		isolation.removalRequestTimes = map[protocol.NodeID]time.Duration{}
	}
	removesAllReplicas := true
	for _, member := range shard.InSync {
		if !slices.Contains(change.Removals, member.Id) {
			removesAllReplicas = removesAllReplicas && (member.Id == shard.PrimaryCopyId || member.IsFailed)
			continue
		}
		suspected := t.monitors[member.NodeId]
		suspected.isSuspected = !suspected.isConnected
		isolation.recordRequestTime(t.now, member.NodeId)
	}
	if removesAllReplicas {
		isolation.suspicionEndTime = t.now + t.options.FailureTimeout
		// A primary never asks to remove a recovering copy, so its report of that node counts instead.
		for _, recovering := range shard.Recovering {
			if reportTime, exists := isolation.unresponsiveReportTimes[recovering.NodeId]; exists && t.now-reportTime <= removalRequestWindow {
				isolation.recordRequestTime(t.now, recovering.NodeId)
			}
		}
	}
}

func (d *isolationDetector) recordRequestTime(now time.Duration, node protocol.NodeID) {
	if earlier, exists := d.removalRequestTimes[node]; !exists || now-earlier > removalRequestWindow {
		d.removalRequestTimes[node] = now
	}
}

func (d *isolationDetector) recordUnresponsiveReport(now time.Duration, node protocol.NodeID) {
	if d.unresponsiveReportTimes == nil {
		d.unresponsiveReportTimes = map[protocol.NodeID]time.Duration{}
	}
	d.unresponsiveReportTimes[node] = now
}

// isIsolated reports whether the node has recently asked to remove all replicas of a shard, and has
// reported at least two healthy nodes. One faulty node is more likely than two. A reported node
// counts only once it has been heard again, because a primary can notice a crash before the leader.
func (t *statusTracker) isIsolated(monitor *nodeMonitor) bool {
	isolation := &monitor.isolation
	if t.now < isolation.suspicionEndTime && t.now >= isolation.isolationEndTime {
		healthyCount := 0
		for id, requestTime := range isolation.removalRequestTimes {
			if suspected := t.monitors[id]; suspected == nil || t.now-requestTime > removalRequestWindow {
				delete(isolation.removalRequestTimes, id)
			} else if t.hasWorkedSince(suspected, requestTime) {
				healthyCount++
			}
		}
		if healthyCount >= 2 {
			isolation.isolationEndTime = t.now + isolationDuration
		}
	}
	return t.now < isolation.isolationEndTime
}

// hasWorkedSince reports whether the node has been heard working after requestTime. One that
// has failed recently, or is draining, must do so for a whole failure timeout.
func (t *statusTracker) hasWorkedSince(suspected *nodeMonitor, requestTime time.Duration) bool {
	margin := t.options.FailureTimeout
	if suspected.status.rank == rankEligible {
		margin = sessionResetGrace
	}
	return suspected.status.rank <= rankDraining && t.isResponsive(suspected) && !suspected.health.GetIsDiskStalled() &&
		suspected.lastHeardTime >= requestTime+margin
}

// requestMemberCheck makes the primaries of a node that was reported as unresponsive contact their
// members. If they reach none, their removal requests reveal the isolation. A false report costs one
// round.
func (t *statusTracker) requestMemberCheck(monitor *nodeMonitor) {
	if !monitor.needsMemberCheck || t.now < monitor.nextMemberCheckTime {
		return
	}
	monitor.needsMemberCheck, monitor.nextMemberCheckTime = false, t.now+t.options.FailureTimeout
	t.effects.SendToNode(monitor.record.Id, &protocol.ControllerMessage{RequestsMemberCheck: true})
	// A primary does not repeat a removal that is recorded, so failed members renew its requests.
	for _, id := range t.planner.ListShardsOnNode(monitor.record.Id) {
		shard, recorded := t.state.GetShard(id), &protocol.ShardChange{}
		for _, member := range shard.InSync {
			if member.IsFailed {
				recorded.Removals = append(recorded.Removals, member.Id)
			}
		}
		if shard.GetPrimary().GetNodeId() == monitor.record.Id {
			t.recordRemovalRequest(shard, recorded)
		}
	}
	// With another node's report, the suspicion outlasts the longer margin of hasWorkedSince.
	if isolation := &monitor.isolation; t.now < isolation.suspicionEndTime {
		isolation.suspicionEndTime = t.now + 2*t.options.FailureTimeout
	}
}
