package feed

import (
	"cmp"

	"syncset/internal/core/protocol"
)

// BuildReadCursor returns the Read.Cursor that continues cursor.
func BuildReadCursor(cursor *protocol.ShardCursor) *protocol.Cursor {
	read := cursor.Cursor
	read.ObservedSeqNo = max(cursor.SettleSeqNo, cursor.OmissionSeqNo)
	return &read
}

// AdvanceCursor moves cursor behind result, a page with OutcomeOK.
func AdvanceCursor(cursor *protocol.ShardCursor, result *protocol.ReadResult) {
	previous := *cursor
	cursor.Cursor, cursor.WindowChangeCount = *result.Cursor, 0
	cursor.Term, cursor.IgnoredSeqNo, cursor.IgnoredPurgeSeqNo = previous.Term, 0, 0
	cursor.TermFingerprint, cursor.ObservedSeqNo = previous.TermFingerprint, 0
	if result.Progress == nil && cursor.GetPosition() != previous.GetPosition() {
		cursor.Term, cursor.TermFingerprint = 0, 0 // The old term may be too low.
	}
	if previous.IgnoredSeqNo > cursor.AfterSeqNo {
		cursor.IgnoredSeqNo, cursor.IgnoredPurgeSeqNo = previous.IgnoredSeqNo, previous.IgnoredPurgeSeqNo
	}
	if cursor.ThroughSeqNo != 0 {
		cursor.WindowChangeCount = previous.WindowChangeCount + uint64(len(result.Documents))
	}
	if progress := result.Progress; progress != nil && cursor.GetPosition() != 0 {
		if progress.Term >= cursor.Term {
			cursor.Term, cursor.TermFingerprint = progress.Term, progress.TermFingerprint
		}
		if previous.ThroughSeqNo != 0 {
			cursor.UnsettledSeqNo, cursor.SettleSeqNo = getSettledSeqNo(&previous), progress.LastSeqNo
		}
	}
	if progress := result.Progress; progress != nil && (progress.RemovedSeqNo > previous.AfterSeqNo || progress.RemovedSeqNo > 0 && !recordsOmissions(&previous)) {
		cursor.OmissionSeqNo = max(cursor.OmissionSeqNo, progress.LastSeqNo)
	}
	if cursor.AfterSeqNo >= cursor.SettleSeqNo {
		cursor.UnsettledSeqNo, cursor.SettleSeqNo = 0, 0
	}
}

// recordsOmissions is false until a page with a progress has advanced cursor. Release 0.2.0 issued such cursors.
func recordsOmissions(cursor *protocol.ShardCursor) bool {
	return cursor.Term != 0
}

// getSettledSeqNo returns the seq_no through which the reader has a version of every key that was written.
func getSettledSeqNo(cursor *protocol.ShardCursor) uint64 {
	if cursor.SettleSeqNo != 0 {
		return cursor.UnsettledSeqNo
	}
	return cursor.AfterSeqNo
}

// Loss describes a shard that may have lost entries.
type Loss struct {
	// HistoryID and LastSeqNo are the shard's after the loss. LastSeqNo is zero if it is unknown.
	HistoryID, LastSeqNo uint64
	// Survivor is the last entry that the shard has kept of the log that a cursor has read, or zero if that is unknown.
	Survivor protocol.Position
}

// NewLoss interprets refusal, a result with OutcomeHistoryChanged for cursor. knownHistoryID is the caller's latest.
func NewLoss(cursor *protocol.ShardCursor, refusal *protocol.ReadResult, knownHistoryID uint64) *Loss {
	loss := &Loss{HistoryID: knownHistoryID}
	if refusal.Progress != nil {
		loss.LastSeqNo = refusal.Progress.LastSeqNo
	}
	if survivor := refusal.Cursor; survivor != nil {
		loss.HistoryID, loss.Survivor = survivor.HistoryID, protocol.Position{Term: cursor.Term, SeqNo: survivor.AfterSeqNo}
	}
	return loss
}

// RewindCursor returns the cursor from which the reader of cursor misses no document after loss. The reader must
// first refetch each key that it has received with a seq_no above survivingSeqNo.
//
// A reader that must read the shard again keeps its documents, so it does not get the zero cursor, which ignores all
// purges. It continues after the first no-op, and ignores only the tombstones whose effect it has.
func RewindCursor(cursor *protocol.ShardCursor, loss *Loss) (rewound protocol.ShardCursor, survivingSeqNo uint64) {
	const firstNoopSeqNo = protocol.FirstWriteSeqNo - 1
	rewound.Number, survivingSeqNo = cursor.Number, loss.Survivor.SeqNo
	seqNo := min(getSettledSeqNo(cursor), survivingSeqNo)
	next := protocol.Cursor{HistoryID: loss.HistoryID, AfterSeqNo: seqNo, Term: loss.Survivor.Term, IgnoredSeqNo: min(cursor.IgnoredSeqNo, survivingSeqNo)}
	if cursor.TermFingerprint != 0 && cursor.Term <= loss.Survivor.Term { // The primary then verifies that it has this term.
		next.Term, next.TermFingerprint = cursor.Term, cursor.TermFingerprint
	}
	switch {
	case cursor.GetPosition() == 0:
		return rewound, survivingSeqNo
	case seqNo == 0:
		next, survivingSeqNo = protocol.Cursor{HistoryID: loss.HistoryID, AfterSeqNo: firstNoopSeqNo, IgnoredSeqNo: loss.LastSeqNo}, 0
	case cursor.OmissionSeqNo > survivingSeqNo || !recordsOmissions(cursor):
		next.AfterSeqNo, next.IgnoredSeqNo = firstNoopSeqNo, max(seqNo, next.IgnoredSeqNo)
	default:
		rewound.OmissionSeqNo = cursor.OmissionSeqNo
	}
	if seqNo != 0 && cursor.IgnoredPurgeSeqNo != 0 {
		rewound.IgnoredPurgeSeqNo = max(seqNo, min(cursor.IgnoredPurgeSeqNo, survivingSeqNo))
	}
	rewound.Cursor = next
	return rewound, survivingSeqNo
}

// MayHaveMissedTombstones reports whether a purge, and not only an expiry, can have expired cursor.
func MayHaveMissedTombstones(cursor *protocol.ShardCursor, progress *protocol.FeedProgress) bool {
	return progress.PurgeHorizon > getHarmlessPurgeSeqNo(cursor)
}

// getHarmlessPurgeSeqNo is getHarmlessSeqNo for tombstones.
func getHarmlessPurgeSeqNo(cursor *protocol.ShardCursor) uint64 {
	purgeCursor := cursor.Cursor
	purgeCursor.IgnoredSeqNo = cmp.Or(cursor.IgnoredPurgeSeqNo, cursor.IgnoredSeqNo)
	return getHarmlessSeqNo(&purgeCursor)
}

// IgnoreRemovals lets cursor continue after a refusal with progress. A reader that is told only of an expiry accepts no purge.
func IgnoreRemovals(cursor *protocol.ShardCursor, progress *protocol.FeedProgress) {
	if MayHaveMissedTombstones(cursor, progress) {
		cursor.IgnoredPurgeSeqNo = 0
	} else {
		cursor.IgnoredPurgeSeqNo = getHarmlessPurgeSeqNo(cursor)
	}
	cursor.IgnoredSeqNo, cursor.IsCaughtUp = progress.RemovedSeqNo, false
}

// HasUnacceptedRemoval reports whether cursor must be refused although its primary has returned a page with progress.
// A primary ignores every removal through the read's IgnoredSeqNo, of which the reader may have accepted only a part.
func HasUnacceptedRemoval(cursor *protocol.ShardCursor, progress *protocol.FeedProgress) bool {
	return progress.RemovedSeqNo > getHarmlessSeqNo(&cursor.Cursor) || cursor.IgnoredPurgeSeqNo != 0 && MayHaveMissedTombstones(cursor, progress)
}

// EstimateRemaining returns about how many changes follow cursor. It counts entries, except in a first window.
func EstimateRemaining(cursor *protocol.ShardCursor, progress *protocol.FeedProgress) uint64 {
	lastSeqNo := max(progress.LastSeqNo, cursor.GetPosition())
	if cursor.AfterSeqNo != 0 && cursor.ThroughSeqNo == 0 {
		return lastSeqNo - cursor.AfterSeqNo
	}
	if cursor.ThroughSeqNo == 0 {
		return progress.DocumentCount
	}
	windowSize := cursor.ThroughSeqNo - cursor.AfterSeqNo
	if cursor.AfterSeqNo == 0 {
		windowSize = min(windowSize, progress.DocumentCount)
	}
	return max(windowSize, cursor.WindowChangeCount+1) - cursor.WindowChangeCount + lastSeqNo - cursor.ThroughSeqNo
}
