package linkmonitor

import (
	"maps"
	"math"
	"slices"
	"time"

	"syncset/internal/core/protocol"
)

const (
	// LatencyReportInterval is the time between the latency reports of a node with traffic.
	LatencyReportInterval = 200 * time.Millisecond
	// reportedQuantile sees a node that stalls for part of the time, which the median would miss.
	reportedQuantile = 0.9
	// A histogram has bucketsPerDoubling buckets for each power of two of microseconds, up to a minute.
	bucketsPerDoubling = 4
	bucketCount        = 26 * bucketsPerDoubling
	// requestLoad is the number of replicated bytes that cost about as much CPU time as one request.
	requestLoad = 2048
)

// latencyWindow holds the measurements since the last report.
type latencyWindow struct {
	startTime  time.Duration
	load       int
	histograms map[protocol.NodeID]*histogram
}

type histogram struct {
	sampleCount uint32
	buckets     [bucketCount]uint32
}

// getQuantile returns microseconds. It rounds the rank up, so that a high quantile of few samples is their maximum.
func (h *histogram) getQuantile(quantile float64) uint32 {
	index := 0
	for rank := uint32(math.Ceil(quantile*float64(h.sampleCount))) - 1; rank >= h.buckets[index]; index++ {
		rank -= h.buckets[index]
	}
	return uint32(math.Exp2((float64(index) + 0.5) / bucketsPerDoubling))
}

// ObserveLatency records how long peer took to acknowledge entries or, if peer is this node, how long a sync took.
func (m *Monitor) ObserveLatency(peer protocol.NodeID, latency time.Duration) {
	m.prolongCongestion(peer, latency)
	w := &m.latencies
	h := w.histograms[peer]
	if h == nil {
		if w.histograms == nil {
			w.histograms = map[protocol.NodeID]*histogram{}
		}
		h = &histogram{}
		w.histograms[peer] = h
	}
	h.sampleCount++
	h.buckets[min(int(bucketsPerDoubling*math.Log2(float64(max(1, latency.Microseconds())))), bucketCount-1)]++
}

// AddLoad counts requests, and bytes that the node has sent or received.
func (m *Monitor) AddLoad(requestCount, size int) {
	m.latencies.load += requestCount*requestLoad + size
}

func (m *Monitor) reportLatencies() {
	w := &m.latencies
	elapsed := m.now - w.startTime
	if elapsed < LatencyReportInterval {
		return
	}
	if len(w.histograms) > 0 || m.IsCongested() {
		report := &protocol.LatencyReport{Load: uint64(float64(w.load) / elapsed.Seconds()), IsCongested: m.IsCongested()}
		for _, peer := range slices.Sorted(maps.Keys(w.histograms)) {
			report.Peers = append(report.Peers, &protocol.PeerLatency{NodeId: peer, LatencyUs: w.histograms[peer].getQuantile(reportedQuantile)})
		}
		m.effects.SendToController(&protocol.NodeMessage{LatencyReport: report})
	}
	clear(w.histograms)
	w.startTime, w.load = m.now, 0
}

// GetWriteLatency returns what a typical write waited for: the higher of the latency of reporter's own syncs, and the median of its peers.
func GetWriteLatency(report *protocol.LatencyReport, reporter protocol.NodeID) time.Duration {
	var latencyUs uint32
	var peerLatenciesUs []uint32
	for _, peer := range report.Peers {
		if peer.NodeId == reporter {
			latencyUs = peer.LatencyUs
		} else {
			peerLatenciesUs = append(peerLatenciesUs, peer.LatencyUs)
		}
	}
	// The lower of two medians ignores a node that catches up.
	if slices.Sort(peerLatenciesUs); len(peerLatenciesUs) > 0 {
		latencyUs = max(latencyUs, peerLatenciesUs[(len(peerLatenciesUs)-1)/2])
	}
	return time.Duration(latencyUs) * time.Microsecond
}
