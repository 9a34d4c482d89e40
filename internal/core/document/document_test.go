package document

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"github.com/go-json-experiment/json/jsontext"

	"syncset/internal/core/protocol"
)

func TestEvaluate(t *testing.T) {
	position := protocol.Position{Term: 2, SeqNo: 7}
	absent := protocol.Document{}
	live := protocol.Document{Position: position, Version: 5, IsLive: true, Source: []byte(`{"a":1}`)}
	tombstone := protocol.Document{Position: position, Version: 5}
	type write = protocol.Write
	same, other := []byte(`{"a":1}`), []byte(`{"b":2}`)
	const scanTime = 1_800_000_000
	salvaged := write{Condition: protocol.ConditionExternal, Version: scanTime, IfPosition: protocol.Position{Term: 1}}
	for _, testCase := range []struct {
		name            string
		write           write
		current         protocol.Document
		expectedOutcome protocol.Outcome
		expectedVersion uint64
		expectedSource  string
	}{
		{"index absent", write{Source: other}, absent, protocol.OutcomeCreated, 1, `{"b":2}`},
		{"index live", write{Source: other}, live, protocol.OutcomeUpdated, 6, `{"b":2}`},
		{"index at the highest version", write{Source: other}, protocol.Document{Position: position, Version: 1<<63 - 1, IsLive: true}, protocol.OutcomeUpdated, 1<<63 - 1, `{"b":2}`},
		{"create tombstone", write{Action: protocol.ActionCreate, Source: other}, tombstone, protocol.OutcomeCreated, 6, `{"b":2}`},
		{"create live", write{Action: protocol.ActionCreate}, live, protocol.OutcomeConflict, 5, ""},
		{"delete live", write{Action: protocol.ActionDelete}, live, protocol.OutcomeDeleted, 6, ""},
		{"delete absent", write{Action: protocol.ActionDelete}, absent, protocol.OutcomeDeletedAbsent, 1, ""},
		{"position matches", write{Condition: protocol.ConditionPosition, IfPosition: position}, live, protocol.OutcomeUpdated, 6, ""},
		{"position differs", write{Condition: protocol.ConditionPosition}, live, protocol.OutcomeConflict, 5, ""},
		{"position of tombstone", write{Condition: protocol.ConditionPosition, IfPosition: position}, tombstone, protocol.OutcomeConflict, 5, ""},
		{"salvaged after a later write", salvaged, live, protocol.OutcomeConflict, 5, ""},
		{"salvaged after a later delete", salvaged, protocol.Document{Position: position, Version: scanTime - 1}, protocol.OutcomeConflict, scanTime - 1, ""},
		{"salvaged after a late scan", salvaged, protocol.Document{Position: position, Version: scanTime - 1, IsLive: true}, protocol.OutcomeConflict, scanTime - 1, ""},
		{"external zero", write{Condition: protocol.ConditionExternal}, absent, protocol.OutcomeCreated, 0, ""},
		{"external equal", write{Condition: protocol.ConditionExternal, Version: 5}, live, protocol.OutcomeConflict, 5, ""},
		{"external below tombstone", write{Condition: protocol.ConditionExternal, Version: 4}, tombstone, protocol.OutcomeConflict, 5, ""},
		{"external_gte equal", write{Condition: protocol.ConditionExternalGTE, Version: 5}, live, protocol.OutcomeUpdated, 5, ""},
		{"external_gte lower", write{Condition: protocol.ConditionExternalGTE, Version: 4}, live, protocol.OutcomeConflict, 5, ""},
		{"update missing", write{Action: protocol.ActionUpdate, Source: other}, tombstone, protocol.OutcomeMissing, 5, ""},
		{"update merges", write{Action: protocol.ActionUpdate, Source: other}, live, protocol.OutcomeUpdated, 6, `{"a":1,"b":2}`},
		{"update no-op", write{Action: protocol.ActionUpdate, Source: same, Flags: protocol.FlagDetectNoop}, live, protocol.OutcomeNoop, 5, ""},
		{"update without detect_noop", write{Action: protocol.ActionUpdate, Source: same}, live, protocol.OutcomeUpdated, 6, `{"a":1}`},
		{"upsert", write{Action: protocol.ActionUpdate, Source: same, Upsert: other}, absent, protocol.OutcomeCreated, 1, `{"b":2}`},
		{"doc_as_upsert", write{Action: protocol.ActionUpdate, Source: same, Flags: protocol.FlagDocAsUpsert}, absent, protocol.OutcomeCreated, 1, `{"a":1}`},
		{"merged document too large", write{Action: protocol.ActionUpdate, Source: []byte(`{"b":"` + strings.Repeat("x", protocol.MaxSourceSize-8) + `"}`)}, live, protocol.OutcomeTooLarge, 5, ""},
		{"checksum", write{Action: protocol.ActionChecksum}, absent, protocol.OutcomeOK, 0, ""},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			result, entry, writes := Evaluate(&testCase.write, &testCase.current, nil)
			if result.Outcome != testCase.expectedOutcome || result.Version != testCase.expectedVersion || string(entry.Source) != testCase.expectedSource {
				t.Errorf("result=%+v source=%s, expected outcome=%d version=%d source=%s",
					result, entry.Source, testCase.expectedOutcome, testCase.expectedVersion, testCase.expectedSource)
			}
			unloggedOutcomes := []protocol.Outcome{protocol.OutcomeConflict, protocol.OutcomeMissing, protocol.OutcomeNoop, protocol.OutcomeTooLarge}
			if writes == slices.Contains(unloggedOutcomes, result.Outcome) {
				t.Errorf("writes=%v with outcome=%d", writes, result.Outcome)
			}
		})
	}
}

var mergeCases = []struct{ source, changes, expected string }{
	{`{"n":1.10,"big":12345678901234567890123,"a":1}`, `{"a":2}`, `{"n":1.10,"big":12345678901234567890123,"a":2}`},
	{`{"a":{"b":1,"c":2}}`, `{"a":{"c":3,"d":null},"e":[]}`, `{"a":{"b":1,"c":3,"d":null},"e":[]}`},
	{`{"a":[1,2]}`, `{"a":[3]}`, `{"a":[3]}`},
	{`{"a":1}`, `{"a":{}}`, `{"a":{}}`},
	{`{"a":9007199254740993}`, `{"a":9007199254740992}`, `{"a":9007199254740992}`},
	{` { "a" : "x" , "b":[{"c":1,"d":2}] }`, `{"\u0061":"\u0078","b":[ {"d":2,"c":1} ]}`, ` { "a" : "x" , "b":[{"c":1,"d":2}] }`},
	{`{}`, `{"":0}`, `{"":0}`},
}

func TestMerge(t *testing.T) {
	for _, testCase := range mergeCases {
		merged, isChanged := Merge([]byte(testCase.source), []byte(testCase.changes))
		if string(merged) != testCase.expected || isChanged != (testCase.source != testCase.expected) {
			t.Errorf("Merge(%s, %s) = %s, %v, expected %s", testCase.source, testCase.changes, merged, isChanged, testCase.expected)
		}
	}
}

// FuzzMerge checks that a merge yields valid JSON and is idempotent.
func FuzzMerge(f *testing.F) {
	for _, testCase := range mergeCases {
		f.Add([]byte(testCase.source), []byte(testCase.changes))
	}
	f.Fuzz(func(t *testing.T, source, changes []byte) {
		for _, input := range []jsontext.Value{source, changes} {
			if !input.IsValid() || input.Kind() != '{' {
				t.Skip()
			}
		}
		merged, _ := Merge(source, changes)
		if !json.Valid(merged) || !jsontext.Value(merged).IsValid() {
			t.Fatalf("merged=%s is invalid", merged)
		}
		if again, isChanged := Merge(merged, changes); isChanged {
			t.Fatalf("second merge changed %s to %s", merged, again)
		}
	})
}

func TestGetShardNumber(t *testing.T) {
	if hash := uint32(HashRouting("hello")); hash != 0xd7c31989 {
		t.Errorf("hash=%#x, expected 0xd7c31989", hash)
	}
	for routingShardCount, expected := range map[uint32][]uint32{5: {3, 2, 4, 2, 1}, GetDefaultRoutingShardCount(5): {4, 3, 0, 1, 0}} {
		settings := &protocol.IndexSettings{ShardCount: 5, RoutingShardCount: routingShardCount}
		for i, routing := range []string{"1", "2", "3", "4", "5"} {
			if shard := GetShardNumber(settings, routing); shard != expected[i] {
				t.Errorf("routing=%s routingShardCount=%d: shard=%d, expected %d", routing, routingShardCount, shard, expected[i])
			}
		}
	}
}

// BenchmarkMerge includes the most expensive shapes, because a merge runs on the node's event loop.
func BenchmarkMerge(b *testing.B) {
	nestValue := func(value string) string { return strings.Repeat(`{"a":`, 99) + value + strings.Repeat("}", 99) }
	numbers := "[" + strings.Repeat("1,", protocol.MaxSourceSize/2-1000)
	for _, testCase := range []struct{ name, source, changes string }{
		{"small", `{"parcel":"P1","state":"sorted","location":{"lat":52.5,"lon":13.4},"flags":["fragile"]}`, `{"state":"delivered"}`},
		{"deep_16MiB", nestValue(numbers + "1]"), nestValue("0")},
		{"objects_16MiB", `{"a":[` + strings.Repeat(`{"b":1},`, 2_000_000) + "1]}", `{"a":[` + strings.Repeat(`{"b":1},`, 2_000_000) + "2]}"},
		{"array_16MiB", `{"a":` + numbers + "1]}", `{"a":` + numbers + "2]}"},
	} {
		b.Run(testCase.name, func(b *testing.B) {
			source, changes := []byte(testCase.source), []byte(testCase.changes)
			b.ReportAllocs()
			for b.Loop() {
				Merge(source, changes)
			}
		})
	}
}
