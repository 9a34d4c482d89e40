package bench

import (
	"fmt"
	"io"
	"strings"
	"time"
)

// TimelinePoint describes the requests that ended in one second. Its counts of writes and reads
// cover all clients, and its latencies and ErrorCount those of surviving nodes.
type TimelinePoint struct {
	Second                int
	WriteCount, ReadCount uint64
	P50, P99, LongestWait time.Duration
	ErrorCount            uint64
	FailedNodeLongestWait time.Duration
	Annotations           []string
}

// GetTimelinePoint summarizes r.Seconds[index].
func (r *Result) GetTimelinePoint(index int) TimelinePoint {
	second := r.Seconds[index]
	surviving := second.Sum(SurvivingSeries...)
	point := TimelinePoint{
		Second:     index,
		WriteCount: second.Sum(SeriesWrites, SeriesFailedWrites).OperationCount,
		ReadCount:  second.Sum(SeriesReads, SeriesFailedReads).OperationCount,
		P50:        surviving.GetPercentile(50), P99: surviving.GetPercentile(99), LongestWait: surviving.LongestWait,
		ErrorCount: surviving.ErrorCount, FailedNodeLongestWait: second.Sum(FailedNodeSeries...).LongestWait,
	}
	for _, annotation := range r.Annotations {
		if int(annotation.Seconds) == index {
			point.Annotations = append(point.Annotations, annotation.Text)
		}
	}
	return point
}

// NewTimelinePrinter returns a function for Load.OnSecond that writes one table row per second.
func NewTimelinePrinter(output io.Writer) func(TimelinePoint) {
	return func(point TimelinePoint) {
		if point.Second == 0 {
			fmt.Fprintf(output, "%6s %9s %9s %9s %9s %9s %7s\n", "second", "writes", "reads", "p50 ms", "p99 ms", "max ms", "errors")
		}
		notes := point.Annotations
		if point.FailedNodeLongestWait > 0 {
			notes = append(notes, fmt.Sprintf("clients of failed nodes waited up to %.0f ms", convertToMilliseconds(point.FailedNodeLongestWait)))
		}
		row := fmt.Sprintf("%6d %9d %9d %9.2f %9.2f %9.2f %7d  %s", point.Second, point.WriteCount, point.ReadCount, convertToMilliseconds(point.P50),
			convertToMilliseconds(point.P99), convertToMilliseconds(point.LongestWait), point.ErrorCount, strings.Join(notes, "; "))
		fmt.Fprintln(output, strings.TrimRight(row, " "))
	}
}

// PrintTimeline writes the whole timeline as a table.
func (r *Result) PrintTimeline(output io.Writer) {
	printPoint := NewTimelinePrinter(output)
	for index := range r.Seconds {
		printPoint(r.GetTimelinePoint(index))
	}
}
