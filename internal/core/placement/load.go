package placement

import (
	"math"
	"slices"

	"syncset/internal/core/protocol"
)

// load counts a node's copies and primaries, including planned ones.
type load struct {
	copyCount, primaryCount int32
}

type nodeEntry struct {
	record    *protocol.Node
	condition NodeCondition
	// slot is the node's index in indexLoads.
	slot   int
	shards map[protocol.ShardID]bool
	total  load
	// receivedShards holds the shards that list the node among their receivers.
	receivedShards []protocol.ShardID
	// The recoveries in progress that the node receives and sends.
	incomingCount, outgoingCount int
	logCopyCount                 int
	// disk is nil until the node's first report. hasRefusedCopy is set if a copy has not fit since the latest one.
	disk           *protocol.DiskReport
	hasRefusedCopy bool
	release        spaceRelease
	// unindexedCopies lack postings. It is nil from each failure or restart of the node until its next disk report.
	unindexedCopies map[protocol.CopyID]bool
	// reservedSize is the sum of the shards' reservations on the node.
	reservedSize int64
	// unreportedSize is what the latest disk report lacks of the copies that have become members since.
	unreportedSize int64
	// usedSize sums the sizes of the copies that total counts. capacity is zero until the first disk report.
	usedSize, capacity int64
	// balancedSize and balancedCapacity are their values when a disk report last started a balancing pass.
	balancedSize, balancedCapacity int64
	// traffic sums that of the copies that total counts.
	traffic int64
	// overloadCount counts the node's latest consecutive load reports above the high limit. isAboveLowTraffic describes the last one.
	overloadCount     int
	isAboveLowTraffic bool
}

func (n *nodeEntry) acceptsCopies() bool {
	return n.condition.IsHealthy && !n.record.IsDraining
}

func (n *nodeEntry) canCatchUp() bool {
	return n.condition.IsHealthy && !n.condition.IsSlow
}

func (n *nodeEntry) isInBackoff() bool {
	return !n.condition.AcceptsPrimaries && !n.condition.IsSlow
}

func (n *nodeEntry) isReceiving() bool {
	return len(n.receivedShards) > 0
}

func (n *nodeEntry) isDraining() bool {
	return n.record.IsDraining
}

// indexLoads holds one index's load on each node. Usually only the newest index takes writes, so
// each index is balanced by itself before the totals are.
type indexLoads struct {
	bySlot []load
	sum    load

	hasSecondaryIndexes bool
}

func (l *indexLoads) getLoad(node *nodeEntry) load {
	if node.slot < len(l.bySlot) {
		return l.bySlot[node.slot]
	}
	return load{}
}

func (l *indexLoads) addLoad(node *nodeEntry, change load) {
	if missingCount := node.slot + 1 - len(l.bySlot); missingCount > 0 {
		l.bySlot = append(l.bySlot, make([]load, missingCount)...)
	}
	for _, counts := range [...]*load{&l.bySlot[node.slot], &l.sum, &node.total} {
		counts.copyCount += change.copyCount
		counts.primaryCount += change.primaryCount
	}
}

// shardEntry records what a shard contributes to its nodes' counters.
type shardEntry struct {
	id    protocol.ShardID
	index *indexLoads
	// holders has the nodes with a copy. leavingHolder is among them, and its copy is not counted.
	holders       []*nodeEntry
	leavingHolder *nodeEntry
	receivers     []*nodeEntry
	primary       *nodeEntry
	isRestoring   bool
	// size is the last reported size of the primary's copy, which stands for that of every copy.
	size int64
	// logHolders and baseHolders have the log copies and base copies, which holders omits.
	logHolders, baseHolders []*nodeEntry
	// moveSource is the node whose copy a rebalancing move replaces. A new leader does not know it,
	// and cancels the move.
	moveSource *nodeEntry
	// traffic is zero until isTrafficMeasured is set.
	traffic           shardTraffic
	isTrafficMeasured bool
	// nextSender is the node to which the primary is about to be handed off, to send a new copy.
	nextSender *nodeEntry
	// reservation is recomputed by each repair pass, so a new leader restores it.
	reservation reservation
}

// countShard replaces the shard's contribution with that of shard, which may be a planned
// configuration or nil.
func (p *Planner) countShard(id protocol.ShardID, shard *protocol.Shard) {
	entry := p.shards[id]
	entry.addContribution(-1)
	entry.discountLogCopies(id)
	defer p.countLogCopies(id, shard)
	shard = shard.OmitLogCopies()
	for _, member := range shard.GetInSync() {
		if node := p.nodes[member.NodeId]; slices.Contains(entry.receivers, node) {
			node.unreportedSize += max(0, p.getCopySize(shard)-node.disk.GetCopySizes()[member.Id])
		}
	}
	for _, node := range entry.holders {
		delete(node.shards, id)
	}
	entry.holders, entry.receivers, entry.leavingHolder = entry.holders[:0], entry.receivers[:0], entry.moveSource
	for listed := range shard.IterateCopies {
		if node := p.nodes[listed.NodeId]; !node.shards[id] {
			node.shards[id] = true
			entry.holders = append(entry.holders, node)
		}
	}
	for _, recovering := range shard.GetRecovering() {
		if node := p.nodes[recovering.NodeId]; node.canCatchUp() {
			entry.receivers = append(entry.receivers, node)
		}
	}
	entry.primary = p.nodes[shard.ResolveHandoff().GetPrimary().GetNodeId()]
	entry.isRestoring = shard.GetIsRestoring()
	entry.addContribution(1)
}

func (e *shardEntry) addContribution(sign int) {
	for _, node := range e.holders {
		if node != e.leavingHolder {
			e.index.addLoad(node, load{copyCount: int32(sign)})
			node.usedSize += int64(sign) * e.size
			node.traffic += int64(sign) * e.traffic.writeRate
		}
	}
	for _, node := range e.receivers {
		if sign > 0 {
			node.receivedShards = append(node.receivedShards, e.id)
		} else {
			node.receivedShards = slices.DeleteFunc(node.receivedShards, func(id protocol.ShardID) bool { return id == e.id })
		}
		if e.isRestoring {
			continue // The copy loads from a repository, and takes no recovery slot.
		}
		node.incomingCount += sign
		if sender := e.getSender(); sender != nil {
			sender.outgoingCount += sign
		}
	}
	if e.primary != nil {
		e.index.addLoad(e.primary, load{primaryCount: int32(sign)})
		e.primary.traffic += int64(sign) * e.traffic.getPrimaryTraffic()
	}
}

// countNewCopy counts a planned recovering copy on node.
func (p *Planner) countNewCopy(id protocol.ShardID, node *nodeEntry) {
	entry := p.shards[id]
	entry.addContribution(-1)
	node.shards[id] = true
	entry.holders, entry.receivers, entry.leavingHolder = append(entry.holders, node), append(entry.receivers, node), entry.moveSource
	entry.addContribution(1)
}

// CountNewPrimary counts a planned promotion on the node, until the shard changes or is refreshed.
func (p *Planner) CountNewPrimary(id protocol.ShardID, node protocol.NodeID) {
	entry := p.shards[id]
	entry.addContribution(-1)
	entry.primary = p.nodes[node]
	entry.addContribution(1)
}

// targetQuery describes the node that a new copy needs.
type targetQuery struct {
	index *indexLoads
	// excluded nodes already have a copy of the shard.
	excluded []*nodeEntry
	// retainedNodes hold the copies that stay, whose racks the new copy avoids.
	retainedNodes []*nodeEntry
	// avoidedRackNodes rule out their racks.
	avoidedRackNodes []*nodeEntry
	// allowsSharedRack accepts a retained node's rack if no other is possible.
	allowsSharedRack bool
	allowsSlowNode   bool
	maxIncomingCount int
	// size is the copy's bytes, or zero if it is small or unknown.
	size int64
	// maxUtilization, unless it is zero, bounds the node's utilization with the copy.
	maxUtilization float64
	// traffic is the copy's. maxTraffic, unless it is zero, bounds the node's with it.
	traffic    int64
	maxTraffic float64
	// prefersIdleNode ranks the nodes by their traffic instead of their copies.
	prefersIdleNode bool
	// avoidsFullNodes waits for a node with running recoveries rather than take a full or overloaded one, which the copy would have to leave again.
	avoidsFullNodes bool
	// avoidsBackoff prefers a node that accepts primaries, for a copy that has to become one.
	avoidsBackoff bool
	// The copy may use ownReservation, and with ignoresReservations those of other shards.
	ownReservation      reservation
	ignoresReservations bool
	// leavesHeadroom is for a shard that accepts writes without the copy.
	leavesHeadroom bool
}

// getReservedSize returns the bytes on node that the new copy must leave to other shards, and to later writes.
func (q *targetQuery) getReservedSize(node *nodeEntry) int64 {
	if q.ignoresReservations {
		return 0
	}
	size := node.reservedSize
	if node == q.ownReservation.node {
		size -= q.ownReservation.size
	}
	if q.leavesHeadroom {
		size += node.getHeadroom()
	}
	return size
}

func containsRack(nodes []*nodeEntry, rack string) bool {
	return slices.ContainsFunc(nodes, func(node *nodeEntry) bool { return node.record.Rack == rack })
}

func countDistinctRacks(nodes []*nodeEntry) (rackCount int) {
	for index, node := range nodes {
		if !containsRack(nodes[:index], node.record.Rack) {
			rackCount++
		}
	}
	return rackCount
}

// getRackConflict is zero if no retained node is in node's rack. Sharing a rack with a retained node that is up
// weighs more, since only such a retained node protects new writes.
func getRackConflict(node *nodeEntry, retainedNodes []*nodeEntry) int {
	const upNodeWeight = 4
	conflict := 0
	for _, retained := range retainedNodes {
		switch {
		case retained == node || retained.record.Rack != node.record.Rack:
		case retained.condition.IsUp:
			conflict += upNodeWeight
		default:
			conflict++
		}
	}
	return conflict
}

// findTarget returns the node with the lowest cost among those with the least rack conflict, or nil if there
// is none or all of those are at maxIncomingCount.
func (p *Planner) findTarget(query targetQuery) *nodeEntry {
	var best *nodeEntry
	var bestCost copyCost
	// A rack conflict adds at least 2 to a node's penalty, and a property that the query avoids adds 1.
	leastPenalty := 1
	if query.allowsSharedRack {
		leastPenalty = math.MaxInt
	}
	for _, node := range p.nodeList {
		// A node's weighted count is at least its count.
		if leastPenalty == 0 && best != nil && !query.prefersIdleNode && (copyCost{float64(query.index.getLoad(node).copyCount + 1), node.total.copyCount}).compareTo(bestCost) >= 0 {
			continue
		}
		utilization := node.getUtilization(query.size)
		if !node.acceptsCopies() || node.condition.IsSlow && !query.allowsSlowNode || query.maxUtilization > 0 && utilization > query.maxUtilization ||
			query.maxTraffic > 0 && float64(node.traffic+query.traffic) > query.maxTraffic || slices.Contains(query.excluded, node) ||
			containsRack(query.avoidedRackNodes, node.record.Rack) || !p.checkSpace(node, query.size, query.getReservedSize(node)) {
			continue
		}
		penalty := 2 * getRackConflict(node, query.retainedNodes)
		isOverloaded := query.traffic > 0 && float64(node.traffic+query.traffic) > p.trafficLimits.high && node.overloadCount >= primaryOverloadCount
		if query.avoidsFullNodes && (utilization > p.limits.high || isOverloaded) || query.avoidsBackoff && !node.condition.AcceptsPrimaries {
			penalty++
		}
		if penalty < leastPenalty {
			best, leastPenalty = nil, penalty
		}
		if penalty == leastPenalty && node.incomingCount < query.maxIncomingCount {
			cost := p.getCopyCost(query.index, node, query.size)
			if query.prefersIdleNode {
				cost.weightedCount = float64(node.traffic)
			}
			if best == nil || cost.compareTo(bestCost) < 0 {
				best, bestCost = node, cost
			}
		}
	}
	return best
}

// allowsSharedRack reports whether a shard with copyCount usable copies may put its next one in a
// rack that already has one.
func (p *Planner) allowsSharedRack(shard *protocol.Shard, copyCount int) bool {
	return copyCount < int(shard.MinInSyncCopies) || p.rackCount < int(shard.TargetCopyCount)
}
