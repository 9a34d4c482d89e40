package compatibility

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"syncset/internal/httpapi/apitest"
	"syncset/internal/httpapi/jsonvalue"
	"syncset/internal/testutil"
	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

const scansTemplate = `{"index_patterns":["scans-*"],"template":{"settings":{"number_of_shards":6},"mappings":{"_routing":{"required":true}}}}`

// startScansCluster returns a cluster with the scans template, and a client of each node.
func startScansCluster(t *testing.T) (cluster *testcluster.Cluster, nodes []*apitest.Client) {
	cluster = testcluster.Start(t, devcluster.Options{})
	for _, endpoint := range cluster.RequireClient().GetEndpoints() {
		nodes = append(nodes, apitest.NewClient(t, endpoint.URL.String()))
	}
	nodes[0].RequireStatus(200, "PUT /_index_template/scans", scansTemplate)
	return cluster, nodes
}

func searchHistory(node *apitest.Client, parcel string) apitest.Response {
	return node.Send("POST /scans-*/_search?routing="+parcel, `{"query":{"term":{"_routing":"`+parcel+`"}},"size":100}`)
}

// latencies is safe for concurrent use.
type latencies struct {
	mutex     sync.Mutex
	durations []time.Duration
}

func (l *latencies) recordSince(start time.Time) {
	elapsed := time.Since(start)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.durations = append(l.durations, elapsed)
}

// takeSummary describes the durations since the last call.
func (l *latencies) takeSummary() string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	sorted := slices.Sorted(slices.Values(l.durations))
	if l.durations = nil; len(sorted) == 0 {
		return "no operation"
	}
	return fmt.Sprintf("%d operations, p50 %v, p99 %v, longest %v", len(sorted), sorted[len(sorted)/2], sorted[len(sorted)*99/100], sorted[len(sorted)-1])
}

// scanLoad writes a scan through one node and then finds it in its history through another.
type scanLoad struct {
	day            atomic.Int64
	completedCount atomic.Int64
	writes         latencies
}

// startScanLoad runs until the test ends. Any error or missing scan fails the test.
func startScanLoad(t *testing.T, nodes []*apitest.Client) *scanLoad {
	const workerCount = 12
	load := &scanLoad{}
	var workers sync.WaitGroup
	t.Cleanup(workers.Wait)
	for worker := range workerCount {
		workers.Go(func() {
			for i := worker; t.Context().Err() == nil && !t.Failed(); i += workerCount + 1 {
				parcel, start := fmt.Sprintf("P%d-%d", worker, i), time.Now()
				write := nodes[i%len(nodes)].Send(fmt.Sprintf("PUT /scans-day%d/_create/s1?routing=%s", load.day.Load(), parcel), `{"event":"sorted"}`)
				load.writes.recordSince(start)
				history := searchHistory(nodes[(i+1)%len(nodes)], parcel)
				if write.Status != http.StatusCreated || history.GetField("hits.total.value").Int() != 1 {
					t.Errorf("parcel %s: write %d %s, history %d %s", parcel, write.Status, write.Body, history.Status, history.Body)
				}
				load.completedCount.Add(1)
				time.Sleep(5 * time.Millisecond)
			}
		})
	}
	return load
}

func (l *scanLoad) waitForScans(t *testing.T, count int64) {
	expectedCount := l.completedCount.Load() + count
	testcluster.WaitUntil(t, func(context.Context) error {
		if completedCount := l.completedCount.Load(); completedCount < expectedCount && !t.Failed() {
			return fmt.Errorf("%d scans completed, expected %d", completedCount, expectedCount)
		}
		return nil
	})
}

// TestMidnightRollover starts new days and expires old ones under load.
func TestMidnightRollover(t *testing.T) {
	_, nodes := startScansCluster(t)
	load := startScanLoad(t, nodes)
	load.waitForScans(t, 500)
	load.writes.takeSummary()
	for day := int64(1); day <= 6; day++ {
		load.day.Store(day)
		load.waitForScans(t, 500)
		if day >= 3 {
			nodes[0].RequireStatus(200, "PUT /_cluster/settings", fmt.Sprintf(`{"persistent":{"action.auto_create_index":"+scans-day%d"}}`, day+1))
			nodes[1].RequireStatus(200, fmt.Sprintf("DELETE /scans-day%d", day-3), "")
			nodes[2].RequireStatus(404, fmt.Sprintf("PUT /scans-day%d/_create/late?routing=P0", day-3), "{}")
		}
	}
	t.Logf("writes through 6 rollovers and 4 deletions: %s", load.writes.takeSummary())
	shardCounts := nodes[2].RequireStatus(200, "GET /_cat/indices?format=json&h=pri", "").GetField("#.pri").Raw
	if shardCounts != `["6","6","6"]` {
		t.Errorf("shard counts %s, expected three indices with the template's 6", shardCounts)
	}
}

// TestPausedNodeSeesNewDay queues a history request at a node that missed an index's creation.
func TestPausedNodeSeesNewDay(t *testing.T) {
	cluster, nodes := startScansCluster(t)
	paused, err := cluster.FindProcess(nodes[0].RequireStatus(200, "GET /", "").GetField("name").Str)
	cluster.RequireNoError(err)
	nodes[0].RequireStatus(201, "PUT /scans-day0/_create/s0?routing=P1", "{}")
	cluster.RequireNoError(paused.Pause())
	nodes[1].RequireStatus(201, "PUT /scans-day1/_create/s1?routing=P1&timeout=90s", "{}")

	resumed := make(chan error)
	time.AfterFunc(200*time.Millisecond, func() { resumed <- paused.Resume() })
	history := searchHistory(nodes[0], "P1")
	cluster.RequireNoError(<-resumed)
	if history.GetField("hits.total.value").Int() != 2 {
		t.Errorf("status %d, expected a history of 2 scans: %s", history.Status, history.Body)
	}
}

func TestHistorySpansThirtyIndices(t *testing.T) {
	const dayCount, parcelCount = 30, 300
	_, nodes := startScansCluster(t)
	for day := range dayCount {
		var body strings.Builder
		for parcel := day % 3; parcel < parcelCount; parcel += 3 {
			fmt.Fprintf(&body, "{\"create\":{\"_id\":\"%02d\",\"routing\":\"P%d\"}}\n{\"padding\":\"%0286d\"}\n", day, parcel, 0)
		}
		requireBulk(t, nodes[day%len(nodes)], fmt.Sprint("scans-day", day), body.String())
	}
	var histories latencies
	for i := range 3 * parcelCount {
		start := time.Now()
		history := searchHistory(nodes[i%len(nodes)], fmt.Sprint("P", i/3))
		histories.recordSince(start)
		ids, _ := jsonvalue.GetScalarTexts(history.GetField("hits.hits.#._id"))
		if len(ids) != dayCount/3 || !slices.IsSorted(ids) {
			t.Fatalf("history of P%d has ids %v, expected %d in order: %.300s", i/3, ids, dayCount/3, history.Body)
		}
	}
	t.Logf("histories over %d indices: %s", dayCount, histories.takeSummary())
}

func requireBulk(t *testing.T, node *apitest.Client, index, body string) {
	if response := node.RequireStatus(200, "POST /"+index+"/_bulk", body); response.GetField("errors").Bool() {
		t.Fatalf("bulk to %s failed: %.500s", index, response.Body)
	}
}

// measureTableSize sums the engine's table files on all nodes.
func measureTableSize(cluster *testcluster.Cluster) (size int64) {
	for _, process := range cluster.GetProcesses() {
		_ = fs.WalkDir(os.DirFS(process.DataDirectory), ".", func(path string, entry fs.DirEntry, err error) error {
			if err == nil && (strings.HasSuffix(path, ".sst") || strings.HasSuffix(path, ".blob")) {
				if info, err := entry.Info(); err == nil { // A compaction may have removed the file.
					size += info.Size()
				}
			}
			return nil
		})
	}
	return size
}

func TestIndexDeletionReturnsDiskSpace(t *testing.T) {
	testutil.SkipUnlessLong(t)
	const expiredSize = 300 << 20 // Over all three copies.
	cluster, nodes := startScansCluster(t)
	payload := make([]byte, 1500)
	for batch := 0; measureTableSize(cluster) < expiredSize; batch++ {
		var body strings.Builder
		for i := range 1000 {
			_, _ = rand.Read(payload)
			fmt.Fprintf(&body, "{\"create\":{\"_id\":\"s\",\"routing\":\"E%d-%d\"}}\n{\"photo\":%q}\n", batch, i, base64.StdEncoding.EncodeToString(payload))
		}
		if requireBulk(t, nodes[batch%len(nodes)], "scans-expired", body.String()); batch > 1000 {
			t.Fatal("the table files do not grow")
		}
	}
	load := startScanLoad(t, nodes)
	load.waitForScans(t, 500)
	load.writes.takeSummary()
	load.waitForScans(t, 3000)
	t.Logf("writes before the deletion: %s", load.writes.takeSummary())

	initialSize, start := measureTableSize(cluster), time.Now()
	nodes[0].RequireStatus(200, "DELETE /scans-expired", "")
	testcluster.WaitUntil(t, func(context.Context) error {
		if size := measureTableSize(cluster); size > expiredSize/20 {
			return fmt.Errorf("%d of %d bytes remain", size, initialSize)
		}
		return nil
	})
	t.Logf("95%% of %d MiB returned after %v", initialSize>>20, time.Since(start))
	load.waitForScans(t, 3000)
	t.Logf("writes during and after the deletion: %s", load.writes.takeSummary())
}
