package replication

import (
	"cmp"

	"syncset/internal/core/protocol"
)

// sendAppends sends the follower whatever is due: entries, a read confirmation, a probe or the
// global checkpoint.
func (f *follower) sendAppends() {
	p := f.primary
	m := p.manager
	if f.wasIdle {
		f.progressTime, f.probeTime = m.now, min(f.probeTime, m.now)
		if f.mode == modeStreaming {
			f.probeTime = m.now + m.options.RetryInterval
		}
	}
	if f.isReachable() && f.mode <= modeProbing {
		needsConfirmation := p.needsRound && f.isRequired()
		if needsConfirmation {
			f.requestedRound = p.round
		}
		f.sendDueHistory()
		// The reply to new entries confirms the round too.
		hasSent := f.mode == modeStreaming && f.sendEntries()
		switch {
		case (f.isOutstanding() || f.isBusy) && m.now >= f.probeTime:
			f.sendProbe()
		case hasSent || f.mode == modeProbing:
		case needsConfirmation:
			f.sendAppend(nil, true)
		case f.isCheckpointDue():
			f.sendAppend(nil, false)
		}
	}
	f.wasIdle = !f.isOutstanding() && !f.isBusy || !f.isReachable()
}

// isCheckpointDue reports whether a new global checkpoint must not wait for entries to carry it.
func (f *follower) isCheckpointDue() bool {
	p := f.primary
	checkpoint := min(p.committed, f.sent.SeqNo)
	commitsUrgentEntry := f.sentCheckpoint < p.urgentSeqNo && p.urgentSeqNo <= checkpoint
	return commitsUrgentEntry || f.sentCheckpoint < checkpoint && p.manager.now-f.sendTime >= p.manager.options.CheckpointDelay
}

// sendProbe asks for the follower's position. Its reply reveals any lost message.
func (f *follower) sendProbe() {
	m := f.primary.manager
	f.probeInterval = min(2*f.probeInterval, m.options.RetryInterval)
	if f.mode == modeStreaming {
		f.probeInterval = m.options.RetryInterval
	}
	f.probeTime = m.now + f.probeInterval
	f.sendAppend(nil, true)
}

// sendEntries fills the window from the tail, or starts a read of the log on disk. It reports
// whether it sent anything.
func (f *follower) sendEntries() (hasSent bool) {
	p := f.primary
	options := &p.manager.options
	for f.sent.SeqNo < p.log.getLast().SeqNo && f.inFlightSize < options.WindowSize && (!f.isBusy || f.isRequired()) {
		if f.sent.SeqNo < p.log.base.SeqNo {
			f.startLogRead()
			break
		}
		f.sendAppend(protocol.SelectEntryPrefix(p.log.getEntriesAfter(f.sent.SeqNo), options.MaxAppendSize), false)
		hasSent = true
	}
	return hasSent
}

// buildAppend returns the CopyManager's reused message.
func (f *follower) buildAppend(entries []protocol.Entry, needsReply bool) *protocol.Append {
	p := f.primary
	p.manager.outgoingAppend = protocol.Append{
		Shard: p.shardID, Copy: f.id, Term: p.term, ConfigVersion: p.configVersion, Round: p.round,
		Previous: f.sent, PreviousTerm: f.getPreviousTerm(), GlobalCheckpoint: p.committed,
		NeedsReply: needsReply, Entries: entries,
	}
	return &p.manager.outgoingAppend
}

func (f *follower) sendAppend(entries []protocol.Entry, needsReply bool) {
	p := f.primary
	m := p.manager
	m.effects.SendAppend(f.node, f.buildAppend(entries, needsReply))
	if len(entries) > 0 {
		size := sumSizes(entries)
		f.sent, f.isEmpty = entries[len(entries)-1].Position, false
		f.inFlight, f.inFlightSize = append(f.inFlight, sentBatch{f.sent.SeqNo, size, m.now}), f.inFlightSize+size
	}
	f.sentCheckpoint, f.sendTime = min(p.committed, f.sent.SeqNo), m.now
}

func (f *follower) startLogRead() {
	if p := f.primary; !f.isReadingLog {
		f.isReadingLog = true
		gainedCount := f.updateMinLag()
		p.manager.effects.StartLogRead(&LogReadJob{
			Copy: p.id, Target: f.id, FromSeqNo: f.sent.SeqNo + 1, MaxSize: p.manager.options.MaxAppendSize,
			GainedCount: gainedCount, GainedSize: gainedCount * f.meanEntrySize,
			follower: f, committed: p.applied.SeqNo,
		})
	}
}

// updateMinLag returns LogReadJob.GainedCount.
func (f *follower) updateMinLag() (gainedCount int) {
	lag := f.primary.log.getLast().SeqNo - f.sent.SeqNo
	previous := cmp.Or(f.minLag, lag+1) // The first read may be shortened too.
	if f.minLag = min(previous, lag); f.isRequired() || !f.primary.hasEnoughHealthyMembers() {
		return 0
	}
	return int(previous - f.minLag)
}

func (job *LogReadJob) finishJob() {
	if job.fetchRead != nil {
		job.fetchRead.sendEntries(job)
		return
	}
	f := job.follower
	p := f.primary
	f.isReadingLog = false
	if !f.isListed() {
		return
	}
	p.markDirty()
	switch {
	case f.mode != modeStreaming || f.sent.SeqNo+1 != job.FromSeqNo:
	case len(job.Entries) > 0:
		f.sendLoggedEntries(job.Entries, job.committed)
	case f.isEmpty:
		f.startSnapshot()
	case f.tryResumeAtLogStart():
	default:
		f.mode = modeRebuild
		f.markFailed()
	}
}

// sendLoggedEntries sends the entries of a log read through seq_no committed.
func (f *follower) sendLoggedEntries(entries []protocol.Entry, committed uint64) {
	f.meanEntrySize = sumSizes(entries) / len(entries)
	f.primary.round++
	f.sendAppend(entries[:min(uint64(len(entries)), committed-f.sent.SeqNo)], false)
}

// isListed reports whether the primary and this record of its follower still exist.
func (f *follower) isListed() bool {
	return f.primary.isActive() && f.primary.findFollower(f.id) == f
}
