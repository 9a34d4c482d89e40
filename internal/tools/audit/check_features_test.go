package audit

import (
	"slices"
	"testing"
)

// buildFeatureRecord returns a correct record with atomic groups, a scanner, a feed, a restore, expiry and an erasure.
func buildFeatureRecord() *namedRecord {
	r := &namedRecord{byName: map[string]*operation{}}
	const routing = groupPrefix + "1"
	getKey := func(id string) documentKey { return documentKey{"groups", routing, id} }
	scan, state, other := hit{getKey("scan"), newRevision(1, 0, 1)}, hit{getKey("state-0"), newRevision(7, 1, 2)}, hit{getKey("state-1"), newRevision(7, 2, 3)}
	trailer := hit{getKey("trailer"), newRevision(1, 3, 4)}
	all := []hit{scan, state, other, trailer}
	// The group has no response, so only the check of groups can tell that a part of it is missing.
	for _, document := range all {
		item := operation{Kind: kindCreate, Via: viaGroup, Batch: 1, IsScanner: true, documentKey: document.documentKey, Written: document.Value}
		if document.Version > 1 {
			item.Kind, item.VersionType, item.ExternalVersion = kindIndex, "external", document.Version
		}
		r.addOperation(document.ID, item)
	}
	r.addOperation("restore", operation{Kind: kindExport, Via: viaRestore, documentKey: documentKey{Index: "groups"}, Status: 200, Hits: all, Total: 4})
	r.addOperation("group page", operation{Kind: kindChanges, Batch: 2, documentKey: documentKey{Index: "groups"}, Status: 200, Hits: all, Total: 10})
	for _, document := range all[1:3] {
		r.addOperation("get "+document.ID, operation{Kind: kindGet, Via: viaGroup, Batch: 3, documentKey: document.documentKey, Status: 200, revision: document.revision})
	}
	r.addOperation("forbidden", operation{Kind: kindDelete, IsScanner: true, documentKey: scan.documentKey, Written: 5, Status: 403})
	for _, name := range []string{"history", "final history"} {
		r.addOperation(name, operation{Kind: kindHistory, documentKey: documentKey{Routing: routing}, IsFinal: true, Status: 200, Hits: all, Total: 4})
	}

	index, key := documentKey{Index: "registers"}, documentKey{Index: "registers", ID: "a"}
	written, tombstone := hit{key, newRevision(1, 0, 6)}, hit{key, revision{Version: 2, SeqNo: 1, IsDeleted: true}}
	r.addOperation("write", operation{Kind: kindIndex, documentKey: key, Written: 6, Status: 201, revision: written.revision})
	r.addOperation("register restore", operation{Kind: kindExport, Via: viaRestore, documentKey: index, Status: 200, Hits: []hit{written}, Total: 1})
	r.addOperation("scroll", operation{Kind: kindExport, Via: viaScroll, documentKey: index, Status: 200, Hits: []hit{written}})
	r.addOperation("page", operation{Kind: kindChanges, Batch: 4, documentKey: index, Status: 200, IsCaughtUp: true, Hits: []hit{written}})
	r.addOperation("delete", operation{Kind: kindDelete, documentKey: key, Written: 7})
	r.addOperation("deleted read", operation{Kind: kindGet, documentKey: key, IsFinal: true, Status: 404})
	r.addOperation("final page", operation{Kind: kindChanges, Batch: 4, documentKey: index, Status: 200, IsCaughtUp: true, IsFinal: true, Hits: []hit{tombstone}})

	key = documentKey{Index: expiringIndexSuffix, ID: "a"}
	r.addOperation("expiring write", operation{Kind: kindIndex, documentKey: key, Written: 8, Status: 201, revision: newRevision(1, 0, 8)})
	r.addOperation("replacement", operation{Kind: kindIndex, documentKey: key, Written: 9, Status: 200, revision: newRevision(2, 1, 9)})
	for range 9 {
		r.addOperation("last read before expiry", operation{Kind: kindGet, documentKey: key, Status: 200, revision: newRevision(2, 1, 9)})
	}
	r.addOperation("expired read", operation{Kind: kindGet, documentKey: key, Status: 404})
	r.addOperation("later read", operation{Kind: kindGet, documentKey: key, IsFinal: true, Status: 404})
	r.addOperation("gone", operation{Kind: kindChanges, documentKey: documentKey{Index: key.Index}, Status: 410, ErrorType: causeExpired})
	r.addOperation("last write", operation{Kind: kindIndex, documentKey: written.documentKey, Written: 10, Status: 503})
	r.addOperation("erasure", operation{Kind: kindErasure, CopyCount: 3})
	r.addOperation("verify", operation{Kind: kindVerify, IsFinal: true, Status: 200, CopyCount: 3})
	return r
}

// removeHit removes the hit at index from the named operation.
func (r *namedRecord) removeHit(name string, index int) {
	o := r.byName[name]
	o.Hits, o.Total = slices.Delete(slices.Clone(o.Hits), index, index+1), o.Total-1
}

func TestAlteredFeatureRecordsFail(t *testing.T) {
	if violations := checkRecord(buildFeatureRecord().operations).violations; len(violations) > 0 {
		t.Fatalf("violations in a correct record: %v", violations)
	}
	repeatHit := func(r *namedRecord, name string) { r.setHits(name, r.byName[name].Hits[0], r.byName[name].Hits[0]) }
	runAlterations(t, buildFeatureRecord, []alteration{
		{"partial group in a history", checkAtomicGroups, func(r *namedRecord) { r.removeHit("history", 1) }},
		{"partial group in an _mget", checkAtomicGroups, func(r *namedRecord) { r.setResult("get state-1", 200, newRevision(6, 0, 0)) }},
		{"partial group in a backup", checkAtomicGroups, func(r *namedRecord) { r.removeHit("restore", 0) }},
		{"partial group in a page", checkAtomicGroups, func(r *namedRecord) { r.removeHit("group page", 3) }},
		{"partly refused group", checkAtomicGroups, func(r *namedRecord) { r.byName["scan"].Status, r.byName["trailer"].Status = 201, 429 }},
		{"scanner deletes", checkScannerRole, func(r *namedRecord) { r.byName["forbidden"].Status = 200 }},
		{"scanner cannot create", checkScannerRole, func(r *namedRecord) { r.byName["scan"].Status = 403 }},
		{"backup without an acknowledged write", checkLinearizable, func(r *namedRecord) { r.removeHit("register restore", 0) }},
		{"wrong count of a restored index", checkExportCount, func(r *namedRecord) { r.byName["register restore"].Total++ }},
		{"scroll without a document", checkLinearizable, func(r *namedRecord) { r.removeHit("scroll", 0) }},
		{"scroll with a duplicate", checkExportCount, func(r *namedRecord) { repeatHit(r, "scroll") }},
		{"repeated change", checkFeedOrder, func(r *namedRecord) { repeatHit(r, "page") }},
		{"caught up without a write", checkFeedComplete, func(r *namedRecord) { r.removeHit("page", 0) }},
		{"feed without an unacknowledged delete", checkLinearizable, func(r *namedRecord) { r.removeHit("final page", 0) }},
		{"refused delete in the feed", checkNotApplied, func(r *namedRecord) { r.byName["delete"].Status = 503 }},
		{"410 without a removal", checkFeedCauses, func(r *namedRecord) { r.byName["gone"].Index = "registers" }},
		{"expiry reported as a purge", checkFeedCauses, func(r *namedRecord) { r.byName["gone"].ErrorType = causePurged }},
		{"expiry reported as a purge in an upgrade", checkFeedCauses, func(r *namedRecord) {
			r.byName["gone"].ErrorType = causePurged
			r.addOperation("finalization", operation{Kind: kindFault, documentKey: documentKey{ID: FaultFinalizeUpgrade}})
		}},
		{"413 of a feed page", checkStatuses, func(r *namedRecord) {
			r.byName["last write"].Written, r.byName["gone"].Status = largeValueOffset, 413
		}},
		{"version repeats without an expiry", checkPositions, func(r *namedRecord) { r.byName["expiring write"].Version = 2 }},
		{"expiry counted from the first write", checkRetention, func(r *namedRecord) { r.setResult("last read before expiry", 404, revision{}) }},
		{"expired document returns", checkRetention, func(r *namedRecord) { r.setResult("later read", 200, newRevision(2, 1, 9)) }},
		{"replaced document returns", checkRetention, func(r *namedRecord) { r.setResult("expired read", 200, newRevision(1, 0, 8)) }},
		{"no expiry", checkExpiry, func(r *namedRecord) {
			r.setResult("expired read", 200, newRevision(2, 1, 9))
			r.setResult("later read", 200, newRevision(2, 1, 9))
		}},
		{"document in a file after _forcemerge", checkErasure, func(r *namedRecord) { r.byName["erasure"].Total = 1 }},
	})
}

// buildVersion3Record returns a correct record with a forced version, refusals, reads during a restore, and a consumer
// that starts now and resumes after a 410.
func buildVersion3Record() *namedRecord {
	r := &namedRecord{byName: map[string]*operation{}}
	index, key := documentKey{Index: "parcels"}, documentKey{Index: "parcels", ID: "a"}
	stored, forced := hit{key, newRevision(9, 0, 1)}, hit{key, newRevision(4, 1, 2)}
	r.addOperation("write", operation{Kind: kindIndex, documentKey: key, Written: 1, VersionType: "external", ExternalVersion: 9, Status: 201, revision: stored.revision})
	page := operation{Kind: kindChanges, Via: viaNow, Batch: 1, documentKey: index, Status: 200, IsCaughtUp: true}
	r.addOperation("first page", page)
	r.addOperation("force", operation{Kind: kindIndex, documentKey: key, Written: 2, VersionType: versionTypeForce, ExternalVersion: 4, Status: 200, revision: forced.revision})
	page.Hits = []hit{forced}
	r.addOperation("page", page)
	r.addOperation("recovery", operation{Kind: kindFault, documentKey: documentKey{ID: FaultRecoverCluster}})
	r.addOperation("gone", operation{Kind: kindChanges, Batch: 1, documentKey: index, Status: 410, ErrorType: causeRestored})
	r.addOperation("resumed page", page)

	r.addOperation("revoked", operation{Kind: kindGet, documentKey: key, RefusalStatus: 401, Status: 401})
	r.addOperation("invalid", operation{Kind: kindIndex, documentKey: key, Written: 3, RefusalStatus: 400, Status: statusNoResponse})
	r.addOperation("protected", operation{Kind: kindDeleteIndex, documentKey: index, RefusalStatus: 400, Status: 400})
	r.addOperation("stale cursor", operation{Kind: kindStaleCursor, RefusalStatus: 410, Status: 410, ErrorType: causeRecreated})

	r.addOperation("restore", operation{Kind: kindExport, Via: viaRestore, Batch: 2, documentKey: index, Status: 200, Hits: []hit{forced}, Total: 1})
	r.addOperation("early get", operation{Kind: kindRestoreRead, Batch: 2, documentKey: key, Status: 503})
	r.addOperation("count", operation{Kind: kindRestoreRead, Via: viaCount, Batch: 2, Status: 200, Total: 1})
	r.addOperation("restored feed", operation{Kind: kindRestoreRead, Via: kindChanges, Batch: 2, Status: 200, Hits: []hit{forced}})
	r.addOperation("final read", operation{Kind: kindGet, documentKey: key, IsFinal: true, Status: 200, revision: forced.revision})
	r.addOperation("verify", operation{Kind: kindVerify, IsFinal: true, Status: 200, CopyCount: 3})
	return r
}

func TestAlteredVersion3RecordsFail(t *testing.T) {
	if violations := checkRecord(buildVersion3Record().operations).violations; len(violations) > 0 {
		t.Fatalf("violations in a correct record: %v", violations)
	}
	getStoredHit := func(r *namedRecord) hit { return hit{r.byName["write"].documentKey, r.byName["write"].revision} }
	runAlterations(t, buildVersion3Record, []alteration{
		{"lower version without force", checkLinearizable, func(r *namedRecord) { r.byName["force"].VersionType = "external" }},
		{"version falls without force", checkPositions, func(r *namedRecord) { r.byName["force"].VersionType = "external_gte" }},
		{"forced version conflicts", checkLinearizable, func(r *namedRecord) { r.byName["force"].Status = 409 }},
		{"start=now returns a stored document", checkFeedStart, func(r *namedRecord) { r.setHits("first page", getStoredHit(r)) }},
		{"start=now omits a later write", checkFeedComplete, func(r *namedRecord) { r.setHits("page") }},
		{"repeated change without a 410", checkFeedOrder, func(r *namedRecord) { r.byName["gone"].Status = 503 }},
		{"expiry without a retention", checkFeedCauses, func(r *namedRecord) { r.byName["gone"].ErrorType = causeExpired }},
		{"wrong cause for a deleted index", checkFeedCauses, func(r *namedRecord) { r.byName["stale cursor"].ErrorType = causeRestored }},
		{"accepted cursor of a deleted index", checkRefusals, func(r *namedRecord) { r.byName["stale cursor"].Status = 200 }},
		{"revoked user reads", checkRefusals, func(r *namedRecord) { r.setResult("revoked", 200, newRevision(4, 1, 2)) }},
		{"invalid write applies", checkNotApplied, func(r *namedRecord) { r.setResult("final read", 200, newRevision(5, 2, 3)) }},
		{"protected index is deleted", checkRefusals, func(r *namedRecord) { r.byName["protected"].Status = 200 }},
		{"absent document during a restore", checkRestoreReads, func(r *namedRecord) { r.byName["early get"].Status = 404 }},
		{"partial count during a restore", checkRestoreReads, func(r *namedRecord) { r.byName["count"].Total = 0 }},
		{"consumer differs after a restore", checkRestoreReads, func(r *namedRecord) { r.setHits("restored feed", getStoredHit(r)) }},
	})
}

func TestUnansweredForcedDeleteLowersVersion(t *testing.T) {
	for forcedVersion, expectedViolationCount := range map[int64]int{3: 0, 4: 1} {
		r := buildVersion3Record()
		r.byName["force"].VersionType = "external"
		r.operations = append(r.operations, &operation{Kind: kindDelete, documentKey: r.byName["force"].documentKey, VersionType: versionTypeForce, ExternalVersion: forcedVersion})
		if violations := checkRecord(r.operations).violations[checkPositions]; len(violations) != expectedViolationCount {
			t.Errorf("forced version %d: violations %v, expected %d", forcedVersion, violations, expectedViolationCount)
		}
	}
}
