package linkmonitor

import (
	"slices"
	"time"

	"syncset/internal/core/protocol"
)

const (
	// A reply is overdue after at least 1/minDelayDivisor and at most 1/maxDelayDivisor of the failure timeout.
	minDelayDivisor = 30
	maxDelayDivisor = 6
	// A peer is no longer reported after maxSilenceFactor failure timeouts. The leader must be hearing it then.
	maxSilenceFactor = 2
	// reportIntervalPerNode limits all nodes together to 10,000 reports a second.
	reportIntervalPerNode = 100 * time.Microsecond
)

// suspicion is the evidence that a peer has failed.
type suspicion struct {
	// latency and deviation are smoothed over the times from requestTime to the next reply, as in TCP.
	latency, deviation time.Duration
	requestTime        time.Duration
	isTimingReply      bool

	// isSilent means that no frame has arrived since a request at silenceStart.
	isSilent, isPinged, isListed bool
	silenceStart, pingTime       time.Duration
}

// GetReportInterval returns the time between a node's reports while it suspects any peer.
func GetReportInterval(failureTimeout time.Duration, nodeCount int) time.Duration {
	return max(failureTimeout/minDelayDivisor, time.Duration(nodeCount)*reportIntervalPerNode)
}

// startReplyTimer records a frame with a request.
func (m *Monitor) startReplyTimer(l *link) {
	if s := m.startSilence(l); !s.isTimingReply {
		s.isTimingReply, s.requestTime = true, m.now
	}
}

// CheckPeer pings a peer that another process suspects. That process has already waited for a reply, so only
// the ping's delay remains.
func (m *Monitor) CheckPeer(peer protocol.NodeID) {
	if s := m.startSilence(m.getLink(peer)); !s.isPinged {
		s.isPinged, s.pingTime, m.checkEndTime = true, m.now, m.now+2*m.maxDelay
		m.effects.SendPing(peer, m.now)
	}
}

// HasTimers reports whether a CheckPeer or a latency report may still need ticks.
func (m *Monitor) HasTimers() bool {
	return m.now < m.checkEndTime || len(m.latencies.histograms) > 0
}

func (m *Monitor) startSilence(l *link) *suspicion {
	s := &l.suspicion
	if !s.isSilent {
		s.isSilent, s.isPinged, s.silenceStart = true, false, m.now
	}
	if !s.isListed {
		s.isListed, m.listed = true, append(m.listed, l)
	}
	return s
}

// endSuspicion records any frame that the peer has sent, on any path.
func (m *Monitor) endSuspicion(l *link, hasReplies bool) {
	s := &l.suspicion
	s.isSilent = false
	if hasReplies && s.isTimingReply {
		difference := min(m.now-s.requestTime, m.maxDelay) - s.latency
		s.latency += difference / 8
		s.deviation += (max(difference, -difference) - s.deviation) / 4
		s.isTimingReply = false
	}
}

// reportSuspicions pings the peers that are overdue, and reports those that have not answered a ping.
func (m *Monitor) reportSuspicions() {
	// After a late tick, the answers may still be in this node's sockets.
	wasStalled := m.now-m.tickTime > 2*m.minDelay
	m.tickTime = m.now
	m.listed = slices.DeleteFunc(m.listed, func(l *link) bool {
		s := &l.suspicion
		s.isSilent = s.isSilent && m.state != nil && m.state.IsNodeAlive(l.peer) && m.now-s.silenceStart < m.failureTimeout*maxSilenceFactor
		s.isListed = s.isSilent
		return !s.isListed
	})
	var suspicions []*protocol.Suspicion
	for _, l := range m.listed {
		s := &l.suspicion
		delay := min(max(s.latency+4*s.deviation, m.minDelay), m.maxDelay)
		switch silence := m.now - s.silenceStart; {
		case silence < delay && !s.isPinged:
		case !s.isPinged:
			s.isPinged, s.pingTime = true, m.now
			m.effects.SendPing(l.peer, m.now)
		case wasStalled || m.effects.IsHandshakeQueued(l.peer):
			s.pingTime = m.now
		case m.now-s.pingTime >= max(delay/2, m.minDelay):
			suspicions = append(suspicions, &protocol.Suspicion{NodeId: l.peer, SilenceMs: uint32(silence / time.Millisecond)})
		}
	}
	if len(suspicions) > 0 && m.now-m.reportTime >= GetReportInterval(m.failureTimeout, len(m.state.Nodes)) {
		m.reportTime = m.now
		m.effects.SendToController(&protocol.NodeMessage{Suspicions: suspicions})
	}
}
