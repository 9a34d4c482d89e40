package failover

import (
	"maps"
	"slices"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/detector"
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
	now      time.Duration
	detector *detector.Detector
	// dirtyShards may need a promotion or the removal of a member.
	dirtyShards map[protocol.ShardID]bool
	// hasNewWork is set by every event that may add a change to the next Raft entry.
	hasNewWork bool
	// skipsBatchInterval is set when the last awaited seal reply has arrived, so that waiting would merge nothing.
	skipsBatchInterval bool
}

// listRemovableMembers returns the members that are failed or down, if marking them as failed changes the shard, or else a needless
// log copy or a slow member that it can spare. Without a primary nothing is removed, so that every member stays promotable.
func (v *clusterView) listRemovableMembers(shard *protocol.Shard) (ids []protocol.CopyID) {
	if !v.detector.IsPrimaryUp(shard) {
		return nil
	}
	hasUnmarkedMember := false
	for _, member := range shard.InSync {
		if member.IsFailed || !v.detector.GetNode(member.NodeId).Status.IsUp {
			ids = append(ids, member.Id)
			hasUnmarkedMember = hasUnmarkedMember || !member.IsFailed
		}
	}
	if ids == nil {
		if needless := v.state.FindNeedlessLogCopy(shard); needless != nil {
			return []protocol.CopyID{needless.Id}
		}
		return v.findExcludedMember(shard)
	}
	if !hasUnmarkedMember && !v.canRemoveFailedMembers(shard) {
		return nil
	}
	return ids
}

// canRemoveFailedMembers reports whether the state machine would remove a member that is marked as failed.
func (v *clusterView) canRemoveFailedMembers(shard *protocol.Shard) bool {
	retained, _ := v.state.SelectRetainedMembers(shard, func(member *protocol.Copy) bool { return !member.IsFailed })
	return len(retained) < len(shard.InSync)
}

// findExcludedMember returns at most one member, since IsCopyExcluded counts on all others.
func (v *clusterView) findExcludedMember(shard *protocol.Shard) []protocol.CopyID {
	for _, member := range shard.InSync {
		if member.Id != shard.PrimaryCopyId && v.state.IsCopyExcluded(shard, member.NodeId) && v.detector.CanSpareCopy(shard, member.NodeId) {
			return []protocol.CopyID{member.Id}
		}
	}
	return nil
}

// ReviewShard implements detector.Effects.
func (v *clusterView) ReviewShard(id protocol.ShardID) {
	v.dirtyShards[id] = true
}

// SendToNode implements detector.Effects.
func (v *clusterView) SendToNode(node protocol.NodeID, message *protocol.ControllerMessage) {
	v.effects.SendToNode(node, message)
}

func listSortedKeys[V any](records map[uint64]V) []uint64 {
	if len(records) == 0 {
		return nil
	}
	return slices.Sorted(maps.Keys(records))
}
