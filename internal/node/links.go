package node

import (
	"bytes"
	"encoding/binary"
	"sync/atomic"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/transport"
)

// Each frame starts with a kind and a node id.
const (
	// frameDirect carries messages. Its node id is unused.
	frameDirect = iota
	// frameRequests is a frameDirect that carries only attempts.
	frameRequests
	// frameToRelay asks the receiver to pass the messages on to the node.
	frameToRelay
	// frameRelayed carries the node's messages.
	frameRelayed
	framePing
	framePong
	// frameQuery and frameAnswer carry JSON, and a query id in place of the node id.
	frameQuery
	frameAnswer
	// frameState carries a stateexchange.Message, and its state version in place of the node id.
	frameState

	frameHeaderSize = 9
)

const (
	// maxFrameSize ends a frame early, and maxIdleFrameCapacity bounds the buffer that a link keeps.
	maxFrameSize         = 1 << 20
	maxIdleFrameCapacity = 16 << 10
	// A peer that owes a reply is pinged after pingDelay of silence, and reached through a third node
	// after half the failure timeout. That keeps both ends of one bad link in their roles.
	pingDelay = 100 * time.Millisecond
	// relayPingInterval is how often a relayed link tests the direct path.
	relayPingInterval = time.Second
)

// link is the event loop's state toward one peer.
type link struct {
	peer protocol.NodeID
	// frame collects the current iteration's messages after its header.
	frame []byte
	// silenceStart is when the first request since the peer's last frame was sent, or zero.
	silenceStart time.Duration
	pingTime     time.Duration
	// relay is zero while the direct path is used.
	relay     protocol.NodeID
	relayTime time.Duration
	// incomingRelay passed on the peer's last frame, or is zero. pongTime is that of its last pong.
	incomingRelay protocol.NodeID
	pongTime      time.Duration
	// isSent marks a link that has sent since the last tick.
	isSent bool
}

// linkTable batches outgoing messages per peer, and routes around a broken path between live nodes.
type linkTable struct {
	loop   *eventLoop
	nodeID protocol.NodeID
	mesh   atomic.Pointer[transport.Mesh]
	links  map[protocol.NodeID]*link
	local  link
	unsent []*link
	state  *cluster.State
}

func newLinkTable(loop *eventLoop) *linkTable {
	return &linkTable{loop: loop, nodeID: loop.node.GetNodeID(), links: map[protocol.NodeID]*link{}}
}

func (t *linkTable) getLink(peer protocol.NodeID) *link {
	l := t.links[peer]
	if l == nil {
		l = &link{peer: peer}
		t.links[peer] = l
	}
	return l
}

// prepareLink returns the link whose frame takes the next message to peer.
func (t *linkTable) prepareLink(peer protocol.NodeID, expectsReply, isAttempt bool) *link {
	if peer == t.nodeID {
		return &t.local
	}
	l := t.getLink(peer)
	if len(l.frame) == 0 {
		t.unsent = append(t.unsent, l)
	} else if len(l.frame) >= maxFrameSize {
		t.sendFrame(l)
	}
	if len(l.frame) == 0 {
		l.frame = append(l.frame, make([]byte, frameHeaderSize)...)
		l.frame[0] = frameRequests
	}
	if !isAttempt {
		l.frame[0] = frameDirect
	}
	if expectsReply && l.silenceStart == 0 {
		l.silenceStart = t.loop.now
	}
	return l
}

// takeLocalFrame returns a copy of this node's messages to itself, or nil. Like a received frame, it
// may be retained.
func (t *linkTable) takeLocalFrame() []byte {
	if len(t.local.frame) == 0 {
		return nil
	}
	payload := bytes.Clone(t.local.frame)
	t.local.frame, t.local.isSent = t.local.frame[:0], true
	return payload
}

func (t *linkTable) sendFrames() {
	for _, l := range t.unsent {
		t.sendFrame(l)
	}
	t.unsent = t.unsent[:0]
}

func (t *linkTable) sendFrame(l *link) {
	if l.relay == 0 {
		t.mesh.Load().Send(l.peer, l.frame)
	} else {
		t.mesh.Load().Send(l.relay, setFrameHeader(l.frame, frameToRelay, l.peer))
	}
	l.frame, l.isSent = l.frame[:0], true
}

func setFrameHeader(frame []byte, kind byte, node protocol.NodeID) []byte {
	frame[0] = kind
	binary.LittleEndian.PutUint64(frame[1:], node)
	return frame
}

// receiveFrame runs on the transport's goroutines, so pings and relaying do not wait for the loop.
func (t *linkTable) receiveFrame(from protocol.NodeID, frame []byte) {
	mesh := t.mesh.Load()
	if len(frame) < frameHeaderSize || mesh == nil {
		return
	}
	node, payload := binary.LittleEndian.Uint64(frame[1:]), frame[frameHeaderSize:]
	switch frame[0] {
	case frameDirect, frameRequests:
		t.loop.postFrame(receivedFrame{from: from, payload: payload, hasOnlyRequests: frame[0] == frameRequests})
	case frameRelayed:
		t.loop.postFrame(receivedFrame{from: node, relay: from, payload: payload})
	case frameToRelay:
		mesh.Send(node, setFrameHeader(frame, frameRelayed, from))
	case frameQuery:
		t.loop.node.handleQuery(from, node, payload)
	case frameAnswer:
		t.loop.node.handleAnswer(node, payload)
	case frameState:
		t.loop.node.exchanger.receiveFrame(from, node, payload)
	case framePing:
		mesh.Send(from, setFrameHeader(frame, framePong, 0))
	case framePong:
		t.loop.postFunction(func() { t.handlePong(t.getLink(from)) })
	}
}

// handlePong returns to the direct path, and echoes the pong so that the peer does too.
func (t *linkTable) handlePong(l *link) {
	l.silenceStart, l.pongTime = 0, t.loop.now
	if l.relay != 0 {
		t.sendSignal(l.peer, framePong)
		t.setRelay(l, 0)
	}
}

func (t *linkTable) sendSignal(peer protocol.NodeID, kind byte) {
	t.mesh.Load().Send(peer, setFrameHeader(make([]byte, frameHeaderSize), kind, 0))
}

// noteFrame ends the peer's silence. A peer that needs a relay is answered through its latest
// one: a node that only replies cannot notice that its own relay has failed.
func (t *linkTable) noteFrame(frame receivedFrame) {
	l := t.getLink(frame.from)
	l.silenceStart = 0
	if frame.relay != l.incomingRelay {
		l.incomingRelay = frame.relay
		t.loop.forwarder.HandlePeerDown(l.peer) // Replies on the previous path may be lost.
	}
	if frame.relay != 0 && (l.relay == 0 || t.loop.now-l.relayTime >= pingDelay) && t.loop.now-l.pongTime >= pingDelay {
		t.setRelay(l, frame.relay)
	}
}

// setRelay changes the path. Requests on the old path may be lost or overtaken, so they are retried.
func (t *linkTable) setRelay(l *link, relay protocol.NodeID) {
	if l.relay != relay {
		l.relay, l.relayTime = relay, t.loop.now
		t.loop.forwarder.HandlePeerDown(l.peer)
	}
}

func (t *linkTable) checkSilentPeers() {
	now := t.loop.now
	t.local.releaseIdleBuffer()
	for _, l := range t.links {
		l.releaseIdleBuffer()
		isSilent := l.silenceStart != 0 && now-l.silenceStart >= pingDelay
		if (!isSilent && l.relay == 0) || t.state == nil || !t.state.IsNodeAlive(l.peer) {
			continue
		}
		if sincePing := now - l.pingTime; sincePing >= relayPingInterval || (isSilent && sincePing >= pingDelay) {
			l.pingTime = now
			t.sendSignal(l.peer, framePing)
		}
		if isSilent && now-l.silenceStart >= t.loop.node.options.FailureTimeout/2 {
			l.silenceStart = now
			if l.relay != 0 || !t.mesh.Load().IsHandshakeQueued(l.peer) { // A relay would need two more handshakes.
				t.setRelay(l, t.chooseRelay(l))
			}
		}
	}
}

func (l *link) releaseIdleBuffer() {
	if !l.isSent && len(l.frame) == 0 && cap(l.frame) > maxIdleFrameCapacity {
		l.frame = nil
	}
	l.isSent = false
}

// chooseRelay returns an arbitrary other live node that is not known to be unreachable, or zero. It
// prefers one that has a link, which saves a dial.
func (t *linkTable) chooseRelay(broken *link) (unlinked protocol.NodeID) {
	for id, node := range t.state.Nodes {
		if !node.IsAlive || id == t.nodeID || id == broken.peer {
			continue
		}
		if l := t.links[id]; l == nil {
			unlinked = id
		} else if l.relay == 0 && (l.silenceStart == 0 || t.loop.now-l.silenceStart < pingDelay) {
			return id
		}
	}
	return unlinked
}

// handlePeerDown ignores the direct path of a relayed link.
func (t *linkTable) handlePeerDown(peer protocol.NodeID) {
	if t.getLink(peer).relay == 0 {
		t.loop.host.HandlePeerDown(peer)
		t.loop.forwarder.HandlePeerDown(peer)
	}
}

// applyState resets the links to nodes that died, returned or restarted. A connection that outlived a
// partition would otherwise wait for TCP's retransmission backoff.
func (t *linkTable) applyState(state *cluster.State) {
	previous := t.state
	t.state = state
	if previous == nil {
		return
	}
	for id, l := range t.links {
		if l.relay != 0 && !state.IsNodeAlive(l.relay) {
			t.setRelay(l, 0)
		}
		before, after := previous.Nodes[id], state.Nodes[id]
		if before.GetIsAlive() == after.GetIsAlive() && before.GetIncarnation() == after.GetIncarnation() {
			continue
		}
		isSilent := l.relay != 0 || (l.silenceStart != 0 && t.loop.now-l.silenceStart >= pingDelay)
		l.silenceStart = 0
		t.setRelay(l, 0)
		if isSilent {
			t.mesh.Load().Disconnect(id)
		}
		if after == nil {
			delete(t.links, id)
		}
	}
}
