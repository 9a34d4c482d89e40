package audit

import "testing"

func buildCorrectAliasRecord() *namedRecord {
	r := &namedRecord{byName: map[string]*operation{}}
	addOperation := func(name, kind, index string, status int, ids ...string) {
		o := operation{Kind: kind, Alias: "a", documentKey: documentKey{Index: index, ID: name}, Status: status}
		o.IsFenced, o.IsFinal = kind == kindAliasSwap || kind == kindWriteBlock, name == "final old" || name == "final new"
		for _, id := range ids {
			o.Hits = append(o.Hits, hit{documentKey: documentKey{ID: id}})
		}
		r.addOperation(name, o)
	}
	addOperation("first", kindAliasWrite, "a-0", 201)
	addOperation("in flight", kindAliasWrite, "", statusNoResponse)
	addOperation("swap", kindAliasSwap, "a-1", 200)
	addOperation("after swap", kindAliasListing, "a-0", 200, "first")
	addOperation("second", kindAliasWrite, "a-1", 201)
	addOperation("get", kindAliasGet, "a-1", 404)
	addOperation("direct", kindIndexWrite, "a-0", 201)
	addOperation("direct in flight", kindIndexWrite, "a-0", statusNoResponse)
	addOperation("block", kindWriteBlock, "a-0", 200)
	addOperation("after block", kindAliasListing, "a-0", 200, "first", "direct")
	addOperation("blocked", kindIndexWrite, "a-0", 403)
	addOperation("final old", kindAliasListing, "a-0", 200, "first", "direct")
	addOperation("final new", kindAliasListing, "a-1", 200, "second", "in flight")
	return r
}

func TestAliasChecksFindEachViolation(t *testing.T) {
	addDocument := func(listing *operation, id string) {
		listing.Hits = append(listing.Hits, hit{documentKey: documentKey{ID: id}})
	}
	for name, test := range map[string]struct {
		alterRecord   func(map[string]*operation)
		expectedCheck string
	}{
		"correct":             {func(map[string]*operation) {}, ""},
		"write to old index":  {func(o map[string]*operation) { o["second"].Index = "a-0" }, checkAliasTarget},
		"read of old index":   {func(o map[string]*operation) { o["get"].Index = "a-0" }, checkAliasTarget},
		"ignored block":       {func(o map[string]*operation) { o["blocked"].Status = 201 }, checkAliasTarget},
		"early block":         {func(o map[string]*operation) { o["direct"].Status = 403 }, checkStatuses},
		"missing alias":       {func(o map[string]*operation) { o["second"].Status = 404 }, checkStatuses},
		"commit after swap":   {func(o map[string]*operation) { o["after swap"].Hits = nil }, checkFinalContent},
		"commit after block":  {func(o map[string]*operation) { addDocument(o["final old"], "direct in flight") }, checkFinalContent},
		"refused but applied": {func(o map[string]*operation) { addDocument(o["final old"], "blocked") }, checkAliasWrites},
		"applied twice":       {func(o map[string]*operation) { addDocument(o["final old"], "in flight") }, checkAliasWrites},
		"lost":                {func(o map[string]*operation) { o["final new"].Hits = nil }, checkAliasWrites},
	} {
		record, result := buildCorrectAliasRecord(), &report{caseCounts: map[string]int{}, violations: map[string][]string{}}
		test.alterRecord(record.byName)
		if result.checkAliases(record.operations); len(result.violations[test.expectedCheck]) == 0 && (test.expectedCheck != "" || len(result.violations) > 0) {
			t.Errorf("%s: violations=%v, expected those of %q", name, result.violations, test.expectedCheck)
		}
	}
}
