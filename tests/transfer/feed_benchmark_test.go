package transfer

import (
	"bufio"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"syncset/internal/timeutil"
	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

// Run these with -run '^$' -bench NAME -benchtime 1x. Each prints its own table.
var (
	phaseDuration      = flag.Duration("phase-duration", 8*time.Second, "measured time of each phase in BenchmarkFollowing and BenchmarkConsumerCost")
	followedShardCount = flag.Int("followed-shards", 60, "number of shards in BenchmarkFollowing")
	consumerNames      = flag.String("consumers", "none,command,http,none", "consumers of BenchmarkFollowing, in order")
	largeDocumentCount = flag.Int("large-shard-documents", 3_000_000, "size of the large shard in BenchmarkPages")
)

func getNodeCPUSeconds(cluster *testcluster.Cluster) (total float64) {
	for _, node := range cluster.GetNodes() {
		seconds, err := node.GetCPUSeconds()
		cluster.RequireNoError(err)
		total += seconds
	}
	return total
}

func joinURLs(cluster *testcluster.Cluster) string {
	return "--url=" + strings.Join(cluster.GetClientOptions(cluster.GetNodes()...).URLs, ",")
}

// lagRecorder measures from the scheduled send time of a probe write to its arrival at the consumer.
type lagRecorder struct {
	mutex sync.Mutex
	lags  []time.Duration
}

func (r *lagRecorder) observeChange(change string) {
	if strings.HasPrefix(change, `{"_id":"probe-`) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.lags = append(r.lags, time.Since(time.Unix(0, gjson.Get(change, "_source.time").Int())))
	}
}

func (r *lagRecorder) takeSummary() string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	lags := slices.Sorted(slices.Values(r.lags))
	if r.lags = nil; len(lags) == 0 {
		return "no probes"
	}
	return fmt.Sprintf("%d probes, lag p50 %v, p99 %v, max %v", len(lags), lags[len(lags)/2].Round(time.Millisecond),
		lags[len(lags)*99/100].Round(time.Millisecond), lags[len(lags)-1].Round(time.Millisecond))
}

// BenchmarkFollowing runs the peak load of 2,800 requests/s per node, with 20 primaries per node by default.
func BenchmarkFollowing(b *testing.B) {
	cluster := testcluster.Start(b, devcluster.Options{})
	cluster.RequireStatus(http.StatusOK, http.MethodPut, "/scans?timeout=2m", fmt.Sprintf(`{"settings":{"number_of_shards":%d}}`, *followedShardCount))
	cluster.RequireGreen()
	var background sync.WaitGroup
	defer background.Wait()
	ctx, cancel := context.WithCancel(b.Context())
	defer cancel()
	load := exec.CommandContext(ctx, testcluster.GetExecutable(b), "bench", joinURLs(cluster), "--index=scans", "--workload=peak", "--rate=8400", "--duration=1h")
	background.Go(func() { _ = load.Run() })
	clusterClient, recorder := cluster.RequireClient(), &lagRecorder{}
	background.Go(func() {
		for sendTime := time.Now(); timeutil.SleepFor(ctx, time.Until(sendTime)); sendTime = sendTime.Add(5 * time.Millisecond) {
			path, body := fmt.Sprint("/scans/_create/probe-", sendTime.UnixNano()), fmt.Appendf(nil, `{"time":%d}`, sendTime.UnixNano())
			background.Go(func() { _, _ = clusterClient.Send(ctx, http.MethodPut, path, body) })
		}
	})
	timeutil.SleepFor(ctx, 2*time.Second)
	for name := range strings.SplitSeq(*consumerNames, ",") {
		phase, endPhase := context.WithCancel(ctx)
		var consumers sync.WaitGroup
		var command *exec.Cmd
		switch name {
		case "command":
			command = exec.CommandContext(phase, testcluster.GetExecutable(b), "changes", joinURLs(cluster), "--index=scans", "--follow", "--cursor-file", filepath.Join(b.TempDir(), "cursor"))
			outputFile, err := os.Create(filepath.Join(b.TempDir(), "changes.jsonl"))
			cluster.RequireNoError(err)
			command.Stdout = outputFile
			reader := exec.CommandContext(phase, "tail", "-n", "+1", "-f", outputFile.Name())
			output, err := reader.StdoutPipe()
			cluster.RequireNoError(err)
			cluster.RequireNoError(errors.Join(command.Start(), reader.Start(), outputFile.Close()))
			consumers.Go(func() {
				for lines := bufio.NewScanner(output); lines.Scan(); {
					recorder.observeChange(lines.Text())
				}
				_, _ = command.Wait(), reader.Wait()
			})
		case "http":
			for shard := range *followedShardCount {
				nodeClient := clusterClient.SelectEndpoint(shard % len(clusterClient.GetEndpoints()))
				consumers.Go(func() {
					for cursor := ""; phase.Err() == nil; {
						if page, err := nodeClient.Send(phase, http.MethodGet, fmt.Sprintf("/_syncset/changes/scans?shard=%d&wait=1s&cursor=%s", shard, cursor), nil); err == nil {
							for _, change := range gjson.GetBytes(page.Body, "changes").ForEach {
								recorder.observeChange(change.Raw)
							}
							cursor = gjson.GetBytes(page.Body, "cursor").Str
						}
					}
				})
			}
		}
		if name != "none" {
			timeutil.SleepFor(ctx, 3*time.Second) // The consumer catches up.
		}
		recorder.takeSummary()
		startSeconds := getNodeCPUSeconds(cluster)
		timeutil.SleepFor(ctx, *phaseDuration)
		fmt.Printf("%-8s %.3f cores per node, %s\n", name, (getNodeCPUSeconds(cluster)-startSeconds)/phaseDuration.Seconds()/3, recorder.takeSummary())
		endPhase()
		consumers.Wait()
	}
}

// fillIndex writes documents first through end-1 of 300 bytes, whose keys are spread over the whole shard.
func fillIndex(cluster *testcluster.Cluster, index string, first, end int) {
	const batchSize = 2000
	var writers sync.WaitGroup
	var nextBatch atomic.Int64
	for range 4 {
		writers.Go(func() {
			for start := first + int(nextBatch.Add(1)-1)*batchSize; start < end; start = first + int(nextBatch.Add(1)-1)*batchSize {
				var body []byte
				for number := start; number < min(start+batchSize, end); number++ {
					hash := uint64(number) * 0x9E3779B97F4A7C15
					body = fmt.Appendf(body, `{"index":{"_id":"scan-%d","routing":"%05x"}}`+"\n"+`{"signature":"%x%x","note":"%0240d"}`+"\n", number, hash>>46, hash, hash*hash, number)
				}
				for response := "true"; response != `{"errors":false}`; {
					response = string(cluster.RequireStatus(http.StatusOK, http.MethodPost, "/"+index+"/_bulk?filter_path=errors", string(body)))
				}
			}
		})
	}
	writers.Wait()
}

// readFeed reads from cursor until it is caught up or has read pageLimit pages.
func readFeed(cluster *testcluster.Cluster, index, cursor string, pageLimit int) (next string, changeCount int, duration time.Duration) {
	for isCaughtUp := false; !isCaughtUp && pageLimit > 0; pageLimit-- {
		startTime := time.Now()
		body := cluster.RequireStatus(http.StatusOK, http.MethodGet, "/_syncset/changes/"+index+"?cursor="+cursor, "")
		duration += time.Since(startTime)
		fields := gjson.GetManyBytes(body, "cursor", "caught_up", "changes.#")
		cursor, isCaughtUp, changeCount = fields[0].Str, fields[1].Bool(), changeCount+int(fields[2].Int())
	}
	return cursor, changeCount, duration
}

// BenchmarkPages times each interface on one small and one large shard, with a log that holds the changes and without.
func BenchmarkPages(b *testing.B) {
	const pageCount, changeCount = 20, 20_000
	cluster := testcluster.Start(b, devcluster.Options{NodeCount: 1, RackCount: 1, ControllerCount: 1, NodeFlags: []string{"--log-segment-size=4MiB", "--log-retention-size=32MiB"}})
	for _, documentCount := range []int{30_000, *largeDocumentCount} {
		index := fmt.Sprint("scans-", documentCount)
		cluster.RequireIndex(index, 1, 0)
		fillIndex(cluster, index, 0, documentCount)
		printRate := func(name string, count int, duration time.Duration) {
			fmt.Printf("%8d documents: %-28s %7.2f ms per 1000 (%d in %v)\n", documentCount, name, duration.Seconds()*1e6/float64(count), count, duration.Round(time.Millisecond))
		}
		timeScroll := func(name string) {
			var duration time.Duration
			for page, path := 0, "/"+index+"/_search?scroll=1m&size=1000"; page < pageCount; page++ {
				startTime := time.Now()
				body := cluster.RequireStatus(http.StatusOK, http.MethodGet, path, "")
				duration, path = duration+time.Since(startTime), "/_search/scroll/"+gjson.GetBytes(body, "_scroll_id").Str
				if page == 0 { // It sorts the write buffer.
					printRate(name+", first page", 1000, duration)
					duration = 0
				}
			}
			printRate(name+", later pages", (pageCount-1)*1000, duration)
		}
		timeScroll("scroll")
		_, count, duration := readFeed(cluster, index, "", pageCount)
		printRate("feed, first pages", count, duration)
		cursor, count, duration := readFeed(cluster, index, "", documentCount)
		printRate("feed, whole shard", count, duration)
		for _, arguments := range [][]string{{"export"}, {"changes", "--cursor-file", filepath.Join(b.TempDir(), "cursor")}} {
			command, startTime := exec.CommandContext(b.Context(), testcluster.GetExecutable(b), append(arguments, joinURLs(cluster), "--index", index)...), time.Now()
			command.Stdout = io.Discard
			cluster.RequireNoError(command.Run())
			printRate("syncset "+arguments[0], documentCount, time.Since(startTime))
		}
		fillIndex(cluster, index, documentCount, documentCount+changeCount)
		_, count, duration = readFeed(cluster, index, cursor, documentCount)
		printRate("resume from the log", count, duration)
		cluster.RequireIndex(index+"-other", 1, 0)
		fillIndex(cluster, index+"-other", 0, 400_000) // This trims the log.
		_, count, duration = readFeed(cluster, index, cursor, documentCount)
		printRate("resume from the tables", count, duration)
		timeScroll("flushed scroll")
	}
}
