package replication

import (
	"syncset/internal/core/invariant"
	"syncset/internal/core/protocol"
)

// These assertions are enabled in production. Each precedes the effect that its violation would make
// durable or visible. A panic costs a failover, whereas continuing could lose an acknowledged write.

func (c *shardCopy) assertCheckpointOrder() {
	last := c.log.getLast()
	if c.log.base.SeqNo > c.applied.SeqNo || c.applied.SeqNo > min(c.committed, c.persisted) || max(c.committed, c.persisted) > last.SeqNo {
		invariant.ReportViolation("copyID=%d has base=%s, applied=%s, committed=%d, persisted=%d and last=%s, expected base <= applied <= committed, persisted <= last",
			c.id, c.log.base, c.applied, c.committed, c.persisted, last)
	}
}

func (t *tail) assertContinuation(entries []protocol.Entry) {
	previous := t.getLast()
	for i := range entries {
		if next := entries[i].Position; next.SeqNo != previous.SeqNo+1 || next.Term < previous.Term {
			invariant.ReportViolation("entry %s follows %s, expected the next seq_no and no lower term", next, previous)
		}
		previous = entries[i].Position
	}
}

func (c *shardCopy) assertTruncatable(seqNo uint64) {
	if seqNo < c.committed || c.primary != nil {
		invariant.ReportViolation("copyID=%d truncates after seq_no=%d with committed=%d and isPrimary=%t", c.id, seqNo, c.committed, c.primary != nil)
	}
}

// assertPromotable rules out a second primary in one term: only a term's primary creates its entries.
func (c *shardCopy) assertPromotable() {
	if last := c.log.getLast(); last.Term >= c.term || c.isDamaged || c.isInstalling || c.partialLog != nil || c.manager.primaries[c.shardID] != nil {
		invariant.ReportViolation("copyID=%d becomes the primary of term=%d with last=%s, isDamaged=%t, isInstalling=%t, isLogCopy=%t and hasPrimary=%t",
			c.id, c.term, last, c.isDamaged, c.isInstalling, c.partialLog != nil, c.manager.primaries[c.shardID] != nil)
	}
}

// assertAppendable protects a seal reply, whose position the control plane uses to choose the next primary.
func (p *primary) assertAppendable() {
	if !p.isActive() || p.isSealed() {
		invariant.ReportViolation("copyID=%d creates an entry with isActive=%t, sealedVersion=%d, followerSealVersion=%d and configVersion=%d",
			p.id, p.isActive(), p.sealedVersion, p.followerSealVersion, p.configVersion)
	}
}

func (p *primary) assertAcknowledgeable(batch *writeBatch) {
	if batch.commitSeqNo > p.applied.SeqNo || batch.size > p.pendingSize {
		invariant.ReportViolation("copyID=%d acknowledges commitSeqNo=%d and size=%d with applied=%s and pendingSize=%d",
			p.id, batch.commitSeqNo, batch.size, p.applied, p.pendingSize)
	}
}

func (f *follower) assertCheckpointInLog() {
	if last := f.primary.log.getLast(); f.localCheckpoint > last.SeqNo {
		invariant.ReportViolation("copyID=%d reports localCheckpoint=%d to the primary of term=%d, which has last=%s", f.id, f.localCheckpoint, f.primary.term, last)
	}
}
