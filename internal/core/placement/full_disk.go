package placement

import (
	"slices"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

// planFullMemberRemoval moves a member on a full disk to recovering, so that its shard accepts writes again. A primary
// is handed off first. The other members and a replacement must have space: when all disks fill together, a removal
// would cost a copy and release almost no write. It reports whether it has planned a step.
func (p *Planner) planFullMemberRemoval(plan *Plan, shard *protocol.Shard) bool {
	index := slices.IndexFunc(shard.InSync, func(member *protocol.Copy) bool { return p.nodes[member.NodeId].condition.IsDiskFull })
	if index < 0 || shard.IsRestoring {
		return false
	}
	isRemaining := func(member *protocol.Copy) bool {
		node := p.nodes[member.NodeId]
		return p.state.IsCopyStarted(member) && node.condition.IsHealthy && p.checkSpace(node, 1)
	}
	if !cluster.HasSpareCopy(shard, isRemaining) || !p.canReplaceFullMember(shard) {
		return false
	}
	placement := &protocol.Placement{ShardId: shard.Id, ConfigVersion: shard.ConfigVersion}
	if fullID := shard.InSync[index].Id; fullID != shard.PrimaryCopyId {
		placement.FailedCopyIds = []protocol.CopyID{fullID}
	} else if successor := p.findHandoffTarget(shard); successor != nil {
		p.CountNewPrimary(shard.Id, successor.NodeId)
		placement.SuccessorCopyId = successor.Id
	} else {
		return false
	}
	plan.Placements = append(plan.Placements, placement)
	return true
}

// canReplaceFullMember reports whether a node with space is receiving a copy of the shard, or could. A size of at
// least 1 makes a small copy require a disk report too.
func (p *Planner) canReplaceFullMember(shard *protocol.Shard) bool {
	hasSpace := func(node *nodeEntry) bool { return node.disk.GetAvailableSize() > 0 }
	return slices.ContainsFunc(p.shards[shard.Id].receivers, hasSpace) || p.findEventualTarget(shard, max(1, p.getCopySize(shard))) != nil
}
