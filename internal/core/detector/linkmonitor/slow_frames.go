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
)

// relayMeasurement compares a relay with the direct path to peer. A Monitor has one at a time, which bounds the probes' load.
type relayMeasurement struct {
	peer, relay               protocol.NodeID
	startTime, endTime        time.Duration
	probeCount, progressCount int
	// directRate and relayRate are in bytes per second. relayRate is zero until all probes have returned.
	directRate, relayRate float64
}

// HandleFrameProgress processes a report that a frame of peer is arriving directly, at rate bytes per second.
func (m *Monitor) HandleFrameProgress(peer protocol.NodeID, rate float64) {
	l, r := m.usePath(peer), &m.measurement
	if m.endSuspicion(l, false); l.relay != 0 {
		return
	}
	if m.endSilence(l); m.now >= r.endTime {
		m.startMeasurement(l)
	}
	if r.peer != peer {
		return
	}
	r.progressCount, r.directRate = r.progressCount+1, max(r.directRate, rate)
	if r.progressCount >= minProgressCount && r.relayRate > relayRateFactor*r.directRate && m.state.IsNodeAlive(r.relay) {
		m.setRelay(l, r.relay)
		*r = relayMeasurement{}
	}
}

func (m *Monitor) startMeasurement(l *link) {
	relay := m.chooseRelay(l, rankThirdRack)
	if m.measurement = (relayMeasurement{}); relay == 0 || m.effects.IsHandshakeQueued(relay) {
		return
	}
	m.measurement = relayMeasurement{peer: l.peer, relay: relay, startTime: m.now, endTime: m.now + maxBurstInterval}
	for range burstProbeCount {
		m.effects.SendProbe(l.peer, relay, true)
	}
}

func (m *Monitor) countBurstProbe(peer, relay protocol.NodeID) {
	r := &m.measurement
	if r.peer != peer || r.relay != relay {
		return
	}
	if r.probeCount++; r.probeCount == burstProbeCount {
		duration := max(m.now-r.startTime, time.Millisecond)
		r.relayRate = burstProbeCount * PaddingSize / duration.Seconds()
		r.endTime = r.startTime + min(max(burstIntervalFactor*duration, minBurstInterval), maxBurstInterval)
	}
}
