package failover

import (
	"slices"
	"time"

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

// detector holds the liveness state of all nodes.
type detector struct {
	monitors    map[protocol.NodeID]*nodeMonitor
	monitorList []*nodeMonitor
	// No node is declared unreachable before graceEndTime.
	graceEndTime time.Duration
	// massSilenceEndTime is nonzero while most nodes are silent, and limits the wait for them.
	massSilenceEndTime time.Duration
	// lastMassSilenceTime is when most nodes were last silent.
	lastMassSilenceTime time.Duration
	// balancingStartTime postpones balancing until the set of nodes has been stable for a while.
	balancingStartTime time.Duration
	grayNodeCount      int
	// rackCrashEndTimes holds, for a rack in which a node has just crashed, until when its other nodes
	// get no sessionResetGrace. See journal/rack-crash.md.
	rackCrashEndTimes map[string]time.Duration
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

	nodeHistory
}

// startReconnectGrace gives every node time to find this leader.
func (l *Leader) startReconnectGrace() {
	l.graceEndTime = max(l.graceEndTime, l.now+l.options.FailureTimeout*4/3)
}

// updateMonitor follows a change of the node's record.
func (l *Leader) updateMonitor(record *protocol.Node) {
	monitor := l.monitors[record.Id]
	if monitor == nil {
		monitor = &nodeMonitor{nodeHistory: nodeHistory{lastHealthyTime: l.now}}
		l.monitors[record.Id] = monitor
		l.monitorList = append(l.monitorList, monitor)
	}
	if monitor.record.GetIncarnation() != record.Incarnation || record.IsReplaced {
		if monitor.status.IsUp {
			l.recordFailure(monitor)
		}
		monitor.isConnected, monitor.health, monitor.isReachable = false, nil, record.IsAlive
		monitor.lastHeardTime, monitor.reconnectDeadline = l.now, l.now+l.options.FailureTimeout
		monitor.isSuspected = false
		monitor.resetIncarnationHistory()
	}
	monitor.record = record
	l.updateStatus(monitor)
	l.markShardsDirty(monitor)
}

func (l *Leader) deleteMonitor(id protocol.NodeID) {
	if monitor := l.monitors[id]; monitor != nil && monitor.status.isGray {
		l.grayNodeCount--
	}
	delete(l.monitors, id)
	l.monitorList = slices.DeleteFunc(l.monitorList, func(monitor *nodeMonitor) bool { return monitor.record.Id == id })
}

func (l *Leader) markShardsDirty(monitor *nodeMonitor) {
	for _, id := range l.planner.ListShardsOnNode(monitor.record.Id) {
		l.dirtyShards[id] = true
	}
}

// HandleSessionOpened reports a new session of the node. Call it after HandleState has delivered the
// registration that gave the node this incarnation.
func (l *Leader) HandleSessionOpened(now time.Duration, node protocol.NodeID, incarnation uint64) {
	l.advanceClock(now)
	if monitor := l.monitors[node]; monitor != nil && monitor.record.Incarnation == incarnation && !monitor.record.IsReplaced {
		if isFirstSession := monitor.lastHeardTime == 0; isFirstSession && l.now < l.graceEndTime {
			// Nodes are still arriving, so the others may be waiting for their TLS handshakes.
			l.graceEndTime = max(l.graceEndTime, l.now+l.options.FailureTimeout/2)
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
		if l.now < l.rackCrashEndTimes[monitor.record.Rack] {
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
		monitor.health, monitor.lastHeardTime = health, l.now
	}
}

// isResponsive reports whether the node has a session and has not missed several heartbeats.
func (l *Leader) isResponsive(monitor *nodeMonitor) bool {
	return monitor.isConnected && l.now-monitor.lastHeardTime < l.options.FailureTimeout/2
}

// scanNodes updates every node's liveness. It is the only periodic work of an idle leader.
func (l *Leader) scanNodes() {
	l.checkMassSilence()
	var silentRacks []string
	for _, monitor := range l.monitorList {
		silence := l.now - monitor.lastHeardTime
		switch {
		case !monitor.isReachable:
			monitor.isReachable = l.isResponsive(monitor) && monitor.health != nil
		case l.now < l.graceEndTime && !l.skipsGracePeriod(monitor):
		case !monitor.isConnected:
			if l.now >= monitor.reconnectDeadline && monitor.stopDeadline == 0 {
				l.rackCrashEndTimes[monitor.record.Rack] = l.now + l.options.FailureTimeout
			}
			if l.now >= monitor.reconnectDeadline || l.skipsGracePeriod(monitor) || l.hasCrashedWithRack(monitor) {
				l.markUnreachable(monitor)
			}
		case silence >= l.options.FailureTimeout:
			l.markUnreachable(monitor)
			silentRacks = append(silentRacks, monitor.record.Rack)
		}
	}
	rackTimeout := max(l.options.FailureTimeout-rackTimeoutMargin, l.options.FailureTimeout*3/4)
	for _, monitor := range l.monitorList {
		if l.now-monitor.lastHeardTime >= rackTimeout && slices.Contains(silentRacks, monitor.record.Rack) {
			l.markUnreachable(monitor)
		}
		l.updateStatus(monitor)
		l.requestMemberCheck(monitor)
	}
}

// hasCrashedWithRack reports whether a node without a session has lost one, in a rack that is crashing.
func (l *Leader) hasCrashedWithRack(monitor *nodeMonitor) bool {
	return monitor.health != nil && l.now < l.rackCrashEndTimes[monitor.record.Rack]
}

// skipsGracePeriod reports whether a node need not be waited for during the grace period: most nodes
// found this leader a while ago, and a primary cannot reach the node either.
func (l *Leader) skipsGracePeriod(monitor *nodeMonitor) bool {
	return monitor.isSuspected && l.now < l.graceEndTime && l.now-l.lastMassSilenceTime >= l.options.FailureTimeout/4
}

// checkMassSilence extends the grace period while most nodes are silent, because the fault is then
// more likely the leader's: its network, its CPU, or an election that the nodes have not noticed.
func (l *Leader) checkMassSilence() {
	reachableCount, silentCount := 0, 0
	for _, monitor := range l.monitorList {
		if monitor.isReachable {
			reachableCount++
			if !l.isResponsive(monitor) {
				silentCount++
			}
		}
	}
	if silentCount*2 <= reachableCount {
		l.massSilenceEndTime = 0
		return
	}
	l.lastMassSilenceTime = l.now
	if l.massSilenceEndTime == 0 {
		l.massSilenceEndTime = l.now + l.options.FailureTimeout*maxMassSilenceFactor
	}
	if l.now < l.massSilenceEndTime {
		l.graceEndTime = max(l.graceEndTime, l.now+l.options.FailureTimeout/2)
	}
}
