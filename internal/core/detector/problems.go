package detector

import "syncset/internal/core/protocol"

// ListNodeProblems says what is wrong with each node that sends heartbeats and is not healthy.
func (d *Detector) ListNodeProblems() map[protocol.NodeID]string {
	problems := map[protocol.NodeID]string{}
	for _, monitor := range d.monitorList {
		if monitor.isReachable && !monitor.Status.IsHealthy {
			problems[monitor.Record.Id] = monitor.DescribeProblem()
		}
	}
	return problems
}

// ListDegradationCauses says, by node name, why each node that is up but degraded loses its primaries.
func (d *Detector) ListDegradationCauses() map[string]string {
	causes := map[string]string{}
	for _, monitor := range d.monitorList {
		// Until the next Tick, a heartbeat may have ended the stall that Status still reflects.
		hasCause := monitor.Health.GetIsDiskStalled() || monitor.lacksState || d.now < monitor.isolation.isolationEndTime
		if monitor.Status.IsUp && monitor.Status.IsDegraded && hasCause {
			causes[monitor.Record.Name] = monitor.DescribeProblem()
		}
	}
	return causes
}

// GetFailureCause says why this Detector last declared the node down. It is empty if it never has.
func (d *Detector) GetFailureCause(node protocol.NodeID) string {
	return d.monitors[node].failureCause
}

func (m *NodeMonitor) describeFailureCause() string {
	switch {
	case m.isReachable && m.Status.IsSlow && m.Health.GetIsDiskStalled():
		return "has a stalled disk" // Slowness alone never takes a node down.
	case m.isReachable || m.Record.IsReplaced:
		return m.DescribeProblem()
	case m.isProvisionallyDown:
		return "answered neither its peers nor a probe"
	case m.IsConnected:
		return "sent no heartbeat"
	default:
		return "has no session"
	}
}

// DescribeProblem says why the node is not healthy.
func (m *NodeMonitor) DescribeProblem() string {
	switch {
	case m.Record.IsReplaced:
		return "has lost its disk"
	case !m.isReachable:
		return "is down"
	case m.Health.GetIsStopping():
		return "is stopping"
	case m.Health.GetIsDiskFull():
		return "has a full disk"
	case m.Status.IsSlow && m.Status.IsHealthy:
		return "is slow"
	case m.Health.GetIsDiskStalled():
		return "has a stalled disk"
	case m.lacksState:
		return "has received no cluster state, although its heartbeats arrive: check the MTU and the firewall between it and the controllers"
	case m.Status.IsDegraded:
		return "could not reach its peers"
	default:
		return "has failed recently and is readmitted after a delay"
	}
}
