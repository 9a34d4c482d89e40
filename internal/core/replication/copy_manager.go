// Package replication is the data plane's state machine: the primary and replica roles of all
// copies on one node. docs/protocol.md specifies it.
//
// A CopyManager is driven from one goroutine. The driver calls SetTime, then any number of input methods,
// then Flush, which emits everything that the inputs made due as one batch. While HasTimers is true
// it also calls Tick every few milliseconds, and otherwise about once a second. Before Flush, it
// may use several goroutines to flush the stripes; see StripeManager.
package replication

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"syncset/internal/core/cluster"
	"syncset/internal/core/flowcontrol"
	"syncset/internal/core/protocol"
)

// CopyManager runs every copy of one node.
type CopyManager struct {
	options Options
	stripes []*StripeManager
	nodeID  protocol.NodeID
	now     time.Duration
	// driverTime, unlike now, includes the stalls of the process.
	driverTime time.Duration

	// state is nil until the node has registered.
	state       *cluster.State
	incarnation uint64
	// firstIncarnation is this process's lowest. All lower ones belong to earlier processes.
	firstIncarnation     uint64
	isBusy, isShortOfCPU bool

	copies map[protocol.CopyID]*shardCopy
	// primaryCount is at least 1, and as of the last Flush.
	primaryCount int
	// orderedCopies gives iteration a deterministic order.
	orderedCopies []*shardCopy

	// logBatch is the batch that the next SyncLog will name, and syncedBatch the latest durable one.
	logBatch, syncedBatch uint64

	// latestAttempts holds each forwarding node's newest write attempt, which fences its older ones.
	latestAttempts map[protocol.NodeID]caller
	peers          map[protocol.NodeID]*peer
	// budget counts admitted writes, and mergeBudget the documents that large updates have produced.
	budget, mergeBudget flowcontrol.Budget
	reads               readTracker
	barriers            barrierTracker
	nextPurgeScan       time.Duration
	nextHistoryScan     time.Duration
}

// RecoveredCopy is a copy's durable state at process start.
type RecoveredCopy struct {
	Shard protocol.ShardID
	Copy  protocol.CopyID
	// Applied is the engine's position, and Entries the log after it.
	Applied protocol.Position
	Entries []protocol.Entry
	// Committed is a seq_no that was known to be committed.
	Committed uint64
	IsDamaged bool
}

// NewCopyManager returns a CopyManager with the recovered copies, and applies their committed entries. It answers
// nothing until the first ApplyState. It has one stripe for each element of effects.
func NewCopyManager(nodeID protocol.NodeID, options Options, effects []Effects, recovered []RecoveredCopy) *CopyManager {
	m := &CopyManager{
		options: options, nodeID: nodeID, logBatch: 1, primaryCount: 1,
		copies:         map[protocol.CopyID]*shardCopy{},
		latestAttempts: map[protocol.NodeID]caller{},
		peers:          map[protocol.NodeID]*peer{},
		reads:          readTracker{scans: map[senderRequest]*ReadJob{}},
	}
	m.budget.TotalSize, m.mergeBudget.TotalSize = int64(options.MaxPendingSize), int64(options.MaxPendingSize)
	for _, stripeEffects := range effects {
		m.stripes = append(m.stripes, &StripeManager{CopyManager: m, effects: stripeEffects, primaries: map[protocol.ShardID]*primary{}})
	}
	for _, stored := range recovered {
		c := m.addCopy(stored.Shard, stored.Copy)
		c.resetTo(stored.Applied)
		c.log.appendEntries(stored.Entries)
		c.persisted, c.isDamaged = c.log.getLast().SeqNo, stored.IsDamaged
		c.committed = max(c.committed, min(stored.Committed, c.persisted))
		if !c.isDamaged {
			c.applyCommitted()
			c.log.trimThrough(c.applied.SeqNo)
		}
	}
	return m
}

// SetTime sets the monotonic time of the following inputs.
func (m *CopyManager) SetTime(now, driverTime time.Duration) {
	m.now, m.driverTime = now, driverTime
}

// SetBusy makes the primaries of all of this node's copies refuse new writes while isBusy is set.
func (m *CopyManager) SetBusy(isBusy bool) {
	m.isBusy = isBusy
}

// SetShortOfCPU triples the time after which a member without progress is reported. Under overload a garbage
// collection can delay a healthy replica that long, and removing it adds load. The control plane still
// detects a silent node or a stalled disk by itself.
func (m *CopyManager) SetShortOfCPU(isShortOfCPU bool) {
	m.isShortOfCPU = isShortOfCPU
}

// HandlePeerDown reports that messages to or from node may have been lost.
func (m *CopyManager) HandlePeerDown(node protocol.NodeID) {
	m.handleAllInputs()
	for c := range m.iterateTimedCopies {
		if c.primary != nil {
			c.primary.handlePeerDown(node)
		}
	}
}

// HandleControllerMessage processes seals, member checks and barrier replies.
func (m *CopyManager) HandleControllerMessage(message *protocol.ControllerMessage) {
	m.handleAllInputs()
	for _, seal := range message.Seals {
		if c := m.copies[seal.CopyId]; c != nil && m.state != nil {
			c.handleSeal(seal.ConfigVersion)
		}
	}
	if message.RequestsMemberCheck {
		for _, c := range m.orderedCopies {
			if c.primary != nil {
				c.primary.needsRound = true
				c.markDirty()
			}
		}
	}
	m.handleBarrierReply(message)
}

// HasTimers reports whether any copy waits for something.
func (m *CopyManager) HasTimers() bool {
	return slices.ContainsFunc(m.stripes, func(stripe *StripeManager) bool { return len(stripe.timedCopies) > 0 })
}

// Tick makes the next Flush fire the timers that are due.
func (m *CopyManager) Tick() {
	for _, stripe := range m.stripes {
		stripe.isTickDue = len(stripe.timedCopies) > 0
		stripe.sweepFeedEntries()
	}
	m.countWindowShares()
	m.purgeTombstones()
	m.shrinkIdleHistories()
}

// Flush emits all messages, jobs and log syncs that are due.
func (m *CopyManager) Flush() {
	first, needsSync, primaryCount := m.stripes[0], false, 0
	for _, stripe := range m.stripes {
		if stripe.NeedsFlush() {
			stripe.FlushCopies()
		}
		needsSync, primaryCount = needsSync || stripe.needsSync(), primaryCount+len(stripe.primaries)
		for _, job := range stripe.newScans {
			m.queueScan(job)
		}
		for _, node := range stripe.queuedNodes {
			m.HandlePeerQueue(node)
		}
		stripe.newScans, stripe.queuedNodes = dropAll(stripe.newScans), stripe.queuedNodes[:0]
		if stripe.needsBarrier {
			stripe.needsBarrier = false
			m.RequestBarrier()
		}
		if stripe != first && stripe.toController != nil {
			proto.Merge(first.getControllerMessage(), stripe.toController)
			stripe.toController = nil
		}
	}
	m.primaryCount = max(primaryCount, 1)
	if needsSync {
		first.effects.SyncLog(m.logBatch)
		m.logBatch++
	}
	if first.toController != nil {
		first.effects.SendToController(first.toController)
		first.toController = nil
	}
}

func dropAll[Element any](elements []Element) []Element {
	return dropFirst(elements, len(elements))
}

// dropFirst removes the first count elements, keeping the slice's storage.
func dropFirst[Element any](elements []Element, count int) []Element {
	if count == 0 {
		return elements
	}
	remainingCount := copy(elements, elements[count:])
	clear(elements[remainingCount:])
	return elements[:remainingCount]
}
