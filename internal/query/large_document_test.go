package query_test

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"

	"syncset/internal/core/protocol"
	"syncset/internal/query"
	"syncset/internal/query/fields"
	"syncset/internal/testutil"
)

func TestOneLargeDocumentIsAnsweredFor(t *testing.T) {
	const dateFilter, matchCount = `{"query":{"term":{"stop.time":5}},"sort":["stop.time"]}`, 2
	manyValues := `{"count":[` + joinElements(150_000, func(i int) string { return fmt.Sprint(i) }) + `]}`
	otherTerms := joinElements(1000, func(i int) string { return fmt.Sprintf(`{"term":{"count":%d}}`, -1-i) })
	for name, test := range map[string]struct{ body, source, expectedSortValues string }{
		"many values":    {`{"query":{"term":{"count":5}},"sort":[{"count":"desc"}]}`, manyValues, "[149999] [5]"},
		"many clauses":   {`{"query":{"bool":{"should":[` + otherTerms + `,{"term":{"count":5}}]}},"sort":["count"]}`, manyValues, "[0] [5]"},
		"most values":    {dateFilter, `{"stop.time":[` + strings.Repeat("9,", protocol.MaxSourceSize/8) + `5]}`, "[5] [5]"},
		"unknown zones":  {dateFilter, `{"stop.time":[` + joinElements(20_000, func(i int) string { return fmt.Sprintf(`"2026-01-07T14:15Mars/X%d"`, i) }) + `,5]}`, "[5] [5]"},
		"nested arrays":  {dateFilter, `{"stop.time":` + strings.Repeat("[", 98) + `"` + strings.Repeat("x", 8<<20) + `",5` + strings.Repeat("]", 98) + `}`, "[5] [5]"},
		"a long keyword": {`{"query":{"exists":{"field":"tag.raw"}},"sort":["tag.raw"]}`, `{"tag":"x` + strings.Repeat("é", 6<<20) + `"}`, `["a"] ["x` + strings.Repeat("é", fields.MaxKeywordSize/2-1) + `"]`},
	} {
		sources := []string{`{"count":5,"stop.time":5,"tag":"a"}`, test.source}
		result, err := executeSearch(referenceMappings, test.body, repeatDocument(len(sources), func(i int) string { return sources[i] }), 10)
		if actual := strings.Join(result.sortValues, " "); err != nil || result.totalCount != matchCount || actual != test.expectedSortValues {
			t.Errorf("%s: totalCount=%d and the sort values are %.100s, expected %d and %.100s; err=%v", name, result.totalCount, actual, matchCount, test.expectedSortValues, err)
		}
	}
}

func TestMemoryDoesNotGrowWithADocumentsValues(t *testing.T) {
	const fieldCount, maxSize = 8, 2 << 20
	mappings := `{"properties":{"tag":{"type":"text","fields":{` + joinElements(fieldCount, func(i int) string { return fmt.Sprintf(`"%d":{"type":"keyword"}`, i) }) + `}}}}`
	_, encodedPlan, err := compileSearch(mappings, `{"sort":[`+joinElements(fieldCount, func(i int) string { return fmt.Sprintf(`"tag.%d"`, i) })+`]}`)
	testutil.RequireNoError(t, err)
	for valueCount, valueSize := range map[int]int{500: 30_000, 300_000: 6} {
		document := newDocument("P1", "1", `{"tag":[`+joinElements(valueCount, func(i int) string { return fmt.Sprintf(`"%0*d"`, valueSize, i) })+`]}`)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		collector := query.NewCollector(encodedPlan, 1, query.MaxWork, copyDocument)
		collector.AddDocument(document)
		runtime.ReadMemStats(&after)
		if size, result := after.TotalAlloc-before.TotalAlloc, collector.BuildResult(); size > maxSize || len(result.Documents) != 1 {
			t.Errorf("valueCount=%d: %d hits and %d allocated bytes, expected 1 and at most %d", valueCount, len(result.Documents), size, maxSize)
		}
	}
}

func TestTermsOfLargeArraysAreExact(t *testing.T) {
	const valueCount = 300_000
	// Both arrays have the value valueCount-1, and one has each value twice.
	documents := repeatDocument(4, func(i int) string {
		return []string{
			`{"count":[` + joinElements(2*valueCount, func(i int) string { return fmt.Sprint(i * 7 % valueCount) }) + `]}`,
			`{"count":[` + joinElements(valueCount, func(i int) string { return fmt.Sprint(valueCount - 1 + i) }) + `],"stop.time":1}`,
			`{"count":[299999,500000],"stop.time":1}`, `{}`,
		}[i]
	})
	documents[1].routing = "P2"
	result, err := executeSearch(referenceMappings, `{"aggs":{"top":{"terms":{"field":"count","size":4,"missing":500000}},
		"last":{"terms":{"field":"count","size":1,"order":{"_key":"desc"}}},"days":{"date_histogram":{"field":"stop.time","calendar_interval":"day","missing":2}}}}`, documents, 10)
	testutil.RequireNoError(t, err)
	const expected = `[[299999,500000,0,1],[3,3,1,1],599995,[599998],600001,[4]]`
	actual := result.aggregations.Get("[top.buckets.#.key,top.buckets.#.doc_count,top.sum_other_doc_count,last.buckets.#.key,last.sum_other_doc_count,days.buckets.#.doc_count]").Raw
	if actual != expected || result.passCount != 1 || result.totalCount != len(documents) || len(slices.Compact(result.keys)) != len(documents) {
		t.Errorf("the buckets are %s after %d passes, with totalCount=%d and the hits %v; expected %s after one, and each document once", actual, result.passCount, result.totalCount, result.keys, expected)
	}
}

// formatLongTag returns the source of a document with a distinct keyword of size bytes.
func formatLongTag(number, size int) string {
	return fmt.Sprintf(`{"tag":"%06d%s"}`, number, strings.Repeat("x", size-6))
}

// One pass reads each document at one moment.
func TestTermsOfLongKeywordsTakeOnePass(t *testing.T) {
	documents := repeatDocument(80_000, func(i int) string { return formatLongTag(i%60_000, 200) })
	result, err := executeSearch(referenceMappings, `{"aggs":{"a":{"terms":{"field":"tag.raw","size":2}}}}`, documents, 1)
	if actual := result.aggregations.Get("a.[buckets.#.doc_count,sum_other_doc_count]").Raw; err != nil || result.passCount != 1 || actual != "[[2,2],79996]" {
		t.Errorf("the counts are %s after %d passes, expected [[2,2],79996] after one; err=%v", actual, result.passCount, err)
	}
}

func TestTermsOfSeveralPassesAreExactOrFail(t *testing.T) {
	const body = `{"aggs":{"a":{"terms":{"field":"tag.raw","size":1}},"b":{"terms":{"field":"count","missing":1}}}}`
	documents := repeatDocument(2001, func(i int) string { return formatLongTag(min(i, 1999), 30_000) })
	for i := range documents {
		documents[i].routing = fmt.Sprint("P", min(i%10, 1))
	}
	result, err := executeSearch(referenceMappings, body, documents, 1)
	actual := result.aggregations.Get("[a.buckets.#.doc_count,a.sum_other_doc_count,b.buckets.#.doc_count]").Raw
	if err != nil || result.passCount < 2 || actual != "[[2],1999,[2001]]" {
		t.Errorf("the counts are %s after %d passes, expected [[2],1999,[2001]] after several; err=%v", actual, result.passCount, err)
	}

	compiled, encodedPlan, err := compileSearch(referenceMappings, body)
	testutil.RequireNoError(t, err)
	merger := compiled.NewMerger(0)
	for pass := range 2 { // One document is overwritten between the passes, with a key of the second range.
		collector := query.NewCollector(encodedPlan, 0, query.MaxWork, copyDocument)
		for _, document := range documents {
			collector.AddDocument(newDocument("P1", document.id, document.source))
		}
		changing := newDocument("P1", "changing", formatLongTag(5000*pass, 10))
		changing.SeqNo = uint64(pass)
		collector.AddDocument(changing)
		testutil.RequireNoError(t, merger.AddResult(&protocol.Index{}, new(collector.BuildResult())))
		if _, err = merger.FinishPass(); err == nil {
			encodedPlan, err = merger.AdvancePlan(encodedPlan)
		}
	}
	if !errors.Is(err, query.ErrMatchesChanged) {
		t.Errorf("err=%v, expected %v", err, query.ErrMatchesChanged)
	}
}
