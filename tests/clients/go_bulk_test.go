package clients

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/opensearch-project/opensearch-go/v4"
	"github.com/opensearch-project/opensearch-go/v4/opensearchapi"
	"github.com/opensearch-project/opensearch-go/v4/opensearchutil"
	"github.com/tidwall/gjson"

	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

// Each client is given only one node's URL, which is killed after half of the scans.
const (
	scanCount   = 4000
	parcelCount = 100
)

func startScanCluster(t *testing.T) (cluster *testcluster.Cluster, seedNode *devcluster.Process) {
	cluster = testcluster.Start(t, devcluster.Options{ControllerCount: 1})
	cluster.RequireIndex("scans", 6, 2)
	seedNode, _ = cluster.RequireCopies("scans", 0)
	return cluster, seedNode
}

func getScanSource(number int) string { return fmt.Sprintf(`{"number":%d,"city":"Zürich"}`, number) }

// assertScansAreStored reads without the client under test.
func assertScansAreStored(t *testing.T, cluster *testcluster.Cluster) {
	t.Helper()
	hits := gjson.GetBytes(cluster.RequireStatus(http.StatusOK, http.MethodGet, "/scans/_search?size=10000", ""), "hits.hits").Array()
	if len(hits) != scanCount {
		t.Fatalf("the index has %d scans, expected %d", len(hits), scanCount)
	}
	for number, hit := range hits {
		if hit.Get("_source").Raw != getScanSource(number) || hit.Get("_routing").Str != fmt.Sprint("parcel-", number%parcelCount) {
			t.Fatalf("scan %d is %s", number, hit.Raw)
		}
	}
}

// gzipRecorder records the hosts that received compressed requests.
type gzipRecorder struct {
	t     *testing.T
	hosts sync.Map
	// killedHost is the only host whose broken connections are made retryable, once isKillStarted is set.
	killedHost    string
	isKillStarted atomic.Bool
}

func (r *gzipRecorder) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Header.Get("Content-Encoding") == "gzip" {
		r.hosts.Store(request.URL.Host, true)
	}
	if request.URL.Host != r.killedHost {
		return http.DefaultTransport.RoundTrip(request)
	}
	response, err := receiveWholeResponse(request)
	if err != nil {
		if !r.isKillStarted.Load() {
			r.t.Errorf("%s %s failed before the kill: %v", request.Method, request.URL, err)
		}
		// This client version reads bodies after its retry loop, and a closed idle connection is no net.Error.
		return nil, &net.OpError{Op: "read", Net: "tcp", Err: err}
	}
	return response, nil
}

func receiveWholeResponse(request *http.Request) (*http.Response, error) {
	response, err := http.DefaultTransport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	response.Body = io.NopCloser(bytes.NewReader(body))
	return response, err
}

func TestGoBulkIndexerWithDiscoveryAndGzipSurvivesANodeFailure(t *testing.T) {
	cluster, seedNode := startScanCluster(t)
	recorder := gzipRecorder{t: t, killedHost: seedNode.HTTPAddress}
	client, err := opensearchapi.NewClient(opensearchapi.Config{Client: opensearch.Config{
		Addresses: []string{seedNode.URL}, CompressRequestBody: true, Transport: &recorder, Context: t.Context(),
		DiscoverNodesOnStart: new(true), DiscoverNodesInterval: time.Second,
		RetryBackoff: func(attempt int) time.Duration { return time.Duration(attempt) * 50 * time.Millisecond },
	}})
	cluster.RequireNoError(err)
	// Given one address, this client version uses the discovered nodes only after a second discovery.
	testcluster.WaitUntil(t, func(ctx context.Context) error {
		_, err := client.Search(ctx, &opensearchapi.SearchReq{Indices: []string{"scans"}, Body: strings.NewReader("{}")})
		for _, node := range cluster.GetNodes() {
			if _, isUsed := recorder.hosts.Load(node.HTTPAddress); !isUsed && err == nil {
				err = fmt.Errorf("%s has received no compressed request", node.Name)
			}
		}
		return err
	})
	indexer, err := opensearchutil.NewBulkIndexer(opensearchutil.BulkIndexerConfig{
		Client: client, Index: "scans", NumWorkers: 4, FlushBytes: 8 << 10,
		OnError: func(_ context.Context, err error) { t.Logf("bulk indexer: %v", err) },
	})
	cluster.RequireNoError(err)
	for number := range scanCount {
		if number == scanCount/2 {
			recorder.isKillStarted.Store(true)
			seedNode.Kill()
		}
		cluster.RequireNoError(indexer.Add(t.Context(), opensearchutil.BulkIndexerItem{
			Action: "index", DocumentID: fmt.Sprintf("scan-%05d", number), Routing: new(fmt.Sprint("parcel-", number%parcelCount)),
			Body: strings.NewReader(getScanSource(number)),
		}))
	}
	cluster.RequireNoError(indexer.Close(t.Context()))
	if stats := indexer.Stats(); stats.NumIndexed != scanCount || stats.NumFailed != 0 {
		t.Errorf("indexer statistics are %+v, expected %d indexed", stats, scanCount)
	}
	assertScansAreStored(t, cluster)
}
