package indices

import (
	"syncset/internal/httpapi/catalog"
	"syncset/internal/httpapi/rest"
)

// handleGetMetadata serves the part of OpenSearch's cluster state from which a client computes shard
// numbers. Like the other discovery requests, it does not depend on the control plane.
func (h *handlers) handleGetMetadata(call *rest.Call) error {
	h.catalog.GetRecentState(call)
	state, indices, err := h.catalog.ResolveIndices(call)
	if err != nil {
		return err
	}
	if err := reserveDescriptions(call, indices); err != nil {
		return err
	}
	descriptions := map[string]any{}
	for _, index := range indices {
		descriptions[index.Name] = map[string]any{
			"routing_num_shards": index.Settings.RoutingShardCount, "state": "open", "aliases": catalog.ListAliasNames(index.Aliases),
			"settings": describeSettings(call, state, index).Settings, "mappings": map[string]any{"_doc": describeMappings(call, state, index).Mappings},
		}
	}
	return call.WriteJSON(map[string]any{
		"cluster_name": "syncset", "cluster_uuid": state.ClusterID, "metadata": map[string]any{"cluster_uuid": state.ClusterID, "indices": descriptions},
	})
}
