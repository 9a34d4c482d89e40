package detector

import (
	"cmp"
	"slices"
	"time"

	"syncset/internal/core/invariant"
	"syncset/internal/core/placement"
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
	// maxTransferWait extends that wait while a transfer of the leadership is pending. It bounds a transfer that keeps failing.
	maxTransferWait = 15 * time.Second
	// firstStateTimeoutFactor, times FailureTimeout, is how long a registered node may lack a cluster state.
	firstStateTimeoutFactor = 8
)

// startReconnectGrace gives every node time to find this leader.
func (d *Detector) startReconnectGrace() {
	d.graceEndTime = max(d.graceEndTime, d.now+d.options.FailureTimeout*4/3)
}

// updateMonitor follows a change of the node's record.
func (d *Detector) updateMonitor(record *protocol.Node) {
	monitor := d.monitors[record.Id]
	if monitor == nil {
		monitor = &NodeMonitor{nodeHistory: nodeHistory{lastHealthyTime: d.now}}
		d.monitors[record.Id] = monitor
		d.monitorList = append(d.monitorList, monitor)
	}
	if record.Incarnation < monitor.Record.GetIncarnation() {
		invariant.ReportViolation("incarnation of node %s decreased from %d to %d", record.Name, monitor.Record.Incarnation, record.Incarnation)
	}
	if monitor.Record.GetIncarnation() != record.Incarnation || record.IsReplaced {
		if monitor.Status.IsUp {
			d.recordFailure(monitor)
		}
		monitor.IsConnected, monitor.Health, monitor.isReachable = false, nil, record.IsAlive
		monitor.HasSavedIncarnation, monitor.registrationVersion = false, d.state.Version
		monitor.lastHeardTime, monitor.reconnectDeadline = d.now, d.now+d.options.FailureTimeout
		monitor.isSuspected, monitor.isProvisionallyDown, monitor.evidence = false, false, nodeEvidence{}
		monitor.slowness = slownessHistory{verdict: record.Slowness, verdictTime: d.now, lastSlowTime: d.now}
		if record.Slowness != nil {
			monitor.slowness.shedding.increaseLevel(d.now, placement.MaxShedLevel)
			monitor.slowness.substitution.isActive = len(record.Slowness.SubstitutedShardIds) > 0
		}
		d.latencies.deleteNode(record.Id)
		if monitor.Record != nil {
			monitor.slowness.earliestVerdictTime = d.now + restartGrace
			// A restarted node is busy with catching up.
			monitor.jitter.AddSample(d.now, d.options.FailureTimeout/2)
		}
		monitor.resetIncarnationHistory()
	}
	monitor.Record = record
	d.updateStatus(monitor)
	d.markShardsDirty(monitor)
}

func (d *Detector) deleteMonitor(id protocol.NodeID) {
	if monitor := d.monitors[id]; monitor != nil && monitor.Status.IsDegraded {
		d.degradedNodeCount--
	}
	delete(d.monitors, id)
	d.latencies.deleteNode(id)
	d.monitorList = slices.DeleteFunc(d.monitorList, func(monitor *NodeMonitor) bool { return monitor.Record.Id == id })
}

// scanNodes updates every node's liveness. It is the only periodic work of an idle leader.
func (d *Detector) scanNodes() {
	d.checkMassSilence()
	d.checkCommonSymptoms()
	d.evaluateEvidence()
	var silentRacks []string
	for _, monitor := range d.monitorList {
		switch {
		case !monitor.isReachable:
			monitor.isReachable = d.isResponsive(monitor) && monitor.Health != nil && !monitor.evidence.isProbed
			d.reviewProvisionalVerdict(monitor)
		case d.now < d.graceEndTime && !d.skipsGracePeriod(monitor):
		case !monitor.IsConnected:
			if d.now >= monitor.reconnectDeadline && monitor.stopDeadline == 0 {
				d.rackCrashEndTimes[monitor.Record.Rack] = d.now + d.options.FailureTimeout
			}
			if d.now >= monitor.reconnectDeadline || d.skipsGracePeriod(monitor) || d.hasCrashedWithRack(monitor) {
				d.markUnreachable(monitor)
			}
		case d.hasHeartbeatTimedOut(monitor, d.getHeartbeatTimeout(monitor)):
			d.markUnreachable(monitor)
			silentRacks = append(silentRacks, monitor.Record.Rack)
		}
	}
	rackTimeout := max(d.options.FailureTimeout-rackTimeoutMargin, d.options.FailureTimeout*3/4)
	for _, monitor := range d.monitorList {
		if d.now-monitor.lastHeardTime >= rackTimeout && slices.Contains(silentRacks, monitor.Record.Rack) && !monitor.slowness.isUnneeded {
			d.markUnreachable(monitor)
		}
		d.updateStatus(monitor)
		d.requestMemberCheck(monitor)
	}
	// A readmission must be in the same entry as the failure that makes it necessary.
	for _, monitor := range d.monitorList {
		if monitor.isReachable && !monitor.Status.IsUp && d.needsRackOf(monitor) {
			d.updateStatus(monitor)
		}
	}
}

// isResponsive reports whether the node has a session and has not missed several heartbeats.
func (d *Detector) isResponsive(monitor *NodeMonitor) bool {
	return monitor.IsConnected && d.now-monitor.lastHeardTime < d.options.FailureTimeout/2
}

// hasCrashedWithRack reports whether a node without a session has lost one, in a rack that is crashing.
func (d *Detector) hasCrashedWithRack(monitor *NodeMonitor) bool {
	return monitor.Health != nil && d.now < d.rackCrashEndTimes[monitor.Record.Rack]
}

// skipsGracePeriod reports whether a node need not be waited for during the grace period: most nodes
// found this leader a while ago, and a primary cannot reach the node either.
func (d *Detector) skipsGracePeriod(monitor *NodeMonitor) bool {
	return monitor.isSuspected && d.now < d.graceEndTime && d.now-d.lastMassSilenceTime >= d.options.FailureTimeout/4
}

// checkMassSilence extends the grace period while most nodes are silent, because the fault is then
// more likely the leader's: its network, its CPU, or an election that the nodes have not noticed.
func (d *Detector) checkMassSilence() {
	d.isCutOff = false
	reachableCount, silentCount := 0, 0
	for _, monitor := range d.monitorList {
		if monitor.isReachable {
			reachableCount++
			if !d.isResponsive(monitor) {
				silentCount++
			}
		}
	}
	// Nodes that are down, but reach another controller, are silent too, since a partition can grow in steps.
	cutOffCount := min(d.searchingNodeCount, len(d.monitorList)-reachableCount)
	if silentCount == 0 || silentCount+cutOffCount <= reachableCount-silentCount {
		d.massSilenceEndTime = 0
		return
	}
	d.lastMassSilenceTime = d.now
	if d.massSilenceEndTime == 0 {
		d.massSilenceEndTime = d.now + d.options.FailureTimeout*maxMassSilenceFactor
	}
	if d.now < d.massSilenceEndTime || d.isTransferPending && d.now < d.massSilenceEndTime+maxTransferWait {
		d.graceEndTime = max(d.graceEndTime, d.now+d.options.FailureTimeout/2)
		d.isCutOff = cutOffCount > 0 || d.isTransferPending
	}
}

// IsCutOff reports whether the leader is waiting for a silent majority, some of whose nodes reach another controller.
func (d *Detector) IsCutOff() bool {
	return d.isCutOff
}

// SetTransferPending reports whether more nodes reach another controller than this leader. Declaring them down
// would move in-sync sets onto the few nodes that this leader hears, which its successor may not reach.
func (d *Detector) SetTransferPending(isPending bool) {
	d.isTransferPending = isPending
}

// SetSearchingNodeCount reports the highest number of nodes that ask another voter for a leader, but not this one.
func (d *Detector) SetSearchingNodeCount(nodeCount int) {
	d.searchingNodeCount = nodeCount
}

// HandleSessionOpened ignores a session of another incarnation than that of the state.
func (d *Detector) HandleSessionOpened(node protocol.NodeID, incarnation uint64) {
	if monitor := d.monitors[node]; monitor != nil && monitor.Record.Incarnation == incarnation && !monitor.Record.IsReplaced {
		if isFirstSession := monitor.lastHeardTime == 0; isFirstSession && d.now < d.graceEndTime {
			// Nodes are still arriving, so the others may be waiting for their TLS handshakes.
			d.graceEndTime = max(d.graceEndTime, d.now+d.options.FailureTimeout/2)
		}
		monitor.IsConnected, monitor.isSuspected, monitor.lastHeardTime = true, false, d.now
	}
}

// HandleSessionClosed takes the node to have crashed, unless a new session opens within milliseconds. After
// another crash in its rack, it does so at once.
func (d *Detector) HandleSessionClosed(node protocol.NodeID) {
	if monitor := d.monitors[node]; monitor != nil && monitor.IsConnected {
		monitor.IsConnected, monitor.reconnectDeadline = false, d.now+sessionResetGrace
		if d.now < d.rackCrashEndTimes[monitor.Record.Rack] {
			d.nextScanTime = d.now
		}
	}
}

// HandleHeartbeat accepts a heartbeat from the node's current session. health may be nil.
func (d *Detector) HandleHeartbeat(node protocol.NodeID, health *protocol.NodeHealth) {
	if monitor := d.monitors[node]; monitor != nil && monitor.IsConnected {
		d.recordHeartbeat(monitor, cmp.Or(health, &protocol.NodeHealth{}))
	}
}

// HandleStateVersion accepts the state version of the node's latest heartbeat, which is zero if it has no state.
func (d *Detector) HandleStateVersion(node protocol.NodeID, version uint64) {
	switch monitor := d.monitors[node]; {
	case monitor == nil || !monitor.IsConnected:
	case version > 0:
		monitor.firstStateDeadline, monitor.lacksState = 0, false
		monitor.HasSavedIncarnation = version >= monitor.registrationVersion
	default:
		monitor.firstStateDeadline = cmp.Or(monitor.firstStateDeadline, d.now+firstStateTimeoutFactor*d.options.FailureTimeout)
		monitor.lacksState = d.now >= monitor.firstStateDeadline
	}
}
