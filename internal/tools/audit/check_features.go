package audit

import (
	"cmp"
	"maps"
	"net/http"
	"slices"
	"strings"
)

// atomicGroups has the items of each group, by the value of each item.
type atomicGroups map[int64][]*operation

// findMissingItem returns an item that getDocument lacks although document is of the same group, or nil. All items that
// replace a document have external versions, so a conflict or a later write leaves a version that is at least as high.
func (groups atomicGroups) findMissingItem(document hit, getDocument func(item *operation) (version int64, isCovered bool)) *operation {
	for _, item := range groups[document.Value] {
		if version, isCovered := getDocument(item); isCovered && version < max(1, item.ExternalVersion) {
			return item
		}
	}
	return nil
}

// checkGroups checks that no history, _mget, restored index or result of a group shows a part of a group.
func (r *report) checkGroups(operations []*operation) atomicGroups {
	requests, groups := map[int64][]*operation{}, atomicGroups{}
	for _, o := range operations {
		if o.Via == viaGroup {
			requests[o.Batch] = append(requests[o.Batch], o)
		}
	}
	for _, items := range requests {
		if items[0].isWrite() {
			isPartial := slices.ContainsFunc(items, (*operation).isAcknowledged) && slices.ContainsFunc(items, (*operation).isRefused)
			r.expectTrue(checkAtomicGroups, !isPartial, "%v", items)
			for _, item := range items {
				groups[item.Written] = items
			}
		}
	}
	checkResponse := func(source *operation, documents []hit, coversAllKeys bool) {
		versions := map[documentKey]int64{}
		for _, document := range documents {
			versions[document.documentKey] = document.Version
		}
		for _, document := range documents {
			if groups[document.Value] != nil {
				missing := groups.findMissingItem(document, func(item *operation) (int64, bool) {
					version, ok := versions[item.documentKey]
					return version, ok || coversAllKeys
				})
				r.expectTrue(checkAtomicGroups, missing == nil, "the %s at %d has %+v without %v", source.Kind, source.Call, document, missing)
			}
		}
	}
	for _, o := range operations {
		if o.isSuccessful() && (o.Kind == kindHistory && o.Via != viaPages || o.Via == viaRestore) {
			checkResponse(o, o.Hits, true)
		}
	}
	for _, items := range requests {
		var documents []hit
		for _, o := range items {
			if o.Kind == kindGet && o.isAnswered() {
				documents = append(documents, hit{o.documentKey, o.revision})
			}
		}
		checkResponse(items[0], documents, false)
	}
	return groups
}

// checkFeeds checks each consumer's pages. It returns the documents of the consumers that caught up at the end, as exports.
func (r *report) checkFeeds(operations []*operation, groups atomicGroups) (exports []*operation) {
	pagesByConsumer, acknowledgedByIndex := map[int64][]*operation{}, map[string][]*operation{}
	deletesByKey, writeCountsByRouting := map[documentKey][]*operation{}, map[string]int{}
	isRecovered := false
	for _, o := range operations {
		isRecovered = isRecovered || o.Kind == kindFault && o.ID == FaultRecoverCluster
		switch {
		case o.Kind == kindChanges && o.isSuccessful():
			pagesByConsumer[o.Batch] = append(pagesByConsumer[o.Batch], o)
		case o.Kind == kindChanges && o.Status == http.StatusGone:
			r.expectTrue(checkFeedCauses, isRecovered && o.ErrorType == causeRestored ||
				o.isOnExpiringIndex() && o.ErrorType == causeExpired, "%v", o)
			pagesByConsumer[o.Batch] = append(pagesByConsumer[o.Batch], o)
		case o.Kind == kindChanges:
			r.expectTrue(checkStatuses, o.isRefused() || o.Status == statusNoResponse, "%v", o)
		case o.isWrite() && !o.isRefused():
			writeCountsByRouting[o.Routing]++
			if o.Kind == kindDelete {
				deletesByKey[o.documentKey] = append(deletesByKey[o.documentKey], o)
			}
			if o.isAcknowledged() && o.Kind != kindAppend {
				acknowledgedByIndex[o.Index] = append(acknowledgedByIndex[o.Index], o)
			}
		}
	}
	for _, writes := range acknowledgedByIndex {
		slices.SortFunc(writes, func(a, b *operation) int { return cmp.Compare(a.Return, b.Return) })
	}
	for _, pages := range pagesByConsumer {
		latest, writes := map[documentKey]hit{}, acknowledgedByIndex[pages[0].Index]
		// firstPage and previousChanges start again at a resume_cursor, which can repeat changes.
		var firstPage *operation
		previousChanges, skippedSeqNos, isFromNow := map[documentKey]hit{}, map[documentKey]int64{}, pages[0].Via == viaNow
		if isFromNow {
			for _, o := range writes {
				if o.Return < pages[0].Call {
					skippedSeqNos[o.documentKey] = max(skippedSeqNos[o.documentKey], o.SeqNo)
				}
			}
			writes = slices.DeleteFunc(slices.Clone(writes), func(o *operation) bool { return o.Call <= pages[0].Return })
		}
		for _, page := range pages {
			if page.Status == http.StatusGone {
				firstPage, previousChanges, skippedSeqNos = nil, map[documentKey]hit{}, nil
				continue
			}
			firstPage = cmp.Or(firstPage, page)
			for _, change := range page.Hits {
				previous, ok := previousChanges[change.documentKey]
				r.expectTrue(checkFeedOrder, !ok || previous.SeqNo < change.SeqNo, "the page at %d has %+v after %+v", page.Call, change, previous)
				previousChanges[change.documentKey] = change
				if change.SeqNo >= latest[change.documentKey].SeqNo {
					latest[change.documentKey] = change
				}
				if seqNo, isSkipped := skippedSeqNos[change.documentKey]; isFromNow {
					r.expectTrue(checkFeedStart, !isSkipped || change.SeqNo > seqNo, "the page at %d has %+v, from before %d", page.Call, change, pages[0].Call)
				}
				if change.IsDeleted {
					r.expectTrue(checkNotApplied, slices.ContainsFunc(deletesByKey[change.documentKey], func(o *operation) bool {
						if !o.isAnswered() {
							return o.Call <= page.Return && (o.VersionType == "" || o.ExternalVersion == change.Version)
						}
						return o.Call <= page.Return && o.isAcknowledged() && o.SeqNo == change.SeqNo && o.Version == change.Version
					}), "the page at %d has %+v, which no client deleted", page.Call, change)
				}
			}
			for _, change := range page.Hits {
				// A page can end inside a routing value that exceeds it, and omit a state that a later write replaced.
				if groups[change.Value] != nil && writeCountsByRouting[change.Routing] <= page.Total {
					missing := groups.findMissingItem(change, func(item *operation) (int64, bool) {
						return latest[item.documentKey].Version, item.Kind == kindCreate
					})
					r.expectTrue(checkAtomicGroups, missing == nil, "the page at %d has %+v without %v", page.Call, change, missing)
				}
				if strings.HasPrefix(change.ID, pairPrefix) && writeCountsByRouting[change.Routing] <= page.Total {
					for _, suffix := range pairSuffixes {
						key := documentKey{change.Index, change.Routing, change.ID[:strings.LastIndex(change.ID, "-")] + suffix}
						r.expectTrue(checkAtomicGroups, latest[key].Version >= change.Version, "the page at %d has %+v without %v", page.Call, change, key)
					}
				}
			}
			for ; page.IsCaughtUp && len(writes) > 0 && writes[0].Return < page.Call; writes = writes[1:] {
				change, ok := latest[writes[0].documentKey]
				// A new consumer is not told about the expiry of documents that are older than its first page.
				isExempt := page.isOnExpiringIndex() && writes[0].Call <= firstPage.Return && writes[0].Call+shortRetention.Microseconds() <= page.Return
				r.expectTrue(checkFeedComplete, isExempt || ok && change.SeqNo >= writes[0].SeqNo, "consumer %d is caught up at %d without %v", page.Batch, page.Call, writes[0])
			}
		}
		if export := *pages[len(pages)-1]; export.IsFinal && !export.isOnExpiringIndex() && !isFromNow {
			export.Kind, export.Via, export.IsFinal, export.Hits = kindExport, kindChanges, false, slices.Collect(maps.Values(latest))
			exports = append(exports, &export)
		}
	}
	return exports
}

// checkRestoreReads compares each answer that an index gave from the start of its restore with its final documents.
func (r *report) checkRestoreReads(operations []*operation) {
	exportsByBatch := map[int64]*operation{}
	for _, o := range operations {
		if o.Via == viaRestore {
			exportsByBatch[o.Batch] = o
		}
	}
	getVersions := func(documents []hit, read *operation) map[documentKey][2]int64 {
		versions := map[documentKey][2]int64{}
		for _, document := range documents {
			if !document.IsDeleted && (read.ID == "" || read.ID == document.ID) && (read.Routing == "" || read.Routing == document.Routing) {
				versions[documentKey{Routing: document.Routing, ID: document.ID}] = [2]int64{document.Version, document.getLastWritten()}
			}
		}
		return versions
	}
	for _, o := range operations {
		export := exportsByBatch[o.Batch]
		if o.Kind != kindRestoreRead || export == nil {
			continue
		}
		isCorrect := o.isRefused() || o.Status == statusNoResponse
		if o.isSuccessful() && o.Via == viaCount {
			isCorrect = o.Total == export.Total
		} else if o.isAnswered() && o.ErrorType == "" {
			isCorrect = maps.Equal(getVersions(o.Hits, o), getVersions(export.Hits, o))
		}
		r.expectTrue(checkRestoreReads, isCorrect, "%.600s, but the restored index has %d documents", o, export.Total)
	}
}

// findOverdueKeys returns the keys of the expiring index whose last write returned a retention before the final reads began.
func findOverdueKeys(operations []*operation) map[documentKey]bool {
	var loadEnd int64
	lastReturns, isOverdue := map[documentKey]int64{}, map[documentKey]bool{}
	for _, o := range operations {
		if o.isWrite() {
			loadEnd = max(loadEnd, o.Return)
			lastReturns[o.documentKey] = max(lastReturns[o.documentKey], o.Return)
		}
	}
	for key, lastReturn := range lastReturns {
		if key.isOnExpiringIndex() && lastReturn+shortRetention.Microseconds() < loadEnd {
			isOverdue[key] = true
		}
	}
	return isOverdue
}

// checkExpiryCompletes checks that a final read finds each overdue key absent. The final reads wait for that.
func (r *report) checkExpiryCompletes(operations []*operation) {
	isOverdue, isAbsent := findOverdueKeys(operations), map[documentKey]bool{}
	for _, o := range operations {
		if o.IsFinal && o.Status == http.StatusNotFound {
			isAbsent[o.documentKey] = true
		}
	}
	for key := range isOverdue {
		r.expectTrue(checkExpiry, isAbsent[key], "%v has not expired", key)
	}
}

// isForbidden reports whether o is a scanner's request that the role create does not allow.
func (o *operation) isForbidden() bool {
	return o.IsScanner && o.Kind != kindCreate && (o.Kind != kindIndex || o.VersionType == "" || !strings.HasPrefix(o.ID, statePrefix))
}
