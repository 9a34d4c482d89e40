package placement

import (
	"cmp"

	"syncset/internal/core/protocol"
)

// A node's utilization is the fraction of its capacity that its copies take, planned ones included. Up to
// utilizationLimits.low, only the numbers of copies and their traffic matter. See journal/placement-by-free-space.md.
const (
	// The low limit is lowLimitMargin above the cluster's utilization, between minLowLimit and maxLowLimit.
	lowLimitMargin, minLowLimit, maxLowLimit = 0.05, 0.25, 0.8
	// The high limit is highLimitMargin above the low one, and at least minHighLimit.
	highLimitMargin, minHighLimit = 0.1, 0.75
	// Above criticalUtilization, a copy may return to a node that it has left, if no other has space.
	criticalUtilization = maxLowLimit + highLimitMargin
	// minUtilizationGain is how far the target of a move for space must stay below its source.
	minUtilizationGain = 0.05
	// A balancing pass starts when a node's used size or capacity has changed by this fraction of the capacity.
	balancingStep = 0.01
	// minWeight keeps the cost of a full node finite.
	minWeight = 0.01
)

// utilizationLimits depend on the total size of the copies, but not on their placement, so no move changes them.
// The gap between the two keeps balancing from refilling a node that it has relieved.
type utilizationLimits struct {
	// Above low, a node costs more, and a move for load may only bring it to the utilization of the move's source,
	// and no closer to high than highLimitMargin.
	low float64
	// Above high, a node's copies move to nodes with more space.
	high float64
}

func (p *Planner) updateUtilizationLimits() {
	var usedSize, capacity int64
	for _, node := range p.nodeList {
		if node.acceptsCopies() {
			usedSize, capacity = usedSize+node.usedSize, capacity+node.capacity
		}
	}
	p.limits.low = min(max(float64(usedSize)/float64(max(1, capacity))+lowLimitMargin, minLowLimit), maxLowLimit)
	p.limits.high = max(p.limits.low+highLimitMargin, minHighLimit)
}

// computeCapacity returns the bytes that a node's copies can take in all, which is at least 1. It includes the space
// of running merges, or each large merge would move copies away, and its end would move them back.
func computeCapacity(report *protocol.DiskReport) int64 {
	capacity := report.GetAvailableSize() + report.GetTransientSize()
	for _, size := range report.GetCopySizes() {
		capacity += size
	}
	return max(1, capacity)
}

// getUtilization returns the node's utilization with addedSize more bytes, or zero before its first disk report.
func (n *nodeEntry) getUtilization(addedSize int64) float64 {
	if n.capacity == 0 {
		return 0
	}
	return float64(n.usedSize+addedSize) / float64(n.capacity)
}

// getWeight is 1 up to the low limit, and then falls with the node's free space.
func (p *Planner) getWeight(node *nodeEntry, addedSize int64) float64 {
	return min(max((1-node.getUtilization(addedSize))/(1-p.limits.low), minWeight), 1)
}

// copyCost ranks the nodes for a new copy in initial placement, repair and balancing, and the copies to give up.
type copyCost struct {
	// weightedCount is the node's number of copies of the index, the new one included, divided by its weight.
	weightedCount float64
	totalCount    int32
}

func (p *Planner) getCopyCost(index *indexLoads, node *nodeEntry, addedSize int64) copyCost {
	return copyCost{float64(index.getLoad(node).copyCount+1) / p.getWeight(node, addedSize), node.total.copyCount}
}

func (c copyCost) compareTo(other copyCost) int {
	return cmp.Or(cmp.Compare(c.weightedCount, other.weightedCount), cmp.Compare(c.totalCount, other.totalCount))
}

func (p *Planner) compareCopyCosts(index *indexLoads, a, b *nodeEntry) int {
	return p.getCopyCost(index, a, 0).compareTo(p.getCopyCost(index, b, 0))
}
