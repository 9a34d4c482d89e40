package placement

import (
	"cmp"
	"maps"
	"slices"

	"syncset/internal/core/protocol"
)

// Copies that no node can replace leave a full disk in batches, each of which frees the node's headroom. A repair must leave that
// headroom, so it cannot return them. See journal/bugs/rebuild-fills-the-rest-of-a-zone.md.

const (
	// settlingReportCount is the number of disk reports before a batch, after which the reports agree with the heartbeats.
	settlingReportCount = 2
	// While the node has an unlisted copy, a batch waits for one report per second of its deletion delay, and for deletionMarginReportCount
	// more. That copy can belong to a batch of an earlier leader, or to one from before the disk briefly had space.
	deletionMarginReportCount = 7
	// minDeletionDelaySeconds also applies to a node that reports no delay.
	minDeletionDelaySeconds = 5
)

// spaceRelease is the state of a node with a full disk.
type spaceRelease struct {
	// batch holds the copies that leave, until their space is free.
	batch map[protocol.CopyID]releasedCopy
	// idleReportCount counts the reports since a batch became necessary and possible.
	idleReportCount int
}

type releasedCopy struct {
	shardID protocol.ShardID
	size    int64
	// isKept makes it a recovering copy, because its deletion would not help.
	isKept bool
	// isRecovering means that it has left in_sync already. Its node keeps it if it has diverged, so no later batch waits for its deletion.
	isRecovering bool
}

// updateSpaceRelease follows each disk report of node.
func (p *Planner) updateSpaceRelease(node *nodeEntry) {
	release := &node.release
	if !node.condition.IsDiskFull {
		*release = spaceRelease{}
		return
	}
	maps.DeleteFunc(release.batch, func(id protocol.CopyID, released releasedCopy) bool { return !p.isReleasePending(node, id, released) })
	if release.idleReportCount++; len(release.batch) == 0 && !p.awaitsDiskReports() {
		deletionReportCount := max(minDeletionDelaySeconds, int(node.disk.GetDeletionDelaySeconds())) + deletionMarginReportCount
		switch batch := p.chooseReleasedCopies(node); {
		case len(batch) == 0:
			release.idleReportCount = 0 // While other members are down, the node deletes nothing either.
		case release.idleReportCount > deletionReportCount, release.idleReportCount > settlingReportCount && !p.hasUnlistedCopy(node):
			release.batch = batch
		}
	}
	if len(release.batch) > 0 {
		release.idleReportCount, p.needsRepairPass = 0, true
	}
}

// hasUnlistedCopy reports whether the latest disk report of node has a copy that no shard lists.
func (p *Planner) hasUnlistedCopy(node *nodeEntry) bool {
	unlistedSizes := maps.Clone(node.disk.GetCopySizes())
	for id := range node.shards {
		for listed := range p.state.GetShard(id).IterateCopies {
			delete(unlistedSizes, listed.Id)
		}
	}
	return len(unlistedSizes) > 0
}

// isReleasePending reports whether the copy has yet to leave, or its node is about to delete it.
func (p *Planner) isReleasePending(node *nodeEntry, id protocol.CopyID, released releasedCopy) bool {
	shard := p.state.GetShard(released.shardID).OmitLogCopies()
	if listed := shard.FindCopy(id); listed != nil {
		return released.isRecovering == (shard.FindMember(id) == nil) && p.mustLeaveWithoutReplacement(shard, listed)
	}
	return shard != nil && !released.isKept && !released.isRecovering && node.disk.GetCopySizes()[id] > 0 && p.state.CountStartedCopies(shard) >= max(2, int(shard.MinInSyncCopies)) &&
		!slices.ContainsFunc(shard.Recovering, func(recovering *protocol.Copy) bool { return p.nodes[recovering.NodeId].condition.IsUp })
}

// planRecoveringCopyRelease unlists a recovering copy that belongs to its node's batch, and reports whether the shard has one.
func (p *Planner) planRecoveringCopyRelease(plan *Plan, shard *protocol.Shard) bool {
	for _, recovering := range shard.Recovering {
		if p.nodes[recovering.NodeId].release.batch[recovering.Id].isRecovering && p.mustLeaveWithoutReplacement(shard, recovering) {
			plan.Placements = append(plan.Placements, &protocol.Placement{
				ShardId: shard.Id, ConfigVersion: shard.ConfigVersion, DroppedCopyIds: []protocol.CopyID{recovering.Id},
			})
			return true
		}
	}
	return false
}

func (p *Planner) mustLeaveWithoutReplacement(shard *protocol.Shard, listed *protocol.Copy) bool {
	return p.canSpareFullMember(shard, listed) && !p.canReplaceFullMember(shard)
}

// chooseReleasedCopies takes the largest copies first. So few shards lose one, and none of those copies fits into the surplus that the last one frees.
func (p *Planner) chooseReleasedCopies(node *nodeEntry) map[protocol.CopyID]releasedCopy {
	candidates := map[protocol.CopyID]releasedCopy{}
	var totalSize int64
	for id := range node.shards {
		shard := p.state.GetShard(id).OmitLogCopies()
		for listed := range shard.IterateCopies {
			if listed.NodeId != node.record.Id || !p.mustLeaveWithoutReplacement(shard, listed) {
				continue
			}
			released := releasedCopy{shardID: id, size: node.disk.GetCopySizes()[listed.Id], isRecovering: shard.FindMember(listed.Id) == nil}
			// The node deletes no copy of a shard with a single member, and none from before an accepted data loss.
			otherCount := len(shard.InSync) - 1
			if released.isRecovering {
				otherCount++
			}
			if released.isKept = released.size == 0 || otherCount < 2 || listed.Id <= shard.LastKeptCopyId; !released.isKept {
				totalSize += released.size
			}
			candidates[listed.Id] = released
		}
	}
	// A disk that lacks inodes has available bytes. Other files can take more than these copies would free.
	spareSize := node.disk.GetAvailableSize() + node.disk.GetTransientSize()
	isDeletionUseless := node.disk.GetAvailableSize() > 0 || spareSize+totalSize <= 0
	missingSize := node.capacity/headroomDivisor - spareSize
	batch := map[protocol.CopyID]releasedCopy{}
	for _, id := range slices.SortedFunc(maps.Keys(candidates), func(a, b protocol.CopyID) int {
		return cmp.Or(cmp.Compare(candidates[b].size, candidates[a].size), cmp.Compare(a, b))
	}) {
		if missingSize <= 0 && !isDeletionUseless {
			break
		}
		released := candidates[id]
		if released.isKept = released.isKept || isDeletionUseless; !released.isKept {
			missingSize -= released.size
		}
		if !released.isKept || !released.isRecovering {
			batch[id] = released
		}
	}
	return batch
}
