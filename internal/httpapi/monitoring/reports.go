package monitoring

import (
	"cmp"
	"sync"
	"time"

	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/catalog"
	"syncset/internal/httpapi/rest"
	"syncset/internal/service"
)

// getControllers returns nil if the control plane does not answer within catalog.NodeQueryTimeout.
func (h *handlers) getControllers() []*protocol.ControllerInfo {
	response, _ := h.catalog.SendAdminRequest(time.Now().Add(catalog.NodeQueryTimeout),
		&protocol.AdminRequest{Operation: &protocol.AdminRequest_GetStatus{GetStatus: true}})
	return response.GetStatus().GetControllers()
}

func (h *handlers) handleNodeReports(call *rest.Call) error {
	response := struct {
		Nodes       map[string]*service.NodeReport `json:"nodes"`
		Controllers []*protocol.ControllerInfo     `json:"controllers"`
	}{map[string]*service.NodeReport{}, []*protocol.ControllerInfo{}}
	nodes := []*protocol.Node{h.catalog.GetLocalNode()}
	var controllerQuery sync.WaitGroup
	if !call.GetBool("local", false) {
		if !protocol.IsGateway(h.catalog.GetNodeID()) {
			nodes = nil
		}
		nodes = append(nodes, getLiveNodes(h.catalog.GetState())...)
		controllerQuery.Go(func() { response.Controllers = append(response.Controllers, h.getControllers()...) })
	}
	var ids []protocol.NodeID
	for _, node := range nodes {
		ids = append(ids, node.GetId())
	}
	reports := catalog.QueryNodes(ids, h.catalog.GetNodeReport)
	for _, node := range nodes {
		if report := reports[node.GetId()]; report != nil {
			response.Nodes[node.GetName()] = report
		}
	}
	controllerQuery.Wait()
	return cmp.Or(call.GetParameterError(), call.WriteJSON(response))
}
