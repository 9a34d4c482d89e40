package audit

import (
	"cmp"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
)

// CheckFile checks the record at path, and prints one line for each check. It returns the number of cases of each check.
func CheckFile(path string, output io.Writer) (caseCounts map[string]int, err error) {
	operations, err := readRecord(path)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	fmt.Fprintf(output, "%s: %s\n", path, summarizeRecord(operations))
	result := checkRecord(operations)
	if violationCount := result.printTo(output); violationCount > 0 {
		err = fmt.Errorf("%s has %d violations", path, violationCount)
	}
	return result.caseCounts, err
}

// checkRecord checks operations against every promise.
func checkRecord(operations []*operation) *report {
	r := &report{caseCounts: map[string]int{}, violations: map[string][]string{}}
	operations = r.checkAliases(operations)
	writesByValue := map[int64]*operation{}
	for _, o := range operations {
		if o.isWrite() {
			writesByValue[o.Written] = o
		}
	}
	r.checkResponses(operations)
	applied := r.checkValues(operations, writesByValue)
	r.checkWriteOrder(operations, applied)
	r.checkHistories(operations)
	r.checkExports(operations)
	r.checkRestoreReads(operations)
	r.checkTemplate(operations)
	r.checkIntervals(operations)
	r.checkRolloverHistories(operations)
	r.checkExpiryCompletes(operations)
	feedExports := r.checkFeeds(operations, r.checkGroups(operations))
	r.checkKeys(groupByKey(slices.Concat(operations, feedExports, r.checkQueries(operations)), writesByValue))
	return r
}

func hasDocumentedStatus(o *operation) bool {
	switch o.Status {
	case http.StatusOK, statusNoResponse:
		return true
	case http.StatusCreated, http.StatusConflict:
		return o.isWrite() && !o.RequiresDocument
	case http.StatusNotFound:
		if o.isNoopUpdate() {
			return o.ErrorType == "document_missing_exception"
		}
		return o.isOnLifecycleIndex() || o.Kind == kindGetTemplate || o.ErrorType == "" && (o.Kind == kindGet || o.Kind == kindDelete)
	case http.StatusInternalServerError:
		return (!o.isRead() || o.isNoopUpdate()) && o.ErrorType == unknownErrorType
	}
	return o.isRefused()
}

// checkResponses checks what each response promises by itself.
func (r *report) checkResponses(operations []*operation) {
	isVerified := false
	// One sequential client uses each of these indices, so the record's order is that of real time.
	minimumsByIndex := map[string]int{}
	for _, o := range operations {
		if o.isWrite() || o.isRead() || o.isOnTemplate() || o.Kind == kindDeleteIndex {
			r.expectTrue(checkStatuses, hasDocumentedStatus(o), "%v", o)
		}
		if o.isAcknowledged() {
			r.expectTrue(checkCopyCount, o.CopyCount >= max(2, minimumsByIndex[o.Index]), "%v", o)
		}
		if o.Kind == kindRaiseMinimum {
			minimumsByIndex[o.Index] = o.CopyCount // 0 unless the change was acknowledged
		}
		if o.RefusalStatus != 0 {
			// A request to the control plane can time out before it is evaluated.
			isUnknown := !o.isWrite() && (o.Status == statusNoResponse || o.ErrorType == unknownErrorType)
			r.expectTrue(checkRefusals, o.isRefused() || isUnknown, "%v", o)
		} else if o.IsScanner {
			r.expectTrue(checkScannerRole, o.isForbidden() && o.isRefused() || !o.isForbidden() && o.Status != http.StatusForbidden, "%v", o)
		}
		if o.Kind == kindStaleCursor && o.Status == http.StatusGone {
			r.expectTrue(checkFeedCauses, o.ErrorType == causeRecreated, "%v", o)
		}
		if o.Kind == kindErasure {
			r.expectTrue(checkErasure, o.Total == 0 && o.CopyCount > 0, "%v", o)
		}
		if o.Kind == kindVerify {
			isVerified = o.IsFinal
			r.expectTrue(checkEqualCopies, o.Total == 0 && o.CopyCount > 0, "%v", o)
		}
	}
	r.expectTrue(checkReadBack, isVerified, "the record does not end with a comparison of the copies")
	r.expectTrue(checkReadBack, slices.ContainsFunc(operations, (*operation).isAcknowledged), "the record has no acknowledged write")
}

// checkValues traces every returned document to its write. It returns the position of each write that is known to be applied.
func (r *report) checkValues(operations []*operation, writesByValue map[int64]*operation) map[*operation]hit {
	applied := map[*operation]hit{}
	addPosition := func(write *operation, document hit, source *operation) {
		document.revision = revision{Version: document.Version, SeqNo: document.SeqNo, Term: document.Term}
		if first, ok := applied[write]; ok {
			first.Term, document.Term = cmp.Or(first.Term, document.Term), cmp.Or(document.Term, first.Term) // the feed has no terms
			isSame := first.revision == document.revision && (first.ID == "" || document.ID == "" || first.ID == document.ID)
			r.expectTrue(checkAtMostOnce, isSame, "value %d is at %+v and at %+v in %v", write.Written, first, document, source)
			document.ID = cmp.Or(document.ID, first.ID)
		}
		applied[write] = document
	}
	for _, o := range operations {
		documents := o.Hits
		if o.Kind == kindRestoreRead {
			continue // checkRestoreReads compares these with an export
		} else if o.Kind == kindGet && o.isSuccessful() && o.Via != viaNoopItem {
			documents = []hit{{o.documentKey, o.revision}}
		} else if o.isAcknowledged() {
			addPosition(o, hit{o.documentKey, o.revision}, o)
		}
		for _, document := range documents {
			if document.IsDeleted {
				continue
			}
			write := writesByValue[document.getLastWritten()]
			isPossible := write != nil && (write.isAcknowledged() || !write.isAnswered() && !write.isRefused()) && write.Call <= o.Return &&
				write.documentKey == documentKey{document.Index, document.Routing, write.ID} && (write.ID == "" || write.ID == document.ID)
			r.expectTrue(checkNotApplied, isPossible, "the %s %s at %d returned %+v, the value of %v", o.Kind, o.Via, o.Call, document, write)
			if write != nil && o.Kind != kindExport { // an export has no positions
				addPosition(write, document, o)
			}
			buildContent := buildSource
			if document.Patch != 0 {
				buildContent = buildPadding
			}
			r.expectTrue(checkSourceBytes, document.Checksum == computeChecksum(buildContent(document.Value)), "the %s %s at %d returned %+v", o.Kind, o.Via, o.Call, document)
		}
	}
	return applied
}

// checkWriteOrder compares the log positions of each key's applied writes with their versions and their order in a bulk request.
func (r *report) checkWriteOrder(operations []*operation, applied map[*operation]hit) {
	writesByKey := map[documentKey][]*operation{}
	// A forced write with an unknown outcome and position can lower the version between two others.
	untracedVersionsByKey := map[documentKey][]int64{}
	untracedCountsByKey := map[documentKey]int64{}
	for _, o := range operations {
		if _, ok := applied[o]; ok && !o.isOnLifecycleIndex() {
			writesByKey[getLogicalKey(o)] = append(writesByKey[getLogicalKey(o)], o)
		} else if o.isWrite() && !o.isAnswered() && !o.isRefused() {
			if untracedCountsByKey[o.documentKey]++; o.VersionType == versionTypeForce {
				untracedVersionsByKey[o.documentKey] = append(untracedVersionsByKey[o.documentKey], o.ExternalVersion)
			}
		}
	}
	for _, writes := range writesByKey {
		for i := 1; i < len(writes); i++ {
			if previous, next := writes[i-1], writes[i]; next.Batch != 0 && next.Batch == previous.Batch {
				r.expectTrue(checkBulkOrder, applied[previous].SeqNo < applied[next].SeqNo, "%v was applied after %v", previous, next)
			}
		}
		slices.SortFunc(writes, func(a, b *operation) int { return cmp.Compare(applied[a].SeqNo, applied[b].SeqNo) })
		for i := 1; i < len(writes); i++ {
			previous, next := applied[writes[i-1]], applied[writes[i]]
			lowestVersion := slices.Min(append([]int64{previous.Version}, untracedVersionsByKey[next.documentKey]...))
			// After an expiry, versions start again at 1. Writes with an unknown position can have taken the first ones.
			isRestarted := next.isOnExpiringIndex() && next.Version <= 1+untracedCountsByKey[next.documentKey]
			isNewer := lowestVersion < next.Version || lowestVersion == next.Version && writes[i].VersionType == "external_gte" ||
				writes[i].VersionType == versionTypeForce || isRestarted
			r.expectTrue(checkPositions, isNewer && previous.SeqNo < next.SeqNo && (previous.Term <= next.Term || next.Term == 0), "%+v precedes %+v", previous, next)
		}
	}
}

// checkHistories checks each history's form, and that it lacks no document that precedes one of its hits in the same shard.
func (r *report) checkHistories(operations []*operation) {
	seqNosByRange := map[documentKey]map[int64]bool{}
	for _, o := range operations {
		if o.Kind != kindHistory {
			continue
		}
		for _, document := range o.Hits {
			keyRange := documentKey{Index: document.Index, Routing: document.Routing}
			if seqNosByRange[keyRange] == nil {
				seqNosByRange[keyRange] = map[int64]bool{}
			}
			seqNosByRange[keyRange][document.SeqNo] = true
		}
	}
	for _, o := range operations {
		if o.Kind != kindHistory || !o.isSuccessful() {
			continue
		}
		isWellFormed := o.Total == len(o.Hits) || o.Via == viaPages && o.Total > len(o.Hits)
		returned := map[documentKey][]int64{}
		for i, document := range o.Hits {
			isWellFormed = isWellFormed && document.Routing == o.Routing && (i == 0 || o.Hits[i-1].ID < document.ID ||
				o.Hits[i-1].ID == document.ID && o.Hits[i-1].Index != document.Index)
			keyRange := documentKey{Index: document.Index, Routing: document.Routing}
			returned[keyRange] = append(returned[keyRange], document.SeqNo)
		}
		r.expectTrue(checkHistoryForm, isWellFormed, "%v", o)
		if o.Via == viaPages || strings.HasPrefix(o.Routing, groupPrefix) {
			continue // pages are not one snapshot, and states are replaced
		}
		for keyRange, seqNos := range returned {
			isPrefix, highest := true, slices.Max(seqNos)
			for seqNo := range seqNosByRange[keyRange] {
				isPrefix = isPrefix && (seqNo > highest || slices.Contains(seqNos, seqNo))
			}
			r.expectTrue(checkHistoryPrefix, isPrefix, "%v", o)
		}
	}
}

// checkExports checks that each export has as many hits, and distinct keys, as its index's _count.
func (r *report) checkExports(operations []*operation) {
	for _, o := range operations {
		if o.Kind != kindExport {
			continue
		}
		keys := map[documentKey]bool{}
		for _, document := range o.Hits {
			keys[document.documentKey] = true
		}
		r.expectTrue(checkExportCount, len(keys) == len(o.Hits) && (len(keys) == o.Total || o.Via == viaScroll), "%s has %d hits, %d keys and _count %d", o.Index, len(o.Hits), len(keys), o.Total)
	}
}

// checkTemplate checks the one sequential client of the template. A write with an unknown outcome may apply once, at any later time.
func (r *report) checkTemplate(operations []*operation) {
	var current int64
	isPending := map[int64]bool{}
	for _, o := range operations {
		switch {
		case o.Kind == kindPutTemplate && o.isSuccessful():
			current = o.Written
		case o.Kind == kindPutTemplate && !o.isRefused():
			isPending[o.Written] = true
		case o.Kind == kindGetTemplate && o.isAnswered():
			r.expectTrue(checkControlPlane, o.Value == current || isPending[o.Value], "%v, expected value %d", o, current)
			current, isPending[o.Value] = o.Value, false
		}
	}
}
