package failover

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"syncset/internal/core/cluster"
	"syncset/internal/core/detector"
	"syncset/internal/core/protocol"
)

// placeLogCopies returns change with the nodes of the log copies that it asks for. It returns nil if change asks for
// nothing else, and the shard gets none now. The primary repeats such a request.
func (l *Leader) placeLogCopies(change *protocol.ShardChange) *protocol.ShardChange {
	if len(change.LogStart) == 0 {
		return change
	}
	shard := l.state.GetShard(change.ShardId)
	change = proto.CloneOf(change)
	failedIDs, primaryNode := slices.Clone(change.Removals), shard.ResolveHandoff().GetPrimary().NodeId
	for _, member := range shard.InSync {
		if member.IsPendingLogCopy() && l.detector.IsPeerSilent(primaryNode, member.NodeId) {
			failedIDs = append(failedIDs, member.Id)
		}
	}
	nodeIDs, replacedIDs := l.planner.PlanLogCopies(shard, failedIDs)
	change.LogCopyNodeIds, change.Removals = nodeIDs, append(change.Removals, replacedIDs...)
	if len(change.LogCopyNodeIds)+len(change.Additions)+len(change.Removals)+len(change.Rebuilds) == 0 && shard.SuccessorCopyId == 0 {
		return nil
	}
	return change
}

// listBaseCandidates returns the base copies and the recovering candidates if the primary is down or degraded. A primary that works
// adds them as members instead.
func (p *promoter) listBaseCandidates(shard *protocol.Shard) []*protocol.Copy {
	if !shard.UsesLogCopies() || p.detector.IsPrimaryUp(shard) && !p.detector.GetNode(shard.GetPrimary().NodeId).Status.IsDegraded {
		return nil
	}
	return slices.Concat(shard.BaseCopies, shard.ListRecoveringCandidates())
}

// isProbing reports whether only recovering candidates could replace a primary that is up, and none has answered. They may
// be empty, so nothing else is sealed yet. The promotion then has no timeout, and does not delay the shard's other changes.
func (p *promoter) isProbing(shard *protocol.Shard, current *promotion) bool {
	if !shard.UsesLogCopies() || len(current.replies) > 0 || !p.detector.IsPrimaryUp(shard) || !p.shouldPromote(shard) {
		return false
	}
	limit := p.getCandidateLimit(shard)
	return !slices.ContainsFunc(p.listSealableMembers(shard), func(listed *protocol.Copy) bool {
		return !listed.IsLogCopy && isReplyExpected(shard, listed) && p.detector.GetNode(listed.NodeId).Status.Rank < limit
	})
}

// isPromoting reports whether a change of the shard would void a seal that some copy may have accepted.
func (p *promoter) isPromoting(id protocol.ShardID) bool {
	current := p.promotions[id]
	return current != nil && !p.isProbing(p.state.GetShard(id), current)
}

// canPromoteWithLogCopy reports whether a verified log copy among sealable could justify the promotion of a complete copy that ranks below limit.
func (p *promoter) canPromoteWithLogCopy(sealable []*protocol.Copy, limit detector.Rank) bool {
	return slices.ContainsFunc(sealable, func(listed *protocol.Copy) bool { return listed.IsLogCopy && p.state.IsCopyVerified(listed) }) &&
		slices.ContainsFunc(sealable, func(listed *protocol.Copy) bool {
			return !listed.IsLogCopy && p.detector.GetNode(listed.NodeId).Status.Rank < limit
		})
}

// listSealTargets omits the log copies until a complete copy has answered that it can continue from them. Before that,
// their seals could only stop a primary that still works.
func (p *promoter) listSealTargets(shard *protocol.Shard, current *promotion) []*protocol.Copy {
	sealable := p.listSealableMembers(shard)
	if p.isProbing(shard, current) {
		return slices.DeleteFunc(sealable, func(listed *protocol.Copy) bool { return isReplyExpected(shard, listed) })
	}
	if !shard.UsesLogCopies() || slices.ContainsFunc(sealable, func(listed *protocol.Copy) bool {
		return !listed.IsLogCopy && cluster.ReachesLogStart(shard, current.findReply(listed.Id).GetPosition())
	}) {
		return sealable
	}
	return slices.DeleteFunc(sealable, (*protocol.Copy).GetIsLogCopy)
}

// isReplyExpected is false for a recovering candidate, which ignores its seal while it lacks the entry at log_start.
func isReplyExpected(shard *protocol.Shard, sealed *protocol.Copy) bool {
	return shard.FindMember(sealed.Id) != nil || shard.FindBaseCopy(sealed.Id) != nil
}

// excludeUnreachableReplies drops the replies beyond a verified log copy's from complete copies that may not be promoted, such as
// a primary that is cut off. No candidate can fetch their last entries, and that log copy proves that those are not committed.
func (p *promoter) excludeUnreachableReplies(shard *protocol.Shard, replies []*protocol.SealReply) []*protocol.SealReply {
	index := slices.IndexFunc(replies, func(reply *protocol.SealReply) bool {
		member := shard.FindMember(reply.CopyId)
		return member.GetIsLogCopy() && p.state.IsCopyVerified(member)
	})
	if index < 0 {
		return replies
	}
	logEnd, limit := replies[index].GetPosition(), p.getCandidateLimit(shard)
	return slices.DeleteFunc(replies, func(reply *protocol.SealReply) bool {
		sealed := shard.FindSealableCopy(reply.CopyId)
		return !sealed.IsLogCopy && p.detector.GetNode(sealed.NodeId).Status.Rank >= limit && reply.GetPosition().Compare(logEnd) > 0
	})
}

// addFetchSeals makes every candidate that is behind a log copy fetch its entries, unless one can be promoted as it is.
// A candidate answers again once it has them. The repetition of these seals also repeats a lost request for entries.
func (p *promoter) addFetchSeals(shard *protocol.Shard, current *promotion, sealsByNode map[protocol.NodeID][]*protocol.Seal) {
	if !shard.UsesLogCopies() {
		return
	}
	shard = shard.ResolveHandoff()
	replies, _ := p.collectReplies(shard, current)
	source := p.state.FindFetchSource(shard, replies)
	if source == nil || p.chooseCandidate(shard, replies, p.getCandidateLimit(shard)) != nil {
		return
	}
	for _, reply := range replies {
		if candidate := shard.FindSealableCopy(reply.CopyId); !candidate.IsLogCopy && cluster.ReachesLogStart(shard, reply.GetPosition()) {
			sealsByNode[candidate.NodeId] = append(sealsByNode[candidate.NodeId], &protocol.Seal{
				ShardId: shard.Id, CopyId: candidate.Id, ConfigVersion: current.configVersion,
				Source: source, SourceNodeId: shard.FindMember(source.CopyId).NodeId,
			})
		}
	}
}
