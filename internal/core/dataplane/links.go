package dataplane

import (
	"bytes"
	"cmp"
	"slices"

	"syncset/internal/core/protocol"
)

const (
	// maxFrameSize ends a frame early, and maxIdleFrameCapacity bounds the buffer that an idle link keeps.
	maxFrameSize         = 1 << 20
	maxIdleFrameCapacity = 16 << 10
	minLargeMessageSize  = 2 * maxFrameSize
)

// link collects one iteration's messages to a peer.
type link struct {
	// relay is that of the last routeFrame, or zero.
	peer, relay protocol.NodeID
	// frame is empty, or holds a header and messages. The local link has no header.
	frame        []byte
	expectsReply bool
	// isSent marks a link that has sent since the last releaseIdleBuffer, and isListed one in linkTable.unsent.
	isSent, isListed bool
}

type linkTable struct {
	byPeer map[protocol.NodeID]*link
	local  link
	// unsent lists the links with a frame, in the order of their first message.
	unsent []*link
	// large lends its buffer to each frame with a large message, so that no peer's link keeps one.
	large link
}

// prepareLink returns the link whose frame takes the next message to peer. kind is FrameRequests for
// a message that may wait for the peer's next batch.
func (p *Plane) prepareLink(peer protocol.NodeID, kind FrameKind, expectsReply bool) *link {
	if peer == p.nodeID {
		return &p.links.local
	}
	l := p.links.byPeer[peer]
	if l == nil {
		l = &link{peer: peer}
		p.links.byPeer[peer] = l
	}
	if !l.isListed {
		l.isListed, p.links.unsent = true, append(p.links.unsent, l)
	} else if len(l.frame) >= maxFrameSize {
		p.sendFrame(l)
	}
	if len(l.frame) == 0 {
		l.frame = setFrameHeader(append(l.frame, make([]byte, frameHeaderSize)...), kind, 0)
	} else if kind == FrameMessages {
		l.frame[0] = byte(kind)
	}
	l.expectsReply = l.expectsReply || expectsReply
	return l
}

// appendMessage adds a message with documentSize bytes of documents to the frame. It sends a large one at once.
func (p *Plane) appendMessage(l *link, documentSize int, appendTo func(frame []byte) []byte) {
	if documentSize < minLargeMessageSize {
		l.frame = appendTo(l.frame)
		return
	}
	// Growing the buffer for each document would copy the earlier ones.
	size := len(l.frame) + documentSize + maxIdleFrameCapacity
	if l == &p.links.local {
		l.frame = appendTo(slices.Grow(l.frame, size-len(l.frame)))
		return
	}
	large, ownBuffer := &p.links.large, l.frame[:0]
	l.frame = appendTo(append(slices.Grow(large.frame, size), l.frame...))
	p.sendFrame(l)
	large.frame, large.isSent, l.frame = l.frame, true, ownBuffer
}

func (e *effects) SendAppend(to protocol.NodeID, message *protocol.Append) {
	e.appendMessage(e.prepareLink(to, FrameMessages, isReplyExpected(message)), sumSourceSizes(message.Entries), message.AppendTo)
}

func isReplyExpected(message *protocol.Append) bool {
	return message.NeedsReply || len(message.Entries) > 0
}

func sumSourceSizes(entries []protocol.Entry) (totalSize int) {
	for i := range entries {
		totalSize += len(entries[i].Source)
	}
	return totalSize
}

func (e *effects) SendAppendReply(to protocol.NodeID, message *protocol.AppendReply) {
	l := e.prepareLink(to, FrameMessages, false)
	l.frame = message.AppendTo(l.frame)
}

func (e *effects) SendCatalogProbe(to protocol.NodeID, probe protocol.CatalogProbe) {
	kind := FrameRequests
	if probe.IsReply {
		kind = FrameMessages
	}
	l := e.prepareLink(to, kind, !probe.IsReply)
	l.frame = probe.AppendTo(l.frame)
}

// takeLocalFrame returns this node's messages to itself, or nil. Like a received payload, they may be retained.
func (t *linkTable) takeLocalFrame() []byte {
	if len(t.local.frame) == 0 {
		return nil
	}
	payload := t.local.frame
	if len(payload) >= minLargeMessageSize {
		t.local.frame = nil
		return payload
	}
	payload = bytes.Clone(payload)
	t.local.frame, t.local.isSent = t.local.frame[:0], true
	return payload
}

// sendFrames can use several threads, because each frame costs its encryption and a system call.
func (p *Plane) sendFrames() {
	routed := p.links.unsent[:0]
	for _, l := range p.links.unsent {
		if l.isListed = false; len(l.frame) > 0 {
			p.routeFrame(l)
			routed = append(routed, l)
		}
	}
	p.links.unsent = routed
	p.runTasks(len(routed), p.sendUnsentFrame)
	p.links.unsent = routed[:0]
}

func (p *Plane) sendFrame(l *link) {
	p.routeFrame(l)
	p.transmitFrame(l)
}

func (p *Plane) routeFrame(l *link) {
	p.linkMonitor.AddLoad(0, len(l.frame))
	if l.relay = p.linkMonitor.RouteFrame(l.peer, l.expectsReply); l.relay != 0 {
		setFrameHeader(l.frame, FrameToRelay, l.peer)
	}
}

// transmitFrame follows routeFrame, and modifies only l.
func (p *Plane) transmitFrame(l *link) {
	p.effects.Send(cmp.Or(l.relay, l.peer), l.frame)
	l.frame, l.expectsReply, l.isSent = l.frame[:0], false, true
}

func (t *linkTable) releaseIdleBuffers() {
	t.local.releaseIdleBuffer()
	t.large.releaseIdleBuffer()
	for peer, l := range t.byPeer {
		if protocol.IsGateway(peer) && !l.isSent && !l.isListed {
			delete(t.byPeer, peer) // The gateway may have stopped.
		}
		l.releaseIdleBuffer()
	}
}

func (l *link) releaseIdleBuffer() {
	if !l.isSent && len(l.frame) == 0 && cap(l.frame) > maxIdleFrameCapacity {
		l.frame = nil
	}
	l.isSent = false
}
