package cluster

import "syncset/internal/core/protocol"

// startHandoff reserves the next term for a replica. A verified member holds every acknowledged write,
// and the primary commits nothing without it, so it can start that term without a seal and without
// another entry. The reservation cannot be withdrawn.
func (e *editor) startHandoff(shard *protocol.Shard, successorID protocol.CopyID) *protocol.ChangeResult {
	successor := shard.FindMember(successorID)
	if successorID == shard.PrimaryCopyId || !e.IsCopyStarted(successor) {
		return refuseInvalid("successor copy %d is not a started replica of shard %d", successorID, shard.Id)
	}
	shard = e.editShard(shard)
	shard.SuccessorCopyId = successorID
	deleteRecoveringCopy(shard, successor.NodeId)
	return nil
}

// completeHandoff records the reserved term, if any. The caller has proof that the old primary is
// fenced: a request of the successor, or a seal reply. Or the shard is still restoring, and serves nothing.
func (e *editor) completeHandoff(shard *protocol.Shard) {
	if shard.SuccessorCopyId == 0 {
		return
	}
	oldPrimary := shard.GetPrimary()
	shard.StartTerm(shard.FindMember(shard.SuccessorCopyId))
	shard.SuccessorCopyId = 0
	if oldPrimary.IsDamaged {
		e.rebuildCopy(shard, oldPrimary.Id)
	}
}
