package httpapi_test

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/apitest"
	"syncset/internal/query"
	"syncset/internal/query/plan"
	"syncset/internal/testutil"
)

const (
	indexedByNumber = `{"settings":{"number_of_shards":12,"indexed_fields":["number"]},"mappings":` + numberMapping + `}`
	searchForSeven  = `{"query":{"term":{"number":7}},"size":0}`
)

// interceptIndexedReads answers each read with the count and the partial result that answer gives for its plan.
func interceptIndexedReads(t *testing.T, backend *apitest.Backend, answer func(*protocol.Request, *plan.Plan) (uint64, *plan.Partial)) {
	backend.SetFaults(apitest.Faults{InterceptExecute: func(requests []protocol.Request) error {
		for i := range requests {
			var received plan.Plan
			if err := proto.Unmarshal(requests[i].Read.Query.Encoded, &received); err != nil {
				t.Error(err)
			}
			totalCount, partial := answer(&requests[i], &received)
			encoded, _ := proto.Marshal(partial)
			if requests[i].ReadResult = (protocol.ReadResult{Outcome: protocol.OutcomeUnavailable}); partial != nil {
				requests[i].ReadResult = protocol.ReadResult{Outcome: protocol.OutcomeOK, TotalCount: totalCount, Query: &protocol.QueryResult{Partial: encoded}}
			}
		}
		return nil
	}})
}

func TestIndexedSearchReadsEachShardOnceOrFailsWhole(t *testing.T) {
	client, backend := startServer(t)
	client.RequireStatus(200, "PUT /scans", strings.Replace(indexedByNumber, "12", "60", 1))
	readCount := 0
	interceptIndexedReads(t, backend, func(_ *protocol.Request, received *plan.Plan) (uint64, *plan.Partial) {
		readCount++
		omitted := received.OtherShardNumbers[:min(2, len(received.OtherShardNumbers))]
		return uint64(1 + len(received.OtherShardNumbers) - len(omitted)), &plan.Partial{OmittedShardNumbers: omitted}
	})
	requireField(t, client.RequireStatus(200, "POST /scans/_search", searchForSeven), "[hits.total.value,_shards.successful]", "[60,60]")
	if maxCount := 3 * len(backend.GetState().Nodes); readCount > maxCount {
		t.Errorf("readCount=%d, expected at most %d: one for each node, and one for each omitted shard", readCount, maxCount)
	}

	interceptIndexedReads(t, backend, func(_ *protocol.Request, received *plan.Plan) (uint64, *plan.Partial) {
		if len(received.OtherShardNumbers) == 0 {
			return 0, nil
		}
		return 1, &plan.Partial{OmittedShardNumbers: received.OtherShardNumbers[:1]}
	})
	requireField(t, client.RequireStatus(503, "POST /scans/_search", searchForSeven), "error.type", "no_shard_available_action_exception")

	interceptIndexedReads(t, backend, func(*protocol.Request, *plan.Plan) (uint64, *plan.Partial) {
		return 0, &plan.Partial{Refusal: query.ErrLacksPostings.Error(), LacksPostings: true}
	})
	requireField(t, client.RequireStatus(503, "POST /scans/_search", searchForSeven), "error.type", "secondary_index_building_exception")
}

func TestIndexedTotalIsRightIfOneNodeHasAllMatches(t *testing.T) {
	client, backend := startServer(t)
	client.RequireStatus(200, "PUT /scans", strings.Replace(indexedByNumber, "12", "60", 1))
	firstShard := backend.GetState().Indices["scans"].FirstShardId
	for matchCount, expected := range map[uint64]string{9000: `{"value":9000,"relation":"eq"}`, 20_000: `{"value":10000,"relation":"gte"}`} {
		interceptIndexedReads(t, backend, func(request *protocol.Request, received *plan.Plan) (uint64, *plan.Partial) {
			if request.Shard != firstShard {
				return 0, &plan.Partial{}
			} else if received.SufficientCount != nil {
				return min(matchCount, *received.SufficientCount), &plan.Partial{}
			}
			return matchCount, &plan.Partial{}
		})
		requireField(t, client.RequireStatus(200, "POST /scans/_search", searchForSeven), "hits.total", expected)
		requireField(t, client.RequireStatus(200, "POST /scans/_search?track_total_hits=true", searchForSeven), "hits.total.value", fmt.Sprint(matchCount))
		requireField(t, client.RequireStatus(200, "POST /scans/_count", `{"query":{"term":{"number":7}}}`), "count", fmt.Sprint(matchCount))
	}
}

func TestIndexedScrollReturnsEachMatchOnce(t *testing.T) {
	client, _ := startServer(t)
	client.RequireStatus(200, "PUT /scans", indexedByNumber)
	for i := range 7 {
		client.RequireStatus(201, fmt.Sprint("PUT /scans/_doc/", i), fmt.Sprintf(`{"number":%d}`, i/2))
	}
	var ids []string
	page := client.RequireStatus(200, "POST /scans/_search?scroll=1m", `{"query":{"range":{"number":{"gte":1}}},"sort":{"number":"desc"},"size":2}`)
	for ; page.GetField("hits.hits.#").Int() > 0; page = client.RequireStatus(200, "POST /_search/scroll", `{"scroll_id":`+page.GetField("_scroll_id").Raw+`}`) {
		requireField(t, page, "hits.total.value", "5")
		ids = append(ids, page.GetField("hits.hits.#._id").Raw)
	}
	if actual := strings.Join(ids, ""); actual != `["6","4"]["5","2"]["3"]` {
		t.Errorf("the pages are %s", actual)
	}
}

// The clients' scan helpers send no sort, or _doc.
func TestIndexedScrollInAnyOrderAppliesItsFilter(t *testing.T) {
	client, _ := startServer(t)
	client.RequireStatus(200, "PUT /scans", indexedByNumber)
	for i := range 9 {
		client.RequireStatus(201, fmt.Sprint("PUT /scans/_doc/", i), fmt.Sprintf(`{"number":%d}`, i%2))
	}
	for _, sort := range []string{"", `,"sort":["_doc"]`, `,"sort":["_doc","number"]`} {
		for _, userAgent := range []string{"opensearch-py", "elasticdump"} {
			for _, slicings := range [][]string{{""}, {`,"slice":{"id":0,"max":2}`, `,"slice":{"id":1,"max":2}`}} {
				var ids []string
				for _, slicing := range slicings {
					page := client.RequireStatus(200, "POST /scans/_search?scroll=1m", `{"query":{"term":{"number":0}},"size":2`+sort+slicing+`}`, "User-Agent", userAgent)
					for page.GetField("hits.hits.#").Int() > 0 {
						for _, id := range page.GetField("hits.hits.#._id").Array() {
							ids = append(ids, id.Str)
						}
						page = client.RequireStatus(200, "POST /_search/scroll", `{"scroll_id":`+page.GetField("_scroll_id").Raw+`}`, "User-Agent", userAgent)
					}
				}
				if slices.Sort(ids); strings.Join(ids, " ") != "0 2 4 6 8" {
					t.Errorf("sort=%q, userAgent=%s, %d slices: the scroll returned %v, expected the even ids", sort, userAgent, len(slicings), ids)
				}
			}
		}
	}
}

func TestFloodOfIndexedSearchesIsRefusedBeforeItsReads(t *testing.T) {
	const searchCount, admittedCountPerSecond = 100, 4
	client, backend := startServer(t)
	client.RequireStatus(200, "PUT /scans", indexedByNumber)
	var mutex sync.Mutex
	readCountsByRank, isUnblocked := map[uint64]int{}, make(chan struct{})
	interceptIndexedReads(t, backend, func(_ *protocol.Request, received *plan.Plan) (uint64, *plan.Partial) {
		mutex.Lock()
		readCountsByRank[received.Rank]++
		mutex.Unlock()
		<-isUnblocked
		return 0, &plan.Partial{}
	})
	startTime, statuses := time.Now(), make(chan int, searchCount)
	for range searchCount {
		go func() { statuses <- client.Send("POST /scans/_search?timeout=200ms", searchForSeven).Status }()
	}
	counts := map[int]int{}
	testutil.WaitUntil(t, "each search is refused or blocked", func() bool {
		for len(statuses) > 0 {
			counts[<-statuses]++
		}
		mutex.Lock()
		defer mutex.Unlock()
		return counts[429]+len(readCountsByRank) == searchCount
	})
	maxCount := admittedCountPerSecond * int(1+time.Since(startTime)/time.Second)
	close(isUnblocked)
	for range searchCount - counts[429] {
		counts[<-statuses]++
	}
	if counts[200] > maxCount || counts[200] != len(readCountsByRank) || counts[200]+counts[429] != searchCount {
		t.Errorf("the statuses are %v and the reads have %d ranks; expected at most %d searches, each with one rank, and 429 otherwise", counts, len(readCountsByRank), maxCount)
	}
}

func TestSmallSearchAnswersIfItsResultsArriveAtTheDeadline(t *testing.T) {
	client, backend := startServer(t)
	client.RequireStatus(200, "PUT /scans", indexedByNumber)
	interceptIndexedReads(t, backend, func(*protocol.Request, *plan.Plan) (uint64, *plan.Partial) {
		time.Sleep(100 * time.Millisecond)
		return 0, &plan.Partial{}
	})
	client.RequireStatus(200, "POST /scans/_search?timeout=50ms", searchForSeven)
}

func TestPagesOfOneScrollShareANumber(t *testing.T) {
	client, backend := startServer(t)
	client.RequireStatus(200, "PUT /scans", strings.Replace(indexedByNumber, "12", "1", 1))
	var numbers []uint64
	interceptIndexedReads(t, backend, func(request *protocol.Request, received *plan.Plan) (uint64, *plan.Partial) {
		if request.Read.Limit > 0 {
			numbers = append(numbers, received.ScrollNumber)
		}
		return 0, &plan.Partial{}
	})
	const search = `{"query":{"term":{"number":7}}}`
	page := client.RequireStatus(200, "POST /scans/_search?scroll=1m", search)
	client.RequireStatus(200, "POST /_search/scroll", `{"scroll_id":`+page.GetField("_scroll_id").Raw+`}`)
	client.RequireStatus(200, "POST /scans/_search?scroll=1m", search)
	client.RequireStatus(200, "POST /scans/_search", search)
	if len(numbers) != 4 || numbers[0] == 0 || numbers[1] != numbers[0] || numbers[2] == numbers[0] || numbers[3] != 0 {
		t.Errorf("the scroll numbers are %v, expected one for each scroll, and zero for a search", numbers)
	}
}

func TestTermsOfOneLargeArrayTakeSeveralPasses(t *testing.T) {
	client, _ := startServer(t)
	client.RequireStatus(200, "PUT /scans", indexedByNumber)
	values := make([]string, 300_000)
	for i := range values {
		values[i] = fmt.Sprint(i)
	}
	client.RequireStatus(201, "PUT /scans/_doc/large?routing=P1", `{"number":[`+strings.Join(values, ",")+`]}`)
	client.RequireStatus(201, "PUT /scans/_doc/small?routing=P1", `{"number":[7,299999]}`)
	for _, filter := range []string{`{"number":7}`, `{"_routing":"P1"}`} {
		response := client.RequireStatus(200, "POST /scans/_search?timeout=1m", `{"query":{"term":`+filter+`},"_source":false,"aggs":{"a":{"terms":{"field":"number","size":3}}}}`)
		requireField(t, response, "[hits.total.value,hits.hits.#._id,aggregations.a.buckets.#.key,aggregations.a.sum_other_doc_count]", `[2,["large","small"],[7,299999,0],299997]`)
	}
}
