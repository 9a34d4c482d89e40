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
	// A partition outlives its retention by 1/driftDivisor of it, which covers a leader's clock that runs fast.
	driftDivisor = 256
	// closePhaseMultiplier spreads consecutive shard ids over a partition's span, and with them the rewrites.
	closePhaseMultiplier = 0x9E3779B97F4A7C15
)

// retentionState lets a primary close, stamp and expire partitions. Each step is a log entry, so all copies
// agree and none reads a clock.
//
// A partition's age starts at its stamp: the leader's reading of the retention clock, from a barrier that
// began after the close had committed. The clock in this node's state would not do. It can be arbitrarily old
// behind a partition of the network, and the documents would then expire early by as much.
type retentionState struct {
	// isEnabled is set while the index has a retention.
	isEnabled bool
	// logged is the copy's summary with all of its log applied, uncommitted entries included.
	logged partition.Summary
	// hasInheritedExpiry is set if an entry of an earlier term, which may have committed, expires documents.
	hasInheritedExpiry bool
	// stampBarrierID is the barrier for the partitions through stampSeqNo, or zero.
	stampBarrierID, stampSeqNo uint64
}

func (p *primary) loadRetentionState() {
	r := &p.retention
	r.logged = p.manager.effects.GetSummary(p.id)
	for _, entry := range p.log.getEntriesAfter(p.applied.SeqNo) {
		r.logged.ApplyEntry(&entry)
		r.hasInheritedExpiry = r.hasInheritedExpiry || entry.Operation == protocol.OperationExpirePartitions
	}
}

// applyRetentions closes and expires partitions if the clock hasTicked. It takes the clock and the settings from one state,
// so a node with an old state expires only what was due then.
func (m *CopyManager) applyRetentions(hasTicked bool) {
	for p, index := range m.iteratePrimaries(func(index *protocol.Index) bool { return index.GetRetention() > 0 }) {
		p.retention.isEnabled = index != nil
		if p.retention.isEnabled && hasTicked && !p.isSealed() {
			p.expireDuePartitions(index)
			p.closeDuePartition(index.GetRetention() / partitionCount)
		}
	}
}

func (p *primary) expireDuePartitions(index *protocol.Index) {
	var closeSeqNo uint64
	retention := index.GetRetention()
	for _, closed := range p.retention.logged.Closed {
		if !closed.IsStamped || p.manager.state.RetentionClock-cluster.GetAgeStart(index, closed.Stamp) < retention+retention/driftDivisor {
			break
		}
		closeSeqNo = closed.CloseSeqNo
	}
	if closeSeqNo != 0 {
		p.logEntry(protocol.Entry{Operation: protocol.OperationExpirePartitions, TargetSeqNo: closeSeqNo})
	}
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
