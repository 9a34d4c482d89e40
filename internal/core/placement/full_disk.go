package placement

import (
	"slices"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

// planFullMemberRemoval takes a member on a full disk out of in_sync, so that its shard accepts writes again. A primary is handed off
// first. The member becomes a recovering copy if a node can replace it, and otherwise leaves only with a batch of spaceRelease.
// Such a batch can also have a former member. It reports whether it has planned a step.
func (p *Planner) planFullMemberRemoval(plan *Plan, shard *protocol.Shard) bool {
	member := p.findFullMember(shard)
	if member == nil {
		return p.planRecoveringCopyRelease(plan, shard)
	}
	if p.awaitsDiskReports() || !p.canSpareFullMember(shard, member) {
		return false
	}
	released, isReleased := p.nodes[member.NodeId].release.batch[member.Id]
	hasReplacement := p.canReplaceFullMember(shard)
	if !hasReplacement && !isReleased {
		return false
	}
	placement := &protocol.Placement{ShardId: shard.Id, ConfigVersion: shard.ConfigVersion}
	switch {
	case member.Id == shard.PrimaryCopyId:
		successor := p.findHandoffTarget(shard)
		if successor != nil {
			p.planHandoff(plan, shard, successor)
		}
		return successor != nil
	case hasReplacement || released.isKept:
		placement.FailedCopyIds = []protocol.CopyID{member.Id}
		p.reserveReplacementSpace(shard)
	default:
		placement.DroppedCopyIds = []protocol.CopyID{member.Id}
	}
	plan.Placements = append(plan.Placements, placement)
	return true
}

// findFullMember returns the first member on a full disk, or nil.
func (p *Planner) findFullMember(shard *protocol.Shard) *protocol.Copy {
	if index := slices.IndexFunc(shard.InSync, func(member *protocol.Copy) bool { return p.nodes[member.NodeId].condition.IsDiskFull }); index >= 0 {
		return shard.InSync[index]
	}
	return nil
}

// canSpareFullMember requires space on the other members: when all disks fill together, a removal would cost a copy and release almost no write.
func (p *Planner) canSpareFullMember(shard *protocol.Shard, full *protocol.Copy) bool {
	isRemaining := func(member *protocol.Copy) bool {
		node := p.nodes[member.NodeId]
		return p.state.IsCopyStarted(member) && node.condition.IsHealthy && p.checkSpace(node, 1, 0)
	}
	return !shard.IsRestoring && cluster.HasSpareCopy(shard, isRemaining) && !p.state.NeedsRackOfNode(shard, full.NodeId, isRemaining)
}

// waitsForFullMember reports whether the shard refuses writes until a member on a full disk has been replaced.
func (p *Planner) waitsForFullMember(shard *protocol.Shard) bool {
	member := p.findFullMember(shard)
	return member != nil && !p.canSpareFullMember(shard, member)
}

// hasFullNodeInFreeRack reports whether a node with a full disk is in a rack that none of the shard's started members is in.
func (p *Planner) hasFullNodeInFreeRack(shard *protocol.Shard) bool {
	finalNodes := p.classifyCopies(shard.OmitLogCopies()).finalNodes
	return slices.ContainsFunc(p.nodeList, func(node *nodeEntry) bool {
		return node.condition.IsDiskFull && !node.record.IsDraining && !containsRack(finalNodes, node.record.Rack)
	})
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
