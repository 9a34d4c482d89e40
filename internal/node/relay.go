package node

import (
	"encoding/binary"
	"slices"
	"time"

	"syncset/internal/core/protocol"
)

const (
	// pingPaddingSize fills an Ethernet packet, so that a link that drops only large packets fails the test.
	pingPaddingSize = 1500
	// directPathPong in place of a ping's time announces that the sender has returned to the direct path.
	directPathPong = 0
)

// probeRoute is the payload of a frameProbe, before its padding.
type probeRoute struct {
	MayDial bool
	// Hops lists the next receivers, followed by zeros.
	Hops [3]protocol.NodeID
}

// SendPing implements relay.Effects.
func (l *eventLoop) SendPing(peer protocol.NodeID, sendTime time.Duration) {
	l.links.mesh.Load().Send(peer, buildFrame(framePing, uint64(sendTime), make([]byte, pingPaddingSize)))
}

// SendProbe implements relay.Effects.
func (l *eventLoop) SendProbe(peer, relay protocol.NodeID, mayDial bool) {
	l.forwardProbe(relay, peer, probeRoute{mayDial, [...]protocol.NodeID{peer, relay, l.links.nodeID}})
}

// AnnounceDirectPath implements relay.Effects.
func (l *eventLoop) AnnounceDirectPath(peer protocol.NodeID) {
	l.links.mesh.Load().Send(peer, buildFrame(framePong, directPathPong, nil))
}

// RetryRequests implements relay.Effects. Replication repeats its messages by itself.
func (l *eventLoop) RetryRequests(peer protocol.NodeID) {
	l.forwarder.HandlePeerDown(peer)
}

// ReportUnresponsive implements relay.Effects.
func (l *eventLoop) ReportUnresponsive(peer protocol.NodeID) {
	l.forwarder.MarkUnresponsive(peer)
}

// ResetConnection implements relay.Effects.
func (l *eventLoop) ResetConnection(peer protocol.NodeID) {
	l.links.mesh.Load().Disconnect(peer)
}

// IsHandshakeQueued implements relay.Effects.
func (l *eventLoop) IsHandshakeQueued(peer protocol.NodeID) bool {
	return l.links.mesh.Load().IsHandshakeQueued(peer)
}

// handlePeerDown ignores the direct connection to a relayed peer.
func (l *eventLoop) handlePeerDown(peer protocol.NodeID) {
	if l.router.GetRelay(peer) == 0 {
		l.host.HandlePeerDown(peer)
		l.forwarder.HandlePeerDown(peer)
	}
}

func hasReplies(frame *protocol.Frame) bool {
	return len(frame.AppendReplies)+len(frame.AttemptReplies) > 0 ||
		slices.ContainsFunc(frame.CatalogProbes, func(probe protocol.CatalogProbe) bool { return probe.IsReply })
}

// The methods below may run on any goroutine.

func (l *eventLoop) receivePong(from protocol.NodeID, sendTime uint64) {
	if sendTime == directPathPong {
		l.postFunction(func() { l.router.HandleDirectPath(from) })
	} else {
		l.postFunction(func() { l.router.HandlePong(from, time.Duration(sendTime)) })
	}
}

func (l *eventLoop) receiveProbe(from, peer protocol.NodeID, payload []byte) {
	var route probeRoute
	if _, err := binary.Decode(payload, binary.LittleEndian, &route); err != nil {
		l.node.options.Logger.Error("dropped a probe", "from", from, "error", err)
	} else if next := route.Hops[0]; next == 0 {
		l.postFunction(func() { l.router.HandleProbe(peer, from) })
	} else {
		l.forwardProbe(next, peer, probeRoute{route.MayDial, [...]protocol.NodeID{route.Hops[1], route.Hops[2], 0}})
	}
}

func (l *eventLoop) forwardProbe(to, peer protocol.NodeID, route probeRoute) {
	if mesh := l.links.mesh.Load(); route.MayDial || mesh.IsConnected(to) {
		payload := make([]byte, pingPaddingSize)
		_, _ = binary.Encode(payload, binary.LittleEndian, route) // The route has a fixed, smaller size.
		mesh.Send(to, buildFrame(frameProbe, peer, payload))
	}
}
