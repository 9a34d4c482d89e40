package forwarding

import "syncset/internal/core/protocol"

// An attempt is sent only to an incarnation that has answered since its connection last failed or timed out. A write to
// a process that has stopped would be in doubt although nobody executed it, and a restarted shard may be unable to tell.
// An attempt that has timed out stays in flight, and is repeated only once a later probe is answered. Until then its
// reply may be queued on a congested connection, where a repetition would add a second one.

// isConfirmed reports whether node may be sent attempts without a probe.
func (f *Forwarder) isConfirmed(node *protocol.Node) bool {
	return node.Incarnation == f.incarnation || f.confirmedIncarnations[node.Id] == node.Incarnation
}

// probeConnection sends call.node a read in term zero, which its current incarnation refuses at once, and which a
// later incarnation answers with AttemptInDoubt. Repetitions share a number, so that a late reply still counts.
func (f *Forwarder) probeConnection(call *Call) {
	if call.probeNumber == 0 {
		f.lastNumber++
		call.probeNumber, f.inFlight[f.lastNumber] = f.lastNumber, call
	}
	f.startAttemptTimer(call)
	f.outgoingAttempt = protocol.Attempt{
		Request: protocol.RequestID{Origin: f.origin}, Number: call.probeNumber, Shard: call.Request.Shard,
		PrimaryIncarnation: call.incarnation, Read: protocol.ProbeRead,
	}
	f.effects.SendAttempt(call.node, &f.outgoingAttempt)
}

func (f *Forwarder) handleAttemptTimeout(call *Call) {
	call.timeoutCount++
	f.MarkUnresponsive(call.node)
	delete(f.confirmedIncarnations, call.node)
	f.probeConnection(call)
}

func (f *Forwarder) handleConnectionProbeReply(call *Call, reply *protocol.AttemptReply) {
	if f.abandonAttempt(call); reply.Status == protocol.AttemptInDoubt {
		f.handleRefusal(call, reply)
	} else {
		f.sendAttempt(call)
	}
}
