package cluster

import "syncset/internal/core/protocol"

// IsNodeDrained reports whether the node is draining and has no member or base copy left, so that its removal can follow at any time.
func (s *State) IsNodeDrained(id protocol.NodeID) bool {
	if !s.Nodes[id].GetIsDraining() {
		return false
	}
	for shard := range s.IterateShards {
		if findIndexByNode(shard.InSync, id) >= 0 || findIndexByNode(shard.BaseCopies, id) >= 0 {
			return false
		}
	}
	return true
}
