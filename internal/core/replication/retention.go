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
)

// retentionState lets a primary close, stamp and expire partitions. Each step is a log entry, so all copies
// agree and none reads a clock.
//
// A document's age starts at the stamp of its partition or its time mark: the leader's reading of the retention clock, from
// a barrier that began after the write had committed. The clock in this node's state would not do. It can be arbitrarily old
// behind a partition of the network, and the documents would then expire early by as much.
//
// Once a committed state makes a stamp due, every later state does too, because a longer retention first raises the
// index's expiry watermark. So a primary may act on a state of any age.
type retentionState struct {
	// logged is the copy's summary with all of its log applied, uncommitted entries included.
	logged partition.Summary
	// index is the shard's index in the latest state.
	index *protocol.Index
	// needsExpiryCheck is set from a change of the clock or of index until the due expiry, if any, is logged.
	needsExpiryCheck bool
	// hasInheritedExpiry is set if an entry of an earlier term, which may have committed, expires documents.
	hasInheritedExpiry bool
	// stampBarrierID is the barrier for the partitions through stampSeqNo, or zero.
	stampBarrierID, stampSeqNo uint64
}

func (p *primary) loadRetentionState() {
	r := &p.retention
	r.index, r.needsExpiryCheck = p.manager.state.FindIndexByShard(p.shardID), true
	r.logged = p.manager.effects.GetSummary(p.id)
	r.logged.Timeline = p.manager.effects.GetTimeline(p.id)
	for _, entry := range p.log.getEntriesAfter(p.applied.SeqNo) {
		r.logged.ApplyEntry(&entry)
		r.hasInheritedExpiry = r.hasInheritedExpiry || entry.Operation == protocol.OperationExpirePartitions
	}
}

// applyRetentionState follows each new cluster state.
func (p *primary) applyRetentionState(hasTicked bool) {
	state, r := p.manager.state, &p.retention
	previous := r.index
	if r.index = state.Indices[previous.GetName()]; r.index == nil || r.index.FirstShardId != previous.GetFirstShardId() {
		r.index = state.FindIndexByShard(p.shardID)
	}
	hasTicked = hasTicked && r.index.GetRetention() > 0
	if hasTicked || r.index != previous {
		r.needsExpiryCheck = true
		p.markDirty()
	}
	if hasTicked && !p.isSealed() {
		p.closeDuePartition(r.index.GetRetention() / partitionCount)
	}
}

// expireDueDocuments waits for enough healthy members, because a successor could serve no read until the entry commits.
func (p *primary) expireDueDocuments() {
	state, r := p.manager.state, &p.retention
	if !r.needsExpiryCheck || p.isSealed() || !p.hasEnoughHealthyMembers() {
		return
	}
	r.needsExpiryCheck = false
	maxStamp := state.GetMaxExpiredStamp(r.index)
	seqNo := max(r.logged.FindExpiredClose(maxStamp), r.logged.FindExpiredMark(cluster.GetExpiryWatermark(r.index)))
	// A partition of the usual span expires whole, which deletes its files without a merge.
	if markSeqNo := r.logged.FindExpiredMark(maxStamp); markSeqNo > seqNo && !r.logged.IsInShortPartition(markSeqNo, getMaxPartitionSpan(r.index)) {
		seqNo = markSeqNo
	}
	if seqNo != 0 {
		p.logEntry(protocol.Entry{Operation: protocol.OperationExpirePartitions, TargetSeqNo: seqNo})
	}
}

// getMaxPartitionSpan includes the wait for the tick that closes a partition.
func getMaxPartitionSpan(index *protocol.Index) time.Duration {
	return index.GetRetention()/partitionCount + index.GetRetention()/cluster.RetentionTickCount
}

// isExpiryPending reports whether writes has an ActionAwaitState, and the expiries that it waits for may not all be in the log.
// Afterwards no stamp at or below the watermark is logged, so none of them can follow.
func (p *primary) isExpiryPending(writes []protocol.Write) bool {
	return len(writes) > 0 && writes[0].Action == protocol.ActionAwaitState && (p.manager.state.Version < writes[0].Version || p.retention.needsExpiryCheck)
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
		stamp := cluster.RaiseAboveWatermark(r.index, int64(m.barriers.retentionClock))
		p.logEntry(protocol.Entry{Operation: protocol.OperationStampPartitions, TargetSeqNo: r.stampSeqNo, Version: uint64(stamp)})
	}
}
