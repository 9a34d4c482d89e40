package simulation

import (
	"bytes"
	"slices"

	"syncset/internal/core/access"
	"syncset/internal/core/cluster"
	"syncset/internal/core/dataplane"
	"syncset/internal/core/protocol"
)

// A nodeProcess implements dataplane.Network. Frames are datagrams, so they can be lost, repeated and
// reordered, which a real connection would not allow.

// peerMessage is one message of a protocol.Frame.
type peerMessage interface {
	AppendTo(frame []byte) []byte
}

func carriesMessages(frame *dataplane.Frame) bool {
	return frame.Kind <= dataplane.FrameRelayed
}

func decodeMessages(payload []byte, decoded *protocol.Frame) *protocol.Frame {
	if err := decoded.Decode(payload); err != nil {
		reportViolation("codec", "payload %x: %v", payload, err)
	}
	return decoded
}

func listMessages(payload []byte) []peerMessage {
	decoded := decodeMessages(payload, &protocol.Frame{})
	return slices.Concat(listElements(decoded.Appends), listElements(decoded.AppendReplies), listElements(decoded.Attempts),
		listElements(decoded.AttemptReplies), listElements(decoded.CatalogProbes), listElements(decoded.LineageChecks), listElements(decoded.LogFetches))
}

func listElements[Element any](elements []Element) (messages []peerMessage) {
	for i := range elements {
		messages = append(messages, any(&elements[i]).(peerMessage))
	}
	return messages
}

func (p *nodeProcess) Send(to protocol.NodeID, encoded []byte) {
	w, frame := p.world, dataplane.ParseFrame(p.disk.nodeID, encoded)
	if frame.Kind == dataplane.FrameProbe && !w.options.allowsRelays {
		return
	}
	if frame.Kind == dataplane.FrameRelayed {
		w.countEvent("frame relayed")
	} else if carriesMessages(&frame) {
		for _, reply := range decodeMessages(frame.Payload, &w.decoded).AppendReplies {
			w.checker.checkAppendReply(p, &reply)
		}
	}
	if w.intercept == nil || !carriesMessages(&frame) {
		p.sendFrame(to, nil, bytes.Clone(encoded), nil)
		return
	}
	// A scenario holds single messages, so each gets its own frame.
	for _, single := range listMessages(bytes.Clone(frame.Payload)) {
		p.sendFrame(to, single, dataplane.BuildFrame(frame.Kind, frame.Argument, single.AppendTo(nil)), nil)
	}
}

// SendState passes the state by reference, since its encoding belongs to the control plane.
func (p *nodeProcess) SendState(to protocol.NodeID, prefix []byte, state *cluster.State) {
	p.sendFrame(to, nil, prefix, state)
}

func (p *nodeProcess) sendFrame(to protocol.NodeID, body any, encoded []byte, state *cluster.State) {
	if body == nil && p.world.trace != nil {
		body = dataplane.ParseFrame(p.disk.nodeID, encoded)
	}
	p.sendToPeer(to, body, func(receiver *nodeProcess) {
		frame, isInput := dataplane.ReceiveFrame(receiver, p.disk.nodeID, nil, bytes.Clone(encoded), nil)
		frame.State, frame.Grants = state, access.AllGrants
		if !isInput {
			return
		}
		receiver.spendCPUTime(receiver.getFrameCost(encoded), func() {
			receiver.queuedFrames = append(receiver.queuedFrames, &frame)
			receiver.handleInputs(dataplane.Inputs{Frames: []dataplane.Frame{frame}}, nil)
		})
	})
}

// sendToPeer calls handle in whichever process of the node with that id runs at the message's arrival.
func (p *nodeProcess) sendToPeer(to protocol.NodeID, body any, handle func(receiver *nodeProcess)) {
	target := p.world.findForwarder(to)
	p.world.sendMessage(p.node.machine, target.machine, body, func() {
		if receiver := target.running; receiver.disk.nodeID == to {
			handle(receiver)
		}
	})
}

// isHandlingAppend reports whether the inputs of the running iteration have an Append of term for the copy with the entry at position.
func (p *nodeProcess) isHandlingAppend(copyID protocol.CopyID, term uint64, position protocol.Position) bool {
	return slices.ContainsFunc(p.queuedFrames, func(frame *dataplane.Frame) bool {
		return carriesMessages(frame) && slices.ContainsFunc(frame.Messages.Appends, func(message protocol.Append) bool {
			return message.Copy == copyID && message.Term == term &&
				slices.ContainsFunc(message.Entries, func(entry protocol.Entry) bool { return entry.Position == position })
		})
	})
}

func (p *nodeProcess) Disconnect(peer protocol.NodeID) {
	p.scheduleEvent(0, func() { p.handleInput(func() { p.plane.HandlePeerDown(peer) }) })
	p.node.resetConnectionTo(p.world.findForwarder(peer))
}

func (p *nodeProcess) IsConnected(protocol.NodeID) bool       { return true }
func (p *nodeProcess) IsHandshakeQueued(protocol.NodeID) bool { return false }
func (p *nodeProcess) GetQueuedSize(protocol.NodeID) int      { return 0 }

func (p *nodeProcess) ReportShardChange(shard protocol.ShardID) {
	p.world.wakeConsumers(p, shard)
}

func (p *nodeProcess) ReportMalformedFrame(from protocol.NodeID, err error) {
	reportViolation("codec", "node %s cannot decode a frame of node %d: %v", p.node.name, from, err)
}
