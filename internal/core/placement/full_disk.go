package placement

import (
	"slices"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

// versionFullMemberRemoval is the cluster version from which no primary adds a removed member back before it reports space.
const versionFullMemberRemoval = cluster.Version4

// planFullMemberRemoval moves a member on a full disk to recovering, so that its shard accepts writes again. A primary
// is handed off first. The other members and a replacement must have space: when all disks fill together, a removal
// would cost a copy and release almost no write. It reports whether it has planned a step.
func (p *Planner) planFullMemberRemoval(plan *Plan, shard *protocol.Shard) bool {
	index := slices.IndexFunc(shard.InSync, func(member *protocol.Copy) bool { return p.nodes[member.NodeId].condition.IsDiskFull })
	if index < 0 || shard.IsRestoring || !p.state.HasVersion(versionFullMemberRemoval) {
		return false
	}
	isRemaining := func(member *protocol.Copy) bool {
		node := p.nodes[member.NodeId]
		return p.state.IsCopyStarted(member) && node.condition.IsHealthy && p.checkSpace(node, 1)
	}
	if !cluster.HasSpareCopy(shard, isRemaining) || p.leavesOneRack(shard, isRemaining) || !p.canReplaceFullMember(shard) {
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

// leavesOneRack reports whether the members are in several racks, and those for which isRemaining holds in only one.
func (p *Planner) leavesOneRack(shard *protocol.Shard, isRemaining func(*protocol.Copy) bool) bool {
	var memberNodes, remainingNodes []*nodeEntry
	for _, member := range shard.InSync {
		if memberNodes = append(memberNodes, p.nodes[member.NodeId]); isRemaining(member) {
			remainingNodes = append(remainingNodes, p.nodes[member.NodeId])
		}
	}
	return countDistinctRacks(remainingNodes) < min(2, countDistinctRacks(memberNodes), int(shard.TargetCopyCount))
}

// canReplaceFullMember reports whether a node with space is receiving a copy of the shard, or could. A size of at
// least 1 makes a small copy require a disk report too.
func (p *Planner) canReplaceFullMember(shard *protocol.Shard) bool {
	hasSpace := func(node *nodeEntry) bool { return node.disk.GetAvailableSize() > 0 }
	return slices.ContainsFunc(p.shards[shard.Id].receivers, hasSpace) || p.findEventualTarget(shard, max(1, p.getCopySize(shard))) != nil
}
