package replication

import (
	"fmt"

	"syncset/internal/core/lineage"
	"syncset/internal/core/protocol"
)

// No primary sends anything to an unlisted copy, so catch-up cannot reveal that the shard has lost writes which only that copy has.
// That takes old disks of two nodes, or of the controllers. So the copy asks the primary before its node deletes it.

// lineageVerdict is the primary's answer to an unlisted copy.
type lineageVerdict uint8

const (
	verdictPending lineageVerdict = iota
	verdictContained
	verdictMissing
	// verdictDiscarded replaces verdictMissing, or the alarm of a listed copy, after discard-kept-copies.
	verdictDiscarded
)

// mayHoldLostWrites reports whether an unlisted copy must stay until the primary has confirmed its committed writes, or the
// operator has accepted their loss.
func (c *shardCopy) mayHoldLostWrites() bool {
	if c.isListed || c.config == nil || c.verdict == verdictContained || c.isLossAccepted() {
		return false
	}
	return c.verdict == verdictMissing || c.getCommittedWriteSeqNo() > 0
}

// isLossAccepted reports whether an operator has given up the writes of this unlisted copy that its shard lacks.
//
// A new history alone does not prove that. A recovery without some node starts one in every shard, and keeps no copies of a
// shard that has no member there.
func (c *shardCopy) isLossAccepted() bool {
	return c.verdict == verdictDiscarded || c.log.getLast().Term < c.config.HistoryId &&
		(c.config.IsCopyKept(c.id, c.manager.nodeID) || c.config.DiscardCount > 0)
}

// hasDiverged reports whether the copy has committed entries that the current primary lacks, and whose loss nobody has accepted.
func (c *shardCopy) hasDiverged() bool {
	return c.isListed && c.replica.hasDiverged || c.verdict == verdictMissing && c.mayHoldLostWrites()
}

// updateVerdict precedes the change to next. After discard-kept-copies, a listed copy that has diverged is rebuilt like a damaged one.
func (c *shardCopy) updateVerdict(next *protocol.Shard) {
	switch {
	case c.config == nil || c.verdict == verdictDiscarded:
	case next.GetDiscardCount() > c.config.DiscardCount && c.hasDiverged():
		c.verdict, c.isDamaged = verdictDiscarded, c.isDamaged || c.isListed
	case c.isListed, c.verdict == verdictContained && next.GetPrimaryTerm() != c.config.PrimaryTerm: // The next primary may have an old disk.
		c.verdict = verdictPending
	}
}

// sendLineageChecks repeats the unanswered requests.
func (m *CopyManager) sendLineageChecks() {
	if m.now < m.nextLineageCheck || m.isStopped() {
		return
	}
	m.nextLineageCheck = m.now + m.options.FailureTimeout
	for _, c := range m.orderedCopies {
		if c.verdict == verdictPending && c.mayHoldLostWrites() && c.config.GetPrimary() != nil {
			c.sendLineageCheck(c.getCommittedWriteSeqNo())
		}
		if c.needsSuffixCheck() {
			c.sendLineageCheck(c.getUnmarkedWriteSeqNo())
		}
	}
}

// sendLineageCheck asks the primary whether it has the copy's log through writeSeqNo.
func (c *shardCopy) sendLineageCheck(writeSeqNo uint64) {
	written := c.getLineage().TruncateAfter(writeSeqNo)
	c.manager.effects.SendLineageCheck(c.config.GetPrimary().NodeId, &protocol.LineageCheck{
		Shard: c.shardID, Copy: c.id, Term: c.term, LastWrite: written.Last, LastWriteTerm: written.GetLastTerm(),
	})
}

// HandleLineageCheck answers a request, or processes a reply.
func (m *CopyManager) HandleLineageCheck(from protocol.NodeID, message protocol.LineageCheck) {
	if p := m.findPrimary(message.Shard); !message.IsReply && p != nil && p.term == message.Term {
		missingCount := lineage.CountMissingEntries(lineage.New(message.LastWriteTerm, message.LastWrite), message.LastWrite.SeqNo, p.getLineage())
		message.IsReply, message.HasMissingWrites = true, missingCount > 0
		m.effects.SendLineageCheck(from, &message)
		return
	}
	c := m.copies[message.Copy]
	if !message.IsReply || c == nil || m.isStopped() || c.term != message.Term {
		return
	}
	c.acceptSuffixCheck(&message)
	if message.LastWrite.SeqNo > c.committed || c.verdict != verdictPending || !c.mayHoldLostWrites() {
		return
	}
	if !message.HasMissingWrites {
		c.verdict = verdictContained
		m.dropObsoleteCopies()
		return
	}
	c.verdict = verdictMissing
	m.effects.RaiseAlarm(fmt.Sprintf("copy %d of shard %d is no longer listed, but is kept for `syncset salvage`: the term %d primary lacks its committed write at %s",
		c.id, c.shardID, c.term, message.LastWrite))
}
