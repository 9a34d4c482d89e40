package replication

import (
	"slices"

	"syncset/internal/core/lineage"
	"syncset/internal/core/protocol"
)

// getLineage returns the lineage of the copy's whole log, including its uncommitted entries.
func (c *shardCopy) getLineage() lineage.Lineage {
	if c.primary != nil {
		return lineage.Lineage{Terms: c.primary.retention.logged.TermStarts, Last: c.log.getLast()}
	}
	applied := lineage.Lineage{Last: c.applied}
	if c.partialLog != nil {
		applied = c.partialLog.Lineage
	} else if summary := c.manager.effects.GetSummary(c.id); summary.Applied == c.applied { // The engine of a damaged copy may be behind.
		applied.Terms = summary.TermStarts
	}
	return applied.AppendEntries(c.log.getEntriesAfter(c.applied.SeqNo))
}

// getCommittedWriteSeqNo returns a committed seq_no after which no committed entry stores a document or a tombstone.
func (c *shardCopy) getCommittedWriteSeqNo() uint64 {
	for _, entry := range slices.Backward(c.log.getEntriesAfter(c.applied.SeqNo)) {
		if entry.SeqNo <= c.committed && entry.Operation.HasKey() {
			return entry.SeqNo
		}
	}
	if c.partialLog != nil {
		return c.partialLog.LastWriteSeqNo
	}
	if summary := c.manager.effects.GetSummary(c.id); summary.Applied == c.applied {
		return min(summary.GetLastWriteSeqNo(), c.applied.SeqNo)
	}
	return c.applied.SeqNo
}

// getPreviousTerm returns Append.PreviousTerm. Once the follower has the term's no-op, its log has no entry of another primary
// after that, so positions suffice.
func (f *follower) getPreviousTerm() protocol.LineageElement {
	if p := f.primary; f.localCheckpoint < p.noopSeqNo {
		return p.getLineage().FindTerm(f.sent.SeqNo)
	}
	return protocol.LineageElement{}
}

// resumeAfter continues the stream after the follower's applied position. Outside the fault model, the primary can have another
// entry at that seq_no. The follower must then refuse with an alarm, also if the log is trimmed and it would otherwise be replaced.
func (f *follower) resumeAfter(applied protocol.Position) {
	own := f.primary.getLineage()
	f.rewindTo(applied)
	if lineage.Compare(lineage.Lineage{Last: applied}, own).Relation == lineage.Diverged {
		seqNo := applied.SeqNo
		if len(own.Terms) > 0 {
			seqNo = max(seqNo, own.Terms[0].SeqNo) // The terms of earlier entries are not known.
		}
		f.rewindTo(own.TruncateAfter(seqNo).Last)
		f.startProbing()
	} else if applied.SeqNo > 0 && applied.SeqNo < f.primary.log.base.SeqNo {
		f.startProbing() // The follower compares the term's id first.
	}
}

// matchPosition returns AppendAccepted if the log has position, AppendDiverged if that contradicts a committed entry, and otherwise
// AppendMismatch. term is that of position in the primary's lineage, or zero if the message lacks it.
func (c *shardCopy) matchPosition(position protocol.Position, term protocol.LineageElement) protocol.AppendStatus {
	var comparison lineage.Comparison
	if term.SeqNo != 0 {
		comparison = lineage.Compare(c.getLineage(), lineage.New(term, position))
	}
	switch isDiverged := comparison.Relation == lineage.Diverged; {
	case isDiverged && comparison.ConflictSeqNo <= c.committed || c.conflictsWithCommitted(position):
		return protocol.AppendDiverged
	case isDiverged || !c.containsPosition(position):
		return protocol.AppendMismatch
	default:
		return protocol.AppendAccepted
	}
}

// matchEntry is matchPosition for an entry whose predecessor has matched.
func (c *shardCopy) matchEntry(entry *protocol.Entry) protocol.AppendStatus {
	if entry.Operation == protocol.OperationNoop && entry.SeqNo <= c.log.getLast().SeqNo {
		return c.matchPosition(entry.Position, protocol.LineageElement{Position: entry.Position, ID: entry.GetTermID()})
	}
	return c.matchPosition(entry.Position, protocol.LineageElement{})
}
