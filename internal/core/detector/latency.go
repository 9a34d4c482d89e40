package detector

import (
	"cmp"
	"slices"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/detector/linkmonitor"
	"syncset/internal/core/protocol"
)

const (
	// A report is late if it exceeds lateFactor times the baseline, and exceeds the baseline by
	// 1/noticeableDelayDivisor of FailureTimeout. Clients would not notice less, and healthy machines under load
	// differ by almost as much.
	lateFactor             = 3
	noticeableDelayDivisor = 24
	// The baseline is the median, over all primaries' nodes, of baselineQuantile of their links' latencies. A slow rack
	// of three affects half of the links of every other node.
	baselineQuantile = 0.25
	// recentReportCount is the number of reports kept for each link, and seriesLifetime how long they outlast its traffic.
	recentReportCount = 25
	seriesLifetime    = recentReportCount * linkmonitor.LatencyReportInterval
	// A stall is kept for stallReportCount reports.
	stallReportCount = 100
	stallLifetime    = stallReportCount * linkmonitor.LatencyReportInterval
	// A node's load and its usual load are moving averages over about these numbers of reports.
	loadReportCount, usualLoadReportCount = 3, 50
	// The cluster's peak load decays over about peakLoadReviewCount reviews, which is a minute.
	peakLoadReviewCount = 600
)

// latencySample is one report about one link, with the limit when it arrived.
type latencySample struct {
	arrivalTime, latency, limit time.Duration
}

// latencySeries holds an observer's latest reports about one peer, or about its own disk if peer is the observer.
type latencySeries struct {
	observer, peer *NodeMonitor
	// samples has the newest report first, and zeros for missing ones.
	samples [recentReportCount]latencySample
	// olderStalls have left samples. A large cluster has 100,000 series, so other old reports are not kept.
	olderStalls []latencySample
}

func (s *latencySeries) addSample(sample latencySample) {
	s.olderStalls = slices.DeleteFunc(s.olderStalls, func(stall latencySample) bool { return sample.arrivalTime-stall.arrivalTime > stallLifetime })
	if oldest := s.samples[recentReportCount-1]; float64(oldest.latency) > stallFactor*float64(oldest.limit) {
		s.olderStalls = append(s.olderStalls, oldest)
	}
	copy(s.samples[1:], s.samples[:])
	s.samples[0] = sample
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
	// peakLoad is the highest recent median of the nodes' loads.
	peakLoad float64
	// retransmissionPpm is the median over the nodes with traffic.
	retransmissionPpm uint32
	// commonLossEndTime is when the series no longer have reports from a time in which most nodes lost packets.
	commonLossEndTime time.Duration
	backgrounds       map[backgroundKey]*backgroundCounts
	nextReviewTime    time.Duration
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
	if !d.state.HasVersion(cluster.VersionSlowNodes) {
		return
	}
	t, observer := &d.latencies, d.monitors[node]
	h := &observer.slowness
	h.load += (float64(report.Load) - h.load) / loadReportCount
	h.usualLoad += (float64(report.Load) - h.usualLoad) / usualLoadReportCount
	for _, reported := range report.Peers {
		key, peer := [2]protocol.NodeID{node, reported.NodeId}, d.monitors[reported.NodeId]
		sample := latencySample{d.now - time.Duration(report.AgeMs)*time.Millisecond, time.Duration(reported.LatencyUs) * time.Microsecond, t.limit}
		if peer == nil || observer.slowness.overlapsOutage(sample) || peer.slowness.overlapsOutage(sample) {
			continue
		}
		s := t.byLink[key]
		if s == nil {
			s = &latencySeries{observer: observer, peer: peer}
			t.byLink[key], t.list = s, append(t.list, s)
		}
		s.addSample(sample)
	}
}

// overlapsOutage reports whether sample measures the node's outage rather than its speed. All samples of a slow node
// count, since one that acknowledges nothing must not look idle.
func (h *slownessHistory) overlapsOutage(sample latencySample) bool {
	return h.verdict == nil && h.outageEndTime != 0 && sample.arrivalTime-sample.latency < h.outageEndTime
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
	var ppms []uint32
	var loads []float64
	for _, monitor := range d.monitorList {
		if len(monitor.slowness.series) > 0 {
			ppms = append(ppms, monitor.Health.GetRetransmissionPpm())
			loads = append(loads, monitor.slowness.load)
		}
	}
	t.peakLoad = max(getQuantile(loads, 0.5), t.peakLoad-t.peakLoad/peakLoadReviewCount)
	t.retransmissionPpm = getQuantile(ppms, 0.5)
	if t.retransmissionPpm >= minLossPpm {
		t.commonLossEndTime = d.now + stallLifetime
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
