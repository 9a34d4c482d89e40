package feed

import (
	"math"
	"slices"

	"syncset/internal/core/lineage"
	"syncset/internal/core/protocol"
)

// CompareCursor reports whether cursor has read, or has skipped records because of, entries that the log of own lacks.
// survivingSeqNo is the last entry that own has of the log that cursor has read, or zero if that is not known.
//
// A cursor names a term whose primary it has read, and whose no-op was therefore committed. Its position can precede that term.
func CompareCursor(cursor *protocol.Cursor, own lineage.Lineage) (isLost bool, survivingSeqNo uint64) {
	position := max(cursor.GetPosition(), cursor.ObservedSeqNo)
	isBeyondEnd := position > own.Last.SeqNo
	index := slices.IndexFunc(own.Terms, func(term protocol.LineageElement) bool { return term.Term == cursor.Term })
	if index < 0 {
		// Only an earlier release issues a cursor without a fingerprint, or drops the oldest terms of a lineage.
		lacksTerm := cursor.TermFingerprint != 0 && len(own.Terms) > 0 && own.Terms[0].Term < cursor.Term
		return isBeyondEnd || lacksTerm || cursor.Term != 0 && own.FindTerm(position).Term > cursor.Term, 0
	}
	term := own.Terms[index]
	if fingerprint := term.ID.GetFingerprint(); fingerprint != 0 && cursor.TermFingerprint != 0 && fingerprint != cursor.TermFingerprint {
		return true, 0
	}
	// The cursor's primary may have continued its term without end.
	read := lineage.New(term, protocol.Position{Term: term.Term, SeqNo: math.MaxUint64})
	survivingSeqNo = math.MaxUint64 - lineage.CountMissingEntries(read, math.MaxUint64, own)
	return position > survivingSeqNo, survivingSeqNo
}
