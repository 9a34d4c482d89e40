package detector

import (
	"slices"

	"syncset/internal/core/protocol"
)

const (
	// A node is saturated if it carries minSaturatedLoad and saturatedLoadShare of the cluster's peak load, and its
	// delay amounts to minSaturatedBacklog bytes of that load.
	minSaturatedLoad    = 32 << 20
	saturatedLoadShare  = 0.5
	minSaturatedBacklog = 4 << 20
	// A node that leads less than minPrimaryShare of its shards is saturated at 1/replicaLoadFactor of those loads,
	// because it receives entries but sends few.
	minPrimaryShare   = 0.25
	replicaLoadFactor = 2
)

// isSaturated reports whether the node is late because its clients offer more than it can carry. Their backlog gathers
// at whichever node reaches its capacity first. A fault instead lowers the node's throughput, or delays few bytes.
func (d *Detector) isSaturated(monitor *NodeMonitor, late lateReports) bool {
	load, primaryCount := monitor.slowness.load, 0
	shardIDs := d.planner.ListShardsOnNode(monitor.Record.Id)
	for _, id := range shardIDs {
		if d.state.GetShard(id).GetPrimary().GetNodeId() == monitor.Record.Id {
			primaryCount++
		}
	}
	if float64(primaryCount) < minPrimaryShare*float64(len(shardIDs)) {
		load *= replicaLoadFactor
	}
	backlog := load * getQuantile(listLatencies(late.samples), 0.5).Seconds()
	return load >= max(minSaturatedLoad, saturatedLoadShare*d.latencies.peakLoad) && backlog >= minSaturatedBacklog
}

// isSaturatedByCatchUp reports whether primaries would take the capacity that the node's recovering copies need.
func (d *Detector) isSaturatedByCatchUp(monitor *NodeMonitor) bool {
	latestReports := latencyRule{reportCount: severeRule.reportCount}
	return replicaLoadFactor*monitor.slowness.load >= minSaturatedLoad && d.hasShardWhere(monitor, func(shard *protocol.Shard) bool {
		return slices.ContainsFunc(shard.Recovering, func(listed *protocol.Copy) bool { return listed.NodeId == monitor.Record.Id })
	}) && d.isSaturated(monitor, d.findLateAcknowledgements(monitor, latestReports))
}
