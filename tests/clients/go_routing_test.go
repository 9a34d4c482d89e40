package clients

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/opensearch-project/opensearch-go/v4"
	"github.com/opensearch-project/opensearch-go/v4/opensearchapi"
	"github.com/opensearch-project/opensearch-go/v4/opensearchtransport"

	"syncset/internal/core/document"
	"syncset/internal/core/protocol"
	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

// routingObserver counts the requests with a routing value, and those of them that go to its primary.
type routingObserver struct {
	getPrimaryURL             func(routing string) string
	routedCount, primaryCount atomic.Int64
}

func (o *routingObserver) RoundTrip(request *http.Request) (*http.Response, error) {
	if routing := request.URL.Query().Get("routing"); routing != "" {
		if o.routedCount.Add(1); "http://"+request.URL.Host == o.getPrimaryURL(routing) {
			o.primaryCount.Add(1)
		}
	}
	return http.DefaultTransport.RoundTrip(request)
}

func TestGoClientSendsRoutedRequestsToTheirPrimaries(t *testing.T) {
	const indexName, shardCount, parcelCount = "scans-2027.01", 12, 300
	// A long failure timeout keeps the primaries in place on a busy machine.
	flags := []string{"--failure-timeout=30s"}
	cluster := testcluster.Start(t, devcluster.Options{ControllerCount: 1, NodeFlags: flags, ControllerFlags: flags})
	cluster.RequireIndex(indexName, shardCount, 2)
	index := &protocol.Index{Settings: &protocol.IndexSettings{ShardCount: shardCount, RoutingShardCount: document.GetDefaultRoutingShardCount(shardCount)}}
	var primaryURLs []string
	for shard := range shardCount {
		primary, _ := cluster.RequireCopies(indexName, shard)
		primaryURLs = append(primaryURLs, primary.URL)
	}
	observer := &routingObserver{getPrimaryURL: func(routing string) string { return primaryURLs[document.GetShardID(index, routing)] }}

	// The router never selects a node whose published address is also a seed URL.
	nodeURL, err := url.Parse(cluster.GetNodes()[0].URL)
	cluster.RequireNoError(err)
	loadBalancer := httptest.NewServer(httputil.NewSingleHostReverseProxy(nodeURL))
	defer loadBalancer.Close()
	router, err := opensearchtransport.NewDefaultRouter(
		opensearchtransport.WithShardCosts("r:base=0.001,r:amplify=0,replica=1000,write_replica=1000"))
	cluster.RequireNoError(err)
	client, err := opensearchapi.NewClient(opensearchapi.Config{Client: opensearch.Config{
		Addresses: []string{loadBalancer.URL}, Router: router, DiscoverNodesInterval: time.Second, Transport: observer, Context: t.Context(),
	}})
	cluster.RequireNoError(err)

	scanCount := 0
	sendRequests := func(parcelCount int) (primaryCount, routedCount int64) {
		for range parcelCount {
			scanCount++
			id, routing := fmt.Sprint("scan-", scanCount), fmt.Sprint("parcel-", scanCount)
			_, err := client.Document.Create(t.Context(), opensearchapi.DocumentCreateReq{
				Index: indexName, DocumentID: id, Body: strings.NewReader("{}"), Params: opensearchapi.DocumentCreateParams{Routing: routing, Timeout: time.Minute},
			})
			cluster.RequireNoError(err)
			_, err = client.Document.Get(t.Context(), opensearchapi.DocumentGetReq{Index: indexName, DocumentID: id, Params: opensearchapi.DocumentGetParams{Routing: routing}})
			cluster.RequireNoError(err)
			history, err := client.Search(t.Context(), &opensearchapi.SearchReq{
				Indices: []string{indexName}, Params: opensearchapi.SearchParams{Routing: []string{routing}},
				Body: strings.NewReader(fmt.Sprintf(`{"query":{"term":{"_routing":%q}}}`, routing)),
			})
			if cluster.RequireNoError(err); len(history.Hits.Hits) != 1 {
				t.Fatalf("history of %s is %+v, expected one scan", routing, history.Hits.Hits)
			}
		}
		return observer.primaryCount.Swap(0), observer.routedCount.Swap(0)
	}
	testcluster.WaitUntil(t, func(context.Context) error {
		if primaryCount, routedCount := sendRequests(100); primaryCount < routedCount {
			return fmt.Errorf("discovery or warm-up is incomplete: %d of %d requests reached their primary", primaryCount, routedCount)
		}
		return nil
	})
	primaryCount, routedCount := sendRequests(parcelCount)
	if t.Logf("%d of %d requests reached their primary", primaryCount, routedCount); 100*primaryCount < 99*routedCount {
		t.Error("expected at least 99%")
	}
}
