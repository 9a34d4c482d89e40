package query_test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"syncset/internal/query/fields"
)

// The reference evaluator works on Go values, and shares no code with the package.

const referenceMappings = `{"properties":{"tag":{"type":"text","fields":{"raw":{"type":"keyword"}}},"count":{"type":"long"},
	"stop":{"properties":{"weight":{"type":"double"},"time":{"type":"date"}}}}}`

var referenceFields = []string{"tag.raw", "count", "stop.weight", "stop.time"}

// referenceDocument has the strings or float64 values of each field, without the malformed ones of its source.
type referenceDocument struct {
	index, routing, id, source string
	values                     map[string][]any
}

func formatJSON(value any) string {
	encoded, _ := json.Marshal(value)
	return string(encoded)
}

func compareValues(left, right any) int {
	if text, isText := left.(string); isText {
		return strings.Compare(text, right.(string))
	}
	return cmp.Compare(left.(float64), right.(float64))
}

func drawValue(t *rapid.T, field string) any {
	switch field {
	case "tag.raw":
		return rapid.SampledFrom([]string{"", "a", "a\x00", "a\x00b", "a\x01", "ab", "é", "📦"}).Draw(t, "keyword")
	case "stop.weight":
		return float64(rapid.IntRange(-4, 4).Draw(t, "quarters")) / 4
	}
	return float64(rapid.IntRange(-3, 3).Draw(t, "hundreds") * 100)
}

func drawDocument(t *rapid.T) referenceDocument {
	document := referenceDocument{
		index: rapid.SampledFrom([]string{"x", "y"}).Draw(t, "index"), routing: rapid.SampledFrom([]string{"P1", "P2"}).Draw(t, "routing"),
		id: rapid.SampledFrom([]string{"a", "ab", "b", "c", "d", "e"}).Draw(t, "id"), values: map[string][]any{},
	}
	stored := map[string]any{}
	for _, field := range referenceFields {
		elements := []any{}
		for range rapid.IntRange(0, 3).Draw(t, "value count") {
			value := drawValue(t, field)
			document.values[field] = append(document.values[field], value)
			elements = append(elements, rapid.SampledFrom([]any{value, []any{value, nil}, []any{map[string]any{"malformed": 1}, value}}).Draw(t, "element"))
		}
		if stored[field] = elements; len(elements) == 1 {
			stored[field] = elements[0]
		}
	}
	weight, time := stored["stop.weight"], stored["stop.time"]
	source := rapid.SampledFrom([]map[string]any{
		{"stop": map[string]any{"weight": weight, "time": time}},
		{"stop.weight": weight, "stop": []any{7, map[string]any{"time": time, "count": 1}}, "sto": map[string]any{"time": 1, `"}\`: `]\"`}},
	}).Draw(t, "nesting")
	source["tag"], source["count"] = stored["tag.raw"], []any{stored["count"], "many"}
	if len(document.values["count"]) > 0 && rapid.IntRange(0, 5).Draw(t, "padding") == 0 { // The evaluator then summarizes all fields.
		source["count"] = []any{source["count"], slices.Repeat(document.values["count"][:1], fields.MaxValueCount)}
	}
	document.source = formatJSON(source)
	return document
}

type predicate func(*referenceDocument) bool

func drawFilter(t *rapid.T, depth int) (filter map[string]any, matches predicate) {
	if depth > 0 && rapid.Bool().Draw(t, "is bool") {
		return drawBool(t, depth)
	}
	field := rapid.SampledFrom(referenceFields).Draw(t, "field")
	low, high := drawValue(t, field), drawValue(t, field)
	var matchesValue func(value any) bool
	switch rapid.IntRange(0, 4).Draw(t, "kind") {
	case 0:
		filter, matchesValue = map[string]any{"term": map[string]any{field: low}}, func(value any) bool { return value == low }
	case 1:
		filter, matchesValue = map[string]any{"terms": map[string]any{field: []any{low, high}}}, func(value any) bool { return value == low || value == high }
	case 2:
		filter, matchesValue = map[string]any{"exists": map[string]any{"field": field}}, func(any) bool { return true }
	case 3:
		filter = map[string]any{"range": map[string]any{field: map[string]any{"gt": low, "lte": high}}}
		matchesValue = func(value any) bool { return compareValues(value, low) > 0 && compareValues(value, high) <= 0 }
	default:
		filter = map[string]any{"range": map[string]any{field: map[string]any{"gte": low, "lt": high}}}
		matchesValue = func(value any) bool { return compareValues(value, low) >= 0 && compareValues(value, high) < 0 }
	}
	return filter, func(document *referenceDocument) bool {
		return slices.ContainsFunc(document.values[field], matchesValue)
	}
}

func drawBool(t *rapid.T, depth int) (map[string]any, predicate) {
	clauses, predicates := map[string]any{}, map[string][]predicate{}
	for _, occurrence := range []string{"filter", "must_not", "should"} {
		filters := []any{}
		for range rapid.IntRange(0, 2).Draw(t, occurrence) {
			filter, matches := drawFilter(t, depth-1)
			filters, predicates[occurrence] = append(filters, filter), append(predicates[occurrence], matches)
		}
		clauses[occurrence] = filters
	}
	minShouldCount := rapid.IntRange(0, len(predicates["should"])).Draw(t, "minimum_should_match")
	if clauses["minimum_should_match"] = minShouldCount; len(predicates["filter"]) == 0 && len(predicates["should"]) > 0 {
		minShouldCount = max(minShouldCount, 1)
	}
	return map[string]any{"bool": clauses}, func(document *referenceDocument) bool {
		counts := map[string]int{}
		for occurrence, list := range predicates {
			for _, matches := range list {
				if matches(document) {
					counts[occurrence]++
				}
			}
		}
		return counts["filter"] == len(predicates["filter"]) && counts["must_not"] == 0 && counts["should"] >= minShouldCount
	}
}

// compareByField puts documents without a value last.
func compareByField(left, right *referenceDocument, field string, isDescending bool) int {
	leftValues, rightValues := left.values[field], right.values[field]
	switch {
	case len(leftValues) == 0 || len(rightValues) == 0:
		return cmp.Compare(min(1, len(rightValues)), min(1, len(leftValues)))
	case isDescending:
		return compareValues(slices.MaxFunc(rightValues, compareValues), slices.MaxFunc(leftValues, compareValues))
	}
	return compareValues(slices.MinFunc(leftValues, compareValues), slices.MinFunc(rightValues, compareValues))
}

// countBuckets returns "key=count" for each key, in the order of keys.
func countBuckets(matches []*referenceDocument, field string, getKey func(any) any) (buckets []string) {
	counts := map[any]int{}
	for _, document := range matches {
		keys := map[any]bool{}
		for _, value := range document.values[field] {
			keys[getKey(value)] = true
		}
		for key := range keys {
			counts[key]++
		}
	}
	for _, key := range slices.SortedFunc(maps.Keys(counts), compareValues) {
		buckets = append(buckets, fmt.Sprint(key, "=", counts[key]))
	}
	return buckets
}

func TestPagesTotalsAndBucketsEqualTheReference(t *testing.T) {
	getKey := func(document referenceDocument) string {
		return document.index + "/" + document.routing + "/" + document.id
	}
	rapid.Check(t, func(t *rapid.T) {
		documents := rapid.SliceOfNDistinct(rapid.Custom(drawDocument), 4, 20, getKey).Draw(t, "documents")
		filter, isMatch := drawFilter(t, 2)
		sortField, termsField := rapid.SampledFrom(referenceFields).Draw(t, "sort"), rapid.SampledFrom(referenceFields).Draw(t, "terms")
		order, pageSize := rapid.SampledFrom([]string{"asc", "desc"}).Draw(t, "order"), rapid.IntRange(1, 6).Draw(t, "size")

		var matches []*referenceDocument
		for i := range documents {
			if isMatch(&documents[i]) {
				matches = append(matches, &documents[i])
			}
		}
		slices.SortFunc(matches, func(left, right *referenceDocument) int {
			return cmp.Or(compareByField(left, right, sortField, order == "desc"), cmp.Compare(left.id, right.id), cmp.Compare(left.routing, right.routing), cmp.Compare(left.index, right.index))
		})
		var expectedKeys, actualKeys []string
		for _, document := range matches {
			expectedKeys = append(expectedKeys, getKey(*document))
		}
		expectedBuckets := map[string][]string{
			"terms":     countBuckets(matches, termsField, func(value any) any { return value }),
			"histogram": countBuckets(matches, "stop.time", func(value any) any { return math.Floor(value.(float64)/250) * 250 }),
		}

		members := fmt.Sprintf(`"query":%s,"sort":[{%q:%q},"_id"],"aggs":{"terms":{"terms":{"field":%q,"order":{"_key":"asc"}}},
			"histogram":{"date_histogram":{"field":"stop.time","fixed_interval":"250ms","min_doc_count":1}}}`, formatJSON(filter), sortField, order, termsField)
		for searchAfter := ""; len(actualKeys) <= len(documents); {
			result, err := executeSearch(referenceMappings, "{"+members+searchAfter+"}", documents, pageSize)
			if err != nil || result.totalCount != len(matches) {
				t.Fatalf("total is %d, expected %d; err=%v", result.totalCount, len(matches), err)
			}
			for name, expected := range expectedBuckets {
				var actual []string
				for _, bucket := range result.aggregations.Get(name + ".buckets").Array() {
					actual = append(actual, fmt.Sprint(bucket.Get("key").Value(), "=", bucket.Get("doc_count")))
				}
				if !slices.Equal(actual, expected) {
					t.Fatalf("%s has the buckets %q, expected %q", name, actual, expected)
				}
			}
			if actualKeys = append(actualKeys, result.keys...); len(result.keys) < pageSize {
				break
			}
			searchAfter = `,"search_after":` + result.sortValues[pageSize-1]
		}
		if !slices.Equal(actualKeys, expectedKeys) {
			t.Fatalf("the pages have %q, expected %q", actualKeys, expectedKeys)
		}
	})
}
