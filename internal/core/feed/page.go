// Package feed builds the pages of the change feed, of a scroll and of an export from one copy's committed data.
//
// A feed cursor that the log still covers advances through the log, one entry at a time. Any other opens a
// window, from the cursor to the engine's position, and returns in key order the records that were last
// written inside it. A key that is written again meanwhile leaves the window, and appears after it. So a
// consumer gets each key's versions in order, each at most once, and always the latest.
package feed

import (
	"cmp"
	"math"

	"syncset/internal/core/partition"
	"syncset/internal/core/protocol"
)

// LogReader returns consecutive entries from fromSeqNo on, or none if the log lacks that entry. They must
// not end inside an atomic group.
type LogReader func(fromSeqNo uint64) []protocol.Entry

// Scanner visits, in key order from behind afterKey, the records whose seq_no is above afterSeqNo and at
// most throughSeqNo, until visit returns false. It returns the summary of the position that it read.
type Scanner func(afterSeqNo, throughSeqNo uint64, afterKey protocol.Key, visit func(*protocol.Document) bool) (partition.Summary, error)

// IsExpired reports whether a purge or an expiry has removed a record that cursor has not returned. A new
// consumer ignores the removals inside its first window, because it has no earlier version of those keys.
func IsExpired(cursor *protocol.Cursor, summary *partition.Summary) bool {
	return summary.RemovedSeqNo > getHarmlessSeqNo(cursor)
}

// getHarmlessSeqNo returns the seq_no through which records can be removed without expiring cursor.
func getHarmlessSeqNo(cursor *protocol.Cursor) uint64 {
	return max(cmp.Or(cursor.AfterSeqNo, cursor.ThroughSeqNo, math.MaxUint64), cursor.IgnoredSeqNo)
}

// NewProgress describes a copy that has applied the no-op of its primary, for a read with flags.
func NewProgress(summary *partition.Summary, flags protocol.FeedFlags) *protocol.FeedProgress {
	progress := &protocol.FeedProgress{
		Term: summary.Applied.Term, LastSeqNo: summary.Applied.SeqNo,
		DocumentCount: summary.DocumentCount, RemovedSeqNo: summary.RemovedSeqNo, PurgeHorizon: summary.PurgeHorizon,
	}
	if flags&protocol.FeedComparesTermID != 0 {
		progress.TermFingerprint = summary.GetLineage().GetLastTerm().ID.GetFingerprint()
	}
	return progress
}

// FollowsLog reports whether the page after cursor can be in the order of the log. It cannot before IgnoredSeqNo: the log
// could return a write and then be trimmed, and the following window would lack the purged tombstone of that key.
func FollowsLog(cursor *protocol.Cursor) bool {
	return cursor.AfterSeqNo != 0 && cursor.ThroughSeqNo == 0 && cursor.IgnoredSeqNo <= cursor.AfterSeqNo
}

// page collects documents up to a read's limits.
type page struct {
	read      *protocol.Read
	documents []protocol.Document
	size      int
}

// addDocument reports whether the page is still within its limits.
func (p *page) addDocument(document protocol.Document) bool {
	p.documents, p.size = append(p.documents, document), p.size+document.GetResultSize()
	return len(p.documents) <= int(p.read.Limit) && p.size <= int(cmp.Or(p.read.MaxSize, protocol.MaxReadResultSize))
}

// releaseDocuments drops the documents after the first documentCount, which a result would keep in memory outside any budget.
func (p *page) releaseDocuments(documentCount int) {
	clear(p.documents[documentCount:])
}

func (p *page) buildResult(documentCount int, next protocol.Cursor) protocol.ReadResult {
	p.releaseDocuments(documentCount)
	return protocol.ReadResult{Outcome: protocol.OutcomeOK, Documents: p.documents[:documentCount], Cursor: &next}
}

// ReadLog returns the page of a ReadChanges from the log, which is committed through lastSeqNo. It exceeds
// the read's limits only to complete its first atomic group. isFound is false if the log lacks the first entry.
func ReadLog(read *protocol.Read, lastSeqNo uint64, readEntries LogReader) (result protocol.ReadResult, isFound bool) {
	p, next, documentCount := page{read: read}, *read.Cursor, 0
	var entries []protocol.Entry
	for seqNo := next.AfterSeqNo + 1; seqNo <= lastSeqNo; seqNo++ {
		if len(entries) == 0 {
			entries = readEntries(seqNo)
		}
		if len(entries) == 0 {
			break
		}
		entry := &entries[0]
		if entry.Operation.HasKey() && !p.addDocument(entry.ToDocument()) && documentCount > 0 {
			break
		}
		if !entry.ContinuesGroup {
			next.AfterSeqNo, documentCount = seqNo, len(p.documents)
		}
		entries = entries[1:]
	}
	next.IsCaughtUp = next.AfterSeqNo == lastSeqNo
	return p.buildResult(documentCount, next), next.IsCaughtUp || next.AfterSeqNo > read.Cursor.AfterSeqNo
}

// ScanWindow returns the page of a ReadChanges in key order. An atomic group has one routing value, so the
// page ends between two routing values unless its first one fills it. copyDocument detaches a visited document.
func ScanWindow(read *protocol.Read, scan Scanner, copyDocument func(*protocol.Document) protocol.Document) (protocol.ReadResult, error) {
	p, next, isComplete := page{read: read}, *read.Cursor, true
	summary, err := scan(next.AfterSeqNo, cmp.Or(next.ThroughSeqNo, math.MaxUint64), next.AfterKey, func(document *protocol.Document) bool {
		isComplete = p.addDocument(copyDocument(document)) || len(p.documents) == 1
		return isComplete
	})
	if err != nil {
		return protocol.ReadResult{}, err
	}
	result := protocol.ReadResult{Outcome: protocol.OutcomeCursorExpired}
	next.ThroughSeqNo = cmp.Or(next.ThroughSeqNo, summary.Applied.SeqNo)
	switch {
	case IsExpired(read.Cursor, &summary):
	case isComplete:
		next = protocol.Cursor{HistoryID: next.HistoryID, AfterSeqNo: next.ThroughSeqNo, IsCaughtUp: next.ThroughSeqNo == summary.Applied.SeqNo}
		result = p.buildResult(len(p.documents), next)
	default:
		documentCount := cmp.Or(FindLastRoutingStart(p.documents), len(p.documents)-1)
		next.AfterKey, next.IsCaughtUp = p.documents[documentCount-1].Key, false
		result = p.buildResult(documentCount, next)
	}
	if read.FeedFlags&protocol.FeedReportsProgress != 0 {
		result.Progress = NewProgress(&summary, read.FeedFlags)
	}
	return result, nil
}

// FindLastRoutingStart returns the index of the first document with the last one's routing value. documents
// must be in key order.
func FindLastRoutingStart(documents []protocol.Document) int {
	lastIndex := len(documents) - 1
	for index := lastIndex; index > 0; index-- {
		if documents[index-1].Key.GetRoutingPrefix() != documents[lastIndex].Key.GetRoutingPrefix() {
			return index
		}
	}
	return 0
}

// ScanLiveDocuments returns the page of a ReadExport: a window that has all seq_nos and no tombstones.
func ScanLiveDocuments(read *protocol.Read, scan Scanner, copyDocument func(*protocol.Document) protocol.Document) (protocol.ReadResult, error) {
	p, result := page{read: read}, protocol.ReadResult{Outcome: protocol.OutcomeOK}
	_, err := scan(0, math.MaxUint64, protocol.Key(read.After), func(document *protocol.Document) bool {
		if read.OmitsSource {
			document.Source = nil
		}
		hasSpace := !document.IsLive || p.addDocument(copyDocument(document)) || len(p.documents) == 1 && read.Limit > 0
		if hasSpace {
			result.Documents = p.documents
		} else if read.MaxSize != 0 {
			result.Cursor = &protocol.Cursor{}
		}
		return hasSpace
	})
	p.releaseDocuments(len(result.Documents))
	return result, err
}
