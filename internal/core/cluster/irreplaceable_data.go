package cluster

import (
	"fmt"
	"slices"

	"syncset/internal/core/protocol"
)

// StoredCopy is what a running node reports of one copy on its disk.
type StoredCopy struct {
	Shard protocol.ShardID
	Copy  protocol.CopyID
	// HasData is false for an intact copy without log entries.
	HasData bool
	// HasDiverged means that the copy has committed writes that its primary lacks.
	HasDiverged bool
}

// DiskContents is what a running node reports of its disk.
type DiskContents struct {
	Copies            []StoredCopy
	HasUnprovenWrites bool
}

// DescribeIrreplaceableData says which writes may exist only on the node's disk, and what saves them, or returns "". No command
// may give up that disk, and no advice may say so, unless the result is "". contents is nil if the node has not reported.
func (s *State) DescribeIrreplaceableData(node protocol.NodeID, contents *DiskContents) string {
	for shard := range s.IterateShards {
		if s.dependsOnListedCopy(shard, node) {
			return fmt.Sprintf("holds a copy that shard %s cannot spare; wait until that shard has all copies in sync on other nodes", s.formatShardName(shard.Id))
		}
	}
	switch {
	case contents == nil:
		return "has not reported what its disk holds; check the network to it"
	case contents.HasUnprovenWrites:
		return `holds unproven writes in its quarantine; follow the runbook's section "Unproven writes"`
	}
	for _, stored := range contents.Copies {
		switch shard := s.GetShard(stored.Shard); {
		case !stored.HasData || shard == nil && !s.IsShardLost(stored.Shard):
		case shard == nil:
			return fmt.Sprintf("holds a copy of shard id %d, whose index the cluster has lost; export it with `syncset salvage --shard-id %d`", stored.Shard, stored.Shard)
		case stored.HasDiverged:
			return fmt.Sprintf(`holds acknowledged writes that shard %s has lost; follow the runbook's section "A copy has diverged"`, s.formatShardName(shard.Id))
		case shard.IsCopyKept(stored.Copy, node):
			return fmt.Sprintf("keeps a copy of shard %s from before accept-data-loss; export it with `syncset salvage --shard-id %d`, and run `syncset discard-kept-copies`",
				s.formatShardName(shard.Id), shard.Id)
		case !s.hasOtherIntactMember(shard, node):
			return fmt.Sprintf("holds an outdated copy of shard %s, which has no intact one on a live node; repair that shard", s.formatShardName(shard.Id))
		}
	}
	return ""
}

// dependsOnListedCopy reports whether the loss of node would leave the shard's writes on no other live node, or its documents
// from before a log copy on no second disk.
func (s *State) dependsOnListedCopy(shard *protocol.Shard, node protocol.NodeID) bool {
	return findIndexByNode(shard.BaseCopies, node) >= 0 || findIndexByNode(shard.InSync, node) >= 0 && !s.hasOtherIntactMember(shard, node)
}

// hasOtherIntactMember reports whether a live node other than node has all of the shard's acknowledged writes.
func (s *State) hasOtherIntactMember(shard *protocol.Shard, node protocol.NodeID) bool {
	return slices.ContainsFunc(shard.InSync, func(member *protocol.Copy) bool {
		return member.NodeId != node && !member.IsLogCopy && !member.IsDamaged && s.IsNodeAlive(member.NodeId) && s.IsCopyVerified(member)
	})
}

func (s *State) formatShardName(id protocol.ShardID) string {
	index := s.FindIndexByShard(id)
	return fmt.Sprintf("%s/%d", index.GetName(), id-index.GetFirstShardId())
}
