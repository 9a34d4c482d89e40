package replication

import (
	"time"

	"syncset/internal/core/protocol"
)

// followerMode is the state of the stream to a follower.
type followerMode uint8

const (
	// modeStreaming pipelines entries.
	modeStreaming followerMode = iota
	// modeProbing sends empty messages until the follower reports its position.
	modeProbing
	// modeSnapshot waits for a SnapshotJob.
	modeSnapshot
	// modeRebuild waits for the control plane to replace a copy that cannot catch up.
	modeRebuild
)

// follower is a primary's record of one other copy, member or not.
type follower struct {
	primary *primary
	id      protocol.CopyID
	node    protocol.NodeID
	// member is the copy's record in in_sync, or nil.
	member                     *protocol.Copy
	isNodeAlive, isInOtherRack bool
	// incarnation is the newest known one. All progress below belongs to it.
	incarnation     uint64
	localCheckpoint uint64
	confirmedRound  uint64
	isBusy, isEmpty bool
	// missingHistorySeqNo is that of the latest accepting reply. nextHistoryTime delays a repetition of the answer.
	missingHistorySeqNo uint64
	nextHistoryTime     time.Duration

	mode         followerMode
	isReadingLog bool
	// hasTriedLogStart keeps a follower that lacks the entry at log_start from being probed for it forever.
	hasTriedLogStart bool
	sent             protocol.Position
	// sentCheckpoint is the last global checkpoint sent, and requestedRound the last round that
	// needs a reply.
	sentCheckpoint uint64
	requestedRound uint64
	// rewindRound is the first round after the last change of sent. Older refusals are obsolete.
	rewindRound  uint64
	inFlight     []sentBatch
	inFlightSize int
	// minLag is the fewest unsent entries at any log read since the last rewind, or zero before the first.
	// meanEntrySize is that of the last log read.
	minLag        uint64
	meanEntrySize int

	// progressTime is when the follower last made progress or had nothing outstanding.
	progressTime  time.Duration
	wasIdle       bool
	sendTime      time.Duration
	probeTime     time.Duration
	probeInterval time.Duration
	hasFailed     bool
	failureTime   time.Duration
	// returnTime is when the node last came up or restarted.
	returnTime time.Duration

	addition        addition
	busyPeriod      busyPeriod
	snapshotFailure SnapshotFailure
	recovery        recoveryProgress
}

type sentBatch struct {
	lastSeqNo uint64
	size      int
	sendTime  time.Duration
}

// isRequired reports whether the follower is in the required set.
func (f *follower) isRequired() bool {
	return f.isRequiredMember() || f.addition.stage >= stageRequired
}

// isReachable reports whether messages are worth sending. A member is tried even if the control
// plane cannot reach it.
func (f *follower) isReachable() bool {
	return f.isNodeAlive || f.isRequired()
}

func (f *follower) isStreaming() bool {
	return f.mode == modeStreaming && f.isReachable()
}

// isOutstanding reports whether the primary waits for a reply. After a late refusal, inFlight can hold entries
// below localCheckpoint, and only a reply frees their part of the window. Likewise only a reply ends a failure.
func (f *follower) isOutstanding() bool {
	return f.mode != modeStreaming || f.hasFailed || f.localCheckpoint < f.primary.log.getLast().SeqNo ||
		f.confirmedRound < f.requestedRound || len(f.inFlight) > 0
}

func (f *follower) needsTimer() bool {
	return f.isReachable() && (f.isOutstanding() || f.isBusy || f.sentCheckpoint < f.primary.committed ||
		(f.isNodeAlive && f.needsAddition()))
}

// lacksFsync reports whether the follower's log is behind the primary's own. Otherwise it is not at fault for missing fsyncs.
func (f *follower) lacksFsync() bool {
	return f.localCheckpoint < f.primary.persisted
}

// hasStalledFor reports whether a follower has made no progress for timeout.
func (f *follower) hasStalledFor(timeout time.Duration) bool {
	isBehind := f.lacksFsync() || f.confirmedRound < f.requestedRound
	return !f.hasFailed && isBehind && f.primary.manager.now-f.progressTime >= timeout
}

func (f *follower) markFailed() {
	if !f.hasFailed {
		f.hasFailed, f.failureTime = true, f.primary.manager.now
		f.addition.handleFailure(f.failureTime, f.member != nil, &f.primary.manager.options)
	}
	if f.mode == modeStreaming {
		f.startProbing()
	}
}

func (f *follower) startProbing() {
	m := f.primary.manager
	f.mode, f.rewindRound = modeProbing, f.primary.round+1
	f.probeTime, f.probeInterval = m.now, m.options.RetryInterval/16
}

// resetProgress forgets what an earlier incarnation reported.
func (f *follower) resetProgress(incarnation uint64) {
	f.incarnation, f.localCheckpoint, f.isBusy = incarnation, 0, false
	f.hasTriedLogStart = false
	f.progressTime, f.returnTime = f.primary.manager.now, f.primary.manager.now
	f.resetRecoveryProgress()
	f.addition.cancelUnlessRequested()
	if f.mode != modeSnapshot {
		f.rewindTo(f.primary.log.getLast())
		f.startProbing()
	}
}

func (f *follower) rewindTo(position protocol.Position) {
	f.sent, f.sentCheckpoint, f.rewindRound = position, 0, f.primary.round+1
	f.inFlight, f.inFlightSize, f.minLag = f.inFlight[:0], 0, 0
}

func (m *StripeManager) handleAppendReply(reply *protocol.AppendReply) {
	p := m.primaries[reply.Shard]
	if p == nil || p.term != reply.Term {
		return
	}
	if f := p.findFollower(reply.Copy); f != nil && reply.Incarnation >= f.incarnation {
		p.markDirty()
		f.handleReply(reply)
	}
}

func (f *follower) handleReply(reply *protocol.AppendReply) {
	p := f.primary
	if reply.Incarnation > f.incarnation {
		f.resetProgress(reply.Incarnation)
	}
	f.recordBusy(reply.IsBusy)
	isCurrent := reply.Round >= f.rewindRound && f.mode <= modeProbing
	switch {
	case reply.Status == protocol.AppendStaleTerm:
		p.adoptTerm(p.term + 1)
	case reply.Status == protocol.AppendAccepted:
		if isCurrent {
			f.mode = modeStreaming
		}
		f.recordProgress(reply)
	case !isCurrent:
	case reply.Status == protocol.AppendSealed:
		if reply.Round >= p.configRound {
			p.followerSealVersion = p.configVersion
		}
		f.startProbing()
	case reply.Status == protocol.AppendMismatch && reply.Applied.SeqNo <= p.log.getLast().SeqNo:
		f.mode, f.isEmpty = modeStreaming, reply.IsEmpty
		f.resumeAfter(reply.Applied)
	case reply.Status == protocol.AppendNotReady:
		if p.config.IsRestoring {
			f.progressTime = p.manager.now // The follower is loading its data, and no write waits for it.
		}
		if f.mode == modeStreaming {
			f.startProbing()
			f.probeTime += f.probeInterval
		}
	case reply.Status == protocol.AppendDamaged:
		f.mode = modeRebuild
		f.markFailed()
	default:
		f.markFailed()
	}
}

func (f *follower) recordProgress(reply *protocol.AppendReply) {
	f.confirmedRound, f.missingHistorySeqNo = max(f.confirmedRound, reply.Round), reply.MissingHistorySeqNo
	hasAdvanced := reply.LocalCheckpoint > f.localCheckpoint
	f.localCheckpoint = max(f.localCheckpoint, reply.LocalCheckpoint)
	f.assertCheckpointInLog()
	if f.member == nil {
		f.updateRecoveryProgress()
	}
	m, count := f.primary.manager, 0
	for ; count < len(f.inFlight) && f.inFlight[count].lastSeqNo <= f.localCheckpoint; count++ {
		f.inFlightSize -= f.inFlight[count].size
		m.effects.ObserveLatency(f.node, m.now-f.inFlight[count].sendTime)
	}
	f.inFlight = dropFirst(f.inFlight, count)
	if f.mode == modeStreaming && (hasAdvanced || !f.lacksFsync()) {
		f.hasFailed, f.progressTime = false, m.now
		f.probeTime = m.now + m.options.RetryInterval
	}
}
