package replication

import (
	"slices"
	"time"

	"syncset/internal/core/protocol"
)

// An idle history shrinks to HistoryLength, which releases the memory of a burst of writes. But a shard is also idle while
// it waits for a failover, and its last writes may then be unanswered. So a history shrinks only after its shard has been able to
// answer them, or once their senders have stopped retrying.

const (
	// historyScanAgeCount, times HistoryAge, is the interval between two scans of the histories.
	historyScanAgeCount = 15
	// minSettledScanCount is 2, because a leader that was elected just before one scan may not have noticed a failure yet.
	minSettledScanCount = 2
	// maxIdleAgeCount, times the default HistoryAge, is the longest timeout of a request.
	maxIdleAgeCount = 300
)

// historyScan is a node's schedule for shrinking idle histories.
type historyScan struct {
	nextTime time.Duration
	// barrierID is the barrier that the previous scan has requested, or zero.
	barrierID uint64
}

// historyIdleness is what the previous scan has found of one copy.
type historyIdleness struct {
	configVersion, appliedSeqNo uint64
	// settledScanCount counts the consecutive scans at which the shard was unchanged and could acknowledge writes.
	settledScanCount int
}

func (m *CopyManager) shrinkIdleHistories() {
	scan := &m.historyScan
	if m.now < scan.nextTime {
		return
	}
	hasLeader := scan.barrierID != 0 && m.GetConfirmedBarrierID() >= scan.barrierID
	*scan = historyScan{nextTime: m.now + historyScanAgeCount*m.options.HistoryAge}
	for _, c := range m.orderedCopies {
		r := &c.history
		previous := r.idleness
		r.idleness = historyIdleness{configVersion: c.config.GetConfigVersion(), appliedSeqNo: c.applied.SeqNo}
		if hasLeader && r.idleness.configVersion == previous.configVersion && r.idleness.appliedSeqNo == previous.appliedSeqNo && c.canShardAcknowledge() {
			r.idleness.settledScanCount = previous.settledScanCount + 1
		}
		if r.idleness.settledScanCount >= minSettledScanCount || m.now-max(r.recordTime, r.currentStart) >= maxIdleAgeCount*m.options.HistoryAge {
			r.shrink(m.options.HistoryLength)
		} else if max(r.previous.writeCount+r.current.writeCount, r.silent.writeCount) > m.options.HistoryLength && scan.barrierID == 0 && m.state != nil {
			scan.barrierID = m.GetNextBarrierID()
			m.RequestBarrier()
		}
	}
}

func (r *requestHistory) shrink(writeCount int) {
	r.retainLast(writeCount)
	r.retainLastSilent(writeCount)
}

// canShardAcknowledge reports whether the node's state lists a primary whose members have all started.
func (c *shardCopy) canShardAcknowledge() bool {
	state := c.manager.state
	return c.config != nil && state.IsPrimaryAvailable(c.config) &&
		!slices.ContainsFunc(c.config.InSync, func(member *protocol.Copy) bool { return !state.IsCopyStarted(member) })
}
