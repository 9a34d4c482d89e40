package httpapi_test

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"runtime"
	"strings"
	"sync"
	"testing"

	"syncset/internal/core/protocol"
	"syncset/internal/httpapi"
	"syncset/internal/httpapi/apitest"
	"syncset/internal/testutil"
)

func TestAlteredScrollIDIsNotExpanded(t *testing.T) {
	const maxSize = 32 << 20
	client := apitest.StartServer(t, httpapi.Options{Backend: apitest.NewBackend(), MemoryBudget: maxSize})
	for state, expectedStatus := range map[string]int{
		`{"p":[{"Name":"sort","Value":"` + strings.Repeat("a,", 500_000) + `a"}]}`: 400,
		`{"b":"{\"size\":1` + strings.Repeat(" ", 2<<20) + `}"}`:                   400,
		`{"p":[` + strings.Repeat("{},", 1_000_000) + `{}]}`:                       413,
	} {
		var compressed bytes.Buffer
		writer := gzip.NewWriter(&compressed)
		_, err := writer.Write([]byte(state))
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, writer.Close())
		token := protocol.CursorToken{Shards: []protocol.ShardCursor{{}}, Scroll: compressed.Bytes()}
		body := `{"scroll_id":"` + protocol.EncodeTokenText(token.EncodePlain()) + `"}`
		if size := measureAllocatedSize(func() { client.RequireStatus(expectedStatus, "POST /_search/scroll", body) }); size > maxSize {
			t.Errorf("%.40s: allocated %d bytes, expected at most %d", state, size, maxSize)
		}
	}
}

func measureLiveSize() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // The first only moves the content of each sync.Pool to its victim cache.
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

func TestSearchesKeepNoEarlierMappings(t *testing.T) {
	const updateCount, maxGrowth = 10, 6 << 20
	client, _ := startServer(t)
	client.RequireStatus(200, "PUT /scans", `{"settings":{"index.indexed_fields":["0"]},"mappings":{"properties":`+buildWideObject(10_000, `{"type":"keyword"}`)+"}}")
	initialSize := measureLiveSize()
	for number := range updateCount {
		client.RequireStatus(200, "PUT /scans/_mapping", fmt.Sprintf(`{"properties":{"added%d":{"type":"long"}}}`, number))
		client.RequireStatus(200, "POST /scans/_search", `{"query":{"term":{"0":"a"}}}`)
	}
	if growth := measureLiveSize() - initialSize; growth > maxGrowth {
		t.Errorf("the live heap grew by %d bytes, expected at most %d", growth, maxGrowth)
	}
}

func TestScrollOfRoutingValuesPassesLargeDocuments(t *testing.T) {
	backend := apitest.NewBackend()
	writer := apitest.StartServer(t, httpapi.Options{Backend: backend})
	writer.RequireStatus(200, "PUT /scans", `{"settings":{"number_of_shards":1}}`)
	for _, path := range []string{"a?routing=P1", "b?routing=P1", "c?routing=P1", "a?routing=P2", "b?routing=P3"} {
		writer.RequireStatus(201, "PUT /scans/_doc/"+path, newDocumentOfSize(15<<20))
	}
	reader := apitest.StartServer(t, httpapi.Options{Backend: backend, MemoryBudget: 8 << 20})
	for _, routings := range []string{`"P1","P2"`, `"P2","P3"`} {
		response := reader.RequireStatus(200, "POST /scans/_search?scroll=1m&size=1&sort=_id", `{"query":{"terms":{"_routing":[`+routings+`]}}}`)
		requireField(t, response, "hits.hits.#._id", `["a"]`)
	}
}

func TestBucketsAreReservedBeforeTheyAreBuilt(t *testing.T) {
	const maxSize = 8 << 20
	client := apitest.StartServer(t, httpapi.Options{Backend: apitest.NewBackend(), MemoryBudget: maxSize})
	client.RequireStatus(200, "PUT /scans", `{"mappings":{"properties":{"time":{"type":"date"}}}}`)
	client.RequireStatus(201, "PUT /scans/_doc/1?routing=P", `{"time":["2026-01-01","2026-02-14"]}`)
	for options, expectedStatus := range map[string]int{
		`"fixed_interval":"1d"`: 200, `"fixed_interval":"1m"`: 413, `"fixed_interval":"1s"`: 400,
		`"fixed_interval":"4m","format":"yyyy'` + strings.Repeat("-", 240) + `'"`: 413,
	} {
		body := `{"size":0,"query":{"term":{"_routing":"P"}},"aggs":{"a":{"date_histogram":{"field":"time",` + options + "}}}}"
		size := measureAllocatedSize(func() { client.RequireStatus(expectedStatus, "POST /scans/_search", body) })
		if size > maxSize && !strings.Contains(options, "format") {
			t.Errorf("%s: allocated %d bytes, expected at most %d", options, size, maxSize)
		}
	}
}

func TestLargeMappingsKeepTheirDottedNames(t *testing.T) {
	client, _ := startServer(t)
	properties := strings.ReplaceAll(buildWideObject(4000, `{"type":"long"}`), `":{`, strings.Repeat(".a", 20)+`":{`)
	client.RequireStatus(200, "PUT /scans", `{"mappings":{"properties":`+properties+"}}")
	client.RequireStatus(200, "PUT /scans/_mapping", `{"properties":{"0.b":{"type":"long"}}}`)
	client.RequireStatus(200, "POST /scans/_search?sort=0.b,3999"+strings.Repeat(".a", 20), `{"query":{"term":{"_routing":"P"}}}`)
}

func TestMergeIntoLargeMappingsNeedsFreeMemory(t *testing.T) {
	backend := apitest.NewBackend()
	client := apitest.StartServer(t, httpapi.Options{Backend: backend, MemoryBudget: 32 << 20})
	mappings := `{"mappings":{"properties":` + strings.ReplaceAll(buildWideObject(1000, `{"type":"long"}`), `":{`, strings.Repeat(".a", 50)+`":{`) + "}}"
	client.RequireStatus(200, "PUT /_index_template/scans", `{"index_patterns":["scans*"],"template":`+mappings+"}")
	client.RequireStatus(200, "PUT /scans", "")
	const update = `{"properties":{"b":{"type":"long"}}}`
	reserved, released := make(chan struct{}), make(chan struct{})
	backend.SetFaults(apitest.Faults{InterceptExecute: func(requests []protocol.Request) error {
		backend.SetFaults(apitest.Faults{})
		requests[0].ReserveResult(20 << 20)
		close(reserved)
		<-released
		return backend.Execute(requests, 0)
	}})
	var background sync.WaitGroup
	background.Go(func() { client.Send("GET /scans/_doc/missing", "") })
	<-reserved
	creation, change := client.Send("PUT /scans-2", `{"mappings":`+update+"}"), client.Send("PUT /scans/_mapping", update)
	close(released)
	background.Wait()
	if creation.Status != 429 || change.Status != 429 {
		t.Errorf("a creation has the status %d and an update %d, expected 429 for both", creation.Status, change.Status)
	}
}
