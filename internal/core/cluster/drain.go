package cluster

import "syncset/internal/core/protocol"

// IsNodeDrained reports whether the node is draining and has no member left, so that its removal can follow at any time.
func (s *State) IsNodeDrained(id protocol.NodeID) bool {
	if !s.Nodes[id].GetIsDraining() {
		return false
	}
	for shard := range s.IterateShards {
		for _, member := range shard.InSync {
			if member.NodeId == id {
				return false
			}
		}
	}
	return true
}
