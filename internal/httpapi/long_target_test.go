package httpapi_test

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"testing"

	"syncset/internal/core/protocol"
	"syncset/internal/httpapi"
	"syncset/internal/httpapi/apitest"
	"syncset/internal/testutil"
)

// startLongScroll returns an uncompressed id of over 4/3 of paddingSize bytes, whose next page has the hit "b".
func startLongScroll(t *testing.T, client *apitest.Client, paddingSize int) string {
	client.RequireStatus(200, "POST /scans/_bulk?routing=P", `{"index":{"_id":"a"}}`+"\n{}\n"+`{"index":{"_id":"b"}}`+"\n{}\n")
	body := `{"query":{"term":{"_routing":"P"}}` + strings.Repeat(" ", paddingSize) + "}"
	encoded, err := base64.RawURLEncoding.DecodeString(client.RequireStatus(200, "POST /scans/_search?scroll=1m&size=1", body).GetField("_scroll_id").Str)
	testutil.RequireNoError(t, err)
	token, err := protocol.DecodeCursorToken(encoded)
	testutil.RequireNoError(t, err)
	if reader, err := gzip.NewReader(bytes.NewReader(token.Scroll)); err == nil { // The id must keep the size of its padding.
		token.Scroll, err = io.ReadAll(reader)
		testutil.RequireNoError(t, err)
	}
	return base64.RawURLEncoding.EncodeToString(token.EncodePlain())
}

func TestScrollIDInTheURLMayExceedTheHeaderLimit(t *testing.T) {
	client := apitest.StartServer(t, httpapi.Options{Backend: apitest.NewBackend(), MemoryBudget: 32 << 20})
	for _, paddingSize := range []int{10 << 10, 12 << 10, 100 << 10, 1000 << 10} {
		scrollID := startLongScroll(t, client, paddingSize)
		for _, requestLine := range []string{"GET /_search/scroll/%s?scroll=1m", "POST /_search/scroll?scroll_id=%s"} {
			requireField(t, client.RequireStatus(200, fmt.Sprintf(requestLine, scrollID), ""), "hits.hits.#._id", `["b"]`)
		}
		client.RequireStatus(200, "DELETE /_search/scroll/"+scrollID, "")
	}
	client.RequireStatus(431, "GET /scans/_doc/"+strings.Repeat("x", 20<<10), "")
	client.RequireStatus(431, "GET /_search/scroll/"+strings.Repeat("x", 3<<20), "")
	scrollID := startLongScroll(t, client, 1000<<10)
	testutil.WaitUntil(t, "the refused target is released", func() bool { return client.Send("GET /_search/scroll/"+scrollID, "").Status == http.StatusOK })
}

// The request lines end on both sides of the 8 KiB that the HTTP library gets.
func TestLongTargetsKeepTheFramingOfPipelinedRequests(t *testing.T) {
	client := apitest.StartServer(t, httpapi.Options{Backend: apitest.NewBackend()})
	scrollID := startLongScroll(t, client, 0)
	for lineSize := 8<<10 - 2; lineSize < 8<<10+16; lineSize++ {
		const suffix = "1m HTTP/1.1\r\n"
		prefix := "GET /_search/scroll/" + scrollID + "?scroll="
		request := prefix + strings.Repeat("0", lineSize-len(prefix)-len(suffix)) + suffix + "Host: syncset\r\n\r\n"
		for _, writeSize := range []int{7, 1 << 20} {
			connection, err := net.Dial("tcp", strings.TrimPrefix(client.URL, "http://"))
			testutil.RequireNoError(t, err)
			for part := range slices.Chunk([]byte(strings.Repeat(request, 3)), writeSize) {
				_, err = connection.Write(part)
				testutil.RequireNoError(t, err)
			}
			reader := bufio.NewReader(connection)
			for range 3 {
				response, err := http.ReadResponse(reader, nil)
				testutil.RequireNoError(t, err)
				body, _ := io.ReadAll(response.Body)
				if _ = response.Body.Close(); !strings.Contains(string(body), `"_id":"b"`) {
					t.Fatalf("lineSize=%d, writeSize=%d: status=%d, expected the hit b: %.200s", lineSize, writeSize, response.StatusCode, body)
				}
			}
			_ = connection.Close()
		}
	}
}

func getLiveHeapSize() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // The contents of a sync.Pool survive one collection.
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

// The server discards such a connection's input for 2 s, after it has released the target's share of the budget.
func TestClosingConnectionHoldsNoLongTarget(t *testing.T) {
	const connectionCount, targetSize = 16, 2 << 20
	client := apitest.StartServer(t, httpapi.Options{Backend: apitest.NewBackend(), MemoryBudget: 1 << 30})
	request := formatClosingRequest("GET /_search/scroll/a/"+strings.Repeat("x", targetSize), "")
	initialSize := getLiveHeapSize()
	for range connectionCount {
		connection := dialServer(t, client)
		_, err := io.WriteString(connection, request)
		testutil.RequireNoError(t, err)
		_, err = io.Copy(io.Discard, connection)
		testutil.RequireNoError(t, err)
	}
	if growth := getLiveHeapSize() - initialSize; growth > 4*targetSize {
		t.Errorf("the heap grew by %d bytes, expected at most %d", growth, 4*targetSize)
	}
}

func TestListInALongTargetIsLimited(t *testing.T) {
	client := apitest.StartServer(t, httpapi.Options{Backend: apitest.NewBackend()})
	scrollID := startLongScroll(t, client, 0)
	for _, format := range []string{"GET /_search/scroll/%s%s", "DELETE /_search/scroll?scroll_id=%s%s", "GET /_search/scroll/%s?filter_path=hits%s"} {
		client.RequireStatus(200, fmt.Sprintf(format, scrollID, strings.Repeat(",", 19_999)), "")
		client.RequireStatus(400, fmt.Sprintf(format, scrollID, strings.Repeat("%2C", 20_000)), "")
	}
}

// The budget of all long targets is 2 MiB. An incomplete request line holds most of it.
func TestLongTargetGets429WhileOthersHoldTheBudget(t *testing.T) {
	client := apitest.StartServer(t, httpapi.Options{Backend: apitest.NewBackend(), MemoryBudget: 32 << 20})
	requestLine := "GET /_search/scroll/" + startLongScroll(t, client, 700<<10)
	testutil.WaitUntil(t, "the target gets 429", func() bool {
		connection := dialServer(t, client)
		defer connection.Close()
		_, _ = io.WriteString(connection, "GET /_search/scroll/"+strings.Repeat("x", 1500<<10)) // The server may refuse this one instead.
		status := client.Send(requestLine, "").Status
		if status != http.StatusOK && status != http.StatusTooManyRequests {
			t.Fatalf("status=%d, expected 200 or 429", status)
		}
		return status == http.StatusTooManyRequests
	})
	testutil.WaitUntil(t, "a retry succeeds", func() bool { return client.Send(requestLine, "").Status == http.StatusOK })
}
