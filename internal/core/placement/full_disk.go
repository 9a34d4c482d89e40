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
	if index < 0 || shard.IsRestoring || p.awaitsDiskReports() {
		return false
	}
	isRemaining := func(member *protocol.Copy) bool {
		node := p.nodes[member.NodeId]
		return p.state.IsCopyStarted(member) && node.condition.IsHealthy && p.checkSpace(node, 1, 0)
	}
	if !cluster.HasSpareCopy(shard, isRemaining) || p.state.NeedsRackOfNode(shard, shard.InSync[index].NodeId, isRemaining) || !p.canReplaceFullMember(shard) {
		return false
	}
	placement := &protocol.Placement{ShardId: shard.Id, ConfigVersion: shard.ConfigVersion}
	if fullID := shard.InSync[index].Id; fullID != shard.PrimaryCopyId {
		placement.FailedCopyIds = []protocol.CopyID{fullID}
		p.reserveReplacementSpace(shard)
	} else if successor := p.findHandoffTarget(shard); successor != nil {
		p.planHandoff(plan, shard, successor)
		return true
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

// reservation is the space that the replacement of a removed member needs, until its recovery is planned.
type reservation struct {
	node *nodeEntry
	size int64
}

// reserveReplacementSpace does nothing if the shard has a receiver, whose space checkSpace counts already.
func (p *Planner) reserveReplacementSpace(shard *protocol.Shard) {
	entry, size := p.shards[shard.Id], p.getCopySize(shard)
	if len(entry.receivers) > 0 || size == 0 {
		return
	}
	if target := p.findEventualTarget(shard, size); target != nil {
		entry.reservation = reservation{target, AddGrowthMargin(size)}
		target.reservedSize += entry.reservation.size
	}
}

func (e *shardEntry) releaseReservation() {
	if e.reservation.node != nil {
		e.reservation.node.reservedSize -= e.reservation.size
		e.reservation = reservation{}
	}
}

// isKeptAsFallback reports whether node's copy on a full disk stays as a recovering copy, because the shard's only other
// copy is on a node in a backoff, which has just failed or reported damage.
func isKeptAsFallback(node *nodeEntry, copies copySummary) bool {
	return node.condition.IsDiskFull && !node.record.IsDraining && len(copies.finalNodes) == 1 && !copies.finalNodes[0].condition.AcceptsPrimaries
}

// hasRemovedFullMember reports whether the shard lacks a member, and has a recovering copy on a full disk.
func (p *Planner) hasRemovedFullMember(shard *protocol.Shard) bool {
	return len(shard.InSync) < int(shard.TargetCopyCount) &&
		slices.ContainsFunc(shard.Recovering, func(recovering *protocol.Copy) bool { return p.nodes[recovering.NodeId].condition.IsDiskFull })
}
