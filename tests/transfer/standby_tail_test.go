package transfer

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

// startTargetProxy returns the URL of a proxy. inspectRequest can answer a request by returning a nonzero status.
func (f standbyFixture) startTargetProxy(inspectRequest func(*http.Request) (status int)) string {
	targetURL, err := url.Parse(getURLList(f.target))
	f.target.RequireNoError(err)
	forwarder := httputil.NewSingleHostReverseProxy(targetURL)
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if status := inspectRequest(request); status != 0 {
			writer.WriteHeader(status)
		} else {
			forwarder.ServeHTTP(writer, request)
		}
	}))
	f.t.Cleanup(proxy.Close)
	return proxy.URL
}

// The routing value "large" has more changes than a page of the feed.
func TestTailMergesEachRoutingValueAtomically(t *testing.T) {
	f := startStandbyFixture(t, `"number_of_shards":1`)
	f.replicateUntilEqual()
	const groupSize, smallCount, largeCount = 7, 200 * 7, 220 * 7
	var body strings.Builder
	for i := range largeCount + smallCount {
		routing := "large"
		if i >= largeCount {
			routing = fmt.Sprint("small-", i/groupSize)
		}
		fmt.Fprintf(&body, `{"index":{"_id":"%d","routing":%q}}`+"\n"+`{"padding":%q}`+"\n", i, routing, strings.Repeat("x", 1500))
	}
	f.source.RequireStatus(http.StatusOK, http.MethodPost, "/scans/_bulk", body.String())
	f.requireOutput("is promoted", f.getPromoteArguments())
	f.target.RequireStatus(http.StatusCreated, http.MethodPut, "/scans/_doc/0?routing=large", "{}")
	countDocuments := func(query string) int64 {
		response, err := f.target.RequireClient().Send(t.Context(), http.MethodPost, "/scans/_count", []byte(query))
		if err != nil {
			t.Error(err)
			return 0
		}
		return gjson.GetBytes(response.Body, "count").Int()
	}
	proxyURL := f.startTargetProxy(func(*http.Request) int {
		large := countDocuments(`{"query":{"term":{"_routing":"large"}}}`)
		if small := countDocuments("{}") - large; small%groupSize != 0 || large != 1 && large != largeCount {
			t.Errorf("the target has %d documents of small routing values and %d of the large one, expected only whole routing values", small, large)
		}
		return 0
	})
	arguments := []string{"replicate", "--from", getURLList(f.source), "--to", proxyURL, "--index=scans", "--recover-tail", "--conflict-file", t.TempDir() + "/conflicts.jsonl"}
	f.requireOutput(fmt.Sprint(smallCount+largeCount-1, " applied, 0 already present, 1 conflicts"), arguments)
	f.requireTargetValue("/scans/_count", "count", fmt.Sprint(smallCount+largeCount))
}

// Release 0.5.0 lacks the route that merges a page.
func TestTailIsImportedIntoATargetThatRefusesItsPages(t *testing.T) {
	f := startStandbyFixture(t, `"number_of_shards":1`)
	f.replicateUntilEqual()
	writeIDs(f.source, "a b")
	f.requireOutput("is promoted", f.getPromoteArguments())
	proxyURL := f.startTargetProxy(func(request *http.Request) int {
		if request.Method == http.MethodPost && strings.HasSuffix(request.URL.Path, "/_tail") {
			return http.StatusMethodNotAllowed
		}
		return 0
	})
	f.requireOutput("2 applied", []string{"replicate", "--from", getURLList(f.source), "--to", proxyURL, "--index=scans", "--recover-tail", "--conflict-file", t.TempDir() + "/conflicts.jsonl"})
}

func TestTailOfAnUnavailableShardDelaysNoOther(t *testing.T) {
	t.Parallel()
	options := devcluster.Options{NodeCount: 2, RackCount: 2, ControllerCount: 1}
	f := standbyFixture{t, testcluster.Start(t, options), testcluster.Start(t, options)}
	f.source.RequireIndex("scans", 24, 0)
	f.replicateUntilEqual()
	f.source.RequireStatus(http.StatusOK, http.MethodPost, "/scans/_bulk", strings.Repeat("{\"index\":{}}\n{}\n", 1000))
	f.requireOutput("is promoted", f.getPromoteArguments())
	const shardCountPath = "/scans/_count?preference=_shards:0"
	shardCount := gjson.GetBytes(f.source.RequireStatus(http.StatusOK, http.MethodGet, shardCountPath, ""), "count").Raw
	primary, _ := f.source.RequireCopies("scans", 0)
	other := f.source.GetNodes()[0]
	if other == primary {
		other = f.source.GetNodes()[1]
	}
	other.Kill()

	result := make(chan error, 1)
	go func() {
		_, err := testcluster.RunCommand(t, f.getRecoveryArguments()...)
		result <- err
	}()
	waitForText(t, shardCount, func() string { return f.getTargetValue(shardCountPath, "count") })
	f.requireTargetValue("/_syncset/standby/scans", "tail", "pending")
	f.source.RequireNoError(other.Start())
	f.source.RequireNoError(<-result)
	f.requireTargetValue("/scans/_count", "count", "1000")
}

func TestReplicatorStartsWhileItsSourceHasNoLeader(t *testing.T) {
	f := startStandbyFixture(t, `"number_of_shards":1`)
	f.replicateUntilEqual()
	f.source.GetControllers()[0].Kill()
	writeIDs(f.source, "a")
	f.startReplicator()
	waitForText(t, "1", func() string { return f.getTargetValue("/scans/_count", "count") })
}
