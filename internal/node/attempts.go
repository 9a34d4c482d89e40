package node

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

func (l *eventLoop) isCongested(peer protocol.NodeID, messageSize int) bool {
	if messageSize < minRefusableSize || peer == l.links.nodeID {
		return false
	}
	return l.links.mesh.Load().GetQueuedSize(cmp.Or(l.router.GetRelay(peer), peer)) >= congestedQueueSize
}

func (l *eventLoop) SendAttempt(to protocol.NodeID, message *protocol.Attempt) {
	size := 0
	for i := range message.Writes {
		size += message.Writes[i].GetSize()
	}
	if l.isCongested(to, size) {
		l.refuseAttempt(l.links.nodeID, message.Request.Origin, message.Number)
		return
	}
	link := l.links.prepareLink(to, true, true)
	link.frame = message.AppendTo(link.frame)
}

func (l *eventLoop) SendAttemptReply(to protocol.NodeID, message *protocol.AttemptReply) {
	documents := message.ReadResult.Documents
	if to == l.links.nodeID && len(documents) > 0 {
		// The result is immutable, and completing a read has no effect on the host.
		l.forwarder.HandleAttemptReply(message)
		return
	}
	// Only a read can be refused after its execution.
	size := 0
	for i := range documents {
		size += len(documents[i].Key) + len(documents[i].Source)
	}
	if l.isCongested(to, size) {
		l.refuseAttempt(to, message.Origin, message.Number)
		return
	}
	link := l.links.prepareLink(to, false, false)
	link.frame = message.AppendTo(link.frame)
}

func (l *eventLoop) refuseAttempt(sender protocol.NodeID, origin, number uint64) {
	refusal := protocol.AttemptReply{Origin: origin, Number: number, Status: protocol.AttemptUnavailable}
	link := l.links.prepareLink(sender, false, false)
	link.frame = refusal.AppendTo(link.frame)
}
