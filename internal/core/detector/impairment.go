package detector

import "syncset/internal/core/protocol"

// stallDurationFactor, times FailureTimeout, is how long a node is impaired after a primary has reported that it makes no progress.
const stallDurationFactor = 8

// IsImpaired returns the value that Node.IsImpaired should have. A new leader keeps the recorded one until the node's first heartbeat.
func (d *Detector) IsImpaired(monitor *NodeMonitor) bool {
	return monitor.Status.IsUp && (!monitor.Status.IsHealthy || d.now < monitor.stallEndTime || monitor.Health == nil && monitor.Record.IsImpaired)
}

// RecordStalledNodes accepts ShardChange.StalledNodeIds from a primary on observerID. Its shard would otherwise wait for such a node
// without limit. A node that does not even answer pings is left to the rules of isolation, since the primary may be the one that is cut off.
func (d *Detector) RecordStalledNodes(observerID protocol.NodeID, nodeIDs []protocol.NodeID) {
	for _, id := range nodeIDs {
		if monitor := d.monitors[id]; monitor != nil && !d.monitors[observerID].hasSymptom && !d.IsPeerSilent(observerID, id) {
			monitor.stallEndTime = d.now + stallDurationFactor*d.options.FailureTimeout
		}
	}
}

// needsRackOf reports whether the other usable nodes are all in one rack, and the node could give their shards a second one.
func (d *Detector) needsRackOf(monitor *NodeMonitor) bool {
	if monitor.Record.IsDraining || monitor.Health.GetIsDiskFull() {
		return false
	}
	var usable *NodeMonitor
	for _, other := range d.monitorList {
		if other == monitor || !other.Status.IsUp || other.Record.IsDraining || d.IsImpaired(other) {
			continue
		}
		if usable != nil && usable.Record.Rack != other.Record.Rack {
			return false
		}
		usable = other
	}
	return usable != nil && usable.Record.Rack != monitor.Record.Rack
}
