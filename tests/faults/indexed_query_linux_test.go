package faults

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"syncset/internal/testutil"
	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

const movingParcelCount, depotCount = 120, 3

// getParcelDepot returns where a version of a parcel is. At depotCount it is deleted.
func getParcelDepot(parcel int, version int64) int {
	return int(rand.NewPCG(uint64(parcel), uint64(version)).Uint64() % (depotCount + 1))
}

// parcelHistory moves parcels between depots, and checks searches against the versions that were current meanwhile.
type parcelHistory struct {
	t                  *testing.T
	urls               []string
	sent, acknowledged [movingParcelCount]atomic.Int64
	// checkedCounts has the successful searches of each URL.
	checkedCounts []atomic.Int64
}

// sendParcelRequest returns the status zero if there is no response.
func sendParcelRequest(ctx context.Context, method, url, body string) (status int, response gjson.Result) {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	request, _ := http.NewRequestWithContext(ctx, method, url, strings.NewReader(body))
	request.Header.Set("Content-Type", "application/json")
	reply, err := http.DefaultClient.Do(request)
	if err != nil {
		time.Sleep(20 * time.Millisecond)
		return 0, response
	}
	defer reply.Body.Close()
	content, err := io.ReadAll(reply.Body)
	if err != nil {
		return 0, response
	}
	return reply.StatusCode, gjson.ParseBytes(content)
}

func (h *parcelHistory) moveParcel(ctx context.Context, parcel int) {
	version, method := h.sent[parcel].Add(1), "PUT"
	body := fmt.Sprintf(`{"depot":"D%d","time":%d}`, getParcelDepot(parcel, version), version)
	if getParcelDepot(parcel, version) == depotCount {
		method, body = "DELETE", ""
	}
	url := fmt.Sprintf("%s/parcels/_doc/%d?version=%d&version_type=external", h.urls[rand.IntN(len(h.urls))], parcel, version)
	if status, response := sendParcelRequest(ctx, method, url, body); status/100 == 2 || response.Get("result").Str == "not_found" {
		h.acknowledged[parcel].Store(version)
	}
}

// checkSearch reports whether the search succeeded.
func (h *parcelHistory) checkSearch(ctx context.Context, indexURL string) bool {
	depot, oldest := rand.IntN(depotCount), [movingParcelCount]int64{}
	for parcel := range oldest {
		oldest[parcel] = h.acknowledged[parcel].Load()
	}
	status, response := sendParcelRequest(ctx, "POST", indexURL+"/_search", fmt.Sprintf(`{"query":{"term":{"depot":"D%d"}},"sort":{"time":"desc"},"size":1000}`, depot))
	if status != http.StatusOK {
		if status != 0 && status != http.StatusServiceUnavailable && status != http.StatusTooManyRequests {
			h.t.Errorf("%s returned %d: %s", indexURL, status, response.Raw)
		}
		return false
	}
	hits, versions := response.Get("hits.hits").Array(), map[int]int64{}
	for _, hit := range hits {
		if versions[int(hit.Get("_id").Int())] = hit.Get("_source.time").Int(); hit.Get("_source.depot").Str != fmt.Sprint("D", depot) || hit.Get("sort.0").Raw != hit.Get("_source.time").Raw {
			h.t.Errorf("a search for depot %d has the hit %s", depot, hit.Raw)
		}
	}
	if total := response.Get("hits.total.value").Int(); len(versions) != len(hits) || total != int64(len(hits)) {
		h.t.Errorf("a search has %d hits of %d parcels, and the total %d", len(hits), len(versions), total)
	}
	for parcel := range oldest {
		version, isHit := versions[parcel]
		isPossible, newest := isHit && version >= oldest[parcel], h.sent[parcel].Load()
		for candidate := oldest[parcel]; !isHit && candidate <= newest; candidate++ {
			isPossible = isPossible || candidate == 0 || getParcelDepot(parcel, candidate) != depot
		}
		if !isPossible {
			h.t.Errorf("%s: parcel %d has isHit=%t and version=%d at depot %d, but had the versions %d to %d meanwhile", indexURL, parcel, isHit, version, depot, oldest[parcel], newest)
		}
	}
	return true
}

// requireSearches waits for more successful searches through each process that runs.
func (h *parcelHistory) requireSearches(processes []*devcluster.Process) {
	h.t.Helper()
	for i, process := range processes {
		expectedCount := h.checkedCounts[i].Load() + 5
		testcluster.WaitUntil(h.t, func(context.Context) error {
			if process.IsActive() && h.checkedCounts[i].Load() < expectedCount {
				return fmt.Errorf("%s has answered no more searches", process.Name)
			}
			return nil
		})
	}
}

func TestIndexedSearchesAreLinearizableThroughFaults(t *testing.T) {
	testutil.SkipUnlessLong(t)
	t.Parallel()
	cluster := testcluster.Start(t, devcluster.Options{ControllerCount: 1, GatewayCount: 1, NodeFlags: []string{"--repository-path", t.TempDir()}})
	cluster.RequireStatus(200, "PUT", "/parcels", `{"settings":{"number_of_shards":24,"index.indexed_fields":["depot"]},
		"mappings":{"properties":{"depot":{"type":"keyword"},"time":{"type":"long"}}}}`)
	cluster.RequireGreen()
	nodes := cluster.GetNodes()
	processes := append(cluster.GetGateways(), nodes...)
	h := &parcelHistory{t: t, checkedCounts: make([]atomic.Int64, len(processes))}
	for _, process := range processes {
		h.urls = append(h.urls, process.URL)
	}
	ctx, cancel := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	stopClients := func() { cancel(); clients.Wait() }
	defer stopClients()
	const writerCount = 12
	for writer := range writerCount {
		clients.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
				h.moveParcel(ctx, writer+writerCount*rand.IntN(movingParcelCount/writerCount))
			}
		})
	}
	for i := range 2 * len(h.urls) {
		clients.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
				if h.checkSearch(ctx, h.urls[i/2]+"/parcels") {
					h.checkedCounts[i/2].Add(1)
				}
			}
		})
	}
	injectFault := func(start, end func() error) {
		t.Helper()
		cluster.RequireNoError(start())
		h.requireSearches(processes)
		cluster.RequireNoError(end())
		h.requireSearches(processes)
		cluster.RequireGreen()
	}
	h.requireSearches(processes)
	injectFault(nodes[0].Pause, nodes[0].Resume) // It wakes up with searches to answer, and with primaries that it has lost.
	cluster.RequireStatus(200, "POST", "/parcels/_forcemerge", "")
	cluster.RequireStatus(200, "PUT", "/parcels/_settings", `{"index.indexed_fields":["depot","depot,time"]}`)
	injectFault(func() error { nodes[1].Kill(); return nil }, nodes[1].Start)
	injectFault(cluster.GetControllers()[0].Pause, cluster.GetControllers()[0].Resume)
	cluster.RequireStatus(200, "PUT", "/parcels/_settings", `{"index.indexed_fields":["depot,time"]}`)
	injectFault(func() error { nodes[2].Kill(); return nodes[2].Wipe() }, nodes[2].Start)
	stopClients()
	cluster.RequireEqualCopies()

	cluster.RequireStatus(200, "PUT", "/_snapshot/backups", `{"type":"fs","settings":{"location":"."}}`)
	cluster.RequireStatus(200, "PUT", "/_snapshot/backups/first?wait_for_completion=true", "")
	cluster.RequireStatus(200, "POST", "/_snapshot/backups/first/_restore?wait_for_completion=true", `{"indices":"parcels","rename_pattern":"parcels","rename_replacement":"restored"}`)
	testutil.WaitUntil(t, "the restored index answers a search", func() bool { return h.checkSearch(t.Context(), h.urls[1]+"/restored") })

	// No shard has two copies on one node, so the last node alone cannot answer for all of them.
	devcluster.KillAll(nodes[0], nodes[1], cluster.GetControllers()[0])
	if status, response := sendParcelRequest(t.Context(), "POST", nodes[2].URL+"/parcels/_count?timeout=1s", `{"query":{"term":{"depot":"D0"}}}`); status != http.StatusServiceUnavailable {
		t.Errorf("a count with unavailable shards returned %d: %s", status, response.Raw)
	}
}
