package httpapi_test

import (
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"syncset/internal/core/protocol"
	"syncset/internal/httpapi"
	"syncset/internal/httpapi/apitest"
	"syncset/internal/testutil"
)

// observedBackend calls observe after each Execute.
type observedBackend struct {
	*apitest.Backend
	observe func([]protocol.Request)
}

func (b observedBackend) Execute(requests []protocol.Request, timeout time.Duration) error {
	defer b.observe(requests)
	return b.Backend.Execute(requests, timeout)
}

func TestResultsStayWithinTheMemoryBudget(t *testing.T) {
	const budget, documentCount = 4 << 20, 200
	var hasExceededBudget atomic.Bool
	client := apitest.StartServer(t, httpapi.Options{MemoryBudget: budget, Backend: observedBackend{apitest.NewBackend(), func(requests []protocol.Request) {
		size := 0
		for _, request := range requests {
			for _, document := range request.ReadResult.Documents {
				size += len(document.Source)
			}
		}
		hasExceededBudget.CompareAndSwap(false, size > budget)
	}}})
	client.RequireStatus(200, "PUT /scans", `{"settings":{"number_of_shards":50}}`)
	var ids []string
	for i := range documentCount {
		ids = append(ids, fmt.Sprint(1000+i))
		client.RequireStatus(201, "PUT /scans/_doc/"+ids[i], newDocumentOfSize(100<<10))
	}
	// The shards' candidates exceed the budget together, but the page does not.
	page := client.RequireStatus(200, "GET /scans/_search?size=3", "")
	requireField(t, page, "hits.hits.#._id", `["1000","1001","1002"]`)
	requireField(t, page, "[hits.total.value,_shards.total]", "[200,50]")
	client.RequireStatus(413, "GET /scans/_search?size=200", "")
	client.RequireStatus(413, "POST /scans/_mget", `{"ids":[`+strings.Join(ids, ",")+"]}")
	if hasExceededBudget.Load() {
		t.Errorf("one request held results of more than the budget of %d bytes", budget)
	}
}

func TestReadRequestsFitTheTransport(t *testing.T) {
	var hasExceededLimit atomic.Bool
	client := apitest.StartServer(t, httpapi.Options{Backend: observedBackend{apitest.NewBackend(), func(requests []protocol.Request) {
		var frame []byte
		for _, request := range requests {
			frame = (&protocol.Attempt{Read: request.Read}).AppendTo(frame)
		}
		hasExceededLimit.CompareAndSwap(false, len(frame) > protocol.MaxReadResultSize)
	}}})
	client.RequireStatus(200, "PUT /scans", `{"settings":{"number_of_shards":100}}`)
	client.RequireStatus(400, "POST /scans/_mget?routing="+strings.Repeat("r", 1024), `{"ids":[1`+strings.Repeat(",1", 70_000)+"]}")
	var ids []string
	for i := range 1900 {
		ids = append(ids, fmt.Sprintf(`"%0500d"`, i))
	}
	client.RequireStatus(200, "POST /scans/_count", `{"query":{"ids":{"values":[`+strings.Join(ids, ",")+"]}}}")
	if hasExceededLimit.Load() {
		t.Errorf("one request sent reads of more than %d bytes at once", protocol.MaxReadResultSize)
	}
}

func TestResponseAmplificationIsBounded(t *testing.T) {
	const budget = 4 << 20
	client := apitest.StartServer(t, httpapi.Options{Backend: apitest.NewBackend(), MemoryBudget: budget})
	client.RequireStatus(201, "PUT /scans/_doc/1", `{"a":`+strings.Repeat("[", 90)+strings.Repeat("0,", 100_000)+"0"+strings.Repeat("]", 90)+"}")
	if size := len(client.RequireStatus(200, "GET /scans/_doc/1?pretty", "").Body); size > budget {
		t.Errorf("the indented response has %d bytes, expected at most %d", size, budget)
	}
	client.RequireStatus(413, "POST /"+strings.Repeat("x", 10_000)+"/_bulk", strings.Repeat(oneItemBulk, 1000))
}

func TestStalledUploadsDoNotBlockSmallWrites(t *testing.T) {
	for _, sentSize := range []int{9 << 10, 60 << 10} {
		client := apitest.StartServer(t, httpapi.Options{Backend: apitest.NewBackend(), MemoryBudget: 1 << 20})
		for range 64 { // At 64 KiB each, they would fill the budget four times.
			_, err := io.WriteString(dialServer(t, client),
				"PUT /scans/_doc/1 HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nContent-Length: 65536\r\n\r\n"+strings.Repeat(" ", sentSize))
			testutil.RequireNoError(t, err)
		}
		for range 200 {
			client.RequireStatus(201, "POST /scans/_doc", newDocumentOfSize(2<<10))
		}
	}
}
