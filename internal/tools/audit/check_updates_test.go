package audit

import "testing"

// buildUpdateRecord returns a correct record with an update that needs its document, and a pair that is written and deleted.
func buildUpdateRecord() *namedRecord {
	r := &namedRecord{byName: map[string]*operation{}}
	key, patched := documentKey{Index: "registers", ID: "a"}, newRevision(2, 1, 1)
	patched.Patch, patched.Checksum = 2, computeChecksum(buildPadding(1))
	r.addOperation("create", operation{Kind: kindCreate, documentKey: key, Written: 1, Status: 201, revision: newRevision(1, 0, 1)})
	r.addOperation("second create", operation{Kind: kindCreate, documentKey: key, Written: 9, Status: 409})
	r.addOperation("update", operation{Kind: kindUpdate, documentKey: key, Written: 2, RequiresDocument: true, Status: 200, revision: patched})
	r.addOperation("read", operation{Kind: kindGet, documentKey: key, Status: 200, revision: patched})
	r.addOperation("delete", operation{Kind: kindDelete, documentKey: key, Written: 3, Status: 200, revision: newRevision(3, 2, 0)})
	r.addOperation("late update", operation{Kind: kindUpdate, documentKey: key, Written: 4, RequiresDocument: true, Status: statusNoResponse})
	r.addOperation("final read", operation{Kind: kindGet, documentKey: key, IsFinal: true, Status: 404})

	for step, kind := range []string{kindIndex, kindDelete} {
		var changes []hit
		for i, suffix := range pairSuffixes {
			version, seqNo := int64(step+1), int64(2*step+i)
			change := hit{documentKey{"groups", groupPrefix, pairPrefix + "0" + suffix}, newRevision(version, seqNo, 10+seqNo)}
			r.addOperation(kind+suffix, operation{Kind: kind, Via: viaGroup, Batch: 20 + version, documentKey: change.documentKey, Written: change.Value,
				VersionType: "external", ExternalVersion: version, Status: 201 - step, revision: change.revision})
			if kind == kindDelete {
				change.revision = revision{Version: version, SeqNo: seqNo, IsDeleted: true}
			}
			changes = append(changes, change)
		}
		r.addOperation(kind+" page", operation{Kind: kindChanges, Batch: 30, documentKey: documentKey{Index: "groups"}, Status: 200, Hits: changes, Total: 10})
	}
	r.addOperation("history", operation{Kind: kindHistory, documentKey: documentKey{Routing: groupPrefix}, IsFinal: true, Status: 200})
	r.addOperation("verify", operation{Kind: kindVerify, IsFinal: true, Status: 200, CopyCount: 3})
	return r
}

func TestAlteredUpdateRecordsFail(t *testing.T) {
	if violations := checkRecord(buildUpdateRecord().operations).violations; len(violations) > 0 {
		t.Fatalf("violations in a correct record: %v", violations)
	}
	runAlterations(t, buildUpdateRecord, []alteration{
		{"second create succeeds", checkLinearizable, func(r *namedRecord) { r.byName["second create"].Status = 201 }},
		{"changed version", checkAtMostOnce, func(r *namedRecord) { r.byName["read"].Version++ }},
		{"update changes the padding", checkSourceBytes, func(r *namedRecord) { r.byName["read"].Checksum++ }},
		{"update creates a document", checkLinearizable, func(r *namedRecord) { r.setResult("final read", 200, revision{Version: 4, SeqNo: 3, Patch: 4}) }},
		{"page with half of a written pair", checkAtomicGroups, func(r *namedRecord) { r.byName["index page"].Hits = r.byName["index page"].Hits[:1] }},
		{"page with half of a deleted pair", checkAtomicGroups, func(r *namedRecord) { r.byName["delete page"].Hits = r.byName["delete page"].Hits[:1] }},
		{"tombstone with an earlier version", checkNotApplied, func(r *namedRecord) { r.byName["delete page"].Hits[0].Version = 1 }},
		{"tombstone of an unanswered delete with an earlier version", checkNotApplied, func(r *namedRecord) {
			r.setResult("delete-scan", statusNoResponse, revision{})
			r.byName["delete page"].Hits[0].Version = 1
		}},
		{"history with half of a deleted pair", checkAtomicGroups, func(r *namedRecord) { r.setHits("history", r.byName["index page"].Hits[0]) }},
	})
}
