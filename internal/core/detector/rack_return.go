package detector

import (
	"slices"

	"syncset/internal/core/protocol"
)

// restartRebuildDelaysOfRack precedes the return of monitor's node in the planner. If the shards have waited for its
// rack, the rack's other nodes get another rebuild delay. Their copies would otherwise all be rebuilt on the first to start.
func (d *Detector) restartRebuildDelaysOfRack(monitor *NodeMonitor) {
	rack := monitor.Record.Rack
	if !d.hasShardWhere(monitor, func(shard *protocol.Shard) bool { return slices.Contains(d.planner.ListAwaitedRacks(shard), rack) }) {
		return
	}
	for _, other := range d.monitorList {
		if other.Record.Rack == rack && other != monitor {
			other.lastHealthyTime, other.Status.NeedsRebuild = d.now, other.Record.IsReplaced
			d.planner.SetNodeCondition(other.Record.Id, other.Status.NodeCondition)
		}
	}
}
