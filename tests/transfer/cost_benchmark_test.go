package transfer

import (
	"context"
	"flag"
	"fmt"
	"math"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidwall/gjson"
	"golang.org/x/sync/errgroup"

	"syncset/internal/timeutil"
	"syncset/internal/tools/client"
	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

const (
	costShardCount    = 3000
	costConsumerCount = 12
	maxWriterCount    = 500
	// Every probeInterval-th scan measures the lag.
	probeInterval = 10
)

var (
	scanRate     = flag.Int("scan-rate", 200, "scans per second in BenchmarkConsumerCost")
	usesGateways = flag.Bool("gateways", true, "give the writers and the consumers of BenchmarkConsumerCost a gateway each")
)

// costCluster is a cluster under single writes.
type costCluster struct {
	*testcluster.Cluster
	writer, reader *client.Client
	writeCount     atomic.Int64
	// writeLatencies are those of the probes, which their lag includes.
	writeLatencies lagRecorder
	cursors        [costConsumerCount]string
}

func startCostCluster(b *testing.B) *costCluster {
	c := &costCluster{Cluster: testcluster.Start(b, devcluster.Options{NodeCount: 3, ControllerCount: 1, GatewayCount: 2})}
	c.RequireStatus(http.StatusOK, http.MethodPut, "/scans?timeout=2m", fmt.Sprintf(`{"settings":{"number_of_shards":%d}}`, costShardCount))
	c.RequireGreen()
	c.writer, c.reader = c.RequireClient(), c.RequireClient()
	if *usesGateways {
		c.writer, c.reader = c.RequireClient(c.GetGateways()[0]), c.RequireClient(c.GetGateways()[1])
	}
	return c
}

func (c *costCluster) writeScans(ctx context.Context) {
	var writers errgroup.Group
	defer func() { _ = writers.Wait() }()
	writers.SetLimit(maxWriterCount)
	for number, sendTime := 0, time.Now(); *scanRate > 0 && timeutil.SleepFor(ctx, time.Until(sendTime)); number++ {
		path := fmt.Sprintf("/scans/_create/%s-%d?routing=P%[2]d", map[bool]string{true: "probe", false: "scan"}[number%probeInterval == 0], number)
		body := fmt.Appendf(nil, `{"time":%d,"note":"%0270d"}`, sendTime.UnixNano(), number)
		writers.Go(func() error {
			if response, err := c.writer.Send(ctx, http.MethodPut, path, body); err == nil && response.StatusCode == http.StatusCreated {
				c.writeCount.Add(1)
				c.writeLatencies.observeChange(fmt.Sprintf(`{"_id":"%s","_source":%s}`, strings.TrimPrefix(path, "/scans/_create/"), body))
			}
			return nil
		})
		sendTime = sendTime.Add(time.Second / time.Duration(*scanRate))
	}
}

// followRange is the request loop of the documented consumer. It completes its last request, which would
// otherwise go on waiting in the server.
func (c *costCluster) followRange(ctx context.Context, number int, recorder *lagRecorder) {
	const rangeSize = costShardCount / costConsumerCount
	path := fmt.Sprintf("/_syncset/changes/scans?wait=30s&shard=%d-%d", number*rangeSize, (number+1)*rangeSize-1)
	for reader := c.reader.SelectEndpoint(number % len(c.reader.GetEndpoints())); ctx.Err() == nil; {
		page, err := reader.Send(context.WithoutCancel(ctx), http.MethodPost, path, fmt.Appendf(nil, `{"cursor":%q}`, c.cursors[number]))
		if err == nil && page.StatusCode == http.StatusOK {
			for _, change := range gjson.GetBytes(page.Body, "changes").ForEach {
				recorder.observeChange(change.Raw)
			}
			c.cursors[number] = gjson.GetBytes(page.Body, "cursor").Str
		}
	}
}

// measurePhase returns the ratio of the nodes' CPU time in followed, which has the consumers, to that in other.
func measurePhase(ctx context.Context, followed, other *costCluster) float64 {
	ctx, cancel := context.WithCancel(ctx)
	var consumers sync.WaitGroup
	defer consumers.Wait()
	defer cancel()
	recorder := &lagRecorder{}
	for number := range costConsumerCount {
		consumers.Go(func() { followed.followRange(ctx, number, recorder) })
	}
	timeutil.SleepFor(ctx, 4*time.Second) // The consumers catch up.
	recorder.takeSummary()
	followed.writeLatencies.takeSummary()
	other.writeLatencies.takeSummary()
	followedSeconds, otherSeconds, writeCount := getNodeCPUSeconds(followed.Cluster), getNodeCPUSeconds(other.Cluster), followed.writeCount.Load()
	timeutil.SleepFor(ctx, *phaseDuration)
	followedSeconds, otherSeconds = getNodeCPUSeconds(followed.Cluster)-followedSeconds, getNodeCPUSeconds(other.Cluster)-otherSeconds
	fmt.Printf("%.3f cores on all nodes with consumers, %.3f without; %.0f writes/s\n  to the consumer: %s\n  to the acknowledgement: %s\n  the same without consumers: %s\n", followedSeconds/phaseDuration.Seconds(), otherSeconds/phaseDuration.Seconds(),
		float64(followed.writeCount.Load()-writeCount)/phaseDuration.Seconds(), recorder.takeSummary(), followed.writeLatencies.takeSummary(), other.writeLatencies.takeSummary())
	return followedSeconds / otherSeconds
}

// BenchmarkConsumerCost runs two equal clusters at once, so that other load on the machine affects both. In each
// of three runs, twelve consumers follow first one and then the other.
func BenchmarkConsumerCost(b *testing.B) {
	first, second := startCostCluster(b), startCostCluster(b)
	var writers sync.WaitGroup
	defer writers.Wait()
	ctx, cancel := context.WithCancel(b.Context())
	defer cancel()
	writers.Go(func() { first.writeScans(ctx) })
	writers.Go(func() { second.writeScans(ctx) })
	timeutil.SleepFor(ctx, 5*time.Second)
	for run := range 3 {
		ratio := math.Sqrt(measurePhase(ctx, first, second) * measurePhase(ctx, second, first))
		fmt.Printf("run %d: the consumers add %+.1f%%\n", run+1, 100*(ratio-1))
	}
}
