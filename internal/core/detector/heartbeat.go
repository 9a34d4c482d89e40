package detector

import (
	"time"

	"syncset/internal/core/cluster"
)

const (
	// VersionHeartbeatInterval is the cluster version from which the leader chooses the interval of heartbeats.
	VersionHeartbeatInterval = cluster.Version3
	// A large cluster sends minHeartbeatCount heartbeats per FailureTimeout, at most maxHeartbeatInterval apart.
	minHeartbeatCount    = 2
	maxHeartbeatInterval = 3 * HeartbeatInterval
	// quietScanDelay postpones each scan of a large cluster in which nothing indicates a failure.
	quietScanDelay = 4 * TickInterval
)

// IsClusterLarge reports whether one packet per node is a noticeable cost for the leader.
func (d *Detector) IsClusterLarge() bool {
	return len(d.state.Nodes) >= d.options.LargeClusterNodeCount
}

func (d *Detector) isQuiet() bool {
	return d.IsClusterLarge() && !d.isVerdictPending && d.now-d.evidenceTime >= d.options.FailureTimeout
}

// GetHeartbeatInterval returns how often nodes must send heartbeats. Only the slowest of the three rules depends on them.
func (d *Detector) GetHeartbeatInterval() time.Duration {
	return d.heartbeatInterval
}

func (d *Detector) updateHeartbeatInterval() {
	d.heartbeatInterval = HeartbeatInterval
	if d.IsClusterLarge() && d.state.HasVersion(VersionHeartbeatInterval) {
		d.heartbeatInterval = min(max(d.options.FailureTimeout/minHeartbeatCount, HeartbeatInterval), maxHeartbeatInterval).Truncate(time.Millisecond)
	}
}

// getSilence omits the part of the heartbeat interval above HeartbeatInterval, so that a node can stall for as long
// in a large cluster as in a small one.
func (d *Detector) getSilence(monitor *NodeMonitor) time.Duration {
	return d.now - monitor.lastHeardTime - (d.heartbeatInterval - HeartbeatInterval)
}
