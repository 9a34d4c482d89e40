package placement

import (
	"cmp"
	"math"

	"syncset/internal/core/protocol"
)

// Primaries are balanced by their effective count, which adds a penalty to the real one. A node that sheds primaries has a
// penalty in proportion to its ShedLevel, and a node above the primary limit a higher one than any that sheds. The effective count
// rises with the real one, so each move lowers a sum of convex costs, and balancing terminates. See journal/stable-slow-node-handling.md.
const (
	// MaxShedLevel is the NodeCondition.ShedLevel of a node that leads only the shards for which no other node has room.
	MaxShedLevel = 8
	// The primary limit is a node's share while a third of the nodes are down, for which a cluster is sized. If that many are down,
	// it is minLimitFactor times the share of a node that is up.
	designLimitFactor, minLimitFactor = 1.5, 1.15
	// While any node sheds primaries, the counts may differ by this fraction of the margin between an even share and the limit, so that
	// a change of its level does not spread to all nodes. That is a quarter of a share with all nodes up, and little beside a lost rack.
	toleratedMarginFraction = 0.5
)

// updatePrimaryLimit follows a change of the nodes.
func (p *Planner) updatePrimaryLimit() {
	nodeCount := 0
	p.hasSheddingNode = false
	for _, node := range p.nodeList {
		p.hasSheddingNode = p.hasSheddingNode || node.condition.IsUp && node.condition.ShedLevel > 0
		if !node.record.IsDraining && !node.record.IsReplaced {
			nodeCount++
		}
	}
	evenFraction := 1 / float64(max(1, p.countAcceptingNodes()))
	p.maxPrimaryFraction = max(designLimitFactor/float64(max(1, nodeCount)), minLimitFactor*evenFraction)
	p.toleratedPrimaryFraction = toleratedMarginFraction * (p.maxPrimaryFraction - evenFraction)
}

// getPrimaryLimit returns how many of shardCount primaries a node may lead in order to relieve another one.
// The additional one leaves room in an index with few shards, whose copies are on few nodes.
func (p *Planner) getPrimaryLimit(shardCount int) int32 {
	return int32(math.Ceil(p.maxPrimaryFraction*float64(shardCount))) + 1
}

func (p *Planner) getEffectiveCount(node *nodeEntry, primaryCount int32, shardCount int) int32 {
	limit := p.getPrimaryLimit(shardCount)
	if primaryCount > limit {
		return primaryCount + limit + 1
	}
	return primaryCount + limit*int32(node.condition.ShedLevel)/MaxShedLevel
}

// getEffectiveCounts returns the node's effective counts with addedCount more primaries of the index.
func (p *Planner) getEffectiveCounts(index *indexLoads, node *nodeEntry, addedCount int32) copyCounts {
	return copyCounts{
		p.getEffectiveCount(node, index.getLoad(node).primaryCount+addedCount, int(index.sum.primaryCount)),
		p.getEffectiveCount(node, node.total.primaryCount+addedCount, len(p.shards)),
	}
}

func (p *Planner) isAbovePrimaryLimit(index *indexLoads, node *nodeEntry, addedCount int32) bool {
	return index.getLoad(node).primaryCount+addedCount > p.getPrimaryLimit(int(index.sum.primaryCount))
}

// needsRelief reports whether the node of the shard's primary sheds primaries, or has too many.
func (p *Planner) needsRelief(entry *shardEntry) bool {
	return entry.primary != nil && (entry.primary.condition.ShedLevel > 0 || p.isAbovePrimaryLimit(entry.index, entry.primary, 0))
}

// improvesPrimaryBalance reports whether the shard's primary should move to target.
func (p *Planner) improvesPrimaryBalance(entry *shardEntry, target *nodeEntry) bool {
	after := p.getEffectiveCounts(entry.index, target, 1)
	if p.hasSheddingNode && entry.primary.condition.ShedLevel < MaxShedLevel && !p.isAbovePrimaryLimit(entry.index, entry.primary, 0) {
		after.inIndex += int32(p.toleratedPrimaryFraction * float64(entry.index.sum.primaryCount))
	}
	return improvesBalance(p.getEffectiveCounts(entry.index, entry.primary, 0), copyCounts{after.inIndex - 1, after.inTotal - 1})
}

// HasRoomForPrimary reports whether the node can relieve a slow one of the shard's primary. A primary that a log copy
// is to replace must move even beyond the limit, and balancing then relieves its successor.
func (p *Planner) HasRoomForPrimary(id protocol.ShardID, node protocol.NodeID) bool {
	entry, target, shard := p.shards[id], p.nodes[node], p.state.GetShard(id).ResolveHandoff()
	return p.state.IsCopySubstituted(shard, shard.GetPrimary().GetNodeId()) || !p.isAbovePrimaryLimit(entry.index, target, 1) && p.improvesPrimaryBalance(entry, target)
}

// ComparePrimaryLoads returns a negative number if another primary of this shard's index would give node a a lower
// effective count than node b in that index, or the same one and a lower one in total.
func (p *Planner) ComparePrimaryLoads(id protocol.ShardID, a, b protocol.NodeID) int {
	index := p.shards[id].index
	countsA, countsB := p.getEffectiveCounts(index, p.nodes[a], 1), p.getEffectiveCounts(index, p.nodes[b], 1)
	return cmp.Or(cmp.Compare(countsA.inIndex, countsB.inIndex), cmp.Compare(countsA.inTotal, countsB.inTotal))
}
