package engine

import (
	"fmt"
	"strings"
	"testing"

	"syncset/internal/core/protocol"
	"syncset/internal/query/fields"
)

func formatArray(elementCount int, format string) string {
	elements := make([]string, elementCount)
	for i := range elements {
		elements[i] = fmt.Sprintf(format, i)
	}
	return "[" + strings.Join(elements, ",") + "]"
}

// requireIndexedIDs searches the write buffer, and then the tables.
func (e *testEngine) requireIndexedIDs(t *testing.T, m *model, isBounded bool, expectedByRequest map[[2]string]string) {
	t.Helper()
	for range 2 {
		for request, expected := range expectedByRequest {
			result, err := e.searchIndexed(t, request[0], request[1], 10, isBounded)
			requireNoError(t, err)
			var ids []string
			for _, document := range result.Documents {
				ids = append(ids, document.Key.GetID())
			}
			requireEqual(t, fmt.Sprintf("refusal and ids of %.100s", request), decodePartial(t, &result).Refusal+strings.Join(ids, " "), expected)
		}
		e.flushThrough(t, 1, m.getSeqNo())
	}
}

func TestExpensiveDocumentFailsNoIndexedSearch(t *testing.T) {
	for _, value := range []string{
		"[" + formatArray(20_000, `"2026-01-07T14:15Unknown/Zone%d"`) + ",7]",
		strings.Repeat("[", 98) + `"` + strings.Repeat("x", 8_000_000) + `",7` + strings.Repeat("]", 98),
	} {
		e, m, _ := openIndexedEngine(t, "depot,time")
		e.Apply(1, m.appendWrite(protocol.NewKey("", "normal"), []byte(`{"depot":"a","time":5}`)))
		e.Apply(1, m.appendWrite(protocol.NewKey("", "outlier"), []byte(`{"depot":"a","time":`+value+`}`)))
		e.requireIndexedIDs(t, m, false, map[[2]string]string{{`{"term":{"depot":"a"}}`, `[{"time":"desc"}]`}: "outlier normal"})
	}
}

func TestOversizedFieldsAreSearchedLikeOthers(t *testing.T) {
	e, m, _ := openIndexedEngine(t, "depot,time", "time", "order")
	longKeyword := strings.Repeat("a", fields.MaxKeywordSize+1)
	for id, members := range map[string]string{
		"normal":      `"time":5,"order":"b"`,
		"most-values": `"order":"c","time":` + formatArray(fields.MaxValueCount-2, "%d"),
		"many-values": `"order":"a","time":` + formatArray(150_000, "%d"),
		"longest":     `"time":6,"order":"` + strings.Repeat(`\u0000`, fields.MaxKeywordSize) + `"`,
		"too-long":    `"time":7,"order":"` + longKeyword + `"`,
	} {
		e.Apply(1, m.appendWrite(protocol.NewKey("", id), []byte(`{"depot":"a",`+members+`}`)))
	}
	const atDepot = `{"term":{"depot":"a"}}`
	e.requireIndexedIDs(t, m, false, map[[2]string]string{
		{atDepot, `[{"time":"desc"}]`}:                                    "many-values most-values too-long longest normal",
		{atDepot, `["order","time"]`}:                                     "longest many-values too-long normal most-values",
		{`{"bool":{"filter":[` + atDepot + `,{"term":{"time":5}}]}}`, ""}: "many-values most-values normal",
		{`{"term":{"time":123456}}`, ""}:                                  "many-values",
		{`{"term":{"time":150000}}`, ""}:                                  "",
		{`{"term":{"order":"` + longKeyword + `"}}`, ""}:                  "too-long",
		{`{"term":{"order":"` + longKeyword[1:] + `"}}`, ""}:              "",
	})
}

// A bounded search has too little work to read those documents.
func TestOverflowingDocumentsCostOtherValuesNoRead(t *testing.T) {
	for name, members := range map[string]string{
		"many values in the last field":  `"depot":"b","time":` + formatArray(1000, "%d"),
		"many values in the first field": `"time":1,"depot":` + formatArray(300, `"b%d"`),
		"long value in the first field":  `"time":1,"depot":"` + strings.Repeat("b", 3000) + `"`,
		"no value in the first field":    `"time":` + formatArray(1000, "%d"),
		"extraction exceeds its work":    `"depot":"b","time":[` + strings.Repeat("1,", 20_000) + strings.Repeat("[", 60) + formatArray(3000, "%d") + strings.Repeat("]", 61),
	} {
		t.Run(name, func(t *testing.T) {
			e, m, _ := openIndexedEngine(t, "depot,time")
			e.Apply(1, m.appendWrite(protocol.NewKey("", "normal"), []byte(`{"depot":"a","time":5}`)))
			for i := range 2_000_000 / len(members) {
				e.Apply(1, m.appendWrite(protocol.NewKey("", fmt.Sprint(i)), []byte("{"+members+"}")))
			}
			e.requireIndexedIDs(t, m, true, map[[2]string]string{{`{"terms":{"depot":["a","c"]}}`, `["time"]`}: "normal"})
		})
	}
}
