package detector

import (
	"slices"

	"syncset/internal/core/protocol"
)

// IsPrimaryUp reports whether the shard's term has an intact owner that the detector considers up.
func (d *Detector) IsPrimaryUp(shard *protocol.Shard) bool {
	node := d.state.FindPrimaryNode(shard)
	return node != nil && d.monitors[node.Id].Status.IsUp && !shard.GetPrimary().IsDamaged
}

// hasShardWhere reports whether condition holds for a shard that has a copy on the node.
func (d *Detector) hasShardWhere(monitor *NodeMonitor, condition func(*protocol.Shard) bool) bool {
	return slices.ContainsFunc(d.planner.ListShardsOnNode(monitor.Record.Id), func(id protocol.ShardID) bool {
		return condition(d.state.GetShard(id))
	})
}

// HasMinInSyncWithout reports whether the shard has min_in_sync_copies working members on nodes other than monitor, which may be nil.
func (d *Detector) HasMinInSyncWithout(shard *protocol.Shard, monitor *NodeMonitor) bool {
	workingCount := 0
	for _, member := range shard.InSync {
		if other := d.monitors[member.NodeId]; other != monitor && other != nil && other.Status.IsUp && !member.IsFailed && !member.IsDamaged {
			workingCount++
		}
	}
	return workingCount >= int(shard.MinInSyncCopies)
}

func (d *Detector) markShardsDirty(monitor *NodeMonitor) {
	if !d.isStarted && monitor.Status.Rank == RankEligible {
		return
	}
	for _, id := range d.planner.ListShardsOnNode(monitor.Record.Id) {
		d.effects.ReviewShard(id)
	}
}
