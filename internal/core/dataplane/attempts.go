package dataplane

import (
	"cmp"
	"time"

	"syncset/internal/core/protocol"
)

// A large attempt or read result is not sent while congestedQueueSize bytes wait for its connection. It
// would delay replication there, and overflow the send queue, which resets the connection. Credits cannot
// prevent that, because they expire, and because the size of a result is unknown to its receiver.
const (
	minRefusableSize   = 16 << 10
	congestedQueueSize = 16 << 20
)

// heldAttempt waits for the next batch.
type heldAttempt struct {
	from    protocol.NodeID
	attempt protocol.Attempt
}

// timedAttempt samples the latency of gateways' attempts, one at a time. Without it, a node that serves only
// gateways would know no latency, and so would not batch on a slow network.
type timedAttempt struct {
	// gateway is zero while no attempt is timed.
	gateway   protocol.NodeID
	number    uint64
	startTime time.Duration
}

func (p *Plane) startTiming(held *heldAttempt) {
	// An attempt can be dropped without a reply.
	isAvailable := p.timedAttempt.gateway == 0 || p.now-p.timedAttempt.startTime > p.options.Replication.FailureTimeout
	if isAvailable && protocol.IsGateway(held.from) {
		p.timedAttempt = timedAttempt{held.from, held.attempt.Number, p.now}
	}
}

func (p *Plane) isTimed(from protocol.NodeID, number uint64) bool {
	return p.timedAttempt.gateway == from && p.timedAttempt.number == number
}

func (p *Plane) endTiming(to protocol.NodeID, number uint64) {
	if p.isTimed(to, number) {
		// The request takes a second round trip, between the gateway and this node.
		p.admission.ObserveLatency(2 * (p.now - p.timedAttempt.startTime))
		p.timedAttempt.gateway = 0
	}
}

func (e *effects) CanSend(peer protocol.NodeID, size int) bool {
	return size < minRefusableSize || peer == e.nodeID || e.GetQueuedSize(cmp.Or(e.linkMonitor.GetRelay(peer), peer)) < congestedQueueSize
}

func (e *effects) SendAttempt(to protocol.NodeID, message *protocol.Attempt) {
	if e.options.OnAttempt != nil {
		e.options.OnAttempt(message)
	}
	l := e.prepareLink(to, FrameRequests, true)
	l.frame = message.AppendTo(l.frame)
}

// isPlainReply reports whether deliverAttemptReply would only encode message.
func (p *Plane) isPlainReply(to protocol.NodeID, message *protocol.AttemptReply) bool {
	return !p.isTimed(to, message.Number) && (len(message.ReadResult.Documents) == 0 || to != p.nodeID && getResultSize(message) < minRefusableSize)
}

func (p *Plane) deliverAttemptReply(to protocol.NodeID, message *protocol.AttemptReply) {
	p.endTiming(to, message.Number)
	if to == p.nodeID && len(message.ReadResult.Documents) > 0 {
		// The result is immutable, and completing a read has no effect on the copies.
		p.forwarder.HandleAttemptReply(message)
		return
	}
	// Only a read can be refused after its execution. Its sender retries it.
	if !p.effects.CanSend(to, getResultSize(message)) {
		message = &protocol.AttemptReply{Origin: message.Origin, Number: message.Number, Status: protocol.AttemptUnavailable}
	}
	l := p.prepareLink(to, FrameMessages, false)
	l.frame = message.AppendTo(l.frame)
}

func getResultSize(message *protocol.AttemptReply) (size int) {
	for i := range message.ReadResult.Documents {
		document := &message.ReadResult.Documents[i]
		size += len(document.Key) + len(document.Source)
	}
	return size
}
