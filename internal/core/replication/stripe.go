package replication

import (
	"math/bits"
	"time"

	"syncset/internal/core/protocol"
)

// StripeManager runs one stripe: the copies of a share of the shards. The stripes of a node may run FlushCopies
// concurrently, while nothing else calls the CopyManager.
//
// That code therefore modifies only its own copies, these fields and the CopyManager's budgets. It may read the
// CopyManager's other fields. Whatever modifies them, or reads a copy of another stripe, goes through runExclusively.
type StripeManager struct {
	*CopyManager
	index   int
	effects Effects
	stripeInputs
	primaries map[protocol.ShardID]*primary

	// dirtyCopies need a flush, and timedCopies a tick. An idle copy is in neither.
	dirtyCopies    []*shardCopy
	timedCopies    []*shardCopy
	unsyncedWrites []unsyncedWrite
	feedSweep      feedSweep
	// referringCopies keep messages that refer to their frames. detachTime is that of the last pass over them.
	referringCopies []*shardCopy
	detachTime      time.Duration

	// isDue is set while CopyManager.dueStripes lists the stripe.
	isDue bool
	// isFlushing is set during FlushCopies, when other stripes may be running.
	isFlushing bool
	// CopyManager.Flush takes these.
	exclusiveSteps []func()
	toController   *protocol.NodeMessage
	needsBarrier   bool

	// Outgoing messages are built in place, because arguments of Effects methods escape to the heap.
	outgoingAppend       protocol.Append
	outgoingAppendReply  protocol.AppendReply
	outgoingAttemptReply protocol.AttemptReply
}

// unsyncedWrite records that a copy's log is durable through seqNo once batch is synced.
type unsyncedWrite struct {
	batch uint64
	copy  *shardCopy
	seqNo uint64
	// startTime is when the entries were logged.
	startTime time.Duration
}

// GetStripe returns the stripe that uses stripeEffects[index] of NewCopyManager.
func (m *CopyManager) GetStripe(index int) *StripeManager {
	return m.stripes[index]
}

// findStripe hashes shard, because a node's shard ids can share a remainder.
func (m *CopyManager) findStripe(shard protocol.ShardID) *StripeManager {
	const goldenRatio = 0x9e3779b97f4a7c15
	index, _ := bits.Mul64(shard*goldenRatio, uint64(len(m.stripes)))
	return m.stripes[index]
}

// findPrimary returns nil unless the shard's primary is on this node.
func (m *CopyManager) findPrimary(shard protocol.ShardID) *primary {
	return m.findStripe(shard).primaries[shard]
}

// ListDueStripes returns the indexes of the stripes that have got something to do since the last Flush. Only they may call FlushCopies.
func (m *CopyManager) ListDueStripes() []int {
	return m.dueStripes
}

// MarkDue precedes any work for FlushCopies or CopyManager.Flush. It modifies nothing during FlushCopies, because that stripe is due already.
func (m *StripeManager) MarkDue() {
	if !m.isDue {
		m.isDue, m.dueStripes = true, append(m.dueStripes, m.index)
	}
}

func (m *StripeManager) needsFlush() bool {
	return m.hasInputs || m.isTickDue || len(m.dirtyCopies) > 0
}

// FlushCopies handles the queued inputs, and emits the messages and jobs that are due. CopyManager.Flush must follow.
func (m *StripeManager) FlushCopies() {
	m.isFlushing = true
	m.handleInputs()
	if m.isTickDue {
		m.isTickDue = false
		m.tickCopies()
	}
	for _, c := range m.dirtyCopies {
		c.flushOutputs()
		c.isDirty = false
		if !c.isTimed && c.needsTimer() {
			c.isTimed = true
			m.timedCopies = append(m.timedCopies, c)
		}
	}
	if m.isDetachDue() {
		m.detachWaitingMessages()
	}
	m.dirtyCopies, m.isFlushing = dropAll(m.dirtyCopies), false
}

// runExclusively runs step while no stripe is being flushed: at once, or else in CopyManager.Flush.
func (m *StripeManager) runExclusively(step func()) {
	if m.isFlushing {
		m.exclusiveSteps = append(m.exclusiveSteps, step)
	} else {
		step()
	}
}

// RequestBarrier makes the next CopyManager.Flush request a barrier.
func (m *StripeManager) RequestBarrier() {
	m.MarkDue()
	m.needsBarrier = true
}

// getControllerMessage returns the stripe's part of the message that the next Flush sends to the control plane.
func (m *StripeManager) getControllerMessage() *protocol.NodeMessage {
	if m.MarkDue(); m.toController == nil {
		m.toController = &protocol.NodeMessage{}
	}
	return m.toController
}

func (m *StripeManager) markSyncedWrites() {
	count := 0
	for ; count < len(m.unsyncedWrites) && m.unsyncedWrites[count].batch <= m.syncedBatch; count++ {
		write := m.unsyncedWrites[count]
		write.copy.markDirty()
		write.copy.persisted = max(write.copy.persisted, write.seqNo)
		m.effects.ObserveLatency(m.nodeID, m.now-write.startTime)
	}
	m.unsyncedWrites = dropFirst(m.unsyncedWrites, count)
}

// needsSync reports whether the stripe has logged anything since the last SyncLog.
func (m *StripeManager) needsSync() bool {
	count := len(m.unsyncedWrites)
	return count > 0 && m.unsyncedWrites[count-1].batch == m.logBatch
}

func (m *StripeManager) tickCopies() {
	remaining := m.timedCopies[:0]
	for _, c := range m.timedCopies {
		if c.isTimed = c.needsTimer(); c.isTimed {
			remaining = append(remaining, c)
			c.fireTimers()
		}
	}
	clear(m.timedCopies[len(remaining):])
	m.timedCopies = remaining
}

// iterateTimedCopies visits the copies that wait for something.
func (m *CopyManager) iterateTimedCopies(yield func(*shardCopy) bool) {
	for _, stripe := range m.stripes {
		for _, c := range stripe.timedCopies {
			if !yield(c) {
				return
			}
		}
	}
}
