package replication

import "syncset/internal/core/protocol"

// A primary knows exactly which entries of its term it has acknowledged, although no disk marks the last of them. Its final
// checkpoint, the term and the global checkpoint at the end of its role, keeps that knowledge. When all nodes are stopped under
// load, only primaries can hold entries that no other member has, so such a stop leaves almost no unproven suffix.

// getFinalCheckpoint returns the zero position if the primary has logged nothing in its term.
func (p *primary) getFinalCheckpoint() protocol.Position {
	if last := p.log.getLast(); last.SeqNo >= p.noopSeqNo {
		return protocol.Position{Term: last.Term, SeqNo: p.committed}
	}
	return protocol.Position{}
}

// isProvenUnacknowledged reports whether no primary before replacingTerm can have acknowledged the entry at position or a later one.
// A primary between this copy's term and replacingTerm may have inherited them.
func (c *shardCopy) isProvenUnacknowledged(position protocol.Position, replacingTerm uint64) bool {
	return position.Term == c.finalCheckpoint.Term && position.SeqNo > c.finalCheckpoint.SeqNo && replacingTerm == position.Term+1
}

// ListFinalCheckpoints returns RecoveredCopy.FinalCheckpoint for each copy whose log ends with uncommitted entries of its own
// term. The CopyManager must get no input afterwards.
func (m *CopyManager) ListFinalCheckpoints() map[protocol.CopyID]protocol.Position {
	checkpoints := map[protocol.CopyID]protocol.Position{}
	for _, c := range m.orderedCopies {
		checkpoint := c.finalCheckpoint
		if c.primary != nil {
			checkpoint = c.primary.getFinalCheckpoint()
		}
		if last := c.log.getLast(); last.Term == checkpoint.Term && last.SeqNo > checkpoint.SeqNo {
			checkpoints[c.id] = checkpoint
		}
	}
	return checkpoints
}
