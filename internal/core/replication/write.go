package replication

import (
	"cmp"
	"slices"

	"syncset/internal/core/document"
	"syncset/internal/core/protocol"
)

const (
	// retryLimitFactor raises the size limits for retries, which must be searched for even when new
	// writes are refused.
	retryLimitFactor = 4
	// maxLookupWriteCount bounds the writes that are merged into one LookupJob.
	maxLookupWriteCount = 1024
)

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
	// commitSeqNo must be committed before results are released.
	commitSeqNo uint64
}

// HandleAttempt processes a forwarded request. It keeps attempt.Writes and attempt.Read.
func (h *Host) HandleAttempt(from protocol.NodeID, attempt *protocol.Attempt) {
	sender := caller{from, attempt.Request.Origin, attempt.Number}
	if attempt.Read == nil {
		latest := h.latestAttempts[from]
		if cmp.Or(cmp.Compare(sender.origin, latest.origin), cmp.Compare(sender.number, latest.number)) <= 0 {
			return // A duplicate may have been executed, so no reply would be true.
		}
		h.latestAttempts[from] = sender
	}
	p := h.primaries[attempt.Shard]
	switch {
	case h.state == nil || attempt.PrimaryIncarnation < h.firstIncarnation:
		// This may be a duplicate of an attempt that an earlier process executed.
		h.sendAttemptReply(sender, protocol.AttemptReply{Status: protocol.AttemptInDoubt})
	case p == nil || p.term != attempt.Term || p.isSealed():
		h.sendAttemptReply(sender, protocol.AttemptReply{Status: protocol.AttemptUnavailable})
	case attempt.Read != nil:
		p.queueConfirmation(confirmation{batch: writeBatch{caller: sender}, read: attempt.Read})
	default:
		p.admitWrites(sender, attempt)
	}
}

func (h *Host) sendAttemptReply(to caller, reply protocol.AttemptReply) {
	reply.Origin, reply.Number = to.origin, to.number
	h.outgoingAttemptReply = reply
	h.effects.SendAttemptReply(to.node, &h.outgoingAttemptReply)
}

func (p *primary) admitWrites(sender caller, attempt *protocol.Attempt) {
	status := protocol.AttemptCompleted
	if attempt.InDoubtSince == 0 {
		status = p.checkAdmission(attempt.Writes[0].Action != protocol.ActionChecksum)
	} else if p.exceedsPendingSize(retryLimitFactor) {
		status = protocol.AttemptOverloaded
	}
	if status != protocol.AttemptCompleted {
		p.host.sendAttemptReply(sender, protocol.AttemptReply{Status: status})
		return
	}
	batch := writeBatch{
		caller: sender, requestNumber: attempt.Request.Number, inDoubtSince: attempt.InDoubtSince, writes: attempt.Writes,
	}
	for i := range batch.writes {
		batch.size += batch.writes[i].GetSize()
	}
	p.pendingSize += batch.size
	p.host.pendingSize += batch.size
	p.queuedWrites = append(p.queuedWrites, batch)
	p.markDirty()
}

// checkAdmission returns AttemptCompleted if new writes are admitted, and otherwise the refusal.
func (p *primary) checkAdmission(needsSpace bool) protocol.AttemptStatus {
	if !p.hasEnoughHealthyMembers() {
		return protocol.AttemptUnavailable
	}
	isBusy := p.host.isBusy ||
		slices.ContainsFunc(p.followers, func(f *follower) bool { return f.isBusy && f.member != nil && !f.hasFailed })
	if (isBusy && needsSpace) || p.exceedsPendingSize(1) {
		return protocol.AttemptOverloaded
	}
	return protocol.AttemptCompleted
}

// exceedsPendingSize applies the size limits. A shard with little pending is exempt from the node's
// limit, so that stalled or bulk-loaded shards cannot starve the others.
func (p *primary) exceedsPendingSize(factor int) bool {
	h := p.host
	shardLimit := factor * h.options.MaxShardPendingSize
	if h.pendingSize > factor*h.options.MaxPendingSize {
		shardLimit = factor * h.options.MaxPendingSize / (4 * len(h.primaries))
	}
	return p.pendingSize > shardLimit
}

func (p *primary) releaseSize(batch *writeBatch) {
	p.pendingSize -= batch.size
	p.host.pendingSize -= batch.size
}

func (p *primary) refuseBatch(batch *writeBatch, status protocol.AttemptStatus, isFenced bool) {
	p.releaseSize(batch)
	p.host.sendAttemptReply(batch.caller, protocol.AttemptReply{Status: status, IsFenced: isFenced})
}

// startLookup reads the engine for the queued writes. One job at a time keeps them in order.
func (p *primary) startLookup() {
	if p.lookupCount > 0 || len(p.queuedWrites) == 0 {
		return
	}
	writes := slices.Clip(p.queuedWrites[0].writes)
	for p.lookupCount = 1; p.lookupCount < len(p.queuedWrites) && len(writes) < maxLookupWriteCount; p.lookupCount++ {
		writes = append(writes, p.queuedWrites[p.lookupCount].writes...)
	}
	p.lookupFloor = p.applied.SeqNo
	p.host.effects.StartLookup(&LookupJob{Copy: p.id, Writes: writes, primary: p})
}

func (job *LookupJob) finishJob() {
	p := job.primary
	if !p.isActive() {
		return
	}
	if !job.HasFailed && !job.NeedsMerge && job.estimateMergeSize() > p.host.options.MaxInlineMergeSize {
		job.NeedsMerge = true
		p.host.effects.StartLookup(job)
		return
	}
	previous, stored := p.log.getLast().SeqNo, job.Documents
	for i := range p.lookupCount {
		batch := &p.queuedWrites[i]
		if job.HasFailed || p.isSealed() {
			p.refuseBatch(batch, protocol.AttemptUnavailable, false)
			continue
		}
		writeCount := len(batch.writes)
		p.evaluateBatch(batch, stored[:writeCount], job.merges)
		stored = stored[writeCount:]
	}
	p.queuedWrites, p.lookupCount = dropFirst(p.queuedWrites, p.lookupCount), 0
	p.logEntriesAfter(previous)
	p.markDirty()
}

// estimateMergeSize assumes that every update merges the job's largest source. If there is an update,
// it also brings Documents up to date with the log's tail.
func (job *LookupJob) estimateMergeSize() int {
	if !slices.ContainsFunc(job.Writes, func(write protocol.Write) bool { return write.Action == protocol.ActionUpdate }) {
		return 0
	}
	updateCount, maxSize := 0, 0
	for i := range job.Writes {
		write := &job.Writes[i]
		job.primary.loadFromTail(write.Key, &job.Documents[i])
		if maxSize = max(maxSize, write.GetSize()+len(job.Documents[i].Source)); write.Action == protocol.ActionUpdate {
			updateCount++
		}
	}
	return updateCount * maxSize
}

// loadFromTail replaces stored if the log's tail has an entry for key.
func (p *primary) loadFromTail(key protocol.Key, stored *protocol.Document) {
	if seqNo, isInTail := p.latestSeqNos[key]; isInTail {
		*stored = p.log.getEntry(seqNo).ToDocument()
	}
}

// evaluateBatch numbers the batch's writes, except those that an earlier attempt has logged.
func (p *primary) evaluateBatch(batch *writeBatch, stored []protocol.Document, merges document.MergeCache) {
	request := protocol.RequestID{Origin: batch.caller.origin, Number: batch.requestNumber}
	batch.results = make([]protocol.WriteResult, len(batch.writes))
	// Items before resumeItem were evaluated by an earlier attempt. Writing one now would reorder it.
	resumeItem, isComplete := 0, true
	if batch.inDoubtSince != 0 {
		isComplete = p.history.isCompleteFor(request, batch.inDoubtSince)
		for _, logged := range p.findLoggedWrites(request) {
			batch.results[logged.item] = protocol.WriteResult{
				Outcome: document.GetLoggedOutcome(logged.operation), Position: logged.position, Version: logged.version,
			}
			resumeItem = max(resumeItem, int(logged.item)+1)
		}
		if status := p.checkAdmission(true); resumeItem == 0 && status != protocol.AttemptCompleted {
			p.refuseBatch(batch, status, isComplete && p.isNoopCommitted())
			return
		}
	}
	previous := p.log.getLast().SeqNo
	for i := range batch.writes {
		if isComplete && batch.results[i].Outcome == protocol.OutcomeUnknown {
			batch.results[i] = p.evaluateWrite(&batch.writes[i], &stored[i], merges, request, i, i >= resumeItem)
		}
	}
	batch.writes, batch.commitSeqNo = nil, p.log.getLast().SeqNo
	if batch.commitSeqNo > previous {
		// Committing an entry that was sent after the attempt arrived confirms the primary too.
		p.uncommitted = append(p.uncommitted, *batch)
	} else {
		p.queueConfirmation(confirmation{batch: *batch})
	}
}

func (p *primary) evaluateWrite(
	write *protocol.Write, current *protocol.Document, merges document.MergeCache, request protocol.RequestID, item int, mayWrite bool,
) protocol.WriteResult {
	p.loadFromTail(write.Key, current)
	result, entry, writes := merges.Evaluate(write, current)
	if !writes {
		return result
	}
	if !mayWrite {
		return protocol.WriteResult{Outcome: protocol.OutcomeUnavailable}
	}
	entry.Request, entry.Item = request, uint32(item)
	result.Position = p.appendEntry(entry)
	return result
}

// acknowledgeCommittedWrites releases the results that the global checkpoint covers.
func (p *primary) acknowledgeCommittedWrites() {
	count := 0
	for ; count < len(p.uncommitted) && p.uncommitted[count].commitSeqNo <= p.applied.SeqNo; count++ {
		p.acknowledgeBatch(&p.uncommitted[count])
	}
	p.uncommitted = dropFirst(p.uncommitted, count)
}

func (p *primary) acknowledgeBatch(batch *writeBatch) {
	// A requested addition may have committed, and with it a raised min_in_sync_copies.
	copyCount := uint8(1)
	for _, f := range p.followers {
		if f.member != nil || f.addition.stage == stageRequested {
			copyCount++
		}
	}
	for i := range batch.results {
		batch.results[i].CopyCount = copyCount
	}
	p.releaseSize(batch)
	p.host.sendAttemptReply(batch.caller, protocol.AttemptReply{Status: protocol.AttemptCompleted, WriteResults: batch.results})
}
