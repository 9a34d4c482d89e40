package simulation

import (
	"math"
	"slices"
	"strconv"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/document"
	"syncset/internal/core/protocol"
)

// From firstStandbySeed on, each index starts as a standby, and is promoted during the faults. A standby refuses
// the ordinary workload, so it has its own seeds.
const firstStandbySeed = 1_000_000_000_000

// pageHistory is the part of a shardHistory that concerns a standby index. It is derived from the requests and the
// committed entries, and not from any copy's summary.
type pageHistory struct {
	// pageEnds has the Cursor and SeqNo of each committed page.
	pageEnds []protocol.StandbyStatus
	// isFenced is set once a ReadStandbyStatus has confirmed the fence, or a write outside a page has committed.
	isFenced bool
	// hasLaterWrite is set by the latter only. It also fences the shard after a recovery that loses the promotion.
	hasLaterWrite bool
	// A new page continues the cursor that was last read or last sent. The latter may be uncommitted.
	readCursor, sentCursor string
}

// drawStandby gives the pages about half of the fault period. A standby needs the latest cluster version.
func (o *options) drawStandby(s *scheduler) {
	o.startsUnfinalized = false
	o.promotionTime = 500*time.Millisecond + s.drawDuration(o.faultPeriod*3/4)
	o.tailCloseTime = o.promotionTime + o.faultPeriod/4 + s.drawDuration(o.faultPeriod/2)
}

// listPromotionRequests returns the next step of the promotion of index, if that is due.
func (w *world) listPromotionRequests(index *protocol.Index) []*protocol.AdminRequest {
	next, dueTime := &protocol.StandbyPromotion{}, w.options.promotionTime
	switch {
	case cluster.AcceptsPages(index):
	case cluster.IsStandby(index):
		next.Phase = protocol.StandbyPromotion_TAIL_PENDING
	case cluster.IsTailPending(index):
		next.Phase, dueTime = protocol.StandbyPromotion_TAIL_CLOSED, w.options.tailCloseTime
	default:
		return nil
	}
	if w.now < dueTime {
		return nil
	}
	change := &protocol.StandbyPromotionChange{IndexUuid: index.Uuid, Expected: index.StandbyPromotion, Replacement: next}
	return []*protocol.AdminRequest{{Operation: &protocol.AdminRequest_ChangeStandbyPromotion{ChangeStandbyPromotion: change}}}
}

// drawStandbyRequest fills request with a status read, a page or tail writes. Some do not suit the index's mode.
func (w *world) drawStandbyRequest(request *protocol.Request) {
	if w.drawBool(0.25) {
		request.Read = &protocol.Read{Kind: protocol.ReadStandbyStatus, MinStateVersion: w.checker.state.Version}
		return
	}
	changes := make([]protocol.Write, 1+w.random.IntN(5))
	for i := range changes {
		changes[i] = protocol.Write{
			Key: keys[w.random.IntN(keyCount)], Version: 1 + w.random.Uint64N(4), Source: buildSource(w.random.Uint64N(2)),
			Condition: drawElement(w.scheduler, protocol.ConditionTail, protocol.ConditionExternalTail),
		}
		if w.drawBool(0.25) {
			changes[i].Action, changes[i].Source = protocol.ActionDelete, nil
		}
	}
	if request.Writes = changes; cluster.IsStandby(w.checker.state.Indices[indexName]) == w.drawBool(0.8) {
		pages := &w.checker.getHistory(request.Shard).pages
		previousCursor := drawElement(w.scheduler, pages.readCursor, pages.sentCursor, w.checker.getPageEnd(request.Shard, math.MaxUint64).Cursor)
		pages.sentCursor = strconv.FormatUint(w.allocateID(), 10)
		request.Writes = protocol.NewPageWrites(changes[1:], previousCursor, protocol.StandbyPosition{Cursor: pages.sentCursor})
	}
}

// getPageEnd returns the position that the shard has at seqNo.
func (c *checker) getPageEnd(id protocol.ShardID, seqNo uint64) (end protocol.StandbyStatus) {
	for _, end := range slices.Backward(c.getHistory(id).pages.pageEnds) {
		if end.SeqNo <= seqNo {
			return end
		}
	}
	return c.getHistory(id).restoredEnd
}

// buildRestoredEnd returns the position that continues the feed of the snapshot's index.
func buildRestoredEnd(shardNumber uint64, applied protocol.Position) (end protocol.StandbyStatus) {
	token := protocol.CursorToken{IndexName: indexName, Shards: []protocol.ShardCursor{{Number: shardNumber, Cursor: protocol.Cursor{Term: applied.Term, AfterSeqNo: applied.SeqNo}}}}
	end.Cursor, end.SeqNo = token.EncodeCompact(), applied.SeqNo
	return end
}

func (r *writeRecord) isOfPage() bool {
	return r.write.Action == protocol.ActionSetPosition || len(r.group) > 0 && r.group[len(r.group)-1].write.Action == protocol.ActionSetPosition
}

// checkStandbyEntry verifies an entry of a standby or promoted index, before the history has it.
func (c *checker) checkStandbyEntry(id protocol.ShardID, entry *protocol.Entry) {
	history, index, end := c.getHistory(id), c.state.FindIndexByShard(id), c.getPageEnd(id, entry.SeqNo)
	hasLatestState := c.world.recoveryCount == 0 // A recovery can lose a step of the promotion.
	if entry.Operation == protocol.OperationPurge && cluster.IsTailPending(index) && hasLatestState &&
		slices.ContainsFunc(history.committed[min(end.SeqNo, entry.Version):entry.Version], func(e protocol.Entry) bool { return e.Operation.IsDeletion() }) {
		reportViolation("P1", "entry %s purges a tombstone that the pending tail needs", entry.Position)
	}
	if entry.Request.Number == 0 || entry.Operation == protocol.OperationChecksum {
		return
	}
	record := &c.writesByRequest[entry.Request][entry.Item]
	switch write := record.write; {
	case record.isOfPage() && (history.pages.hasLaterWrite || history.pages.isFenced && hasLatestState):
		reportViolation("P1", "entry %s of a page commits after the promotion's fence", entry.Position)
	case write.Action == protocol.ActionSetPosition:
		if string(write.Upsert) != end.Cursor {
			reportViolation("P3", "the page that ends at %s continues cursor %q, expected %q", entry.Position, write.Upsert, end.Cursor)
		}
		c.world.countEvent("page committed")
		end.StandbyPosition, _ = protocol.DecodeStandbyPosition(write.Source)
		end.SeqNo = entry.SeqNo
		history.pages.pageEnds = append(history.pages.pageEnds, end)
	case record.isOfPage():
	case cluster.IsStandby(index) && hasLatestState:
		reportViolation("P3", "a standby commits entry %s outside a page", entry.Position)
	default:
		history.pages.isFenced, history.pages.hasLaterWrite = true, true
		if write.Condition.IsTail() {
			c.world.countEvent("tail write committed")
			history.checkTailEntry(write, entry, end.SeqNo)
		}
	}
}

// checkTailEntry verifies that entry replaces no write since the promotion, even an expired one, except a lower external version.
func (h *shardHistory) checkTailEntry(write *protocol.Write, entry *protocol.Entry, promotedSeqNo uint64) {
	for _, previous := range slices.Backward(h.committed[promotedSeqNo:]) {
		if previous.Key != entry.Key {
			continue
		}
		if write.Condition != protocol.ConditionExternalTail || write.Version <= previous.Version {
			reportViolation("P1", "tail write %s replaces %s, which follows the promotion at seq_no=%d", entry.Position, previous.Position, promotedSeqNo)
		}
		return
	}
}

// checkStandbyResults verifies the results of a status read, a page or tail writes that have no entry.
func (c *checker) checkStandbyResults(completed *operation) {
	request := &completed.request
	history := c.getHistory(request.Shard)
	first, last := c.getPageEnd(request.Shard, completed.startSeqNo), c.getPageEnd(request.Shard, math.MaxUint64)
	if status := request.ReadResult.Standby; status != nil {
		if expected := c.getPageEnd(request.Shard, max(status.SeqNo, first.SeqNo)); status.SeqNo != expected.SeqNo || status.Cursor != expected.Cursor {
			reportViolation("P3", "operation %d reads the position %+v, expected %+v", completed.number, *status, expected)
		}
		history.pages.isFenced = history.pages.isFenced || completed.promises.refusesPages
	}
	for i, result := range request.WriteResults {
		switch write := &request.Writes[i]; {
		case result.Outcome == protocol.OutcomeUnknown || isRefusal(result.Outcome) || isAcknowledgement(result.Outcome):
		case write.Action == protocol.ActionSetPosition && !history.pages.isFenced && first == last && string(write.Upsert) == last.Cursor:
			reportViolation("P3", "operation %d is answered %s, but continues the shard's cursor", completed.number, outcomeNames[result.Outcome])
		case write.Condition.IsTail() && !history.hasStateSince(write.Key, completed.startSeqNo, func(state *protocol.Document) bool {
			expected, _, hasEntry := document.EvaluateTail(write, state, last.SeqNo, history.removedThrough)
			return !hasEntry && expected.Outcome == result.Outcome && expected.Position == result.Position
		}):
			reportViolation("P3", "tail write %d of operation %d is answered %s at %s", i, completed.number, outcomeNames[result.Outcome], result.Position)
		}
	}
}
