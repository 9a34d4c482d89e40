package audit

import (
	"io"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
)

// namedRecord is a correct record whose operations a test can alter by name.
type namedRecord struct {
	operations []*operation
	byName     map[string]*operation
}

// addOperation appends o so that it starts after all earlier operations have returned.
func (r *namedRecord) addOperation(name string, o operation) {
	o.Call = int64(len(r.operations)) * 1_000_000
	o.Return = o.Call + 950_000
	if o.isAcknowledged() {
		o.CopyCount = 3
	}
	r.operations, r.byName[name] = append(r.operations, &o), &o
}

func newRevision(version, seqNo, value int64) revision {
	return revision{Version: version, SeqNo: seqNo, Term: 1, Value: value, Checksum: computeChecksum(buildSource(value))}
}

func buildCorrectRecord() *namedRecord {
	r := &namedRecord{byName: map[string]*operation{}}
	register, parcel := documentKey{Index: "registers", ID: "a"}, documentKey{Index: "parcels", ID: "a"}
	first, second, third := newRevision(1, 0, 1), newRevision(2, 1, 2), newRevision(3, 2, 4)
	r.addOperation("first", operation{Kind: kindIndex, documentKey: register, Written: 1, Status: 201, revision: first})
	r.addOperation("second", operation{Kind: kindIndex, documentKey: register, Written: 2, Condition: &first, Status: 200, revision: second})
	r.addOperation("read", operation{Kind: kindGet, documentKey: register, Status: 200, revision: second})
	r.addOperation("refused", operation{Kind: kindIndex, documentKey: register, Written: 3, Status: 503})
	r.addOperation("unknown", operation{Kind: kindIndex, documentKey: register, Written: 4, Status: 500, ErrorType: unknownErrorType})
	r.addOperation("read unknown", operation{Kind: kindGet, documentKey: register, Status: 200, revision: third})
	r.addOperation("never applied", operation{Kind: kindDelete, documentKey: register, Written: 5, Status: statusNoResponse})
	r.addOperation("final read", operation{Kind: kindGet, documentKey: register, IsFinal: true, Status: 200, revision: third})

	external := operation{Kind: kindDelete, documentKey: parcel, Written: 6, VersionType: "external", ExternalVersion: 9, Status: 404, revision: newRevision(9, 0, 0)}
	r.addOperation("tombstone", external)
	external.Kind, external.Written, external.ExternalVersion, external.Status, external.revision = kindIndex, 7, 8, 409, revision{}
	r.addOperation("late write", external)
	r.addOperation("final parcel read", operation{Kind: kindGet, documentKey: parcel, IsFinal: true, Status: 404})

	scan := hit{documentKey{"scans", "p", "a"}, newRevision(1, 0, 8)}
	generated := hit{documentKey{"scans", "p", "b"}, newRevision(1, 1, 10)}
	r.addOperation("scan", operation{Kind: kindCreate, documentKey: scan.documentKey, Written: 8, Status: statusNoResponse})
	r.addOperation("resent scan", operation{Kind: kindCreate, documentKey: scan.documentKey, Written: 9, Status: 409})
	r.addOperation("append", operation{Kind: kindAppend, documentKey: documentKey{"scans", "p", ""}, Written: 10, Status: 201, revision: generated.revision})
	for _, name := range []string{"history", "final history"} {
		r.addOperation(name, operation{Kind: kindHistory, documentKey: documentKey{Routing: "p"}, IsFinal: true, Status: 200, Hits: []hit{scan, generated}, Total: 2})
	}

	batched := documentKey{Index: "registers", ID: "b"}
	r.addOperation("item 1", operation{Kind: kindIndex, documentKey: batched, Batch: 11, Written: 11, Status: 201, revision: newRevision(1, 3, 11)})
	r.addOperation("item 2", operation{Kind: kindIndex, documentKey: batched, Batch: 11, Written: 12, Status: 200, revision: newRevision(2, 4, 12)})
	r.byName["item 2"].Call, r.byName["item 2"].Return = r.byName["item 1"].Call, r.byName["item 1"].Return
	r.addOperation("final item read", operation{Kind: kindGet, documentKey: batched, IsFinal: true, Status: 200, revision: newRevision(2, 4, 12)})

	sequenced := documentKey{Index: "registers", ID: "c"}
	r.addOperation("before the items", operation{Kind: kindIndex, documentKey: sequenced, Written: 16, Status: 201, revision: newRevision(1, 5, 16)})
	r.addOperation("empty update", operation{Kind: kindGet, Via: viaNoopItem, Status: 200, revision: revision{Version: 1}})
	r.addOperation("conflict", operation{Kind: kindIndex, Written: 17, Condition: &revision{Version: 3}, Status: 409})
	r.addOperation("deleting item", operation{Kind: kindDelete, Written: 18, Status: 200, revision: newRevision(2, 6, 0)})
	r.addOperation("creating item", operation{Kind: kindCreate, Written: 19, Status: 201, revision: newRevision(3, 7, 19)})
	for _, item := range r.operations[len(r.operations)-4:] {
		item.documentKey, item.Batch, item.Call, item.Return = sequenced, 16, r.byName["empty update"].Call, r.byName["empty update"].Return
	}
	r.addOperation("after the items", operation{Kind: kindGet, documentKey: sequenced, IsFinal: true, Status: 200, revision: newRevision(3, 7, 19)})

	expired := documentKey{Index: "audit" + lifecycleIndexPart, ID: "a"}
	r.addOperation("expired write", operation{Kind: kindIndex, documentKey: expired, Written: 13, Status: 201, revision: newRevision(1, 0, 13)})
	r.addOperation("deletion", operation{Kind: kindDeleteIndex, documentKey: documentKey{Index: expired.Index}, Status: 200})
	r.addOperation("expired read", operation{Kind: kindGet, documentKey: expired, IsFinal: true, Status: 404})
	r.addOperation("export", operation{Kind: kindExport, documentKey: documentKey{Index: "scans"}, Status: 200, Hits: []hit{scan, generated}, Total: 2})

	r.addOperation("unknown template", operation{Kind: kindPutTemplate, Written: 14, Status: statusNoResponse})
	r.addOperation("template", operation{Kind: kindPutTemplate, Written: 15, Status: 200})
	r.addOperation("template read", operation{Kind: kindGetTemplate, Status: 200, revision: revision{Value: 15}})
	r.addOperation("late template read", operation{Kind: kindGetTemplate, Status: 200, revision: revision{Value: 14}})
	r.addOperation("verify", operation{Kind: kindVerify, IsFinal: true, Status: 200, CopyCount: 3})
	return r
}

func (r *namedRecord) setResult(name string, status int, result revision) {
	r.byName[name].Status, r.byName[name].revision = status, result
}

func (r *namedRecord) setHits(name string, hits ...hit) {
	r.byName[name].Hits, r.byName[name].Total = hits, len(hits)
}

func (r *namedRecord) addIntervalAround(kind, name string) {
	r.operations = append(r.operations, &operation{Kind: kind, Call: r.byName[name].Call, Return: r.byName[name].Return})
}

func TestCorrectRecordPassesAfterRoundTrip(t *testing.T) {
	path, expected := filepath.Join(t.TempDir(), "record"), buildCorrectRecord().operations
	if err := writeRecord(path, expected); err != nil {
		t.Fatal(err)
	}
	actual, err := readRecord(path)
	if err != nil || !reflect.DeepEqual(actual, expected) {
		t.Fatalf("readRecord returned %v, %v; expected %v", actual, err, expected)
	}
	if result := checkRecord(actual); result.printTo(io.Discard) != 0 {
		t.Errorf("violations in a correct record: %v", result.violations)
	}
}

func TestAlteredRecordsFail(t *testing.T) {
	getHit := func(r *namedRecord, index int) hit { return r.byName["history"].Hits[index] }
	runAlterations(t, buildCorrectRecord, []alteration{
		{"lost write", checkLinearizable, func(r *namedRecord) { r.setResult("final item read", 200, newRevision(1, 3, 11)) }},
		{"stale read", checkLinearizable, func(r *namedRecord) { r.setResult("read", 200, newRevision(1, 0, 1)) }},
		{"dirty read", checkLinearizable, func(r *namedRecord) { r.setResult("final read", 200, newRevision(2, 1, 2)) }},
		{"false conflict", checkLinearizable, func(r *namedRecord) {
			r.byName["refused"].Status, r.byName["refused"].Condition = 409, &revision{Version: 2}
		}},
		{"ignored condition", checkLinearizable, func(r *namedRecord) { r.byName["second"].Condition = &revision{Version: 7} }},
		{"forgotten tombstone", checkLinearizable, func(r *namedRecord) { r.setResult("late write", 201, newRevision(8, 1, 7)) }},
		{"409 without a durable document", checkLinearizable, func(r *namedRecord) {
			r.setHits("final history", getHit(r, 1))
			r.setHits("history", getHit(r, 1))
		}},
		{"stale history", checkLinearizable, func(r *namedRecord) { r.setHits("history", getHit(r, 0)) }},
		{"write applied twice", checkLinearizable, func(r *namedRecord) {
			r.setResult("read unknown", 200, newRevision(5, 4, 4))
			r.setResult("final read", 200, newRevision(5, 4, 4))
		}},
		{"write under two generated ids", checkAtMostOnce, func(r *namedRecord) {
			r.setHits("history", getHit(r, 0), getHit(r, 1), hit{documentKey{"scans", "p", "c"}, getHit(r, 1).revision})
		}},
		{"refused write applied", checkNotApplied, func(r *namedRecord) { r.byName["unknown"].Status = 503 }},
		{"value never written", checkNotApplied, func(r *namedRecord) { r.setResult("read", 200, newRevision(2, 1, 99)) }},
		{"reordered items", checkBulkOrder, func(r *namedRecord) {
			r.setResult("item 1", 200, newRevision(2, 4, 11))
			r.setResult("item 2", 201, newRevision(1, 3, 12))
			r.setResult("final item read", 200, newRevision(2, 4, 11))
		}},
		{"empty update misses the document that a later item deletes", checkLinearizable, func(r *namedRecord) {
			r.setResult("empty update", 404, revision{})
			r.byName["empty update"].ErrorType = "document_missing_exception"
		}},
		{"empty update sees a later item", checkLinearizable, func(r *namedRecord) { r.byName["empty update"].Version = 3 }},
		{"conflict with a later item", checkLinearizable, func(r *namedRecord) { r.byName["conflict"].Condition = &revision{Version: 1} }},
		{"falling term", checkPositions, func(r *namedRecord) { r.byName["first"].Term = 2 }},
		{"changed bytes", checkSourceBytes, func(r *namedRecord) { r.byName["read"].Checksum++ }},
		{"unsorted history", checkHistoryForm, func(r *namedRecord) { slices.Reverse(r.byName["history"].Hits) }},
		{"wrong total", checkHistoryForm, func(r *namedRecord) { r.byName["history"].Total++ }},
		{"gap in a history", checkHistoryPrefix, func(r *namedRecord) { r.setHits("history", getHit(r, 1)) }},
		{"status 504", checkStatuses, func(r *namedRecord) { r.byName["refused"].Status = 504 }},
		{"one copy", checkCopyCount, func(r *namedRecord) { r.byName["first"].CopyCount = 1 }},
		{"two copies after a raised minimum", checkCopyCount, func(r *namedRecord) {
			r.operations = slices.Insert(r.operations, 1, &operation{Kind: kindRaiseMinimum, documentKey: documentKey{Index: "registers"}, Status: 200, CopyCount: 3})
			r.byName["second"].CopyCount = 2
		}},
		{"no rollover history without a majority", checkPatternService, func(r *namedRecord) {
			r.addOperation("fault", operation{Kind: kindFault})
			r.addOperation("rollover", operation{Kind: kindHistory, documentKey: documentKey{Index: lifecycleIndexPart + "*"}, Status: 503})
			r.addIntervalAround(KindNoMajority, "rollover")
		}},
		{"different copies", checkEqualCopies, func(r *namedRecord) { r.byName["verify"].Total = 1 }},
		{"no final read", checkReadBack, func(r *namedRecord) { r.byName["final read"].IsFinal = false }},
		{"empty record", checkReadBack, func(r *namedRecord) { r.operations = nil }},
		{"document of a deleted index", checkIndexDeletion, func(r *namedRecord) { r.setResult("expired read", 200, newRevision(1, 0, 13)) }},
		{"export without a document", checkLinearizable, func(r *namedRecord) { r.setHits("export", getHit(r, 0)) }},
		{"export with an unwritten key", checkNotApplied, func(r *namedRecord) { r.byName["export"].Hits[0].ID = "z" }},
		{"export with a duplicate", checkExportCount, func(r *namedRecord) { r.setHits("export", getHit(r, 0), getHit(r, 1), getHit(r, 1)) }},
		{"wrong count", checkExportCount, func(r *namedRecord) { r.byName["export"].Total++ }},
		{"repeated page", checkHistoryForm, func(r *namedRecord) {
			r.byName["history"].Via = viaPages
			r.setHits("history", getHit(r, 0), getHit(r, 1), getHit(r, 1))
		}},
		{"lost template", checkControlPlane, func(r *namedRecord) { r.setResult("template read", 404, revision{}) }},
		{"refused template applied", checkControlPlane, func(r *namedRecord) { r.byName["unknown template"].Status = 503 }},
		{"no final comparison", checkReadBack, func(r *namedRecord) { r.byName["verify"].IsFinal = false }},
		{"no service after a failover", checkFailover, func(r *namedRecord) { r.addIntervalAround(KindFailedOver, "refused") }},
		{"no service without a majority", checkNoMajority, func(r *namedRecord) { r.addIntervalAround(KindNoMajority, "refused") }},
		{"acknowledgement without a removal", checkRemovalBlocked, func(r *namedRecord) { r.addIntervalAround(KindRemovalBlocked, "second") }},
	})
}

// alteration is a change to a correct record that expectedCheck must report.
type alteration struct {
	name, expectedCheck string
	alterRecord         func(r *namedRecord)
}

func runAlterations(t *testing.T, buildRecord func() *namedRecord, alterations []alteration) {
	t.Helper()
	for _, c := range alterations {
		t.Run(c.name, func(t *testing.T) {
			record := buildRecord()
			c.alterRecord(record)
			if violations := checkRecord(record.operations).violations; len(violations[c.expectedCheck]) == 0 {
				t.Errorf("expected a violation of %q, got %v", c.expectedCheck, violations)
			}
		})
	}
}
