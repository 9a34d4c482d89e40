package failover

import (
	"slices"
	"time"

	"syncset/internal/core/invariant"
	"syncset/internal/core/jitter"
	"syncset/internal/core/protocol"
)

const (
	// sessionResetGrace is how long a node whose session was closed has to open another one.
	sessionResetGrace = 20 * time.Millisecond
	// rackTimeoutMargin shortens the timeout of a silent node once another node in its rack has
	// timed out. It covers the phase difference of their heartbeats, so that a rack fails as one.
	rackTimeoutMargin = HeartbeatInterval * 3 / 2
	// maxMassSilenceFactor, times FailureTimeout, bounds the wait while most nodes are silent.
	maxMassSilenceFactor = 3
)

// detector decides which nodes are reachable, from their sessions and heartbeats.
type detector struct {
	*clusterView
	statuses *statusTracker
	// No node is declared unreachable before graceEndTime.
	graceEndTime time.Duration
	// massSilenceEndTime is nonzero while most nodes are silent, and limits the wait for them.
	massSilenceEndTime time.Duration
	// lastMassSilenceTime is when most nodes were last silent.
	lastMassSilenceTime time.Duration
	// rackCrashEndTimes holds, for a rack in which a node has just crashed, until when its other nodes
	// get no sessionResetGrace. See journal/rack-crash.md.
	rackCrashEndTimes map[string]time.Duration
	// leaderJitter is how late the leader's own ticks have been.
	leaderJitter jitter.Peak
}

// nodeMonitor holds what the leader knows about one node beyond its record.
type nodeMonitor struct {
	record *protocol.Node
	status nodeStatus

	isConnected bool
	// health is from the session's latest heartbeat, or nil before the first one.
	health *protocol.NodeHealth
	// lastHeardTime is that of the latest heartbeat, registration or session opening.
	lastHeardTime time.Duration
	// reconnectDeadline applies while the node is not connected.
	reconnectDeadline time.Duration
	isReachable       bool
	// isSuspected is set if a primary has asked to remove one of its copies while it had no session.
	isSuspected bool
	// needsMemberCheck is set when another node reports this one as unresponsive.
	needsMemberCheck    bool
	nextMemberCheckTime time.Duration

	evidence nodeEvidence
	// jitter is how late the node's heartbeats and answers to probes have been.
	jitter jitter.Peak
	// isProvisionallyDown is set from a verdict by evidence until the node is heard, or FailureTimeout confirms it.
	isProvisionallyDown bool

	nodeHistory
}

// startReconnectGrace gives every node time to find this leader.
func (d *detector) startReconnectGrace() {
	d.graceEndTime = max(d.graceEndTime, d.now+d.options.FailureTimeout*4/3)
}

// updateMonitor follows a change of the node's record.
func (d *detector) updateMonitor(record *protocol.Node) {
	monitor := d.monitors[record.Id]
	if monitor == nil {
		monitor = &nodeMonitor{nodeHistory: nodeHistory{lastHealthyTime: d.now}}
		d.monitors[record.Id] = monitor
		d.monitorList = append(d.monitorList, monitor)
	}
	if record.Incarnation < monitor.record.GetIncarnation() {
		invariant.ReportViolation("incarnation of node %s decreased from %d to %d", record.Name, monitor.record.Incarnation, record.Incarnation)
	}
	if monitor.record.GetIncarnation() != record.Incarnation || record.IsReplaced {
		if monitor.status.IsUp {
			d.statuses.recordFailure(monitor)
		}
		monitor.isConnected, monitor.health, monitor.isReachable = false, nil, record.IsAlive
		monitor.lastHeardTime, monitor.reconnectDeadline = d.now, d.now+d.options.FailureTimeout
		monitor.isSuspected, monitor.isProvisionallyDown, monitor.evidence = false, false, nodeEvidence{}
		if monitor.record != nil {
			// A restarted node is busy with catching up.
			monitor.jitter.AddSample(d.now, d.options.FailureTimeout/2)
		}
		monitor.resetIncarnationHistory()
	}
	monitor.record = record
	d.statuses.updateStatus(monitor)
	d.markShardsDirty(monitor)
}

func (d *detector) deleteMonitor(id protocol.NodeID) {
	if monitor := d.monitors[id]; monitor != nil && monitor.status.isDegraded {
		d.statuses.degradedNodeCount--
	}
	delete(d.monitors, id)
	d.monitorList = slices.DeleteFunc(d.monitorList, func(monitor *nodeMonitor) bool { return monitor.record.Id == id })
}

// scanNodes updates every node's liveness. It is the only periodic work of an idle leader.
func (d *detector) scanNodes() {
	d.checkMassSilence()
	d.evaluateEvidence()
	var silentRacks []string
	for _, monitor := range d.monitorList {
		switch {
		case !monitor.isReachable:
			monitor.isReachable = d.isResponsive(monitor) && monitor.health != nil && !monitor.evidence.isProbed
			d.reviewProvisionalVerdict(monitor)
		case d.now < d.graceEndTime && !d.skipsGracePeriod(monitor):
		case !monitor.isConnected:
			if d.now >= monitor.reconnectDeadline && monitor.stopDeadline == 0 {
				d.rackCrashEndTimes[monitor.record.Rack] = d.now + d.options.FailureTimeout
			}
			if d.now >= monitor.reconnectDeadline || d.skipsGracePeriod(monitor) || d.hasCrashedWithRack(monitor) {
				d.statuses.markUnreachable(monitor)
			}
		case d.hasHeartbeatTimedOut(monitor, d.options.FailureTimeout):
			d.statuses.markUnreachable(monitor)
			silentRacks = append(silentRacks, monitor.record.Rack)
		}
	}
	rackTimeout := max(d.options.FailureTimeout-rackTimeoutMargin, d.options.FailureTimeout*3/4)
	for _, monitor := range d.monitorList {
		if d.now-monitor.lastHeardTime >= rackTimeout && slices.Contains(silentRacks, monitor.record.Rack) {
			d.statuses.markUnreachable(monitor)
		}
		d.statuses.updateStatus(monitor)
		d.statuses.requestMemberCheck(monitor)
	}
}

// hasCrashedWithRack reports whether a node without a session has lost one, in a rack that is crashing.
func (d *detector) hasCrashedWithRack(monitor *nodeMonitor) bool {
	return monitor.health != nil && d.now < d.rackCrashEndTimes[monitor.record.Rack]
}

// skipsGracePeriod reports whether a node need not be waited for during the grace period: most nodes
// found this leader a while ago, and a primary cannot reach the node either.
func (d *detector) skipsGracePeriod(monitor *nodeMonitor) bool {
	return monitor.isSuspected && d.now < d.graceEndTime && d.now-d.lastMassSilenceTime >= d.options.FailureTimeout/4
}

// checkMassSilence extends the grace period while most nodes are silent, because the fault is then
// more likely the leader's: its network, its CPU, or an election that the nodes have not noticed.
func (d *detector) checkMassSilence() {
	reachableCount, silentCount := 0, 0
	for _, monitor := range d.monitorList {
		if monitor.isReachable {
			reachableCount++
			if !d.isResponsive(monitor) {
				silentCount++
			}
		}
	}
	if silentCount*2 <= reachableCount {
		d.massSilenceEndTime = 0
		return
	}
	d.lastMassSilenceTime = d.now
	if d.massSilenceEndTime == 0 {
		d.massSilenceEndTime = d.now + d.options.FailureTimeout*maxMassSilenceFactor
	}
	if d.now < d.massSilenceEndTime {
		d.graceEndTime = max(d.graceEndTime, d.now+d.options.FailureTimeout/2)
	}
}

// HandleSessionOpened reports a new session of the node. Call it after HandleState has delivered the
// registration that gave the node this incarnation.
func (l *Leader) HandleSessionOpened(now time.Duration, node protocol.NodeID, incarnation uint64) {
	l.advanceClock(now)
	if monitor := l.monitors[node]; monitor != nil && monitor.record.Incarnation == incarnation && !monitor.record.IsReplaced {
		if isFirstSession := monitor.lastHeardTime == 0; isFirstSession && l.now < l.detector.graceEndTime {
			// Nodes are still arriving, so the others may be waiting for their TLS handshakes.
			l.detector.graceEndTime = max(l.detector.graceEndTime, l.now+l.options.FailureTimeout/2)
		}
		monitor.isConnected, monitor.isSuspected, monitor.lastHeardTime = true, false, l.now
	}
}

// HandleSessionClosed reports the end of the node's current session. Unless a new one opens within
// milliseconds, the node is taken to have crashed. After another crash in its rack, it is at once.
func (l *Leader) HandleSessionClosed(now time.Duration, node protocol.NodeID) {
	l.advanceClock(now)
	if monitor := l.monitors[node]; monitor != nil && monitor.isConnected {
		monitor.isConnected, monitor.reconnectDeadline = false, l.now+sessionResetGrace
		if l.now < l.detector.rackCrashEndTimes[monitor.record.Rack] {
			l.nextScanTime = l.now
		}
	}
}

// HandleHeartbeat accepts a heartbeat from the node's current session. health may be nil.
func (l *Leader) HandleHeartbeat(now time.Duration, node protocol.NodeID, health *protocol.NodeHealth) {
	l.advanceClock(now)
	if monitor := l.monitors[node]; monitor != nil && monitor.isConnected {
		if health == nil {
			health = &protocol.NodeHealth{}
		}
		l.detector.recordHeartbeat(monitor, health)
	}
}
