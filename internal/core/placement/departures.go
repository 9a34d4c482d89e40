package placement

import (
	"slices"

	"syncset/internal/core/protocol"
)

// A move records its source in the shard's departures, which are part of the cluster state, so that no leader's balancing
// returns a copy there. Growing data or changing load alone can make every rule favor that.

// A departure ends once its node's capacity has grown by 1/capacityGrowthDivisor, or the shard's size has changed by sizeChangeFactor.
const capacityGrowthDivisor, sizeChangeFactor = 10, 2

func (p *Planner) buildDeparture(entry *shardEntry, source *nodeEntry) *protocol.Departure {
	return &protocol.Departure{
		NodeId: source.record.Id, NodeCapacity: source.capacity, CopySize: entry.size, NodeCount: uint32(len(p.nodeList)), ShardCount: uint32(len(p.shards)),
	}
}

// listMoveExclusions returns the nodes that have a copy of the shard, and those that one has left under the present conditions.
func (p *Planner) listMoveExclusions(shard *protocol.Shard) []*nodeEntry {
	entry := p.shards[shard.Id]
	excluded := slices.Clip(entry.holders)
	for _, departure := range shard.Departures {
		node := p.nodes[departure.NodeId]
		if node != nil && int(departure.NodeCount) == len(p.nodeList) && int(departure.ShardCount) == len(p.shards) &&
			node.capacity <= departure.NodeCapacity+departure.NodeCapacity/capacityGrowthDivisor &&
			entry.size <= sizeChangeFactor*departure.CopySize && departure.CopySize <= sizeChangeFactor*entry.size {
			excluded = append(excluded, node)
		}
	}
	return excluded
}
