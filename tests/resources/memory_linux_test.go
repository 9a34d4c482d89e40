package resources

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"syncset/internal/testutil"
	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

const memoryBudget = 512 << 20

// memoryWorkload has pairCount documents with the id N-a, which are tiny, and as many of sourceSize bytes with the id N-b.
type memoryWorkload struct {
	shardCount, pairCount, sourceSize, clientCount int
	// batchCount large documents fit one response.
	batchCount int
}

// memoryCase is a request that the clients repeat.
type memoryCase struct {
	name, method string
	// getRequest returns the request that starts at the pair with that number.
	getRequest func(number int) (path, body string)
	// expectedText is in every successful response.
	expectedText string
}

func (w memoryWorkload) listCases(source string) []memoryCase {
	getPath := func(format, body string) func(int) (string, string) {
		return func(number int) (string, string) {
			return strings.ReplaceAll(format, "{id}", fmt.Sprint(number, "-b")), body
		}
	}
	getMultiGet := func(path, suffix string, idCount int) func(int) (string, string) {
		return func(number int) (string, string) {
			ids := make([]string, idCount)
			for i := range ids {
				ids[i] = fmt.Sprintf(`"%d-%s"`, (number+i)%w.pairCount, suffix)
			}
			return path, `{"ids":[` + strings.Join(ids, ",") + `]}`
		}
	}
	return []memoryCase{
		{"tiny", http.MethodPost, getMultiGet("/scans/_mget", "a", w.pairCount), `"tiny"`},
		{"no source", http.MethodPost, getMultiGet("/scans/_mget?_source=false", "b", w.pairCount), `"found":true`},
		{"search without source", http.MethodGet, getPath("/scans/_search?size=100&_source=false", ""), `"1-b"`},
		{"get", http.MethodGet, getPath("/scans/_doc/{id}", ""), source[:100]},
		{"batch", http.MethodPost, getMultiGet("/scans/_mget", "b", w.batchCount), source[:100]},
		{"search", http.MethodGet, getPath(fmt.Sprint("/scans/_search?size=", 2*w.batchCount), ""), source[:100]},
		{"feed", http.MethodGet, getPath("/_syncset/changes/scans", ""), `"cursor"`},
		{"scroll", http.MethodGet, getPath(fmt.Sprint("/scans/_search?scroll=1m&size=", w.batchCount), ""), `"_scroll_id"`},
		{"update", http.MethodPost, getPath("/scans/_update/{id}?timeout=5m", `{"doc":{"state":1},"detect_noop":false}`), `"updated"`},
	}
}

func TestLargeDocumentsAreReadWithinTheMemoryBudget(t *testing.T) {
	testutil.SkipUnlessLong(t)
	for _, w := range []memoryWorkload{
		{shardCount: 1, pairCount: 48, sourceSize: 15 << 20, clientCount: 32, batchCount: 2},
		{shardCount: 48, pairCount: 48, sourceSize: 15 << 20, clientCount: 32, batchCount: 2},
		{shardCount: 6, pairCount: 300, sourceSize: 1 << 20, clientCount: 100, batchCount: 20},
		{shardCount: 6, pairCount: 2000, sourceSize: 100 << 10, clientCount: 100, batchCount: 200},
	} {
		t.Run(fmt.Sprintf("shards=%d,size=%d", w.shardCount, w.sourceSize), func(t *testing.T) {
			text := make([]byte, w.sourceSize*3/4)
			_, _ = rand.NewChaCha8([32]byte{}).Read(text) // It never fails.
			source := `{"text":"` + base64.StdEncoding.EncodeToString(text) + `"}`
			cluster := testcluster.Start(t, devcluster.Options{
				NodeCount: 1, ControllerCount: 1, NodeFlags: []string{fmt.Sprintf("--memory-budget=%dMiB", memoryBudget>>20)},
			})
			cluster.RequireIndex("scans", w.shardCount, 0)
			writer := cluster.RequireClient()
			for number := range w.pairCount {
				for suffix, body := range map[string]string{"a": `{"size":"tiny"}`, "b": source} {
					testcluster.WaitUntil(t, func(ctx context.Context) error {
						return writer.SendJSON(ctx, http.MethodPut, fmt.Sprintf("/scans/_doc/%d-%s", number, suffix), json.RawMessage(body), nil)
					})
				}
			}
			cluster.RequireStatus(http.StatusOK, http.MethodPost, "/scans/_forcemerge?timeout=5m", "")
			for _, c := range w.listCases(source) {
				t.Run(c.name, func(t *testing.T) { w.checkPeakMemory(t, cluster, c) })
			}
		})
	}
}

// isRefusal includes a _mget whose shards have timed out.
func isRefusal(statusCode int, body []byte) bool {
	return slices.Contains([]int{http.StatusRequestEntityTooLarge, http.StatusTooManyRequests, http.StatusServiceUnavailable}, statusCode) ||
		bytes.Contains(body, []byte("no_shard_available_action_exception")) || bytes.Contains(body, []byte("rejected_execution_exception"))
}

// checkPeakMemory restarts the node, and runs the clients until they have twice as many successes as there are clients.
func (w memoryWorkload) checkPeakMemory(t *testing.T, cluster *testcluster.Cluster, c memoryCase) {
	node := cluster.GetNodes()[0]
	testutil.RequireNoError(t, node.Restart())
	testutil.RequireNoError(t, cluster.WaitForGreen(t.Context()))
	nodeClient, deadline := cluster.RequireClient(), time.Now().Add(5*time.Minute)
	defer nodeClient.Close()
	var clients errgroup.Group
	var requestCount, successCount atomic.Int64
	for range w.clientCount {
		clients.Go(func() error {
			for successCount.Load() < int64(2*w.clientCount) {
				path, body := c.getRequest(int(requestCount.Add(1)) % w.pairCount)
				response, err := nodeClient.Send(t.Context(), c.method, path, []byte(body))
				if err != nil {
					return err
				}
				isRefused := isRefusal(response.StatusCode, response.Body)
				if response.StatusCode == http.StatusOK && !isRefused && bytes.Contains(response.Body, []byte(c.expectedText)) {
					successCount.Add(1)
				} else if !isRefused || time.Now().After(deadline) {
					return fmt.Errorf("successCount=%d, status %d: %.300s", successCount.Load(), response.StatusCode, response.Body)
				}
			}
			return nil
		})
	}
	if err := clients.Wait(); err != nil {
		t.Error(err)
	}
	process, err := procfs.NewProc(node.GetPID())
	testutil.RequireNoError(t, err)
	status, err := process.NewStatus()
	testutil.RequireNoError(t, err)
	t.Logf("peak resident memory=%d MiB, successCount=%d, requestCount=%d", status.VmHWM>>20, successCount.Load(), requestCount.Load())
	if status.VmHWM > memoryBudget {
		t.Errorf("peak resident memory=%d MiB, expected at most %d", status.VmHWM>>20, memoryBudget>>20)
	}
}
