package cluster

import (
	"syncset/internal/core/protocol"
)

// ListIndicesToFence returns the indices with unfenced aliases whose fence node must complete. Any node may do that safely.
func (s *State) ListIndicesToFence(node protocol.NodeID) []*protocol.Index {
	return s.selectIndices(func(index *protocol.Index) bool {
		return len(index.UnfencedAliases) > 0 && index.Deletion == nil && s.findFencingNode(index) == node
	})
}

// findFencingNode prefers the primary of the first serving shard, without which the fence cannot complete anyway.
func (s *State) findFencingNode(index *protocol.Index) (node protocol.NodeID) {
	if shardIDs := s.ListServingShards(index); len(shardIDs) > 0 {
		return s.GetShard(shardIDs[0]).GetPrimary().GetNodeId()
	}
	for id, candidate := range s.Nodes {
		if candidate.IsAlive {
			node = max(node, id)
		}
	}
	return node
}
