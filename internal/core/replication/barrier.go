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
func (h *Host) GetNextBarrierID() uint64 {
	return max(h.barriers.sentID, h.incarnation<<barrierIncarnationShift) + 1
}

// RequestBarrier starts a barrier unless a recent one is in progress.
func (h *Host) RequestBarrier() {
	b := &h.barriers
	if b.sentID <= b.confirmedID || h.now-b.sendTime >= h.options.RetryInterval {
		b.sentID, b.sendTime = h.GetNextBarrierID(), h.now
		h.getControllerMessage().BarrierId = b.sentID
	}
}

// GetConfirmedBarrierID returns the id of the latest confirmed barrier, which also confirms all earlier ones.
func (h *Host) GetConfirmedBarrierID() uint64 {
	return h.barriers.confirmedID
}

// GetRetentionClock returns the leader's reading of the retention clock during the latest confirmed barrier.
func (h *Host) GetRetentionClock() time.Duration {
	return h.barriers.retentionClock
}

func (h *Host) handleBarrierReply(message *protocol.ControllerMessage) {
	if b, id := &h.barriers, message.BarrierId; id > b.confirmedID && id <= b.sentID {
		b.replies = append(b.replies, barrierReply{id, message.BarrierStateVersion, time.Duration(message.BarrierRetentionClockNs)})
		h.confirmBarriers()
	}
}

func (h *Host) confirmBarriers() {
	b := &h.barriers
	previousID := b.confirmedID
	b.replies = slices.DeleteFunc(b.replies, func(reply barrierReply) bool {
		if reply.stateVersion <= h.state.Version && reply.id > b.confirmedID {
			b.confirmedID, b.retentionClock = reply.id, reply.retentionClock
		}
		return reply.id <= b.confirmedID
	})
	if b.confirmedID > previousID {
		for _, c := range h.timedCopies {
			c.markDirty()
		}
	}
}
