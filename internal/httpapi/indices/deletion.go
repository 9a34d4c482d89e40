package indices

import (
	"strings"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/catalog"
	"syncset/internal/httpapi/rest"
)

// handleDelete succeeds only once no shard of the indices can serve any more.
func (h *handlers) handleDelete(call *rest.Call) error {
	expression := call.GetVariable("index")
	if call.HasTrailingSlash() {
		return rest.NewArgumentError("the path of an index deletion must not end with a slash, because clients normalize /%s/_doc/.. to that; "+
			"to delete the document with the id [..], use _bulk", expression)
	}
	state, err := h.catalog.RefreshState(call.GetDeadline())
	if err != nil {
		return err
	}
	indices, err := catalog.ExpandConcreteIndices(call, state, expression)
	if err != nil {
		return err
	}
	if err := catalog.RequireNames(state, expression, "index"); err != nil {
		return err
	}
	var names []string
	var requests []*protocol.AdminRequest
	for _, index := range indices {
		// The control plane checks this too, but for one index at a time.
		if err := state.CheckDeletion(index); err != nil {
			return rest.NewArgumentError("%v", err)
		}
		names = append(names, index.Name)
		requests = append(requests, &protocol.AdminRequest{Operation: &protocol.AdminRequest_DeleteIndex{DeleteIndex: index.Uuid}})
	}
	call.DescribeChange("index", strings.Join(names, ","))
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
	// The deletion of an index with aliases raises the catalog version, like any other change of them.
	current := h.catalog.GetState()
	if current.HasVersion(cluster.VersionDeletionChangesAliases) && current.GetIndexListVersion() != state.GetIndexListVersion() && !h.catalog.WaitForWitnesses(call.GetDeadline()) {
		return rest.NewUnknownOutcomeError("the deletion of %s has committed, but half of the nodes of a witness group have not applied it", names)
	}
	return call.WriteAcknowledged()
}
