// Package suspicion finds the peers whose replies are overdue, and reports them to the control-plane leader.
// The node's own traffic is the probe, so an idle link costs nothing. See journal/evidence-based-detection.md.
//
// A Monitor is driven from one goroutine: SetTime, then input methods, and Tick every few milliseconds
// while the node waits for any reply.
package suspicion

import (
	"slices"
	"time"

	"syncset/internal/core/cluster"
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

// Effects performs a Monitor's I/O. No method may block or call back into the Monitor.
type Effects interface {
	// SendPing makes peer send a frame. Its transport answers, so a busy event loop or disk does not delay that.
	SendPing(peer protocol.NodeID, sendTime time.Duration)
	// IsHandshakeQueued reports whether a dial to peer may be waiting for other handshakes.
	IsHandshakeQueued(peer protocol.NodeID) bool
	// SendToController takes ownership of message.
	SendToController(message *protocol.NodeMessage)
}

// Monitor suspects a peer in two steps: a reply is overdue against the link's own latency, and then a ping
// is too. Any frame from the peer ends the suspicion.
type Monitor struct {
	effects                            Effects
	failureTimeout, minDelay, maxDelay time.Duration

	now, tickTime, reportTime time.Duration
	// checkEndTime is when the latest CheckPeer stops needing ticks.
	checkEndTime time.Duration
	links        map[protocol.NodeID]*link
	// listed has every link with isSilent, and others until the next Tick.
	listed []*link
}

type link struct {
	peer protocol.NodeID
	// latency and deviation are smoothed over the times from requestTime to the next reply, as in TCP.
	latency, deviation time.Duration
	requestTime        time.Duration
	isTimingReply      bool

	// isSilent means that no frame has arrived since a request at silenceStart.
	isSilent, isPinged, isListed bool
	silenceStart, pingTime       time.Duration
}

// NewMonitor returns a Monitor whose delays are fractions of failureTimeout.
func NewMonitor(failureTimeout time.Duration, effects Effects) *Monitor {
	return &Monitor{
		effects: effects, links: map[protocol.NodeID]*link{},
		minDelay: failureTimeout / minDelayDivisor, maxDelay: failureTimeout / maxDelayDivisor, failureTimeout: failureTimeout,
	}
}

// GetReportInterval returns the time between a node's reports while it suspects any peer.
func GetReportInterval(failureTimeout time.Duration, nodeCount int) time.Duration {
	return max(failureTimeout/minDelayDivisor, time.Duration(nodeCount)*reportIntervalPerNode)
}

// SetTime sets the monotonic time of the following inputs.
func (m *Monitor) SetTime(now time.Duration) {
	m.now = now
}

// ExpectReply records a frame with a request to peer.
func (m *Monitor) ExpectReply(peer protocol.NodeID) {
	if l := m.startSilence(peer); !l.isTimingReply {
		l.isTimingReply, l.requestTime = true, m.now
	}
}

// CheckPeer pings a peer that another process suspects. That process has already waited for a reply, so only
// the ping's delay remains.
func (m *Monitor) CheckPeer(peer protocol.NodeID) {
	if l := m.startSilence(peer); !l.isPinged {
		l.isPinged, l.pingTime, m.checkEndTime = true, m.now, m.now+2*m.maxDelay
		m.effects.SendPing(peer, m.now)
	}
}

// HasTimers reports whether a CheckPeer may still need ticks.
func (m *Monitor) HasTimers() bool {
	return m.now < m.checkEndTime
}

func (m *Monitor) startSilence(peer protocol.NodeID) *link {
	l := m.links[peer]
	if l == nil {
		l = &link{peer: peer}
		m.links[peer] = l
	}
	if !l.isSilent {
		l.isSilent, l.isPinged, l.silenceStart = true, false, m.now
	}
	if !l.isListed {
		l.isListed, m.listed = true, append(m.listed, l)
	}
	return l
}

// HandleFrame records any frame that peer has sent, on any path.
func (m *Monitor) HandleFrame(peer protocol.NodeID, hasReplies bool) {
	l := m.links[peer]
	if l == nil {
		return
	}
	l.isSilent = false
	if hasReplies && l.isTimingReply {
		difference := min(m.now-l.requestTime, m.maxDelay) - l.latency
		l.latency += difference / 8
		l.deviation += (max(difference, -difference) - l.deviation) / 4
		l.isTimingReply = false
	}
}

// Tick pings the peers that are overdue, and reports those that have not answered a ping.
func (m *Monitor) Tick(state *cluster.State) {
	// After a late tick, the answers may still be in this node's sockets.
	wasStalled := m.now-m.tickTime > 2*m.minDelay
	m.tickTime = m.now
	m.listed = slices.DeleteFunc(m.listed, func(l *link) bool {
		l.isSilent = l.isSilent && state != nil && state.IsNodeAlive(l.peer) && m.now-l.silenceStart < m.failureTimeout*maxSilenceFactor
		l.isListed = l.isSilent
		return !l.isListed
	})
	var suspicions []*protocol.Suspicion
	for _, l := range m.listed {
		delay := min(max(l.latency+4*l.deviation, m.minDelay), m.maxDelay)
		switch silence := m.now - l.silenceStart; {
		case silence < delay && !l.isPinged:
		case !l.isPinged:
			l.isPinged, l.pingTime = true, m.now
			m.effects.SendPing(l.peer, m.now)
		case wasStalled || m.effects.IsHandshakeQueued(l.peer):
			l.pingTime = m.now
		case m.now-l.pingTime >= max(delay/2, m.minDelay):
			suspicions = append(suspicions, &protocol.Suspicion{NodeId: l.peer, SilenceMs: uint32(silence / time.Millisecond)})
		}
	}
	if len(suspicions) > 0 && m.now-m.reportTime >= GetReportInterval(m.failureTimeout, len(state.Nodes)) {
		m.reportTime = m.now
		m.effects.SendToController(&protocol.NodeMessage{Suspicions: suspicions})
	}
}
