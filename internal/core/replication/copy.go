package replication

import (
	"time"

	"syncset/internal/core/invariant"
	"syncset/internal/core/lineage"
	"syncset/internal/core/protocol"
)

// shardCopy is one copy's state, common to both roles.
//
// Invariants: log.base.SeqNo <= applied.SeqNo <= min(committed, persisted), and
// max(committed, persisted) <= log.getLast().SeqNo.
type shardCopy struct {
	manager *StripeManager
	id      protocol.CopyID
	shardID protocol.ShardID
	// config is nil before the first state and for a deleted shard.
	config *protocol.Shard
	// term is the highest term known, from the configuration or from an Append.
	term uint64
	// sealedVersion is the highest sealed config_version. It is not persisted.
	sealedVersion      uint64
	isSealReplyPending bool
	nextDamageTime     time.Duration

	log       tail
	persisted uint64
	committed uint64
	applied   protocol.Position
	history   requestHistory
	frames    frameReferences

	quarantine quarantineState
	// finalCheckpoint is that of the last term in which this copy was the primary, or zero if it is not known.
	finalCheckpoint protocol.Position

	// partialLog is nil unless this is a log copy. fetchReaders are then the candidates for which it is reading its log.
	partialLog   *lineage.PartialLog
	fetchReaders []protocol.CopyID
	// fetch is set while this copy, as a candidate, fetches the entries of a log copy.
	fetch *logFetch

	// primary is nil in the replica role.
	primary *primary
	replica replica

	// startedMemberCount is that of the last state that did not list the copy.
	startedMemberCount int
	verdict            lineageVerdict
	// hasAnsweredPrimary is set if the last Append that was compared with the log found no divergence. replacementID is the
	// copy that has then replaced this one on its node, or zero. Neither is persisted.
	hasAnsweredPrimary bool
	replacementID      protocol.CopyID

	isListed, isDropped     bool
	isDamaged, isInstalling bool
	// isValidated marks a damaged copy that has asked for its restoration.
	isValidated      bool
	isDirty, isTimed bool
}

// resetTo gives a copy without log entries the position of its engine.
func (c *shardCopy) resetTo(applied protocol.Position) {
	c.log = tail{base: applied}
	c.applied, c.committed, c.persisted = applied, applied.SeqNo, applied.SeqNo
	if c.partialLog == nil {
		c.history = newRequestHistory(applied.SeqNo, c.replica.configVersion)
	}
}

func (c *shardCopy) markDirty() {
	if !c.isDirty {
		c.isDirty = true
		c.manager.MarkDue()
		c.manager.dirtyCopies = append(c.manager.dirtyCopies, c)
	}
}

// adoptTerm leaves both roles of a lower term.
func (c *shardCopy) adoptTerm(term uint64) {
	if term > c.term {
		c.term = term
		c.stepDown()
		c.replica = replica{configVersion: c.replica.configVersion}
	}
}

// logEntriesAfter writes the tail's entries after seqNo to the node's log.
func (c *shardCopy) logEntriesAfter(seqNo uint64) {
	m := c.manager
	if entries := c.log.getEntriesAfter(seqNo); len(entries) > 0 {
		m.effects.AppendLog(c.shardID, c.id, entries, c.applied.SeqNo)
		m.unsyncedWrites = append(m.unsyncedWrites, unsyncedWrite{batch: m.logBatch, copy: c, seqNo: c.log.getLast().SeqNo, startTime: m.now})
		c.markDirty()
	}
}

// truncateAfter discards uncommitted entries. Syncs in progress no longer count for their seq_nos.
func (c *shardCopy) truncateAfter(seqNo uint64) {
	c.assertTruncatable(seqNo)
	c.log.truncateAfter(seqNo)
	c.persisted = min(c.persisted, seqNo)
	for i := range c.manager.unsyncedWrites {
		if write := &c.manager.unsyncedWrites[i]; write.copy == c {
			write.seqNo = min(write.seqNo, seqNo)
		}
	}
}

// applyCommitted passes the entries at or below both checkpoints to the engine.
func (c *shardCopy) applyCommitted() {
	c.assertCheckpointOrder()
	through := min(c.committed, c.persisted)
	if through <= c.applied.SeqNo {
		return
	}
	entries := c.log.getRange(c.applied.SeqNo, through)
	if c.defersApplying(entries) {
		return
	}
	if entries[len(entries)-1].ContinuesGroup {
		invariant.ReportViolation("copyID=%d applies through seq_no=%d, inside an atomic group", c.id, through)
	}
	if c.partialLog != nil {
		c.partialLog.AppendCommitted(entries)
		c.manager.effects.MarkCommitted(c.id, through)
	} else {
		c.manager.effects.Apply(c.id, entries)
		c.history.recordEntries(entries, c.manager.now, &c.manager.options)
	}
	c.applied = entries[len(entries)-1].Position
}

func (c *shardCopy) handleSeal(configVersion uint64) {
	if configVersion >= c.sealedVersion {
		c.sealedVersion, c.isSealReplyPending = configVersion, true
		c.fetch = nil
		c.markDirty()
	}
}

func (c *shardCopy) flushOutputs() {
	switch {
	case c.isDropped || c.isInstalling:
		return
	case c.isDamaged:
		c.reportDamage()
		return
	case c.primary != nil:
		c.primary.flushOutputs()
	default:
		c.flushReplica()
	}
	if last := c.log.getLast(); c.isSealReplyPending && c.persisted == last.SeqNo {
		c.isSealReplyPending = false
		message := c.manager.getControllerMessage()
		message.SealReplies = append(message.SealReplies, &protocol.SealReply{
			ShardId: c.shardID, CopyId: c.id, ConfigVersion: c.sealedVersion,
			Incarnation: c.manager.incarnation, LastTerm: last.Term, LastSeqNo: last.SeqNo,
		})
	}
}

func (c *shardCopy) needsTimer() bool {
	return (c.primary != nil && c.primary.needsTimer()) || (c.isDamaged && c.isListed)
}

func (c *shardCopy) fireTimers() {
	if c.primary != nil {
		c.primary.fireTimers()
	}
	c.markDirty()
}
