// Package linkmonitor is a node's part of failure detection, which package detector describes as a whole.
package linkmonitor

import (
	"maps"
	"slices"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

// Effects performs a Monitor's I/O. No method may block or call back into the Monitor.
type Effects interface {
	// SendPing uses the direct path. The peer's transport answers, so a busy event loop or disk does not delay
	// that. The answer leads to HandlePong with the same sendTime.
	SendPing(peer protocol.NodeID, sendTime time.Duration)
	// SendProbe sends a frame through relay to peer and back, which leads to HandleProbe. Unless
	// mayDial is set, it uses only established connections.
	SendProbe(peer, relay protocol.NodeID, mayDial bool)
	// AnnounceDirectPath leads to HandleDirectPath on the peer.
	AnnounceDirectPath(peer protocol.NodeID)
	// RetryRequests reports that requests to peer, or their replies, may have been lost.
	RetryRequests(peer protocol.NodeID)
	// ReportUnresponsive reports that peer answers on no path.
	ReportUnresponsive(peer protocol.NodeID)
	// Disconnect closes the direct connection to peer.
	Disconnect(peer protocol.NodeID)
	// IsHandshakeQueued reports whether a dial to peer may be waiting for other handshakes.
	IsHandshakeQueued(peer protocol.NodeID) bool
	// SendToController takes ownership of message.
	SendToController(message *protocol.NodeMessage)
}

// Monitor watches the replies that a node's peers owe it. The node's own traffic is the probe, so an idle link
// costs nothing. It asks two questions about a silent peer, and tests both with the same pings:
//
//   - Has the peer failed? If a reply is overdue against the link's own latency, and then a ping is too, the
//     peer is reported to the control-plane leader. Any frame ends that suspicion. See suspicion.go and
//     journal/evidence-based-detection.md.
//   - Has only the link failed? If a third node reaches the peer, frames go through that relay until the direct
//     path works again, so neither end loses a role. Only a reply shows that a path works. See path.go and
//     journal/link-relay.md.
//
// It also tells the leader how long each peer takes to acknowledge entries, so that the leader can find a slow
// node (latency.go), and which peers answer on no path, so that it can find an isolated one (silent_peers.go).
//
// One goroutine drives it: SetTime, then input methods, and Tick every few milliseconds while the node waits
// for any reply.
type Monitor struct {
	nodeID  protocol.NodeID
	effects Effects
	// failureTimeout is the silence after which a primary removes a replica. The search for a relay starts
	// after searchDelay, which leaves time to repeat the lost messages. A reply is overdue after at least
	// minDelay and at most maxDelay.
	failureTimeout, searchDelay, minDelay, maxDelay time.Duration

	now   time.Duration
	state *cluster.State
	// nodeIDs lists the nodes of state in ascending order, which makes iteration deterministic.
	nodeIDs []protocol.NodeID
	links   map[protocol.NodeID]*link
	// gatewayRelays holds the relay of each gateway whose last frame came through one. Only the gateway tests
	// and chooses its path, so it has no entry in links.
	gatewayRelays map[protocol.NodeID]protocol.NodeID
	// choiceCount varies the node at which chooseRelay starts.
	choiceCount uint64

	// listed has every link whose suspicion has isSilent, and others until the next Tick.
	listed               []*link
	tickTime, reportTime time.Duration
	// checkEndTime is when the latest CheckPeer stops needing ticks.
	checkEndTime time.Duration
	// silenceReportTime is that of the last report of silent peers.
	silenceReportTime time.Duration

	latencies latencyWindow
	// measuredLink had the latest burst of probes, or is nil.
	measuredLink *link
	// slowLinks holds a link for each of the last two locations whose frames have arrived slowly, the latest first.
	slowLinks [2]*link
}

// link is what a Monitor knows about one peer.
type link struct {
	peer protocol.NodeID
	path
	suspicion suspicion
}

// NewMonitor returns a Monitor whose paths are all direct, and whose delays are fractions of failureTimeout.
func NewMonitor(nodeID protocol.NodeID, failureTimeout time.Duration, effects Effects) *Monitor {
	return &Monitor{
		nodeID: nodeID, effects: effects, failureTimeout: failureTimeout, searchDelay: max(failureTimeout/3, 2*pingDelay),
		minDelay: failureTimeout / minDelayDivisor, maxDelay: failureTimeout / maxDelayDivisor,
		links: map[protocol.NodeID]*link{}, gatewayRelays: map[protocol.NodeID]protocol.NodeID{},
	}
}

// SetTime sets the monotonic time of the following inputs.
func (m *Monitor) SetTime(now time.Duration) {
	m.now = now
}

func (m *Monitor) getLink(peer protocol.NodeID) *link {
	l := m.links[peer]
	if l == nil {
		l = &link{peer: peer}
		m.links[peer] = l
	}
	return l
}

// RouteFrame records a frame to peer, and returns its relay.
func (m *Monitor) RouteFrame(peer protocol.NodeID, expectsReply bool) protocol.NodeID {
	if expectsReply {
		l := m.usePath(peer)
		m.startReplyTimer(l)
		m.expectReply(l)
	}
	return m.GetRelay(peer)
}

// HandleFrame processes a frame from peer that relay passed on, or that came directly if relay is zero.
func (m *Monitor) HandleFrame(peer, relay protocol.NodeID, hasReplies bool) {
	if protocol.IsGateway(peer) {
		m.setGatewayRelay(peer, relay)
		return
	}
	l := m.usePath(peer)
	m.updatePath(l, relay, hasReplies)
	m.endSuspicion(l, hasReplies)
}

// ApplyState resets the paths to and through nodes that died, returned or restarted.
func (m *Monitor) ApplyState(state *cluster.State) {
	previous := m.state
	m.state, m.nodeIDs = state, slices.Sorted(maps.Keys(state.Nodes))
	if previous != nil {
		for _, id := range slices.Sorted(maps.Keys(m.links)) {
			m.reviewPath(m.links[id], previous)
		}
	}
}

// Tick sends the pings, probes and reports that are due.
func (m *Monitor) Tick() {
	m.testPaths()
	m.reportSuspicions()
	m.reportSilentPeers()
	m.reportLatencies()
}
