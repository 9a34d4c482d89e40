package query_test

import (
	"fmt"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tidwall/gjson"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"syncset/internal/query"
	"syncset/internal/query/mapping"
	"syncset/internal/query/postings"
	"syncset/internal/testutil"
)

const keywordMappings = `{"properties":{"depot":{"type":"keyword"},"status":{"type":"keyword"}}}`

func measureAllocatedSize(run func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	run()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

// emptySource has the summary of many postings, and counts the bytes of the keys that it is asked for.
type emptySource struct {
	query.PostingSource
	keysSize int
}

func (*emptySource) GetSummary() *postings.Summary {
	return &postings.Summary{MinLast: []byte{0}, MaxLast: []byte{0xfe}}
}

func (s *emptySource) MayHavePrefix(filterKey []byte) (bool, error) {
	s.keysSize += len(filterKey)
	return true, nil
}

func (s *emptySource) ScanRange(start, end []byte, _ bool, _ postings.Visitor) error {
	s.keysSize += len(start) + len(end)
	return nil
}

func TestLongValueIsNotCopiedForEachTerm(t *testing.T) {
	const termCount, maxSize = 2000, 8 << 20
	var terms []string
	for i := range termCount {
		terms = append(terms, fmt.Sprint(i))
	}
	definitions, err := postings.ParseSetting(`["depot,status"]`, mapping.View(gjson.Parse(keywordMappings)))
	testutil.RequireNoError(t, err)
	for _, filters := range []string{
		`{"term":{"depot":%q}},{"terms":{"status":[%s]}}`, `{"range":{"status":{"gt":%q}}},{"terms":{"depot":[%s]}}`,
	} {
		_, encodedPlan, err := compileSearch(keywordMappings, fmt.Sprintf(`{"query":{"bool":{"filter":[`+filters+`]}}}`, strings.Repeat("x", 50_000), strings.Join(terms, ",")))
		testutil.RequireNoError(t, err)
		source := &emptySource{}
		size := measureAllocatedSize(func() {
			collector := query.NewIndexCollector(encodedPlan, 1, query.MaxWork)
			testutil.RequireNoError(t, collector.AddSource(collector.PlanScans(definitions)[0], source))
		})
		if size > maxSize || source.keysSize > maxSize {
			t.Errorf("%s: allocated %d bytes and searched for %d bytes of keys, expected at most %d of each", filters, size, source.keysSize, maxSize)
		}
	}
}

func TestCancellationEndsTheEvaluationOfADocument(t *testing.T) {
	_, encodedPlan, err := compileSearch(keywordMappings, `{"query":{"term":{"depot":"a"}}}`)
	testutil.RequireNoError(t, err)
	var isCanceled atomic.Bool
	collector, document := query.NewCollector(encodedPlan, 1, query.MaxWork, copyDocument), newDocument("P", "1", `{"depot":"a"}`)
	collector.SetCancellation(&isCanceled)
	if !collector.AddDocument(document) {
		t.Fatal("the query ended before its cancellation")
	}
	if isCanceled.Store(true); collector.AddDocument(document) {
		t.Error("the query continued after its cancellation")
	}
}

func generateProperties(t *rapid.T, depth int) string {
	var members []string
	for _, name := range rapid.SliceOfNDistinct(rapid.SampledFrom([]string{"a", "b", "a.a", "a.b", "b.a.b", "a."}), 0, 3, rapid.ID).Draw(t, "names") {
		definition := rapid.SampledFrom([]string{
			`"type":"keyword"`, `"type":"long"`, `"type":"object"`, `"type":"nested"`, `"enabled":false`, `"type":"alias","path":"a.b"`, `"type":"long","copy_to":["a.a"]`,
		}).Draw(t, "definition")
		if depth > 0 {
			definition += fmt.Sprintf(",%q:%s", rapid.SampledFrom([]string{"properties", "fields"}).Draw(t, "member"), generateProperties(t, depth-1))
		}
		members = append(members, fmt.Sprintf("%q:{%s}", name, definition))
	}
	return "{" + strings.Join(members, ",") + "}"
}

func TestViewFindsTheFieldsOfParse(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		text := gjson.Parse(`{"properties":` + generateProperties(t, 2) + "}")
		parsed, _ := mapping.Parse(text)
		for _, name := range []string{"a", "b", "a.", "a.a", "a.b", "b.a", "a.a.a", "a.b.a", "b.a.b", "a.a.a.b", "c"} {
			if actual, expected := fmt.Sprint(mapping.View(text).FindField(name)), fmt.Sprint(parsed.FindField(name)); actual != expected {
				t.Fatalf("field %q of %s is %s, expected %s", name, text.Raw, actual, expected)
			}
		}
	})
}

func TestScopeOfAPlanIsItsLastOne(t *testing.T) {
	compiled, encodedPlan, err := compileSearch(keywordMappings, `{"query":{"term":{"depot":"a"}}}`)
	testutil.RequireNoError(t, err)
	compiled.Plan.OtherShardNumbers, compiled.Plan.Rank = []uint32{3, 300}, 7
	encodedPlan, err = proto.MarshalOptions{}.MarshalAppend(encodedPlan, compiled.Plan)
	testutil.RequireNoError(t, err)
	if actual := fmt.Sprint(query.DecodeScope(encodedPlan)); actual != "[3 300] 7" {
		t.Errorf("the shard numbers and the rank are %s, expected [3 300] 7", actual)
	}
}
