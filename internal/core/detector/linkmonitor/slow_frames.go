package linkmonitor

import (
	"time"

	"syncset/internal/core/protocol"
)

// A pong is queued behind a large frame, so a path is silent while such a frame arrives slowly. A relay helps if only
// the link between the two ends is slow. If the bottleneck is at either end, each change of the path repeats all replies
// and lengthens the queue. So a slow frame keeps the direct path, unless a burst of probes shows that a relay is faster.

const (
	// PaddingSize is the size of a ping or probe. It fills an Ethernet packet, so that a link that drops only large
	// packets fails the test.
	PaddingSize     = 1500
	burstProbeCount = 32
	// A relay must have relayRateFactor times the highest rate in at least minProgressCount reports.
	relayRateFactor  = 4
	minProgressCount = 4
	// A burst follows the previous one after minBurstInterval, or after burstIntervalFactor times its duration.
	minBurstInterval    = 500 * time.Millisecond
	burstIntervalFactor = 20
	maxBurstInterval    = 10 * time.Second
	// A saturated link delivers a reply, a pong or part of a frame within congestedSilenceFactor failure timeouts.
	congestedSilenceFactor = 5
	// minRetransmissionDelay is TCP's lowest retransmission timeout on Linux.
	minRetransmissionDelay = 200 * time.Millisecond
)

// relayMeasurement compares a relay with the direct path.
type relayMeasurement struct {
	relay                     protocol.NodeID
	startTime, endTime        time.Duration
	probeCount, progressCount int
	// directRate and relayRate are in bytes per second. relayRate is zero until all probes have returned.
	directRate, relayRate float64
}

// HandleFrameProgress processes a report that a frame of peer is arriving directly, at rate bytes per second.
func (m *Monitor) HandleFrameProgress(peer protocol.NodeID, rate float64) {
	l, r := m.usePath(peer), &m.getLink(peer).measurement
	l.frameRate, l.frameTime = rate, m.now
	m.recordSlowLink(l)
	if m.endSuspicion(l, false); l.relay != 0 {
		return
	}
	if m.endSilence(l); !m.isMeasuring(l) && m.canStartBurst() {
		m.startMeasurement(l)
	}
	if !m.isMeasuring(l) {
		return
	}
	r.progressCount, r.directRate = r.progressCount+1, max(r.directRate, rate)
	if r.progressCount >= minProgressCount && r.isRelayFaster() && m.state.IsNodeAlive(r.relay) {
		m.setRelay(l, r.relay)
		*r = relayMeasurement{}
	}
}

// recordSlowLink takes each other rack for one location, and each node of this node's rack too.
func (m *Monitor) recordSlowLink(l *link) {
	if m.state == nil || protocol.IsGateway(l.peer) {
		return
	}
	rack := m.state.Nodes[l.peer].GetRack()
	if last := m.slowLinks[0]; last != nil && last != l && (rack != m.state.Nodes[last.peer].GetRack() || rack == m.state.Nodes[m.nodeID].GetRack()) {
		m.slowLinks[1] = last
	}
	m.slowLinks[0], l.slowTime = l, m.now
}

// prolongCongestion keeps a congestion whose frames have become small, as they do under the scheduler's limit.
// A late acknowledgement starts none, because it can have other causes.
func (m *Monitor) prolongCongestion(peer protocol.NodeID, latency time.Duration) {
	if l := m.links[peer]; latency >= minRetransmissionDelay && l != nil && peer != m.nodeID && m.IsCongested() {
		m.recordSlowLink(l)
	}
}

// IsCongested reports whether frames from two locations have recently arrived slowly, which one bad link, node or rack does not explain.
func (m *Monitor) IsCongested() bool {
	return m.slowLinks[1] != nil && m.now-m.slowLinks[1].slowTime < maxBurstInterval
}

// ListSilentPeers returns, during congestion, the live peers that have answered on no path for too long to be merely
// queued. Peers that fall silent together are listed together, so that a primary reports their replicas together.
func (m *Monitor) ListSilentPeers() (peers []protocol.NodeID) {
	if !m.IsCongested() {
		return nil
	}
	timeout, longestSilence := congestedSilenceFactor*m.failureTimeout, time.Duration(0)
	for _, id := range m.nodeIDs {
		if l := m.links[id]; l != nil && m.getSilence(l) >= timeout-m.failureTimeout && m.state.IsNodeAlive(id) {
			peers, longestSilence = append(peers, id), max(longestSilence, m.getSilence(l))
		}
	}
	if longestSilence < timeout {
		return nil
	}
	return peers
}

func (r *relayMeasurement) isRelayFaster() bool {
	return r.relayRate > relayRateFactor*r.directRate
}

// isMeasuring ends a measurement early if its relay is down or slow too, since it says nothing about the other relays.
func (m *Monitor) isMeasuring(l *link) bool {
	r := &l.measurement
	return m.now < r.endTime && (m.now-r.startTime < minBurstInterval || m.state.IsNodeAlive(r.relay) && !m.hasSlowFrames(m.getLink(r.relay)))
}

// canStartBurst bounds the probes' load: only a burst that has found a faster relay is followed by another at once.
func (m *Monitor) canStartBurst() bool {
	return m.measuredLink == nil || !m.isMeasuring(m.measuredLink) || m.measuredLink.measurement.isRelayFaster()
}

// isTooSlowToRelay reports whether a frame is arriving on l, and a recent one on firstHop was not much faster.
func (m *Monitor) isTooSlowToRelay(firstHop, l *link) bool {
	return m.now-l.frameTime < pingDelay && m.hasSlowFrames(firstHop) && firstHop.frameRate < relayRateFactor*l.frameRate
}

// hasSlowFrames reports whether a frame has arrived slowly on l within maxBurstInterval.
func (m *Monitor) hasSlowFrames(l *link) bool {
	return l.frameTime != 0 && m.now-l.frameTime < maxBurstInterval
}

func (m *Monitor) startMeasurement(l *link) {
	relay := m.chooseRelay(l, rankThirdRack)
	if l.measurement = (relayMeasurement{}); relay == 0 || m.effects.IsHandshakeQueued(relay) {
		return
	}
	m.measuredLink, l.measurement = l, relayMeasurement{relay: relay, startTime: m.now, endTime: m.now + maxBurstInterval}
	for range burstProbeCount {
		m.effects.SendProbe(l.peer, relay, true)
	}
}

func (m *Monitor) countBurstProbe(peer, relay protocol.NodeID) {
	r := &m.getLink(peer).measurement
	if r.relay != relay {
		return
	}
	if r.probeCount++; r.probeCount == burstProbeCount {
		duration := max(m.now-r.startTime, time.Millisecond)
		r.relayRate = burstProbeCount * PaddingSize / duration.Seconds()
		r.endTime = r.startTime + min(max(burstIntervalFactor*duration, minBurstInterval), maxBurstInterval)
	}
}
