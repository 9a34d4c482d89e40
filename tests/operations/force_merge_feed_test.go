package operations

import (
	"bytes"
	"fmt"
	"net/http"
	"testing"

	"github.com/tidwall/gjson"

	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

func TestNoInterfaceReturnsADocumentAfterItsErasure(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, devcluster.Options{ControllerCount: 1})
	cluster.RequireIndex("scans", 1, 2)
	cluster.RequireGreen()
	sendGet := func(path string) []byte { return cluster.RequireStatus(http.StatusOK, http.MethodGet, path, "") }
	source := fmt.Sprintf(`{"signature": %q}`, erasedText)
	for _, query := range []string{"", "?flush=false"} {
		cluster.RequireStatus(http.StatusOK, http.MethodPost, "/scans/_bulk?timeout=60s", "{\"index\":{\"_id\":\"a\"}}\n{}\n")
		feedPath := "/_syncset/changes/scans?timeout=60s&cursor=" + gjson.GetBytes(sendGet("/_syncset/changes/scans?timeout=60s"), "cursor").Str
		sendGet(feedPath) // The primary now keeps its applied entries in memory for this consumer.
		cluster.RequireStatus(http.StatusOK, http.MethodPost, "/scans/_bulk?timeout=60s",
			"{\"index\":{\"_id\":\"deleted\"}}\n"+source+"\n{\"index\":{\"_id\":\"replaced\"}}\n"+source+"\n")
		scrollPath := "/_search/scroll?scroll_id=" + gjson.GetBytes(sendGet("/scans/_search?scroll=1m&size=1"), "_scroll_id").Str
		paths := []string{
			feedPath, scrollPath, "/scans/_doc/replaced", "/scans/_search", "/scans/_search?sort=_id", "/_syncset/export/scans?shard=0", "/_syncset/changes/scans",
		}
		for _, path := range paths { // These reads also fill the caches.
			if response := sendGet(path); !bytes.Contains(response, []byte(erasedText)) {
				t.Fatalf("GET %s answered %s before the deletion, expected the document", path, response)
			}
		}
		cluster.RequireStatus(http.StatusOK, http.MethodPost, "/scans/_bulk?timeout=60s", "{\"delete\":{\"_id\":\"deleted\"}}\n{\"index\":{\"_id\":\"replaced\"}}\n{}\n")
		if response := cluster.RequireStatus(http.StatusOK, http.MethodPost, "/scans/_forcemerge"+query, ""); !bytes.Contains(response, []byte(`"failed":0`)) {
			t.Fatalf("_forcemerge%s answered %s, expected no failure", query, response)
		}
		for _, path := range paths {
			if response := sendGet(path); bytes.Contains(response, []byte(erasedText)) {
				t.Errorf("GET %s answered %s after _forcemerge%s", path, response, query)
			}
		}
		cluster.RequireStatus(http.StatusNotFound, http.MethodGet, "/scans/_doc/deleted", "")
		if changes := gjson.GetBytes(sendGet(feedPath), "changes.#.[_id,deleted]").Raw; changes != `[["deleted",true],["replaced",false]]` {
			t.Errorf("the feed has the changes %s after _forcemerge%s, expected the deletion and the replacement", changes, query)
		}
	}
}
