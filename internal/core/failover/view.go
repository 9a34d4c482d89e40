package failover

import (
	"maps"
	"slices"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/placement"
	"syncset/internal/core/protocol"
)

// clusterView is the state that all components of a Leader share.
type clusterView struct {
	options Options
	effects Effects
	state   *cluster.State
	planner *placement.Planner
	// now is the Leader's own clock, which does not advance while the process is not scheduled.
	now time.Duration
	// monitorList has the values of monitors, in a deterministic order.
	monitors    map[protocol.NodeID]*nodeMonitor
	monitorList []*nodeMonitor
	// dirtyShards may need a promotion or the removal of a member.
	dirtyShards map[protocol.ShardID]bool
	// hasNewWork is set by every event that may add a change to the next Raft entry.
	hasNewWork bool
	// skipsBatchInterval is set when the last awaited seal reply has arrived, so that waiting would merge nothing.
	skipsBatchInterval bool
}

// isPrimaryUp reports whether the shard's term has an intact owner that the detector considers up.
func (v *clusterView) isPrimaryUp(shard *protocol.Shard) bool {
	node := v.state.FindPrimaryNode(shard)
	return node != nil && v.monitors[node.Id].status.IsUp && !shard.GetPrimary().IsDamaged
}

// listRemovableMembers returns the members that are failed or down, if marking them as failed
// changes the shard. Without a primary nothing is removed, so that every member stays promotable.
func (v *clusterView) listRemovableMembers(shard *protocol.Shard) (ids []protocol.CopyID) {
	if !v.isPrimaryUp(shard) {
		return nil
	}
	hasUnmarkedMember := false
	for _, member := range shard.InSync {
		if member.IsFailed || !v.monitors[member.NodeId].status.IsUp {
			ids = append(ids, member.Id)
			hasUnmarkedMember = hasUnmarkedMember || !member.IsFailed
		}
	}
	if !hasUnmarkedMember && len(shard.InSync)-len(ids) < int(shard.MinInSyncCopies) {
		return nil
	}
	return ids
}

// hasShardWhere reports whether condition holds for a shard that has a copy on the node.
func (v *clusterView) hasShardWhere(monitor *nodeMonitor, condition func(*protocol.Shard) bool) bool {
	return slices.ContainsFunc(v.planner.ListShardsOnNode(monitor.record.Id), func(id protocol.ShardID) bool {
		return condition(v.state.GetShard(id))
	})
}

func (v *clusterView) hasMinInSyncWithout(shard *protocol.Shard, monitor *nodeMonitor) bool {
	workingCount := 0
	for _, member := range shard.InSync {
		if other := v.monitors[member.NodeId]; other != monitor && other != nil && other.status.IsUp && !member.IsFailed && !member.IsDamaged {
			workingCount++
		}
	}
	return workingCount >= int(shard.MinInSyncCopies)
}

// isResponsive reports whether the node has a session and has not missed several heartbeats.
func (v *clusterView) isResponsive(monitor *nodeMonitor) bool {
	return monitor.isConnected && v.now-monitor.lastHeardTime < v.options.FailureTimeout/2
}

func (v *clusterView) markShardsDirty(monitor *nodeMonitor) {
	for _, id := range v.planner.ListShardsOnNode(monitor.record.Id) {
		v.dirtyShards[id] = true
	}
}

func listSortedKeys[V any](records map[uint64]V) []uint64 {
	if len(records) == 0 {
		return nil
	}
	return slices.Sorted(maps.Keys(records))
}
