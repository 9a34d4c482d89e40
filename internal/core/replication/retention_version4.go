package replication

import (
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

// Cluster version 4 has no expiry watermark, so a change of the retention revokes the expiries that are due, and its answer
// waits for no primary. A primary then confirms each expiry by a barrier, and holds the reads that an irrevocable one would
// contradict. Nothing in this file starts after finalize-upgrade, and it can be deleted together with that version.

// maxExpiryHoldFactor bounds unfinalizedExpiry.expiryHoldDuration, in read timeouts.
const maxExpiryHoldFactor = 4

// unfinalizedExpiry is a primary's state for expiries at cluster version 4.
type unfinalizedExpiry struct {
	// inheritedDueSeqNo is the end of the partitions that an earlier primary may have expired with an entry that this
	// copy lacks, or zero. Until the no-op commits, a member with that entry can still be promoted and commit it.
	inheritedDueSeqNo uint64
	// expirySeqNo is this term's last expiry. expiryRetention is the shortest retention of those that are not applied.
	expirySeqNo     uint64
	expiryRetention time.Duration
	// expiryBarrierID is the barrier that a due expiry has awaited since expiryBarrierTime, or zero.
	expiryBarrierID   uint64
	expiryBarrierTime time.Duration
	// expiryHoldDuration is how long that barrier stays valid beyond the read timeout. Requests wait meanwhile.
	expiryHoldDuration time.Duration
}

// findInheritedDueSeqNo returns unfinalizedExpiry.inheritedDueSeqNo for a new primary.
func (p *primary) findInheritedDueSeqNo() uint64 {
	seqNo := p.findDueCloseSeqNo()
	for _, closed := range p.retention.logged.Closed {
		if closed.IsStamped && cluster.WasDueBeforeExtension(p.retention.index, p.shardID, p.applied.Term, closed.Stamp) {
			seqNo = max(seqNo, closed.CloseSeqNo)
		}
	}
	return seqNo
}

func (p *primary) findDueCloseSeqNo() uint64 {
	return p.retention.logged.FindExpiredClose(p.manager.state.GetMaxExpiredStamp(p.retention.index))
}

// startUnfinalizedExpiry follows each tick of the clock.
func (p *primary) startUnfinalizedExpiry() {
	if p.retention.unfinalized.expiryBarrierID == 0 && p.findDueCloseSeqNo() != 0 {
		p.awaitExpiryBarrier(0)
	}
}

func (p *primary) awaitExpiryBarrier(holdDuration time.Duration) {
	r := &p.retention.unfinalized
	r.expiryBarrierID, r.expiryBarrierTime, r.expiryHoldDuration = p.manager.GetNextBarrierID(), p.manager.now, holdDuration
	p.markDirty()
}

// isHeldForExpiry reports whether requests wait for a slow barrier. The retention may have been removed since the leader
// answered it, so its expiry must not remove a document that a later request has seen.
func (p *primary) isHeldForExpiry() bool {
	r := &p.retention.unfinalized
	excess := p.manager.now - r.expiryBarrierTime - p.manager.getReadTimeout()
	return r.expiryBarrierID != 0 && excess > 0 && excess <= r.expiryHoldDuration
}

// expireAfterBarrier acts only on a state that a recent barrier has confirmed. A node that was cut off receives the ticks
// that it missed before the change that has raised or removed the retention since, and may receive an old reply too.
// After a late reply the next barrier gets as much more time, because the link may be slow.
func (p *primary) expireAfterBarrier() {
	m, r := p.manager, &p.retention.unfinalized
	if r.expiryBarrierID == 0 {
		return
	}
	isHeld := p.isHeldForExpiry()
	if elapsed := m.now - r.expiryBarrierTime; r.expiryBarrierID <= m.barriers.confirmedID && elapsed > m.getReadTimeout() && !isHeld {
		holdDuration := min(elapsed, maxExpiryHoldFactor*m.getReadTimeout())
		if elapsed > m.getReadTimeout()+holdDuration {
			holdDuration = 0 // An equally late reply would be discarded, so requests would wait at every barrier and nothing expire.
		}
		p.awaitExpiryBarrier(holdDuration)
	}
	if r.expiryBarrierID > m.barriers.confirmedID {
		m.RequestBarrier()
		return
	}
	if r.expiryBarrierID = 0; !p.isSealed() {
		p.expireConfirmedPartitions()
	}
	if isHeld {
		r.expiryRetention = 0 // Reads wait until the expiry is applied.
	}
}

func (p *primary) expireConfirmedPartitions() {
	closeSeqNo, retention := p.findDueCloseSeqNo(), p.retention.index.GetRetention()
	// An entry that cannot commit now would commit after the outage, when the retention may have been raised.
	if closeSeqNo == 0 || !p.hasEnoughHealthyMembers() {
		return
	}
	r := &p.retention.unfinalized
	if r.expirySeqNo <= p.applied.SeqNo || retention < r.expiryRetention {
		r.expiryRetention = retention
	}
	p.logEntry(protocol.Entry{Operation: protocol.OperationExpirePartitions, TargetSeqNo: closeSeqNo})
	r.expirySeqNo = p.log.getLast().SeqNo
}

// hasOutdatedExpiry reports whether the retention was raised or removed after an uncommitted expiry was logged, or may
// have been on another member. The entry cannot be revoked, so a read would return documents that appear to be retained and then vanish.
func (p *primary) hasOutdatedExpiry() bool {
	r := &p.retention.unfinalized
	if !p.isNoopCommitted() && r.inheritedDueSeqNo > p.retention.logged.ExpiryHorizon && r.inheritedDueSeqNo > p.findDueCloseSeqNo() {
		return true
	}
	retention := p.retention.index.GetRetention()
	return r.expirySeqNo > p.applied.SeqNo && (retention == 0 || retention > r.expiryRetention)
}
