package replication

import (
	"slices"
	"time"

	"syncset/internal/core/protocol"
)

// additionStage is the progress of a follower's addition or verification.
type additionStage uint8

const (
	stageNone additionStage = iota
	// stageTiming measures how fast the follower reaches addition.target.
	stageTiming
	// stageRequired holds the global checkpoint until the follower has reached it.
	stageRequired
	// stageConfirming waits for a commit record and for addition.barrierID. Without a controller majority, a request could be
	// neither committed nor abandoned, and the follower's failure would stop the shard.
	stageConfirming
	// stageRequested may be committed by the control plane. Only a higher config_version ends it.
	stageRequested
)

const (
	// maxBackoffShift bounds the exponential backoff of additions, snapshot transfers and seal voiding.
	maxBackoffShift = 6
	// stableTimeoutCount is the number of failure timeouts without a failure that resets the backoff.
	stableTimeoutCount = 100
)

// addition is the state of a follower's addition to in_sync, or of its verification.
type addition struct {
	stage      additionStage
	target     uint64
	targetTime time.Duration
	// barrierID is that of the first barrier after the follower caught up.
	barrierID uint64
	// incarnation is the one that caught up.
	incarnation uint64
	// earliestTime delays a follower that failed repeatedly.
	earliestTime time.Duration
	failureCount int
}

// cancelUnlessRequested abandons an addition that the control plane cannot commit.
func (a *addition) cancelUnlessRequested() {
	if a.stage != stageRequested {
		a.stage = stageNone
	}
}

func (a *addition) handleFailure(now time.Duration, isMember bool, options *Options) {
	if isMember || a.stage >= stageRequired {
		if now-a.earliestTime > stableTimeoutCount*options.FailureTimeout {
			a.failureCount = 0
		}
		a.earliestTime = now + options.RetryInterval<<min(a.failureCount, maxBackoffShift)
		a.failureCount++
	}
	a.cancelUnlessRequested()
}

func (p *primary) findFollower(id protocol.CopyID) *follower {
	for _, f := range p.followers {
		if f.id == id {
			return f
		}
	}
	return nil
}

// applyConfiguration updates the followers from the shard's configuration and their nodes' records.
func (p *primary) applyConfiguration() {
	if p.config.ConfigVersion > p.configVersion {
		p.applyConfigVersion()
	}
	p.updateRackView()
	for _, f := range p.followers {
		node := p.manager.state.Nodes[f.node]
		if node.GetIncarnation() > f.incarnation {
			f.resetProgress(node.Incarnation)
			p.markDirty()
		}
		if node.GetIsAlive() != f.isNodeAlive {
			f.resetRecoveryProgress()
			f.returnTime = p.manager.now
			if f.isNodeAlive = node.GetIsAlive(); !f.isNodeAlive {
				f.markFailed()
			}
			p.markDirty()
		}
		if f.needsAddition() {
			p.markDirty()
		}
	}
}

func (p *primary) applyConfigVersion() {
	m := p.manager
	wasSealed := p.isSealed()
	p.configVersion, p.configRound, p.lastChange = p.config.ConfigVersion, p.round+1, nil
	if p.voidSealTime != 0 && m.now >= p.voidSealTime {
		p.sealTimeout = min(2*p.sealTimeout, m.options.SealTimeout<<maxBackoffShift)
	}
	p.voidSealTime, p.needsRound = 0, len(p.unconfirmed) > 0
	var followers []*follower
	for listed := range p.config.IterateCopies {
		if listed.Id == p.id {
			continue
		}
		f := p.findFollower(listed.Id)
		if f == nil {
			f = p.newFollower(listed)
		} else if f.member != nil {
			f.resetRecoveryProgress()
		}
		if f.member.GetIsDamaged() && !listed.IsDamaged && f.mode == modeRebuild {
			f.startProbing() // The copy has been restored.
		}
		// The leader may have removed the member for a full disk, which no reply on an idle shard has reported.
		if f.member != nil && p.config.FindMember(f.id) == nil && f.mode == modeStreaming {
			f.startProbing()
		}
		f.member = p.config.FindMember(f.id)
		if f.addition.stage == stageRequested {
			f.addition.stage = stageNone
		}
		if wasSealed {
			f.progressTime, f.probeTime = m.now, m.now
		}
		followers = append(followers, f)
	}
	p.followers = followers
	p.appendNoop()
	p.markDirty()
}

// newFollower assumes that a member's log equals the primary's, and probes any other copy first.
func (p *primary) newFollower(listed *protocol.Copy) *follower {
	f := &follower{
		primary: p, id: listed.Id, node: listed.NodeId, member: p.config.FindMember(listed.Id),
		incarnation: p.manager.state.Nodes[listed.NodeId].GetIncarnation(), isNodeAlive: true,
		sent: p.log.getLast(), wasIdle: true,
	}
	if f.member == nil {
		f.resetRecoveryProgress()
		f.startProbing()
	} else if listed.IsFailed {
		f.markFailed()
	}
	return f
}

// needsAddition reports whether the follower is anything but a verified, healthy member.
func (f *follower) needsAddition() bool {
	return f.member == nil || f.member.IsFailed || f.member.VerifiedIncarnation != f.incarnation
}

// advanceAddition puts a follower that keeps up into the required set first, and marks it for a
// request once it holds the global checkpoint, the term's no-op and a commit record for all acknowledged writes,
// and the control plane has confirmed its quorum.
// A slow node's copy that the shard can spare, or that a log copy replaces, stays out even if it keeps up.
func (f *follower) advanceAddition() {
	p, a := f.primary, &f.addition
	m := p.manager
	isUrgent := !p.hasEnoughHealthyMembers()
	if !f.needsAddition() || f.member.GetIsDamaged() || !f.isNodeAlive || f.hasFailed || f.mode != modeStreaming || f.missingHistorySeqNo != 0 || f.isBusyLogCopy() ||
		f.deferToSubstitute() || f.deferToOtherRack() ||
		(!f.isRequiredMember() && !isUrgent && (f.isBusy || m.now < a.earliestTime || f.member == nil && m.state.IsCopyExcluded(p.config, f.node))) {
		a.cancelUnlessRequested()
		return
	}
	needed := max(p.committed, p.noopSeqNo)
	if a.stage == stageTiming && f.localCheckpoint >= a.target {
		if a.stage = stageNone; m.now-a.targetTime <= f.getMaxCatchUpTime() {
			a.stage = stageRequired
		}
	}
	if a.stage == stageNone {
		a.stage, a.target, a.targetTime = stageTiming, p.log.getLast().SeqNo, m.now
	}
	if a.stage == stageRequested || f.localCheckpoint < needed {
		return
	}
	if a.stage != stageConfirming {
		a.stage, a.barrierID = stageConfirming, m.GetNextBarrierID()
	}
	if !f.isRequiredMember() && m.GetConfirmedBarrierID() < a.barrierID {
		m.RequestBarrier()
		return
	}
	a.stage, a.incarnation = stageRequested, f.incarnation
}

// getMaxCatchUpTime bounds how long the follower may take to reach addition.target. A slow node's copy is added
// only if its shard cannot spare it, and writes must then wait for it for up to FailureTimeout.
func (f *follower) getMaxCatchUpTime() time.Duration {
	m := f.primary.manager
	if m.state.Nodes[f.node].GetSlowness().GetExcludesCopies() {
		return m.options.FailureTimeout
	}
	return m.options.FailureTimeout / 4
}

// hasEnoughHealthyMembers reports whether a write could commit without a failed member.
func (p *primary) hasEnoughHealthyMembers() bool {
	return p.hasMinHealthyMembers() && !p.isBlockedByRackInvariant()
}

func (p *primary) hasMinHealthyMembers() bool {
	count := uint32(1)
	for _, f := range p.followers {
		if f.isHealthyMember() {
			count++
		}
	}
	return count >= p.config.MinInSyncCopies
}

// isHealthyMember is false for a working member on a node that is down once another member has failed, because the control
// plane removes both or neither.
func (f *follower) isHealthyMember() bool {
	return f.member != nil && !f.hasFailed &&
		(f.isNodeAlive || !slices.ContainsFunc(f.primary.followers, func(other *follower) bool { return other.isRequiredMember() && other.hasFailed }))
}

// updateMembership sends the change that the followers' states call for, and repeats it until
// config_version rises.
func (p *primary) updateMembership() {
	m := p.manager
	change := p.planChange()
	if change == nil {
		p.lastChange = nil
		return
	}
	if p.lastChange == nil || m.now-p.changeTime >= m.options.RetryInterval || countItems(change) != countItems(p.lastChange) {
		change.ShardId, change.ConfigVersion, change.PrimaryTerm = p.shardID, p.configVersion, p.term
		p.lastChange, p.changeTime = change, m.now
		message := m.getControllerMessage()
		message.Changes = append(message.Changes, change)
	}
}

func countItems(change *protocol.ShardChange) [5]int {
	return [...]int{len(change.Additions), len(change.Removals), len(change.Rebuilds), len(change.LogStart), len(change.StalledNodeIds)}
}

// planChange returns the lists of the change to request, or nil if none is needed. Any change would
// void a seal, so a sealed primary requests nothing until its timeout.
func (p *primary) planChange() *protocol.ShardChange {
	m := p.manager
	if p.isSealed() {
		if p.voidSealTime == 0 {
			p.voidSealTime = m.now + p.sealTimeout
		}
		if m.now < p.voidSealTime {
			return nil
		}
		return &protocol.ShardChange{}
	}
	var additions []*protocol.Addition
	var removals, rebuilds []protocol.CopyID
	hasRequested := false
	for _, f := range p.followers {
		if !f.needsAddition() && f.addition.stage == stageNone {
			continue
		}
		if f.advanceAddition(); f.addition.stage != stageRequested {
			continue
		}
		// An abandoned addition is left out, but still needs a higher config_version.
		hasRequested = true
		if f.isNodeAlive && !f.hasFailed && f.addition.incarnation == f.incarnation {
			additions = append(additions, &protocol.Addition{CopyId: f.id, Incarnation: f.incarnation})
		}
	}
	for _, f := range p.followers {
		// The control plane removes a member that is marked as failed as soon as enough others remain.
		if f.hasFailed && f.member != nil && !f.member.IsFailed {
			removals = append(removals, f.id)
		}
		if f.mode == modeRebuild && f.isNodeAlive && (f.member == nil || (f.member.IsFailed && !p.hasReplacement())) {
			rebuilds = append(rebuilds, f.id)
		}
	}
	var logStart []byte
	if !hasRequested { // The leader may drop a change that asks only for log copies.
		logStart = p.planLogStart()
	}
	// Any request of a successor makes the control plane record its term.
	if !hasRequested && len(removals)+len(rebuilds)+len(logStart) == 0 && p.config.SuccessorCopyId == 0 {
		return nil
	}
	return &protocol.ShardChange{Additions: additions, Removals: removals, Rebuilds: rebuilds, LogStart: logStart, StalledNodeIds: p.listStalledNodes()}
}

// hasReplacement reports whether a recovering copy is on a live node.
func (p *primary) hasReplacement() bool {
	return slices.ContainsFunc(p.followers, func(f *follower) bool { return f.member == nil && f.isNodeAlive })
}

func (p *primary) getPendingRemovalAge() (age time.Duration) {
	for _, f := range p.followers {
		if f.hasFailed && f.isRequiredMember() {
			age = max(age, p.manager.now-f.failureTime, 1)
		}
	}
	return age
}
