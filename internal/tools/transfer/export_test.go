package transfer

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strconv"
	"strings"
	"testing"
	"time"

	"syncset/internal/httpapi"
	"syncset/internal/httpapi/apitest"
	"syncset/internal/testutil"
	"syncset/internal/tools/client"
)

func TestReadAheadKeepsShardAndKeyOrder(t *testing.T) {
	const shardCount, documentCount = 3 * readAheadShardCount, 3 * maxPageDocumentCount
	server := apitest.StartServer(t, httpapi.Options{Backend: apitest.NewBackend()})
	server.RequireStatus(200, "PUT /scans", fmt.Sprintf(`{"settings":{"number_of_shards":%d}}`, shardCount))
	var body, expected, actual strings.Builder
	for i := range documentCount { // The shard of routing value 30 has several chunks, and some shards are empty.
		fmt.Fprintf(&body, "{\"create\":{\"_id\":%d,\"routing\":%d}}\n{\"padding\":\"%0200d\"}\n", i, min(i, 30), 0)
	}
	server.RequireStatus(200, "POST /scans/_bulk", body.String())
	for shard, after := 0, ""; shard < shardCount; {
		page := server.RequireStatus(200, fmt.Sprintf("GET /_syncset/export/scans?size=10000&shard=%d&after=%s", shard, after), "")
		expected.WriteString(page.Body)
		if after = page.Header.Get("X-Syncset-After"); after == "" {
			shard++
		}
	}
	count, err := Export(t.Context(), Options{Client: client.Options{URLs: []string{server.URL}}, Index: "scans"}, &actual)
	if err != nil || count != documentCount || actual.String() != expected.String() {
		t.Errorf("export has %d documents and error %v, expected the %d of a sequential read in the same order", count, err, documentCount)
	}
}

func TestExportThatFailsAtOnceEndsWithTheMarker(t *testing.T) {
	for _, refusedPath := range []string{"/", "/_syncset/export/scans"} {
		proxyURL, _ := startProxy(t, func(request *http.Request) int { return map[string]int{refusedPath: 403}[request.URL.Path] })
		var output strings.Builder
		if _, err := Export(t.Context(), buildOptions(proxyURL), &output); err == nil || output.String() != incompleteMarker+"\n" {
			t.Errorf("%s is refused: output is %q and error is %v, expected the marker", refusedPath, output.String(), err)
		}
	}
}

func TestExportFromOpenSearchRequiresASearchResult(t *testing.T) {
	const emptyResult = `{"hits":{"total":{"value":0,"relation":"eq"},"hits":[]}}`
	for _, body := range []string{"<html>Sign in</html>", "", "{}", `{"hits":{"hits":[]}}`, strings.TrimSuffix(emptyResult, "]}}"), emptyResult} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, body) }))
		t.Cleanup(server.Close)
		options := buildOptions(server.URL)
		options.IsOpenSearch = true
		if _, err := Export(t.Context(), options, io.Discard); (err == nil) != (body == emptyResult) {
			t.Errorf("the response %q gave the error %v", body, err)
		}
	}
}

func TestExportFromOpenSearchRequiresAMatchingIndex(t *testing.T) {
	for shardCount := range 2 {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			fmt.Fprintf(writer, `{"_shards":{"total":%d,"successful":%[1]d},"hits":{"total":{"value":0},"hits":[]}}`, shardCount)
		}))
		t.Cleanup(server.Close)
		options := buildOptions(server.URL)
		options.IsOpenSearch = true
		if _, err := Export(t.Context(), options, io.Discard); (err != nil) != (shardCount == 0) {
			t.Errorf("shardCount=%d: error is %v, expected one only without shards", shardCount, err)
		}
	}
}

// OpenSearch returns each _source as it was sent, which need not be valid JSON.
func TestExportFromOpenSearchAcceptsAByteOrderMarkAndNamesAnInvalidDocument(t *testing.T) {
	for source, expected := range map[string]string{"\uFEFF" + `{"event":"arrived"}`: `"_source":{"event":"arrived"}}`, `{/* comment */}`: `document "scan-1"`} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			hit := ""
			if request.URL.Query().Has("scroll") {
				hit = `{"_index":"scans","_id":"scan-1","_version":1,"_source":` + source + "}"
			}
			fmt.Fprintf(writer, `{"hits":{"total":{"value":1},"hits":[%s]}}`, hit)
		}))
		t.Cleanup(server.Close)
		options := buildOptions(server.URL)
		options.IsOpenSearch = true
		var output strings.Builder
		if _, err := Export(t.Context(), options, &output); !strings.Contains(fmt.Sprint(output.String(), err), expected) {
			t.Errorf("source=%q gave output=%q and error %v, expected %s", source, output.String(), err, expected)
		}
	}
}

func TestExportShrinksPagesThatDoNotArriveInTime(t *testing.T) {
	server := apitest.StartServer(t, httpapi.Options{Backend: apitest.NewBackend()})
	server.RequireStatus(201, "PUT /scans/_doc/1", "{}")
	target, err := url.Parse(server.URL)
	testutil.RequireNoError(t, err)
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if size, _ := strconv.Atoi(request.URL.Query().Get("size")); size < maxPageDocumentCount {
			httputil.NewSingleHostReverseProxy(target).ServeHTTP(writer, request)
			return
		}
		_ = http.NewResponseController(writer).Flush() // The body never ends.
		<-request.Context().Done()
	}))
	t.Cleanup(proxy.Close)
	options := buildOptions(proxy.URL)
	options.Client.Timeout, options.RetryTimeout = time.Second, 20*time.Second
	if count, err := Export(t.Context(), options, io.Discard); err != nil || count != 1 {
		t.Errorf("export has %d documents and error %v, expected 1", count, err)
	}
}
