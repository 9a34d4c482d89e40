package indices

import (
	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/rest"
)

// handleDelete succeeds only once no shard of the indices can serve any more.
func (h *handlers) handleDelete(call *rest.Call) error {
	indices, err := h.expandCurrentIndices(call)
	if err != nil {
		return err
	}
	var requests []*protocol.AdminRequest
	for _, index := range indices {
		requests = append(requests, &protocol.AdminRequest{Operation: &protocol.AdminRequest_DeleteIndex{DeleteIndex: index.Uuid}})
	}
	if err := h.commitChanges(call, requests); err != nil {
		return err
	}
	for _, index := range indices {
		isRemoved := func(state *cluster.State) bool { return state.Indices[index.Name].GetUuid() != index.Uuid }
		if _, isComplete := h.catalog.WaitForState(call.GetDeadline(), isRemoved); !isComplete {
			return rest.NewUnknownOutcomeError("the deletion of index [%s] has started, and completes once a member of each shard confirms it; "+
				"`syncset status` names the nodes that it waits for", index.Name)
		}
	}
	return call.WriteAcknowledged()
}
