package backup

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/tidwall/gjson"
	"golang.org/x/sync/errgroup"

	"syncset/internal/engine/storage"
	"syncset/internal/testutil"
	"syncset/internal/testutil/s3test"
	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

var (
	largeShardSize = flag.Int64("shard-size", 0, "bytes of the shard of TestLargeShard, which is skipped without this flag")
	largeShardRate = flag.String("transfer-rate", "128mb", "max_snapshot_bytes_per_sec and max_restore_bytes_per_sec of TestLargeShard")
)

const (
	// A document has randomSize random bytes in base64, and takes about storedSize bytes on disk.
	randomSize        = 1500
	storedSize        = 2030
	documentsPerBatch = 250
	// maxRepeatedShare bounds the bytes that are transferred twice.
	maxRepeatedShare = 0.2
)

// shardRun backs up and restores an index with one shard and three copies, and no retention.
type shardRun struct {
	t          *testing.T
	cluster    *testcluster.Cluster
	injector   *s3test.FaultInjector
	batchCount int
	// rate is that of the repositories, and outageDuration that of the one outage of each transfer with faults.
	rate           string
	outageDuration time.Duration
	// ignoresInterruptedRequests suits a shard so small that one request is a large share of it.
	ignoresInterruptedRequests bool
	// size is that of the snapshot's files.
	size int64
}

// TestLargeShard needs about five times -shard-size under $TMPDIR. It logs the rates.
func TestLargeShard(t *testing.T) {
	if *largeShardSize == 0 {
		t.Skip("set -shard-size, such as 10000000000, and -timeout 0")
	}
	injector, nodeFlags := startProxiedS3Server(t)
	r := startShardRun(t, injector, nodeFlags, *largeShardSize)
	r.rate, r.outageDuration = *largeShardRate, 2*time.Minute
	r.takeSnapshot("clean", false)
	r.takeSnapshot("faulty", true)
	r.deleteIndex("scans")
	r.restoreSnapshot("clean", "three-downloads", 2, false)
	r.deleteIndex("three-downloads")

	startTime := time.Now()
	r.restoreSnapshot("clean", "one-download", 0, false)
	r.cluster.RequireStatus(http.StatusOK, http.MethodPut, "/one-download/_settings", `{"index.number_of_replicas": 2}`)
	r.waitUntil(func() bool { return r.countStartedCopies("one-download") == 3 })
	t.Logf("one download and two rebuilds: %.0f s", time.Since(startTime).Seconds())
	r.deleteIndex("one-download")

	r.restoreSnapshot("faulty", "restored", 2, true)
	r.requireDocuments("restored")
}

// This is TestLargeShard at a small scale, with a bucket in memory.
func TestTransfersResumeAfterFaults(t *testing.T) {
	t.Parallel()
	injector, nodeFlags := startMemoryBucket(t, s3test.NewBucket())
	r := startShardRun(t, injector, append(nodeFlags, "--min-partition-size=256KiB"), 40<<20)
	r.rate, r.outageDuration, r.ignoresInterruptedRequests = "16mb", time.Second, true
	r.takeSnapshot("faulty", true)
	r.restoreSnapshot("faulty", "restored", 2, true)
	r.requireDocuments("restored")
}

func startShardRun(t *testing.T, injector *s3test.FaultInjector, nodeFlags []string, shardSize int64) *shardRun {
	r := &shardRun{t: t, injector: injector, batchCount: int(shardSize / storedSize / documentsPerBatch)}
	r.cluster = testcluster.Start(t, devcluster.Options{ControllerCount: 1, NodeFlags: append(nodeFlags, "--log-retention-size=256MiB")})
	r.cluster.RequireIndex("scans", 1, 2)
	startTime := time.Now()
	r.sendBatches("/scans/_bulk?timeout=60s&filter_path=errors", func(body []byte, numbers []int) []byte {
		for _, number := range numbers {
			body = fmt.Appendf(body, "{\"index\":{\"_id\":\"%d\"}}\n%s\n", number, buildSource(number))
		}
		return body
	}, func(response gjson.Result, _ []int) bool { return response.Get("errors").Type == gjson.False })
	r.waitUntil(func() bool { return r.countStartedCopies("scans") == 3 && r.arePartitionsSealed() })
	t.Logf("wrote and merged %d documents in %.0f s", r.batchCount*documentsPerBatch, time.Since(startTime).Seconds())
	return r
}

func buildSource(number int) string {
	var seed [32]byte
	var random [randomSize]byte
	binary.LittleEndian.PutUint64(seed[:], uint64(number))
	_, _ = rand.NewChaCha8(seed).Read(random[:])
	return `{"signature":"` + base64.StdEncoding.EncodeToString(random[:]) + `"}`
}

// sendBatches posts one request for each batch of document numbers. It repeats one that the node was too busy to accept.
func (r *shardRun) sendBatches(path string, appendBody func([]byte, []int) []byte, isExpected func(gjson.Result, []int) bool) {
	client := r.cluster.RequireClient()
	group, ctx := errgroup.WithContext(r.t.Context())
	group.SetLimit(8)
	for batch := range r.batchCount {
		group.Go(func() error {
			numbers := make([]int, documentsPerBatch)
			for i := range numbers {
				numbers[i] = batch*documentsPerBatch + i
			}
			for body, deadline := appendBody(nil, numbers), time.Now().Add(testcluster.WaitTimeout); ; time.Sleep(10 * time.Millisecond) {
				response, err := client.Send(ctx, http.MethodPost, path, body)
				if err != nil || isExpected(gjson.ParseBytes(response.Body), numbers) {
					return err
				} else if time.Now().After(deadline) || bytes.Contains(response.Body, []byte(`"found"`)) && !bytes.Contains(response.Body, []byte(`"error"`)) {
					return fmt.Errorf("batch %d got %.500s", batch, response.Body)
				}
			}
		})
	}
	testutil.RequireNoError(r.t, group.Wait())
}

// requireDocuments compares every document with its source, and the copies with each other.
func (r *shardRun) requireDocuments(index string) {
	r.sendBatches("/"+index+"/_mget?timeout=60s", func(body []byte, numbers []int) []byte {
		body = append(body, `{"ids": [`...)
		for _, number := range numbers {
			body = fmt.Appendf(body, `"%d",`, number)
		}
		return append(body[:len(body)-1], "]}"...)
	}, func(response gjson.Result, numbers []int) bool {
		return slices.EqualFunc(response.Get("docs.#._source").Array(), numbers, func(source gjson.Result, number int) bool { return source.Raw == buildSource(number) })
	})
	r.cluster.RequireEqualCopies()
}

// waitUntil allows a time that grows with the shard.
func (r *shardRun) waitUntil(condition func() bool) {
	r.t.Helper()
	timeout := testcluster.WaitTimeout + r.outageDuration + time.Duration(r.batchCount)*50*time.Millisecond
	for deadline := time.Now().Add(timeout); !condition(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			r.t.Fatalf("condition not met within %v", timeout)
		}
	}
}

// arePartitionsSealed reports whether all copies have finished the merges that follow a fast load.
func (r *shardRun) arePartitionsSealed() bool {
	closeSeqNos := map[uint64]bool{}
	for _, node := range r.cluster.GetNodes() {
		paths := listFiles(r.t, node.DataDirectory, "engine/copy*.manifest")
		if len(paths) == 0 {
			return false
		}
		content, err := os.ReadFile(paths[0])
		testutil.RequireNoError(r.t, err)
		manifest, err := storage.ReadManifest(bytes.NewReader(content))
		testutil.RequireNoError(r.t, err)
		closeSeqNo := manifest.Summary.GetLastCloseSeqNo()
		closeSeqNos[closeSeqNo] = true
		if slices.ContainsFunc(manifest.Runs, func(run storage.Run) bool { return run.LastSeqNo <= closeSeqNo && !run.IsFullyCompacted }) {
			return false
		}
	}
	return len(closeSeqNos) == 1
}

// readJSON returns nothing if no node answers.
func (r *shardRun) readJSON(path string) gjson.Result {
	ctx, cancel := context.WithTimeout(r.t.Context(), testcluster.WaitTimeout)
	defer cancel()
	response, err := r.cluster.RequireClient().Send(ctx, http.MethodGet, path, nil)
	if err != nil {
		return gjson.Result{}
	}
	return gjson.ParseBytes(response.Body)
}

func (r *shardRun) countStartedCopies(index string) int {
	return len(r.readJSON("/_cat/shards/" + index + "?format=json").Get(`#(state=="STARTED")#`).Array())
}

func (r *shardRun) deleteIndex(index string) {
	r.cluster.RequireStatus(http.StatusOK, http.MethodDelete, "/"+index, "")
	for _, node := range r.cluster.GetNodes() {
		r.waitUntil(func() bool { return len(listFiles(r.t, node.DataDirectory, "engine/copy*.sst")) == 0 })
	}
}

// injectFaults causes an outage after a quarter of totalSize, and kills the primary of index after half. It returns that node.
func (r *shardRun) injectFaults(index string, getTransferredSize func() int64, totalSize int64) *devcluster.Process {
	r.injector.FailureInterval.Store(20)
	r.waitUntil(func() bool { return getTransferredSize() > totalSize/4 })
	r.injector.SetOutage(s3test.OutageReset)
	name := r.readJSON("/_cat/shards/" + index + "?format=json").Get(`#(prirep=="p").node`).Str
	time.Sleep(r.outageDuration)
	r.injector.SetOutage(s3test.NoOutage)
	r.waitUntil(func() bool { return getTransferredSize() > totalSize/2 })
	nodes := r.cluster.GetNodes()
	primary := nodes[slices.IndexFunc(nodes, func(node *devcluster.Process) bool { return node.Name == name })]
	primary.Kill()
	return primary
}

// takeSnapshot leaves a killed node down until the snapshot has finished on another.
func (r *shardRun) takeSnapshot(name string, hasFaults bool) {
	rates := fmt.Sprintf(`, "max_snapshot_bytes_per_sec": %q, "max_restore_bytes_per_sec": %[1]q`, r.rate)
	r.cluster.RequireStatus(http.StatusOK, http.MethodPut, "/_snapshot/"+name, formatBucket(name, rates))
	m := r.startMeasurement(&r.injector.Uploads)
	r.cluster.RequireStatus(http.StatusOK, http.MethodPut, "/_snapshot/"+name+"/first", "")
	var killed []*devcluster.Process
	if hasFaults {
		killed = append(killed, r.injectFaults("scans", m.getSize, int64(r.batchCount*documentsPerBatch*storedSize)))
	}
	r.waitUntil(func() bool {
		running := r.readJSON("/_snapshot/_status").Get("snapshots")
		time.Sleep(r.outageDuration / 200) // Each poll adds to the count of requests.
		return running.IsArray() && len(running.Array()) == 0
	})
	status := gjson.GetBytes(r.cluster.RequireStatus(http.StatusOK, http.MethodGet, "/_snapshot/"+name+"/first/_status", ""), "snapshots.0")
	if status.Get("state").Str != "SUCCESS" {
		r.t.Fatalf("snapshot is %s, expected SUCCESS", r.readJSON("/_snapshot/"+name+"/first"))
	}
	r.size = status.Get("stats.total.size_in_bytes").Int()
	m.finishMeasurement("snapshot "+name, 1)
	r.cluster.RequireNoError(devcluster.StartAll(killed...))
	r.waitUntil(func() bool { return r.countStartedCopies("scans") == 3 })
}

// restoreSnapshot restarts a killed node at once.
func (r *shardRun) restoreSnapshot(name, index string, replicaCount int, hasFaults bool) {
	m := r.startMeasurement(&r.injector.Downloads)
	r.cluster.RequireStatus(http.StatusOK, http.MethodPost, "/_snapshot/"+name+"/first/_restore",
		fmt.Sprintf(`{"rename_pattern": ".+", "rename_replacement": %q, "index_settings": {"index.number_of_replicas": %d}}`, index, replicaCount))
	if hasFaults {
		r.cluster.RequireNoError(r.injectFaults(index, m.getSize, int64(replicaCount+1)*r.size).Start())
	}
	r.waitUntil(func() bool { return r.countStartedCopies(index) == replicaCount+1 })
	m.finishMeasurement("restore of "+name+" as "+index, replicaCount+1)
}

// measurement covers one snapshot or restore.
type measurement struct {
	*shardRun
	startTime                  time.Time
	requestCount, failureCount int64
	// getSize returns the bytes that have been transferred since startTime.
	getSize func() int64
}

func (r *shardRun) startMeasurement(traffic *s3test.Traffic) measurement {
	getTotalSize := traffic.TotalSize.Load
	if r.ignoresInterruptedRequests {
		getTotalSize = func() int64 { return traffic.TotalSize.Load() - traffic.InterruptedSize.Load() }
	}
	startSize := getTotalSize()
	return measurement{r, time.Now(), r.injector.RequestCount.Load(), r.injector.FailureCount.Load(), func() int64 { return getTotalSize() - startSize }}
}

func (m measurement) finishMeasurement(description string, copyCount int) {
	m.injector.FailureInterval.Store(0)
	seconds, repeatedShare := time.Since(m.startTime).Seconds(), float64(m.getSize())/float64(int64(copyCount)*m.size)-1
	m.t.Logf("%s: %d x %d MB in %.1f s, %.0f MB/s per node; %d requests, of which %d failed; %.1f%% of the bytes were repeated", description, copyCount, m.size/1e6,
		seconds, float64(m.size)/1e6/seconds, m.injector.RequestCount.Load()-m.requestCount, m.injector.FailureCount.Load()-m.failureCount, 100*repeatedShare)
	if repeatedShare > maxRepeatedShare {
		m.t.Errorf("%s: repeatedShare=%.2f, expected at most %v", description, repeatedShare, maxRepeatedShare)
	}
}
