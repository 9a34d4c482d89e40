package diagnostics

import (
	"net/http"
	"slices"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/rest"
	"syncset/internal/service"
)

// reportInSync answers the probe of an orchestrator, which must not stop the next node until this one has caught up.
// Readiness is not enough for that, because a node forwards requests while its own copies are behind.
func reportInSync(call *rest.Call, backend service.Backend) error {
	if err := CheckReadiness(backend); err != nil {
		return err
	}
	if isAnyShardWaitingForNode(backend.GetState(), backend.GetNodeID()) {
		return rest.NewError(http.StatusServiceUnavailable, "node_not_in_sync_exception", "a shard lacks a copy until this node has caught up")
	}
	return call.WriteJSON(map[string]bool{"in_sync": true})
}

// isAnyShardWaitingForNode ignores the target of a move, because its shard has all copies without it.
func isAnyShardWaitingForNode(state *cluster.State, node protocol.NodeID) bool {
	isLocal := func(listed *protocol.Copy) bool { return listed.NodeId == node }
	isLocalAndUnusable := func(member *protocol.Copy) bool { return isLocal(member) && !state.IsMemberWorking(member) }
	for shard := range state.IterateShards {
		isBehind := slices.ContainsFunc(shard.Recovering, isLocal) || slices.ContainsFunc(shard.InSync, isLocalAndUnusable)
		if isBehind && state.GetShardHealth(shard) != cluster.HealthGreen {
			return true
		}
	}
	return false
}
