package detector

import (
	"slices"
	"time"

	"syncset/internal/core/detector/linkmonitor"
	"syncset/internal/core/protocol"
)

const (
	// minProbeTimeoutDivisor divides FailureTimeout into the shortest probe timeout.
	minProbeTimeoutDivisor = 10
	// A suspicion expires after suspicionLifetimeFactor report intervals.
	suspicionLifetimeFactor = 3
	// requiredLocationCount is the number of observers' racks that must agree. Each observer in the suspect's
	// own rack counts as another location, so that a cluster with one rack has enough.
	requiredLocationCount = 2
	// Unanswered probes in more than maxOverdueRackCount racks indicate congestion, and lead to no early verdict.
	maxOverdueRackCount = 2
	// rackProbeDelay is how long a probe is unanswered before the other nodes of the rack are probed too.
	rackProbeDelay = 10 * time.Millisecond
	// A silent rack's probe timeout is rackJitterFactor times the jitter. A single node stalls far more often
	// than a whole rack, so its timeout grows by nodeJitterFactor times the jitter above a third of the minimum.
	rackJitterFactor = 2
	nodeJitterFactor = 8
	// A node that no peer misses may omit heartbeats for heartbeatJitterFactor times the common jitter longer.
	heartbeatJitterFactor = 4
)

// nodeEvidence is what indicates, since the node was last heard, that it has failed.
type nodeEvidence struct {
	// suspicionTimes holds the time of the latest suspicion from each location.
	suspicionTimes map[string]time.Duration
	// gatewayTimes does so for gateways. Their racks are unknown, so they may all be cut off together with the leader
	// and one rack. They count as locations only until nodes in enough racks have been asked (hasEnoughObservers).
	gatewayTimes       map[string]time.Duration
	hasEnoughObservers bool
	// reportedSilence is the longest of those suspicions.
	reportedSilence      time.Duration
	hasRequestedOpinions bool
	isProbed             bool
	probeTime            time.Duration
}

// rackEvidence summarizes the nodes of a rack that were up until the current evidence.
type rackEvidence struct {
	monitors []*NodeMonitor
	// probeTime is that of the oldest unanswered probe of a suspect.
	probeTime time.Duration
}

func (d *Detector) getMinProbeTimeout() time.Duration {
	return d.options.FailureTimeout / minProbeTimeoutDivisor
}

// recordSuspicions ignores an observer that is slow, or was short of CPU time.
func (d *Detector) recordSuspicions(observer *NodeMonitor, suspicions []*protocol.Suspicion) {
	if getSchedulingDelay(observer.Health) >= d.options.FailureTimeout/3 || observer.Status.IsSlow {
		return
	}
	for _, reported := range suspicions {
		suspect := d.monitors[reported.NodeId]
		if suspect == nil || !suspect.isReachable || suspect.slowness.isUnneeded {
			continue
		}
		evidence := &suspect.evidence
		if evidence.suspicionTimes == nil {
			evidence.suspicionTimes, evidence.gatewayTimes = map[string]time.Duration{}, map[string]time.Duration{}
		}
		if location := getLocation(observer, suspect); protocol.IsGateway(observer.Record.Id) {
			evidence.gatewayTimes[location] = d.now
		} else {
			evidence.suspicionTimes[location] = d.now
		}
		evidence.reportedSilence = max(evidence.reportedSilence, time.Duration(reported.SilenceMs)*time.Millisecond)
	}
}

// getLocation returns the key under which observer counts toward requiredLocationCount.
func getLocation(observer, suspect *NodeMonitor) string {
	if observer.Record.Rack == suspect.Record.Rack {
		return observer.Record.Rack + "/" + observer.Record.Name
	}
	return observer.Record.Rack
}

// recordHeartbeat refutes the evidence against the node, and measures how late the heartbeat is.
func (d *Detector) recordHeartbeat(monitor *NodeMonitor, health *protocol.NodeHealth) {
	if monitor.Health != nil {
		monitor.jitter.AddSample(d.now, d.now-monitor.lastHeardTime-HeartbeatInterval)
		if monitor.evidence.isProbed {
			monitor.jitter.AddSample(d.now, d.now-monitor.evidence.probeTime)
		}
	}
	monitor.jitter.AddSample(d.now, getSchedulingDelay(health))
	monitor.Health, monitor.lastHeardTime, monitor.evidence = health, d.now, nodeEvidence{}
}

func getSchedulingDelay(health *protocol.NodeHealth) time.Duration {
	return time.Duration(health.GetSchedulingDelayMs()) * time.Millisecond
}

func (d *Detector) countCurrentSuspicions(suspicionTimes map[string]time.Duration) (locationCount int) {
	for _, suspicionTime := range suspicionTimes {
		if d.now-suspicionTime <= suspicionLifetimeFactor*linkmonitor.GetReportInterval(d.options.FailureTimeout, len(d.monitorList)) {
			locationCount++
		}
	}
	return locationCount
}

func (d *Detector) isSuspect(monitor *NodeMonitor) bool {
	locationCount := d.countCurrentSuspicions(monitor.evidence.suspicionTimes)
	if !monitor.evidence.hasEnoughObservers {
		locationCount += d.countCurrentSuspicions(monitor.evidence.gatewayTimes)
	}
	return locationCount >= requiredLocationCount && monitor.Status.IsUp || monitor.isProvisionallyDown && monitor.evidence.isProbed
}

// sendProbe keeps at most one probe outstanding. A node without a session is timed as if it had been probed.
func (d *Detector) sendProbe(monitor *NodeMonitor) {
	if evidence := &monitor.evidence; !evidence.isProbed {
		evidence.isProbed, evidence.probeTime = true, d.now
		d.effects.SendToNode(monitor.Record.Id, &protocol.ControllerMessage{IsProbe: true})
	}
}

// evaluateEvidence probes the suspects, and declares those unreachable whose probes have timed out.
func (d *Detector) evaluateEvidence() {
	var suspects []*NodeMonitor
	racks := map[string]*rackEvidence{}
	for _, monitor := range d.monitorList {
		d.requestSecondOpinions(monitor)
		if d.isSuspect(monitor) {
			d.sendProbe(monitor)
			suspects = append(suspects, monitor)
			if rack := racks[monitor.Record.Rack]; rack == nil || monitor.evidence.probeTime < rack.probeTime {
				racks[monitor.Record.Rack] = &rackEvidence{probeTime: monitor.evidence.probeTime}
			}
		}
	}
	// If most nodes are silent or suspected, the fault is more likely the leader's.
	if len(suspects) == 0 || 2*len(suspects) > len(d.monitorList) || d.now-d.lastMassSilenceTime < sessionResetGrace {
		return
	}
	upCount, shortOfCPUCount := 0, 0
	for _, monitor := range d.monitorList {
		if rack := racks[monitor.Record.Rack]; rack != nil && (monitor.Status.IsUp || monitor.isProvisionallyDown) {
			rack.monitors = append(rack.monitors, monitor)
			if d.now-rack.probeTime >= rackProbeDelay && monitor.lastHeardTime <= rack.probeTime {
				d.sendProbe(monitor)
			}
		}
		if monitor.Status.IsUp {
			upCount++
		}
		if monitor.Status.IsUp && monitor.Health.GetIsShortOfCpu() {
			shortOfCPUCount++
		}
	}
	commonJitter, minTimeout, overdueRackCount := d.getCommonJitter(), d.getMinProbeTimeout(), 0
	for _, rack := range racks {
		if d.now-rack.probeTime >= minTimeout {
			overdueRackCount++
		}
	}
	if overdueRackCount > maxOverdueRackCount {
		return
	}
	for _, suspect := range suspects {
		excess := max(0, max(commonJitter, suspect.jitter.GetValue(d.now))-minTimeout/3)
		// Without spare CPU time, a flush or a garbage collection stalls one process for longer than its jitter predicts.
		mayBeStalled := suspect.Health.GetIsShortOfCpu() || 4*shortOfCPUCount > upCount
		// Beside a lost rack, a wrong verdict costs a log copy for each of the node's shards, and doubles the load of its few peers.
		if !mayBeStalled && d.hasProbeTimedOut(suspect, minTimeout+nodeJitterFactor*excess) && (!d.planner.HasLostRack() || !d.isRequiredForMinInSync(suspect)) {
			d.markProvisionallyDown(suspect)
		}
		// Two such processes can stall at the same time.
		if rack := racks[suspect.Record.Rack]; rack.probeTime == suspect.evidence.probeTime && (!mayBeStalled || len(rack.monitors) > 2) &&
			d.isRackSilent(suspect, rack.monitors, commonJitter) {
			for _, monitor := range rack.monitors {
				d.markProvisionallyDown(monitor)
			}
			rack.monitors = nil
		}
	}
}

// hasProbeTimedOut accepts the observers' measurement for a node that has never reached this leader. The
// silence that has elapsed during the election then need not elapse again, if it covers a suspicion and a probe.
func (d *Detector) hasProbeTimedOut(monitor *NodeMonitor, timeout time.Duration) bool {
	if monitor.Health == nil && !monitor.IsConnected && monitor.evidence.reportedSilence >= timeout+d.getMinProbeTimeout()*2/3 {
		timeout = sessionResetGrace
	}
	return d.now-monitor.evidence.probeTime >= timeout
}

// isRackSilent reports whether the probes of all monitors have timed out. Those after that of firstSuspect may
// be slightly younger, so that the rack fails in one Raft entry.
func (d *Detector) isRackSilent(firstSuspect *NodeMonitor, monitors []*NodeMonitor, commonJitter time.Duration) bool {
	if len(monitors) < 2 || slices.ContainsFunc(monitors, func(monitor *NodeMonitor) bool { return !monitor.evidence.isProbed }) {
		return false
	}
	timeout := max(d.getMinProbeTimeout(), rackJitterFactor*max(commonJitter, d.getJitterQuantile(monitors, 0.5)))
	return d.hasProbeTimedOut(firstSuspect, timeout) &&
		!slices.ContainsFunc(monitors, func(monitor *NodeMonitor) bool { return !d.hasProbeTimedOut(monitor, timeout-2*rackProbeDelay) })
}

// hasHeartbeatTimedOut applies timeout exactly if a peer waits for the node. Otherwise an eviction gains nothing,
// and on a lossy network TCP's backoff alone can hold back heartbeats for that long.
func (d *Detector) hasHeartbeatTimedOut(monitor *NodeMonitor, timeout time.Duration) bool {
	excess := d.now - monitor.lastHeardTime - timeout
	return excess >= 0 && (monitor.evidence.reportedSilence >= timeout/2 || excess >= heartbeatJitterFactor*d.getCommonJitter())
}

// getCommonJitter returns the jitter of the leader, or that which a quarter of the nodes exceed. A slow node
// must not delay the detection of other failures.
func (d *Detector) getCommonJitter() time.Duration {
	connected := slices.DeleteFunc(slices.Clone(d.monitorList), func(monitor *NodeMonitor) bool {
		return !monitor.Status.IsUp || !monitor.IsConnected || monitor.Status.IsSlow
	})
	return max(d.leaderJitter.GetValue(d.now), d.getJitterQuantile(connected, 0.75))
}

func (d *Detector) getJitterQuantile(monitors []*NodeMonitor, quantile float64) time.Duration {
	values := []time.Duration{0}
	for _, monitor := range monitors {
		values = append(values, monitor.jitter.GetValue(d.now))
	}
	slices.Sort(values)
	return values[int(quantile*float64(len(values)))]
}

// markProvisionallyDown evicts the node without counting a failure, unless it stays silent for
// FailureTimeout. After a wrong verdict it is therefore readmitted by its next heartbeat.
func (d *Detector) markProvisionallyDown(monitor *NodeMonitor) {
	if monitor.isReachable && monitor.evidence.isProbed && !monitor.slowness.isUnneeded {
		monitor.isReachable, monitor.isProvisionallyDown = false, true
	}
}

// reviewProvisionalVerdict counts the failure once the node has been silent for FailureTimeout.
func (d *Detector) reviewProvisionalVerdict(monitor *NodeMonitor) {
	if monitor.isReachable {
		monitor.isProvisionallyDown = false
	} else if monitor.isProvisionallyDown && d.now-monitor.lastHeardTime >= d.options.FailureTimeout {
		monitor.isProvisionallyDown = false
		d.recordFailure(monitor)
	}
}
