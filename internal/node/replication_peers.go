package node

import (
	"sync"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

// replicationPeerCache holds the nodes that share a shard with this one, for one state version.
type replicationPeerCache struct {
	mutex        sync.Mutex
	stateVersion uint64
	peers        map[protocol.NodeID]bool
}

// isReplicationPeer selects the dials that must not wait behind those for forwarding, since a delay
// of the failure timeout would remove a copy.
func (n *Node) isReplicationPeer(peer protocol.NodeID) bool {
	cache := &n.replicationPeers
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if state := n.GetState(); state != nil && state.Version != cache.stateVersion {
		cache.stateVersion, cache.peers = state.Version, findReplicationPeers(state, n.GetNodeID())
	}
	return cache.peers[peer]
}

func findReplicationPeers(state *cluster.State, node protocol.NodeID) map[protocol.NodeID]bool {
	peers := map[protocol.NodeID]bool{}
	for shard := range state.IterateShards {
		for listed := range shard.IterateCopies {
			if listed.NodeId != node {
				continue
			}
			for other := range shard.IterateCopies {
				peers[other.NodeId] = true
			}
		}
	}
	delete(peers, node)
	return peers
}
