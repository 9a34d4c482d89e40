package detector

import (
	"cmp"
	"slices"
	"time"

	"syncset/internal/core/detector/linkmonitor"
	"syncset/internal/core/protocol"
)

const (
	// A report is late if it exceeds lateFactor times the baseline, and exceeds the baseline by
	// 1/noticeableDelayDivisor of FailureTimeout. Clients would not notice less.
	lateFactor             = 3
	noticeableDelayDivisor = 40
	// The baseline is the median, over all primaries' nodes, of baselineQuantile of their links' latencies. A slow rack
	// of three affects half of the links of every other node.
	baselineQuantile = 0.25
	// seriesLength is the number of reports kept for each link, and seriesLifetime how long they outlast its traffic.
	seriesLength   = 25
	seriesLifetime = seriesLength * linkmonitor.LatencyReportInterval
)

// latencySample is one report about one link, with the limit when it arrived.
type latencySample struct {
	arrivalTime, latency, limit time.Duration
}

// latencySeries holds an observer's latest reports about one peer, or about its own disk if peer is the observer.
type latencySeries struct {
	observer, peer *NodeMonitor
	// samples has the newest report first, and zeros for missing ones.
	samples [seriesLength]latencySample
}

func (s *latencySeries) isDisk() bool {
	return s.observer == s.peer
}

func (s *latencySeries) hasSlowEnd() bool {
	return s.observer.slowness.verdict != nil || s.peer.slowness.verdict != nil
}

// isComparableLink is false for a link to a slow node, which says nothing about its other end.
func (s *latencySeries) isComparableLink() bool {
	return !s.isDisk() && !s.hasSlowEnd()
}

// getOtherEnd requires that monitor is one end.
func (s *latencySeries) getOtherEnd(monitor *NodeMonitor) *NodeMonitor {
	if s.observer == monitor {
		return s.peer
	}
	return s.observer
}

// latencyTable holds the series of all links with recent traffic.
type latencyTable struct {
	byLink map[[2]protocol.NodeID]*latencySeries
	// list has the values of byLink, in a deterministic order.
	list []*latencySeries
	// baseline is zero without replication traffic. A report above limit is late.
	baseline, limit time.Duration
	backgrounds     map[backgroundKey]*backgroundCounts
	nextReviewTime  time.Duration
}

func (t *latencyTable) deleteSeries(isSelected func(*latencySeries) bool) {
	t.list = slices.DeleteFunc(t.list, func(s *latencySeries) bool {
		if !isSelected(s) {
			return false
		}
		delete(t.byLink, [2]protocol.NodeID{s.observer.Record.Id, s.peer.Record.Id})
		return true
	})
}

func (t *latencyTable) deleteNode(id protocol.NodeID) {
	t.deleteSeries(func(s *latencySeries) bool { return s.observer.Record.Id == id || s.peer.Record.Id == id })
}

// HandleLatencyReport records the report of a node that the state lists.
func (d *Detector) HandleLatencyReport(node protocol.NodeID, report *protocol.LatencyReport) {
	t, observer := &d.latencies, d.monitors[node]
	observer.slowness.load += (float64(report.Load) - observer.slowness.load) / 3
	if report.IsCongested {
		observer.slowness.congestionEndTime = d.now + seriesLifetime
	}
	for _, reported := range report.Peers {
		key := [2]protocol.NodeID{node, reported.NodeId}
		s := t.byLink[key]
		if s == nil {
			s = &latencySeries{observer: observer, peer: d.monitors[reported.NodeId]}
			if s.peer == nil {
				continue
			}
			t.byLink[key], t.list = s, append(t.list, s)
		}
		copy(s.samples[1:], s.samples[:])
		s.samples[0] = latencySample{d.now, time.Duration(reported.LatencyUs) * time.Microsecond, t.limit}
	}
}

// hasReplicatedSince reports whether one of the nodes has reported an acknowledgement by the other after startTime.
// A report about a slow node does not count, since it can also describe a missing acknowledgement.
func (d *Detector) hasReplicatedSince(a, b *NodeMonitor, startTime time.Duration) bool {
	for _, link := range [...][2]protocol.NodeID{{a.Record.Id, b.Record.Id}, {b.Record.Id, a.Record.Id}} {
		if s := d.latencies.byLink[link]; s != nil && s.peer.slowness.verdict == nil && s.samples[0].arrivalTime > startTime {
			return true
		}
	}
	return false
}

// updateLatencies drops expired series, assigns the others to their nodes, and derives the baseline.
func (d *Detector) updateLatencies() {
	t := &d.latencies
	t.backgrounds = map[backgroundKey]*backgroundCounts{}
	t.deleteSeries(func(s *latencySeries) bool { return d.now-s.samples[0].arrivalTime > seriesLifetime })
	for _, monitor := range d.monitorList {
		monitor.slowness.series = monitor.slowness.series[:0]
	}
	latenciesByObserver := map[*NodeMonitor][]time.Duration{}
	for _, s := range t.list {
		s.observer.slowness.series = append(s.observer.slowness.series, s)
		if s.isDisk() {
			continue
		}
		s.peer.slowness.series = append(s.peer.slowness.series, s)
		// The median of three reports ignores one outlier.
		if latency := getQuantile(listLatencies(s.samples[:3]), 0.5); latency > 0 {
			latenciesByObserver[s.observer] = append(latenciesByObserver[s.observer], latency)
		}
	}
	var baselines []time.Duration
	for _, latencies := range latenciesByObserver {
		baselines = append(baselines, getQuantile(latencies, baselineQuantile))
	}
	t.baseline = getQuantile(baselines, 0.5)
	t.limit = max(lateFactor*t.baseline, t.baseline+d.options.FailureTimeout/noticeableDelayDivisor)
}

// getQuantile sorts values, and returns zero if there are none.
func getQuantile[Value cmp.Ordered](values []Value, quantile float64) (result Value) {
	if slices.Sort(values); len(values) > 0 {
		result = values[int(quantile*float64(len(values)-1))]
	}
	return result
}

func listLatencies(samples []latencySample) (latencies []time.Duration) {
	for _, sample := range samples {
		latencies = append(latencies, sample.latency)
	}
	return latencies
}
