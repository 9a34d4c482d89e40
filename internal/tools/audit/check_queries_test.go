package audit

import (
	"slices"
	"testing"
)

// buildQueryRecord returns a correct record in which key a moves out of the filter between two queries.
func buildQueryRecord() *namedRecord {
	r := &namedRecord{byName: map[string]*operation{}}
	first := hit{documentKey{Index: "registers", ID: "a"}, newRevision(1, 0, 4)}
	other := hit{documentKey{Index: "registers", ID: "b"}, newRevision(1, 1, 8)}
	moved := hit{first.documentKey, newRevision(2, 2, 9)}
	addWrite := func(name string, document hit, status int) {
		r.addOperation(name, operation{Kind: kindIndex, documentKey: document.documentKey, Written: document.Value, Status: status, revision: document.revision})
	}
	addQuery := func(name string, hits ...hit) {
		r.addOperation(name, operation{Kind: kindQuery, documentKey: documentKey{Index: "registers"}, Filter: &queryFilter{1, 4, 9}, Status: 200})
		r.setQueryHits(name, hits...)
	}
	addWrite("first", first, 201)
	addWrite("other", other, 201)
	addQuery("query", other, first)
	addWrite("move", moved, 200)
	addQuery("later query", other)
	for _, document := range []hit{moved, other} {
		r.addOperation("final "+document.ID, operation{Kind: kindGet, documentKey: document.documentKey, IsFinal: true, Status: 200, revision: document.revision})
	}
	r.addOperation("verify", operation{Kind: kindVerify, IsFinal: true, Status: 200, CopyCount: 3})
	return r
}

func (r *namedRecord) setQueryHits(name string, hits ...hit) {
	r.setHits(name, hits...)
	r.byName[name].DepotCounts = map[string]int{}
	for _, document := range hits {
		r.byName[name].DepotCounts[getDepot(document.Value)]++
	}
}

func TestAlteredQueryRecordsFail(t *testing.T) {
	if violations := checkRecord(buildQueryRecord().operations).violations; len(violations) > 0 {
		t.Fatalf("violations in a correct record: %v", violations)
	}
	runAlterations(t, buildQueryRecord, []alteration{
		{"omitted lowest value", checkLinearizable, func(r *namedRecord) { r.setQueryHits("query", r.byName["query"].Hits[0]) }},
		{"omitted highest value", checkLinearizable, func(r *namedRecord) {
			r.byName["later query"].Filter = &queryFilter{2, 4, 9}
		}},
		{"replaced document", checkLinearizable, func(r *namedRecord) { r.setQueryHits("later query", r.byName["query"].Hits...) }},
		{"hit of a stale posting", checkQueryForm, func(r *namedRecord) {
			r.setQueryHits("later query", hit{r.byName["move"].documentKey, r.byName["move"].revision}, r.byName["query"].Hits[0])
		}},
		{"unsorted hits", checkQueryForm, func(r *namedRecord) { slices.Reverse(r.byName["query"].Hits) }},
		{"wrong total", checkQueryForm, func(r *namedRecord) { r.byName["query"].Total++ }},
		{"wrong bucket", checkQueryForm, func(r *namedRecord) { r.byName["query"].DepotCounts["D0"]++ }},
		{"status 400", checkStatuses, func(r *namedRecord) { r.byName["query"].Status = 400 }},
	})
}
