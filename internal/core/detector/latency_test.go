package detector

import (
	"testing"
	"time"

	"syncset/internal/core/detector/linkmonitor"
)

func TestSeriesKeepsOnlyStallsBeyondItsRecentReports(t *testing.T) {
	const limit = 30 * time.Millisecond
	var series latencySeries
	for number := range 3 * stallReportCount {
		latency := 2 * limit
		if number%10 == 5 {
			latency = 3 * limit
		}
		series.addSample(latencySample{time.Duration(number) * linkmonitor.LatencyReportInterval, latency, limit})
	}
	// Of the last 100 reports, ten are stalls, and three of those are recent.
	if count := len(series.olderStalls); count != 7 {
		t.Fatalf("olderStalls has %d samples, expected 7", count)
	}
}
