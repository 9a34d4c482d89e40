package bench

import (
	"math"
	"time"
)

// Summary is the JSON line that ends a benchmark. Latencies run from a request's scheduled time
// through all its retries. Unless a name says otherwise, they and the errors are those of clients of
// surviving nodes, which without a fault are all clients; counts and rates cover all clients.
type Summary struct {
	// Throughput is in operations per second. Each item of a batch is one operation.
	Throughput       float64 `json:"throughput"`
	WritesPerSecond  float64 `json:"writes_per_second"`
	P50MS            float64 `json:"p50_ms"`
	P99MS            float64 `json:"p99_ms"`
	WriteP99MS       float64 `json:"write_p99_ms"`
	ReadP99MS        float64 `json:"read_p99_ms"`
	WorstSecondP99MS float64 `json:"worst_second_p99_ms"`
	LongestWaitMS    float64 `json:"longest_wait_ms"`
	// OperationsPerCPUSecond is null if the servers' CPU time was not measured.
	OperationsPerCPUSecond *float64 `json:"operations_per_cpu_second"`
	ServerCPUSeconds       float64  `json:"server_cpu_seconds,omitempty"`
	// Lost is null if the read-back was skipped or failed and no loss was seen.
	Lost  *uint64 `json:"lost"`
	Stale uint64  `json:"stale"`
	Wrong uint64  `json:"wrong"`
	// ErrorCount counts failed attempts, and AbandonedCount the operations that never got a final answer.
	ErrorCount        uint64             `json:"errors"`
	ErrorsByClass     map[string]uint64  `json:"errors_by_class,omitempty"`
	AbandonedCount    uint64             `json:"abandoned"`
	FailedNodeClients *FailedNodeSummary `json:"failed_node_clients,omitempty"`
	// SendDelayP99MS is the generator's own share of the latency: pacing and waiting for a connection.
	SendDelayP99MS      float64  `json:"send_delay_p99_ms"`
	OperationCount      uint64   `json:"operations"`
	ReadBackCount       uint64   `json:"read_back"`
	AreHistoriesChecked bool     `json:"histories_checked"`
	DurationSeconds     float64  `json:"duration_seconds"`
	OfferedRate         float64  `json:"offered_rate"`
	ConnectionCount     int      `json:"connections"`
	Seeds               []uint64 `json:"seeds"`
}

// FailedNodeSummary describes the requests that were first sent to a failed node.
type FailedNodeSummary struct {
	OperationCount uint64  `json:"operations"`
	ErrorCount     uint64  `json:"errors"`
	LongestWaitMS  float64 `json:"longest_wait_ms"`
	// The worst second's p99 over the clients of all nodes.
	OverallWorstSecondP99MS float64 `json:"overall_worst_second_p99_ms"`
}

func convertToMilliseconds(duration time.Duration) float64 {
	return float64(duration.Round(10*time.Microsecond).Microseconds()) / 1000
}

// Summarize computes the headline figures.
func (r *Result) Summarize() Summary {
	all, surviving, failed := r.Sum(AllSeries...), r.Sum(SurvivingSeries...), r.Sum(FailedNodeSeries...)
	seconds := max(r.Duration, time.Millisecond).Seconds()
	summary := Summary{
		Throughput:          math.Round(float64(all.OperationCount) / seconds),
		WritesPerSecond:     math.Round(float64(r.Sum(SeriesWrites, SeriesFailedWrites).OperationCount) / seconds),
		P50MS:               convertToMilliseconds(surviving.GetPercentile(50)),
		P99MS:               convertToMilliseconds(surviving.GetPercentile(99)),
		WriteP99MS:          convertToMilliseconds(r.Sum(SeriesWrites).GetPercentile(99)),
		ReadP99MS:           convertToMilliseconds(r.Sum(SeriesReads).GetPercentile(99)),
		WorstSecondP99MS:    convertToMilliseconds(r.FindWorstP99(SurvivingSeries...)),
		LongestWaitMS:       convertToMilliseconds(surviving.LongestWait),
		ServerCPUSeconds:    math.Round(r.ServerCPUSeconds*100) / 100,
		Stale:               r.Violations.Stale,
		Wrong:               r.Violations.Wrong,
		ErrorCount:          surviving.ErrorCount,
		ErrorsByClass:       r.Errors,
		AbandonedCount:      all.AbandonedCount,
		SendDelayP99MS:      convertToMilliseconds(r.SendDelays.getPercentile(99)),
		OperationCount:      all.OperationCount,
		ReadBackCount:       r.ReadBackCount,
		AreHistoriesChecked: r.AreHistoriesChecked,
		DurationSeconds:     math.Round(seconds*100) / 100,
		OfferedRate:         r.OfferedRate,
		ConnectionCount:     r.ConnectionCount,
		Seeds:               r.Seeds,
	}
	if r.ServerCPUSeconds > 0 {
		summary.OperationsPerCPUSecond = new(math.Round(float64(all.OperationCount) / r.ServerCPUSeconds))
	}
	if r.IsReadBackComplete || r.Violations.Lost > 0 {
		summary.Lost = new(r.Violations.Lost)
	}
	if failed.OperationCount+failed.AbandonedCount > 0 {
		summary.FailedNodeClients = &FailedNodeSummary{OperationCount: failed.OperationCount, ErrorCount: failed.ErrorCount,
			LongestWaitMS: convertToMilliseconds(failed.LongestWait), OverallWorstSecondP99MS: convertToMilliseconds(r.FindWorstP99(AllSeries...))}
	}
	return summary
}
