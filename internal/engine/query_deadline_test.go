package engine

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"syncset/internal/core/protocol"
	"syncset/internal/query"
)

func TestQueryEndsAtItsDeadline(t *testing.T) {
	var source definitionSource
	source.setEntries(t, "depot")
	e, m := openTestEngine(t, newTestDisk(), 4<<20, source.configureEngine), newModel(nil)
	e.CreateCopy(testShard, 1)
	m.appendWrite(protocol.NewKey("r1", "1"), []byte(`{"depot":"a"}`))
	e.Apply(1, m.log)
	compiled, err := query.Compile(&query.Request{Query: gjson.Parse(`{"term":{"depot":"a"}}`)}, indexedMappings)
	requireNoError(t, err)
	indexed, routed := newIndexedRead(t, compiled, 1, false), newIndexedRead(t, compiled, 1, false)
	routed.Routing = "r1"
	for timeout, expected := range map[time.Duration]error{time.Hour: nil, -time.Second: ErrQueryExpired} {
		_, indexedError := e.ExecuteIndexedQuery(&IndexedQuery{Read: indexed, Copies: []protocol.CopyID{1}, Deadline: time.Now().Add(timeout)})
		_, routedError := e.ReadUntil(1, routed, false, time.Now().Add(timeout))
		if !errors.Is(indexedError, expected) || !errors.Is(routedError, expected) {
			t.Errorf("timeout=%s: the errors are %v and %v, expected %v", timeout, indexedError, routedError, expected)
		}
	}
	_, err = executeUntil(time.Now().Add(50*time.Millisecond), func(isExpired *atomic.Bool) (protocol.ReadResult, error) {
		waitUntil(t, "the query has expired", isExpired.Load)
		indexedResult, _ := e.executeIndexedQuery(&IndexedQuery{Read: indexed, Copies: []protocol.CopyID{1}}, isExpired)
		routedResult, _ := e.executeRead(1, routed, readMode{isExpired: isExpired})
		requireEqual(t, "matches that expired queries have evaluated", indexedResult.TotalCount+routedResult.TotalCount, uint64(0))
		scanResult, _ := e.executeRead(1, &protocol.Read{Kind: protocol.ReadSearch, Limit: 1}, readMode{isExpired: isExpired})
		requireEqual(t, "matches of an expired scan", scanResult.TotalCount, uint64(0))
		return routedResult, nil
	})
	if !errors.Is(err, ErrQueryExpired) {
		t.Errorf("the error of a query that expired while it ran is %v, expected ErrQueryExpired", err)
	}
}
