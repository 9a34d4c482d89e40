package scenario

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"text/tabwriter"
	"time"

	"syncset/internal/resources"
	"syncset/internal/tools/devcluster"
)

const ioSampleInterval = 2 * time.Second

// metricValues has a node's metrics by the name and labels of their series.
type metricValues map[string]float64

// startIOTimeline samples the nodes' metrics until printTimeline is called. Each row has the MB/s of all nodes by
// purpose, and each node's mean log sync and limit on background jobs.
func (s *Session) startIOTimeline(ctx context.Context) (printTimeline func()) {
	table := tabwriter.NewWriter(s.Options.Progress, 0, 0, 1, ' ', tabwriter.AlignRight)
	header := "second\t"
	for purpose := range resources.IOPurposeCount {
		header += purpose.String() + "\t"
	}
	rows := []string{header + "sync_ms/limit\t"}
	ctx, cancel := context.WithCancel(ctx)
	var sampler sync.WaitGroup
	sampler.Go(func() {
		nodes := s.Cluster.GetNodes()
		previous, previousTime := s.scrapeNodes(ctx, nodes), time.Now()
		for SleepFor(ctx, time.Until(previousTime.Add(ioSampleInterval))) == nil {
			now := time.Now()
			current := s.scrapeNodes(ctx, nodes)
			rows = append(rows, fmt.Sprintf("%d\t%s", s.GetSecond(now), formatIORates(previous, current, now.Sub(previousTime))))
			previous, previousTime = current, now
		}
	})
	return func() {
		cancel()
		sampler.Wait()
		fmt.Fprintf(s.Options.Progress, "second 0 is at Unix time %d\n", s.MainRun.GetStartTime().Unix())
		fmt.Fprintln(table, strings.Join(rows, "\n"))
		_ = table.Flush() // Progress is best effort.
	}
}

// scrapeNodes returns nil for a node that does not answer in time.
func (s *Session) scrapeNodes(ctx context.Context, nodes processes) []metricValues {
	ctx, cancel := context.WithTimeout(ctx, ioSampleInterval/2)
	defer cancel()
	values := make([]metricValues, len(nodes))
	var scrapers sync.WaitGroup
	for index, node := range nodes {
		scrapers.Go(func() { values[index] = s.scrapeNode(ctx, node) })
	}
	scrapers.Wait()
	return values
}

func (s *Session) scrapeNode(ctx context.Context, node *devcluster.Process) metricValues {
	nodeClient, err := s.Cluster.GetClient(node)
	if err != nil {
		return nil
	}
	defer nodeClient.Close()
	response, err := nodeClient.Send(ctx, http.MethodGet, "/metrics", nil)
	if err != nil || response.StatusCode != http.StatusOK {
		return nil
	}
	values := metricValues{}
	for line := range strings.SplitSeq(string(response.Body), "\n") {
		series, text, _ := strings.Cut(line, " ")
		if value, err := strconv.ParseFloat(text, 64); err == nil {
			values[series] = value
		}
	}
	return values
}

func formatIORates(previous, current []metricValues, interval time.Duration) (row string) {
	getIncrease := func(nodeIndex int, series string) float64 {
		if previous[nodeIndex] == nil {
			return 0
		}
		return max(current[nodeIndex][series]-previous[nodeIndex][series], 0)
	}
	for purpose := range resources.IOPurposeCount {
		var size float64
		for index := range current {
			size += getIncrease(index, fmt.Sprintf("syncset_io_bytes_total{purpose=%q}", purpose))
		}
		row += fmt.Sprintf("%.0f\t", size/1e6/interval.Seconds())
	}
	for index, values := range current {
		syncSeconds := getIncrease(index, "syncset_fsync_duration_seconds_sum") / getIncrease(index, "syncset_fsync_duration_seconds_count")
		if math.IsNaN(syncSeconds) {
			row += "-\t"
		} else {
			row += fmt.Sprintf("%.1f/%.0f\t", syncSeconds*1000, values["syncset_background_limit_bytes_per_second"]/1e6)
		}
	}
	return row
}
