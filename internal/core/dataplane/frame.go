package dataplane

import (
	"encoding/binary"
	"slices"
	"time"

	"syncset/internal/core/access"
	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/core/stateexchange"
)

// FrameKind is the first byte of a frame. A little-endian 64-bit argument and a payload follow.
type FrameKind byte

// The values are sent on the wire.
const (
	// FrameMessages carries the messages of a protocol.Frame. Its argument is unused.
	FrameMessages FrameKind = iota
	// FrameRequests is a FrameMessages that carries only attempts.
	FrameRequests
	// FrameToRelay asks the receiver to pass its messages on to the node in the argument.
	FrameToRelay
	// FrameRelayed carries the messages of the node in the argument.
	FrameRelayed
	// FramePing and FramePong have the ping's time as their argument.
	FramePing
	FramePong
	// FrameQuery and FrameAnswer belong to the drivers. They carry JSON, and a query id as their argument.
	FrameQuery
	FrameAnswer
	// FrameState carries a stateexchange.Kind and then any snapshot. Its argument is a state version.
	FrameState
	// FrameProbe tests a relay to the node in the argument. It carries a probeRoute.
	FrameProbe
	// FrameRelayedWithGrants is a FrameRelayed from a gateway, whose grants precede the messages.
	FrameRelayedWithGrants

	frameHeaderSize = 9
)

// Frame is a received frame.
type Frame struct {
	From     protocol.NodeID
	Kind     FrameKind
	Argument uint64
	Payload  []byte
	// State is the snapshot of a FrameState, which the driver has decoded.
	State *cluster.State
	// Grants limits the attempts of a gateway, also if a node has relayed them.
	Grants access.Grants
	// Messages is the decoded Payload, or nil until decodeMessages.
	Messages *protocol.Frame
	// malformation is why the messages are refused.
	malformation error
}

// BuildFrame returns an encoded frame.
func BuildFrame(kind FrameKind, argument uint64, payload []byte) []byte {
	return append(setFrameHeader(make([]byte, frameHeaderSize, frameHeaderSize+len(payload)), kind, argument), payload...)
}

func setFrameHeader(encoded []byte, kind FrameKind, argument uint64) []byte {
	encoded[0] = byte(kind)
	binary.LittleEndian.PutUint64(encoded[1:], argument)
	return encoded
}

// ParseFrame splits encoded, which must have a complete header.
func ParseFrame(from protocol.NodeID, encoded []byte) Frame {
	return Frame{From: from, Kind: FrameKind(encoded[0]), Argument: binary.LittleEndian.Uint64(encoded[1:]), Payload: encoded[frameHeaderSize:]}
}

// ReceiveFrame takes ownership of encoded, and reports whether the frame is an input of this node.
// Otherwise it has answered a ping or passed the frame on. It uses no Plane, so that a driver can call
// it on any goroutine, and pings and relaying do not wait for an iteration.
//
// grants is nil unless the sender is a gateway. buffer becomes Frame.Messages, if the frame has any, and may be nil.
func ReceiveFrame(network Network, from protocol.NodeID, grants access.Grants, encoded []byte, buffer *protocol.Frame) (frame Frame, isInput bool) {
	if len(encoded) < frameHeaderSize {
		return frame, false
	}
	frame = ParseFrame(from, encoded)
	frame.Grants = grants
	if protocol.IsGateway(from) && !frame.isAllowedForGateway() {
		return frame, false
	}
	if grants != nil && frame.Kind <= FrameToRelay {
		if frame.decodeMessages(buffer); frame.malformation == nil {
			frame.malformation = validateAttempts(frame.Messages.Attempts)
		}
		if frame.malformation != nil {
			return frame, true
		}
	}
	switch frame.Kind {
	case FrameToRelay:
		if grants == nil {
			network.Send(frame.Argument, setFrameHeader(encoded, FrameRelayed, from))
		} else {
			network.Send(frame.Argument, buildFrameWithGrants(&frame))
		}
	case FrameRelayedWithGrants:
		if frame, isInput = extractGrants(frame); isInput {
			frame.decodeMessages(buffer)
		}
		return frame, isInput
	case FrameMessages, FrameRequests, FrameRelayed:
		frame.decodeMessages(buffer)
		return frame, true
	case FramePing:
		network.Send(from, setFrameHeader(encoded, FramePong, frame.Argument))
	case FrameProbe:
		return frame, receiveProbe(network, &frame)
	default:
		return frame, true
	}
	return frame, false
}

// decodeMessages has no effect the second time.
func (f *Frame) decodeMessages(buffer *protocol.Frame) {
	if f.Messages != nil {
		return
	}
	if f.Messages = buffer; buffer == nil {
		f.Messages = &protocol.Frame{}
	}
	f.malformation = f.Messages.Decode(f.Payload)
}

func (p *Plane) handleLocalFrame(payload []byte) {
	frame := Frame{Payload: payload}
	frame.decodeMessages(&p.localMessages)
	p.handleMessages(p.nodeID, &frame)
}

func (p *Plane) handleFrame(frame *Frame) {
	switch frame.Kind {
	case FrameMessages, FrameRequests, FrameToRelay: // The last is an input only if it is malformed.
		p.handlePeerMessages(frame.From, 0, frame)
	case FrameRelayed:
		p.handlePeerMessages(frame.Argument, frame.From, frame)
	case FrameProbe:
		p.linkMonitor.HandleProbe(frame.Argument, frame.From)
	case FramePong:
		switch {
		case frame.Argument == directPathPong:
			p.linkMonitor.HandleDirectPath(frame.From)
		case frame.Argument >= progressPong:
			p.linkMonitor.HandleFrameProgress(frame.From, float64(frame.Argument-progressPong))
		default:
			p.linkMonitor.HandlePong(frame.From, time.Duration(frame.Argument))
		}
	case FrameState:
		p.handleStateFrame(frame)
	default: // ReceiveFrame and the driver handle the other kinds.
	}
}

func (p *Plane) handlePeerMessages(peer, relay protocol.NodeID, frame *Frame) {
	firstIndex := len(p.heldAttempts)
	hasReplies := p.handleMessages(peer, frame)
	if protocol.IsGateway(peer) {
		p.refuseForbiddenAttempts(p.heldAttempts[firstIndex:], frame.Grants)
	}
	p.linkMonitor.HandleFrame(peer, relay, hasReplies)
}

// handleMessages reports whether frame had a reply, which shows that the path works in both directions.
func (p *Plane) handleMessages(from protocol.NodeID, frame *Frame) (hasReplies bool) {
	if frame.decodeMessages(nil); frame.malformation != nil {
		p.effects.ReportMalformedFrame(from, frame.malformation)
		return false
	}
	messages := frame.Messages
	if protocol.IsGateway(from) && !hasOnlyRequests(messages) {
		p.effects.ReportMalformedFrame(from, errForbiddenForGateway)
		return false
	}
	p.linkMonitor.AddLoad(len(messages.Attempts), len(frame.Payload))
	for i := range messages.Appends {
		p.Copies.HandleAppend(from, &messages.Appends[i])
	}
	for i := range messages.AppendReplies {
		p.Copies.HandleAppendReply(&messages.AppendReplies[i])
	}
	for i := range messages.Attempts {
		p.heldAttempts = append(p.heldAttempts, heldAttempt{from, messages.Attempts[i]})
	}
	for i := range messages.AttemptReplies {
		p.forwarder.HandleAttemptReply(&messages.AttemptReplies[i])
	}
	for _, shard := range messages.ChangeNotices {
		p.effects.ReportShardChange(shard)
	}
	for _, check := range messages.LineageChecks {
		p.Copies.HandleLineageCheck(from, check)
	}
	for _, fetch := range messages.LogFetches {
		p.Copies.HandleLogFetch(from, fetch)
	}
	for _, probe := range messages.CatalogProbes {
		p.verifier.HandleProbe(from, probe)
	}
	return len(messages.AppendReplies)+len(messages.AttemptReplies) > 0 ||
		slices.ContainsFunc(messages.CatalogProbes, func(probe protocol.CatalogProbe) bool { return probe.IsReply })
}

func (p *Plane) handleStateFrame(frame *Frame) {
	if len(frame.Payload) == 0 || stateexchange.Kind(frame.Payload[0]) > stateexchange.KindState ||
		(stateexchange.Kind(frame.Payload[0]) == stateexchange.KindState) != (frame.State != nil) {
		p.effects.ReportMalformedFrame(frame.From, protocol.ErrMalformed)
		return
	}
	p.exchange.HandleMessage(p.now, frame.From, stateexchange.Message{Kind: stateexchange.Kind(frame.Payload[0]), Version: frame.Argument, State: frame.State})
}

func (e *effects) SendStateMessage(to protocol.NodeID, message stateexchange.Message) {
	if encoded := BuildFrame(FrameState, message.Version, []byte{byte(message.Kind)}); message.State == nil {
		e.Send(to, encoded)
	} else {
		e.SendState(to, encoded, message.State)
	}
}

func (e *effects) CompareStates(peers []protocol.NodeID) {
	e.exchange.CompareStates(peers)
}

func (e *effects) GetState() *cluster.State {
	return e.state
}
