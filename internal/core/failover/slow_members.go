package failover

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"syncset/internal/core/protocol"
)

// substituteSlowMember returns change with the removal of a slow member, and the node of the new log copy. It returns nil if the shard
// gets no such substitute. The member stays in in_sync, as a failed one, until the primary has verified the log copy.
func (l *Leader) substituteSlowMember(change *protocol.ShardChange) *protocol.ShardChange {
	shard := l.state.GetShard(change.ShardId).ResolveHandoff()
	index := slices.IndexFunc(shard.InSync, func(member *protocol.Copy) bool {
		return member.Id != shard.PrimaryCopyId && l.state.IsCopySubstituted(shard, member.NodeId)
	})
	if index < 0 || len(change.LogStart) == 0 || shard.UsesLogCopies() {
		return nil
	}
	replaced := shard.InSync[index]
	if slices.ContainsFunc(change.Removals, func(id protocol.CopyID) bool { return id != replaced.Id }) {
		return nil
	}
	node := l.planner.PlanSubstitute(shard, replaced.NodeId)
	if node == 0 {
		return nil
	}
	change = proto.CloneOf(change)
	change.Removals, change.LogCopyNodeIds = []protocol.CopyID{replaced.Id}, []protocol.NodeID{node}
	return change
}
