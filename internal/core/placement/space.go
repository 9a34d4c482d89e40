package placement

import (
	"slices"

	"syncset/internal/core/protocol"
)

// growthMarginDivisor adds a quarter to a new copy's size, for the writes that arrive while it is built.
const growthMarginDivisor = 4

// AddGrowthMargin returns the free space that a new copy of size bytes needs.
func AddGrowthMargin(size int64) int64 {
	return size + size/growthMarginDivisor
}

// headroomDivisor keeps a tenth of a node's capacity free for the writes that follow a repair.
const headroomDivisor = 10

// getHeadroom returns the available bytes that the repair of a shard that accepts writes must leave. Running merges return theirs.
func (n *nodeEntry) getHeadroom() int64 {
	return max(0, n.capacity/headroomDivisor-n.disk.GetTransientSize())
}

// GetMaxRepairSize returns the bytes, with the growth margin, that the repair of a shard that accepts writes may take on the report's node.
func GetMaxRepairSize(report *protocol.DiskReport) int64 {
	node := nodeEntry{disk: report, capacity: computeCapacity(report)}
	return report.GetAvailableSize() - node.getHeadroom()
}

// SetDiskReport updates the free space, the copy sizes and the load of a node that exists in the state.
func (p *Planner) SetDiskReport(id protocol.NodeID, report *protocol.DiskReport) {
	node := p.nodes[id]
	if node.disk == nil {
		p.addShardLoads(node, report.GetPreviousLoad())
	}
	if node.hasRefusedCopy || node.disk == nil {
		p.requestPasses()
	}
	p.needsRepairPass = p.needsRepairPass || node.isReceiving()
	node.disk, node.hasRefusedCopy, node.unreportedSize = report, false, 0
	for id := range node.shards {
		if entry, shard := p.shards[id], p.state.GetShard(id); shard.GetPrimary().GetNodeId() == node.record.Id {
			entry.addContribution(-1)
			entry.size = report.GetCopySizes()[shard.PrimaryCopyId]
			entry.addContribution(1)
		}
	}
	if report.GetLoad() != nil {
		p.addLoadReport(node, report.Load)
	}
	node.capacity = computeCapacity(report)
	p.updateSpaceRelease(node)
	if change := max(node.usedSize-node.balancedSize, node.balancedSize-node.usedSize, node.capacity-node.balancedCapacity,
		node.balancedCapacity-node.capacity); float64(change) >= balancingStep*float64(node.capacity) {
		node.balancedSize, node.balancedCapacity, p.needsBalancePass = node.usedSize, node.capacity, true
	}
}

// SetExpectsDiskReports says whether a node's first disk report may still be on its way.
func (p *Planner) SetExpectsDiskReports(expectsReports bool) {
	if !expectsReports && p.awaitsDiskReports() {
		p.requestPasses()
	}
	p.expectsDiskReports = expectsReports
}

// awaitsDiskReports reports whether a working node has sent this leader no disk report yet. Its primaries' copies then
// seem to need no space, and their shards have no reservations.
func (p *Planner) awaitsDiskReports() bool {
	return p.expectsDiskReports && slices.ContainsFunc(p.nodeList, func(node *nodeEntry) bool {
		return node.disk == nil && (node.condition.IsHealthy || node.condition.IsDiskFull)
	})
}

// getCopySize returns the size of the shard's primary copy, or zero if it is small or unknown.
func (p *Planner) getCopySize(shard *protocol.Shard) int64 {
	if node := p.nodes[shard.GetPrimary().GetNodeId()]; node != nil {
		return node.disk.GetCopySizes()[shard.PrimaryCopyId]
	}
	return 0
}

// checkSpace reports whether a new copy of size bytes fits on the node, beside reservedSize and the copies that it is receiving.
func (p *Planner) checkSpace(node *nodeEntry, size, reservedSize int64) bool {
	if size == 0 {
		return true
	}
	neededSize := AddGrowthMargin(size) + reservedSize + node.unreportedSize
	for _, id := range node.receivedShards {
		neededSize += p.getMissingSize(p.state.GetShard(id), node)
	}
	hasSpace := neededSize <= node.disk.GetAvailableSize()
	node.hasRefusedCopy = node.hasRefusedCopy || !hasSpace
	return hasSpace
}

// getMissingSize returns the bytes that node has yet to receive for the shard, whose copy there may be only planned.
func (p *Planner) getMissingSize(shard *protocol.Shard, node *nodeEntry) int64 {
	if shard == nil || !slices.Contains(p.shards[shard.Id].receivers, node) {
		return 0
	}
	missingSize := p.getCopySize(shard)
	for _, recovering := range shard.Recovering {
		if recovering.NodeId == node.record.Id {
			missingSize -= node.disk.GetCopySizes()[recovering.Id]
		}
	}
	return max(0, missingSize)
}

// exceedsSpace reports whether a recovering copy should go elsewhere, because most of it is missing and does not
// fit. The replacement of a member on the same node stays, since its primary would ask for it again.
func (p *Planner) exceedsSpace(shard *protocol.Shard, recovering *protocol.Copy) bool {
	node := p.nodes[recovering.NodeId]
	missingSize := p.getMissingSize(shard, node)
	return node.disk != nil && missingSize > max(p.getCopySize(shard)/2, node.disk.AvailableSize) &&
		!slices.ContainsFunc(shard.InSync, func(member *protocol.Copy) bool { return member.NodeId == recovering.NodeId })
}
