package deployment

import (
	"cmp"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tidwall/gjson"

	"syncset/internal/testutil"
	"syncset/internal/tools/client"
	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

const (
	migratedParcelCount = 1500
	// deliveredVersion is a time in nanoseconds, which a float64 would round.
	deliveredVersion = 1_799_000_000_000_000_001
	deliveredSource  = `{"state":"delivered","barcode":1234567890123456789}`
)

// startScrollServer is a mock of OpenSearch's scroll API. It omits the page with index lostPage.
func startScrollServer(t *testing.T, lostPage int64) string {
	const pageSize = 1000
	var nextPage atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var hits []string
		body, _ := io.ReadAll(request.Body)
		if request.Method == http.MethodPost && (gjson.GetBytes(body, "version").Bool() || gjson.GetBytes(body, "scroll_id").Str == "cursor") {
			nextPage.CompareAndSwap(lostPage, lostPage+1)
			page := nextPage.Add(1) - 1
			for number := page * pageSize; number < min((page+1)*pageSize, migratedParcelCount); number++ {
				hits = append(hits, fmt.Sprintf(`{"_index":"scans","_id":"state-%d","_version":%d,"_score":null,"_routing":"parcel-%[1]d","_source":%[3]s,"sort":[0]}`,
					number, int64(deliveredVersion), deliveredSource))
			}
		}
		fmt.Fprintf(writer, `{"_scroll_id":"cursor","timed_out":false,"_shards":{"total":2,"successful":2,"failed":0},"hits":{"total":{"value":%d},"hits":[%s]}}`,
			migratedParcelCount, strings.Join(hits, ","))
	}))
	t.Cleanup(server.Close)
	return server.URL
}

// fillOpenSearch gives a real server the documents of the mock.
func fillOpenSearch(t *testing.T, url string) {
	var body []byte
	for number := range migratedParcelCount {
		body = fmt.Appendf(body, `{"index":{"_id":"state-%d","routing":"parcel-%[1]d","version":%d,"version_type":"external_gte"}}`+"\n%s\n", number, int64(deliveredVersion), deliveredSource)
	}
	source, err := client.New(client.Options{URLs: []string{url}})
	testutil.RequireNoError(t, err)
	defer source.Close()
	response, err := source.Send(t.Context(), http.MethodPost, "/scans/_bulk?refresh=true", body)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, response.CheckStatus())
}

// TestScrollExportKeepsVersions imports beside live writes. $SYNCSET_OPENSEARCH_URL replaces the mock by a disposable server.
func TestScrollExportKeepsVersions(t *testing.T) {
	sourceURL, path := os.Getenv("SYNCSET_OPENSEARCH_URL"), filepath.Join(t.TempDir(), "scans.jsonl.gz")
	if sourceURL != "" {
		fillOpenSearch(t, sourceURL)
	}
	cluster := testcluster.Start(t, devcluster.Options{ControllerCount: 1})
	cluster.RequireStatus(http.StatusOK, http.MethodPut, "/scans", `{"settings":{"number_of_shards":7},"mappings":{"_routing":{"required":true}}}`)
	writeState := func(expectedStatus, parcel int, version int64, state string) {
		target := fmt.Sprintf("/scans/_doc/state-%d?routing=parcel-%[1]d&version_type=external&version=%d", parcel, version)
		cluster.RequireStatus(expectedStatus, http.MethodPut, target, fmt.Sprintf(`{"state":%q}`, state))
	}
	// The scanners already write to syncset: one scan is late, and one is new.
	writeState(http.StatusCreated, 0, deliveredVersion-1, "in transit")
	writeState(http.StatusCreated, 1, deliveredVersion+1, "returned")

	export := []string{"export", "--from-opensearch", "--index=scans", "--output", path, "--url"}
	assertContains(t, runCommand(t, false, nil, append(export, startScrollServer(t, 1))...), "returned 1000 documents, expected 1500")
	assertContains(t, runCommand(t, true, nil, append(export, cmp.Or(sourceURL, startScrollServer(t, -1)))...), "1500 exported")
	assertContains(t, runCommand(t, true, nil, "import", "--index=scans", "--url", cluster.GetNodes()[0].URL, path), "1499 imported, 0 unchanged, 1 superseded")

	writeState(http.StatusConflict, 2, deliveredVersion-1, "in transit")
	writeState(http.StatusConflict, 2, deliveredVersion, "in transit")
	for parcel, expected := range []string{deliveredSource, `{"state":"returned"}`, deliveredSource} {
		assertContains(t, string(cluster.RequireStatus(http.StatusOK, http.MethodGet, fmt.Sprintf("/scans/_source/state-%d?routing=parcel-%[1]d", parcel), "")), expected)
	}
}
