package node

import (
	"syncset/internal/core/access"
	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/transport"
)

// getEnforcedGrants returns the grants of peer, or nil if it is a node or state is nil.
func getEnforcedGrants(mesh *transport.Mesh, peer protocol.NodeID, state *cluster.State) access.Grants {
	if !protocol.IsGateway(peer) || state == nil {
		return nil
	}
	return mesh.GetGrants(peer)
}

// isAllowedForAnyGateway admits the queries of the health endpoints, and the saving of a committed state.
func (q nodeQuery) isAllowedForAnyGateway() bool {
	return q == nodeQuery{AsksStateVersion: q.AsksStateVersion} || q == nodeQuery{CheckedShardIDs: q.CheckedShardIDs, CheckedNodeID: q.CheckedNodeID} ||
		q == nodeQuery{SavedStateVersion: q.SavedStateVersion}
}
