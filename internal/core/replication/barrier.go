package replication

import (
	"slices"
	"time"

	"syncset/internal/core/protocol"
)

// barrierIncarnationShift leaves room for one incarnation's barrier ids. Ids start with the
// incarnation, so that a reply to an earlier process confirms nothing.
const barrierIncarnationShift = 32

// barrierTracker batches the node's linearizable control-plane checks, for reads, catalog checks and stamps.
// A barrier is confirmed once the node has applied the state version in its reply: every copy that is still
// a primary then was the primary when the barrier started.
type barrierTracker struct {
	sentID, confirmedID uint64
	sendTime            time.Duration
	// retentionClock is the leader's reading in the reply to confirmedID.
	retentionClock time.Duration
	// replies wait for their state version.
	replies []barrierReply
}

type barrierReply struct {
	id, stateVersion uint64
	retentionClock   time.Duration
}

// GetNextBarrierID returns the lowest id of a barrier that has not started yet.
func (m *CopyManager) GetNextBarrierID() uint64 {
	return max(m.barriers.sentID, m.incarnation<<barrierIncarnationShift) + 1
}

// RequestBarrier starts a barrier unless a recent one is in progress.
func (m *CopyManager) RequestBarrier() {
	b := &m.barriers
	if b.sentID <= b.confirmedID || m.now-b.sendTime >= m.options.RetryInterval {
		b.sentID, b.sendTime = m.GetNextBarrierID(), m.now
		m.getControllerMessage().BarrierId = b.sentID
	}
}

// GetConfirmedBarrierID returns the id of the latest confirmed barrier, which also confirms all earlier ones.
func (m *CopyManager) GetConfirmedBarrierID() uint64 {
	return m.barriers.confirmedID
}

// GetRetentionClock returns the leader's reading of the retention clock during the latest confirmed barrier.
func (m *CopyManager) GetRetentionClock() time.Duration {
	return m.barriers.retentionClock
}

func (m *CopyManager) handleBarrierReply(message *protocol.ControllerMessage) {
	if b, id := &m.barriers, message.BarrierId; id > b.confirmedID && id <= b.sentID {
		b.replies = append(b.replies, barrierReply{id, message.BarrierStateVersion, time.Duration(message.BarrierRetentionClockNs)})
		m.confirmBarriers()
	}
}

func (m *CopyManager) confirmBarriers() {
	b := &m.barriers
	previousID := b.confirmedID
	b.replies = slices.DeleteFunc(b.replies, func(reply barrierReply) bool {
		if reply.stateVersion <= m.state.Version && reply.id > b.confirmedID {
			b.confirmedID, b.retentionClock = reply.id, reply.retentionClock
		}
		return reply.id <= b.confirmedID
	})
	if b.confirmedID > previousID {
		for c := range m.iterateTimedCopies {
			c.markDirty()
		}
		m.collectStamps()
	}
}
