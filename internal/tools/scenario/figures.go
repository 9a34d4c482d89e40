package scenario

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/operations"
	"syncset/internal/tools/bench"
)

// RecordMetric adds a figure to the report. It is safe for concurrent use.
func (s *Session) RecordMetric(name string, value float64) {
	s.figuresMutex.Lock()
	defer s.figuresMutex.Unlock()
	if !math.IsNaN(value) && !math.IsInf(value, 0) { // JSON cannot represent a ratio without samples.
		s.report.Figures[name] = math.Round(value*100) / 100
	}
}

// RecordDuration adds a figure in milliseconds.
func (s *Session) RecordDuration(name string, duration time.Duration) {
	s.RecordMetric(name, duration.Seconds()*1000)
}

// RecordPhase records the longest wait and the errors as in SumBetween: of all clients, and of those
// of surviving nodes.
func (s *Session) RecordPhase(name string, start, end time.Time) {
	for prefix, seriesNames := range map[string][]string{name: bench.AllSeries, name + "_surviving": bench.SurvivingSeries} {
		statistics := s.SumBetween(start, end, seriesNames...)
		s.RecordDuration(prefix+"_longest_wait_ms", statistics.LongestWait)
		s.RecordMetric(prefix+"_errors", float64(statistics.ErrorCount))
	}
}

// recordP99Ratio compares a series' p99 from start to end with that before baselineEnd.
func (s *Session) recordP99Ratio(name, series string, baselineEnd, start, end time.Time) {
	before := s.SumBetween(s.MainRun.GetStartTime(), baselineEnd, series).GetPercentile(99)
	during := s.SumBetween(start, end, series).GetPercentile(99)
	s.RecordDuration(name+"_p99_before_ms", before)
	s.RecordDuration(name+"_p99_during_ms", during)
	s.RecordMetric(name+"_p99_ratio", during.Seconds()/before.Seconds())
}

// recordInterference compares the writes' p99 from start to end with that before baselineEnd and that
// after end, since either can be disturbed by compactions.
func (s *Session) recordInterference(name string, baselineEnd, start, end time.Time) {
	s.recordP99Ratio(name, bench.SeriesWrites, baselineEnd, start, end)
	s.RecordDuration(name+"_p99_after_ms", s.SumBetween(end, time.Now(), bench.SeriesWrites).GetPercentile(99))
}

// recordChanges records the number of Raft entries since before. Every eviction, promotion and
// change of liveness takes one. It prints and returns their events.
func (s *Session) recordChanges(ctx context.Context, before *operations.Status, origin time.Time) (*operations.Status, []*protocol.ClusterEvent, error) {
	after, err := s.GetStatus(ctx)
	if err != nil {
		return nil, nil, err
	}
	s.RecordMetric("raft_entries", float64(after.StateVersion-before.StateVersion))
	events := slices.DeleteFunc(after.Events, func(event *protocol.ClusterEvent) bool { return event.StateVersion <= before.StateVersion })
	s.RecordMetric("cluster_events", float64(len(events)))
	s.printEvents(events, origin)
	return after, events, nil
}

// recordPeakMemory records the highest resident size that any running node has had.
func (s *Session) recordPeakMemory() error {
	var peakSize uint64
	for _, node := range s.Cluster.GetActiveNodes() {
		process, err := procfs.NewProc(node.GetPID())
		if err != nil {
			return err
		}
		status, err := process.NewStatus()
		if err != nil {
			return err
		}
		peakSize = max(peakSize, status.VmHWM)
	}
	s.RecordMetric("peak_node_memory_mib", float64(peakSize>>20))
	return nil
}

// printEvents lists the control plane's events with their offsets from origin.
func (s *Session) printEvents(events []*protocol.ClusterEvent, origin time.Time) {
	for _, event := range events[:min(len(events), maxPrintedEventCount)] {
		fmt.Fprintf(s.Options.Progress, "%+6d ms  entry %d: %d x %s (%s)\n",
			event.TimeMs-origin.UnixMilli(), event.StateVersion, event.Count, strings.ReplaceAll(event.Kind, "_", " "), event.Description)
	}
}
