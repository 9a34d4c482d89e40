package httpapi_test

import (
	"fmt"
	"io"
	"net"
	"regexp"
	"runtime"
	"strings"
	"testing"
	"time"

	"syncset/internal/httpapi"
	"syncset/internal/httpapi/apitest"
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

func TestNoRouteExpandsItsBodyWithoutBound(t *testing.T) {
	const maxAllocatedSize = 32 << 20
	list := "[1" + strings.Repeat(",1", 500_000) + "]"
	nested := `{"` + strings.Repeat("x", 50_000) + `":` + buildWideObject(2000, "1") + "}"
	bodies := []string{
		`{"settings":` + nested + "}", `{"persistent":` + nested + "}", `{"template":{"settings":` + nested + "}}",
		`{"sort":` + list + "}", `{"docs":[{"_id":"1","stored_fields":` + list + "}]}", `{"search_after":` + list + "}",
		`{"query":{"bool":{"filter":` + list + "}}}", `{"query":{"ids":{"values":` + list + "}}}", `{"scroll_id":` + list + "}",
	}
	backend, variablePattern := apitest.NewBackend(), regexp.MustCompile(`\{\w+\}`)
	options := httpapi.Options{Backend: backend}
	administrator, unauthorized := apitest.StartServer(t, options), startServerAs(t, backend)
	for _, route := range httpapi.NewRoutes(options) {
		if route.MaxBodySize < len(list) {
			continue
		}
		requestLine := route.Methods[0] + " " + variablePattern.ReplaceAllString(route.Paths[0], "scans")
		for _, body := range bodies {
			for _, client := range []*apitest.Client{unauthorized, administrator} {
				if size := measureAllocatedSize(func() { sendIgnoringReset(t, client, requestLine, body) }); size > maxAllocatedSize {
					t.Errorf("%s with %.30s allocated %d bytes, expected at most %d", requestLine, body, size, maxAllocatedSize)
				}
			}
		}
	}
	for _, requestLine := range []string{"PUT /scans", "PUT /scans/_settings", "PUT /scans/_mapping"} {
		unauthorized.RequireStatus(403, requestLine, "invalid JSON")
	}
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
