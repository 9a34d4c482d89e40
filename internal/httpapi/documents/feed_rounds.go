package documents

import (
	"cmp"
	"net/http"
	"slices"

	"syncset/internal/core/feed"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/rest"
)

const (
	// maxOpenWindowCount bounds the keys in a cursor, and so its length. One window can take many pages
	// while a shard that has fallen behind its log opens the other.
	maxOpenWindowCount = 2
	// maxScanRoundSize bounds the reads in flight that may use the disk.
	maxScanRoundSize = 64
)

var errWindowsUnavailable error = rest.NewError(http.StatusServiceUnavailable, "no_shard_available_action_exception",
	"the shards that [cursor] must finish first are unavailable")

// readShards fills the page from pending, in rounds. The first asks the shards without a known backlog for what
// their primaries have in memory. The others take the smallest backlogs first, so that a shard which has caught
// up stays so while another takes hours.
func (f *feedReader) readShards(pending []*feedShard) (err error) {
	pending = slices.Clone(pending)
	for err == nil && len(pending) > 0 && !f.isFull && !f.isCursorRefused() {
		slices.SortStableFunc(pending, func(left, right *feedShard) int { return cmp.Compare(left.backlog, right.backlog) })
		if pending[0].backlog == 0 {
			pending, err = f.readFollowedShards(pending)
		} else {
			pending, err = f.readBacklogs(pending)
		}
		f.isFull = f.isFull || f.space.documentCount <= 0 || f.space.size <= 0 || f.readError != nil && f.isPassOver()
	}
	for _, shard := range pending {
		shard.cursor.IsCaughtUp = false
	}
	return err
}

// readFollowedShards reads the prefix of pending that has no known backlog, and returns the shards that remain.
func (f *feedReader) readFollowedShards(pending []*feedShard) (remaining []*feedShard, err error) {
	count := 0
	for count < len(pending) && pending[count].backlog == 0 {
		count++
	}
	requests, err := f.executeRound(pending[:count], protocol.FeedIsMemoryOnly, func(*feedShard) (int, int) {
		return f.space.documentCount / count, f.space.size / count
	})
	if err != nil {
		return nil, err
	}
	remaining = pending[:0]
	for i, shard := range pending {
		if i < count && !f.hasFailed(shard, &requests[i]) {
			if !f.takeResult(shard, &requests[i], false) || !shard.cursor.IsCaughtUp {
				shard.backlog, remaining = max(1, shard.backlog), append(remaining, shard)
			}
		} else if i >= count {
			remaining = append(remaining, shard)
		}
	}
	return remaining, nil
}

// readBacklogs reads as many of pending as their backlogs let fit the page, and returns the shards that remain.
func (f *feedReader) readBacklogs(pending []*feedShard) (remaining []*feedShard, err error) {
	count, totalBacklog := 1, pending[0].backlog
	windowIndex := slices.IndexFunc(pending, func(shard *feedShard) bool { return shard.cursor.ThroughSeqNo != 0 })
	if windowIndex >= 0 && f.countOpenWindows() >= maxOpenWindowCount {
		pending[0], pending[windowIndex] = pending[windowIndex], pending[0]
	} else {
		for ; count < min(len(pending), maxScanRoundSize) && totalBacklog+pending[count].backlog <= f.space.documentCount; count++ {
			totalBacklog += pending[count].backlog
		}
	}
	requests, err := f.executeRound(pending[:count], 0, func(shard *feedShard) (int, int) {
		if count == 1 {
			return f.space.documentCount, f.space.size
		}
		return min(f.space.documentCount, 2*shard.backlog), f.space.size / totalBacklog * shard.backlog
	})
	if err != nil {
		return nil, err
	}
	hasWholePage := count == 1 && !f.space.isUsed
	for i, shard := range pending[:count] {
		switch {
		case f.hasFailed(shard, &requests[i]):
			continue
		case f.takeResult(shard, &requests[i], hasWholePage):
			f.hasScanned, f.isFull = true, f.isFull || count == 1 && f.space.isUsed && !shard.cursor.IsCaughtUp && len(requests[i].ReadResult.Documents) > 0
		case !f.hasScanned || !f.space.isUsed:
			return pending, f.readWholePage(shard)
		default:
			f.isFull = true
		}
		if !shard.cursor.IsCaughtUp {
			remaining = append(remaining, shard)
		}
	}
	return append(remaining, pending[count:]...), nil
}

// readWholePage gives the page to shard alone. Otherwise the changes of other shards could, on every page,
// leave too little space for its next routing value or atomic group.
func (f *feedReader) readWholePage(shard *feedShard) error {
	f.clearPage()
	requests, err := f.executeRound([]*feedShard{shard}, 0, func(*feedShard) (int, int) { return f.space.documentCount, f.space.size })
	if err == nil && !f.hasFailed(shard, &requests[0]) && !f.takeResult(shard, &requests[0], true) {
		f.readError = cmp.Or(f.readError, f.budget.err, errWindowsUnavailable)
	}
	f.isFull = true
	return err
}

// hasFailed reports whether shard cannot be read in this pass. A result that the budget refused is no failure.
func (f *feedReader) hasFailed(shard *feedShard, request *protocol.Request) bool {
	outcome := request.ReadResult.Outcome
	if outcome == protocol.OutcomeOK || outcome == protocol.OutcomeOverloaded && f.budget.err != nil {
		return false
	}
	shard.hasFailed, shard.cursor.IsCaughtUp, f.readError = true, false, cmp.Or(f.readError, newReadError(request, f.index))
	return true
}

// takeResult adds the result to the page and advances the cursor, unless the result exceeds the page, opens too
// many windows, or may end inside a routing value that a whole page could hold.
func (f *feedReader) takeResult(shard *feedShard, request *protocol.Request, hasWholePage bool) (isTaken bool) {
	result, cursor := &request.ReadResult, shard.cursor
	documents, leavesWindowOpen := result.Documents, len(result.Documents) > 0 && result.Cursor.ThroughSeqNo != 0
	switch {
	case result.Outcome != protocol.OutcomeOK,
		f.space.isUsed && len(documents) > max(0, f.space.documentCount),
		leavesWindowOpen && cursor.ThroughSeqNo == 0 && f.countOpenWindows() >= maxOpenWindowCount,
		leavesWindowOpen && !hasWholePage && feed.FindLastRoutingStart(documents) == 0:
		cursor.IsCaughtUp = false
		return false
	case len(documents) > 0 && shard.previousCursor == nil:
		shard.previousCursor = new(*cursor)
	}
	feed.AdvanceCursor(cursor, result)
	f.space.addDocuments(documents)
	f.updateBacklog(shard)
	shard.changes = append(shard.changes, documents...)
	shard.isConfirmed = shard.isConfirmed || cursor.IsCaughtUp && request.Read.FeedFlags&protocol.FeedSkipsConfirmation == 0
	return true
}

func (f *feedReader) countOpenWindows() (windowCount int) {
	for i := range f.token.Shards {
		if f.token.Shards[i].ThroughSeqNo != 0 {
			windowCount++
		}
	}
	return windowCount
}
