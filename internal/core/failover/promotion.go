package failover

import (
	"cmp"
	"slices"
	"time"

	"syncset/internal/core/protocol"
)

const (
	// lateReplyGrace is how long after the seal a promotion waits for the remaining live members.
	lateReplyGrace = 100 * time.Millisecond
	// sealRetryInterval is how often a seal is repeated to a member that has not answered.
	sealRetryInterval = 100 * time.Millisecond
	// handoffTimeout bounds how long a shard whose primary is still up may stay sealed.
	handoffTimeout = 200 * time.Millisecond
	// handoffRetryDelay follows an attempt that has exceeded handoffTimeout.
	handoffRetryDelay = time.Second
)

// attempt is one try to replace a shard's primary: confirm the quorum, seal, then commit.
type attempt struct {
	configVersion uint64
	// quorumRound must be confirmed before any seal is sent.
	quorumRound uint64

	isSealed               bool
	sealTime, nextSendTime time.Duration
	replies                []*protocol.SealReply
}

// getCandidateLimit returns the rank below which a member may replace the primary. It is rankFit if
// the primary should stay, and above rankDraining if it cannot.
func (l *Leader) getCandidateLimit(shard *protocol.Shard) rank {
	if !l.isPrimaryUp(shard) {
		return rankDown
	}
	if status := l.monitors[shard.GetPrimary().NodeId].status; status.rank >= rankDraining && !status.isHandoffDelayed {
		return status.rank
	}
	return rankFit
}

// listSealableMembers returns the intact members on nodes that are up.
func (l *Leader) listSealableMembers(shard *protocol.Shard) []*protocol.Copy {
	return slices.DeleteFunc(slices.Clone(shard.InSync), func(member *protocol.Copy) bool {
		return member.IsDamaged || !l.monitors[member.NodeId].status.IsUp
	})
}

// shouldPromote reports whether the primary should be replaced and the members that are up could
// provide a successor. Otherwise a seal would only stop a primary that may still work.
func (l *Leader) shouldPromote(shard *protocol.Shard) bool {
	limit := l.getCandidateLimit(shard)
	if limit == rankFit {
		return false
	}
	members := l.listSealableMembers(shard)
	for _, member := range members {
		if l.state.IsCopyVerified(member) && l.monitors[member.NodeId].status.rank < limit {
			return true
		}
	}
	return limit == rankDown && len(members) > 0 && len(members) >= min(2, len(shard.InSync))
}

// reviewAttempt ends an attempt whose seal is void, and starts an attempt or a handoff if the shard
// needs it. shard is nil if it has been deleted.
func (l *Leader) reviewAttempt(id protocol.ShardID, shard *protocol.Shard) {
	if current := l.attempts[id]; current != nil && current.configVersion != shard.GetConfigVersion() {
		delete(l.attempts, id)
	}
	switch {
	case shard == nil || l.attempts[id] != nil || !l.shouldPromote(shard):
	case l.chooseSuccessor(shard) != nil:
		l.handoffShards[id] = true
	default:
		l.attempts[id] = &attempt{configVersion: shard.ConfigVersion, quorumRound: l.reserveQuorumRound()}
	}
}

// chooseSuccessor returns the replica that should take over from a working primary, or nil. Such a shard
// is not sealed, because a seal would stop it for as long as the controller majority is lost.
func (l *Leader) chooseSuccessor(shard *protocol.Shard) *protocol.Copy {
	limit := l.getCandidateLimit(shard)
	if limit == rankDown || l.monitors[shard.GetPrimary().NodeId].status.isGray {
		return nil
	}
	candidates := slices.DeleteFunc(l.listSealableMembers(shard), func(member *protocol.Copy) bool {
		return !l.state.IsCopyStarted(member) || l.monitors[member.NodeId].status.rank >= limit
	})
	if len(candidates) == 0 {
		return nil
	}
	return slices.MinFunc(candidates, func(a, b *protocol.Copy) int {
		return cmp.Or(
			cmp.Compare(l.monitors[a.NodeId].status.rank, l.monitors[b.NodeId].status.rank),
			l.planner.ComparePrimaryLoads(shard.Id, a.NodeId, b.NodeId),
		)
	})
}

// sendSeals seals the members that have not answered, with one message per node.
func (l *Leader) sendSeals() {
	if !l.needsSealing || len(l.attempts) == 0 {
		return
	}
	l.needsSealing = false
	sealsByNode := map[protocol.NodeID][]*protocol.Seal{}
	for _, id := range listSortedKeys(l.attempts) {
		current, shard := l.attempts[id], l.state.GetShard(id)
		if current.quorumRound > l.confirmedRound || l.now < current.nextSendTime || l.proposedShards[id] {
			continue
		}
		if !current.isSealed {
			current.isSealed, current.sealTime = true, l.now
		}
		current.nextSendTime = l.now + sealRetryInterval
		for _, member := range l.listSealableMembers(shard) {
			if !l.state.IsSealReplyCurrent(shard, current.findReply(member.Id)) {
				seal := &protocol.Seal{ShardId: id, CopyId: member.Id, ConfigVersion: current.configVersion}
				sealsByNode[member.NodeId] = append(sealsByNode[member.NodeId], seal)
			}
		}
	}
	for _, node := range listSortedKeys(sealsByNode) {
		l.effects.SendToNode(node, &protocol.ControllerMessage{Seals: sealsByNode[node]})
	}
}

func (a *attempt) findReply(id protocol.CopyID) *protocol.SealReply {
	if index := slices.IndexFunc(a.replies, func(reply *protocol.SealReply) bool { return reply.CopyId == id }); index >= 0 {
		return a.replies[index]
	}
	return nil
}

func (l *Leader) recordSealReply(node protocol.NodeID, reply *protocol.SealReply) {
	current, shard := l.attempts[reply.GetShardId()], l.state.GetShard(reply.GetShardId())
	if current == nil || !l.state.IsSealReplyCurrent(shard, reply) || shard.FindMember(reply.CopyId).NodeId != node {
		return
	}
	current.replies = slices.DeleteFunc(current.replies, func(other *protocol.SealReply) bool { return other.CopyId == reply.CopyId })
	current.replies = append(current.replies, reply)
	l.hasNewWork = true
}

// concludeAttempt returns the change that ends the attempt: a promotion, or a version increment that
// voids the seal. It returns nil while the attempt continues.
func (l *Leader) concludeAttempt(shard *protocol.Shard, current *attempt) *protocol.Change {
	limit, shouldPromote := l.getCandidateLimit(shard), l.shouldPromote(shard)
	if !current.isSealed {
		if !shouldPromote {
			delete(l.attempts, shard.Id)
			l.planner.RefreshShard(shard.Id)
		}
		return nil
	}
	replies, isComplete := l.collectReplies(shard, current)
	elapsed := l.now - current.sealTime
	var candidate *protocol.Copy
	if shouldPromote && (isComplete || elapsed >= lateReplyGrace) {
		candidate = l.chooseCandidate(shard, replies, limit)
	}
	switch {
	case candidate != nil:
		l.planner.CountNewPrimary(shard.Id, candidate.NodeId)
		return &protocol.Change{Operation: &protocol.Change_Promote{Promote: &protocol.Promotion{
			ShardId: shard.Id, ConfigVersion: shard.ConfigVersion, CandidateCopyId: candidate.Id,
			Replies: l.excludeGrayReplies(shard, candidate, replies),
		}}}
	case limit == rankDown || shouldPromote && elapsed < handoffTimeout:
		return nil
	case shouldPromote:
		l.monitors[shard.GetPrimary().NodeId].handoffRetryTime = l.now + handoffRetryDelay
	}
	return buildPlacementChange(&protocol.Placement{ShardId: shard.Id, ConfigVersion: shard.ConfigVersion})
}

// collectReplies returns the usable replies, and whether every sealable member on a non-gray node has replied.
func (l *Leader) collectReplies(shard *protocol.Shard, current *attempt) (replies []*protocol.SealReply, isComplete bool) {
	isComplete = true
	for _, member := range l.listSealableMembers(shard) {
		if reply := current.findReply(member.Id); l.state.IsSealReplyCurrent(shard, reply) {
			replies = append(replies, reply)
		} else if !l.monitors[member.NodeId].status.isGray {
			isComplete = false
		}
	}
	return replies, isComplete
}

// chooseCandidate returns the best promotable member whose node ranks below limit, or nil.
func (l *Leader) chooseCandidate(shard *protocol.Shard, replies []*protocol.SealReply, limit rank) *protocol.Copy {
	getNode := func(reply *protocol.SealReply) protocol.NodeID { return shard.FindMember(reply.CopyId).NodeId }
	// getPriority puts verified members first.
	getPriority := func(reply *protocol.SealReply) int {
		if l.state.IsCopyVerified(shard.FindMember(reply.CopyId)) {
			return 0
		}
		return 1
	}
	candidates := slices.DeleteFunc(slices.Clone(replies), func(reply *protocol.SealReply) bool {
		return l.monitors[getNode(reply)].status.rank >= limit || l.state.CheckPromotion(shard, reply.CopyId, replies) != nil
	})
	if len(candidates) == 0 {
		return nil
	}
	return shard.FindMember(slices.MinFunc(candidates, func(a, b *protocol.SealReply) int {
		return cmp.Or(
			cmp.Compare(l.monitors[getNode(a)].status.rank, l.monitors[getNode(b)].status.rank),
			cmp.Compare(getPriority(a), getPriority(b)),
			b.GetPosition().Compare(a.GetPosition()),
			l.planner.ComparePrimaryLoads(shard.Id, getNode(a), getNode(b)),
		)
	}).CopyId)
}

// excludeGrayReplies leaves gray nodes out of the next in_sync if the other replies suffice.
func (l *Leader) excludeGrayReplies(shard *protocol.Shard, candidate *protocol.Copy, replies []*protocol.SealReply) []*protocol.SealReply {
	others := slices.DeleteFunc(slices.Clone(replies), func(reply *protocol.SealReply) bool {
		return l.monitors[shard.FindMember(reply.CopyId).NodeId].status.isGray
	})
	if len(others) >= int(shard.MinInSyncCopies) && l.state.IsCopyVerified(candidate) && l.state.CheckPromotion(shard, candidate.Id, others) == nil {
		return others
	}
	return replies
}
