package transfer

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"syncset/internal/testutil"
	"syncset/tests/testcluster"
)

// requireChangeOfShard2 runs the command against a server whose status for a request of shards comes from getStatus.
func requireChangeOfShard2(t *testing.T, getStatus func(shards string) int) {
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		response.Header().Set("X-Syncset-Shard-Count", "3")
		response.WriteHeader(getStatus(request.URL.Query().Get("shard")))
		_, _ = io.WriteString(response, `{"changes":[{"_id":"a"}],"cursor":"next","caught_up":true}`)
	}))
	defer server.Close()
	output, err := testcluster.RunCommand(t, "changes", "--url", server.URL, "--index", "scans", "--shards", "2", "--retry-timeout", "500ms",
		"--cursor-file", filepath.Join(t.TempDir(), "cursor"))
	if err != nil || !strings.Contains(output, `{"_id":"a"}`) {
		t.Errorf("output=%q err=%v, expected the change of a", output, err)
	}
}

func TestChangesCommandStartsWithoutShard0(t *testing.T) {
	requireChangeOfShard2(t, func(shards string) int {
		if shards == "0" {
			return http.StatusServiceUnavailable
		}
		return http.StatusOK
	})
}

func TestRetryTimeoutStartsAtTheFirstFailure(t *testing.T) {
	var pollCount atomic.Int64
	requireChangeOfShard2(t, func(shards string) int {
		if shards == "0" || pollCount.Add(1) > 1 {
			return http.StatusOK
		}
		time.Sleep(time.Second)
		return http.StatusServiceUnavailable
	})
}

// Every range fails until a 17th has been requested, which is one more than may catch up at once.
func TestFailingRangesDoNotBlockTheOthers(t *testing.T) {
	t.Parallel()
	var mutex sync.Mutex
	requestedRanges := map[string]bool{}
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		mutex.Lock()
		defer mutex.Unlock()
		requestedRanges[request.URL.Query().Get("shard")] = true
		delete(requestedRanges, "0")
		delete(requestedRanges, "")
		response.Header().Set("X-Syncset-Shard-Count", "8000")
		if request.URL.Path != "/" && len(requestedRanges) <= 16 {
			response.WriteHeader(http.StatusServiceUnavailable)
		}
		_, _ = io.WriteString(response, `{"changes":[],"cursor":"next","caught_up":true}`)
	}))
	defer server.Close()
	_, err := testcluster.RunCommand(t, "changes", "--url", server.URL, "--index", "scans", "--retry-timeout", "30s", "--cursor-file", filepath.Join(t.TempDir(), "cursor"))
	testutil.RequireNoError(t, err)
}

// The server catches up only long after --retry-timeout. Each page has a change of an available shard.
func TestRetryTimeoutAppliesToAShardThatStaysUnavailable(t *testing.T) {
	t.Parallel()
	for _, staysUnavailable := range []bool{true, false} {
		var pageCount atomic.Int64
		server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
			time.Sleep(20 * time.Millisecond)
			pageNumber, shard := pageCount.Add(1), int64(2)
			if !staysUnavailable {
				shard = pageNumber % 3
			}
			response.Header().Set("X-Syncset-Shard-Count", "3")
			fmt.Fprintf(response, `{"changes":[{"_id":"a"}],"cursor":"next","caught_up":%t,"unavailable_shards":[%d]}`, pageNumber > 50, shard)
		}))
		output, err := testcluster.RunCommand(t, "changes", "--url", server.URL, "--index", "scans", "--retry-timeout", "200ms",
			"--cursor-file", filepath.Join(t.TempDir(), "cursor"))
		server.Close()
		if (err != nil) != staysUnavailable || staysUnavailable && !strings.Contains(fmt.Sprint(output, err), "shards [2] of scans are unavailable") {
			t.Errorf("staysUnavailable=%t: err=%v", staysUnavailable, err)
		}
	}
}

// The first server cannot reach shard 2 for outagePageCount pages, and the second reaches it.
func TestChangesTriesAnotherNodeOnlyAfterALongOutage(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		retryTimeout      string
		outagePageCount   int64
		expectsSecondNode bool
	}{{"10m", 5, false}, {"6s", 1 << 30, true}} {
		var pageCount atomic.Int64
		var usesSecondNode atomic.Bool
		first := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
			time.Sleep(20 * time.Millisecond)
			response.Header().Set("X-Syncset-Shard-Count", "3")
			if pageCount.Add(1) <= testCase.outagePageCount {
				fmt.Fprint(response, `{"changes":[{"_id":"a"}],"cursor":"next","caught_up":false,"unavailable_shards":[2]}`)
			} else {
				fmt.Fprint(response, `{"changes":[],"cursor":"next","caught_up":true}`)
			}
		}))
		second := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
			usesSecondNode.Store(true)
			fmt.Fprint(response, `{"changes":[],"cursor":"next","caught_up":true}`)
		}))
		_, err := testcluster.RunCommand(t, "changes", "--url", first.URL+","+second.URL, "--index", "scans", "--retry-timeout", testCase.retryTimeout,
			"--cursor-file", filepath.Join(t.TempDir(), "cursor"))
		first.Close()
		second.Close()
		if err != nil || usesSecondNode.Load() != testCase.expectsSecondNode {
			t.Errorf("%+v: usesSecondNode=%t, err=%v", testCase, usesSecondNode.Load(), err)
		}
	}
}
