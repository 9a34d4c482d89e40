package engine

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"syncset/internal/core/protocol"
	"syncset/internal/query"
)

type indexedScroll struct {
	number   uint64
	copyIDs  []protocol.CopyID
	afterKey []byte
	// scanCount is the number of pages that exceeded the work of a bounded query.
	scanCount int
}

// readPage returns the next hits of the depot "a", and advances the scroll.
func (s *indexedScroll) readPage(t *testing.T, e *testEngine, size int) (hits []protocol.Document) {
	t.Helper()
	compiled, err := query.Compile(&query.Request{Query: gjson.Parse(`{"term":{"depot":"a"}}`)}, indexedMappings)
	requireNoError(t, err)
	compiled.Plan.SufficientCount, compiled.Plan.ScrollNumber, compiled.Plan.AfterKey = new(uint64(0)), s.number, s.afterKey
	q := &IndexedQuery{Read: newIndexedRead(t, compiled, size, false), Copies: s.copyIDs, IsBounded: true}
	result, err := e.ExecuteIndexedQuery(q)
	if errors.Is(err, ErrNeedsScan) {
		s.scanCount, q.IsBounded = s.scanCount+1, false
		result, err = e.ExecuteIndexedQuery(q)
	}
	requireNoError(t, err)
	partial := decodePartial(t, &result)
	requireEqual(t, "refusal", partial.Refusal, "")
	if len(result.Documents) > 0 {
		s.afterKey = partial.SortKeys[len(result.Documents)-1]
		s.afterKey[len(s.afterKey)-1]++ // A read would return the hit at its cursor again.
	}
	return result.Documents
}

func TestScrollInIDOrderScansOnceForManyPages(t *testing.T) {
	e, m, _ := openIndexedEngine(t, "depot,time")
	const documentCount, pageSize, maxScanCount = 100_000, 500, 4
	for i := range documentCount {
		e.Apply(1, m.appendWrite(protocol.NewKey("", fmt.Sprintf("%06d", i)), fmt.Appendf(nil, `{"depot":"a","time":%d}`, i*7919%documentCount)))
	}
	e.flushThrough(t, 1, m.getSeqNo())
	scroll := indexedScroll{number: 1, copyIDs: []protocol.CopyID{1}}
	for start := 0; start <= documentCount && scroll.scanCount <= maxScanCount; start += pageSize {
		hits := scroll.readPage(t, e, pageSize)
		requireEqual(t, "hit count", len(hits), min(pageSize, documentCount-start))
		for i, hit := range hits {
			requireEqual(t, "id", hit.Key.GetID(), fmt.Sprintf("%06d", start+i))
		}
	}
	if scroll.scanCount > maxScanCount {
		t.Errorf("scanCount=%d, expected at most %d", scroll.scanCount, maxScanCount)
	}
}

// Long ids leave the lookahead incomplete, and most of its matches are gone by the second page.
func TestScrollReturnsCurrentMatchesExactlyOnce(t *testing.T) {
	e, _, _ := openIndexedEngine(t, "depot,time")
	e.CreateCopy(testShard, 2)
	const documentCount, pageSize = 20_000, 300
	models, random, sources := []*model{newModel(nil), newModel(nil)}, rand.New(rand.NewPCG(1, 50)), make([]string, documentCount)
	formatID := func(number int) string { return fmt.Sprintf("%06d%s", number, strings.Repeat("x", 500)) }
	writeDocument := func(number int, depot string) {
		var source []byte
		if depot != "" {
			source = fmt.Appendf(nil, `{"depot":%q,"time":%d}`, depot, random.Uint32())
		}
		sources[number] = string(source)
		e.Apply(protocol.CopyID(1+number%2), models[number%2].appendWrite(protocol.NewKey("", formatID(number)), source))
	}
	for number := range documentCount {
		writeDocument(number, "a")
	}
	scroll, isMatch := indexedScroll{number: 1, copyIDs: []protocol.CopyID{1, 2}}, func(number int) bool { return strings.Contains(sources[number], `"a"`) }
	firstPage := scroll.readPage(t, e, pageSize)
	for number := pageSize + 10; number < 3000; number++ {
		writeDocument(number, []string{"", "b"}[number%3%2])
	}
	for next := pageSize; next < documentCount; {
		for range 100 {
			if number := pageSize + random.IntN(documentCount-pageSize); isMatch(number) {
				writeDocument(number, []string{"a", "a", "b", ""}[random.IntN(4)])
			}
		}
		var expected, actual []string
		for ; next < documentCount && len(expected) < pageSize; next++ {
			if isMatch(next) {
				expected = append(expected, formatID(next)[:6]+sources[next])
			}
		}
		for _, hit := range scroll.readPage(t, e, pageSize) {
			actual = append(actual, hit.Key.GetID()[:6]+string(hit.Source))
		}
		requireEqual(t, "page", actual, expected)
	}
	scroll.afterKey = nil
	requireEqual(t, "repeated first page", scroll.readPage(t, e, pageSize), firstPage)

	writeDocument(pageSize+10, "a")
	hits := (&indexedScroll{number: 2, copyIDs: scroll.copyIDs}).readPage(t, e, 2*pageSize)
	if !slices.ContainsFunc(hits, func(hit protocol.Document) bool { return hit.Key.GetID() == formatID(pageSize+10) }) {
		t.Error("a later scroll lacks a document that was written before its start")
	}
}
