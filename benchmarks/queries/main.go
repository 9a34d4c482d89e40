// Command queries times writes and searches with secondary indexes, on syncset or on OpenSearch, and checks each answer.
// Its arguments are steps, which it runs in order:
//
//	create, index, unindex  create the index "scans", add its two secondary indexes and wait for them, or remove them
//	fill                    write -documents scans in closed-loop batches
//	refresh                 make them searchable in OpenSearch
//	warm                    run all kinds of searches untimed
//	order, newest, ...      time one kind of search, open-loop
//	writes[+STEP]           time single writes, open-loop, beside the step "index" or a closed-loop flood of one kind of search
//	writes+build            time them during the first -duration of the build of a third secondary index, and remove that
package main

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
	"github.com/tidwall/gjson"
)

var (
	urls           = flag.String("urls", "http://127.0.0.1:9200", "comma-separated URLs of the nodes")
	processIDs     = flag.String("pids", "", "comma-separated ids of the server processes, whose CPU time is reported")
	shardCount     = flag.Int("shards", 3000, "number of shards")
	replicaCount   = flag.Int("replicas", 2, "number of replicas")
	documentCount  = flag.Int("documents", 1_000_000, "number of scans")
	documentSize   = flag.Int("document-size", 1000, "approximate bytes of a scan")
	fillBatchSize  = flag.Int("batch-size", 2000, "scans in each batch of the step fill")
	writerCount    = flag.Int("writers", 24, "clients of the step fill")
	searchRate     = flag.Float64("search-rate", 20, "searches per second")
	writeRate      = flag.Float64("write-rate", 5000, "single writes per second")
	floodCount     = flag.Int("flood", 64, "clients of a flood")
	warmUpDuration = flag.Duration("warm-up", time.Minute, "duration of the step warm")
	duration       = flag.Duration("duration", 5*time.Second, "duration of an open-loop step")

	client = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 4096}}
)

const (
	retryInterval = 20 * time.Millisecond
	indexedFields = `"order_reference","depot,time"`
)

func sendRequest(method, path string, body []byte) (status int, response gjson.Result) {
	targets := strings.Split(*urls, ",")
	request, err := http.NewRequestWithContext(context.Background(), method, targets[rand.IntN(len(targets))]+path, bytes.NewReader(body))
	if err != nil {
		log.Fatal(err)
	}
	request.Header.Set("Content-Type", "application/json")
	reply, err := client.Do(request)
	if err != nil {
		log.Fatal(err)
	}
	defer reply.Body.Close()
	content, err := io.ReadAll(reply.Body)
	if err != nil {
		log.Fatal(err)
	}
	return reply.StatusCode, gjson.ParseBytes(content)
}

// requireSuccess repeats a request that is refused for now.
func requireSuccess(method, path string, body []byte) gjson.Result {
	for ; ; time.Sleep(retryInterval) {
		status, response := sendRequest(method, path, body)
		if status < 300 && !response.Get("errors").Bool() {
			return response
		} else if status >= 300 && status != http.StatusTooManyRequests && status != http.StatusServiceUnavailable {
			log.Fatalf("%s %s returned %d: %.500s", method, path, status, response.Raw)
		}
	}
}

func getCPUSeconds() (seconds float64) {
	for text := range strings.SplitSeq(*processIDs, ",") {
		id, _ := strconv.Atoi(text)
		if process, err := procfs.NewProc(id); err == nil {
			if stat, err := process.Stat(); err == nil {
				seconds += stat.CPUTime()
			}
		}
	}
	return seconds
}

// runOpenLoop measures each latency from the scheduled time, until isDone.
func runOpenLoop(name string, rate float64, isDone func(elapsed time.Duration) bool, send func()) {
	var mutex sync.Mutex
	var latencies []time.Duration
	var requests sync.WaitGroup
	startTime, startCPU := time.Now(), getCPUSeconds()
	for offset := time.Duration(0); !isDone(offset); offset += time.Duration(float64(time.Second) / rate) {
		time.Sleep(time.Until(startTime.Add(offset)))
		requests.Go(func() {
			send()
			latency := time.Since(startTime) - offset
			mutex.Lock()
			defer mutex.Unlock()
			latencies = append(latencies, latency)
		})
	}
	requests.Wait()
	slices.Sort(latencies)
	count := len(latencies)
	fmt.Printf("%s: n=%d p50=%.1fms p99=%.1fms cpu=%.2fms\n", name, count, 1e3*latencies[count/2].Seconds(), 1e3*latencies[count*99/100].Seconds(),
		1e3*(getCPUSeconds()-startCPU)/float64(count))
}

// writeBatch repeats only the refused items, since repeating the batch would multiply an overloaded cluster's work.
func writeBatch(body []byte) (refusedCount int) {
	for len(body) > 0 {
		if refusedCount > 0 {
			time.Sleep(retryInterval)
		}
		status, response := sendRequest("POST", "/scans/_bulk?filter_path=items.*.status", body)
		lines, items := bytes.SplitAfter(body, []byte("\n")), response.Get("items.#.index.status").Array()
		body = nil
		for i := range len(lines) / 2 {
			if len(items) > 0 {
				status = int(items[i].Int())
			}
			if status == http.StatusTooManyRequests || status >= http.StatusInternalServerError {
				body, refusedCount = append(append(body, lines[2*i]...), lines[2*i+1]...), refusedCount+1
			} else if status >= http.StatusMultipleChoices || len(items) == 0 {
				log.Fatalf("a batch returned %d: %.500s", status, response.Raw)
			}
		}
	}
	return refusedCount
}

func fillIndex() {
	batchSize := *fillBatchSize
	const progressInterval = 2_000_000
	var nextNumber, refusedCount atomic.Int64
	var writers sync.WaitGroup
	startTime, startCPU := time.Now(), getCPUSeconds()
	for range *writerCount {
		writers.Go(func() {
			var body []byte
			for end := int(nextNumber.Add(int64(batchSize))); end-batchSize < *documentCount; end = int(nextNumber.Add(int64(batchSize))) {
				body = body[:0]
				for number := end - batchSize; number < min(end, *documentCount); number++ {
					body = appendScan(fmt.Appendf(body, `{"index":{"_id":"%x","routing":"P%d"}}`+"\n", mixBits(number), getParcel(number)), number)
				}
				refusedCount.Add(int64(writeBatch(body)))
				if end%progressInterval == 0 && end < *documentCount {
					log.Printf("%d scans after %.0f s, cpu=%.1fus, refused=%d", end, time.Since(startTime).Seconds(), 1e6*(getCPUSeconds()-startCPU)/float64(end), refusedCount.Load())
				}
			}
		})
	}
	writers.Wait()
	count := float64(*documentCount)
	fmt.Printf("fill: %.0f writes/s cpu=%.1fus refused=%d\n", count/time.Since(startTime).Seconds(), 1e6*(getCPUSeconds()-startCPU)/count, refusedCount.Load())
}

// warmUp lets a JVM compile the code of each search.
func warmUp() {
	var clients sync.WaitGroup
	for name, search := range searches {
		for i := 0; i < 2 && name != "newest5000"; i++ {
			clients.Go(func() {
				for startTime := time.Now(); time.Since(startTime) < *warmUpDuration; {
					search()
				}
			})
		}
	}
	clients.Wait()
}

// timeWrites writes scans that no checked search matches, for the duration or until the step "index" has ended.
func timeWrites(otherStep string) {
	var isOver, isBuilt atomic.Bool
	var others sync.WaitGroup
	var searchCount atomic.Int64
	if otherStep == "index" {
		others.Go(func() { runStep(otherStep); isBuilt.Store(true) })
	}
	for i := 0; i < *floodCount && searches[otherStep] != nil; i++ {
		others.Go(func() {
			for ; !isOver.Load(); searchCount.Add(1) {
				searches[otherStep]()
			}
		})
	}
	isDone := func(elapsed time.Duration) bool {
		return elapsed >= *duration && otherStep != "index" || isBuilt.Load()
	}
	runOpenLoop("writes+"+otherStep, *writeRate, isDone, func() {
		number := -1 - rand.IntN(1<<40)
		requireSuccess("PUT", fmt.Sprintf("/scans/_doc/%x?routing=P%d", mixBits(number), number%100_000), appendScan(nil, number))
	})
	if isOver.Store(true); searchCount.Load() > 0 {
		fmt.Printf("  %.0f searches/s\n", float64(searchCount.Load())/duration.Seconds())
	}
	others.Wait()
}

func timeWritesDuringBuild() {
	requireSuccess("PUT", "/scans/_settings", []byte(`{"index.indexed_fields":[`+indexedFields+`,"event,time"]}`))
	timeWrites("build")
	if status, response := sendRequest("POST", "/scans/_count", []byte(`{"query":{"term":{"event":"none"}}}`)); status != http.StatusServiceUnavailable {
		log.Fatalf("a count returned %d, expected 503 during the build; lower -duration: %.500s", status, response.Raw)
	}
	requireSuccess("PUT", "/scans/_settings", []byte(`{"index.indexed_fields":[`+indexedFields+`]}`))
}

func runStep(step string) {
	switch name, otherStep, _ := strings.Cut(step, "+"); {
	case name == "create":
		requireSuccess("PUT", "/scans", fmt.Appendf(nil, `{"settings":{"number_of_shards":%d,"number_of_replicas":%d},"mappings":%s}`, *shardCount, *replicaCount, mappings))
		for status := http.StatusRequestTimeout; status == http.StatusRequestTimeout; {
			status, _ = sendRequest("GET", "/_cluster/health?wait_for_status=green&timeout=60s", nil)
		}
	case name == "index":
		startTime := time.Now()
		requireSuccess("PUT", "/scans/_settings", []byte(`{"index.indexed_fields":[`+indexedFields+`]}`))
		for body := []byte(`{"query":{"term":{"order_reference":"none"}}}`); ; time.Sleep(200 * time.Millisecond) {
			if status, _ := sendRequest("POST", "/scans/_count", body); status != http.StatusServiceUnavailable {
				break
			}
		}
		fmt.Printf("index: %.1fs\n", time.Since(startTime).Seconds())
	case name == "unindex":
		requireSuccess("PUT", "/scans/_settings", []byte(`{"index.indexed_fields":null}`))
	case name == "refresh":
		requireSuccess("POST", "/scans/_refresh", nil)
	case name == "warm":
		warmUp()
	case name == "fill":
		fillIndex()
	case step == "writes+build":
		timeWritesDuringBuild()
	case name == "writes":
		timeWrites(otherStep)
	case searches[name] != nil:
		listDepotScans()
		startTime := time.Now()
		searches[name]() // The first search indexes the write buffers, and opens the tables.
		fmt.Printf("first=%dms ", time.Since(startTime).Milliseconds())
		runOpenLoop(name, *searchRate, func(elapsed time.Duration) bool { return elapsed >= *duration }, searches[name])
	default:
		log.Fatalf("unknown step %q", step)
	}
}

func main() {
	flag.Parse()
	for _, step := range flag.Args() {
		runStep(step)
	}
}
