package httpapi_test

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"net"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/valyala/fasthttp"

	"syncset/internal/httpapi"
	"syncset/internal/httpapi/apitest"
	"syncset/internal/httpapi/rest"
	"syncset/internal/testutil"
)

func measureAllocatedSize(run func()) int {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	run()
	runtime.ReadMemStats(&after)
	return int(after.TotalAlloc - before.TotalAlloc)
}

// buildWideObject returns an object with memberCount members that all have value.
func buildWideObject(memberCount int, value string) string {
	members := make([]string, memberCount)
	for i := range members {
		members[i] = fmt.Sprintf(`"%d":%s`, i, value)
	}
	return "{" + strings.Join(members, ",") + "}"
}

// limitedPrincipal has every role on one index, or nothing if that name is empty.
type limitedPrincipal string

func (p limitedPrincipal) IsAllowed(_ rest.Role, index string) bool {
	return p != "" && index == string(p)
}
func (p limitedPrincipal) IsAllowedOnAnyIndex(rest.Role) bool        { return p != "" }
func (limitedPrincipal) IsCreationAllowed(string, string, bool) bool { return false }

// requireRefusalWithoutBody announces a body that it never sends.
func requireRefusalWithoutBody(t *testing.T, client *apitest.Client, requestLine string) {
	connection := dialServer(t, client)
	defer connection.Close()
	_, err := io.WriteString(connection, requestLine+" HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nTransfer-Encoding: chunked\r\n\r\n")
	testutil.RequireNoError(t, cmp.Or(err, connection.SetReadDeadline(time.Now().Add(10*time.Second))))
	if statusLine, err := bufio.NewReader(connection).ReadString('\n'); !strings.Contains(statusLine, " 403 ") {
		t.Fatalf("%s: statusLine=%q, error=%v, expected 403 before the body", requestLine, statusLine, err)
	}
}

func TestNoRouteExpandsItsBodyWithoutBound(t *testing.T) {
	// Without a deadline, the filters below take minutes.
	const maxAllocatedSize, maxDuration = 32 << 20, testutil.TimeoutFactor * 10 * time.Second
	list, pattern := "[1"+strings.Repeat(",1", 500_000)+"]", strings.Repeat("*a", 2000)+"z"
	nested, source := `{"`+strings.Repeat("x", 50_000)+`":`+buildWideObject(2000, "1")+"}", `"_source":{"excludes":["`+pattern+`"]}`
	bodies := []string{
		`{"settings":` + nested + "}", `{"persistent":` + nested + "}", `{"template":{"settings":` + nested + "}}",
		`{"sort":` + list + "}", `{"docs":[{"_id":"1","stored_fields":` + list + "}]}", `{"search_after":` + list + "}",
		`{"query":{"bool":{"filter":` + list + "}}}", `{"query":{"ids":{"values":` + list + "}}}", `{"scroll_id":` + list + "}",
		"{" + source + "}", `{"docs":[{"_index":"scans","_id":"names",` + source + "}]}", `{"doc":{},` + source + "}",
		`{"update":{"_index":"scans","_id":"names",` + source + "}}\n{\"doc\":{}}\n",
	}
	backend, variablePattern := apitest.NewBackend(), regexp.MustCompile(`\{\w+\}`)
	startLimitedServer := func(principal limitedPrincipal) *apitest.Client {
		return apitest.StartServer(t, httpapi.Options{Backend: backend, Authenticate: func(*fasthttp.RequestCtx, rest.Role) (rest.Principal, error) {
			return principal, nil
		}})
	}
	options := httpapi.Options{Backend: backend}
	administrator, withoutRole, ofOtherIndex := apitest.StartServer(t, options), startLimitedServer(""), startLimitedServer("other")
	for _, route := range httpapi.NewRoutes(options) {
		for _, path := range route.Paths {
			requestLine := route.Methods[0] + " " + variablePattern.ReplaceAllString(strings.ReplaceAll(path, "{id}", "names"), "scans")
			if route.MaxBodySize > 0 {
				requireRefusalWithoutBody(t, withoutRole, requestLine)
			}
			// The items of a _bulk or an _mget can name other indices.
			if route.MaxBodySize > 0 && strings.Contains(path, "{index}") && route.Name != "bulk" && route.Name != "mget" {
				requireRefusalWithoutBody(t, ofOtherIndex, requestLine)
			}
			if path != route.Paths[0] || route.MaxBodySize < len(list) && !route.ServesDocuments {
				continue
			}
			if requestLine += "?"; slices.Contains(route.Parameters, "timeout") {
				requestLine += "timeout=100ms"
			}
			administrator.Send("PUT /scans/_doc/names", `{"`+strings.Repeat("a", 2<<20)+`":1}`)
			checkRequest := func(requestLine, body string) {
				startTime := time.Now()
				size := measureAllocatedSize(func() { sendIgnoringReset(t, administrator, requestLine, body) })
				if duration := time.Since(startTime); size > maxAllocatedSize || duration > maxDuration {
					t.Fatalf("%.80s with %.30s allocated %d bytes in %v, expected at most %d in %v", requestLine, body, size, duration, maxAllocatedSize, maxDuration)
				}
			}
			checkRequest(requestLine+"&filter_path=**."+pattern, "")
			checkRequest(requestLine+"&_source_excludes="+pattern, "")
			for _, body := range bodies {
				checkRequest(requestLine, body)
			}
		}
	}
	requireRefusalWithoutBody(t, ofOtherIndex, "POST /other,scans/_search")
}

func TestFilterThatTimesOutGivesNoPartialSource(t *testing.T) {
	client := apitest.StartServer(t, httpapi.Options{Backend: apitest.NewBackend()})
	client.RequireStatus(201, "PUT /scans/_doc/1", `{"`+strings.Repeat("a", 200_000)+`":1}`)
	pattern := strings.Repeat("*a", 2000) + "z"
	for _, query := range []string{"_source_excludes=" + pattern, "filter_path=-**." + pattern} {
		requireField(t, client.RequireStatus(503, "GET /scans/_doc/1?timeout=100ms&"+query, ""), "error.type", "timeout_exception")
	}
	update := client.RequireStatus(200, "POST /scans/_update/1?timeout=1s&_source_excludes="+pattern, `{"doc":{"`+strings.Repeat("a", 4<<20)+`":1}}`)
	requireField(t, update, "[result,get]", `["updated"]`)
}

// sendIgnoringReset tolerates a server that refuses the request and closes the connection before it has read body.
func sendIgnoringReset(t *testing.T, client *apitest.Client, requestLine, body string) {
	connection := dialServer(t, client)
	defer connection.Close()
	_, _ = io.WriteString(connection, formatClosingRequest(requestLine, body))
	_, _ = io.Copy(io.Discard, connection)
}

func formatClosingRequest(requestLine, body string) string {
	return fmt.Sprintf("%s HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n", requestLine, len(body)) + body
}

func TestSettingDepthIsLimited(t *testing.T) {
	backend := apitest.NewBackend()
	client := apitest.StartServer(t, httpapi.Options{Backend: backend})
	name := "index.analysis" + strings.Repeat(".a", 1000)
	client.RequireStatus(400, "PUT /scans", `{"settings":{"`+name+`":1}}`)
	client.RequireStatus(200, "PUT /scans", `{"settings":{"refresh_interval":"1s"}}`)
	client.RequireStatus(400, "PUT /scans/_settings", `{"`+name+`":1}`)

	backend.GetState().Indices["scans"].Settings.OtherSettings[name] = "1" // An earlier release accepted it.
	if objectCount := strings.Count(client.RequireStatus(200, "GET /_settings", "").Body, "{"); objectCount < 100 || objectCount > 110 {
		t.Errorf("objectCount=%d, expected the stored name to be nested 100 levels deep", objectCount)
	}
	client.RequireStatus(200, "PUT /scans/_settings", `{"refresh_interval":"2s"}`)
	client.RequireStatus(200, "PUT /scans/_settings", `{"`+name+`":null}`)
	if strings.Contains(client.RequireStatus(200, "GET /_settings", "").Body, "analysis") {
		t.Error("null did not remove the stored setting")
	}
}

func TestWriteDoesNotWaitForUnconfiguredCopies(t *testing.T) {
	client := apitest.StartServer(t, httpapi.Options{Backend: apitest.NewBackend()})
	client.RequireStatus(200, "PUT /scans", "")
	startTime := time.Now()
	client.RequireStatus(503, "PUT /scans/_doc/1?wait_for_active_shards=4&timeout=20s", "{}")
	if elapsed := time.Since(startTime); elapsed >= 20*time.Second {
		t.Errorf("elapsed=%v, expected a refusal before the timeout", elapsed)
	}
}

// waitObservingBackend records that a request has waited for a state.
type waitObservingBackend struct {
	*apitest.Backend
	hasWaited atomic.Bool
}

func (b *waitObservingBackend) GetStateChanged() <-chan struct{} {
	b.hasWaited.Store(true)
	return b.Backend.GetStateChanged()
}

func TestDisconnectedWriteReleasesItsMemory(t *testing.T) {
	t.Run("plain", func(t *testing.T) { checkDisconnectedWrite(t, "") })
	t.Run("pipelined", func(t *testing.T) { checkDisconnectedWrite(t, "\r\n") })
}

// checkDisconnectedWrite sends trailingInput while the write waits.
func checkDisconnectedWrite(t *testing.T, trailingInput string) {
	backend := &waitObservingBackend{Backend: apitest.NewBackend()}
	administrator := apitest.StartServer(t, httpapi.Options{Backend: backend.Backend})
	administrator.RequireStatus(200, "PUT /scans", `{"settings":{"number_of_replicas":1}}`)
	backend.SetFaults(apitest.Faults{IsRecoveryStalled: true})
	administrator.RequireStatus(200, "PUT /scans/_settings", `{"number_of_replicas":2}`)
	defer administrator.Send("DELETE /scans", "") // A write that still waits would block the server's shutdown.

	client, body := apitest.StartServer(t, httpapi.Options{Backend: backend, MemoryBudget: 1 << 20}), newDocumentOfSize(600<<10)
	connection := dialServer(t, client)
	_, err := io.WriteString(connection, formatClosingRequest("PUT /scans/_doc/abandoned?wait_for_active_shards=all&timeout=10m", body))
	testutil.RequireNoError(t, err)
	testutil.WaitUntil(t, "the write waits for the third copy", backend.hasWaited.Load)
	// The client sends all of a compressed body before the 429 closes the connection.
	compressed := string(fasthttp.AppendGzipBytes(nil, []byte(newDocumentOfSize(400<<10))))
	client.RequireStatus(429, "POST /scans/_doc", compressed, "Content-Encoding", "gzip")
	_, err = io.WriteString(connection, trailingInput)
	testutil.RequireNoError(t, cmp.Or(err, connection.Close()))
	testutil.WaitUntil(t, "another write fits in the budget", func() bool {
		return client.Send("POST /scans/_doc", compressed, "Content-Encoding", "gzip").Status == 201
	})
	client.RequireStatus(404, "GET /scans/_doc/abandoned", "")
}

func TestFilterScansEachNameOnce(t *testing.T) {
	client := apitest.StartServer(t, httpapi.Options{Backend: apitest.NewBackend()})
	client.RequireStatus(201, "PUT /scans/_doc/1", `{"`+strings.Repeat("x", 100_000)+`":`+buildWideObject(10_000, "1")+"}")
	startTime := time.Now()
	client.RequireStatus(200, "GET /scans/_doc/1?_source_excludes=*.signature", "")
	if elapsed := time.Since(startTime); elapsed > 8*time.Second {
		t.Errorf("elapsed=%v, expected a response within the default timeout", elapsed)
	}
}

func TestMergeMemoryIsProportionalToTheBody(t *testing.T) {
	client := apitest.StartServer(t, httpapi.Options{Backend: apitest.NewBackend()})
	client.RequireStatus(201, "PUT /scans/_doc/1", "{}")
	body := `{"doc":` + buildWideObject(2000, strings.Repeat(`{"":`, 90)+"1"+strings.Repeat("}", 90)) + "}"
	if size := measureAllocatedSize(func() { client.RequireStatus(200, "POST /scans/_update/1", body) }); size > 30*len(body) {
		t.Errorf("an update of %d bytes allocated %d, expected at most 30 times its size", len(body), size)
	}
}

func TestSlowMetadataReadersDoNotBlockWrites(t *testing.T) {
	client := apitest.StartServer(t, httpapi.Options{Backend: apitest.NewBackend(), MemoryBudget: 32 << 20})
	for i := range 12 {
		client.RequireStatus(200, fmt.Sprint("PUT /scans-", i), `{"mappings":{"_meta":`+newDocumentOfSize(1000<<10)+"}}")
	}
	var connections []net.Conn
	defer func() {
		for _, connection := range connections {
			_ = connection.Close()
		}
	}()
	for range 6 {
		connection := dialServer(t, client)
		connections = append(connections, connection)
		_, err := io.WriteString(connection, formatClosingRequest("GET /_mapping", ""))
		testutil.RequireNoError(t, err)
		_, err = connection.Read(make([]byte, 1))
		testutil.RequireNoError(t, err)
	}
	client.RequireStatus(201, "PUT /scans-0/_doc/1", "{}")
}

func TestLongPatternListEndsAtItsTimeout(t *testing.T) {
	client := apitest.StartServer(t, httpapi.Options{Backend: apitest.NewBackend()})
	for i := range 200 {
		client.RequireStatus(200, fmt.Sprint("PUT /scans-", i), `{"settings":{"number_of_shards":1}}`)
	}
	response := client.RequireStatus(503, "GET /*"+strings.Repeat(",*", 7000)+"/_count?timeout=1ms", "")
	requireField(t, response, "error.type", "timeout_exception")
}

func TestMappingCannotGrowUntilItBlocksSettings(t *testing.T) {
	client := apitest.StartServer(t, httpapi.Options{Backend: apitest.NewBackend()})
	client.RequireStatus(200, "PUT /scans", `{"mappings":{"_meta":`+newDocumentOfSize(600<<10)+"}}")
	client.RequireStatus(400, "PUT /scans/_mapping", `{"properties":`+buildWideObject(25_000, `{"type":"keyword"}`)+"}")
	client.RequireStatus(200, "PUT /scans/_settings", `{"retention":"90d"}`)
}

func TestEveryAcceptedTemplateCanCreateAnIndex(t *testing.T) {
	backend := apitest.NewBackend()
	client := apitest.StartServer(t, httpapi.Options{Backend: backend})
	template := `{"index_patterns":["scans"],"template":{"mappings":{"_meta":` + newDocumentOfSize(1022<<10) + "}}}"
	if status := client.Send("PUT /_index_template/scans", template).Status; status != 400 {
		t.Errorf("status=%d, expected 400 for a template above the limit of an index", status)
	}
	client.RequireStatus(200, "PUT /_index_template/scans", `{"index_patterns":["scans"]}`)
	backend.GetState().Templates["scans"].Body = []byte(template) // An earlier release accepted it.
	client.RequireStatus(400, "PUT /scans", `{"mappings":{"properties":{}}}`)
	client.RequireStatus(201, "PUT /scans/_doc/1", "{}")
}

func TestDottedNamesOfMappedFieldsAreLimited(t *testing.T) {
	client := apitest.StartServer(t, httpapi.Options{Backend: apitest.NewBackend()})
	client.RequireStatus(200, "PUT /scans", "")
	for i, expectedStatus := range []int{200, 400} { // Each adds 3 MB of names.
		name := fmt.Sprint(strings.Repeat("x", 10_000), i)
		client.RequireStatus(expectedStatus, "PUT /scans/_mapping", `{"properties":{"`+name+`":{"properties":`+buildWideObject(300, `{"type":"long","store":true}`)+"}}}")
	}
}

func TestComparisonOfTemplatesEndsAtItsTimeout(t *testing.T) {
	client := apitest.StartServer(t, httpapi.Options{Backend: apitest.NewBackend()})
	template := `{"index_patterns":["x*"` + strings.Repeat(`,"x*"`, 19_999) + "]}"
	client.RequireStatus(200, "PUT /_index_template/x", template)
	client.RequireStatus(503, "PUT /_index_template/y?timeout=100ms", strings.ReplaceAll(template, "x*", "y*"))
}
