package clients

import (
	"context"
	"fmt"
	"iter"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/opensearch-project/opensearch-go/v4"
	"github.com/opensearch-project/opensearch-go/v4/opensearchapi"
	"github.com/opensearch-project/opensearch-go/v4/opensearchutil"
	"github.com/tidwall/gjson"

	"syncset/internal/testutil"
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
type gzipRecorder struct{ hosts sync.Map }

func (r *gzipRecorder) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Header.Get("Content-Encoding") == "gzip" {
		r.hosts.Store(request.URL.Host, true)
	}
	return http.DefaultTransport.RoundTrip(request)
}

func TestGoBulkIndexerWithDiscoveryAndGzipSurvivesANodeFailure(t *testing.T) {
	cluster, seedNode := startScanCluster(t)
	var recorder gzipRecorder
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
	unanswered := indexScans(t, client, func(yield func(int) bool) {
		for number := range scanCount {
			if number == scanCount/2 {
				seedNode.Kill()
			}
			if !yield(number) {
				return
			}
		}
	})
	if remaining := indexScans(t, client, slices.Values(unanswered)); len(remaining) > 0 {
		t.Errorf("%d scans got no answer after the kill, expected none", len(remaining))
	}
	assertScansAreStored(t, cluster)
}

// unretriedErrorPattern matches the broken connections after which this client version does not
// retry, because Go reports them as neither a net.Error nor io.EOF of the round trip.
var unretriedErrorPattern = regexp.MustCompile(`failed to read body, status: 200|server closed idle connection`)

// indexScans returns the scans whose request ended with an unretriedErrorPattern. Any other failure
// of a request or an item fails the test.
func indexScans(t *testing.T, client *opensearchapi.Client, numbers iter.Seq[int]) (unanswered []int) {
	indexer, err := opensearchutil.NewBulkIndexer(opensearchutil.BulkIndexerConfig{
		Client: client, Index: "scans", NumWorkers: 4, FlushBytes: 8 << 10,
		OnError: func(_ context.Context, err error) { t.Logf("bulk indexer: %v", err) },
	})
	testutil.RequireNoError(t, err)
	var mutex sync.Mutex
	for number := range numbers {
		testutil.RequireNoError(t, indexer.Add(t.Context(), opensearchutil.BulkIndexerItem{
			Action: "index", DocumentID: fmt.Sprintf("scan-%05d", number), Routing: new(fmt.Sprint("parcel-", number%parcelCount)),
			Body: strings.NewReader(getScanSource(number)),
			OnFailure: func(_ context.Context, _ opensearchutil.BulkIndexerItem, _ opensearchapi.BulkRespItem, err error) {
				mutex.Lock()
				defer mutex.Unlock()
				if err != nil && unretriedErrorPattern.MatchString(err.Error()) {
					unanswered = append(unanswered, number)
				}
			},
		}))
	}
	testutil.RequireNoError(t, indexer.Close(t.Context()))
	if stats := indexer.Stats(); stats.NumFailed != uint64(len(unanswered)) || stats.NumIndexed+stats.NumFailed != stats.NumAdded {
		t.Errorf("indexer statistics are %+v, expected all indexed except %d unanswered", stats, len(unanswered))
	}
	return unanswered
}
