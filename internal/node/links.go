package node

import (
	"bytes"
	"encoding/binary"
	"sync/atomic"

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
	// framePing and framePong carry the ping's time in place of the node id.
	framePing
	framePong
	// frameQuery and frameAnswer carry JSON, and a query id in place of the node id.
	frameQuery
	frameAnswer
	// frameState carries a stateexchange.Message, and its state version in place of the node id.
	frameState
	// frameProbe tests a relay to the node. It carries the ids of its remaining hops.
	frameProbe

	frameHeaderSize = 9
)

const (
	// maxFrameSize ends a frame early, and maxIdleFrameCapacity bounds the buffer that a link keeps.
	maxFrameSize         = 1 << 20
	maxIdleFrameCapacity = 16 << 10
)

// link is the event loop's state toward one peer.
type link struct {
	peer protocol.NodeID
	// frame collects the current iteration's messages after its header.
	frame        []byte
	expectsReply bool
	// isSent marks a link that has sent since the last tick.
	isSent bool
}

// linkTable batches outgoing messages per peer, and dispatches incoming frames.
type linkTable struct {
	loop   *eventLoop
	nodeID protocol.NodeID
	mesh   atomic.Pointer[transport.Mesh]
	links  map[protocol.NodeID]*link
	local  link
	unsent []*link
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
	l.expectsReply = l.expectsReply || expectsReply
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
	if relay := t.loop.router.RouteFrame(l.peer, l.expectsReply); relay == 0 {
		t.mesh.Load().Send(l.peer, l.frame)
	} else {
		t.mesh.Load().Send(relay, setFrameHeader(l.frame, frameToRelay, l.peer))
	}
	l.frame, l.expectsReply, l.isSent = l.frame[:0], false, true
}

func setFrameHeader(frame []byte, kind byte, node protocol.NodeID) []byte {
	frame[0] = kind
	binary.LittleEndian.PutUint64(frame[1:], node)
	return frame
}

func buildFrame(kind byte, node protocol.NodeID, payload []byte) []byte {
	return append(setFrameHeader(make([]byte, frameHeaderSize, frameHeaderSize+len(payload)), kind, node), payload...)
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
		mesh.Send(from, setFrameHeader(frame, framePong, node))
	case framePong:
		t.loop.receivePong(from, node)
	case frameProbe:
		t.loop.receiveProbe(from, node, payload)
	}
}

func (t *linkTable) releaseIdleBuffers() {
	t.local.releaseIdleBuffer()
	for _, l := range t.links {
		l.releaseIdleBuffer()
	}
}

func (l *link) releaseIdleBuffer() {
	if !l.isSent && len(l.frame) == 0 && cap(l.frame) > maxIdleFrameCapacity {
		l.frame = nil
	}
	l.isSent = false
}
