package statuspage

import (
	"strings"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/catalog"
	"syncset/internal/httpapi/operations"
	"syncset/internal/service"
)

const (
	controlPlaneTimeout = 1500 * time.Millisecond
	// maxListLength bounds the problems, the activities and the waiting shards.
	maxListLength = 20
)

// summary is the JSON document that the page renders. It is not a stable interface.
type summary struct {
	TimeMilliseconds int64                               `json:"time_ms"`
	ClusterID        string                              `json:"cluster_id"`
	ServedBy         string                              `json:"served_by"`
	Health           string                              `json:"health"`
	Headline         string                              `json:"headline"`
	Nodes            []*nodeSummary                      `json:"nodes,omitempty"`
	Gateways         []operations.GatewayStatus          `json:"gateways,omitempty"`
	Indices          []indexSummary                      `json:"indices,omitempty"`
	Controllers      []operations.ControllerStatus       `json:"controllers,omitempty"`
	Events           []*protocol.ClusterEvent            `json:"events,omitempty"`
	Problems         truncatedList[operations.Problem]   `json:"problems"`
	Activities       truncatedList[string]               `json:"activities"`
	Waits            truncatedList[operations.ShardWait] `json:"waits"`
	// IsAdministrator means that the viewer may run the commands in the remedies.
	IsAdministrator bool `json:"is_administrator"`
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

func collectSummary(clusterCatalog *catalog.Catalog) summary {
	startTime := time.Now()
	status, view, reports := operations.CollectStatus(clusterCatalog, startTime.Add(controlPlaneTimeout))
	return summary{
		TimeMilliseconds: startTime.UnixMilli(),
		ClusterID:        view.ClusterID,
		ServedBy:         clusterCatalog.GetLocalNode().GetName(),
		Health:           status.Health,
		Headline:         status.Headline,
		Nodes:            summarizeNodes(view.State, status.Nodes, reports),
		Gateways:         status.Gateways,
		Indices:          summarizeIndices(view),
		Controllers:      status.Controllers,
		Events:           status.Events,
		Problems:         truncateList(status.Problems, len(status.Problems)),
		Activities:       truncateList(status.Activities, len(status.Activities)),
		// The control plane itself truncates the waits, so the count comes from the shards.
		Waits: truncateList(status.Waits, max(len(status.Waits), status.Shards.Unavailable+status.Shards.Degraded)),
	}
}

type truncatedList[Item any] struct {
	Items        []Item `json:"items,omitempty"`
	OmittedCount int    `json:"omitted_count"`
}

func truncateList[Item any](items []Item, totalCount int) truncatedList[Item] {
	items = items[:min(len(items), maxListLength)]
	return truncatedList[Item]{items, totalCount - len(items)}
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

func summarizeIndices(state *cluster.Observation) (summaries []indexSummary) {
	for name, index := range state.Indices {
		var letters strings.Builder
		for _, shard := range catalog.IterateShards(state.State, index) {
			letters.WriteByte(state.GetShardHealth(shard).String()[0])
		}
		summaries = append(summaries, indexSummary{name, letters.String()})
	}
	return summaries
}
