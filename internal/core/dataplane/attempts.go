package dataplane

import (
	"cmp"

	"syncset/internal/core/protocol"
)

// Replication has a window per follower, but attempts and their replies have none. Large ones would delay
// replication on the same connection, and overflow its send queue, which resets it. So they are refused
// while that queue is long, and the forwarding node retries them.
const (
	minRefusableSize   = 16 << 10
	congestedQueueSize = 16 << 20
)

func (e *effects) isCongested(peer protocol.NodeID, messageSize int) bool {
	if messageSize < minRefusableSize || peer == e.nodeID {
		return false
	}
	return e.GetQueuedSize(cmp.Or(e.router.GetRelay(peer), peer)) >= congestedQueueSize
}

func (e *effects) SendAttempt(to protocol.NodeID, message *protocol.Attempt) {
	if e.options.OnAttempt != nil {
		e.options.OnAttempt(message)
	}
	size := 0
	for i := range message.Writes {
		size += message.Writes[i].GetSize()
	}
	if e.isCongested(to, size) {
		e.refuseAttempt(e.nodeID, message.Request.Origin, message.Number)
		return
	}
	link := e.prepareLink(to, FrameRequests, true)
	link.frame = message.AppendTo(link.frame)
}

func (e *effects) SendAttemptReply(to protocol.NodeID, message *protocol.AttemptReply) {
	documents := message.ReadResult.Documents
	if to == e.nodeID && len(documents) > 0 {
		// The result is immutable, and completing a read has no effect on the host.
		e.forwarder.HandleAttemptReply(message)
		return
	}
	// Only a read can be refused after its execution.
	size := 0
	for i := range documents {
		size += len(documents[i].Key) + len(documents[i].Source)
	}
	if e.isCongested(to, size) {
		e.refuseAttempt(to, message.Origin, message.Number)
		return
	}
	link := e.prepareLink(to, FrameMessages, false)
	link.frame = message.AppendTo(link.frame)
}

func (e *effects) refuseAttempt(sender protocol.NodeID, origin, number uint64) {
	refusal := protocol.AttemptReply{Origin: origin, Number: number, Status: protocol.AttemptUnavailable}
	link := e.prepareLink(sender, FrameMessages, false)
	link.frame = refusal.AppendTo(link.frame)
}
