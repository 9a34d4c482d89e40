package simulation

import (
	"slices"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/dataplane"
	"syncset/internal/core/protocol"
	"syncset/internal/core/replication"
	"syncset/internal/core/suffix"
)

// lazyMarkDelay is how long the log takes at most to mark an applied entry as committed.
const lazyMarkDelay = 160 * time.Millisecond

var classNames = [...]string{suffix.Pending: "pending", suffix.Routine: "routine", suffix.Unproven: "unproven"}

// acknowledgedWrite identifies a write on every branch of one control plane.
type acknowledgedWrite struct {
	shard    protocol.ShardID
	position protocol.Position
}

// MarkCommitted makes all pending marks durable lazyMarkDelay after the first, or once a stalled disk has resumed.
func (p *nodeProcess) MarkCommitted(copyID protocol.CopyID, seqNo uint64) {
	if p.pendingMarks == nil {
		p.pendingMarks = map[*storedCopy]uint64{}
		p.scheduleEvent(lazyMarkDelay, p.syncMarks)
	}
	p.pendingMarks[p.disk.findCopy(copyID)] = seqNo
}

func (p *nodeProcess) syncMarks() {
	if p.node.isDiskStalled {
		p.scheduleEvent(stallPollInterval, p.syncMarks)
		return
	}
	for stored, seqNo := range p.pendingMarks {
		stored.committed = max(stored.committed, seqNo)
	}
	p.pendingMarks = nil
}

// StartQuarantine saves the suffix when the disk has finished, and never while it is stalled or full.
func (p *nodeProcess) StartQuarantine(job *replication.QuarantineJob) {
	var finishSave func()
	finishSave = func() {
		if p.node.isDiskStalled || p.node.isDiskFull {
			p.scheduleEvent(stallPollInterval, finishSave)
			return
		}
		p.world.writeTrace("%s quarantines copy=%d %s", p.node.name, job.Suffix.Copy, describeEntries(job.Suffix.Entries))
		p.disk.quarantine = append(slices.Clip(p.disk.quarantine), *job.Suffix)
		p.handleInputs(dataplane.Inputs{Jobs: []replication.Job{job}}, nil)
	}
	p.scheduleEvent(p.drawDiskDelay(), finishSave)
}

// reviewQuarantine classifies the pending suffixes, and evicts all that may be, as a node without spare space would. It keeps
// the latest one of each copy, which the copy may not have discarded yet.
func (p *nodeProcess) reviewQuarantine() {
	if p.state == nil || len(p.disk.quarantine) == 0 {
		return
	}
	var kept []suffix.Suffix
	for index, saved := range p.disk.quarantine {
		saved.Header = saved.Classify(p.state)
		p.world.checker.checkClass(&saved)
		isLatest := !slices.ContainsFunc(p.disk.quarantine[index+1:], func(later suffix.Suffix) bool { return later.Copy == saved.Copy })
		if !saved.IsObsolete(p.state) && (isLatest || !saved.IsEvictable()) || isLatest && p.disk.findCopy(saved.Copy) != nil {
			kept = append(kept, saved)
		}
	}
	p.disk.quarantine = kept
}

// recordUnprovenTerms follows the commit of entry in the state previous.
func (c *checker) recordUnprovenTerms(previous *cluster.State, entry *consensusEntry) {
	for i, change := range entry.command.GetChanges() {
		promotion := change.GetPromote()
		if promotion == nil || entry.results[i].Error != protocol.AdminError_ADMIN_ERROR_NONE {
			continue
		}
		if !slices.ContainsFunc(promotion.Replies, func(reply *protocol.SealReply) bool {
			return previous.GetShard(promotion.ShardId).FindMember(reply.CopyId).GetVerifiedIncarnation() == reply.Incarnation
		}) {
			c.getHistory(promotion.ShardId).unprovenTerm = c.state.GetShard(promotion.ShardId).GetPrimaryTerm()
		}
	}
}

// checkClass verifies that a suffix with a lost write is neither routine nor evictable, and that only a recovery or a promotion without
// a verified member makes one unproven.
func (c *checker) checkClass(saved *suffix.Suffix) {
	history, shard := c.getHistory(saved.Shard), c.state.GetShard(saved.Shard)
	if saved.Class == suffix.Pending || shard == nil || c.world.hasForkedControlPlane {
		return
	}
	if saved.Class == suffix.Unproven && history.unprovenTerm <= saved.First.Term && history.loss.epoch == 0 && c.state.GetRecoveryID() == 0 {
		reportViolation("P1", "the suffix of copy %d from %s is unproven, although a verified member has taken part in every later promotion", saved.Copy, saved.First)
	}
	c.world.countEvent(classNames[saved.Class] + " suffix")
	for i := range saved.Entries {
		position := saved.Entries[i].Position
		if !c.acknowledgedWrites[acknowledgedWrite{saved.Shard, position}] || position.Term < shard.HistoryId || !c.isLostWrite(shard, position) {
			continue
		}
		if c.world.countEvent("lost write in quarantine"); saved.Class != suffix.Unproven || saved.IsEvictable() {
			reportViolation("P1", "the suffix of copy %d has the lost write %s, with class=%d and isEvictable=%t", saved.Copy, position, saved.Class, saved.IsEvictable())
		}
	}
}

// checkUnnamedCopy verifies that a recovery without risks continues from a log with each acknowledged write of a reported copy
// that an unverified term has followed, or whose term that log has not reached, even if the copy has no commit mark for it.
func (c *checker) checkUnnamedCopy(report *protocol.CopyReport, log, chosen copyLog) {
	saved := c.world.collection.newestState.GetShard(report.ShardId)
	if report.IsDamaged || report.LastTerm < saved.GetHistoryId() || c.world.hasForkedControlPlane || saved.GetIsRestoring() {
		return
	}
	for n := log.last; n != nil && n.entry.SeqNo > report.CommittedSeqNo && !chosen.last.startsWith(n); n = n.previous {
		position := n.entry.Position
		isInLaterTerm := chosen.last != nil && chosen.last.entry.Term < position.Term
		if (position.Term < saved.GetUnverifiedTerm() || isInLaterTerm) && position.SeqNo <= report.UnmarkedWriteSeqNo {
			if c.world.countEvent("write proven across an unverified term"); c.acknowledgedWrites[acknowledgedWrite{report.ShardId, position}] {
				reportViolation("P1", "recovery names no risk, and loses the acknowledged write %s of copy %d", position, report.CopyId)
			}
		}
	}
}

// isLostWrite reports whether the shard's primary has applied another entry at the seq_no of position.
func (c *checker) isLostWrite(shard *protocol.Shard, position protocol.Position) bool {
	owner := c.world.nodesByID[shard.GetPrimary().GetNodeId()]
	if owner == nil || owner.disk.findCopy(shard.PrimaryCopyId) == nil {
		return false
	}
	applied := owner.disk.findCopy(shard.PrimaryCopyId).engine.log.truncateAfter(position.SeqNo)
	return applied != nil && applied.entry.Term > position.Term
}

// checkDiscardedEntries verifies that the writes among entries, which are about to leave the disk of p, are in its quarantine.
// That covers the acknowledged ones, which the copy cannot tell from the others.
func (c *checker) checkDiscardedEntries(p *nodeProcess, stored *storedCopy, entries []protocol.Entry) {
	for i := range entries {
		entry := &entries[i]
		if entry.Operation.HasKey() && !slices.ContainsFunc(p.disk.quarantine, func(saved suffix.Suffix) bool {
			return saved.Shard == stored.shard && slices.ContainsFunc(saved.Entries, func(other protocol.Entry) bool { return areEntriesEqual(entry, &other) })
		}) {
			reportViolation("P1", "node %s discards %s of copy %d without a quarantine, and isAcknowledged=%t",
				p.node.name, entry.Position, stored.id, c.acknowledgedWrites[acknowledgedWrite{stored.shard, entry.Position}])
		}
	}
}

// listLoggedEntries returns the entries of stored after seqNo, including those that are not fsynced yet.
func (d *disk) listLoggedEntries(stored *storedCopy, seqNo uint64) []protocol.Entry {
	entries := slices.Clone(stored.getLogAfter(seqNo))
	for _, record := range d.unsynced {
		if record.copy != stored {
			continue
		}
		entries = slices.DeleteFunc(entries, func(entry protocol.Entry) bool { return entry.SeqNo >= record.entries[0].SeqNo })
		if index := slices.IndexFunc(record.entries, func(entry protocol.Entry) bool { return entry.SeqNo > seqNo }); index >= 0 {
			entries = append(entries, record.entries[index:]...)
		}
	}
	return entries
}

// checkTruncatedEntries precedes an append that starts at firstSeqNo.
func (c *checker) checkTruncatedEntries(p *nodeProcess, stored *storedCopy, firstSeqNo uint64) {
	c.checkDiscardedEntries(p, stored, p.disk.listLoggedEntries(stored, firstSeqNo-1))
}

// checkDroppedEntries exempts the entries that the copy knows to be committed, which checkForkedDrop covers, and a log that ends
// in the primary's term.
func (c *checker) checkDroppedEntries(p *nodeProcess, stored *storedCopy) {
	entries := p.disk.listLoggedEntries(stored, max(stored.committed, stored.engine.applied.SeqNo, p.pendingMarks[stored]))
	if shard := p.state.GetShard(stored.shard); len(entries) > 0 && entries[len(entries)-1].Term < shard.GetPrimaryTerm() {
		c.checkDiscardedEntries(p, stored, entries)
	}
}

// recordAcknowledgements also runs while the shard's other checks are suspended.
func (c *checker) recordAcknowledgements(request *protocol.Request) {
	for _, result := range request.WriteResults {
		if isAcknowledgement(result.Outcome) {
			c.acknowledgedWrites[acknowledgedWrite{request.Shard, result.Position}] = true
		}
	}
}
