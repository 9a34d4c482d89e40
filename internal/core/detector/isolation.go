package detector

import (
	"slices"
	"time"

	"syncset/internal/core/detector/linkmonitor"
	"syncset/internal/core/protocol"
)

const (
	// removalRequestWindow is how long a primary's request to remove a copy counts against either node.
	removalRequestWindow = 3 * time.Second
	// isolationDuration is how long a node that could not reach its replicas is treated as degraded.
	isolationDuration = 10 * time.Second
	// minBlockageFactor, times FailureTimeout, lets a member check reveal that the reporting primary is the isolated node.
	minBlockageFactor = 4
	// singleRackDelayFactor, times FailureTimeout, lets a member check reveal that the reported rack is the isolated one.
	singleRackDelayFactor = 3
)

// isolationEvidence determines whether a node that the leader hears is cut off from its peers.
type isolationEvidence struct {
	// removalRequestTimes holds when the node began to ask for the removal of copies on each other node.
	removalRequestTimes map[protocol.NodeID]time.Duration
	// unresponsiveReportTimes holds when the node last reported each other node as unresponsive.
	unresponsiveReportTimes map[protocol.NodeID]time.Duration
	// silenceReportTimes holds when the node last reported that each other node does not even answer pings.
	silenceReportTimes map[protocol.NodeID]time.Duration
	// suspicionEndTime follows a request that leaves a shard without any working replica.
	suspicionEndTime time.Duration
	// The verdict applies from isolationStartTime until isolationEndTime.
	isolationStartTime, isolationEndTime time.Duration
	// peerRack is the rack of all peers in the evidence, which could as well be the isolated side. It is empty
	// if they are in several racks.
	peerRack string
	// Primaries have reported since blockageStartTime that they cannot reach the node's recovering copies.
	// That evidence expires at blockageEndTime.
	blockageStartTime, blockageEndTime time.Duration
}

// RecordRemovalRequest takes the removals in a change of the shard's primary as evidence of its isolation.
func (d *Detector) RecordRemovalRequest(shard *protocol.Shard, change *protocol.ShardChange) {
	if len(change.Removals) == 0 {
		return
	}
	isolation := &d.monitors[shard.GetPrimary().NodeId].isolation
	if isolation.removalRequestTimes == nil {
		isolation.removalRequestTimes = map[protocol.NodeID]time.Duration{}
	}
	removesAllReplicas := true
	for _, member := range shard.InSync {
		if !slices.Contains(change.Removals, member.Id) {
			removesAllReplicas = removesAllReplicas && (member.Id == shard.PrimaryCopyId || member.IsFailed)
			continue
		}
		suspected := d.monitors[member.NodeId]
		suspected.isSuspected = !suspected.IsConnected
		isolation.recordRequestTime(d.now, member.NodeId)
	}
	if removesAllReplicas {
		isolation.suspicionEndTime = d.now + d.options.FailureTimeout
		// A primary never asks to remove a recovering copy, so its report of that node counts instead.
		for _, recovering := range shard.Recovering {
			if reportTime, exists := isolation.unresponsiveReportTimes[recovering.NodeId]; exists && d.now-reportTime <= removalRequestWindow {
				isolation.recordRequestTime(d.now, recovering.NodeId)
			}
		}
	}
}

func (e *isolationEvidence) recordRequestTime(now time.Duration, node protocol.NodeID) {
	if earlier, exists := e.removalRequestTimes[node]; !exists || now-earlier > removalRequestWindow {
		e.removalRequestTimes[node] = now
	}
}

func (e *isolationEvidence) recordUnresponsiveReport(now time.Duration, node protocol.NodeID) {
	if e.unresponsiveReportTimes == nil {
		e.unresponsiveReportTimes = map[protocol.NodeID]time.Duration{}
	}
	e.unresponsiveReportTimes[node] = now
}

func (e *isolationEvidence) recordSilenceReport(now time.Duration, node protocol.NodeID) {
	if e.silenceReportTimes == nil {
		e.silenceReportTimes = map[protocol.NodeID]time.Duration{}
	}
	e.silenceReportTimes[node] = now
}

// wasPeerSilent reports whether observer has had no path to peer at startTime or since. A removal request or an
// unanswered attempt alone does not show that, since a slow disk causes both.
func (d *Detector) wasPeerSilent(observer, peer *NodeMonitor, startTime time.Duration) bool {
	reportTime, exists := observer.isolation.silenceReportTimes[peer.Record.Id]
	return exists && reportTime >= startTime-2*linkmonitor.SilenceReportInterval
}

// IsPeerSilent reports whether the node observerID currently has no path to peerID.
func (d *Detector) IsPeerSilent(observerID, peerID protocol.NodeID) bool {
	return d.wasPeerSilent(d.monitors[observerID], d.monitors[peerID], d.now)
}

// recordBlockedRecovery takes observer's report of an unresponsive node as evidence of that node's isolation, if
// it blocks a recovery from observer. A node that leads no replicas makes no removal requests that would reveal it.
func (d *Detector) recordBlockedRecovery(observer, reported *NodeMonitor) {
	if observer.hasSymptom || !reported.Status.IsUp || !d.wasPeerSilent(observer, reported, d.now) || !d.isRecoveryBlocked(observer, reported) {
		return
	}
	isolation := &reported.isolation
	if d.now >= isolation.blockageEndTime {
		isolation.blockageStartTime, observer.needsMemberCheck = d.now, true
		if d.now >= isolation.isolationEndTime {
			isolation.peerRack = observer.Record.Rack
		}
	}
	if isolation.peerRack != observer.Record.Rack {
		isolation.peerRack = ""
	}
	minDuration := minBlockageFactor * d.options.FailureTimeout
	isolation.blockageEndTime = d.now + max(removalRequestWindow, minDuration)
	if d.now-isolation.blockageStartTime >= minDuration {
		isolation.isolationEndTime = max(isolation.isolationEndTime, isolation.blockageEndTime)
	}
}

// isRecoveryBlocked reports whether reported leads no started replica, and has a recovering copy or a failed member whose primary
// is on observer and has lost no member on another healthy node. A failed member counts only if the rack invariant alone keeps it.
func (d *Detector) isRecoveryBlocked(observer, reported *NodeMonitor) bool {
	isBlocked := false
	for id := range d.planner.IterateShardsOnNode(reported.Record.Id) {
		switch shard := d.state.GetShard(id); shard.GetPrimary().GetNodeId() {
		case reported.Record.Id:
			if d.state.CountStartedCopies(shard) > 1 {
				return false
			}
		case observer.Record.Id:
			isOnReported := func(listed *protocol.Copy) bool { return listed.NodeId == reported.Record.Id }
			isKeptForRack := func(member *protocol.Copy) bool {
				return member.IsFailed && isOnReported(member) && d.HasMinInSyncWithout(shard, reported)
			}
			isBlocked = isBlocked || (slices.ContainsFunc(shard.GetRecovering(), isOnReported) || slices.ContainsFunc(shard.InSync, isKeptForRack)) &&
				!slices.ContainsFunc(shard.InSync, func(member *protocol.Copy) bool {
					return member.IsFailed && !isKeptForRack(member) && d.monitors[member.NodeId].Status.IsHealthy
				})
		}
	}
	return isBlocked
}

// isIsolated reports whether the node is cut off from its peers. Evidence that concerns one other rack is
// discarded if that rack has an isolated node.
func (d *Detector) isIsolated(monitor *NodeMonitor) bool {
	isolation := &monitor.isolation
	if d.now < isolation.suspicionEndTime && !d.isIsolatedFromSeveralRacks(monitor) {
		d.evaluateRemovalRequests(monitor)
	}
	explainsEvidence := func(peer *NodeMonitor) bool {
		return peer.Record.Rack == isolation.peerRack && peer.isReachable && d.isIsolatedFromSeveralRacks(peer)
	}
	if d.now < isolation.isolationEndTime && d.hasThirdRack(monitor) && slices.ContainsFunc(d.monitorList, explainsEvidence) {
		isolation.isolationEndTime = 0
	}
	return d.now >= isolation.isolationStartTime && d.now < isolation.isolationEndTime
}

func (d *Detector) isIsolatedFromSeveralRacks(monitor *NodeMonitor) bool {
	return d.now < monitor.isolation.isolationEndTime && monitor.isolation.peerRack == ""
}

// hasThirdRack reports whether a live node can show which of the node's rack and its peerRack is isolated.
func (d *Detector) hasThirdRack(monitor *NodeMonitor) bool {
	ownRack, peerRack := monitor.Record.Rack, monitor.isolation.peerRack
	return peerRack != "" && peerRack != ownRack && slices.ContainsFunc(d.monitorList, func(other *NodeMonitor) bool {
		return other.Status.IsUp && other.Record.Rack != ownRack && other.Record.Rack != peerRack
	})
}

// evaluateRemovalRequests starts a verdict on a node that has asked to remove all replicas of a shard, if it has
// reported at least two healthy nodes that do not answer its pings. One faulty node is more likely than two, and one faulty
// rack than two. A reported node counts only once it has been heard again, because a primary can notice a crash before
// the leader. It does not count if it has been down since, which explains the request.
func (d *Detector) evaluateRemovalRequests(monitor *NodeMonitor) {
	isolation := &monitor.isolation
	var healthyPeers []*NodeMonitor
	peerRacks := map[string]bool{}
	for id, requestTime := range isolation.removalRequestTimes {
		switch peer := d.monitors[id]; {
		case peer == nil || d.now-requestTime > removalRequestWindow || requestTime < peer.returnTime:
			delete(isolation.removalRequestTimes, id)
		case !d.hasWorkedSince(peer, requestTime) || !d.wasPeerSilent(monitor, peer, requestTime):
		case d.hasReplicatedSince(monitor, peer, requestTime-d.options.FailureTimeout+settlingPeriod): // The link is saturated, not cut.
		case peer.Status.Rank <= RankSlow:
			healthyPeers = append(healthyPeers, peer)
			peerRacks[peer.Record.Rack] = true
		case d.now < peer.isolation.isolationEndTime && peer.isolation.peerRack == monitor.Record.Rack:
			peerRacks[peer.Record.Rack] = true // Its own verdict rests only on this node's rack.
		}
	}
	switch {
	case len(peerRacks) >= 2:
		isolation.peerRack = ""
	case len(healthyPeers) >= 2 && d.now >= isolation.isolationEndTime:
		isolation.peerRack = healthyPeers[0].Record.Rack
	default:
		return
	}
	isolation.isolationStartTime = d.now
	if d.hasThirdRack(monitor) {
		isolation.isolationStartTime += singleRackDelayFactor * d.options.FailureTimeout
		for _, peer := range healthyPeers {
			peer.needsMemberCheck = true
		}
	}
	isolation.isolationEndTime = isolation.isolationStartTime + isolationDuration
}

// hasWorkedSince reports whether the node has been heard working after requestTime. One that
// has failed recently, or is draining or slow, must do so for a whole failure timeout.
func (d *Detector) hasWorkedSince(suspected *NodeMonitor, requestTime time.Duration) bool {
	margin := d.options.FailureTimeout
	if suspected.Status.Rank == RankEligible {
		margin = sessionResetGrace
	}
	return suspected.Status.IsUp && d.isResponsive(suspected) && !suspected.Health.GetIsDiskStalled() &&
		suspected.lastHeardTime >= requestTime+margin
}

// requestMemberCheck makes the primaries of a node that was reported as unresponsive contact their
// members. If they reach none, their removal requests reveal the isolation. A false report costs one
// round.
func (d *Detector) requestMemberCheck(monitor *NodeMonitor) {
	if !monitor.needsMemberCheck || d.now < monitor.nextMemberCheckTime {
		return
	}
	monitor.needsMemberCheck, monitor.nextMemberCheckTime = false, d.now+d.options.FailureTimeout
	d.effects.SendToNode(monitor.Record.Id, &protocol.ControllerMessage{RequestsMemberCheck: true})
	// A primary does not repeat a removal that is recorded, so failed members renew its requests.
	for _, id := range d.planner.ListShardsOnNode(monitor.Record.Id) {
		shard, recorded := d.state.GetShard(id), &protocol.ShardChange{}
		for _, member := range shard.InSync {
			if member.IsFailed {
				recorded.Removals = append(recorded.Removals, member.Id)
			}
		}
		if shard.GetPrimary().GetNodeId() == monitor.Record.Id {
			d.RecordRemovalRequest(shard, recorded)
		}
	}
	// With another node's report, the suspicion outlasts the longer margin of hasWorkedSince.
	if isolation := &monitor.isolation; d.now < isolation.suspicionEndTime {
		isolation.suspicionEndTime = d.now + 2*d.options.FailureTimeout
	}
}
