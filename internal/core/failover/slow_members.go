package failover

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"syncset/internal/core/protocol"
)

// substituteSlowMember returns change with the removal of a slow member and the node of its log copy, or nil if the shard
// gets no such substitute. The member stays in in_sync, as a failed one, until the primary has verified the log copy.
func (l *Leader) substituteSlowMember(change *protocol.ShardChange) *protocol.ShardChange {
	shard := l.state.GetShard(change.ShardId).ResolveHandoff()
	index := slices.IndexFunc(shard.InSync, func(member *protocol.Copy) bool {
		return member.Id != shard.PrimaryCopyId && l.state.IsCopySubstituted(shard, member.NodeId)
	})
	if index < 0 || len(change.LogStart) == 0 || shard.UsesLogCopies() {
		return nil
	}
	slow := shard.InSync[index]
	if slices.ContainsFunc(change.Removals, func(id protocol.CopyID) bool { return id != slow.Id }) {
		return nil
	}
	node := l.planner.PlanSubstitute(shard, slow.NodeId)
	if node == 0 {
		return nil
	}
	change = proto.CloneOf(change)
	change.Removals, change.LogCopyNodeIds = []protocol.CopyID{slow.Id}, []protocol.NodeID{node}
	return change
}
