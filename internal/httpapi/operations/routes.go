// Package operations serves the operator's endpoints: the cluster's status, and changes to nodes,
// controllers and unavailable shards.
package operations

import (
	"net/http"
	"strconv"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/catalog"
	"syncset/internal/httpapi/rest"
)

// OwnRemovalAdvice ends the reason with which a node of any release refuses its own removal. remove-node recognizes it.
const OwnRemovalAdvice = "send the request to another node"

type handlers struct {
	catalog *catalog.IndexResolver
}

// NewRoutes returns the operator's endpoints.
func NewRoutes(indexCatalog *catalog.IndexResolver) []rest.Route {
	h := &handlers{catalog: indexCatalog}
	newRoute := func(name, method, path string, handle func(*rest.Call) error, parameters ...string) rest.Route {
		return rest.Route{Name: "syncset." + name, Methods: []string{method}, Paths: []string{"/_syncset/" + path},
			Role: rest.RoleAdmin, Parameters: append(parameters, "timeout"), Handle: handle}
	}
	return []rest.Route{
		newRoute("status", http.MethodGet, "status", h.handleStatus),
		newRoute("drain", http.MethodPut, "nodes/{name}/drain", h.newChangeHandler(buildDrainRequest)),
		newRoute("undrain", http.MethodDelete, "nodes/{name}/drain", h.newChangeHandler(buildDrainRequest)),
		newRoute("remove_node", http.MethodDelete, "nodes/{name}", h.newChangeHandler(h.buildRemoveNodeRequest)),
		newRoute("add_controller", http.MethodPost, "controllers", h.newChangeHandler(buildAddControllerRequest), "address"),
		newRoute("remove_controller", http.MethodDelete, "controllers/{name}", h.newChangeHandler(buildRemoveControllerRequest)),
		newRoute("finalize_upgrade", http.MethodPost, "finalize_upgrade", h.handleFinalizeUpgrade),
		newRoute("accept_data_loss", http.MethodPost, "shards/{index}/{shard}/promote", h.newChangeHandler(h.buildDataLossRequest),
			"node", "accept_data_loss", "allow_empty_primary"),
		newRoute("discard_kept_copies", http.MethodDelete, "shards/{index}/{shard}/kept_copies", h.newChangeHandler(buildDiscardRequest)),
		newRoute("discard_quarantine", http.MethodDelete, "quarantine", h.handleDiscardQuarantine, "shard_id"),
	}
}

// newChangeHandler returns a handler that builds a request from a current state, and relays it. It repeats both if the state
// no longer is as the request expects. It holds no permit for conditional changes, because buildRequest can wait for a silent node.
func (h *handlers) newChangeHandler(buildRequest func(*rest.Call, *cluster.State) (*protocol.AdminRequest, error)) func(*rest.Call) error {
	return func(call *rest.Call) error {
		if _, err := h.catalog.RefreshState(call.GetDeadline()); err != nil {
			return err
		}
		if err := h.catalog.RepeatAfterConflicts(call, func(state *cluster.State) (*protocol.AdminRequest, error) { return buildRequest(call, state) }); err != nil {
			return err
		}
		return call.WriteAcknowledged()
	}
}

// findNodeID also accepts the hexadecimal id of a replaced node, whose name belongs to its replacement.
func findNodeID(state *cluster.State, name string) (protocol.NodeID, error) {
	node := state.FindNodeByName(name)
	if id, _ := strconv.ParseUint(name, 16, 64); node == nil && state.Nodes[id].GetIsReplaced() {
		return id, nil
	}
	if node == nil {
		return 0, rest.NewError(http.StatusNotFound, "resource_not_found_exception", "node [%s] does not exist", name)
	}
	return node.Id, nil
}

func buildDrainRequest(call *rest.Call, state *cluster.State) (*protocol.AdminRequest, error) {
	id, err := findNodeID(state, call.GetVariable("name"))
	return &protocol.AdminRequest{Operation: &protocol.AdminRequest_DrainNode{DrainNode: &protocol.NodeDrain{NodeId: id, IsDraining: call.HTTP.IsPut()}}}, err
}

func buildAddControllerRequest(call *rest.Call, _ *cluster.State) (*protocol.AdminRequest, error) {
	added := &protocol.ControllerInfo{Address: call.GetParameter("address")}
	return &protocol.AdminRequest{Operation: &protocol.AdminRequest_AddController{AddController: added}}, nil
}

func buildRemoveControllerRequest(call *rest.Call, _ *cluster.State) (*protocol.AdminRequest, error) {
	return &protocol.AdminRequest{Operation: &protocol.AdminRequest_RemoveController{RemoveController: call.GetVariable("name")}}, nil
}
