package simulation

import (
	"slices"
	"time"

	"syncset/internal/core/dataplane"
	"syncset/internal/core/feed"
	"syncset/internal/core/partition"
	"syncset/internal/core/protocol"
	"syncset/internal/core/replication"
)

const (
	// Every feedSeedInterval-th seed has consumers.
	feedSeedInterval = 3
	// consumerPollInterval ends a consumer's wait for a notice, or for a process that may have crashed.
	consumerPollInterval = 400 * time.Millisecond
)

// consumer reads one shard's change feed, through any node. It stores its cursor with its documents.
type consumer struct {
	shard     protocol.ShardID
	cursor    protocol.ShardCursor
	documents [keyCount]protocol.Document
	// firstSeqNo ends the first window.
	firstSeqNo uint64
	// epoch is the shard's at the last checked page, or -1 after an unchecked one. isRewound allows repeated changes.
	epoch     int
	isRewound bool
	// pending is the only read whose result counts. watched is the process whose notice starts the next one.
	pending *feedRead
	watched *nodeProcess
}

type feedRead struct {
	*consumer
	// startSeqNo is the shard's last committed seq_no when the read started, or zero if the read skips its confirmation.
	startSeqNo uint64
	startEpoch int
	result     *protocol.ReadResult
}

// executeChangesRead is what a node's worker does with a ReadChanges.
func executeChangesRead(job *replication.ReadJob, stored *storedCopy) protocol.ReadResult {
	if job.LastLogSeqNo != 0 {
		if result, isFound := feed.ReadLog(job.Read, job.LastLogSeqNo, func(fromSeqNo uint64) []protocol.Entry { return stored.getLogAfter(fromSeqNo - 1) }); isFound {
			return result
		}
	}
	result, _ := feed.ScanWindow(job.Read, stored.engine.scanChanges, func(document *protocol.Document) protocol.Document { return *document })
	return result
}

func (e *engineState) scanChanges(afterSeqNo, throughSeqNo uint64, afterKey protocol.Key, visit func(*protocol.Document) bool) (partition.Summary, error) {
	for _, document := range e.documents {
		if document.SeqNo > afterSeqNo && document.SeqNo <= throughSeqNo && document.Key > afterKey && !visit(&document) {
			break
		}
	}
	return e.summary, nil
}

func (w *world) getConsumer(shard protocol.ShardID) *consumer {
	index := slices.IndexFunc(w.consumers, func(c *consumer) bool { return c.shard == shard })
	if index < 0 {
		index, w.consumers = len(w.consumers), append(w.consumers, &consumer{shard: shard})
	}
	return w.consumers[index]
}

// runConsumers makes each shard's consumer read, until the faults stop. Some fall behind for a while.
func (w *world) runConsumers() {
	if !w.isInjectingFaults {
		return
	}
	for shard := range w.checker.state.IterateShards {
		if w.drawBool(0.7) {
			w.continueConsumer(w.getConsumer(shard.Id))
		}
	}
	w.scheduleEvent(consumerPollInterval, nil, w.runConsumers)
}

func (w *world) continueConsumer(c *consumer) {
	if p := drawElement(w.scheduler, w.listForwarders()...).running; w.isInjectingFaults && p != nil && p.state != nil {
		w.startFeedRead(c, p, drawElement(w.scheduler, 1, 2, 100), drawElement(w.scheduler, 0, protocol.FeedSkipsConfirmation, protocol.FeedIsMemoryOnly))
	}
}

func (w *world) wakeConsumers(p *nodeProcess, shard protocol.ShardID) {
	if c := w.getConsumer(shard); c.watched == p {
		w.countEvent("change notice")
		c.watched = nil
		w.scheduleEvent(w.drawSkewedDuration(50*time.Millisecond), nil, func() { w.continueConsumer(c) })
	}
}

func (w *world) startFeedRead(c *consumer, p *nodeProcess, limit int, flags protocol.FeedFlags) *feedRead {
	c.pending, c.watched = &feedRead{consumer: c, startSeqNo: w.checker.getStartSeqNo(c.shard), startEpoch: w.checker.getEpoch(p, c.shard)}, p
	started, read := c.pending, &protocol.Read{Kind: protocol.ReadChanges, Cursor: feed.BuildReadCursor(&c.cursor), Limit: uint32(limit), FeedFlags: protocol.FeedRequestsNotice}
	read.FeedFlags |= protocol.FeedReportsProgress | protocol.FeedComparesTermID | flags
	if read.FeedFlags&protocol.FeedSkipsConfirmation != 0 {
		started.startSeqNo = 0
	}
	p.submitRequest(&dataplane.Request{Parts: []protocol.Request{{Shard: c.shard, Read: read}}, Timeout: probeTimeout, Owner: started})
	return started
}

func (w *world) completeFeedRead(completed *feedRead, result protocol.ReadResult) {
	c, history := completed.consumer, w.checker.getHistory(completed.shard)
	if completed.result = &result; c.pending != completed {
		return
	}
	w.writeTrace("consumer of shard %d at %+v gets %s, %d changes, %+v", c.shard, c.cursor, outcomeNames[result.Outcome], len(result.Documents), result.Cursor)
	w.countEvent("feed " + outcomeNames[result.Outcome])
	previous, hasAdvanced, isChecked := c.cursor, true, w.checker.isRequestChecked(c.shard, completed.startEpoch)
	switch result.Outcome {
	case protocol.OutcomeOK:
		w.checker.checkRestoredService(c.shard, "a feed read")
		if c.epoch = -1; isChecked {
			c.epoch = completed.startEpoch
			c.checkPage(history, &result, completed.startSeqNo)
		}
		c.storePage(&result)
		hasAdvanced = c.cursor != previous
		if isChecked && !c.isRewound {
			c.checkCompleteness(history)
		}
	case protocol.OutcomeCursorExpired, protocol.OutcomeHistoryChanged:
		isJustified := result.Outcome == protocol.OutcomeCursorExpired && history.getRemovalHorizon() > max(c.cursor.AfterSeqNo, c.firstSeqNo)
		if !isJustified && isChecked && c.epoch == completed.startEpoch && !c.isRewound && (result.Outcome != protocol.OutcomeHistoryChanged || w.recoveryCount == 0) {
			reportViolation("P3", "feed: cursor %+v of shard %d is refused with %s", c.cursor, c.shard, outcomeNames[result.Outcome])
		}
		c.resumeAfterRefusal(&result)
	default:
		hasAdvanced = false
	}
	if hasAdvanced && w.isInjectingFaults && w.drawBool(0.9) {
		c.watched = nil
		w.scheduleEvent(w.drawSkewedDuration(100*time.Millisecond), nil, func() { w.continueConsumer(c) })
	}
}

// resumeAfterRefusal undoes the changes that a shard has lost, if it tells which those are. A key whose earlier
// version the consumer has overwritten would have to be fetched, so the consumer starts again instead.
func (c *consumer) resumeAfterRefusal(result *protocol.ReadResult) {
	rewound, survivingSeqNo := feed.RewindCursor(&c.cursor, feed.NewLoss(&c.cursor, result, 0))
	if survivingSeqNo == 0 || c.firstSeqNo > survivingSeqNo ||
		slices.ContainsFunc(c.documents[:], func(document protocol.Document) bool { return document.SeqNo > survivingSeqNo }) {
		*c = consumer{shard: c.shard}
		return
	}
	c.cursor, c.isRewound = rewound, true
}

// checkPage verifies that a page has committed entries, each newer than the consumer's version of its key.
func (c *consumer) checkPage(history *shardHistory, page *protocol.ReadResult, startSeqNo uint64) {
	next, documents := page.Cursor, c.documents
	if position := max(next.AfterSeqNo, next.ThroughSeqNo); position > uint64(len(history.committed)) || position > 0 && history.committed[position-1].ContinuesGroup {
		reportViolation("P3", "feed: cursor %+v is beyond the committed entries or inside an atomic group", next)
	}
	if next.IsCaughtUp && next.AfterSeqNo < startSeqNo {
		reportViolation("P3", "feed: cursor %+v is caught up, but seq_no=%d was committed before the read", next, startSeqNo)
	}
	for _, received := range documents {
		if received.IsStored() && (received.SeqNo > uint64(len(history.committed)) || !areDocumentsEqual(&received, new(history.committed[received.SeqNo-1].ToDocument()))) {
			reportViolation("P3", "feed: cursor %+v is accepted, although the shard has lost key %s at %s", c.cursor, received.Key.GetID(), received.Position)
		}
	}
	for _, change := range page.Documents {
		previous := &documents[getKeyIndex(change.Key)]
		if change.SeqNo <= previous.SeqNo && !c.isRewound || change.SeqNo > uint64(len(history.committed)) || !areDocumentsEqual(&change, new(history.committed[change.SeqNo-1].ToDocument())) {
			reportViolation("P3", "feed: key %s is returned at %s after %s, or that entry is not committed", change.Key.GetID(), change.Position, previous.Position)
		}
		*previous = change
	}
}

func (c *consumer) storePage(page *protocol.ReadResult) {
	feed.AdvanceCursor(&c.cursor, page)
	if c.firstSeqNo == 0 {
		c.firstSeqNo = max(c.cursor.AfterSeqNo, c.cursor.ThroughSeqNo)
	}
	for _, change := range page.Documents {
		c.documents[getKeyIndex(change.Key)] = change
	}
}

// checkCompleteness verifies that the consumer has each key's latest write if its cursor has passed that,
// unless the write was removed before the consumer's first window had reached it.
func (c *consumer) checkCompleteness(history *shardHistory) {
	for index, versions := range history.versions {
		for _, latest := range slices.Backward(versions) {
			if isExpiryMarker(&latest) {
				continue
			}
			isExempt := !c.documents[index].IsStored() && latest.SeqNo <= min(c.firstSeqNo, history.getRemovalHorizon())
			if latest.SeqNo <= c.cursor.AfterSeqNo && c.documents[index].SeqNo != latest.SeqNo && !isExempt {
				reportViolation("P3", "feed: cursor %+v has passed key %s at %s without returning it", c.cursor, latest.Key.GetID(), latest.Position)
			}
			break
		}
	}
}

// getRemovalHorizon returns the highest seq_no that a committed purge or expiry covers.
func (h *shardHistory) getRemovalHorizon() uint64 {
	horizon := h.purgedThrough
	for i := range h.committed {
		if h.committed[i].Operation == protocol.OperationExpirePartitions {
			horizon = max(horizon, h.committed[i].TargetSeqNo)
		}
	}
	return horizon
}

// checkConsumers verifies that each consumer catches up to exactly its shard's contents, also after data
// loss. The feed does not report expiry.
func (w *world) checkConsumers() {
	for _, c := range w.consumers {
		if w.checker.state.GetShard(c.shard) == nil {
			continue
		}
		w.runUntil(serviceTimeout, func() string {
			read := w.startFeedRead(c, drawElement(w.scheduler, w.listForwarders()...).running, 100, 0)
			w.runUntil(2*probeTimeout, func() string { return describeIf(read.result == nil, "a feed read has outlived its deadline") })
			return describeIf(read.result.Outcome != protocol.OutcomeOK || !c.cursor.IsCaughtUp, "a consumer is not caught up")
		})
		// During a handoff the recorded primary can be behind the successor that answered.
		var engine *engineState
		w.runUntil(serviceTimeout, func() string {
			primary := w.checker.state.GetShard(c.shard).GetPrimary()
			engine = &w.nodesByID[primary.NodeId].disk.findCopy(primary.Id).engine
			return describeIf(engine.applied.SeqNo < c.cursor.AfterSeqNo, "the primary has not applied what a consumer has read")
		})
		for i, consumed := range c.documents {
			isRemoved := !engine.documents[i].IsStored() && !engine.summary.IsVisible(consumed.SeqNo, consumed.IsLive)
			if engine.documents[i].SeqNo <= c.cursor.AfterSeqNo && !isRemoved && !areDocumentsEqual(&consumed, &engine.documents[i]) {
				reportViolation("P3", "feed: the consumer of shard %d ends with %+v, and the primary with %+v", c.shard, consumed, engine.documents[i])
			}
		}
	}
}
