package simulation

import (
	"slices"

	"syncset/internal/core/protocol"
	"syncset/internal/core/recordmerge"
)

// salvagedCopy is a copy as `syncset salvage` would read it, with its whole log as the reference.
type salvagedCopy struct {
	stored      *storedCopy
	log         *logNode
	description recordmerge.Copy
}

// hasReplaced reports whether the copy has committed a later term at or before position, without an acceptance of data loss since.
func (c salvagedCopy) hasReplaced(position protocol.Position) bool {
	last := c.log.truncateAfter(min(position.SeqNo, c.description.CommittedSeqNo))
	return last != nil && last.entry.Term > position.Term && c.description.LastLossTerm <= position.Term
}

// truncateAfter returns the log through seqNo.
func (n *logNode) truncateAfter(seqNo uint64) *logNode {
	for n != nil && n.entry.SeqNo > seqNo {
		n = n.previous
	}
	return n
}

// findLastWriteOfKey returns the log through the key's last document or tombstone, even if that has been removed.
func (n *logNode) findLastWriteOfKey(key protocol.Key) *logNode {
	for n != nil && n.entry.Key != key {
		n = n.previous
	}
	return n
}

// checkSalvage salvages each shard from all disks and from each one alone, and offers the records to every copy.
// It changes nothing and draws no random number.
func (w *world) checkSalvage() {
	var copies []salvagedCopy
	for _, n := range w.nodes {
		for _, stored := range n.disk.copies {
			saved := new(protocol.Shard)
			if state := n.disk.savedState; state != nil {
				saved = state.GetShard(stored.shard)
			}
			copies = append(copies, salvagedCopy{stored, stored.buildLog(0).last, recordmerge.Copy{
				History:        stored.engine.summary.GetLineage().AppendEntries(stored.getLogAfter(stored.engine.applied.SeqNo)),
				CommittedSeqNo: max(stored.committed, stored.engine.applied.SeqNo), Summary: stored.engine.summary, HasAllRecords: !stored.isLogCopy,
				LastLossTerm: saved.GetHistoryId(), LastKnownTerm: saved.GetPrimaryTerm(),
			}})
		}
	}
	for len(copies) > 0 {
		shard := copies[0].stored.shard
		sameShard := slices.DeleteFunc(slices.Clone(copies), func(c salvagedCopy) bool { return c.stored.shard != shard })
		copies = slices.DeleteFunc(copies, func(c salvagedCopy) bool { return c.stored.shard == shard })
		w.checkSelection(sameShard, sameShard)
		for index := range sameShard {
			w.checkSelection(sameShard[index:index+1], sameShard)
		}
	}
}

func (w *world) checkSelection(sources, targets []salvagedCopy) {
	var descriptions []recordmerge.Copy
	for _, source := range sources {
		descriptions = append(descriptions, source.description)
	}
	selector := recordmerge.NewSelector(descriptions)
	getLog := func(r *recordmerge.Record) *logNode { return sources[r.CopyIndex].log.truncateAfter(r.SeqNo) }
	for keyIndex, key := range keys {
		records := listSalvagedRecords(sources, keyIndex)
		selected := selector.SelectRecords(records)
		for _, s := range selected {
			if s.Offered == "" {
				w.countEvent("unconfirmed record salvaged")
				continue
			}
			if isKnown, isCommitted := w.checker.findCommit(targets[0].stored.shard, &getLog(s.Record).entry); isKnown && !isCommitted {
				reportViolation("P3", "salvage offers key %s at %s, which never committed", key.GetID(), s.Position)
			}
			for _, target := range targets {
				if !target.stored.isLogCopy {
					w.checkMergeDecision(s, getLog(s.Record), target.stored)
				}
			}
		}
		for i := range records {
			r := &records[i]
			isListed := slices.ContainsFunc(selected, func(s recordmerge.Selected) bool { return getLog(s.Record).startsWith(getLog(r)) })
			isRemoved := slices.ContainsFunc(sources, func(source salvagedCopy) bool {
				return !source.stored.isLogCopy && !source.stored.engine.documents[keyIndex].IsStored() && source.stored.engine.log.startsWith(getLog(r)) ||
					r.IsLive && r.SeqNo <= source.description.Summary.ExpiryHorizon
			})
			// Several old disks can replace an entry between its commit and its commit records. No file then shows that it had committed.
			isUnrecorded := w.options.fork >= forkByNodeDisks && !slices.ContainsFunc(sources, func(source salvagedCopy) bool {
				return source.log.truncateAfter(source.description.CommittedSeqNo).startsWith(getLog(r))
			}) && slices.ContainsFunc(sources, func(source salvagedCopy) bool { return source.hasReplaced(r.Position) })
			if _, isCommitted := w.checker.findCommit(targets[0].stored.shard, &getLog(r).entry); isCommitted && !isUnrecorded && !isListed && !isRemoved {
				reportViolation("P1", "salvage omits key %s at %s of copy %d, which has committed", key.GetID(), r.Position, sources[r.CopyIndex].stored.id)
			} else if !isListed && !isRemoved {
				w.countEvent("replaced entry omitted by salvage")
			}
		}
	}
}

func listSalvagedRecords(sources []salvagedCopy, keyIndex int) (records []recordmerge.Record) {
	for copyIndex, source := range sources {
		if stored := source.stored.engine.documents[keyIndex]; stored.IsStored() {
			records = append(records, recordmerge.Record{Document: stored, CopyIndex: copyIndex})
		}
		for _, entry := range source.stored.getLogAfter(source.stored.engine.applied.SeqNo) {
			if entry.Key == keys[keyIndex] {
				records = append(records, recordmerge.Record{Document: entry.ToDocument(), CopyIndex: copyIndex})
			}
		}
	}
	return records
}

// findCommit reports whether any copy has applied entry. That is known only for a client's write with a unique source.
func (c *checker) findCommit(shard protocol.ShardID, entry *protocol.Entry) (isKnown, isCommitted bool) {
	_, isCommitted = c.precedingHashes[uniqueWrite{shard, entry.Position, string(entry.Source)}]
	return entry.Request.Number != 0 && len(entry.Source) > len(buildSource(0)), isCommitted
}

// checkMergeDecision takes the log that ends with the offered record.
func (w *world) checkMergeDecision(offered recordmerge.Selected, offeredLog *logNode, target *storedCopy) {
	write := protocol.Write{Key: offered.Key}
	write.SetMerge(offered.Version, offered.Offered)
	decision := recordmerge.Decide(&write, &target.engine.documents[getKeyIndex(offered.Key)], &target.engine.summary)
	isSuperseded, isLater := target.engine.log.startsWith(offeredLog), offeredLog.startsWith(target.engine.log.findLastWriteOfKey(offered.Key))
	if decision == recordmerge.Apply && (isSuperseded || !isLater) || decision == recordmerge.Superseded && !isSuperseded {
		reportViolation("P3", "copy %d gives decision=%d for key %s at %s, with isSuperseded=%t and isLater=%t", target.id, decision, offered.Key.GetID(), offered.Position, isSuperseded, isLater)
	}
	w.countEvent([...]string{recordmerge.Apply: "merge applied", recordmerge.Superseded: "merge superseded", recordmerge.Conflict: "merge conflict"}[decision])
}
