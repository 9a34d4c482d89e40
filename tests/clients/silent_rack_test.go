package clients

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/opensearch-project/opensearch-go/v4"
	"github.com/opensearch-project/opensearch-go/v4/opensearchapi"
	"github.com/tidwall/gjson"

	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

// clientMode selects a client's settings. javascript/writer.js has the same ones.
type clientMode string

const (
	// modeDefault has only the gateway's URL. modeDiscovery also asks it for the nodes.
	modeDefault   clientMode = "default"
	modeDiscovery clientMode = "discovery"
	// modeDirect has every node's URL, and the settings of docs/gateway.md. It resends, so it uses _create.
	modeDirect clientMode = "direct"
)

// writer is one stock client whose workers write new documents until stop. Without modeDirect they use
// plain index requests, so a write that is applied twice gets version 2.
type writer struct {
	name string
	// roundCount is the number of writes of the slowest worker.
	roundCount atomic.Int64
	hasFailed  atomic.Bool
	stop       func() (writeCount int64, longestWait time.Duration, err error)
}

type writerOptions struct {
	mode        clientMode
	urls        []string
	workerCount int
}

func buildGoConfig(options writerOptions) opensearch.Config {
	config := opensearch.Config{Addresses: options.urls}
	if options.mode == modeDirect {
		config.RequestTimeout, config.EnableRetryOnTimeout, config.MaxRetries = time.Second, true, 20
		config.RetryOnStatus = []int{429, 500, 502, 503, 504}
		config.RetryBackoff = func(attempt int) time.Duration { return time.Duration(attempt-1) * 50 * time.Millisecond }
	}
	return config
}

func writeDocument(ctx context.Context, client *opensearchapi.Client, mode clientMode, id string) error {
	if mode == modeDirect {
		response, err := client.Document.Create(ctx, opensearchapi.DocumentCreateReq{Index: "scans", DocumentID: id, Body: strings.NewReader(`{}`)})
		if err != nil && response != nil && response.Inspect().Response != nil && response.Inspect().Response.StatusCode == http.StatusConflict {
			return nil
		}
		return err
	}
	response, err := client.Index(ctx, opensearchapi.IndexReq{Index: "scans", DocumentID: id, Body: strings.NewReader(`{}`)})
	if err == nil && response.Version != 1 {
		return fmt.Errorf("document %s has version %d, expected 1", id, response.Version)
	}
	return err
}

func startGoWriter(t testing.TB, cluster *testcluster.Cluster, options writerOptions) *writer {
	w := &writer{name: "go-" + string(options.mode)}
	client, err := opensearchapi.NewClient(opensearchapi.Config{Client: buildGoConfig(options)})
	cluster.RequireNoError(err)
	if options.mode == modeDiscovery {
		cluster.RequireNoError(client.Client.DiscoverNodes(t.Context()))
	}
	var (
		workers     sync.WaitGroup
		isStopped   atomic.Bool
		mutex       sync.Mutex
		longestWait time.Duration
	)
	counts, errs := make([]int64, options.workerCount), make([]error, options.workerCount)
	for worker := range options.workerCount {
		workers.Go(func() {
			for !isStopped.Load() {
				startTime := time.Now()
				if errs[worker] = writeDocument(t.Context(), client, options.mode, fmt.Sprint(w.name, "-", worker, "-", counts[worker])); errs[worker] != nil {
					w.hasFailed.Store(true)
					return
				}
				mutex.Lock()
				counts[worker]++
				longestWait = max(longestWait, time.Since(startTime))
				w.roundCount.Store(slices.Min(counts))
				mutex.Unlock()
			}
		})
	}
	w.stop = func() (writeCount int64, _ time.Duration, _ error) {
		isStopped.Store(true)
		workers.Wait()
		for _, count := range counts {
			writeCount += count
		}
		return writeCount, longestWait, errors.Join(append(errs, client.Close())...)
	}
	return w
}

func startJavaScriptWriter(t testing.TB, cluster *testcluster.Cluster, options writerOptions) *writer {
	w := &writer{name: "js-" + string(options.mode)}
	command := exec.CommandContext(t.Context(), "node", "javascript/writer.js", string(options.mode), strings.Join(options.urls, ","), strconv.Itoa(options.workerCount))
	var errorOutput strings.Builder
	command.Stderr = &errorOutput
	input, inputError := command.StdinPipe()
	output, outputError := command.StdoutPipe()
	cluster.RequireNoError(errors.Join(inputError, outputError, command.Start()))
	var progress gjson.Result
	var reader sync.WaitGroup
	reader.Go(func() {
		for lines := bufio.NewScanner(output); lines.Scan(); {
			progress = gjson.Parse(lines.Text())
			w.roundCount.Store(progress.Get("roundCount").Int())
		}
		w.hasFailed.Store(true) // The script ends before stop only after an error.
	})
	w.stop = func() (int64, time.Duration, error) {
		input.Close()
		reader.Wait()
		if err := command.Wait(); err != nil {
			return 0, 0, fmt.Errorf("writer.js: %w\n%s", err, &errorOutput)
		}
		return progress.Get("writeCount").Int(), time.Duration(progress.Get("longestWaitMs").Float() * float64(time.Millisecond)), nil
	}
	return w
}

// waitForRounds waits until every worker of each writer has completed roundCount more writes.
func waitForRounds(t testing.TB, writers []*writer, roundCount int64) {
	var expectedCounts []int64
	for _, w := range writers {
		expectedCounts = append(expectedCounts, w.roundCount.Load()+roundCount)
	}
	testcluster.WaitUntil(t, func(context.Context) error {
		for i, w := range writers {
			if count := w.roundCount.Load(); count < expectedCounts[i] && !w.hasFailed.Load() {
				return fmt.Errorf("the slowest worker of %s has %d writes, expected %d", w.name, count, expectedCounts[i])
			}
		}
		return nil
	})
}

// runThroughSilentRack pauses the nodes of rack0 until every worker has completed roundCount more writes,
// and returns each writer's longest wait.
func runThroughSilentRack(t testing.TB, cluster *testcluster.Cluster, writers []*writer, roundCount int64) map[string]time.Duration {
	waitForRounds(t, writers, roundCount)
	for _, node := range cluster.GetRackNodes("rack0") {
		cluster.RequireNoError(node.Pause())
	}
	waitForRounds(t, writers, roundCount)
	waits, totalCount := map[string]time.Duration{}, int64(0)
	for _, w := range writers {
		writeCount, longestWait, err := w.stop()
		if waits[w.name], totalCount = longestWait, totalCount+writeCount; err != nil {
			t.Errorf("%s: %v", w.name, err)
		}
	}
	// The paused nodes now receive the attempts that they were sent.
	for _, node := range cluster.GetRackNodes("rack0") {
		cluster.RequireNoError(node.Resume())
	}
	cluster.RequireNoError(cluster.WaitForConvergence(t.Context()))
	if count := gjson.GetBytes(cluster.RequireStatus(http.StatusOK, http.MethodGet, "/scans/_count", ""), "count").Int(); count != totalCount {
		t.Errorf("the index has %d documents, expected %d", count, totalCount)
	}
	for after := ""; ; {
		hits := gjson.GetBytes(cluster.RequireStatus(http.StatusOK, http.MethodPost, "/scans/_search?version=true&size=10000",
			`{"sort":["_id"]`+after+`}`), "hits.hits").Array()
		if len(hits) == 0 {
			return waits
		}
		for _, hit := range hits {
			if hit.Get("_version").Int() != 1 {
				t.Fatalf("a write was applied twice: %s", hit.Raw)
			}
		}
		after = `,"search_after":` + hits[len(hits)-1].Get("sort").Raw
	}
}

type writerStarter func(testing.TB, *testcluster.Cluster, writerOptions) *writer

// listWriterStarters includes JavaScript if SYNCSET_JAVASCRIPT_TESTS is set.
func listWriterStarters() map[string]writerStarter {
	starters := map[string]writerStarter{"go": startGoWriter}
	if os.Getenv("SYNCSET_JAVASCRIPT_TESTS") != "" {
		starters["js"] = startJavaScriptWriter
	}
	return starters
}

func buildWriterOptions(cluster *testcluster.Cluster, mode clientMode, workerCount int) writerOptions {
	if mode == modeDirect {
		return writerOptions{mode, cluster.GetClientOptions().URLs, workerCount}
	}
	return writerOptions{mode, []string{cluster.GetGateways()[0].URL}, workerCount}
}

func TestClientsWriteOnceThroughASilentRack(t *testing.T) {
	cluster := testcluster.Start(t, devcluster.Options{ControllerCount: 1, GatewayCount: 1})
	cluster.RequireIndex("scans", 6, 2)
	var writers []*writer
	for _, startWriter := range listWriterStarters() {
		for _, mode := range []clientMode{modeDefault, modeDiscovery, modeDirect} {
			writers = append(writers, startWriter(t, cluster, buildWriterOptions(cluster, mode, 4)))
		}
	}
	t.Log("longest waits:", runThroughSilentRack(t, cluster, writers, 8))
}

// BenchmarkSilentRack reports the longest wait of one client. Run it with -benchtime 1x.
func BenchmarkSilentRack(b *testing.B) {
	for language, startWriter := range listWriterStarters() {
		for _, mode := range []clientMode{modeDefault, modeDirect} {
			for _, workerCount := range []int{1, 64} {
				b.Run(fmt.Sprint(language, "-", mode, "-", workerCount), func(b *testing.B) {
					cluster := testcluster.Start(b, devcluster.Options{NodeCount: 30, RackCount: 10, ControllerCount: 5, GatewayCount: 1,
						IsOversubscribed: true, NodeFlags: []string{"--log-segment-size=1MiB"}})
					cluster.RequireIndex("scans", 3000, 2)
					time.Sleep(2 * time.Second) // The detector's jitter estimates still include the start.
					w := startWriter(b, cluster, buildWriterOptions(cluster, mode, workerCount))
					b.ReportMetric(runThroughSilentRack(b, cluster, []*writer{w}, 100)[w.name].Seconds()*1000, "longest-wait-ms")
				})
			}
		}
	}
}
