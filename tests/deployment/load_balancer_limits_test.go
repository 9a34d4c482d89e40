package deployment

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"syncset/internal/httpapi/rest"
)

// slowResponseDelay exceeds the timeout of document requests, which these tests shorten from 60 s to 2 s.
const slowResponseDelay = 4 * time.Second

func runWithEachLoadBalancer(t *testing.T, test func(*testing.T, *loadBalancer), replacements ...string) {
	requireDeploymentTools(t)
	for _, fileName := range []string{"nginx.conf", "haproxy.cfg"} {
		t.Run(fileName, func(t *testing.T) {
			t.Parallel()
			test(t, startLoadBalancer(t, fileName, replacements...))
		})
	}
}

func (b *loadBalancer) assertStatus(t *testing.T, expectedStatus int, requestLine, body string, headers ...string) {
	method, target, _ := strings.Cut(requestLine, " ")
	if status, receiptCount := b.sendRequest(t, method, target, body, headers...); status != expectedStatus || receiptCount != 1 {
		t.Errorf("%.100s: status is %d and the nodes received it %d times, expected %d and once", requestLine, status, receiptCount, expectedStatus)
	}
}

func TestLoadBalancersAllowLongWaits(t *testing.T) {
	runWithEachLoadBalancer(t, func(t *testing.T, b *loadBalancer) {
		var requests sync.WaitGroup
		for _, requestLine := range []string{
			"GET /_syncset/changes/slow?wait=1m&shard=0", "GET /_syncset/changes/slow?wait=1m&shard=1", "POST /_syncset/changes/slow?wait=1m&shard=2",
			"PUT /scans/_doc/slow%2F..%2F%2Fb?routing=%2B&timeout=10m", "POST /slow/_bulk?timeout=10m", "POST /slow/_search?timeout=-1",
			"PUT /_snapshot/backups/slow?wait_for_completion=true", "POST /_snapshot/backups/slow/_restore?wait_for_completion=true",
			"DELETE /_snapshot/backups/slow", "POST /slow/_forcemerge", "POST /_syncset/verify/slow", "GET /_cluster/health/slow?wait_for_status=green&timeout=5m",
		} {
			requests.Go(func() { b.assertStatus(t, http.StatusOK, requestLine, "{}") })
		}
		requests.Wait()
		b.assertStatus(t, http.StatusOK, "PUT /scans/_doc/1", "{}")
		b.assertStatus(t, http.StatusInternalServerError, "PUT /scans/_doc/slow", "{}")
		b.assertStatus(t, http.StatusInternalServerError, "PUT /scans/_doc/crash?timeout=10m", "{}")
	}, "60s", "2s")
}

func TestLoadBalancersAllowEveryMethodAndSize(t *testing.T) {
	runWithEachLoadBalancer(t, func(t *testing.T, b *loadBalancer) {
		for _, method := range []string{"GET", "HEAD", "PUT", "POST", "DELETE", "OPTIONS"} {
			b.assertStatus(t, http.StatusOK, method+" /_search/scroll/"+method, "{}")
			b.assertStatus(t, http.StatusOK, method+" /?"+method, "")
		}
		filler := strings.Repeat("x", 16<<10-200) // The other headers complete the 16 KiB.
		b.assertStatus(t, http.StatusOK, "GET /_syncset/changes/scans?cursor="+filler, "")
		b.assertStatus(t, http.StatusOK, "GET /scans/_doc/1", "", "X-Opaque-Id", filler)
		b.assertStatus(t, http.StatusOK, "POST /_bulk", strings.Repeat("\n", rest.MaxBulkBodySize))
	})
}

func TestLoadBalancersServeAfterEveryNodeFailedARequest(t *testing.T) {
	runWithEachLoadBalancer(t, func(t *testing.T, b *loadBalancer) {
		for number := range 2 * len(b.nodes) {
			b.assertStatus(t, http.StatusInternalServerError, fmt.Sprint("PUT /scans/_doc/crash", number), "{}")
		}
		b.assertStatus(t, http.StatusOK, "PUT /scans/_doc/1", "{}")
	})
}
