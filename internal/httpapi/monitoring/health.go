package monitoring

import (
	"cmp"
	"encoding/json"
	"net/http"
	"regexp"
	"strconv"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/catalog"
	"syncset/internal/httpapi/rest"
)

// observationInterval is how often a waiting request looks for changes that the state does not record.
const observationInterval = 250 * time.Millisecond

type clusterHealth struct {
	ClusterName       string `json:"cluster_name"`
	Status            string `json:"status"`
	HasTimedOut       bool   `json:"timed_out"`
	NodeCount         int    `json:"number_of_nodes"`
	DataNodeCount     int    `json:"number_of_data_nodes"`
	HasMaster         bool   `json:"discovered_master"`
	HasClusterManager bool   `json:"discovered_cluster_manager"`
	copyCounts
	// syncset has no equivalent of these four, which typed clients require.
	DelayedUnassignedCount int `json:"delayed_unassigned_shards"`
	PendingTaskCount       int `json:"number_of_pending_tasks"`
	InFlightFetchCount     int `json:"number_of_in_flight_fetch"`
	MaxTaskWaitMillis      int `json:"task_max_waiting_in_queue_millis"`

	ActivePercentage json.Number            `json:"active_shards_percent_as_number"`
	Indices          map[string]indexHealth `json:"indices,omitzero"`
}

type indexHealth struct {
	Status       string `json:"status"`
	ShardCount   uint32 `json:"number_of_shards"`
	ReplicaCount uint32 `json:"number_of_replicas"`
	copyCounts
	Shards map[uint32]shardHealth `json:"shards,omitzero"`
}

type shardHealth struct {
	Status          string `json:"status"`
	IsPrimaryActive bool   `json:"primary_active"`
	copyCounts
}

func describeIndexHealth(state *cluster.Observation, index *protocol.Index, includesShards bool) indexHealth {
	counts := countCopies(state, index)
	description := indexHealth{Status: counts.health.String(), ShardCount: index.Settings.ShardCount, ReplicaCount: index.Settings.ReplicaCount, copyCounts: counts}
	if includesShards {
		description.Shards = map[uint32]shardHealth{}
		for number, shard := range catalog.IterateShards(state.State, index) {
			var counts copyCounts
			counts.addShard(state, shard)
			description.Shards[number] = shardHealth{counts.health.String(), counts.health != cluster.HealthRed, counts}
		}
	}
	return description
}

// handleHealth also works when the control plane is unreachable, and says so in discovered_cluster_manager.
func (h *handlers) handleHealth(call *rest.Call) error {
	level := call.GetChoice("level", "cluster", "indices", "shards")
	isConditionMet, err := parseWaitConditions(call)
	if err != nil {
		return err
	}
	var (
		view        *cluster.Observation
		counts      copyCounts
		indices     []*protocol.Index
		nodeCount   int
		isSatisfied bool
	)
	for {
		changed := h.catalog.GetStateChanged()
		view = h.catalog.ObserveCluster(call.GetBool("local", false))
		indices, err = catalog.ExpandIndices(call, view.State)
		if err != nil && rest.ToError(err).Status != http.StatusNotFound {
			return err
		}
		counts, nodeCount = summarizeHealth(call, view, indices), len(getLiveNodes(view.State))
		if err != nil {
			counts.health = cluster.HealthRed // As OpenSearch does, wait for the index to be created.
		}
		remainingTime := time.Until(call.GetDeadline())
		if isSatisfied = err == nil && isConditionMet(&counts, nodeCount); isSatisfied || remainingTime <= 0 {
			break
		}
		select {
		case <-changed:
		case <-time.After(min(remainingTime, observationInterval)):
		}
	}
	response := clusterHealth{
		ClusterName: clusterName, Status: counts.health.String(), HasTimedOut: !isSatisfied, NodeCount: nodeCount, DataNodeCount: nodeCount,
		HasMaster: view.HasLeader, HasClusterManager: view.HasLeader, copyCounts: counts, ActivePercentage: json.Number(counts.formatActivePercentage()),
	}
	if level == "indices" || level == "shards" {
		response.Indices = map[string]indexHealth{}
		for _, index := range indices {
			response.Indices[index.Name] = describeIndexHealth(view, index, level == "shards")
		}
	}
	if !isSatisfied {
		call.Status = http.StatusRequestTimeout
	}
	return call.WriteJSON(response)
}

func parseWaitConditions(call *rest.Call) (func(counts *copyCounts, nodeCount int) bool, error) {
	worstHealth := map[string]cluster.Health{
		"green": cluster.HealthGreen, "yellow": cluster.HealthYellow, "red": cluster.HealthRed, "": cluster.HealthRed,
	}[call.GetChoice("wait_for_status", "green", "yellow", "red")]
	activeCount := call.GetActiveCopyCount(0)
	forbidsRelocating, forbidsInitializing := call.GetBool("wait_for_no_relocating_shards", false), call.GetBool("wait_for_no_initializing_shards", false)
	isNodeCountMet, err := parseNodeCondition(cmp.Or(call.GetParameter("wait_for_nodes"), ">=0"))
	return func(counts *copyCounts, nodeCount int) bool {
		return counts.health <= worstHealth && isNodeCountMet(nodeCount) &&
			counts.ActiveCount >= activeCount && (activeCount != rest.AllCopies || counts.ActiveCount == counts.getExpectedCount()) &&
			(!forbidsRelocating || counts.RelocatingCount == 0) && (!forbidsInitializing || counts.InitializingCount == 0)
	}, cmp.Or(err, call.GetParameterError())
}

var nodeConditionPattern = regexp.MustCompile(`^(?:([<>]=?)?(\d{1,9})|([gl][et])\((\d{1,9})\))$`)

func parseNodeCondition(condition string) (func(nodeCount int) bool, error) {
	groups := nodeConditionPattern.FindStringSubmatch(condition)
	if groups == nil {
		return nil, rest.NewArgumentError("parameter [wait_for_nodes] is [%s], expected a form such as 3, >=3 or ge(3)", condition)
	}
	bound, err := strconv.Atoi(groups[2] + groups[4])
	return func(nodeCount int) bool {
		switch groups[1] + groups[3] {
		case ">=", "ge":
			return nodeCount >= bound
		case ">", "gt":
			return nodeCount > bound
		case "<=", "le":
			return nodeCount <= bound
		case "<", "lt":
			return nodeCount < bound
		default:
			return nodeCount == bound
		}
	}, err
}
