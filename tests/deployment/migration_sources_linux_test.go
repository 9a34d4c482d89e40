package deployment

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"syncset/internal/httpapi/apitest"
	"syncset/internal/testutil"
	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

const sourceScanCount = 9000

// writeScans stores scans from scan-0 on, with version 5 and 100 routing values.
func writeScans(t *testing.T, client *apitest.Client, index string, scanCount int, source string) {
	var body []byte
	for number := range scanCount {
		body = fmt.Appendf(body, `{"index":{"_id":"scan-%d","routing":"P%d","version":5,"version_type":"external"}}`+"\n"+`{"number":%[1]d,"details":%[3]s}`+"\n", number, number%100, source)
		if len(body) > 1<<20 || number == scanCount-1 {
			if response := client.RequireStatus(200, "POST /"+index+"/_bulk", string(body)); response.GetField("errors").Bool() {
				t.Fatalf("a write failed: %.1000s", response.Body)
			}
			body = nil
		}
	}
}

func (m *migration) createSourceIndex(name string, shardCount int) {
	m.source.RequireStatus(200, "PUT /"+name, fmt.Sprintf(
		`{"settings":{"number_of_shards":%d,"number_of_replicas":0},"mappings":{"dynamic":false,"properties":{"number":{"type":"long"}}}}`, shardCount))
}

// startSmallMigration creates the index in both clusters. Nothing writes to one cluster before the other, so differences need no time to settle.
func startSmallMigration(t *testing.T, nodeFlags ...string) *migration {
	t.Parallel()
	m := startMigration(t, devcluster.Options{NodeCount: 3, NodeFlags: nodeFlags})
	m.environment = append(m.environment, "SYNCSET_SETTLE_TIME=300ms", "SLICES=4")
	m.createSourceIndex(m.index, 1)
	m.target.RequireStatus(200, "PUT /"+m.index, `{"settings":{"number_of_shards":1}}`)
	return m
}

// routeSourceThrough makes the guide's commands reach OpenSearch through handleRequest, which can call forward.
func (m *migration) routeSourceThrough(handleRequest func(writer http.ResponseWriter, request *http.Request, forward func())) {
	sourceURL, err := url.Parse(m.source.URL)
	testutil.RequireNoError(m.t, err)
	proxy := httputil.NewSingleHostReverseProxy(sourceURL)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		handleRequest(writer, request, func() { proxy.ServeHTTP(writer, request) })
	}))
	m.t.Cleanup(server.Close)
	m.environment = append(m.environment, "OPENSEARCH_URL="+server.URL)
}

func TestMigrationCopiesEachKindOfIndex(t *testing.T) {
	clusters := startSmallMigration(t)
	// Each request makes INDEX from the index ORIGINAL, which has three shards.
	for kind, requests := range map[string][][2]string{
		"shrunk":    {{"POST /ORIGINAL/_shrink/INDEX", `{"settings":{"index.number_of_shards":1,"index.number_of_replicas":0}}`}},
		"split":     {{"POST /ORIGINAL/_split/INDEX", `{"settings":{"index.number_of_shards":6,"index.number_of_replicas":0}}`}},
		"cloned":    {{"POST /ORIGINAL/_clone/INDEX", `{"settings":{"number_of_replicas":0}}`}},
		"reindexed": {{"POST /_reindex", `{"source":{"index":"ORIGINAL"},"dest":{"index":"INDEX"}}`}},
		"restored": {
			{"PUT /_snapshot/INDEX", `{"type":"fs","settings":{"location":"INDEX"}}`},
			{"PUT /_snapshot/INDEX/first?wait_for_completion=true", `{"indices":"ORIGINAL","include_global_state":false}`},
			{"POST /_snapshot/INDEX/first/_restore?wait_for_completion=true", `{"rename_pattern":".+","rename_replacement":"INDEX"}`},
			{"DELETE /_snapshot/INDEX", ""},
		},
		"alias with routing": {{"PUT /ORIGINAL/_alias/INDEX", `{"routing":"P1"}`}},
		"alias of two indices with routing and a filter": {
			{"POST /ORIGINAL/_split/ORIGINAL-split", `{"settings":{"index.number_of_shards":6,"index.number_of_replicas":0}}`},
			{"PUT /ORIGINAL/_alias/INDEX", `{"search_routing":"P1","filter":{"range":{"number":{"lt":5000}}}}`},
			{"PUT /ORIGINAL-split/_alias/INDEX", `{"search_routing":"P1,P2,P3","filter":{"range":{"number":{"gte":5000}}}}`},
		},
	} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			m := clusters.forNewIndex(t)
			original := m.index + "-original"
			m.createSourceIndex(original, 3)
			writeScans(t, m.source, original, sourceScanCount, "0")
			for parcel := range 10 { // Each shard keeps one of these.
				m.source.Send(fmt.Sprintf("PUT /%s/_doc/state?routing=P%d", original, parcel), `{"number":0}`)
			}
			m.source.RequireStatus(200, "PUT /"+original+"/_block/write", "")
			m.source.RequireStatus(200, "POST /"+original+"/_refresh", "")
			names := strings.NewReplacer("ORIGINAL", original, "INDEX", m.index)
			for _, request := range requests {
				m.source.RequireStatus(200, names.Replace(request[0]), names.Replace(request[1]))
			}
			m.source.RequireStatus(200, "GET /_cluster/health/"+m.index+"?wait_for_status=yellow&wait_for_no_initializing_shards=true&timeout=5m", "")
			testcluster.WaitUntil(t, func(context.Context) error {
				if shards := m.source.Send("GET /"+m.index+"/_count", "").GetField("_shards"); shards.Get("successful").Int() != max(1, shards.Get("total").Int()) {
					return errors.New("a shard has not started")
				}
				return nil
			})
			m.target.RequireStatus(200, "PUT /"+m.index, `{"settings":{"number_of_shards":2}}`)

			m.runBlock(m.backfillBlock, true)
			expectedCount := m.source.RequireStatus(200, "GET /"+m.index+"/_count", "").GetField("count").Int()
			if count := m.target.RequireStatus(200, "GET /"+m.index+"/_count", "").GetField("count").Int(); count != expectedCount || count < sourceScanCount/10 {
				t.Errorf("syncset has %d documents, expected %d", count, expectedCount)
			}
			m.runBlock(m.compareBlock, true)
			m.target.RequireStatus(200, "DELETE /"+m.index, "")
			m.target.RequireStatus(200, "PUT /"+m.index, "")
			if count := strings.Count(m.runBlock(m.compareBlock, false), "missing_in_syncset"); count != int(expectedCount) {
				t.Errorf("compare reports %d documents as missing in an empty index, expected %d", count, expectedCount)
			}
		})
	}
}

// A restore in place keeps the uuid, but not the documents that an export has read.
func TestMigrationRefusesAnIndexThatIsRestoredMeanwhile(t *testing.T) {
	m := startSmallMigration(t)
	writeScans(t, m.source, m.index, 100, "0")
	repository := "/_snapshot/" + m.index
	m.source.RequireStatus(200, "PUT "+repository, `{"type":"fs","settings":{"location":"`+m.index+`"}}`)
	defer m.source.RequireStatus(200, "DELETE "+repository, "")
	m.source.RequireStatus(200, "PUT "+repository+"/first?wait_for_completion=true", `{"indices":"`+m.index+`","include_global_state":false}`)
	var restore sync.Once
	m.routeSourceThrough(func(_ http.ResponseWriter, request *http.Request, forward func()) {
		if strings.HasSuffix(request.URL.Path, "/_search") {
			restore.Do(func() {
				m.source.Send("POST /"+m.index+"/_close", "")
				m.source.Send("POST "+repository+"/first/_restore?wait_for_completion=true", "")
			})
		}
		forward()
	})
	assertContains(t, m.runBlock(m.backfillBlock, false), "was recreated or restored meanwhile")
}

// OpenSearch allows a scroll 1,024 slices, and an export can have more.
func TestMigrationComparesMoreSlicesThanAScrollHas(t *testing.T) {
	m := startSmallMigration(t)
	writeScans(t, m.source, m.index, 10_000, "0")
	m.source.RequireStatus(200, "POST /"+m.index+"/_refresh", "")
	expectedCount := m.source.RequireStatus(200, "POST /"+m.index+"/_search?scroll=1s", `{"slice":{"id":1023,"max":1024}}`).GetField("hits.total.value").Int()
	const command = `syncset compare --index "$INDEX" --opensearch-url "$OPENSEARCH_URL" --slice `
	assertContains(t, m.runBlock(command+"1023/2000", false), fmt.Sprintf("\n%d documents of OpenSearch", expectedCount))
	m.runBlock(command+"1024/2000", true)
}

// Each request of the comparison moves the document to a higher _seq_no.
func TestMigrationComparesRewrittenDocuments(t *testing.T) {
	m := startSmallMigration(t)
	writeScans(t, m.source, m.index, 3000, "0")
	writeScans(t, m.target, m.index, 3000, "0")
	var requestCount atomic.Int64
	m.routeSourceThrough(func(_ http.ResponseWriter, _ *http.Request, forward func()) {
		requestCount.Add(1)
		m.source.Send("PUT /"+m.index+"/_doc/state?refresh=true", "{}")
		forward()
	})
	assertContains(t, m.runBlock(m.compareBlock, false), `{"difference":"missing_in_syncset","_id":"state"`)
	if requestCount.Load() > 100 {
		t.Errorf("the comparison sent %d requests to OpenSearch, expected a few for each slice", requestCount.Load())
	}
}

func TestMigrationComparesAfterALostScroll(t *testing.T) {
	m := startSmallMigration(t)
	writeScans(t, m.source, m.index, 3000, "0")
	writeScans(t, m.target, m.index, 2999, "0")
	var scrollRequestCount atomic.Int64
	m.routeSourceThrough(func(writer http.ResponseWriter, request *http.Request, forward func()) {
		if request.Method == http.MethodPost && request.URL.Path == "/_search/scroll" && scrollRequestCount.Add(1) <= 2 {
			http.Error(writer, `{"error":{"type":"search_context_missing_exception"}}`, http.StatusNotFound)
			return
		}
		forward()
	})
	m.environment = append(m.environment, "SLICES=1")
	assertContains(t, m.runBlock(m.compareBlock, false), "3000 documents of OpenSearch and 2999 of syncset compared, 1 differ")
}

func TestMigrationComparesLargeDocuments(t *testing.T) {
	m := startSmallMigration(t, "--memory-budget=1GiB")
	m.environment = append(m.environment, "SLICES=1", "SYNCSET_RETRY_TIMEOUT=30s")
	writeScans(t, m.source, m.index, 1000, `"`+strings.Repeat("x", 40_000)+`"`)
	m.runBlock(m.backfillBlock, true)
	assertContains(t, m.runBlock(m.compareBlock, true), "1000 documents of OpenSearch and 1000 of syncset compared, 0 differ")
}

func TestMigrationRollsBackPurgedAndConcurrentDeletions(t *testing.T) {
	m := startSmallMigration(t, "--tombstone-retention=1s")
	m.source.RequireStatus(200, "PUT /"+m.index+"/_settings", `{"index.gc_deletes":-1}`) // As after 60 s with the default.
	writeScans(t, m.source, m.index, 100, "0")
	writeScans(t, m.target, m.index, 100, "0")
	m.runBlock(m.writeBlockBlock, true)
	m.target.RequireStatus(200, "DELETE /"+m.index+"/_doc/scan-7?routing=P7", "")
	m.target.RequireStatus(201, "PUT /"+m.index+"/_doc/later", "{}")
	testcluster.WaitUntil(t, func(context.Context) error {
		if strings.Contains(m.runBlock(`rm -f probe.cursor; syncset changes --index "$INDEX" --cursor-file probe.cursor`, true), `"scan-7"`) {
			return errors.New("the tombstone is not purged")
		}
		return nil
	})
	m.runBlock(m.rollbackBlock, true)
	m.source.RequireStatus(404, "GET /"+m.index+"/_doc/scan-7?routing=P7", "")

	// A dual writer deletes a document after the feed has been read, and before the import.
	statePath := "/" + m.index + "/_doc/state?version_type=external&refresh=true&version="
	m.target.RequireStatus(201, "PUT "+statePath+"5", "{}")
	m.source.RequireStatus(201, "PUT /"+m.index+"/_doc/only-here", "{}")
	m.routeSourceThrough(func(_ http.ResponseWriter, request *http.Request, forward func()) {
		if strings.HasSuffix(request.URL.Path, "/_bulk") {
			m.source.Send("DELETE "+statePath+"6", "")
			m.target.Send("DELETE "+statePath+"6", "")
		}
		forward()
	})
	_ = m.newCommand(m.rollbackBlock).Run() // It may list the line of that document.
	m.source.RequireStatus(404, "GET /"+m.index+"/_doc/state", "")
	m.target.RequireStatus(404, "GET /"+m.index+"/_doc/state", "")
	m.runBlock(m.rollbackBlock, true)
	m.source.RequireStatus(200, "DELETE /"+m.index+"/_doc/only-here", "")
	m.runBlock(m.compareBlock, true)
}

func TestMigrationFinishesAfterADualDeletion(t *testing.T) {
	m := startSmallMigration(t)
	writeScans(t, m.source, m.index, 100, "0")
	deletion := "DELETE /" + m.index + "/_doc/scan-7?routing=P7&version_type=external&version=6"
	m.target.RequireStatus(404, deletion, "")
	m.runBlock(m.backfillBlock, true)
	m.source.RequireStatus(200, deletion, "")
	m.runBlock(m.compareBlock, true)
}
