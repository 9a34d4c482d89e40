package statuspage

import (
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/catalog"
	"syncset/internal/httpapi/operations"
	"syncset/internal/service"
)

const controlPlaneTimeout = 1500 * time.Millisecond

// summary is the JSON document that the page renders. It is not a stable interface.
type summary struct {
	*operations.Status
	TimeMilliseconds int64  `json:"time_ms"`
	ServedBy         string `json:"served_by"`
	// Nodes replaces that of Status.
	Nodes   []*nodeSummary `json:"nodes,omitempty"`
	Indices []indexSummary `json:"indices,omitempty"`
	// UnlistedWaitCount counts the waiting shards beyond the control plane's limit for Waits.
	UnlistedWaitCount int `json:"unlisted_wait_count"`
	// IsTrafficKnown is false if the reports lack a noticeable part of the clients' requests.
	IsTrafficKnown bool `json:"is_traffic_known"`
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
	// Retention is index.retention, or empty if documents never expire.
	Retention string `json:"retention,omitempty"`
	// BackupAge is that of the newest complete snapshot, such as "3 hours ago". It is "none" without one, and
	// "unknown" while its repository cannot be listed.
	BackupAge string `json:"backup_age"`
}

func collectSummary(clusterCatalog *catalog.IndexResolver) summary {
	startTime := time.Now()
	status, view, reports := operations.CollectStatus(clusterCatalog, startTime.Add(controlPlaneTimeout))
	return summary{
		Status:            status,
		TimeMilliseconds:  startTime.UnixMilli(),
		ServedBy:          clusterCatalog.GetLocalNode().GetName(),
		Nodes:             summarizeNodes(view.State, status.Nodes, reports),
		Indices:           summarizeIndices(view),
		UnlistedWaitCount: max(0, status.Shards.Unavailable+status.Shards.Degraded-len(status.Waits)),
		IsTrafficKnown:    !status.AreGatewaysUnknown && len(reports)*10 >= len(clusterCatalog.GetState().ListLiveNodeIDs())*9 && len(reports) > 0,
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

func summarizeIndices(state *cluster.Observation) (summaries []indexSummary) {
	for name, index := range state.Indices {
		var letters strings.Builder
		for _, shard := range catalog.IterateShards(state.State, index) {
			letters.WriteByte(state.GetShardHealth(shard).String()[0])
		}
		summaries = append(summaries, indexSummary{name, letters.String(), index.Settings.OtherSettings[catalog.SettingRetention], formatBackupAge(state.State, index)})
	}
	return summaries
}

func formatBackupAge(state *cluster.State, index *protocol.Index) string {
	switch milliseconds, isUnknown := state.GetBackupTime(index); {
	case isUnknown:
		return "unknown"
	case milliseconds == 0:
		return "none"
	case time.Since(time.UnixMilli(milliseconds)) < time.Minute:
		return "under a minute ago" // A count of seconds would redraw the list at each poll.
	default:
		return humanize.Time(time.UnixMilli(milliseconds))
	}
}
