package operations

import (
	"context"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/rest"
	"syncset/internal/service"
)

// buildRemoveNodeRequest refuses a running node with writes that no other has. A drain does not move them, and no status would
// name them after the removal.
func (h *handlers) buildRemoveNodeRequest(call *rest.Call, state *cluster.State) (*protocol.AdminRequest, error) {
	id, err := findNodeID(state, call.GetVariable("name"))
	if err != nil {
		return nil, err
	}
	node := state.Nodes[id]
	switch {
	case id == h.catalog.GetNodeID():
		return nil, rest.NewArgumentError("a node stops when it is removed, and cannot confirm that; %s", OwnRemovalAdvice)
	case node.IsAlive:
		reason := state.DescribeIrreplaceableData(id, buildDiskContents(h.waitForReport(call, id)))
		if reason != "" && !node.IsDraining {
			return nil, rest.NewArgumentError("node %s is alive; drain it before removing it; it also %s", node.Name, reason)
		} else if !node.IsDraining {
			return nil, rest.NewArgumentError("node %s is alive; drain it before removing it", node.Name)
		} else if reason != "" {
			return nil, rest.NewArgumentError("node [%s] %s, and repeat the command; or stop the node to give that up", node.Name, reason)
		}
	}
	request := &protocol.AdminRequest{Operation: &protocol.AdminRequest_RemoveNode{RemoveNode: id}}
	state.ExpectNode(request, id)
	return request, nil
}

// waitForReport gives a busy node until the request's deadline, and returns nil if it has not answered by then.
func (h *handlers) waitForReport(call *rest.Call, id protocol.NodeID) *service.NodeReport {
	ctx, cancel := context.WithDeadline(context.Background(), call.GetDeadline())
	defer cancel()
	report, _ := h.catalog.GetNodeReport(ctx, id)
	return report
}

// buildDiskContents returns nil for a missing report.
func buildDiskContents(report *service.NodeReport) *cluster.DiskContents {
	if report == nil {
		return nil
	}
	contents := &cluster.DiskContents{HasUnprovenWrites: report.Quarantine.UnprovenSuffixCount > 0}
	for _, stored := range report.Copies {
		contents.Copies = append(contents.Copies, cluster.StoredCopy{
			Shard: stored.Shard, Copy: stored.Copy, HasData: stored.LastSeqNo > 0 || stored.IsDamaged, HasDiverged: stored.HasDiverged,
		})
	}
	return contents
}
