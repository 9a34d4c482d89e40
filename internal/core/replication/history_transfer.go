package replication

import (
	"maps"
	"slices"
	"time"

	"syncset/internal/core/protocol"
)

// A copy that starts from a snapshot or from its flushed engine has not seen the entries before that position. As a
// primary it could not tell whether a retried request is among them, and would answer that the outcome is unknown. So it
// asks its primary for their request history, and is added or verified only once it has that.

// sendDueHistory answers the follower's request, and repeats the answer until a reply no longer has the request.
func (f *follower) sendDueHistory() {
	p := f.primary
	m := p.manager
	if f.missingHistorySeqNo != 0 && f.localCheckpoint >= f.missingHistorySeqNo && m.now >= f.nextHistoryTime {
		f.nextHistoryTime = m.now + m.options.RetryInterval
		message := f.buildAppend(nil, true)
		message.History = p.exportHistory(f.missingHistorySeqNo)
		m.effects.SendAppend(f.node, message)
	}
}

// exportHistory requires that the log is committed through throughSeqNo, although this copy may not know that yet.
func (c *shardCopy) exportHistory(throughSeqNo uint64) *protocol.RequestHistory {
	prefix := c.history
	prefix.forgotten = maps.Clone(prefix.forgotten)
	prefix.current = concatWrites(prefix.silent, prefix.previous, prefix.current)
	prefix.appendWrites(c.log.getEntriesAfter(c.applied.SeqNo))
	writes := prefix.current
	prefix.previous, prefix.current = writeList{}, writeList{}
	for write := range writes.decodeFrom(0) {
		if write.GetEntrySeqNo() <= throughSeqNo {
			prefix.current.appendWrite(&write)
		}
	}
	prefix.retainLast(c.manager.options.HistoryLength)
	writes = concatWrites(prefix.previous, prefix.current)
	exported := &protocol.RequestHistory{
		ThroughSeqNo: throughSeqNo, CompleteSince: prefix.completeSince, Dropped: prefix.dropped, Writes: slices.Collect(writes.decodeFrom(0)),
	}
	for _, origin := range slices.Sorted(maps.Keys(prefix.forgotten)) {
		exported.Forgotten = append(exported.Forgotten, protocol.RequestID{Origin: origin, Number: prefix.forgotten[origin].number})
	}
	return exported
}

// importPrefix adds the history of the entries that precede the recorded ones. It ignores a duplicate, and an
// answer to an earlier process.
func (r *requestHistory) importPrefix(prefix *protocol.RequestHistory, now time.Duration) {
	if prefix.ThroughSeqNo != r.missingSeqNo {
		return
	}
	r.missingSeqNo = 0
	if prefix.CompleteSince == 0 || r.completeSince != 0 && r.completeSince <= prefix.CompleteSince {
		return
	}
	r.completeSince, r.previous = prefix.CompleteSince, concatWrites(newWriteList(prefix.Writes), r.previous)
	r.currentStart = now // The imported writes may be recent, so they get a whole HistoryAge.
	// An origin that only this copy lists may be among those that the primary has dropped.
	for origin, request := range r.forgotten {
		if origin <= prefix.Dropped.Origin {
			request.number = max(request.number, prefix.Dropped.Number)
			r.forgotten[origin] = request
		}
	}
	for _, request := range prefix.Forgotten {
		r.raiseForgottenNumber(request)
	}
	r.raiseDropped(prefix.Dropped)
}
