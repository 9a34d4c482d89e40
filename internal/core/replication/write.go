package replication

import (
	"slices"
	"time"

	"syncset/internal/core/protocol"
)

// retryLimitFactor raises the size limits for retries, which must be searched for even when new writes
// are refused.
const retryLimitFactor = 4

// caller identifies an attempt and where its reply goes.
type caller struct {
	node           protocol.NodeID
	origin, number uint64
}

// writeBatch is an admitted write attempt.
type writeBatch struct {
	caller        caller
	requestNumber uint64
	inDoubtSince  uint64
	size          int
	writes        []protocol.Write
	results       []protocol.WriteResult
	// commitSeqNo must be applied before results are released.
	commitSeqNo uint64
	queueTime   time.Duration
	// isDetached is set once the batch no longer refers to a frame.
	isDetached bool
}

func (b *writeBatch) getRequestID() protocol.RequestID {
	return protocol.RequestID{Origin: b.caller.origin, Number: b.requestNumber}
}

func (m *StripeManager) handleAttempt(sender caller, attempt *protocol.Attempt) {
	p := m.primaries[attempt.Shard]
	switch {
	case m.state == nil || attempt.PrimaryIncarnation < m.firstIncarnation:
		// This may be a duplicate of an attempt that an earlier process executed.
		m.sendAttemptReply(sender, protocol.AttemptReply{Status: protocol.AttemptInDoubt})
	case p == nil || p.term != attempt.Term || p.isSealed() || p.config.IsRestoring || p.isExpiryPending(attempt.Writes):
		m.sendAttemptReply(sender, protocol.AttemptReply{Status: protocol.AttemptUnavailable})
	case attempt.Read != nil:
		p.queueConfirmation(pendingPrimaryCheck{batch: writeBatch{caller: sender, requestNumber: attempt.Request.Number}, read: attempt.Read})
	default:
		p.admitWrites(sender, attempt)
	}
}

func (m *StripeManager) sendAttemptReply(to caller, reply protocol.AttemptReply) {
	reply.Origin, reply.Number = to.origin, to.number
	m.outgoingAttemptReply = reply
	m.effects.SendAttemptReply(to.node, &m.outgoingAttemptReply)
}

// findPendingBatch returns the request's unanswered batch, or nil. There is at most one, because every retry
// joins it. With two, the reply of the first could deny a write of the second. The sender must match too, because a
// gateway can claim any request id.
func (p *primary) findPendingBatch(sender protocol.NodeID, request protocol.RequestID) *writeBatch {
	for _, batches := range [...][]writeBatch{p.queuedWrites, p.uncommitted} {
		for i := range batches {
			if batches[i].caller.node == sender && batches[i].getRequestID() == request {
				return &batches[i]
			}
		}
	}
	for i := range p.unconfirmed {
		if batch := &p.unconfirmed[i].batch; batch.caller.node == sender && batch.getRequestID() == request {
			return batch
		}
	}
	return nil
}

func (p *primary) admitWrites(sender caller, attempt *protocol.Attempt) {
	status := protocol.AttemptCompleted
	if attempt.InDoubtSince == 0 {
		status = p.checkAdmission(attempt.Writes[0].Action.HasKey())
	} else if pending := p.findPendingBatch(sender.node, attempt.Request); pending != nil {
		// A second evaluation could follow a slow first one so late that the history has forgotten it.
		pending.caller = sender
		return
	} else if p.exceedsPendingSize(retryLimitFactor) {
		status = protocol.AttemptOverloaded
	}
	batch := writeBatch{
		caller: sender, requestNumber: attempt.Request.Number, inDoubtSince: attempt.InDoubtSince, writes: attempt.Writes, queueTime: p.manager.now,
	}
	for i := range batch.writes {
		batch.size += batch.writes[i].GetSize()
	}
	// exceedsPendingSize ignores the batch's own size, so every stalled shard could otherwise hold one of any size.
	if status == protocol.AttemptCompleted && !p.manager.budget.ReserveShare(batch.size, p.pendingSize, p.manager.primaryCount, retryLimitFactor) {
		status = protocol.AttemptOverloaded
	}
	if status == protocol.AttemptUnavailable {
		p.refusalEndTime = p.manager.now + p.manager.options.FailureTimeout
		p.markDirty()
	}
	if status != protocol.AttemptCompleted {
		p.manager.sendAttemptReply(sender, protocol.AttemptReply{Status: status})
		return
	}
	p.pendingSize += batch.size
	p.queuedWrites = append(p.queuedWrites, batch)
	p.recordFrameReference()
	p.markDirty()
}

// checkAdmission returns AttemptCompleted if new writes are admitted, and otherwise the refusal.
func (p *primary) checkAdmission(needsSpace bool) protocol.AttemptStatus {
	if !p.hasEnoughHealthyMembers() {
		return protocol.AttemptUnavailable
	}
	isBusy := p.manager.isBusy ||
		slices.ContainsFunc(p.followers, func(f *follower) bool { return f.isBusy && f.isRequiredMember() && !f.hasFailed })
	if (isBusy && needsSpace) || p.exceedsPendingSize(1) {
		return protocol.AttemptOverloaded
	}
	return protocol.AttemptCompleted
}

// exceedsPendingSize applies the size limits. A shard with little pending is exempt from the node's
// limit, so that stalled or bulk-loaded shards cannot starve the others.
func (p *primary) exceedsPendingSize(factor int) bool {
	m := p.manager
	return p.pendingSize > factor*m.options.MaxShardPendingSize || m.budget.IsShareExceeded(p.pendingSize, m.primaryCount, factor)
}

func (p *primary) releaseSize(batch *writeBatch) {
	p.pendingSize -= batch.size
	p.manager.budget.Charge(-int64(batch.size))
}

func (p *primary) refuseBatch(batch *writeBatch, status protocol.AttemptStatus, isFenced bool) {
	p.releaseSize(batch)
	p.manager.sendAttemptReply(batch.caller, protocol.AttemptReply{Status: status, IsFenced: isFenced})
}

// isReleasable reports whether the batch's results may be sent.
func (p *primary) isReleasable(batch *writeBatch) bool {
	return batch.commitSeqNo <= p.applied.SeqNo
}

// acknowledgeCommittedWrites releases the results that the global checkpoint covers.
func (p *primary) acknowledgeCommittedWrites() {
	count := 0
	for ; count < len(p.uncommitted) && p.isReleasable(&p.uncommitted[count]); count++ {
		p.acknowledgeBatch(&p.uncommitted[count])
	}
	p.uncommitted = dropFirst(p.uncommitted, count)
}

func (p *primary) acknowledgeBatch(batch *writeBatch) {
	p.assertAcknowledgeable(batch)
	// A requested addition may have committed, and with it a raised min_in_sync_copies.
	copyCount := uint8(1)
	for _, f := range p.followers {
		if f.isRequiredMember() || f.addition.stage == stageRequested {
			copyCount++
		}
	}
	for i := range batch.results {
		batch.results[i].CopyCount = copyCount
	}
	p.releaseSize(batch)
	p.manager.sendAttemptReply(batch.caller, protocol.AttemptReply{Status: protocol.AttemptCompleted, WriteResults: batch.results})
}
