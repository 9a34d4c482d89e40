package monitoring

import (
	"cmp"
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/rest"
	"syncset/internal/service"
)

const (
	// reportTimeout bounds the wait for a node that is unreachable but not yet marked as dead.
	reportTimeout        = time.Second
	maxConcurrentReports = 256
)

// CollectReports asks nodes for their reports concurrently, and omits those that do not answer
// within reportTimeout.
func CollectReports(backend service.Backend, nodes []*protocol.Node) map[protocol.NodeID]*service.NodeReport {
	var (
		group   errgroup.Group
		mutex   sync.Mutex
		reports = map[protocol.NodeID]*service.NodeReport{}
	)
	group.SetLimit(maxConcurrentReports)
	for _, node := range nodes {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(context.Background(), reportTimeout)
			defer cancel()
			if report, err := backend.GetNodeReport(ctx, node.GetId()); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				reports[node.GetId()] = report
			}
			return nil
		})
	}
	_ = group.Wait()
	return reports
}

// getControllers returns nil if the control plane does not answer within reportTimeout.
func (h *handlers) getControllers() []*protocol.ControllerInfo {
	response, _ := h.catalog.SendAdminRequest(time.Now().Add(reportTimeout),
		&protocol.AdminRequest{Operation: &protocol.AdminRequest_GetStatus{GetStatus: true}})
	return response.GetStatus().GetControllers()
}

func (h *handlers) handleNodeReports(call *rest.Call) error {
	response := struct {
		Nodes       map[string]*service.NodeReport `json:"nodes"`
		Controllers []*protocol.ControllerInfo     `json:"controllers"`
	}{map[string]*service.NodeReport{}, []*protocol.ControllerInfo{}}
	state := h.catalog.GetState()
	nodes := []*protocol.Node{state.Nodes[h.catalog.GetNodeID()]}
	var controllerQuery sync.WaitGroup
	if !call.GetBool("local", false) {
		nodes = getLiveNodes(state)
		controllerQuery.Go(func() { response.Controllers = append(response.Controllers, h.getControllers()...) })
	}
	for id, report := range CollectReports(h.catalog, nodes) {
		response.Nodes[state.Nodes[id].GetName()] = report
	}
	controllerQuery.Wait()
	return cmp.Or(call.GetParameterError(), call.WriteJSON(response))
}
