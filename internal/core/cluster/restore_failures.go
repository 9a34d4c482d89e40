package cluster

import (
	"google.golang.org/protobuf/proto"

	"syncset/internal/core/protocol"
)

// reportRestoreFailure applies a report with a failure to a restoring shard.
func (e *editor) reportRestoreFailure(report *protocol.RestoreReport) *protocol.ChangeResult {
	switch index := e.FindIndexByShard(report.ShardId); {
	case e.isReplayBefore(Version4):
		e.setRestoreFailure(index, 0, report.Failure)
	case report.ExcludedCopyId != 0:
		return e.excludeRestoringMember(report)
	case !report.WithdrawsFailure:
		e.setRestoreFailure(index, report.ShardId, report.Failure)
	case index.Restore.Failure == report.Failure:
		e.setRestoreFailure(index, 0, "")
	}
	return nil
}

func (e *editor) setRestoreFailure(index *protocol.Index, shardID protocol.ShardID, failure string) {
	index = proto.CloneOf(index)
	index.Restore.FailedShardId, index.Restore.Failure = shardID, failure
	e.indices.putRecord(index.Name, index)
}

// IsSpareMember reports whether shard has min_in_sync_copies started members besides its member copyID.
func (s *State) IsSpareMember(shard *protocol.Shard, copyID protocol.CopyID) bool {
	member, otherCount := shard.FindMember(copyID), s.CountStartedCopies(shard)
	if member != nil && s.IsCopyStarted(member) {
		otherCount--
	}
	return member != nil && otherCount >= int(shard.MinInSyncCopies)
}

// CanExcludeRestoringMember reports whether excludeRestoringMember would remove copyID, or replace it as the primary.
func (s *State) CanExcludeRestoringMember(shard *protocol.Shard, copyID protocol.CopyID) bool {
	isPrimary := shard.ResolveHandoff().PrimaryCopyId == copyID && len(shard.InSync) > 1
	return isPrimary || s.IsSpareMember(shard, copyID)
}

// excludeRestoringMember makes a member a recovering copy, which the primary rebuilds after the restore. A primary is
// replaced without seal replies: the shard has served no request, and a verified member has every committed entry.
// A primary that is no spare member only loses its role, so that its successor can add and verify the other copies.
// Without a successor, the shard's restore starts again, with verified copies. A member with replacements is marked
// as failed, so that their addition removes it.
func (e *editor) excludeRestoringMember(report *protocol.RestoreReport) *protocol.ChangeResult {
	shard, refusal := e.checkConfigVersion(report.ShardId, report.ConfigVersion)
	if refusal != nil {
		return refusal
	}
	successor, hasReplacements := shard.FindMember(report.SuccessorCopyId), len(report.ReplacementNodeIds) > 0
	if report.SuccessorCopyId == 0 && shard.ResolveHandoff().PrimaryCopyId == report.ExcludedCopyId && (hasReplacements || e.CountStartedCopies(shard) <= 1) {
		if refusal = e.restartRestore(shard); refusal == nil {
			_ = e.placeInitialCopies(e.GetShard(shard.Id), report.ReplacementNodeIds) // After a refusal, the leader places the shard.
		}
		return refusal
	}
	if !hasReplacements && !e.CanExcludeRestoringMember(shard, report.ExcludedCopyId) || successor == nil || successor.Id == report.ExcludedCopyId || !e.IsCopyStarted(successor) {
		return refuseInvalid("shard %d cannot continue with copy %d instead of copy %d", shard.Id, report.SuccessorCopyId, report.ExcludedCopyId)
	}
	shard = e.editShard(shard)
	if shard.PrimaryCopyId == report.ExcludedCopyId || shard.SuccessorCopyId != 0 {
		e.completeHandoff(shard) // A reserved term is never used twice.
		e.startTerm(shard, shard.FindMember(successor.Id))
	}
	if hasReplacements || e.IsSpareMember(shard, report.ExcludedCopyId) {
		markFailed(shard, report.ExcludedCopyId)
		e.removeFailedMembers(shard)
	}
	e.addRecoveringCopies(shard, report.ReplacementNodeIds)
	return nil
}
