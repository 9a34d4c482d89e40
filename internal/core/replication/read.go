package replication

import (
	"math"
	"slices"
	"time"

	"syncset/internal/core/protocol"
)

// getReadTimeout returns how long a read may wait for its confirmation, or for other scans.
func (m *CopyManager) getReadTimeout() time.Duration {
	return 2 * m.options.FailureTimeout
}

// pendingPrimaryCheck is a read, or a batch that wrote nothing, waiting for proof that this copy was still
// the primary after it arrived.
type pendingPrimaryCheck struct {
	batch writeBatch
	read  *protocol.Read
	// Either the required set answers round, or the control plane answers barrier.
	round, barrier uint64
	arrivalTime    time.Duration
}

func (p *primary) queueConfirmation(waiting pendingPrimaryCheck) {
	m := p.manager
	if waiting.read != nil && p.retention.index.IsAliasOutdated(waiting.read.AliasVersion) {
		m.sendAttemptReply(waiting.batch.caller, protocol.AttemptReply{ReadResult: protocol.ReadResult{Outcome: protocol.OutcomeAliasChanged}})
		return
	}
	if waiting.read != nil && p.skipsConfirmation(waiting.read) {
		p.serveRead(&waiting)
		return
	}
	waiting.round, waiting.barrier, waiting.arrivalTime = p.round+1, m.GetNextBarrierID(), m.now
	p.unconfirmed, p.needsRound = append(p.unconfirmed, waiting), true
	p.recordFrameReference()
	p.markDirty()
}

func (p *primary) releaseConfirmations() {
	if len(p.inheritedReads) > 0 && p.isNoopCommitted() {
		for i := range p.inheritedReads {
			p.serveRead(&p.inheritedReads[i])
		}
		p.inheritedReads = nil
	}
	if len(p.unconfirmed) == 0 {
		return
	}
	confirmedRound := uint64(math.MaxUint64)
	for _, f := range p.followers {
		if f.isRequired() {
			confirmedRound = min(confirmedRound, f.confirmedRound)
		}
	}
	count := 0
	for ; count < len(p.unconfirmed); count++ {
		waiting := &p.unconfirmed[count]
		if waiting.round > confirmedRound && waiting.barrier > p.manager.barriers.confirmedID {
			break
		}
		switch {
		case waiting.read == nil && p.isReleasable(&waiting.batch):
			p.acknowledgeBatch(&waiting.batch)
		case waiting.read == nil:
			p.uncommitted = append(p.uncommitted, waiting.batch)
		case p.touchesInheritedEntries(waiting.read):
			p.inheritedReads = append(p.inheritedReads, *waiting)
		default:
			p.serveRead(waiting)
		}
	}
	p.unconfirmed = dropFirst(p.unconfirmed, count)
	if len(p.unconfirmed) > 0 && slices.ContainsFunc(p.followers, func(f *follower) bool { return f.isRequired() && f.hasFailed }) {
		p.manager.RequestBarrier()
	}
}

// touchesInheritedEntries reports whether an uncommitted entry of an earlier term, which may have been
// acknowledged, could change the read's result.
func (p *primary) touchesInheritedEntries(read *protocol.Read) bool {
	switch {
	case read.Kind == protocol.ReadChanges, read.Kind == protocol.ReadStandbyStatus: // A cursor can be at any inherited entry, with or without a key.
		return !p.isNoopCommitted()
	case p.retention.hasInheritedExpiry:
		return true
	case len(p.inheritedRouting) == 0:
		return false
	case read.Kind == protocol.ReadKeys:
		return slices.ContainsFunc(read.Keys, func(key protocol.Key) bool { return p.latestSeqNos[key] > p.applied.SeqNo })
	case read.Kind == protocol.ReadSearch && read.Routing != "":
		return p.inheritedRouting[protocol.NewRoutingPrefix(read.Routing)]
	default:
		return true
	}
}

// refuseConfirmations refuses the oldest waiting reads for as long as isSelected holds.
func (p *primary) refuseConfirmations(isSelected func(*pendingPrimaryCheck) bool) {
	for _, queue := range [...]*[]pendingPrimaryCheck{&p.unconfirmed, &p.inheritedReads} {
		count := 0
		for ; count < len(*queue) && isSelected(&(*queue)[count]); count++ {
			p.refuseBatch(&(*queue)[count].batch, protocol.AttemptUnavailable, false)
		}
		*queue = dropFirst(*queue, count)
	}
}

func (p *primary) fireConfirmationTimers() {
	m := p.manager
	p.refuseConfirmations(func(waiting *pendingPrimaryCheck) bool {
		return m.now-waiting.arrivalTime >= m.getReadTimeout()
	})
	if len(p.unconfirmed) > 0 && m.now-p.unconfirmed[0].arrivalTime >= m.options.BarrierDelay {
		m.RequestBarrier()
	}
}
