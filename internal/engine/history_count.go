package engine

import (
	"cmp"
	"slices"
	"sort"
	"sync/atomic"

	"syncset/internal/core/partition"
	"syncset/internal/core/protocol"
)

// historyCounts has the number of documents of a copy's long histories, by routing prefix. One scan
// counts a history, and Apply then keeps the count exact. The copy's mutex guards it.
type historyCounts struct {
	byPrefix map[protocol.Key]*historyCount
}

// historyCount counts the live documents that were written with one explicit routing value.
type historyCount struct {
	// spans are in seq_no order. They omit the document whose id equals the routing value.
	spans []countedSpan
	// ownSeqNo is that of the omitted document, or zero if it does not count. It alone can be written without routing,
	// and the entry that replaces it does not tell whether it was.
	ownSeqNo uint64
	// Until the scan has ended, changes collects what Apply does after its view.
	isScanned bool
	changes   []historyChange
	// wasRead spares the count one eviction.
	wasRead atomic.Bool
}

// countedSpan has documents that expire together: no partition and no time mark ends between them.
type countedSpan struct{ firstSeqNo, lastSeqNo, documentCount uint64 }

// historyChange is the effect of one entry. A seq_no is zero if no document is added or removed.
type historyChange struct {
	addedSeqNo, removedSeqNo uint64
	isOwn                    bool
}

// findSpanIndex numbers the ranges of seq_no between the possible expiry horizons, in ascending order.
func findSpanIndex(summary *partition.Summary, seqNo uint64) int {
	if seqNo <= summary.ExpiryHorizon {
		return 0
	}
	return 1 + summary.Timeline.CountMarksThrough(seqNo-1) + sort.Search(len(summary.Closed), func(index int) bool { return summary.Closed[index].CloseSeqNo >= seqNo })
}

func getMaxSpanCount(summary *partition.Summary) int {
	return 2 + len(summary.Timeline.ListMarks()) + len(summary.Closed)
}

// getCount requires the copy's mutex for reading.
func (h *historyCounts) getCount(prefix protocol.Key, expiryHorizon uint64) (documentCount uint64, isKnown bool) {
	count := h.byPrefix[prefix]
	if count == nil || !count.isScanned {
		return 0, false
	}
	if count.ownSeqNo > expiryHorizon {
		documentCount++
	}
	for _, span := range count.spans {
		if span.firstSeqNo > expiryHorizon {
			documentCount += span.documentCount
		} else if span.lastSeqNo > expiryHorizon {
			return 0, false
		}
	}
	count.wasRead.Store(true)
	return documentCount, true
}

func (h *historyCounts) isScanning(prefix protocol.Key) bool {
	count := h.byPrefix[prefix]
	return count != nil && !count.isScanned
}

// startScan returns the count that finishScan completes, or nil if another scan is counting. At most maxCount counts are kept.
func (h *historyCounts) startScan(prefix protocol.Key, maxCount int) *historyCount {
	if h.isScanning(prefix) {
		return nil
	} else if h.byPrefix == nil {
		h.byPrefix = map[protocol.Key]*historyCount{}
	}
	for len(h.byPrefix) >= maxCount {
		for evicted, count := range h.byPrefix {
			if len(h.byPrefix) < maxCount {
				break
			} else if !count.wasRead.Swap(false) {
				delete(h.byPrefix, evicted)
			}
		}
	}
	h.byPrefix[prefix] = &historyCount{}
	return h.byPrefix[prefix]
}

// finishScan adds the entries that were applied during the scan. If tally is nil, the scan has failed.
func (h *historyCounts) finishScan(prefix protocol.Key, count *historyCount, tally *historyTally, summary *partition.Summary) {
	if h.byPrefix[prefix] != count {
		return
	}
	isExact := tally != nil && !tally.hasUnroutedDocument
	if isExact {
		count.ownSeqNo, count.isScanned = tally.ownSeqNo, true
		count.spans = slices.Clone(slices.DeleteFunc(tally.spans, func(span countedSpan) bool { return span.documentCount == 0 }))
	}
	for _, change := range count.changes {
		isExact = isExact && count.applyChange(change, summary)
	}
	if count.changes = nil; !isExact {
		delete(h.byPrefix, prefix)
	}
}

// applyEntry follows summary.ApplyEntry for an entry with a key. hadMarks tells whether the timeline had a mark before.
func (h *historyCounts) applyEntry(entry *protocol.Entry, summary *partition.Summary, hadMarks bool) {
	if len(h.byPrefix) == 0 {
		return
	}
	prefix := entry.Key.GetRoutingPrefix()
	count := h.byPrefix[prefix]
	if count == nil {
		return
	}
	change := historyChange{isOwn: entry.Key.GetID() == entry.Key.GetRouting()}
	isExact := change.isOwn || entry.HasRouting || entry.Operation.IsDeletion()
	if !entry.Operation.IsDeletion() && entry.HasRouting {
		change.addedSeqNo = entry.SeqNo
	}
	if entry.Operation == protocol.OperationReplace || entry.Operation == protocol.OperationDelete {
		// Without marks, the open partition is the last span.
		change.removedSeqNo, isExact = cmp.Or(entry.TargetSeqNo, entry.SeqNo), isExact && (entry.TargetSeqNo != 0 || !hadMarks)
	}
	if !count.isScanned {
		count.changes = append(count.changes, change)
	}
	if !isExact || count.isScanned && !count.applyChange(change, summary) {
		delete(h.byPrefix, prefix)
	}
}

// applyChange returns false if the removed document is in no span.
func (c *historyCount) applyChange(change historyChange, summary *partition.Summary) (isExact bool) {
	if change.isOwn {
		c.ownSeqNo = change.addedSeqNo
		return true
	}
	if change.removedSeqNo > summary.ExpiryHorizon {
		index := sort.Search(len(c.spans), func(index int) bool { return c.spans[index].firstSeqNo > change.removedSeqNo }) - 1
		if index < 0 || c.spans[index].documentCount == 0 {
			return false
		}
		c.spans[index].documentCount--
	}
	if change.addedSeqNo != 0 {
		c.spans = appendSpan(c.spans, countedSpan{firstSeqNo: change.addedSeqNo, lastSeqNo: change.addedSeqNo, documentCount: 1}, summary)
	}
	if len(c.spans) > 2*getMaxSpanCount(summary) { // Marks have been thinned, or have expired.
		spans := c.spans
		c.spans = c.spans[:0]
		for _, span := range spans {
			c.spans = appendSpan(c.spans, span, summary)
		}
	}
	return true
}

// appendSpan merges added into the last span if they expire together.
func appendSpan(spans []countedSpan, added countedSpan, summary *partition.Summary) []countedSpan {
	last := len(spans) - 1
	if last < 0 || findSpanIndex(summary, spans[last].firstSeqNo) != findSpanIndex(summary, added.lastSeqNo) {
		return append(spans, added)
	}
	spans[last].lastSeqNo, spans[last].documentCount = added.lastSeqNo, spans[last].documentCount+added.documentCount
	return spans
}

// historyTally counts the visible documents of a history in any order.
type historyTally struct {
	summary partition.Summary
	// spans has an element for each result of findSpanIndex.
	spans               []countedSpan
	ownSeqNo            uint64
	hasUnroutedDocument bool
}

func newHistoryTally(summary *partition.Summary) *historyTally {
	return &historyTally{summary: summary.Clone(), spans: make([]countedSpan, getMaxSpanCount(summary))}
}

func (t *historyTally) addDocument(document *protocol.Document) {
	switch isOwn := document.Key.GetID() == document.Key.GetRouting(); {
	case !document.IsLive:
	case !document.HasRouting:
		t.hasUnroutedDocument = t.hasUnroutedDocument || !isOwn
	case isOwn:
		t.ownSeqNo = document.SeqNo
	default:
		span := &t.spans[findSpanIndex(&t.summary, document.SeqNo)]
		span.firstSeqNo, span.lastSeqNo = min(cmp.Or(span.firstSeqNo, document.SeqNo), document.SeqNo), max(span.lastSeqNo, document.SeqNo)
		span.documentCount++
	}
}
