package operations

import (
	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/catalog"
	"syncset/internal/httpapi/rest"
)

// buildRemoveNodeRequest refuses a running node with writes that their shard has lost, or may have lost. A drain does not
// move them, and no status would name them after the removal.
func (h *handlers) buildRemoveNodeRequest(call *rest.Call, state *cluster.State) (*protocol.AdminRequest, error) {
	id, err := findNodeID(state, call.GetVariable("name"))
	if err != nil {
		return nil, err
	}
	if state.IsNodeAlive(id) {
		for _, report := range catalog.QueryNodes([]protocol.NodeID{id}, h.catalog.GetNodeReport) {
			if report.Quarantine.UnprovenSuffixCount > 0 {
				return nil, rest.NewArgumentError("the quarantine of node [%s] holds unproven writes; "+
					"first follow the runbook's section \"Unproven writes\", or stop the node to give them up", state.Nodes[id].Name)
			}
			for _, stored := range report.Copies {
				if index := state.FindIndexByShard(stored.Shard); stored.HasDiverged && index != nil {
					return nil, rest.NewArgumentError("node [%s] holds acknowledged writes that shard %s/%d has lost; "+
						"first follow the runbook's section \"A copy has diverged\", or stop the node to give them up",
						state.Nodes[id].Name, index.Name, stored.Shard-index.FirstShardId)
				}
			}
		}
	}
	return &protocol.AdminRequest{Operation: &protocol.AdminRequest_RemoveNode{RemoveNode: id}}, nil
}
