package upgrade

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

// pageFollower reads an index in small pages, each from the next of the cluster's nodes.
type pageFollower struct {
	*testcluster.Cluster
	t *testing.T
	// path precedes token in a request. The others are gjson paths in a page.
	path, tokenField, idsField string
	token                      string
	ids                        []string
	pageCount                  int
}

func (f *pageFollower) readPage() gjson.Result {
	f.t.Helper()
	f.pageCount++
	response, err := f.RequireClient(f.GetNodes()[f.pageCount%len(f.GetNodes())]).Send(f.t.Context(), http.MethodGet, f.path+f.token, nil)
	f.RequireNoError(err)
	f.RequireNoError(response.CheckStatus())
	return f.storePage(response.Body)
}

func (f *pageFollower) storePage(body []byte) gjson.Result {
	page := gjson.ParseBytes(body)
	for _, id := range page.Get(f.idsField).Array() {
		f.ids = append(f.ids, id.Str)
	}
	f.token = page.Get(f.tokenField).Str
	return page
}

func (f *pageFollower) requireEachOnce(prefix string, expectedCount int) {
	f.t.Helper()
	ids := slices.DeleteFunc(slices.Sorted(slices.Values(f.ids)), func(id string) bool { return !strings.HasPrefix(id, prefix) })
	if receivedCount := len(ids); receivedCount != expectedCount || len(slices.Compact(ids)) != expectedCount {
		f.t.Errorf("%s returned %d documents, expected each of %d once", f.path, receivedCount, expectedCount)
	}
}

// Cursors and a scroll id of the previous release pass between old and new nodes, and then the finalization.
func TestCursorsOfThePreviousReleaseKeepWorking(t *testing.T) {
	previous, latest := buildReleases(t)
	cluster := testcluster.Start(t, devcluster.Options{Executable: previous, NodeCount: 3, ControllerCount: 1})
	cluster.RequireIndex("scans", 24, 2)
	documentCount := 0
	writeDocuments := func(prefix string, count int) {
		var body strings.Builder
		for range count {
			fmt.Fprintf(&body, "{\"create\":{\"_id\":\"%s-%d\",\"routing\":\"P%d\"}}\n{}\n", prefix, documentCount, documentCount/3)
			documentCount++
		}
		cluster.RequireStatus(http.StatusOK, http.MethodPost, "/scans/_bulk?timeout=60s", body.String())
	}
	newFeed := func(query string) *pageFollower {
		return &pageFollower{Cluster: cluster, t: t, path: "/_syncset/changes/scans?timeout=60s&" + query + "&cursor=", tokenField: "cursor", idsField: "changes.#._id"}
	}
	writeDocuments("first", 1500)
	// The slow consumer and the stopped one have an open window in every shard.
	slow, stopped, waiting := newFeed("size=48"), newFeed("size=48"), newFeed("wait=20ms")
	scroll := &pageFollower{Cluster: cluster, t: t, path: "/_search/scroll?timeout=60s&scroll_id=", tokenField: "_scroll_id", idsField: "hits.hits.#._id"}
	scroll.storePage(cluster.RequireStatus(http.StatusOK, http.MethodGet, "/scans/_search?scroll=1m&size=50", ""))
	stopped.readPage()
	readPages := func() {
		for range 3 {
			writeDocuments("later", 10)
			slow.readPage()
			scroll.readPage()
			for !waiting.readPage().Get("caught_up").Bool() {
			}
			waiting.requireEachOnce("", documentCount)
		}
	}
	for _, process := range slices.Concat(cluster.GetNodes(), cluster.GetControllers()) {
		readPages()
		cluster.RequireNoError(process.Stop())
		process.Command[0] = latest
		cluster.RequireNoError(process.Start())
		cluster.RequireGreen()
	}
	readPages()
	finalizeUpgrade(t, latest, cluster.GetNodes()[0])
	readPages()
	for _, feed := range []*pageFollower{slow, stopped} {
		for !feed.readPage().Get("caught_up").Bool() {
		}
		feed.requireEachOnce("", documentCount)
	}
	for scroll.readPage().Get("hits.hits.#").Int() > 0 {
	}
	scroll.requireEachOnce("first", 1500)
}
