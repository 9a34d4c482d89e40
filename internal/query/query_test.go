package query_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tidwall/gjson"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"syncset/internal/core/protocol"
	"syncset/internal/query"
	"syncset/internal/query/fields"
	"syncset/internal/query/mapping"
	"syncset/internal/query/plan"
)

type searchResult struct {
	keys, sortValues      []string
	totalCount, passCount int
	aggregations          gjson.Result
}

func compileSearch(mappings, body string) (compiled *query.Query, encodedPlan []byte, err error) {
	parsed, _ := mapping.Parse(gjson.Parse(mappings))
	members := gjson.Parse(body).Map()
	request := &query.Request{Query: members["query"], SortClauses: members["sort"].Array(), SearchAfter: members["search_after"], Aggregations: members["aggs"]}
	if compiled, err = query.Compile(request, parsed); err != nil {
		return nil, nil, err
	}
	encodedPlan, err = proto.Marshal(compiled.Plan)
	return compiled, encodedPlan, err
}

func copyDocument(document *protocol.Document) protocol.Document {
	return *document
}

func newDocument(routing, id, source string) *protocol.Document {
	return &protocol.Document{Key: protocol.NewKey(routing, id), IsLive: true, HasRouting: true, Source: []byte(source)}
}

// executeSearch has one Collector for each index and routing value.
func executeSearch(mappings, body string, documents []referenceDocument, pageSize int) (result searchResult, err error) {
	compiled, encodedPlan, err := compileSearch(mappings, body)
	if err != nil {
		return result, err
	}
	merger := compiled.NewMerger(pageSize + 1)
	for isComplete := false; !isComplete; result.passCount++ {
		collectors := map[[2]string]*query.Collector{}
		for _, document := range documents {
			shard := [2]string{document.index, document.routing}
			if collectors[shard] == nil {
				collectors[shard] = query.NewCollector(encodedPlan, pageSize+2, query.MaxWork, copyDocument)
			}
			collectors[shard].AddDocument(newDocument(document.routing, document.id, document.source))
		}
		for shard, collector := range collectors {
			if err := merger.AddResult(&protocol.Index{Name: shard[0]}, new(collector.BuildResult())); err != nil {
				return result, err
			}
		}
		if isComplete, err = merger.FinishPass(); err == nil {
			encodedPlan, err = merger.AdvancePlan(encodedPlan)
		}
		if err != nil {
			return result, err
		}
	}
	hits, hitsError := merger.GetHits()
	for i, hit := range hits[:min(pageSize, len(hits))] {
		result.keys = append(result.keys, hit.Index.Name+"/"+hit.Document.Key.GetRouting()+"/"+hit.Document.Key.GetID())
		result.sortValues = append(result.sortValues, string(compiled.AppendSortValues(nil, hits, i)))
	}
	aggregations, _ := merger.FormatAggregations(false) // Only a Budget fails.
	result.totalCount, result.aggregations = int(merger.TotalCount), gjson.ParseBytes(aggregations)
	return result, hitsError
}

func joinElements(count int, formatElement func(int) string) string {
	elements := make([]string, count)
	for i := range elements {
		elements[i] = formatElement(i)
	}
	return strings.Join(elements, ",")
}

func TestLimitsAreRefused(t *testing.T) {
	formatNumber := func(i int) string { return fmt.Sprint(i) }
	term, terms := `{"term":{"count":-1}}`, `{"terms":{"field":"count"}}`
	repeatText := func(count int, text string) string { return joinElements(count, func(int) string { return text }) }
	manyValues := `{"count":[` + joinElements(query.MaxBucketCount+1, formatNumber) + `]}`
	for _, test := range []struct{ body, source, expectedError string }{
		{`{"query":{"bool":{"should":[` + repeatText(query.MaxClauseCount-1, term) + `]}}}`, `{}`, ""},
		{`{"query":{"bool":{"should":[` + repeatText(query.MaxClauseCount, term) + `]}}}`, `{}`, "1024 clauses"},
		{`{"query":` + strings.Repeat(`{"bool":{"must":`, query.MaxClauseDepth-1) + term + strings.Repeat("}}", query.MaxClauseDepth-1) + `}`, `{}`, ""},
		{`{"query":` + strings.Repeat(`{"bool":{"must":`, query.MaxClauseDepth) + term + strings.Repeat("}}", query.MaxClauseDepth) + `}`, `{}`, "20 levels"},
		{`{"query":{"terms":{"count":[` + joinElements(query.MaxTermCount+1, formatNumber) + `]}}}`, `{}`, "10000 scalar values"},
		{`{"sort":[` + repeatText(query.MaxSortClauseCount+1, `"count"`) + `]}`, `{}`, "8 clauses"},
		{`{"aggs":{` + joinElements(query.MaxAggregationCount+1, func(i int) string { return fmt.Sprintf(`"%d":%s`, i, terms) }) + `}}`, `{}`, "8 aggregations"},
		{`{"aggs":{"a":{"terms":{"field":"count","size":65535}}}}`, manyValues, ""},
		{`{"aggs":{"a":{"terms":{"field":"count","size":65536}}}}`, manyValues, "65535 buckets"},
		{`{"aggs":{"a":{"date_histogram":{"field":"stop.time","fixed_interval":"1ms"}}}}`, `{"stop.time":[-9223372036854775808,9223372036854775807]}`, "65535 buckets"},
		{`{"query":` + term + `}`, `{"count":[` + repeatText(protocol.MaxSourceSize/2-10, "1") + `]}`, ""},
	} {
		_, err := executeSearch(referenceMappings, test.body, []referenceDocument{{index: "x", routing: "P1", id: "1", source: test.source}}, 10)
		if (err == nil) != (test.expectedError == "") || !strings.Contains(fmt.Sprint(err), test.expectedError) {
			t.Errorf("%.80s: err=%.200v, expected %q", test.body, err, test.expectedError)
		}
	}
}

func repeatDocument(count int, formatSource func(int) string) []referenceDocument {
	documents := make([]referenceDocument, count)
	for i := range documents {
		documents[i] = referenceDocument{index: "x", routing: "P1", id: fmt.Sprint(i), source: formatSource(i)}
	}
	return documents
}

func TestLimitsOfManyDocumentsAreRefused(t *testing.T) {
	longKeyword, manyValues := `{"tag":"`+strings.Repeat("x", fields.MaxKeywordSize)+`"}`, `{"count":[`+joinElements(fields.MaxValueCount, func(i int) string { return fmt.Sprint(i) })+`]}`
	manyClauses := `{"query":{"bool":{"should":[` + joinElements(1000, func(int) string { return `{"term":{"count":-1}}` }) + `]}}}`
	for _, test := range []struct {
		body, expectedError string
		documents           []referenceDocument
	}{
		{`{"sort":["tag.raw"]}`, "sort values", repeatDocument(300, func(int) string { return longKeyword })},
		{manyClauses, "work limit", repeatDocument(6, func(int) string { return manyValues })},
		{`{"aggs":{"a":{"terms":{"field":"count"}}}}`, "65535 buckets", repeatDocument(query.MaxBucketCount+1, func(i int) string { return fmt.Sprintf(`{"count":%d}`, i) })},
	} {
		if _, err := executeSearch(referenceMappings, test.body, test.documents, 300); !strings.Contains(fmt.Sprint(err), test.expectedError) {
			t.Errorf("%.80s: err=%v, expected %q", test.body, err, test.expectedError)
		}
	}
}

func TestMalformedValuesAreMissingAndCounted(t *testing.T) {
	_, encodedPlan, err := compileSearch(referenceMappings, `{"query":{"bool":{"should":[{"exists":{"field":"count"}},{"exists":{"field":"stop.time"}}]}}}`)
	collector := query.NewCollector(encodedPlan, 0, query.MaxWork, copyDocument)
	for i, source := range []string{`{"count":"many"}`, `{"count":[true,{},1e30,null]}`, `{"stop":{"time":"2026-02-30"}}`, `{"count":["x",1]}`, `{"stop.weight":"x"}`} {
		collector.AddDocument(newDocument("P1", fmt.Sprint(i), source))
	}
	if result := collector.BuildResult(); err != nil || result.TotalCount != 1 || result.Query.MalformedCount != 6 {
		t.Errorf("%d matches and %d malformed values, expected 1 and 6; err=%v", result.TotalCount, result.Query.MalformedCount, err)
	}
}

func TestListRoutings(t *testing.T) {
	one, both, other := `{"term":{"_routing":"1"}}`, `{"terms":{"_routing":[2,"1"]}}`, `{"term":{"depot":"1"}}`
	for filter, expected := range map[string][]string{
		`{"bool":{"filter":[` + both + `,` + other + `]}}`:               {"1", "2"},
		`{"bool":{"filter":` + both + `,"must":` + one + `}}`:            {"1"},
		`{"bool":{"should":[` + one + `,` + both + `]}}`:                 {"1", "2"},
		`{"bool":{"filter":[` + one + `,{"terms":{"_routing":["3"]}}]}}`: {},
		`{"bool":{"should":[` + one + `,` + other + `]}}`:                nil,
		`{"bool":{"should":` + one + `,"filter":` + other + `}}`:         nil,
		`{"bool":{"must_not":` + one + `}}`:                              nil,
		`{"constant_score":{"filter":{"exists":{"field":"_routing"}}}}`:  nil,
	} {
		if actual, err := query.ListRoutings(gjson.Parse(filter)); err != nil || !slices.Equal(actual, expected) || (actual == nil) != (expected == nil) {
			t.Errorf("%s has the routing values %#v, expected %#v; err=%v", filter, actual, expected, err)
		}
	}
}

// A plan comes from another process, so no plan may make a primary panic.
func TestDamagedPlanGivesAResultOrARefusal(t *testing.T) {
	_, encodedPlan, err := compileSearch(referenceMappings, `{"query":{"bool":{"must_not":{"term":{"count":2}}}},"sort":["tag.raw","stop.weight"],
		"aggs":{"a":{"date_histogram":{"field":"stop.time","fixed_interval":"1h","missing":1,"time_zone":"Europe/Oslo"}}}}`)
	if err != nil {
		t.Fatal(err)
	}
	rapid.Check(t, func(t *rapid.T) {
		damaged := slices.Clone(encodedPlan)
		for range rapid.IntRange(1, 3).Draw(t, "count") {
			damaged[rapid.IntRange(0, len(damaged)-1).Draw(t, "offset")] = rapid.Byte().Draw(t, "byte")
		}
		collector := query.NewCollector(damaged, 2, query.MaxWork, copyDocument)
		collector.AddDocument(newDocument("P1", "1", `{"tag":"a","count":1,"stop":{"time":5}}`))
		collector.AddDocument(newDocument("P1", "2", `{"tag":null,"stop":{"":{}}}`))
		result, partial := collector.BuildResult(), &plan.Partial{}
		if err := proto.Unmarshal(result.Query.Partial, partial); err != nil || len(partial.SortKeys) != len(result.Documents) {
			t.Fatalf("%d sort keys for %d documents; err=%v", len(partial.SortKeys), len(result.Documents), err)
		}
	})
}

// BenchmarkCollector evaluates a filter and a sort on scans of 1.5 KB.
func BenchmarkCollector(b *testing.B) {
	_, encodedPlan, err := compileSearch(referenceMappings, `{"query":{"term":{"tag.raw":"OSL"}},"sort":[{"stop.time":"desc"}]}`)
	if err != nil {
		b.Fatal(err)
	}
	for _, documentCount := range []int{20, 10_000} {
		var documents []*protocol.Document
		for i := range documentCount {
			source := fmt.Sprintf(`{"tag":"OSL","stop":{"time":"2026-01-07T14:%02d:00.000Z"},%s}`, i%60, joinElements(40, func(i int) string { return fmt.Sprintf(`"field_%d":"%024d"`, i, i) }))
			documents = append(documents, newDocument("P1", fmt.Sprint(i), source))
		}
		b.Run(fmt.Sprint(documentCount), func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				collector := query.NewCollector(encodedPlan, 22, query.MaxWork, copyDocument)
				for _, document := range documents {
					collector.AddDocument(document)
				}
				collector.BuildResult()
			}
		})
	}
}

func TestSearchAfterKeepsEveryDigitOfAnUnsignedLong(t *testing.T) {
	documents := []referenceDocument{{id: "1", source: `{"serial":18446744073709551614}`}, {id: "2", source: `{}`}}
	for searchAfter, expectedCount := range map[string]int{"18446744073709551613": 2, "18446744073709551614": 1, "18446744073709552000": 0} {
		result, err := executeSearch(`{"properties":{"serial":{"type":"unsigned_long"}}}`, `{"sort":"serial","search_after":[`+searchAfter+`]}`, documents, 10)
		if err != nil || len(result.keys) != expectedCount {
			t.Errorf("search_after=%s gave the sort values %v, expected %d hits; err=%v", searchAfter, result.sortValues, expectedCount, err)
		}
	}
}
