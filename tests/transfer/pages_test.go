package transfer

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

// pageReader passes each page of the index scans to visit.
type pageReader func(cluster *testcluster.Cluster, shardCount, pageSize int, visit func(documents []gjson.Result))

func readFeedPages(cluster *testcluster.Cluster, _, pageSize int, visit func([]gjson.Result)) {
	for page := (gjson.Result{}); !page.Get("caught_up").Bool(); visit(page.Get("changes").Array()) {
		page = gjson.ParseBytes(cluster.RequireStatus(http.StatusOK, http.MethodGet, fmt.Sprintf("%s&size=%d&cursor=%s", feedPath, pageSize, page.Get("cursor").Str), ""))
	}
}

func newScrollReader(search string) pageReader {
	return func(cluster *testcluster.Cluster, _, pageSize int, visit func([]gjson.Result)) {
		page := cluster.RequireStatus(http.StatusOK, http.MethodPost, fmt.Sprint("/scans/_search?scroll=1m&timeout=60s&size=", pageSize), search)
		for gjson.GetBytes(page, "hits.hits.#").Int() > 0 {
			visit(gjson.GetBytes(page, "hits.hits").Array())
			page = cluster.RequireStatus(http.StatusOK, http.MethodGet, "/_search/scroll?timeout=60s&scroll_id="+gjson.GetBytes(page, "_scroll_id").Str, "")
		}
	}
}

func readExportPages(cluster *testcluster.Cluster, shardCount, pageSize int, visit func([]gjson.Result)) {
	for shard, after := 0, ""; shard < shardCount; {
		response, err := cluster.RequireClient().Send(context.Background(), http.MethodGet, fmt.Sprintf("/_syncset/export/scans?timeout=60s&shard=%d&size=%d&after=%s", shard, pageSize, after), nil)
		cluster.RequireNoError(err)
		cluster.RequireNoError(response.CheckStatus())
		var documents []gjson.Result
		for line := range strings.Lines(string(response.Body)) {
			documents = append(documents, gjson.Parse(line))
		}
		visit(documents)
		if after = response.Header.Get("X-Syncset-After"); after == "" {
			shard++
		}
	}
}

// checkPages writes parcelCount routing values of documentsPerParcel documents. Each reader must return every
// document once, and one in key order must not divide a routing value.
func checkPages(t *testing.T, nodeFlags []string, shardCount, pageSize, parcelCount, documentsPerParcel, documentSize int) {
	t.Parallel()
	cluster := testcluster.Start(t, devcluster.Options{NodeCount: 1, RackCount: 1, ControllerCount: 1, NodeFlags: nodeFlags})
	cluster.RequireIndex("scans", shardCount, 0)
	for parcel := range parcelCount {
		var body strings.Builder
		for number := range documentsPerParcel {
			fmt.Fprintf(&body, "{\"index\":{\"_id\":\"%d-%d\"}}\n{\"text\":\"%0*d\"}\n", parcel, number, documentSize, 0)
		}
		waitForText(t, `{"errors":false}`, func() string {
			return string(cluster.RequireStatus(http.StatusOK, http.MethodPost, fmt.Sprint("/scans/_bulk?atomic=true&filter_path=errors&routing=P", parcel), body.String()))
		})
	}
	for name, read := range map[string]pageReader{"feed": readFeedPages, "scroll": newScrollReader(""), "export": readExportPages, "scroll_by_id": newScrollReader(`{"sort":"_id"}`)} {
		receivedCounts := map[string]int{}
		read(cluster, shardCount, pageSize, func(documents []gjson.Result) {
			parcelSizes := map[string]int{}
			for _, document := range documents {
				receivedCounts[document.Get("_id").Str]++
				parcelSizes[document.Get("_routing").Str]++
			}
			for parcel, size := range parcelSizes {
				if size != documentsPerParcel && name != "scroll_by_id" || len(documents) > pageSize {
					t.Fatalf("%s: a page of %d documents has %d of the %d of parcel %s", name, len(documents), size, documentsPerParcel, parcel)
				}
			}
		})
		for id, count := range receivedCounts {
			if count != 1 {
				t.Fatalf("%s: document %s arrived %d times", name, id, count)
			}
		}
		if expectedCount := parcelCount * documentsPerParcel; len(receivedCounts) != expectedCount {
			t.Errorf("%s: %d documents arrived, expected %d", name, len(receivedCounts), expectedCount)
		}
	}
}

func TestPagesEndBetweenRoutingValues(t *testing.T) { checkPages(t, nil, 6, 10, 60, 3, 10) }

func TestLargePagesShrinkToASmallMemoryBudget(t *testing.T) {
	checkPages(t, []string{"--memory-budget=64MiB"}, 2, 10_000, 45, 10, 100_000)
}
