package forwarding

import (
	"maps"
	"time"

	"syncset/internal/core/protocol"
)

// A gateway can be the only process that received a planned handoff before the control plane lost its majority,
// and no node takes a state from a gateway. The old primary then keeps serving. A write that was sent in the
// reserved term could not return to it, because the successor might still execute that attempt later. So a
// gateway uses a reserved term only after the successor has answered a read in it. See journal/gateway.md.

// handoffProbeInterval separates the reads that test one handoff.
const handoffProbeInterval = 5 * time.Millisecond

// handoff is a gateway's knowledge of one reserved term.
type handoff struct {
	term uint64
	// probeNumber is the attempt number of all its probes, so that a late reply still counts.
	probeNumber   uint64
	nextProbeTime time.Duration
	isStarted     bool
}

// resolveShard returns the configuration under which the shard's attempts are sent, or nil for a deleted
// shard. On a gateway it also probes a handoff that is not known to have started.
func (f *Forwarder) resolveShard(id protocol.ShardID) *protocol.Shard {
	shard := f.state.GetShard(id)
	if !f.isGateway || shard.GetSuccessorCopyId() == 0 {
		return shard.ResolveHandoff()
	}
	pending := f.handoffs[id]
	if pending == nil {
		f.lastNumber++
		pending = &handoff{term: shard.PrimaryTerm + 1, probeNumber: f.lastNumber}
		f.handoffs[id] = pending
	}
	if pending.isStarted {
		return shard.ResolveHandoff()
	}
	if f.now >= pending.nextProbeTime {
		pending.nextProbeTime = f.now + handoffProbeInterval
		if successor := f.state.FindPrimaryNode(shard.ResolveHandoff()); successor.GetIsAlive() {
			f.sendProbe(pending.probeNumber, shard.ResolveHandoff(), successor)
		}
	}
	return shard
}

// sendProbe sends a read that belongs to no call to the shard's primary on node.
func (f *Forwarder) sendProbe(number uint64, shard *protocol.Shard, node *protocol.Node) {
	f.outgoingAttempt = protocol.Attempt{
		Request: protocol.RequestID{Origin: f.origin}, Number: number, Shard: shard.Id, Term: shard.PrimaryTerm,
		PrimaryIncarnation: node.Incarnation, Read: protocol.ProbeRead,
	}
	f.effects.SendAttempt(node.Id, &f.outgoingAttempt)
}

func (f *Forwarder) handleProbeReply(reply *protocol.AttemptReply) {
	f.handlePrimaryProbeReply(reply)
	for _, pending := range f.handoffs {
		if pending.probeNumber == reply.Number && reply.Status == protocol.AttemptCompleted && !pending.isStarted {
			pending.isStarted = true
			f.redirectCalls()
			return
		}
	}
}

// forgetRecordedHandoffs drops the handoffs whose term the state has reached.
func (f *Forwarder) forgetRecordedHandoffs() {
	maps.DeleteFunc(f.handoffs, func(id protocol.ShardID, pending *handoff) bool {
		return f.state.GetShard(id).GetPrimaryTerm()+1 != pending.term
	})
}
