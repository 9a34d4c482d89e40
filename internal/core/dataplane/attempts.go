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
		p.batcher.ObserveLatency(2 * (p.now - p.timedAttempt.startTime))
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
	size := 0
	for i := range message.Writes {
		size += len(message.Writes[i].Source) + len(message.Writes[i].Upsert)
	}
	e.appendMessage(e.prepareLink(to, FrameRequests, true), size, message.AppendTo)
}

func (e *effects) SendChangeNotice(to protocol.NodeID, shard protocol.ShardID) {
	l := e.prepareLink(to, FrameMessages, false)
	l.frame = protocol.AppendChangeNotice(l.frame, shard)
}

func (e *effects) SendLineageCheck(to protocol.NodeID, message *protocol.LineageCheck) {
	l := e.prepareLink(to, FrameMessages, false)
	l.frame = message.AppendTo(l.frame)
}

func (e *effects) SendLogFetch(to protocol.NodeID, message *protocol.LogFetch) {
	l := e.prepareLink(to, FrameMessages, false)
	l.frame = message.AppendTo(l.frame)
}

func (e *effects) SendAttemptReply(to protocol.NodeID, message *protocol.AttemptReply) {
	e.endTiming(to, message.Number)
	if e.isLocalResult(to, message) {
		// The result is immutable, and completing a read has no effect on the host.
		e.forwarder.HandleAttemptReply(message)
		return
	}
	// Only a read can be refused after its execution. Its sender retries it.
	readSize, writeSize := sumResultSizes(message)
	if !e.CanSend(to, readSize) {
		message, readSize = &protocol.AttemptReply{Origin: message.Origin, Number: message.Number, Status: protocol.AttemptUnavailable}, 0
	}
	e.appendMessage(e.prepareLink(to, FrameMessages, false), readSize+writeSize, message.AppendTo)
}

// isLocalResult reports whether message has documents for this node, which need no encoding.
func (p *Plane) isLocalResult(to protocol.NodeID, message *protocol.AttemptReply) bool {
	return to == p.nodeID && len(message.ReadResult.Documents) > 0
}

func sumResultSizes(message *protocol.AttemptReply) (readSize, writeSize int) {
	readSize = message.ReadResult.Query.GetSize()
	for i := range message.ReadResult.Documents {
		document := &message.ReadResult.Documents[i]
		readSize += len(document.Key) + len(document.Source)
	}
	for i := range message.WriteResults {
		writeSize += len(message.WriteResults[i].Source)
	}
	return readSize, writeSize
}
