package replication

import (
	"fmt"

	"syncset/internal/core/protocol"
)

// replica is a copy's state toward the primary of its current term.
type replica struct {
	// primaryNode is zero until an Append of the term is accepted.
	primaryNode protocol.NodeID
	round       uint64
	// matched is the highest seq_no known to match the primary's log.
	matched uint64
	// reported is the last local checkpoint sent.
	reported   uint64
	needsReply bool
	// configVersion is the highest seen in an Append of any term.
	configVersion uint64
	hasDiverged   bool
}

func (m *StripeManager) handleAppend(from protocol.NodeID, message *protocol.Append) {
	if m.isStopped() {
		return
	}
	status, c := protocol.AppendNotReady, m.copies[message.Copy]
	if c != nil && c.manager != m { // A control plane that has lost changes can issue a copy id again, for another shard.
		m.runExclusively(func() { c.manager.handleAppend(from, message) })
		return
	}
	if c != nil {
		status = c.acceptAppend(from, message)
	}
	if status == protocol.AppendAccepted {
		return
	}
	m.outgoingAppendReply = protocol.AppendReply{
		Shard: message.Shard, Copy: message.Copy, Term: message.Term, Round: message.Round,
		Incarnation: m.incarnation, Status: status, IsBusy: m.isBusy,
	}
	if c != nil {
		m.outgoingAppendReply.Applied, m.outgoingAppendReply.IsEmpty = c.applied, c.log.getLast().SeqNo == 0
	}
	m.effects.SendAppendReply(from, &m.outgoingAppendReply)
}

func (c *shardCopy) acceptAppend(from protocol.NodeID, message *protocol.Append) protocol.AppendStatus {
	c.replica.configVersion = max(c.replica.configVersion, message.ConfigVersion)
	switch {
	case message.Term < c.term:
		return protocol.AppendStaleTerm
	case message.ConfigVersion <= c.sealedVersion:
		return protocol.AppendSealed
	case c.isDamaged:
		return protocol.AppendDamaged
	case c.isInstalling || !c.isListed || c.needsRestore():
		return protocol.AppendNotReady
	}
	c.adoptTerm(message.Term)

	entries, status := c.mergeEntries(message.Previous, message.PreviousTerm, message.Entries)
	c.hasAnsweredPrimary = status != protocol.AppendDiverged
	if status != protocol.AppendAccepted {
		return status
	}
	if message.History != nil {
		c.history.importPrefix(message.History, c.manager.now)
	}
	r := &c.replica
	r.primaryNode, r.round = from, max(r.round, message.Round)
	r.matched = max(r.matched, message.Previous.SeqNo+uint64(len(message.Entries)))
	r.needsReply = r.needsReply || message.NeedsReply || (len(entries) == 0 && len(message.Entries) > 0)
	c.committed = max(c.committed, min(message.GlobalCheckpoint, r.matched))
	c.markDirty()
	return protocol.AppendAccepted
}

// mergeEntries makes entries follow position in the log, and returns those that the log lacked. previousTerm is that of position, or zero.
func (c *shardCopy) mergeEntries(position protocol.Position, previousTerm protocol.LineageElement, entries []protocol.Entry) ([]protocol.Entry, protocol.AppendStatus) {
	switch c.matchPosition(position, previousTerm) {
	case protocol.AppendDiverged:
		return nil, c.refuseDivergence(position)
	case protocol.AppendMismatch:
		return nil, protocol.AppendMismatch
	}
	for ; len(entries) > 0; entries = entries[1:] {
		status := c.matchEntry(&entries[0])
		if status == protocol.AppendDiverged {
			return nil, c.refuseDivergence(entries[0].Position)
		}
		if status == protocol.AppendMismatch {
			break
		}
	}
	if len(entries) > 0 {
		previous := entries[0].SeqNo - 1
		if previous < c.log.getLast().SeqNo && !c.truncateSavedSuffix(previous, entries[0].Term) {
			return nil, protocol.AppendNotReady
		}
		c.recordReferringEntries(entries[0].SeqNo)
		c.log.appendEntries(entries)
		c.logEntriesAfter(previous)
	}
	return entries, protocol.AppendAccepted
}

// containsPosition reports whether the log has the position. Applied entries match by definition.
func (c *shardCopy) containsPosition(position protocol.Position) bool {
	return position.SeqNo <= c.applied.SeqNo ||
		(position.SeqNo <= c.log.getLast().SeqNo && c.log.getEntry(position.SeqNo).Term == position.Term)
}

// conflictsWithCommitted reports whether the position provably differs from a committed entry.
func (c *shardCopy) conflictsWithCommitted(position protocol.Position) bool {
	if position.SeqNo <= c.applied.SeqNo {
		return position.Term > c.applied.Term || (position.SeqNo == c.applied.SeqNo && position != c.applied)
	}
	return position.SeqNo <= c.committed && !c.containsPosition(position)
}

func (c *shardCopy) refuseDivergence(position protocol.Position) protocol.AppendStatus {
	if !c.replica.hasDiverged {
		c.replica.hasDiverged = true
		c.manager.effects.RaiseAlarm(fmt.Sprintf(
			"copy %d of shard %d refuses position %s of the term %d primary: it conflicts with global_checkpoint=%d",
			c.id, c.shardID, position, c.term, c.committed))
	}
	return protocol.AppendDiverged
}

func (c *shardCopy) flushReplica() {
	c.applyCommitted()
	c.log.trimThrough(c.applied.SeqNo)
	c.sendFetchRequest()
	m, r := c.manager, &c.replica
	localCheckpoint := min(r.matched, c.persisted)
	if r.primaryNode == 0 || (!r.needsReply && localCheckpoint <= r.reported) {
		return
	}
	r.needsReply, r.reported = false, localCheckpoint
	m.outgoingAppendReply = protocol.AppendReply{
		Shard: c.shardID, Copy: c.id, Term: c.term, Round: r.round, Incarnation: m.incarnation,
		Status: protocol.AppendAccepted, LocalCheckpoint: localCheckpoint, IsBusy: m.isBusy, MissingHistorySeqNo: c.history.missingSeqNo,
	}
	m.effects.SendAppendReply(r.primaryNode, &m.outgoingAppendReply)
}
