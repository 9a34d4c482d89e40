package searchfuzz

import (
	"context"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptrace"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/tidwall/gjson"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"syncset/internal/testutil"
	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "seed of the first request")
	seedCount = flag.Uint64("seed-count", 30, "number of requests")
	duration  = flag.Duration("duration", 0, "time to send requests for, instead of -seed-count")
)

const (
	memoryBudget = 256 << 20
	// memoryCap ends a node that would endanger the machine. It counts mapped pages too.
	memoryCap = 3 << 30
	// The requests of a burst need longer to reach their largest size together.
	requestTimeout, burstTimeout = 300 * time.Millisecond, time.Second
	// maxLateSeconds bounds a node's CPU time after a request's timeout. Unlike wall time, that does not grow on a busy machine.
	maxLateSeconds = 1.0
	// Each request is sent alone, and then burstSize times at once.
	burstSize = 48
	// seedsPerMapping consecutive requests find the same generated index.
	seedsPerMapping = 20

	aliasCount       = 56
	commonProperties = `"depot":{"type":"keyword"},"status":{"type":"keyword"},"id":{"type":"keyword"},"tags":{"type":"keyword"},"time":{"type":"date"},"times":{"type":"date"}`
	indexSettings    = `{"number_of_shards":8,"number_of_replicas":0,"index.indexed_fields":["depot,status,time","depot,tags","time","tags"]}`
)

type fuzzer struct {
	*testcluster.Cluster
	t *testing.T
	// statusCounts has those of the requests that were sent alone.
	statusCounts   map[int]int
	peakSize       uint64
	maxLateSeconds float64
}

func TestGeneratedRequestsStayWithinMemoryAndTimeout(t *testing.T) {
	testutil.SkipUnlessLong(t)
	t.Setenv("GOMAXPROCS", "2")
	f := &fuzzer{t: t, statusCounts: map[int]int{}, Cluster: testcluster.Start(t, devcluster.Options{
		NodeCount: 2, ControllerCount: 1, NodeFlags: []string{fmt.Sprintf("--memory-budget=%dMiB", memoryBudget>>20)},
	})}
	indexUUID := f.loadDocuments()
	endTime, seed := time.Now().Add(*duration), *firstSeed
	for ; time.Now().Before(endTime) || *duration == 0 && seed < *firstSeed+*seedCount; seed++ {
		if seed == *firstSeed || seed%seedsPerMapping == 0 {
			f.replaceMappedIndex(&generator{Rand: rand.New(rand.NewPCG(seed/seedsPerMapping, 1))})
		}
		generated := (&generator{Rand: rand.New(rand.NewPCG(seed, 0))}).generateRequest(indexUUID)
		for _, count := range []int{1, burstSize} {
			peakSize, lateSeconds := f.peakSize, f.maxLateSeconds
			err := f.checkRequests(generated, count)
			if f.peakSize > peakSize+8<<20 || f.maxLateSeconds > lateSeconds {
				t.Logf("seed=%d, count=%d, %s: the maxima are now %d MiB and %.2f s", seed, count, generated.path, f.peakSize>>20, f.maxLateSeconds)
			}
			if err != nil {
				t.Errorf("seed=%d, count=%d: %v\n%s %s %s", seed, count, err, generated.method, generated.path, abbreviateBody(generated.body))
				f.restartNodes()
				break
			}
		}
	}
	t.Logf("requestCount=%d, statuses=%v, peak resident memory=%d MiB, most CPU time after a timeout=%.2f s", seed-*firstSeed, f.statusCounts, f.peakSize>>20, f.maxLateSeconds)
	if invalidCount := f.statusCounts[http.StatusBadRequest]; seed-*firstSeed >= 20 && invalidCount > int(seed-*firstSeed)*3/4 {
		t.Errorf("%d requests were invalid, expected at most three quarters", invalidCount)
	}
}

// abbreviateBody keeps the structure of a body, without its long texts and lists.
func abbreviateBody(body string) (abbreviated string) {
	for part := range strings.SplitAfterSeq(body, "{") {
		if abbreviated += fmt.Sprintf("%.100s", part); len(abbreviated) > 2000 {
			break
		}
	}
	return abbreviated
}

// loadDocuments returns the uuid of the index. One of its routing values has half of the documents, and another has large ones.
func (f *fuzzer) loadDocuments() (indexUUID string) {
	const documentCount, batchSize, largeValueCount = 40_000, 2000, 100_000
	aliases := joinElements(aliasCount, func(i int) string { return fmt.Sprintf(`"alias%d":{"type":"alias","path":"tags"}`, i) })
	f.RequireStatus(http.StatusOK, http.MethodPut, "/scans",
		fmt.Sprintf(`{"settings":%s,"mappings":{"properties":{%s,"note":{"type":"keyword","store":true},%s}}}`, indexSettings, commonProperties, aliases))
	f.RequireGreen()
	startTime := time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC).UnixMilli()
	var batch strings.Builder
	for i := range documentCount {
		routing, tags, times := fmt.Sprint("v", i%2*(i%500)), fmt.Sprintf(`"v%d","w%d"`, i%7, i), fmt.Sprint(startTime)
		if i%(documentCount/4) == 0 {
			routing, tags = "large", joinElements(largeValueCount, func(j int) string { return fmt.Sprintf(`"v%d"`, i+j) })
			times = joinElements(largeValueCount, func(j int) string { return fmt.Sprint(startTime + int64(j)*30_000) })
		}
		fmt.Fprintf(&batch, `{"index":{"_id":"v%d","routing":%q}}`+"\n"+`{"id":"v%[1]d","depot":"v%[3]d","status":"v%d","time":%d,"tags":[%s],"times":[%s]}`+"\n",
			i, routing, i%3, i%200, startTime+int64(i)*95_000, tags, times)
		if (i+1)%batchSize == 0 {
			testcluster.WaitUntil(f.t, func(ctx context.Context) error {
				response, err := f.RequireClient().Send(ctx, http.MethodPost, "/scans/_bulk", []byte(batch.String()))
				if err == nil && gjson.GetBytes(response.Body, "errors").Raw != "false" {
					err = fmt.Errorf("the response of _bulk is %.300s, expected no errors", response.Body)
				}
				return err
			})
			batch.Reset()
		}
	}
	f.RequireStatus(http.StatusOK, http.MethodPost, "/scans/_forcemerge?timeout=5m", "")
	f.restartNodes()
	return gjson.GetBytes(f.RequireStatus(http.StatusOK, http.MethodGet, "/scans/_settings", ""), "scans.settings.index.uuid").Str
}

// restartNodes resets their peak memory.
func (f *fuzzer) restartNodes() {
	for _, node := range f.GetNodes() {
		f.RequireNoError(node.Restart())
		f.RequireNoError(unix.Prlimit(node.GetPID(), unix.RLIMIT_DATA, &unix.Rlimit{Cur: memoryCap, Max: memoryCap}, nil))
	}
	f.RequireGreen()
	f.waitUntilIdle()
}

func (f *fuzzer) replaceMappedIndex(g *generator) {
	testcluster.WaitUntil(f.t, func(ctx context.Context) (err error) {
		nodeClient := f.RequireClient()
		defer nodeClient.Close()
		for _, step := range []request{
			{http.MethodDelete, "/mapped?ignore_unavailable=true", ""},
			{http.MethodPut, "/mapped", fmt.Sprintf(`{"settings":%s,"mappings":%s}`, indexSettings, g.generateMappings())},
			{http.MethodPut, "/mapped/_doc/v0?routing=v0", `{"depot":"v0","status":"v0","tags":["v0"],"time":"2026-01-05","note":null}`},
		} {
			response, err := nodeClient.Send(ctx, step.method, step.path, []byte(step.body))
			if err != nil {
				return err
			} else if err := response.CheckStatus(); err != nil {
				return err
			}
		}
		return nil
	})
	f.waitUntilIdle()
}

func (f *fuzzer) listCPUSeconds() (seconds []float64) {
	for _, node := range f.GetNodes() {
		used, _ := node.GetCPUSeconds() // checkRequests reports a node that has exited.
		seconds = append(seconds, used)
	}
	return seconds
}

func getLargestIncrease(before, after []float64) (largest float64) {
	for i := range before {
		largest = max(largest, after[i]-before[i])
	}
	return largest
}

// waitUntilIdle returns the nodes' CPU times once they grow slowly, or have grown by more than any check allows.
func (f *fuzzer) waitUntilIdle() []float64 {
	const interval, maxIdleShare = 60 * time.Millisecond, 0.2
	first := f.listCPUSeconds()
	for previous := first; ; {
		time.Sleep(interval)
		current := f.listCPUSeconds()
		if getLargestIncrease(previous, current) <= maxIdleShare*interval.Seconds() || getLargestIncrease(first, current) > 5*maxLateSeconds {
			return current
		}
		previous = current
	}
}

// checkRequests sends count copies of generated at once. A node may start some of several late, so their work counts
// as late only from the last response on.
func (f *fuzzer) checkRequests(generated request, count int) error {
	var lateStart []float64
	startLatePeriod := sync.OnceFunc(func() { lateStart = f.listCPUSeconds() })
	timer := time.AfterFunc(time.Hour, startLatePeriod)
	defer timer.Stop()
	ctx, cancel := context.WithTimeout(f.t.Context(), testcluster.WaitTimeout)
	defer cancel()
	timeout := burstTimeout
	if count == 1 {
		timeout, ctx = requestTimeout, httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{WroteRequest: func(httptrace.WroteRequestInfo) { timer.Reset(requestTimeout) }})
	}
	var clients errgroup.Group
	for range count {
		clients.Go(func() error {
			status, err := f.sendRequest(ctx, generated, timeout)
			if count == 1 {
				f.statusCounts[status]++
			}
			return err
		})
	}
	if err := clients.Wait(); err != nil {
		return err
	}
	startLatePeriod()
	lateSeconds := getLargestIncrease(lateStart, f.waitUntilIdle())
	if f.maxLateSeconds = max(f.maxLateSeconds, lateSeconds); lateSeconds > maxLateSeconds {
		return fmt.Errorf("a node used %.2f s of CPU time after the timeout or the last response, expected at most %.2f s", lateSeconds, maxLateSeconds)
	}
	return f.checkMemory()
}

// sendRequest returns the status 0 for a refusal that closed the connection before the body was sent.
func (f *fuzzer) sendRequest(ctx context.Context, generated request, timeout time.Duration) (status int, err error) {
	url := fmt.Sprintf("http://%s%stimeout=%s", f.GetNodes()[0].HTTPAddress, generated.path, timeout)
	sent, err := http.NewRequestWithContext(ctx, generated.method, url, strings.NewReader(generated.body))
	if err != nil {
		return 0, err
	}
	sent.Header.Set("Content-Type", "application/json")
	response, err := http.DefaultClient.Do(sent)
	if err != nil {
		return 0, ctx.Err()
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusInternalServerError {
		// That is also the status of a mapping update that reaches its timeout.
		if body, _ := io.ReadAll(response.Body); gjson.GetBytes(body, "error.type").Str != "write_outcome_unknown_exception" {
			return response.StatusCode, fmt.Errorf("status 500: %.300s", body)
		}
	}
	_, err = io.Copy(io.Discard, response.Body)
	return response.StatusCode, err
}

func (f *fuzzer) checkMemory() error {
	for _, node := range f.GetNodes() {
		process, err := procfs.NewProc(node.GetPID())
		if err != nil || !node.IsActive() {
			return fmt.Errorf("%s has exited: %s", node.Name, node.ReadLogTail())
		}
		status, err := process.NewStatus()
		if err != nil {
			return err
		} else if f.peakSize = max(f.peakSize, status.VmHWM); status.VmHWM > memoryBudget {
			return fmt.Errorf("the peak resident memory of %s is %d MiB, expected at most %d MiB", node.Name, status.VmHWM>>20, memoryBudget>>20)
		}
	}
	return nil
}
