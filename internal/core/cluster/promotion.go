package cluster

import (
	"errors"
	"fmt"
	"slices"

	"syncset/internal/core/protocol"
)

// Reasons why an unverified member cannot be promoted yet.
var (
	errTooFewReplies     = errors.New("an unverified candidate needs seal replies from two members, of which one is not on an old disk")
	errShorterLog        = errors.New("an unverified candidate must report the highest position")
	errOutdatedDirectory = errors.New("the only member is in an outdated data directory")
)

// CheckPromotion returns nil if the seal replies justify promoting the candidate in this state.
func (s *State) CheckPromotion(shard *protocol.Shard, candidateID protocol.CopyID, replies []*protocol.SealReply) error {
	candidateReply := findReply(replies, candidateID)
	if candidateReply == nil {
		return fmt.Errorf("candidate copy %d has no seal reply", candidateID)
	}
	if shard.FindMember(candidateID).GetIsLogCopy() {
		return errLogCopyCandidate
	}
	for index, reply := range replies {
		if !s.IsSealReplyCurrent(shard, reply) || findReply(replies[:index], reply.CopyId) != nil {
			return fmt.Errorf("seal reply of copy %d (config_version=%d, incarnation=%d) is stale or repeated",
				reply.CopyId, reply.ConfigVersion, reply.Incarnation)
		}
	}
	if s.IsCopyVerified(shard.FindMember(candidateID)) {
		return nil
	}
	if s.HasOutdatedSoleMember(shard) {
		return errOutdatedDirectory
	}
	if !s.HasEnoughWitnesses(shard, replies, candidateReply.GetPosition()) {
		return errTooFewReplies
	}
	for _, reply := range replies {
		if reply.GetPosition().Compare(candidateReply.GetPosition()) > 0 {
			return errShorterLog
		}
	}
	if candidateReply.GetPosition().Compare(GetSnapshotFloor(shard)) < 0 {
		return ErrBelowSnapshotFloor
	}
	return nil
}

// IsWitnessFor reports whether the seal reply of member counts toward the promotion of a candidate whose log ends at position.
// A member that accept_data_loss or a cluster recovery added may lack committed entries until it is verified.
func IsWitnessFor(member *protocol.Copy, position protocol.Position) bool {
	if member.VerifiedIncarnation == incarnationBeforeRecovery || member.VerifiedIncarnation == 0 && member.MinCandidateTerm != 0 {
		return position.Compare(protocol.Position{Term: member.MinCandidateTerm, SeqNo: member.MinCandidateSeqNo}) >= 0
	}
	return member.VerifiedIncarnation != 0
}

// FindRestartedAcceptedCopy returns the member that an acceptance of data loss has verified, if its node has restarted before
// another member could become a witness, and otherwise nil. No promotion can succeed then, and the operator must repeat the command.
func (s *State) FindRestartedAcceptedCopy(shard *protocol.Shard) *protocol.Copy {
	accepted := shard.GetPrimary()
	if index := slices.IndexFunc(shard.InSync, (*protocol.Copy).GetIsLogCopy); index >= 0 && shard.PrimaryIncarnation == 0 {
		accepted = shard.InSync[index] // See attachLogCopy.
	}
	if len(shard.InSync) < 2 || shard.HistoryId != shard.PrimaryTerm || shard.IsRestoring || accepted == nil || accepted.IsDamaged ||
		!s.IsNodeAlive(accepted.NodeId) || s.IsCopyVerified(accepted) {
		return nil
	}
	if slices.ContainsFunc(shard.InSync, func(member *protocol.Copy) bool {
		return member != accepted && (member.VerifiedIncarnation != 0 || member.MinCandidateTerm != 0)
	}) {
		return nil
	}
	return accepted
}

// IsSealReplyCurrent reports whether the reply comes from an intact member or another sealable copy, at the shard's
// config_version and under the current incarnation of the member's node.
func (s *State) IsSealReplyCurrent(shard *protocol.Shard, reply *protocol.SealReply) bool {
	member := shard.FindSealableCopy(reply.GetCopyId())
	node := s.Nodes[member.GetNodeId()]
	return node != nil && !member.IsDamaged && !member.IsPendingLogCopy() && reply.ShardId == shard.Id &&
		reply.ConfigVersion == shard.ConfigVersion && reply.Incarnation == node.Incarnation
}

func findReply(replies []*protocol.SealReply, id protocol.CopyID) *protocol.SealReply {
	for _, reply := range replies {
		if reply.GetCopyId() == id {
			return reply
		}
	}
	return nil
}

func (e *editor) promoteCopy(promotion *protocol.Promotion) *protocol.ChangeResult {
	shard, refusal := e.checkConfigVersion(promotion.GetShardId(), promotion.GetConfigVersion())
	if refusal != nil {
		return refusal
	}
	if err := e.CheckPromotion(shard, promotion.CandidateCopyId, promotion.Replies); err != nil {
		return refuseInvalid("shard %d: %v", shard.Id, err)
	}
	shard = e.editShard(shard)
	e.completeHandoff(shard)
	oldPrimary, isVerified := shard.GetPrimary(), e.isPromotionVerified(shard, promotion.Replies)
	followsAttachment := AwaitsAttachedLogCopy(shard)
	admitBaseCopy(shard, promotion.CandidateCopyId)
	if followsAttachment {
		shard.Recovering = nil // A candidate of attachLogCopy can have entries that the new primary lacks, and must not catch up.
	}
	e.startTerm(shard, shard.FindMember(promotion.CandidateCopyId))
	if !isVerified {
		e.recordUnverifiedTerm(shard, shard.PrimaryTerm-1)
	}
	if oldPrimary.IsDamaged {
		e.rebuildCopy(shard, oldPrimary.Id)
	}
	// A member that failed under the old primary may be reachable from the new one.
	for _, reply := range promotion.Replies {
		if member := shard.FindMember(reply.CopyId); member != nil {
			member.IsFailed = false
		}
	}
	e.retainMembers(shard, func(member *protocol.Copy) bool { return findReply(promotion.Replies, member.Id) != nil })
	return nil
}

// startTerm makes member the verified primary of the next term.
func (e *editor) startTerm(shard *protocol.Shard, member *protocol.Copy) {
	member.VerifiedIncarnation, member.IsFailed = e.Nodes[member.NodeId].Incarnation, false
	shard.StartTerm(member)
	deleteRecoveringCopy(shard, member.NodeId)
}

func (e *editor) acceptDataLoss(request *protocol.DataLossAcceptance) *protocol.ChangeResult {
	if refusal := e.CheckDataLossTarget(request.GetShardId(), request.GetNodeId()); refusal != nil {
		return refusal
	}
	shard, node := e.GetShard(request.ShardId).ResolveHandoff(), e.Nodes[request.NodeId]
	if _, _, isCurrent := e.findAcceptedCopies(shard, request); !isCurrent {
		return refuseInvalid("the copies of shard %d have changed since node %s was chosen; repeat the command", shard.Id, node.Name)
	}
	shard = e.editShard(shard)
	if !e.isReplayBefore(Version2) {
		shard.LastKeptCopyId = e.lastCopyID
	}
	primary, logCopy, _ := e.findAcceptedCopies(shard, request)
	logStart, alternatives := shard.LogStart, slices.Concat(shard.InSync, shard.BaseCopies, shard.Recovering)
	shard.LogStart, shard.BaseCopies = nil, nil
	if primary == nil {
		primary = e.allocateCopy(node.Id)
	}
	// Empty failed members keep in_sync at its minimum, so writes wait until one is rebuilt or replaced.
	members := []*protocol.Copy{primary}
	for _, old := range shard.InSync {
		if old.NodeId != node.Id && len(members) < int(shard.MinInSyncCopies) {
			member := e.allocateCopy(old.NodeId)
			member.IsFailed = true
			members = append(members, member)
		}
	}
	shard.InSync, shard.Recovering, shard.SuccessorCopyId = members, nil, 0
	e.startTerm(shard, primary)
	e.startHistory(shard)
	if logCopy != nil {
		e.attachLogCopy(shard, logCopy, logStart, protocol.Position{}, alternatives)
	}
	if !e.isReplayBefore(Version5) && e.GetRecordedStamp(node.Id).GetIncarnation() < node.Incarnation {
		e.deferSoleVerification(shard, node.SavedIncarnation)
	}
	return nil
}

// startHistory invalidates the shard's feed cursors. Its term must be new, and is never used again.
func (e *editor) startHistory(shard *protocol.Shard) {
	if !e.isReplayBefore(Version2) {
		shard.HistoryId = shard.PrimaryTerm
		shard.SnapshotTerm, shard.SnapshotSeqNo = 0, 0
		shard.DiscardCount = 0 // An earlier discard does not cover what this history lacks.
	}
}

func (e *editor) discardKeptCopies(id protocol.ShardID) *protocol.ChangeResult {
	shard := e.GetShard(id)
	if shard == nil {
		return refuseNotFound("shard %d does not exist", id)
	}
	shard = e.editShard(shard)
	if shard.LastKeptCopyId = 0; !e.isReplayBefore(Version5) {
		shard.DiscardCount++
	}
	return nil
}
