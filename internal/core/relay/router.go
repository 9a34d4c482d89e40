// Package relay chooses each peer's network path, direct or through a third node, so that a bad link
// between two live nodes costs neither of them a role. See journal/link-relay.md.
//
// A Router is driven from one goroutine: SetTime, then input methods, and Tick periodically.
package relay

import (
	"maps"
	"slices"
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

// Effects performs a Router's I/O. No method may block or call back into the Router.
type Effects interface {
	// SendPing uses the direct path. The peer's answer leads to HandlePong with the same sendTime.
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
	// ResetConnection closes the direct connection to peer.
	ResetConnection(peer protocol.NodeID)
	// IsHandshakeQueued reports whether a dial to peer may be waiting for other handshakes.
	IsHandshakeQueued(peer protocol.NodeID) bool
}

// Router holds one node's paths to its peers.
type Router struct {
	nodeID  protocol.NodeID
	effects Effects
	// failureTimeout is the silence after which a primary removes a replica. The search for a relay
	// starts after searchDelay, which leaves time to repeat the lost messages.
	failureTimeout, searchDelay time.Duration

	now   time.Duration
	state *cluster.State
	paths map[protocol.NodeID]*path
	// gatewayRelays holds the relay of each gateway whose last frame came through one. Only the gateway tests
	// and chooses its path, so it has no entry in paths.
	gatewayRelays map[protocol.NodeID]protocol.NodeID
	// nodeIDs lists the nodes of state in ascending order, which makes iteration deterministic.
	nodeIDs []protocol.NodeID
	// choiceCount varies the node at which chooseRelay starts.
	choiceCount uint64
}

type path struct {
	peer protocol.NodeID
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
}

// NewRouter returns a Router whose paths are all direct.
func NewRouter(nodeID protocol.NodeID, failureTimeout time.Duration, effects Effects) *Router {
	return &Router{
		nodeID: nodeID, effects: effects, failureTimeout: failureTimeout, searchDelay: max(failureTimeout/3, 2*pingDelay),
		paths: map[protocol.NodeID]*path{}, gatewayRelays: map[protocol.NodeID]protocol.NodeID{},
	}
}

// SetTime sets the monotonic time of the following inputs.
func (r *Router) SetTime(now time.Duration) {
	r.now = now
}

func (r *Router) getPath(peer protocol.NodeID) *path {
	p := r.paths[peer]
	if p == nil {
		p = &path{peer: peer}
		r.paths[peer] = p
	}
	return p
}

// RouteFrame records a frame to peer, and returns its relay.
func (r *Router) RouteFrame(peer protocol.NodeID, expectsReply bool) protocol.NodeID {
	if expectsReply {
		r.expectReply(r.getPath(peer))
	}
	return r.GetRelay(peer)
}

// GetRelay returns the node through which peer is reached, or zero.
func (r *Router) GetRelay(peer protocol.NodeID) protocol.NodeID {
	if protocol.IsGateway(peer) {
		return r.gatewayRelays[peer]
	}
	return r.getPath(peer).relay
}

// HandleFrame processes a frame from peer that relay passed on, or that came directly if relay is
// zero. Only replies show that the path works in both directions.
func (r *Router) HandleFrame(peer, relay protocol.NodeID, hasReplies bool) {
	if protocol.IsGateway(peer) {
		r.setGatewayRelay(peer, relay)
		return
	}
	p := r.getPath(peer)
	if hasReplies {
		r.endSilence(p)
	}
	if relay != p.incomingRelay {
		p.incomingRelay = relay
		r.effects.RetryRequests(peer)
	}
	// A node that only replies cannot notice that its path has failed, so it follows the peer. Both
	// ends may have changed at once, and must not keep swapping.
	if relay != 0 && r.now-p.changeTime >= pingDelay {
		r.setRelay(p, relay)
	}
	if relay == 0 && p.relay != 0 {
		r.expectReply(p) // The peer does not test a relay that it does not use.
	}
}

// HandlePong processes the answer to a direct ping.
func (r *Router) HandlePong(peer protocol.NodeID, sendTime time.Duration) {
	p := r.getPath(peer)
	if p.relay == 0 {
		r.endSilence(p)
		return
	}
	if sendTime != p.pingTime || r.now-sendTime >= r.searchDelay {
		return
	}
	p.hasPong = true
	if p.pongCount++; p.pongCount >= requiredPongCount || r.getSilence(p) >= r.searchDelay {
		r.effects.AnnounceDirectPath(peer)
		r.setRelay(p, 0)
	}
}

// HandleProbe processes a probe that has returned from peer through relay.
func (r *Router) HandleProbe(peer, relay protocol.NodeID) {
	p := r.getPath(peer)
	if relay == p.relay {
		r.endSilence(p)
	} else if p.candidate == 0 && r.getSilence(p) >= r.searchDelay {
		p.candidate, p.candidateTime = relay, r.now
	}
}

// HandleDirectPath follows a peer that has returned to the direct path.
func (r *Router) HandleDirectPath(peer protocol.NodeID) {
	if protocol.IsGateway(peer) {
		r.setGatewayRelay(peer, 0)
	} else if p := r.getPath(peer); p.relay != 0 {
		r.setRelay(p, 0)
	} else {
		r.effects.RetryRequests(peer) // Its relay may have lost replies.
	}
}

// ApplyState resets the paths to and through nodes that died, returned or restarted. A connection
// that outlived a partition would otherwise wait for TCP's retransmission backoff.
func (r *Router) ApplyState(state *cluster.State) {
	previous := r.state
	if r.state, r.nodeIDs = state, slices.Sorted(maps.Keys(state.Nodes)); previous == nil {
		return
	}
	for _, id := range slices.Sorted(maps.Keys(r.paths)) {
		p := r.paths[id]
		if p.relay != 0 && previous.IsNodeAlive(p.relay) && !state.IsNodeAlive(p.relay) {
			r.setRelay(p, 0)
		}
		before, after := previous.Nodes[id], state.Nodes[id]
		if before.GetIsAlive() == after.GetIsAlive() && before.GetIncarnation() == after.GetIncarnation() {
			continue
		}
		if !r.isWorkingDirectly(p) {
			r.effects.ResetConnection(id)
		}
		r.setRelay(p, 0)
		delete(r.paths, id)
	}
}

// Tick tests the silent and the relayed paths, and replaces those that do not work.
func (r *Router) Tick() {
	for _, id := range r.nodeIDs {
		if p := r.paths[id]; p != nil && !r.isWorkingDirectly(p) && r.state.IsNodeAlive(p.peer) {
			r.testPath(p)
		}
	}
}

func (r *Router) testPath(p *path) {
	if p.candidate != 0 && r.now-p.candidateTime >= switchDelay {
		r.setRelay(p, p.candidate)
	}
	silence := r.getSilence(p)
	if silence >= pingDelay && r.now-p.testTime >= pingDelay {
		if p.testTime = r.now; p.relay != 0 {
			r.effects.SendProbe(p.peer, p.relay, true)
		}
		r.sendPing(p)
	} else if r.now-p.pingTime >= directPingInterval {
		r.sendPing(p)
	}
	if silence >= r.searchDelay && r.now-p.searchTime >= min(silence/3, maxSearchInterval) {
		p.searchTime = r.now
		r.searchRelay(p)
	}
}

func (r *Router) sendPing(p *path) {
	if !p.hasPong {
		p.pongCount = 0
	}
	p.pingTime, p.hasPong = r.now, false
	r.effects.SendPing(p.peer, r.now)
}

func (r *Router) expectReply(p *path) {
	if p.requestTime = r.now; !p.isWaiting {
		p.isWaiting, p.silenceStart = true, r.now
	}
}

func (r *Router) getSilence(p *path) time.Duration {
	if !p.isWaiting {
		return 0
	}
	return r.now - p.silenceStart
}

func (r *Router) isWorkingDirectly(p *path) bool {
	return p.relay == 0 && r.getSilence(p) < pingDelay
}

// endSilence keeps waiting if there were several requests, since the later ones may be unanswered.
func (r *Router) endSilence(p *path) {
	p.isWaiting, p.silenceStart, p.candidate = p.isWaiting && p.requestTime > p.silenceStart, r.now, 0
}

// setRelay changes the path. Requests on the old one may be lost or overtaken, so they are retried.
func (r *Router) setRelay(p *path, relay protocol.NodeID) {
	if p.relay != relay {
		p.relay, p.changeTime, p.pongCount = relay, r.now, 0
		r.endSilence(p)
		r.effects.RetryRequests(p.peer)
	}
}

func (r *Router) setGatewayRelay(gateway, relay protocol.NodeID) {
	if relay == 0 {
		delete(r.gatewayRelays, gateway)
	} else {
		r.gatewayRelays[gateway] = relay
	}
}
