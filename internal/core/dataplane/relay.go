package dataplane

import (
	"encoding/binary"
	"time"

	"syncset/internal/core/detector/linkmonitor"
	"syncset/internal/core/protocol"
)

const (
	// directPathPong instead of a ping's time announces that the sender has returned to the direct path.
	directPathPong = 0
	// progressPong plus a rate, instead of a ping's time, is the argument of BuildProgressFrame.
	progressPong = 1 << 63
)

// probeRoute is the payload of a FrameProbe, before its padding.
type probeRoute struct {
	MayDial bool
	// Hops lists the next receivers, followed by zeros.
	Hops [3]protocol.NodeID
}

func (e *effects) SendPing(peer protocol.NodeID, sendTime time.Duration) {
	e.Send(peer, BuildFrame(FramePing, uint64(sendTime), make([]byte, linkmonitor.PaddingSize)))
}

func (e *effects) SendProbe(peer, relay protocol.NodeID, mayDial bool) {
	forwardProbe(e.Network, relay, peer, probeRoute{mayDial, [...]protocol.NodeID{peer, relay, e.nodeID}})
}

// BuildProgressFrame returns the frame that a driver passes to ReceiveFrame while a large frame of the peer is arriving.
func BuildProgressFrame(bytesPerSecond uint64) []byte {
	return BuildFrame(FramePong, progressPong+bytesPerSecond, nil)
}

func (e *effects) AnnounceDirectPath(peer protocol.NodeID) {
	e.Send(peer, BuildFrame(FramePong, directPathPong, nil))
}

// RetryRequests concerns only the forwarder, because replication repeats its messages by itself.
func (e *effects) RetryRequests(peer protocol.NodeID) {
	e.forwarder.HandlePeerDown(peer)
}

func (e *effects) ReportUnresponsive(peer protocol.NodeID) {
	e.forwarder.MarkUnresponsive(peer)
}

func (e *effects) ObserveLatency(node protocol.NodeID, latency time.Duration) {
	e.linkMonitor.ObserveLatency(node, latency)
}

// receiveProbe passes a probe on to its next hop, or reports that it has returned to its sender.
func receiveProbe(network Network, frame *Frame) (hasReturned bool) {
	route, isValid := parseProbeRoute(frame.Payload)
	if next := route.Hops[0]; next != 0 {
		forwardProbe(network, next, frame.Argument, probeRoute{route.MayDial, [...]protocol.NodeID{route.Hops[1], route.Hops[2], 0}})
	}
	return isValid && route.Hops[0] == 0
}

func parseProbeRoute(payload []byte) (route probeRoute, isValid bool) {
	_, err := binary.Decode(payload, binary.LittleEndian, &route)
	return route, err == nil
}

func forwardProbe(network Network, to, peer protocol.NodeID, route probeRoute) {
	if route.MayDial || network.IsConnected(to) {
		payload := make([]byte, linkmonitor.PaddingSize)
		_, _ = binary.Encode(payload, binary.LittleEndian, route) // The route has a fixed, smaller size.
		network.Send(to, BuildFrame(FrameProbe, peer, payload))
	}
}
