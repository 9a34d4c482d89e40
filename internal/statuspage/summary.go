package statuspage

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/catalog"
	"syncset/internal/httpapi/monitoring"
	"syncset/internal/httpapi/operations"
	"syncset/internal/service"
)

const (
	controlPlaneTimeout = time.Second
	// maxListLength bounds the problems, the activities and the waiting shards.
	maxListLength = 20
)

// summary is the JSON document that the page renders. It is not a stable interface.
type summary struct {
	TimeMilliseconds int64                         `json:"time_ms"`
	ClusterID        string                        `json:"cluster_id"`
	ServedBy         string                        `json:"served_by"`
	LeaderName       string                        `json:"leader"`
	Nodes            []*nodeSummary                `json:"nodes,omitempty"`
	Indices          []indexSummary                `json:"indices,omitempty"`
	Controllers      []operations.ControllerStatus `json:"controllers,omitempty"`
	Events           []*protocol.ClusterEvent      `json:"events,omitempty"`
	Problems         []operations.Problem          `json:"problems,omitempty"`
	Activities       []string                      `json:"activities,omitempty"`
	Waits            []operations.ShardWait        `json:"waits,omitempty"`
}

type nodeSummary struct {
	operations.NodeStatus
	// Report is nil if the node did not answer. It has no copies.
	Report *service.NodeReport `json:"report"`
}

type indexSummary struct {
	Name string `json:"name"`
	// ShardHealth has one letter per shard: g, y or r.
	ShardHealth string `json:"shard_health"`
}

func collectSummary(clusterCatalog *catalog.Catalog) *summary {
	startTime := time.Now()
	var response *protocol.AdminResponse // nil if the control plane does not answer
	var query sync.WaitGroup
	query.Go(func() {
		request := &protocol.AdminRequest{Operation: &protocol.AdminRequest_GetStatus{GetStatus: true}}
		response, _ = clusterCatalog.SendAdminRequest(startTime.Add(controlPlaneTimeout), request)
	})
	nodes := slices.Collect(maps.Values(clusterCatalog.GetState().Nodes))
	reports := monitoring.CollectReports(clusterCatalog, slices.DeleteFunc(nodes, func(node *protocol.Node) bool { return !node.IsAlive }))
	query.Wait()

	state, status := clusterCatalog.GetState(), operations.BuildNodeView(clusterCatalog, response.GetStatus(), reports)
	return &summary{
		TimeMilliseconds: startTime.UnixMilli(),
		ClusterID:        state.ClusterID,
		ServedBy:         state.Nodes[clusterCatalog.GetNodeID()].GetName(),
		LeaderName:       clusterCatalog.GetLeaderName(),
		Nodes:            summarizeNodes(state, status.Nodes, reports),
		Indices:          summarizeIndices(state),
		Controllers:      status.Controllers,
		Events:           status.Events,
		Problems:         status.Problems[:min(len(status.Problems), maxListLength)],
		Activities:       status.Activities[:min(len(status.Activities), maxListLength)],
		Waits:            status.Waits[:min(len(status.Waits), maxListLength)],
	}
}

func summarizeNodes(state *cluster.State, nodes []operations.NodeStatus, reports map[protocol.NodeID]*service.NodeReport) (summaries []*nodeSummary) {
	reportsByName := map[string]*service.NodeReport{}
	for id, report := range reports {
		withoutCopies := *report
		withoutCopies.Copies = nil
		reportsByName[state.Nodes[id].GetName()] = &withoutCopies
	}
	for _, node := range nodes {
		summaries = append(summaries, &nodeSummary{node, reportsByName[node.Name]})
	}
	return summaries
}

func summarizeIndices(state *cluster.State) (summaries []indexSummary) {
	for name, index := range state.Indices {
		var letters strings.Builder
		for _, shard := range catalog.IterateShards(state, index) {
			letters.WriteByte(state.GetShardHealth(shard).String()[0])
		}
		summaries = append(summaries, indexSummary{name, letters.String()})
	}
	return summaries
}
