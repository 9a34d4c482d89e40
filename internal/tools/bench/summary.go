package bench

import (
	"math"
	"time"
)

// Summary is the JSON line that ends a benchmark. Latencies run from a request's scheduled time
// through all its retries. Unless a field says otherwise, it covers all clients.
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
	// ErrorCount counts failed attempts of surviving nodes' clients, and AbandonedCount the operations that never got a final answer.
	ErrorCount     uint64            `json:"errors"`
	ErrorsByClass  map[string]uint64 `json:"errors_by_class,omitempty"`
	AbandonedCount uint64            `json:"abandoned"`
	// The latencies above count all clients. These divide them, if a node has failed.
	FailedNodeClients    *ClientSummary `json:"failed_node_clients,omitempty"`
	SurvivingNodeClients *ClientSummary `json:"surviving_node_clients,omitempty"`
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

// ClientSummary describes the requests that were first sent to a failed node, or those to a surviving one.
type ClientSummary struct {
	OperationCount   uint64  `json:"operations"`
	ErrorCount       uint64  `json:"errors"`
	LongestWaitMS    float64 `json:"longest_wait_ms"`
	WorstSecondP99MS float64 `json:"worst_second_p99_ms"`
}

func (r *Result) summarizeClients(seriesNames []string) *ClientSummary {
	total := r.Sum(seriesNames...)
	return &ClientSummary{total.OperationCount, total.ErrorCount, convertToMilliseconds(total.LongestWait), convertToMilliseconds(r.FindWorstP99(seriesNames...))}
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
		P50MS:               convertToMilliseconds(all.GetPercentile(50)),
		P99MS:               convertToMilliseconds(all.GetPercentile(99)),
		WriteP99MS:          convertToMilliseconds(r.Sum(SeriesWrites, SeriesFailedWrites).GetPercentile(99)),
		ReadP99MS:           convertToMilliseconds(r.Sum(SeriesReads, SeriesFailedReads).GetPercentile(99)),
		WorstSecondP99MS:    convertToMilliseconds(r.FindWorstP99(AllSeries...)),
		LongestWaitMS:       convertToMilliseconds(all.LongestWait),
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
		summary.FailedNodeClients, summary.SurvivingNodeClients = r.summarizeClients(FailedNodeSeries), r.summarizeClients(SurvivingSeries)
	}
	return summary
}
