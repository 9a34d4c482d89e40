package transfer

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"

	"github.com/tidwall/gjson"
)

// The search index's --tombstone-retention has the effect of OpenSearch's index.gc_deletes.
func TestSearchConsumerRemovesADocumentThatALateRequestHasRevived(t *testing.T) {
	for name, status := range map[string]int{"the consumer exits": http.StatusForbidden, "the consumer retries": http.StatusGatewayTimeout} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startConsumerFixture(t, 1, "--tombstone-retention=1s")
			nodeURL, err := url.Parse(f.GetNodes()[0].URL)
			f.RequireNoError(err)
			var heldBody atomic.Pointer[[]byte]
			proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if heldBody.Load() != nil {
					httputil.NewSingleHostReverseProxy(nodeURL).ServeHTTP(writer, request)
					return
				}
				body, _ := io.ReadAll(request.Body)
				heldBody.Store(&body)
				writer.WriteHeader(status)
			}))
			defer proxy.Close()
			catchUp := func(expectsSuccess bool) {
				command := f.newConsumers("0", "REPAIR=1")[1]
				command.Env = append(command.Env, "SEARCH_URL="+proxy.URL)
				if output, err := command.CombinedOutput(); (err == nil) != expectsSuccess {
					t.Fatalf("the consumer ends with %v: %s", err, output)
				}
			}
			requireCopyNames := func(expected string) {
				t.Helper()
				response := f.RequireStatus(http.StatusOK, http.MethodGet, "/scans-search/_search?timeout=60s", "")
				if names := gjson.GetBytes(response, "hits.hits.#._source.name").Raw; names != expected {
					t.Fatalf("the search copy has %s, expected %s", names, expected)
				}
			}
			for _, id := range []string{"deleted", "recreated"} {
				f.RequireStatus(http.StatusCreated, http.MethodPut, "/scans/_doc/"+id+"?timeout=60s", `{"name":"`+id+`"}`)
			}
			catchUp(status != http.StatusForbidden)
			for _, id := range []string{"deleted", "recreated"} {
				f.RequireStatus(http.StatusOK, http.MethodDelete, "/scans/_doc/"+id+"?timeout=60s", "")
			}
			catchUp(true)
			requireCopyNames("[]")
			f.RequireStatus(http.StatusCreated, http.MethodPut, "/scans/_doc/recreated?timeout=60s", `{"name":"later"}`)
			catchUp(true)
			waitForText(t, "201", func() string {
				return gjson.GetBytes(f.RequireStatus(http.StatusOK, http.MethodPost, "/scans-search/_bulk?timeout=60s", string(*heldBody.Load())), "items.0.index.status").Raw
			})
			catchUp(true)
			requireCopyNames(`["later"]`)
		})
	}
}

func TestSearchConsumerRepeatsOnlyDeletionsOfKeysInDoubt(t *testing.T) {
	f := newMockedConsumerFixture(t)
	const deletion = `{"_id":"a","_routing":"P","_shard":0,"_seq_no":8}`
	expectWrite := func(request string) exchange {
		return exchange{request, http.StatusOK, `{"items":[{"index":{"status":200}}]}`}
	}
	f.runExchanges("0", true, expectPage("null", billedScan, "1"), expectWrite("acme"), expectPage(`"1"`, deletion, "2"), expectWrite("delete"), expectExit(`"2"`))
	f.runExchanges("0", true, expectPage(`"2"`, billedScan, "3"), expectExit("acme"))
	f.runExchanges("0", true, expectWrite("acme"), expectPage(`"3"`, deletion, "4"), expectWrite("delete"), expectExit(`"4"`))
	f.runExchanges("0", true, expectWrite(`"version_type":"external_gte","version":4`), expectExit(`"4"`))
}
