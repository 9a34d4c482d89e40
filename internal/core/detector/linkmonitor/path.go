package linkmonitor

import (
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

const (
	// pingDelay is the silence after which the current path is tested, and the interval of that test.
	pingDelay = 100 * time.Millisecond
	// maxSearchInterval bounds the growing interval between searches for a relay.
	maxSearchInterval = time.Second
	// switchDelay lets the current path answer after a relay has. A peer that was paused answers on both.
	switchDelay = 20 * time.Millisecond
	// A relayed path becomes direct after requiredPongCount consecutive timely pongs, one per
	// directPingInterval. A lossy link delivers single pongs.
	requiredPongCount  = 8
	directPingInterval = 250 * time.Millisecond
)

// path is the network route to a peer, direct or through a third node.
type path struct {
	// isUsed means that the peer probably has a connection.
	isUsed bool
	// relay is zero for the direct path, and was set at changeTime.
	relay      protocol.NodeID
	changeTime time.Duration
	// incomingRelay passed on the peer's last frame, or is zero.
	incomingRelay protocol.NodeID

	// The peer has owed a reply since silenceStart if isWaiting is set. requestTime is that of the last request.
	isWaiting                 bool
	silenceStart, requestTime time.Duration
	testTime, searchTime      time.Duration
	// candidate is the first relay that returned a probe during this silence, at candidateTime.
	candidate     protocol.NodeID
	candidateTime time.Duration

	// pingTime is that of the last direct ping, and pongCount counts the consecutive timely answers.
	pingTime  time.Duration
	hasPong   bool
	pongCount int

	// slowTime is that of the last evidence that the link is saturated.
	slowTime time.Duration
	// frameRate is the rate in the last HandleFrameProgress, at frameTime.
	frameRate   float64
	frameTime   time.Duration
	measurement relayMeasurement
}

// usePath returns the link to peer, and records that a frame uses it.
func (m *Monitor) usePath(peer protocol.NodeID) *link {
	l := m.getLink(peer)
	l.isUsed = true
	return l
}

// GetRelay returns the node through which peer is reached, or zero.
func (m *Monitor) GetRelay(peer protocol.NodeID) protocol.NodeID {
	if protocol.IsGateway(peer) {
		return m.gatewayRelays[peer]
	}
	return m.usePath(peer).relay
}

// PingPeer tests the direct path with a large frame, after a transfer on another connection has failed. Small frames
// alone would not reveal a link that drops only large packets.
func (m *Monitor) PingPeer(peer protocol.NodeID) {
	if l := m.usePath(peer); l.relay == 0 && m.state.IsNodeAlive(peer) {
		m.expectReply(l)
		m.sendPing(l)
	}
}

func (m *Monitor) updatePath(l *link, relay protocol.NodeID, hasReplies bool) {
	if hasReplies {
		m.endSilence(l)
	}
	if relay != l.incomingRelay {
		l.incomingRelay = relay
		m.effects.RetryRequests(l.peer)
	}
	// A node that only replies cannot notice that its path has failed, so it follows the peer. Both
	// ends may have changed at once, and must not keep swapping.
	if relay != 0 && m.now-l.changeTime >= pingDelay {
		m.setRelay(l, relay)
	}
	if relay == 0 && l.relay != 0 {
		m.expectReply(l) // The peer does not test a relay that it does not use.
	}
}

// HandlePong processes the answer to a direct ping.
func (m *Monitor) HandlePong(peer protocol.NodeID, sendTime time.Duration) {
	l := m.usePath(peer)
	m.endSuspicion(l, false)
	if l.relay == 0 {
		m.endSilence(l)
		return
	}
	if sendTime != l.pingTime || m.now-sendTime >= m.searchDelay {
		return
	}
	l.hasPong = true
	l.pongCount++
	if l.pongCount >= requiredPongCount || m.getSilence(l) >= m.searchDelay {
		m.effects.AnnounceDirectPath(peer)
		m.setRelay(l, 0)
	}
}

// HandleProbe processes a probe that has returned from peer through relay.
func (m *Monitor) HandleProbe(peer, relay protocol.NodeID) {
	l := m.usePath(peer)
	m.countBurstProbe(peer, relay)
	if relay == l.relay {
		m.endSilence(l)
	} else if l.candidate == 0 && m.getSilence(l) >= m.searchDelay {
		l.candidate, l.candidateTime = relay, m.now
	}
}

// HandleDirectPath follows a peer that has returned to the direct path.
func (m *Monitor) HandleDirectPath(peer protocol.NodeID) {
	if protocol.IsGateway(peer) {
		m.setGatewayRelay(peer, 0)
		return
	}
	l := m.usePath(peer)
	m.endSuspicion(l, false)
	if l.relay != 0 {
		m.setRelay(l, 0)
	} else {
		m.effects.RetryRequests(peer) // Its relay may have lost replies.
	}
}

// reviewPath resets the path if its peer or relay has changed since previous. A connection that outlived a
// partition would otherwise wait for TCP's retransmission backoff.
func (m *Monitor) reviewPath(l *link, previous *cluster.State) {
	if l.relay != 0 && previous.IsNodeAlive(l.relay) && !m.state.IsNodeAlive(l.relay) {
		m.setRelay(l, 0)
	}
	before, after := previous.Nodes[l.peer], m.state.Nodes[l.peer]
	if before.GetIsAlive() == after.GetIsAlive() && before.GetIncarnation() == after.GetIncarnation() {
		return
	}
	if !m.isWorkingDirectly(l) {
		m.effects.Disconnect(l.peer)
	}
	m.setRelay(l, 0)
	l.path = path{}
}

// testPaths tests the silent and the relayed paths, and replaces those that do not work.
func (m *Monitor) testPaths() {
	for _, id := range m.nodeIDs {
		if l := m.links[id]; l != nil && !m.isWorkingDirectly(l) && m.state.IsNodeAlive(l.peer) {
			m.testPath(l)
		}
	}
}

func (m *Monitor) testPath(l *link) {
	if l.candidate != 0 && m.now-l.candidateTime >= switchDelay {
		m.setRelay(l, l.candidate)
	}
	silence := m.getSilence(l)
	if silence >= pingDelay && m.now-l.testTime >= pingDelay {
		l.testTime = m.now
		if l.relay != 0 {
			m.effects.SendProbe(l.peer, l.relay, true)
		}
		m.sendPing(l)
	} else if m.now-l.pingTime >= directPingInterval {
		m.sendPing(l)
	}
	if silence >= m.searchDelay && m.now-l.searchTime >= min(silence/3, maxSearchInterval) {
		l.searchTime = m.now
		m.searchRelay(l)
	}
}

func (m *Monitor) sendPing(l *link) {
	if !l.hasPong {
		l.pongCount = 0
	}
	l.pingTime, l.hasPong = m.now, false
	m.effects.SendPing(l.peer, m.now)
}

func (m *Monitor) expectReply(l *link) {
	l.requestTime = m.now
	if !l.isWaiting {
		l.isWaiting, l.silenceStart = true, m.now
	}
}

func (m *Monitor) getSilence(l *link) time.Duration {
	if !l.isWaiting {
		return 0
	}
	return m.now - l.silenceStart
}

func (m *Monitor) isWorkingDirectly(l *link) bool {
	return l.relay == 0 && m.getSilence(l) < pingDelay
}

// endSilence keeps waiting if there were several requests, since the later ones may be unanswered.
func (m *Monitor) endSilence(l *link) {
	l.isWaiting, l.silenceStart, l.candidate = l.isWaiting && l.requestTime > l.silenceStart, m.now, 0
}

// setRelay changes the path. Requests on the old one may be lost or overtaken, so they are retried.
func (m *Monitor) setRelay(l *link, relay protocol.NodeID) {
	if l.relay != relay {
		l.relay, l.changeTime, l.pongCount = relay, m.now, 0
		m.endSilence(l)
		m.effects.RetryRequests(l.peer)
	}
}

func (m *Monitor) setGatewayRelay(gateway, relay protocol.NodeID) {
	if relay == 0 {
		delete(m.gatewayRelays, gateway)
	} else {
		m.gatewayRelays[gateway] = relay
	}
}
