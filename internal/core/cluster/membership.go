package cluster

import (
	"slices"

	"syncset/internal/core/protocol"
)

// Every change to a shard keeps these invariants:
//   - in_sync has at least min_in_sync_copies members, the primary and any successor among them, on distinct nodes;
//   - from VersionTwoRacks on, in_sync shrinks to one rack only while no other rack has an eligible node;
//   - recovering has at most one copy per node, with only id and node_id set;
//   - a node has both a member and a recovering copy only while that member awaits its replacement;
//   - log copies and base copies exist only while log_start is set, and no node has both a member and a base copy.

// editShard replaces the shard's record with a copy at the next config_version, which the caller
// may change.
func (e *editor) editShard(shard *protocol.Shard) *protocol.Shard {
	shard = shard.Clone()
	shard.ConfigVersion++
	e.setShard(shard.Id, shard)
	return shard
}

// checkConfigVersion returns the shard if it is at configVersion, and a refusal otherwise.
func (s *State) checkConfigVersion(id protocol.ShardID, configVersion uint64) (*protocol.Shard, *protocol.ChangeResult) {
	shard := s.GetShard(id)
	if shard == nil {
		return nil, refuseNotFound("shard %d does not exist", id)
	}
	if shard.ConfigVersion != configVersion {
		return nil, refuseInvalid("shard %d has config_version=%d, expected %d", id, shard.ConfigVersion, configVersion)
	}
	return shard, nil
}

func (e *editor) allocateCopy(node protocol.NodeID) *protocol.Copy {
	e.lastCopyID++
	return &protocol.Copy{Id: e.lastCopyID, NodeId: node}
}

func (e *editor) changeShard(change *protocol.ShardChange) *protocol.ChangeResult {
	shard, refusal := e.checkConfigVersion(change.GetShardId(), change.GetConfigVersion())
	if refusal != nil {
		return refusal
	}
	if resolved := shard.ResolveHandoff(); resolved.PrimaryTerm != change.PrimaryTerm || e.FindPrimaryNode(resolved) == nil {
		return refuseInvalid("primary_term=%d of shard %d has ended", change.PrimaryTerm, shard.Id)
	}
	// An element that no longer applies is skipped. The new config_version tells the primary so.
	shard = e.editShard(shard)
	e.completeHandoff(shard)
	for _, addition := range change.Additions {
		e.addMember(shard, addition)
	}
	markFailed(shard, change.Removals...)
	e.addLogCopies(shard, change)
	for _, id := range change.Rebuilds {
		if id != shard.PrimaryCopyId {
			e.rebuildCopy(shard, id)
		}
	}
	e.removeFailedMembers(shard)
	e.raiseMinInSyncCopies(shard)
	return nil
}

// addMember adds a recovering copy to in_sync, or verifies a member.
func (e *editor) addMember(shard *protocol.Shard, addition *protocol.Addition) {
	added := shard.FindCopy(addition.CopyId)
	node := e.Nodes[added.GetNodeId()]
	if !node.GetIsAlive() || node.Incarnation != addition.Incarnation || added.IsDamaged {
		return
	}
	if node.Id == shard.GetPrimary().NodeId {
		return
	}
	added.VerifiedIncarnation, added.IsFailed = node.Incarnation, false
	if !added.IsLogCopy {
		deleteRecoveringCopy(shard, node.Id)
		deleteBaseCopy(shard, node.Id)
	}
	if index := findIndexByNode(shard.InSync, node.Id); index >= 0 {
		shard.InSync[index] = added
	} else {
		shard.InSync = append(shard.InSync, added)
	}
}

func findIndexByNode(copies []*protocol.Copy, node protocol.NodeID) int {
	return slices.IndexFunc(copies, func(listed *protocol.Copy) bool { return listed.NodeId == node })
}

func deleteRecoveringCopy(shard *protocol.Shard, node protocol.NodeID) {
	shard.Recovering = slices.DeleteFunc(shard.Recovering, func(listed *protocol.Copy) bool { return listed.NodeId == node })
}

func markFailed(shard *protocol.Shard, ids ...protocol.CopyID) {
	for _, id := range ids {
		if member := shard.FindMember(id); member != nil && id != shard.PrimaryCopyId {
			member.IsFailed = true
		}
	}
}

// removeFailedMembers moves all failed members to recovering if the others suffice.
// Removing only some of them would release no write, and would leave fewer promotable copies.
func (e *editor) removeFailedMembers(shard *protocol.Shard) {
	e.retainMembers(shard, func(member *protocol.Copy) bool { return !member.IsFailed })
}

// retainMembers moves the members that SelectRetainedMembers omits to recovering. A log copy is unlisted instead.
func (e *editor) retainMembers(shard *protocol.Shard, isRetained func(*protocol.Copy) bool) {
	retained, isAllowed := e.SelectRetainedMembers(shard, isRetained)
	if !isAllowed {
		return
	}
	for _, member := range shard.InSync {
		if !isRetained(member) && !member.IsDamaged && !member.IsLogCopy && findIndexByNode(shard.Recovering, member.NodeId) < 0 {
			shard.Recovering = append(shard.Recovering, &protocol.Copy{Id: member.Id, NodeId: member.NodeId})
		}
	}
	previous := shard.InSync
	shard.InSync = retained
	e.updateBaseCopies(shard, previous)
}

// rebuildCopy starts an empty recovering copy on the node of copy id, which must not be the primary.
// A recovering copy is replaced at once. A member is marked as failed.
func (e *editor) rebuildCopy(shard *protocol.Shard, id protocol.CopyID) {
	old := shard.FindCopy(id)
	if old == nil {
		return
	}
	markFailed(shard, id)
	if index := findIndexByNode(shard.Recovering, old.NodeId); index < 0 {
		shard.Recovering = append(shard.Recovering, e.allocateCopy(old.NodeId))
	} else if shard.Recovering[index] == old {
		shard.Recovering[index] = e.allocateCopy(old.NodeId)
	}
}

// raiseMinInSyncCopies moves the shard's minimum toward a raised index setting.
func (e *editor) raiseMinInSyncCopies(shard *protocol.Shard) {
	if len(shard.InSync) <= int(shard.MinInSyncCopies) || shard.UsesLogCopies() {
		return
	}
	if index := e.FindIndexByShard(shard.Id); index != nil {
		shard.MinInSyncCopies = max(shard.MinInSyncCopies, min(index.Settings.MinInSyncCopies, uint32(len(shard.InSync))))
	}
}

func (e *editor) reportDamage(report *protocol.DamageReport) *protocol.ChangeResult {
	shard := e.GetShard(report.GetShardId())
	if listed := shard.FindCopy(report.GetCopyId()); listed == nil || listed.IsDamaged {
		return nil
	}
	shard = e.editShard(shard)
	if member := shard.FindMember(report.CopyId); member != nil {
		member.IsDamaged = true
	}
	// A damaged primary or successor stays until a promotion replaces it.
	if report.CopyId != shard.PrimaryCopyId && report.CopyId != shard.SuccessorCopyId {
		e.rebuildCopy(shard, report.CopyId)
		e.removeFailedMembers(shard)
	}
	return nil
}

// restoreCopy lets a damaged member be promoted and verified again. It has stayed in in_sync, so no write was
// acknowledged without it.
func (e *editor) restoreCopy(restoration *protocol.Restoration) *protocol.ChangeResult {
	shard, refusal := e.checkConfigVersion(restoration.GetShardId(), restoration.GetConfigVersion())
	if refusal != nil {
		return refusal
	}
	if !shard.FindMember(restoration.CopyId).GetIsDamaged() {
		return refuseInvalid("copy %d is not a damaged member of shard %d", restoration.CopyId, shard.Id)
	}
	shard = e.editShard(shard)
	shard.FindMember(restoration.CopyId).IsDamaged = false
	if restoration.CopyId == shard.SuccessorCopyId {
		e.completeHandoff(shard)
	}
	// A primary that has stepped down must not resume its term: late replies would confirm its new rounds.
	if restoration.CopyId == shard.PrimaryCopyId {
		shard.PrimaryIncarnation = 0
	}
	return nil
}
