package failover

import "syncset/internal/core/protocol"

// ListNodeProblems says what is wrong with each node that sends heartbeats and is not healthy.
func (l *Leader) ListNodeProblems() map[protocol.NodeID]string {
	problems := map[protocol.NodeID]string{}
	for _, monitor := range l.monitorList {
		if monitor.isReachable && !monitor.status.IsHealthy {
			problems[monitor.record.Id] = describeNodeProblem(monitor)
		}
	}
	return problems
}

// GetFailureCause says why this Leader last declared the node down. It is empty if it never has.
func (l *Leader) GetFailureCause(node protocol.NodeID) string {
	return l.monitors[node].failureCause
}

func describeFailureCause(monitor *nodeMonitor) string {
	switch {
	case monitor.isReachable || monitor.record.IsReplaced:
		return describeNodeProblem(monitor)
	case monitor.isProvisionallyDown:
		return "answered neither its peers nor a probe"
	case monitor.isConnected:
		return "sent no heartbeat"
	default:
		return "has no session"
	}
}

func describeNodeProblem(monitor *nodeMonitor) string {
	switch {
	case monitor.record.IsReplaced:
		return "has lost its disk"
	case !monitor.isReachable:
		return "is down"
	case monitor.health.GetIsStopping():
		return "is stopping"
	case monitor.health.GetIsDiskFull():
		return "has a full disk"
	case monitor.health.GetIsDiskStalled():
		return "has a stalled disk"
	case monitor.status.isDegraded:
		return "could not reach its peers"
	default:
		return "has failed recently and is readmitted after a delay"
	}
}
