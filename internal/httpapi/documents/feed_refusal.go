package documents

import (
	"net/http"
	"slices"
	"strconv"

	"github.com/zeebo/xxh3"

	"syncset/internal/core/cluster"
	"syncset/internal/core/feed"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/jsonvalue"
	"syncset/internal/httpapi/rest"
)

// refusalCause is the cause of a 410. If the shards of a range have several, the highest is reported first, and
// its resume_cursor leads to the next 410.
type refusalCause int

const (
	causeNone refusalCause = iota
	causeExpired
	causePurged
	causeRestored
	causeRecreated
)

var refusalTexts = [...]struct{ name, reason string }{
	causeExpired: {"expired", "[cursor] is too old: documents of index [%s] expired before it reached them; " +
		"continue from [resume_cursor] without them"},
	causePurged: {"purged", "[cursor] is too old: deletions in index [%s] were purged before it reached them; " +
		"remove from your copy the documents that the index no longer has, and continue from [resume_cursor]"},
	causeRestored: {"restored", "[cursor] predates a restore or a recovery of index [%s] that may have lost writes; " +
		"undo the changes after [last_surviving_seq_no], and continue from [resume_cursor]"},
	causeRecreated: {"recreated", "[cursor] belongs to another index named [%s]; discard your copy, and read again without a cursor"},
}

// getOriginID returns the CursorToken.OriginID of index.
func getOriginID(index *protocol.Index) uint64 {
	if index.Origin == nil {
		return 0
	}
	return xxh3.HashString(index.Origin.SnapshotId+"/"+index.Origin.SourceIndexUuid) | 1
}

// isRestoredFromCursorIndex reports whether the index continues a snapshot of the token's index, or the snapshot
// from which that was restored too.
func (f *feedRequest) isRestoredFromCursorIndex() bool {
	return f.index.Origin != nil && (f.index.Origin.SourceIndexUuid == f.token.IndexUUID || getOriginID(f.index) == f.token.OriginID)
}

// writeReplacedIndex answers a token of another index.
func (f *feedRequest) writeReplacedIndex(state *cluster.State) error {
	if !f.isRestoredFromCursorIndex() {
		return f.writeRefusal(causeRecreated, nil)
	}
	losses := make([]*feed.Loss, len(f.token.Shards))
	for i := range losses {
		cursor := &f.token.Shards[i]
		shard := state.GetShard(f.index.FirstShardId + cursor.Number)
		if shard == nil || shard.IsRestoring {
			return rest.NewError(http.StatusServiceUnavailable, "no_shard_available_action_exception", "shard [%s][%d] is being restored", f.index.Name, cursor.Number)
		}
		// The snapshot and the cursor have a common log if they have one history, and the shard has lost nothing since.
		// If it has, its primary refuses the resume_cursor too.
		losses[i] = &feed.Loss{LastSeqNo: shard.RestoredSeqNo}
		if shard.HistoryId == 0 && f.isOfRestoredHistory(&cursor.Cursor, shard) {
			losses[i].Survivor = protocol.Position{Term: shard.RestoredTerm, SeqNo: shard.RestoredSeqNo}
		}
	}
	return f.writeRefusal(causeRestored, losses)
}

// isOfRestoredHistory reports whether no loss of writes separates cursor from the snapshot. A history's id is its
// first term, so a snapshot that does not record it belongs to the cursor's if its term is within the cursor's.
func (f *feedRequest) isOfRestoredHistory(cursor *protocol.Cursor, shard *protocol.Shard) bool {
	switch {
	case f.token.IndexUUID != f.index.Origin.SourceIndexUuid: // The cursor's index began with this snapshot too.
		return cursor.HistoryID == 0
	case shard.RestoredHistoryNumber != 0:
		return cursor.HistoryID == shard.RestoredHistoryNumber-1
	default:
		return cursor.HistoryID <= shard.RestoredTerm && shard.RestoredTerm <= cursor.Term
	}
}

func (f *feedReader) isCursorRefused() bool {
	return slices.ContainsFunc(f.shards, func(shard feedShard) bool { return shard.refusal != nil })
}

// writeRefusedCursor first asks the other shards, so that one resume_cursor covers all that refuse the cursor.
func (f *feedReader) writeRefusedCursor() error {
	f.clearPage()
	f.readsUnavailable = false // No change may interrupt these reads.
	var others []*feedShard
	for i := range f.shards {
		if shard := &f.shards[i]; shard.refusal == nil && f.isAvailable(shard) {
			others = append(others, shard)
		}
	}
	if _, err := f.probeShards(others); err != nil {
		return err
	}
	f.budget.releaseResults()
	cause, losses := causeNone, make([]*feed.Loss, len(f.shards))
	for i := range f.shards {
		cause = max(cause, f.shards[i].getRefusalCause())
	}
	for i := range f.shards {
		switch shard := &f.shards[i]; {
		case shard.getRefusalCause() != cause:
		case cause == causeRestored:
			losses[i] = feed.NewLoss(shard.cursor, shard.refusal, f.state.GetShard(shard.id).GetHistoryId())
		case shard.refusal.Progress == nil: // Without a progress, only a new start is possible.
			*shard.cursor = protocol.ShardCursor{Number: shard.cursor.Number}
		default:
			feed.IgnoreRemovals(shard.cursor, shard.refusal.Progress)
		}
	}
	return f.writeRefusal(cause, losses)
}

func (s *feedShard) getRefusalCause() refusalCause {
	switch {
	case s.refusal == nil:
		return causeNone
	case s.refusal.Outcome == protocol.OutcomeHistoryChanged:
		return causeRestored
	case s.refusal.Progress == nil || feed.MayHaveMissedTombstones(s.cursor, s.refusal.Progress):
		return causePurged
	default:
		return causeExpired
	}
}

// writeRefusal writes a 410 whose resume_cursor is the token. It first rewinds each shard that has an element in losses.
func (f *feedRequest) writeRefusal(cause refusalCause, losses []*feed.Loss) error {
	texts := refusalTexts[cause]
	output := rest.NewError(http.StatusGone, "cursor_expired_exception", texts.reason, f.index.Name).AppendWithRootCause(append(f.call.Output, `{"error":`...))
	output = jsonvalue.AppendString(output, `,"status":410,"cause":`, texts.name)
	if cause == causeRestored {
		output = append(output, `,"last_surviving_seq_no":{`...)
		for i, loss := range losses {
			if cursor := &f.token.Shards[i]; loss != nil {
				rewound, survivingSeqNo := feed.RewindCursor(cursor, loss)
				output = append(jsonvalue.AppendUint(jsonvalue.AppendSeparator(output), `"`, cursor.Number), `":`...)
				output = strconv.AppendInt(output, max(-1, int64(survivingSeqNo)-protocol.FirstWriteSeqNo), 10)
				*cursor = rewound
			}
		}
		output = append(output, '}')
	}
	if cause != causeRecreated {
		cursorText, err := f.encodeCursor()
		if err != nil {
			return err
		}
		output = jsonvalue.AppendString(output, `,"resume_cursor":`, cursorText)
	}
	f.call.Status, f.call.Output = http.StatusGone, append(output, '}')
	return nil
}
