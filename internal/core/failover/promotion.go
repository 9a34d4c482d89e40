package failover

import (
	"cmp"
	"slices"
	"time"

	"syncset/internal/core/detector"
	"syncset/internal/core/invariant"
	"syncset/internal/core/protocol"
)

const (
	// lateReplyGrace is how long after the seal a promotion waits for the remaining live members.
	lateReplyGrace = 100 * time.Millisecond
	// sealRetryInterval is how often a seal is repeated to a member that has not answered.
	sealRetryInterval = 100 * time.Millisecond
	// handoffTimeout bounds how long a shard whose primary is still up may stay sealed at the first attempt.
	handoffTimeout = 200 * time.Millisecond
	// A seal's reply can wait for two log batches of two syncs each, and a working disk can take FailureTimeout
	// for each sync. maxHandoffTimeoutFactor, times FailureTimeout, is twice that.
	maxHandoffTimeoutFactor = 8
	// handoffRetryDelay follows a promotion that has exceeded handoffTimeout.
	handoffRetryDelay = time.Second
)

// promoter replaces primaries: by a handoff if the primary works, and otherwise by a promotion.
type promoter struct {
	*clusterView
	quorum     *quorumTracker
	promotions map[protocol.ShardID]*promotion
	// handoffShards have a working primary on a node that is draining or stopping.
	handoffShards               map[protocol.ShardID]bool
	needsSealing, hasNewReplies bool
}

// promotion is the replacement of one shard's primary in progress: confirm the quorum, seal, then commit.
type promotion struct {
	configVersion uint64
	// quorumRound must be confirmed before any seal is sent.
	quorumRound uint64

	isSealed bool
	// wasProbing means that the latest seals went to recovering candidates only. sealTime starts with the next ones.
	wasProbing             bool
	sealTime, nextSendTime time.Duration
	replies                []*protocol.SealReply
}

// getCandidateLimit returns the rank below which a member may replace the primary. It is detector.RankEligible if
// the primary should stay, and above detector.RankDraining if it cannot.
func (p *promoter) getCandidateLimit(shard *protocol.Shard) detector.Rank {
	if !p.detector.IsPrimaryUp(shard) {
		return detector.RankDown
	}
	if status := p.detector.GetNode(shard.GetPrimary().NodeId).Status; status.Rank >= detector.RankDraining && !status.IsHandoffDelayed {
		return status.Rank
	}
	return detector.RankEligible
}

// listSealableMembers returns the intact members on nodes that are up, and any such base copies that could be promoted.
func (p *promoter) listSealableMembers(shard *protocol.Shard) []*protocol.Copy {
	return slices.DeleteFunc(slices.Concat(shard.InSync, p.listBaseCandidates(shard)), func(member *protocol.Copy) bool {
		return member.IsDamaged || member.IsPendingLogCopy() || !p.detector.GetNode(member.NodeId).Status.IsUp
	})
}

// shouldPromote reports whether the primary should be replaced and the members that are up could
// provide a successor. Otherwise a seal would only stop a primary that may still work.
func (p *promoter) shouldPromote(shard *protocol.Shard) bool {
	limit := p.getCandidateLimit(shard)
	if limit == detector.RankEligible {
		return false
	}
	if limit == detector.RankSlow || limit == detector.RankDraining && p.planner.HasMemberAwaitingPostings(shard) {
		return p.chooseSuccessor(shard) != nil // Such a primary works, so its shard is never sealed.
	}
	members := p.listSealableMembers(shard)
	for _, member := range members {
		if p.state.IsCopyVerified(member) && !member.IsLogCopy && p.detector.GetNode(member.NodeId).Status.Rank < limit {
			return true
		}
	}
	if p.canPromoteWithLogCopy(members, limit) {
		return true
	}
	return limit == detector.RankDown && len(members) > 0 && len(members) >= min(2, len(shard.InSync))
}

// reviewShard ends a promotion whose seal is void, and starts a promotion or a handoff if the shard
// needs it. shard is nil if it has been deleted.
func (p *promoter) reviewShard(id protocol.ShardID, shard *protocol.Shard) {
	if current := p.promotions[id]; current != nil && current.configVersion != shard.GetConfigVersion() {
		delete(p.promotions, id)
	}
	switch {
	case shard == nil || p.promotions[id] != nil || !p.shouldPromote(shard):
	case p.chooseSuccessor(shard) != nil:
		p.handoffShards[id] = true
	default:
		p.promotions[id] = &promotion{configVersion: shard.ConfigVersion, quorumRound: p.quorum.reserveQuorumRound()}
	}
}

// chooseSuccessor returns the replica that should take over from a working primary, or nil. Such a shard
// is not sealed, because a seal would stop it for as long as the controller majority is lost.
func (p *promoter) chooseSuccessor(shard *protocol.Shard) *protocol.Copy {
	limit := p.getCandidateLimit(shard)
	if limit == detector.RankDown || p.detector.GetNode(shard.GetPrimary().NodeId).Status.IsDegraded {
		return nil
	}
	candidates := slices.DeleteFunc(p.listSealableMembers(shard), func(member *protocol.Copy) bool {
		return !p.state.IsCopyStarted(member) || p.detector.GetNode(member.NodeId).Status.Rank >= limit ||
			limit == detector.RankDraining && p.planner.AwaitsPostings(shard, member) ||
			limit == detector.RankSlow && !p.planner.HasRoomForPrimary(shard.Id, member.NodeId)
	})
	if len(candidates) == 0 {
		return nil
	}
	return slices.MinFunc(candidates, func(a, b *protocol.Copy) int {
		return cmp.Or(
			cmp.Compare(p.detector.GetNode(a.NodeId).Status.Rank, p.detector.GetNode(b.NodeId).Status.Rank),
			p.planner.ComparePostings(shard.Id, a, b),
			p.planner.ComparePrimaryLoads(shard.Id, a.NodeId, b.NodeId),
		)
	})
}

// sendSeals seals the members that have not answered, with one message per node.
func (p *promoter) sendSeals(proposedShards map[protocol.ShardID]bool) {
	if !p.needsSealing || len(p.promotions) == 0 {
		return
	}
	p.needsSealing = false
	sealsByNode := map[protocol.NodeID][]*protocol.Seal{}
	for _, id := range listSortedKeys(p.promotions) {
		current, shard := p.promotions[id], p.state.GetShard(id)
		if current.quorumRound > p.quorum.confirmedRound || p.now < current.nextSendTime || proposedShards[id] {
			continue
		}
		if isProbing := p.isProbing(shard, current); !current.isSealed || current.wasProbing {
			current.isSealed, current.wasProbing, current.sealTime = true, isProbing, p.now
		}
		current.nextSendTime = p.now + sealRetryInterval
		for _, member := range p.listSealTargets(shard, current) {
			if !p.state.IsSealReplyCurrent(shard, current.findReply(member.Id)) {
				seal := &protocol.Seal{ShardId: id, CopyId: member.Id, ConfigVersion: current.configVersion}
				sealsByNode[member.NodeId] = append(sealsByNode[member.NodeId], seal)
			}
		}
		p.addFetchSeals(shard, current, sealsByNode)
	}
	for _, node := range listSortedKeys(sealsByNode) {
		p.effects.SendToNode(node, &protocol.ControllerMessage{Seals: sealsByNode[node]})
	}
}

func (p *promotion) findReply(id protocol.CopyID) *protocol.SealReply {
	if index := slices.IndexFunc(p.replies, func(reply *protocol.SealReply) bool { return reply.CopyId == id }); index >= 0 {
		return p.replies[index]
	}
	return nil
}

func (p *promoter) recordSealReply(node protocol.NodeID, reply *protocol.SealReply) {
	current, shard := p.promotions[reply.GetShardId()], p.state.GetShard(reply.GetShardId())
	if current == nil || !p.state.IsSealReplyCurrent(shard, reply) || shard.FindSealableCopy(reply.CopyId).NodeId != node {
		return
	}
	if shard.UsesLogCopies() && current.findReply(reply.CopyId) == nil {
		current.nextSendTime, p.needsSealing = p.now, true // A fetch may be due.
	}
	current.replies = slices.DeleteFunc(current.replies, func(other *protocol.SealReply) bool { return other.CopyId == reply.CopyId })
	current.replies = append(current.replies, reply)
	p.hasNewWork, p.hasNewReplies = true, true
}

// checkReplies starts the next entry early if no promotion waits for a reply any more.
func (p *promoter) checkReplies() {
	if !p.hasNewReplies {
		return
	}
	p.hasNewReplies = false
	for id, current := range p.promotions {
		if _, isComplete := p.collectReplies(p.state.GetShard(id), current); !isComplete {
			return
		}
	}
	p.skipsBatchInterval = true
}

// concludePromotion returns the change that ends current: the next term, or a version increment that
// voids the seal. It returns nil while it waits for replies.
func (p *promoter) concludePromotion(shard *protocol.Shard, current *promotion) *protocol.Change {
	limit, shouldPromote := p.getCandidateLimit(shard), p.shouldPromote(shard)
	if !current.isSealed {
		if !shouldPromote {
			delete(p.promotions, shard.Id)
			p.planner.RefreshShard(shard.Id)
		}
		return nil
	}
	if current.configVersion != shard.ConfigVersion || current.quorumRound > p.quorum.confirmedRound {
		invariant.ReportViolation("shard %d at config_version %d was sealed at %d, in quorum round %d with confirmedRound=%d",
			shard.Id, shard.ConfigVersion, current.configVersion, current.quorumRound, p.quorum.confirmedRound)
	}
	replies, isComplete := p.collectReplies(shard, current)
	elapsed := p.now - current.sealTime
	var candidate *protocol.Copy
	if shouldPromote && (isComplete || elapsed >= lateReplyGrace) {
		candidate = p.chooseCandidate(shard, replies, limit)
	}
	switch {
	case candidate != nil:
		p.planner.CountNewPrimary(shard.Id, candidate.NodeId)
		return &protocol.Change{Operation: &protocol.Change_Promote{Promote: &protocol.Promotion{
			ShardId: shard.Id, ConfigVersion: shard.ConfigVersion, CandidateCopyId: candidate.Id,
			Replies: p.excludeDegradedReplies(shard, candidate, replies),
		}}}
	case limit == detector.RankDown || shouldPromote && (current.wasProbing || elapsed < p.getHandoffTimeout(shard)):
		return nil
	case shouldPromote:
		p.detector.DelayHandoffs(shard.GetPrimary().NodeId, handoffRetryDelay)
	}
	return buildPlacementChange(&protocol.Placement{ShardId: shard.Id, ConfigVersion: shard.ConfigVersion})
}

// getHandoffTimeout doubles with each attempt that has timed out. It starts higher for a primary with a stalled disk,
// which commits no write without the seal either.
func (p *promoter) getHandoffTimeout(shard *protocol.Shard) time.Duration {
	const maxDoublingCount = 10
	monitor, timeout := p.detector.GetNode(shard.GetPrimary().NodeId), handoffTimeout
	if monitor.Health.GetIsDiskStalled() {
		timeout = 2 * p.options.FailureTimeout
	}
	timeout <<= min(monitor.CountFailedHandoffs(), maxDoublingCount)
	return max(handoffTimeout, min(timeout, maxHandoffTimeoutFactor*p.options.FailureTimeout))
}

// collectReplies returns the usable replies, and whether every sealable member on a node that is not degraded has replied.
func (p *promoter) collectReplies(shard *protocol.Shard, current *promotion) (replies []*protocol.SealReply, isComplete bool) {
	isComplete = true
	for _, member := range p.listSealableMembers(shard) {
		if reply := current.findReply(member.Id); p.state.IsSealReplyCurrent(shard, reply) {
			replies = append(replies, reply)
		} else if !p.detector.GetNode(member.NodeId).Status.IsDegraded && isReplyExpected(shard, member) {
			isComplete = false
		}
	}
	return p.excludeUnreachableReplies(shard, replies), isComplete
}

// chooseCandidate returns the best promotable member whose node ranks below limit, or nil.
func (p *promoter) chooseCandidate(shard *protocol.Shard, replies []*protocol.SealReply, limit detector.Rank) *protocol.Copy {
	getNode := func(reply *protocol.SealReply) protocol.NodeID { return shard.FindSealableCopy(reply.CopyId).NodeId }
	// getPriority puts verified members first.
	getPriority := func(reply *protocol.SealReply) int {
		if p.state.IsCopyVerified(shard.FindMember(reply.CopyId)) {
			return 0
		}
		return 1
	}
	candidates := slices.DeleteFunc(slices.Clone(replies), func(reply *protocol.SealReply) bool {
		return p.detector.GetNode(getNode(reply)).Status.Rank >= limit || p.state.CheckPromotion(shard, reply.CopyId, replies) != nil
	})
	if len(candidates) == 0 {
		return nil
	}
	return shard.FindSealableCopy(slices.MinFunc(candidates, func(a, b *protocol.SealReply) int {
		return cmp.Or(
			cmp.Compare(p.detector.GetNode(getNode(a)).Status.Rank, p.detector.GetNode(getNode(b)).Status.Rank),
			cmp.Compare(getPriority(a), getPriority(b)),
			p.planner.ComparePostings(shard.Id, shard.FindSealableCopy(a.CopyId), shard.FindSealableCopy(b.CopyId)),
			b.GetPosition().Compare(a.GetPosition()),
			p.planner.ComparePrimaryLoads(shard.Id, getNode(a), getNode(b)),
		)
	}).CopyId)
}

// excludeDegradedReplies leaves degraded nodes out of the next in_sync if the other replies suffice.
func (p *promoter) excludeDegradedReplies(shard *protocol.Shard, candidate *protocol.Copy, replies []*protocol.SealReply) []*protocol.SealReply {
	others := slices.DeleteFunc(slices.Clone(replies), func(reply *protocol.SealReply) bool {
		return shard.FindMember(reply.CopyId) == nil || p.detector.GetNode(shard.FindMember(reply.CopyId).NodeId).Status.IsDegraded
	})
	if len(others) >= int(shard.MinInSyncCopies) && p.state.IsCopyVerified(candidate) && p.state.CheckPromotion(shard, candidate.Id, others) == nil {
		return others
	}
	return replies
}
