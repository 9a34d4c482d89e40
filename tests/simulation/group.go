package simulation

import (
	"syncset/internal/core/document"
	"syncset/internal/core/protocol"
)

// checkWholeGroups verifies that a copy, having applied entries, holds no part of an atomic group. It goes by
// the clients' requests, not by the entries' flags: each other write of the group must be applied too, or
// be one that wrote nothing.
func (c *checker) checkWholeGroups(stored *storedCopy, entries []protocol.Entry) {
	history := c.getHistory(stored.shard)
	for i := range entries {
		entry := &entries[i]
		if entry.Request.Number == 0 || history.isSuspended || history.loss.epoch > 0 && (entry.SeqNo < history.loss.firstSeqNo || !c.isCopyChecked(stored)) {
			continue
		}
		group := c.writesByRequest[entry.Request][entry.Item].group
		for j := range group {
			member := &group[j]
			isApplied := member.committed.Term == entry.Term && entries[0].SeqNo <= member.committed.SeqNo &&
				member.committed.SeqNo <= stored.engine.applied.SeqNo
			if isApplied {
				c.world.countEvent("write of a group applied")
			} else if member.committed.SeqNo != 0 || !history.couldWriteNothing(member.write, entry.SeqNo-min(entry.SeqNo, uint64(len(group)))) {
				reportViolation("P3", "copy %d applies %s of request %v without write %d of its group", stored.id, entry.Position, entry.Request, j)
			}
		}
	}
}

func (h *shardHistory) couldWriteNothing(write *protocol.Write, seqNo uint64) bool {
	return h.hasStateSince(write.Key, seqNo, func(state *protocol.Document) bool {
		_, _, hasEntry := document.Evaluate(write, state, nil)
		return !hasEntry
	})
}
