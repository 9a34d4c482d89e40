package replication

import (
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/partition"
	"syncset/internal/core/protocol"
)

const (
	// partitionCount is the number of partitions that one retention period spans.
	partitionCount = 16
	// closePhaseMultiplier spreads consecutive shard ids over a partition's span, and with them the rewrites.
	closePhaseMultiplier = 0x9E3779B97F4A7C15
	// maxExpiryHoldFactor bounds retentionState.expiryHoldDuration, in read timeouts.
	maxExpiryHoldFactor = 4
)

// retentionState lets a primary close, stamp and expire partitions. Each step is a log entry, so all copies
// agree and none reads a clock.
//
// A partition's age starts at its stamp: the leader's reading of the retention clock, from a barrier that
// began after the close had committed. The clock in this node's state would not do. It can be arbitrarily old
// behind a partition of the network, and the documents would then expire early by as much.
type retentionState struct {
	// logged is the copy's summary with all of its log applied, uncommitted entries included.
	logged partition.Summary
	// hasInheritedExpiry is set if an entry of an earlier term, which may have committed, expires documents.
	hasInheritedExpiry bool
	// inheritedDueSeqNo is the end of the partitions that an earlier primary may have expired with an entry that this
	// copy lacks, or zero. Until the no-op commits, a member with that entry can still be promoted and commit it.
	inheritedDueSeqNo uint64
	// expirySeqNo is this term's last expiry. expiryRetention is the shortest retention of those that are not applied.
	expirySeqNo     uint64
	expiryRetention time.Duration
	// stampBarrierID is the barrier for the partitions through stampSeqNo, or zero.
	stampBarrierID, stampSeqNo uint64
	// expiryBarrierID is the barrier that a due expiry has awaited since expiryBarrierTime, or zero.
	expiryBarrierID   uint64
	expiryBarrierTime time.Duration
	// expiryHoldDuration is how long that barrier stays valid beyond the read timeout. Requests wait meanwhile.
	expiryHoldDuration time.Duration
}

func (p *primary) loadRetentionState() {
	r := &p.retention
	r.logged = p.manager.effects.GetSummary(p.id)
	for _, entry := range p.log.getEntriesAfter(p.applied.SeqNo) {
		r.logged.ApplyEntry(&entry)
		r.hasInheritedExpiry = r.hasInheritedExpiry || entry.Operation == protocol.OperationExpirePartitions
	}
	if len(r.logged.Closed) == 0 {
		return
	}
	index := p.manager.state.FindIndexByShard(p.shardID)
	r.inheritedDueSeqNo = p.findDueCloseSeqNo(index)
	for _, closed := range r.logged.Closed {
		if closed.IsStamped && cluster.WasDueBeforeExtension(index, p.shardID, p.applied.Term, closed.Stamp) {
			r.inheritedDueSeqNo = max(r.inheritedDueSeqNo, closed.CloseSeqNo)
		}
	}
}

// applyRetentionClock follows each tick of the clock.
func (m *CopyManager) applyRetentionClock() {
	var indices []*protocol.Index
	for _, index := range m.state.Indices {
		if index.GetRetention() > 0 {
			indices = append(indices, index)
		}
	}
	for _, c := range m.orderedCopies {
		for _, index := range indices {
			if p := c.primary; p != nil && !p.isSealed() && c.shardID-index.FirstShardId < uint64(index.Settings.ShardCount) {
				if p.retention.expiryBarrierID == 0 && p.findDueCloseSeqNo(index) != 0 {
					p.awaitExpiryBarrier(0)
				}
				p.closeDuePartition(index.GetRetention() / partitionCount)
			}
		}
	}
}

// findDueCloseSeqNo returns the end of the partitions that may expire, or zero. It takes the clock and the settings from one state.
func (p *primary) findDueCloseSeqNo(index *protocol.Index) (closeSeqNo uint64) {
	for _, closed := range p.retention.logged.Closed {
		if !closed.IsStamped || !p.manager.state.IsPartitionDue(index, closed.Stamp) {
			break
		}
		closeSeqNo = closed.CloseSeqNo
	}
	return closeSeqNo
}

func (p *primary) awaitExpiryBarrier(holdDuration time.Duration) {
	r := &p.retention
	r.expiryBarrierID, r.expiryBarrierTime, r.expiryHoldDuration = p.manager.GetNextBarrierID(), p.manager.now, holdDuration
	p.markDirty()
}

// isHeldForExpiry reports whether requests wait for a slow barrier. The retention may have been removed since the leader
// answered it, so its expiry must not remove a document that a later request has seen.
func (p *primary) isHeldForExpiry() bool {
	r := &p.retention
	excess := p.manager.now - r.expiryBarrierTime - p.manager.getReadTimeout()
	return r.expiryBarrierID != 0 && excess > 0 && excess <= r.expiryHoldDuration
}

// expireAfterBarrier acts only on a state that a recent barrier has confirmed. A node that was cut off receives the ticks
// that it missed before the change that has raised or removed the retention since, and may receive an old reply too.
// After a late reply the next barrier gets as much more time, because the link may be slow.
func (p *primary) expireAfterBarrier() {
	m, r := p.manager, &p.retention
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
		p.expireDuePartitions(m.state.FindIndexByShard(p.shardID))
	}
	if isHeld {
		r.expiryRetention = 0 // Reads wait until the expiry is applied.
	}
}

func (p *primary) expireDuePartitions(index *protocol.Index) {
	closeSeqNo, retention := p.findDueCloseSeqNo(index), index.GetRetention()
	// An entry that cannot commit now would commit after the outage, when the retention may have been raised.
	if closeSeqNo == 0 || !p.hasEnoughHealthyMembers() {
		return
	}
	r := &p.retention
	if r.expirySeqNo <= p.applied.SeqNo || retention < r.expiryRetention {
		r.expiryRetention = retention
	}
	p.logEntry(protocol.Entry{Operation: protocol.OperationExpirePartitions, TargetSeqNo: closeSeqNo})
	r.expirySeqNo = p.log.getLast().SeqNo
}

// hasOutdatedExpiry reports whether the retention was raised or removed after an uncommitted expiry was logged, or may
// have been on another member. The entry cannot be revoked, so a read would return documents that appear to be retained and then vanish.
func (p *primary) hasOutdatedExpiry() bool {
	if r := &p.retention; !p.isNoopCommitted() && r.inheritedDueSeqNo > r.logged.ExpiryHorizon &&
		r.inheritedDueSeqNo > p.findDueCloseSeqNo(p.manager.state.FindIndexByShard(p.shardID)) {
		return true
	}
	if p.retention.expirySeqNo <= p.applied.SeqNo {
		return false
	}
	retention := p.manager.state.FindIndexByShard(p.shardID).GetRetention()
	return retention == 0 || retention > p.retention.expiryRetention
}

// closeDuePartition closes the open partition once the clock has left the span that holds the last stamp.
// The spans are fixed on the clock, so a failover does not restart them.
func (p *primary) closeDuePartition(span time.Duration) {
	logged := &p.retention.logged
	isDue := logged.Open.LastWriteSeqNo != 0 // Even if all are deleted: only an expiry is certain to reach idle replicas.
	if count := len(logged.Closed); isDue && count > 0 {
		last, phase := logged.Closed[count-1], time.Duration(p.shardID*closePhaseMultiplier%uint64(span))
		spanStart := p.manager.state.RetentionClock - (p.manager.state.RetentionClock+phase)%span
		isDue = last.IsStamped && time.Duration(last.Stamp) < spanStart
	}
	if isDue {
		p.logEntry(protocol.Entry{Operation: protocol.OperationClosePartition})
	}
}

func (p *primary) hasUnstampedPartition() bool {
	closed := p.retention.logged.Closed
	return len(closed) > 0 && !closed[len(closed)-1].IsStamped
}

func (p *primary) stampClosedPartitions() {
	if !p.hasUnstampedPartition() || p.isSealed() {
		return
	}
	m, r := p.manager, &p.retention
	if closeSeqNo := r.logged.GetLastCloseSeqNo(); r.stampBarrierID == 0 && closeSeqNo <= p.applied.SeqNo {
		r.stampBarrierID, r.stampSeqNo = m.GetNextBarrierID(), closeSeqNo
	}
	switch {
	case r.stampBarrierID == 0:
	case r.stampBarrierID > m.barriers.confirmedID:
		m.RequestBarrier()
	default:
		r.stampBarrierID = 0
		p.logEntry(protocol.Entry{Operation: protocol.OperationStampPartitions, TargetSeqNo: r.stampSeqNo, Version: uint64(m.barriers.retentionClock)})
	}
}
