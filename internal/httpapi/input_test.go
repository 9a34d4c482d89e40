package httpapi_test

import (
	"bufio"
	"compress/gzip"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidwall/gjson"
	"github.com/valyala/fasthttp"

	"syncset/internal/core/document"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi"
	"syncset/internal/httpapi/apitest"
	"syncset/internal/httpapi/jsonvalue"
)

func TestUnusualKeysRoundTripAndStayDistinct(t *testing.T) {
	client, _ := startServer(t)
	client.RequireStatus(200, "PUT /scans", `{"settings":{"number_of_shards":64}}`)
	values := []string{"a", "a/b", "/", "..", "%", "%2F", "a+b", "a b", "a,b", "?&#=", "\"\\", "\r\nX: 1", "\x00", "包裹", "📦", "_doc", "aa"}
	for _, routing := range values {
		for _, id := range values {
			target := "/scans/_doc/" + url.PathEscape(id) + "?routing=" + url.QueryEscape(routing)
			location := client.RequireStatus(201, "PUT "+target, "{}").Header.Get("Location")
			stored := client.RequireStatus(200, "GET "+location, "")
			requireField(t, stored, "_id", id)
			requireField(t, stored, "_routing", routing)
		}
		query := jsonvalue.AppendString(nil, `{"query":{"term":{"_routing":`, routing)
		history := client.RequireStatus(200, "POST /scans/_search?routing="+url.QueryEscape(routing), string(query)+"}}}")
		requireField(t, history, "hits.total.value", strconv.Itoa(len(values)))
	}
	requireField(t, client.RequireStatus(200, "GET /scans/_doc/a+b?routing=a+b", ""), "[_id,_routing]", `["a+b","a b"]`)
}

func TestSearchKeepsTheFirstHitsOfManyRounds(t *testing.T) {
	const documentCount, routingCount, hitCount = 6000, 300, 2000
	client, _ := startServer(t)
	var body strings.Builder
	routings := make([]string, routingCount)
	for i := range documentCount {
		routings[i%routingCount] = strconv.Itoa(i % routingCount)
		fmt.Fprintf(&body, "{\"create\":{\"_id\":\"%04d\",\"routing\":%d}}\n{}\n", i, i%routingCount)
	}
	client.RequireStatus(200, "POST /scans/_bulk", body.String())
	response := client.RequireStatus(200, "POST /scans/_search", fmt.Sprintf(`{"size":%d,"query":{"terms":{"_routing":[%s]}}}`, hitCount, strings.Join(routings, ",")))
	requireField(t, response, "hits.hits.#", strconv.Itoa(hitCount))
	for i, id := range response.GetField("hits.hits.#._id").Array() {
		if id.Str != fmt.Sprintf("%04d", i) {
			t.Fatalf("hit %d has id %s", i, id.Str)
		}
	}
}

func compressText(t *testing.T, text string) string {
	var compressed strings.Builder
	writer := gzip.NewWriter(&compressed)
	if _, err := io.WriteString(writer, text); err != nil || writer.Close() != nil {
		t.Fatal(err)
	}
	return compressed.String()
}

func TestBulkVariantsStoreTheSameDocuments(t *testing.T) {
	const clean = "{\"index\":{\"_id\":\"1\"}}\n{\"n\":1}\n{\"index\":{\"_id\":\"2\"}}\n{\"n\":2}\n"
	client, _ := startServer(t)
	for name, body := range map[string]string{
		"bom": "\ufeff" + clean, "crlf": strings.ReplaceAll(clean, "\n", "\r\n"), "blank": "\n" + strings.ReplaceAll(clean, "\n", "\n \n"),
		"gzip": compressText(t, clean),
	} {
		client.RequireStatus(200, "POST /"+name+"/_bulk", body,
			"Content-Encoding", map[string]string{"gzip": "gzip"}[name], "Content-Type", "application/vnd.opensearch+x-ndjson; compatible-with=7")
		if source := client.RequireStatus(200, "GET /"+name+"/_source/2", "").Body; source != `{"n":2}` {
			t.Errorf("%s: source is %q", name, source)
		}
	}
	client.RequireStatus(400, "POST /other/_bulk", strings.TrimSpace(clean))
	compressed := compressText(t, clean)
	client.RequireStatus(400, "POST /other/_bulk", compressed[:len(compressed)-4], "Content-Encoding", "gzip")
	client.RequireStatus(400, "POST /other/_bulk", clean, "Content-Encoding", "br")
	client.RequireStatus(406, "POST /other/_bulk", clean, "Content-Type", "text/plain")
	client.RequireStatus(404, "HEAD /other", "")
}

func TestBulkDoesNotStoreAnActionAsAnEmptyDocument(t *testing.T) {
	client, _ := startServer(t)
	client.RequireStatus(400, "POST /blank/_bulk", "{\"index\":{\"_id\":\"1\"}}\n\n{\"delete\":{\"_id\":\"2\"}}\n")
	client.RequireStatus(404, "HEAD /blank", "")
	// Without a blank line there is no ambiguity, and an empty object is never an action.
	client.RequireStatus(200, "POST /blank/_bulk", "{\"index\":{}}\n{\"delete\":{}}\n{\"index\":{}}\n\n{}\n")
}

func newDocumentOfSize(size int) string {
	return `{"a":"` + strings.Repeat("x", size-len(`{"a":""}`)) + `"}`
}

func TestLimits(t *testing.T) {
	client, _ := startServer(t)
	for excess, expectedStatuses := range [][2]int{{201, 201}, {400, 413}} {
		client.RequireStatus(expectedStatuses[0], "PUT /scans/_doc/"+strings.Repeat("i", protocol.MaxIDLength+excess), "{}")
		client.RequireStatus(expectedStatuses[0], "POST /scans/_doc?routing="+strings.Repeat("r", protocol.MaxRoutingLength+excess), "{}")
		arrayCount := document.MaxDepth - 1 + excess
		client.RequireStatus(expectedStatuses[0], "POST /scans/_doc", `{"b":[],"a":`+strings.Repeat("[", arrayCount)+strings.Repeat("]", arrayCount)+"}")
		largest := newDocumentOfSize(protocol.MaxSourceSize + excess)
		client.RequireStatus(expectedStatuses[1], "PUT /scans/_doc/large", largest)
		client.RequireStatus(expectedStatuses[1], "POST /scans/_doc", compressText(t, largest), "Content-Encoding", "gzip")
	}
	client.RequireStatus(400, "POST /scans/_doc", "{\"a\":\"\xff\"}")
	client.RequireStatus(400, "POST /scans/_mget", `{"ids":["large","large","large","large","large"]}`)
	client.RequireStatus(431, "GET /", "", "X-Padding", strings.Repeat("x", 20<<10))
	requireField(t, client.RequireStatus(200, "GET /scans/_count", ""), "count", "5")
}

func TestSortParameterTakesAList(t *testing.T) {
	client, _ := startServer(t)
	client.RequireStatus(200, "POST /scans/_bulk", "{\"index\":{\"_id\":\"a\"}}\n{}\n{\"index\":{\"_id\":\"b\"}}\n{}\n")
	requireField(t, client.RequireStatus(200, "GET /scans/_search?sort=_id:desc,_doc", ""), "hits.hits.#._id", `["b","a"]`)
	client.RequireStatus(400, "GET /scans/_search?sort=_id:desc,event", "")
}

func TestFilterCanHaveExactlyItsLimit(t *testing.T) {
	client, _ := startServer(t)
	client.RequireStatus(201, "PUT /scans/_doc/1", "{}")
	client.RequireStatus(200, "GET /scans/_doc/1?_source_includes=a,"+strings.Repeat("x", 4094), "")
	client.RequireStatus(400, "GET /scans/_doc/1?_source_includes=a,"+strings.Repeat("x", 4095), "")
}

func TestMemoryBudget(t *testing.T) {
	backend := apitest.NewBackend()
	client := apitest.StartServer(t, httpapi.Options{Backend: backend, MemoryBudget: 1 << 20})
	large := newDocumentOfSize(600 << 10)
	client.RequireStatus(413, "PUT /scans/_doc/1", newDocumentOfSize(1<<20))
	client.RequireStatus(413, "POST /scans/_bulk", strings.Repeat(oneItemBulk, 1000))

	entered, released, finished := make(chan struct{}), make(chan struct{}), make(chan int)
	backend.SetFaults(apitest.Faults{InterceptExecute: func([]protocol.Request) error {
		close(entered)
		<-released
		return io.EOF
	}})
	go func() { finished <- client.Send("PUT /scans/_doc/1", large).Status }()
	<-entered
	backend.SetFaults(apitest.Faults{})
	client.RequireStatus(429, "PUT /scans/_doc/2", large)
	client.RequireStatus(201, "PUT /scans/_doc/3", "{}")
	close(released)
	if status := <-finished; status != http.StatusInternalServerError {
		t.Errorf("status %d after an unexpected backend error, expected 500", status)
	}
	client.RequireStatus(201, "PUT /scans/_doc/2", large)
}

func TestBodiesUpTo64KiBUseTheShareOfSmallRequests(t *testing.T) {
	const budget = 4 << 20
	backend := apitest.NewBackend()
	client := apitest.StartServer(t, httpapi.Options{Backend: backend, MemoryBudget: budget})
	client.RequireStatus(201, "PUT /scans/_doc/0", "{}")
	entered, released := make(chan struct{}), make(chan struct{})
	backend.SetFaults(apitest.Faults{InterceptExecute: func([]protocol.Request) error {
		entered <- struct{}{}
		<-released
		return io.EOF
	}})
	var requests sync.WaitGroup
	for range 4 { // These leave under 32 KiB of the share of large requests.
		requests.Go(func() { client.Send("PUT /scans/_doc/1", newDocumentOfSize(budget*7/8/4-8<<10)) })
		<-entered
	}
	defer requests.Wait()
	defer close(released)
	backend.SetFaults(apitest.Faults{})
	client.RequireStatus(429, "PUT /scans/_doc/2", newDocumentOfSize(70<<10))
	client.RequireStatus(201, "PUT /scans/_doc/2", newDocumentOfSize(60<<10))
}

func dialServer(t testing.TB, client *apitest.Client) *net.TCPConn {
	connection, err := net.Dial("tcp", strings.TrimPrefix(client.URL, "http://"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = connection.Close() })
	return connection.(*net.TCPConn)
}

func requireRawStatus(t *testing.T, connection net.Conn, expectedStatus int) {
	t.Helper()
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if body, err := io.ReadAll(response.Body); err != nil || response.StatusCode != expectedStatus {
		t.Errorf("status %d, expected %d: %s, %v", response.StatusCode, expectedStatus, body, err)
	}
}

const rawBulkHeader = "POST /scans/_bulk HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\n"

func TestGzipBodyThatEndsBetweenMembersStoresNothing(t *testing.T) {
	client, _ := startServer(t)
	var padding strings.Builder
	for range 2000 { // The server buffers a small body before it calls the handler.
		padding.WriteString(rand.Text())
	}
	member := compressText(t, fmt.Sprintf("{\"index\":{}}\n{\"padding\":%q}\n", padding.String()))
	connection := dialServer(t, client)
	fmt.Fprintf(connection, "%sContent-Encoding: gzip\r\nContent-Length: %d\r\n\r\n%s", rawBulkHeader, 2*len(member), member)
	if err := connection.CloseWrite(); err != nil {
		t.Fatal(err)
	}
	requireRawStatus(t, connection, 400)
	client.RequireStatus(404, "HEAD /scans", "")
	client.RequireStatus(200, "POST /scans/_bulk", member+member, "Content-Encoding", "gzip")
}

func TestIncompleteRequestsStoreNothing(t *testing.T) {
	client := apitest.StartServer(t, httpapi.Options{Backend: apitest.NewBackend(), TransferTimeout: time.Second})
	items := strings.Repeat(oneItemBulk, 1000)
	partialRequests := []string{
		rawBulkHeader + "Content-Length: 99999\r\n\r\n" + items,
		rawBulkHeader + fmt.Sprintf("Transfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n", len(items), items),
		rawBulkHeader + "Content-Length: 99\r\n\r\n" + oneItemBulk,
		rawBulkHeader,
	}
	var stalled []net.Conn
	for _, partialRequest := range partialRequests {
		stalled = append(stalled, dialServer(t, client))
		fmt.Fprint(stalled[len(stalled)-1], partialRequest)
	}
	for _, partialRequest := range partialRequests[:2] {
		truncated := dialServer(t, client)
		fmt.Fprint(truncated, partialRequest)
		_ = truncated.CloseWrite()
		requireRawStatus(t, truncated, 400)
	}
	for _, connection := range stalled {
		requireRawStatus(t, connection, 408)
	}
	client.RequireStatus(404, "HEAD /scans", "")
}

func TestSuspendedConnectionResumes(t *testing.T) {
	t.Parallel()
	client, _ := startServer(t)
	connection := dialServer(t, client)
	for _, idleTime := range []time.Duration{0, 2500 * time.Millisecond, 0} {
		time.Sleep(idleTime)
		fmt.Fprintf(connection, "%sContent-Length: %d\r\n\r\n%s", rawBulkHeader, len(oneItemBulk), oneItemBulk)
		requireRawStatus(t, connection, 200)
	}
}

func TestExportPagesThroughExactSources(t *testing.T) {
	client, _ := startServer(t)
	expected := map[string]string{}
	for i := range 20 {
		id := strconv.Itoa(i)
		expected[id] = []string{`{"n": 1.0}`, "{\r\n \"n\": \"a\\nb\"\n}\n"}[i%2]
		client.RequireStatus(201, "PUT /scans/_doc/"+id+"?routing=P"+id, expected[id])
	}
	for shard := range apitest.NodeCount {
		for after, isFirst := "", true; isFirst || after != ""; isFirst = false {
			page := client.RequireStatus(200, fmt.Sprintf("GET /_syncset/export/scans?size=2&shard=%d&after=%s", shard, after), "")
			after = page.Header.Get("X-Syncset-After")
			for line := range strings.Lines(page.Body) {
				id, source := gjson.Get(line, "_id").Str, gjson.Get(line, "_source").Raw
				if exact := gjson.Get(line, "_source_text"); exact.Exists() {
					source = exact.Str
				}
				if !json.Valid([]byte(line)) || source != expected[id] {
					t.Errorf("line %q, expected source %q", line, expected[id])
				}
				delete(expected, id)
			}
		}
	}
	if len(expected) > 0 {
		t.Errorf("documents missing from the export: %v", expected)
	}
}

// FuzzRequest covers every request parser: no input may cause a 500 or an invalid JSON response.
func FuzzRequest(f *testing.F) {
	for _, path := range listScripts(f) {
		for _, step := range readScript(f, path) {
			f.Add(step.requestLine, step.body)
		}
	}
	f.Fuzz(func(t *testing.T, requestLine, body string) {
		if strings.Contains(requestLine, "wait_for") || strings.Contains(requestLine, "health/") {
			t.Skip("the request may wait until its timeout")
		}
		server := httpapi.NewServer(httpapi.Options{Backend: apitest.NewBackend()})
		for _, input := range [][2]string{{"PUT /scans/_doc/s1?routing=P1", `{"a":{"b":[1,{"c":"d"}]},"e":null}`}, {requestLine, body}} {
			var request fasthttp.RequestCtx
			method, target, _ := strings.Cut(input[0], " ")
			request.Request.Header.SetMethod(method)
			request.Request.Header.SetContentType("application/json")
			request.Request.SetRequestURI(target)
			request.Request.SetBodyStream(strings.NewReader(input[1]), len(input[1]))
			server.HandleRequest(&request)
			response := &request.Response
			isJSON := strings.HasPrefix(string(response.Header.ContentType()), "application/json")
			if response.StatusCode() == http.StatusInternalServerError || (isJSON && !json.Valid(response.Body())) {
				t.Errorf("status %d: %s", response.StatusCode(), response.Body())
			}
		}
	})
}
