package feed

import (
	"syncset/internal/core/protocol"
)

// AdvanceCursor moves cursor behind result, a page with OutcomeOK.
func AdvanceCursor(cursor *protocol.ShardCursor, result *protocol.ReadResult) {
	previous := *cursor
	cursor.Cursor, cursor.WindowChangeCount = *result.Cursor, 0
	cursor.Term, cursor.IgnoredSeqNo = previous.Term, 0
	if result.Progress == nil && cursor.GetPosition() != previous.GetPosition() {
		cursor.Term = 0 // A node that does not know of the finalization yet asks for no term, and the old one may be too low.
	}
	if previous.IgnoredSeqNo > cursor.AfterSeqNo {
		cursor.IgnoredSeqNo = previous.IgnoredSeqNo
	}
	if cursor.ThroughSeqNo != 0 {
		cursor.WindowChangeCount = previous.WindowChangeCount + uint64(len(result.Documents))
	}
	if progress := result.Progress; progress != nil && cursor.GetPosition() != 0 {
		cursor.Term = max(cursor.Term, progress.Term)
		if previous.ThroughSeqNo != 0 {
			cursor.UnsettledSeqNo, cursor.SettleSeqNo = getSettledSeqNo(&previous), progress.LastSeqNo
		}
	}
	if cursor.AfterSeqNo >= cursor.SettleSeqNo {
		cursor.UnsettledSeqNo, cursor.SettleSeqNo = 0, 0
	}
}

// getSettledSeqNo returns the seq_no through which the reader has a version of every key that was written.
func getSettledSeqNo(cursor *protocol.ShardCursor) uint64 {
	if cursor.SettleSeqNo != 0 {
		return cursor.UnsettledSeqNo
	}
	return cursor.AfterSeqNo
}

// RewindCursor returns the cursor from which the reader of cursor misses no document, after the entries behind
// survivor were lost. The reader must still undo the changes that it has received from those entries.
// missedTombstoneSeqNo is that of the cursor's token: a lost deletion that the reader never received has
// brought back a document that it does not know.
func RewindCursor(cursor *protocol.ShardCursor, survivor *protocol.Cursor, missedTombstoneSeqNo uint64) protocol.ShardCursor {
	rewound := protocol.ShardCursor{Number: cursor.Number}
	if seqNo := min(getSettledSeqNo(cursor), survivor.AfterSeqNo); seqNo != 0 && missedTombstoneSeqNo <= survivor.AfterSeqNo {
		rewound.Cursor = protocol.Cursor{HistoryID: survivor.HistoryID, AfterSeqNo: seqNo, Term: survivor.Term, IgnoredSeqNo: min(cursor.IgnoredSeqNo, survivor.AfterSeqNo)}
	}
	return rewound
}

// MayHaveMissedTombstones reports whether a purge, and not only an expiry, can have expired cursor.
func MayHaveMissedTombstones(cursor *protocol.Cursor, progress *protocol.FeedProgress) bool {
	return progress.PurgeHorizon > getHarmlessSeqNo(cursor)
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
