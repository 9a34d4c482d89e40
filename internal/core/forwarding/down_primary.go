package forwarding

import (
	"maps"
	"time"

	"syncset/internal/core/protocol"
)

// A node that reaches no leader is listed as down, but keeps serving the shards that cannot get another primary.
// A write to a node that has really failed would end with an unknown outcome instead of a refusal. So such a
// primary gets attempts only while it answers reads.

const (
	// primaryProbeInterval separates the reads that test one primary.
	primaryProbeInterval = 100 * time.Millisecond
	// primaryProbeValidity is how long an answered read permits attempts.
	primaryProbeValidity = 5 * primaryProbeInterval
)

// primaryProbe tests a primary whose node is listed as down.
type primaryProbe struct {
	term uint64
	// number is the attempt number of all its reads, so that a late reply still counts.
	number                   uint64
	nextSendTime, expiryTime time.Duration
}

// probeDownPrimary reports whether the shard's primary on node has recently answered a read, and sends the next
// one if it is due. The first waits for stalledCallAge, in which a promotion usually commits.
func (f *Forwarder) probeDownPrimary(call *Call, shard *protocol.Shard, node *protocol.Node) bool {
	probe := f.primaryProbes[shard.Id]
	if probe == nil {
		if f.now-call.submitTime < stalledCallAge {
			return false
		}
		f.lastNumber++
		probe = &primaryProbe{term: shard.PrimaryTerm, number: f.lastNumber}
		f.primaryProbes[shard.Id] = probe
	}
	if f.now >= probe.nextSendTime {
		probe.nextSendTime = f.now + primaryProbeInterval
		f.sendProbe(probe.number, shard, node)
	}
	return f.now < probe.expiryTime
}

func (f *Forwarder) handlePrimaryProbeReply(reply *protocol.AttemptReply) {
	for _, probe := range f.primaryProbes {
		if probe.number == reply.Number && reply.Status == protocol.AttemptCompleted {
			probe.expiryTime = f.now + primaryProbeValidity
			return
		}
	}
}

// deleteObsoleteProbes drops the probes of primaries that have returned or were replaced.
func (f *Forwarder) deleteObsoleteProbes() {
	maps.DeleteFunc(f.primaryProbes, func(id protocol.ShardID, probe *primaryProbe) bool {
		shard := f.state.GetShard(id)
		return shard.GetPrimaryTerm() != probe.term || f.state.FindPrimaryNode(shard).GetIsAlive()
	})
}
