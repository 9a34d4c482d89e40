package operations

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/monitoring"
	"syncset/internal/httpapi/rest"
	"syncset/internal/service"
)

// Status is the response of GET /_syncset/status.
type Status struct {
	ClusterID    string `json:"cluster_id"`
	StateVersion uint64 `json:"state_version"`
	// Health is green, yellow or red, and covers only the shards. It is empty if no node was asked.
	Health string `json:"health"`
	// Leader is empty without a control-plane leader. Nodes and Shards can then be out of date, and
	// Waits and Events are empty.
	Leader      string                   `json:"leader"`
	Problems    []Problem                `json:"problems"`
	Controllers []ControllerStatus       `json:"controllers"`
	Nodes       []NodeStatus             `json:"nodes"`
	Shards      ShardCounts              `json:"shards"`
	Waits       []ShardWait              `json:"waits"`
	Events      []*protocol.ClusterEvent `json:"events"`
	// Activities describe work in progress that needs no action.
	Activities []string `json:"activities"`
}

// ControllerStatus describes one controller. Name is empty if no reachable controller knows it.
type ControllerStatus struct {
	Name     string `json:"name"`
	Address  string `json:"address"`
	IsVoter  bool   `json:"is_voter"`
	IsLeader bool   `json:"is_leader"`
	Problem  string `json:"problem"`
}

// NodeStatus describes one node.
type NodeStatus struct {
	Name          string `json:"name"`
	Rack          string `json:"rack"`
	URL           string `json:"url"`
	IsAlive       bool   `json:"is_alive"`
	IsDraining    bool   `json:"is_draining"`
	IsDiskFull    bool   `json:"is_disk_full"`
	IsDiskStalled bool   `json:"is_disk_stalled"`
	// Problem says why a node that sends heartbeats is not healthy, or is empty.
	Problem string `json:"problem"`
	// CopyCount counts the copies in an in-sync set, PrimaryCount included.
	CopyCount       int `json:"copy_count"`
	PrimaryCount    int `json:"primary_count"`
	RecoveringCount int `json:"recovering_count"`
}

// CountCopiesToDrain includes the recovering copies of a live node, which can still become in-sync copies.
func (n NodeStatus) CountCopiesToDrain() int {
	if n.IsAlive {
		return n.CopyCount + n.RecoveringCount
	}
	return n.CopyCount
}

// ShardCounts counts shards. ReadOnly is a subset of Degraded.
type ShardCounts struct {
	Total int `json:"total"`
	// Unavailable shards have no primary.
	Unavailable int `json:"unavailable"`
	// Degraded shards have a primary, and fewer started copies than their index asks for.
	Degraded int `json:"degraded"`
	// ReadOnly shards have fewer started copies than min_in_sync_copies.
	ReadOnly int `json:"read_only"`
	// Moving shards have all of their copies, and a further one that will replace one of them.
	Moving int `json:"moving"`
}

// ShardWait says what a shard waits for.
type ShardWait struct {
	Index  string `json:"index"`
	Shard  uint64 `json:"shard"`
	Health string `json:"health"`
	Reason string `json:"reason"`
}

func (h *handlers) handleStatus(call *rest.Call) error {
	response, err := h.catalog.SendAdminRequest(call.GetDeadline(), &protocol.AdminRequest{Operation: &protocol.AdminRequest_GetStatus{GetStatus: true}})
	if err != nil {
		response = &protocol.AdminResponse{} // The node's own state is still worth reporting.
	}
	reports := monitoring.CollectReports(h.catalog, listRecoverySources(h.catalog.GetState()))
	return call.WriteJSON(BuildNodeView(h.catalog, response.Status, reports))
}

// listRecoverySources returns the nodes whose primaries are bringing a copy on a live node up to date.
func listRecoverySources(state *cluster.State) []*protocol.Node {
	sources := map[*protocol.Node]bool{}
	for shard := range state.IterateShards {
		for _, recovering := range shard.Recovering {
			if state.IsNodeAlive(recovering.NodeId) && state.IsPrimaryAvailable(shard) {
				sources[state.FindPrimaryNode(shard)] = true
			}
		}
	}
	return slices.Collect(maps.Keys(sources))
}

// BuildNodeView is BuildStatus for the state of backend, with the problems that only nodes know of.
func BuildNodeView(backend service.Backend, controlPlane *protocol.ControlPlaneStatus, reports map[protocol.NodeID]*service.NodeReport) *Status {
	state := backend.GetState()
	status := BuildStatus(state, controlPlane)
	status.Problems = append(status.Problems, findSnapshotProblems(state, reports)...)
	status.Problems = append(status.Problems, findStalledRecoveries(state, reports)...)
	status.Problems = append(status.Problems, status.findSessionProblems(backend.GetLeaderName())...)
	return status
}

// BuildStatus combines a node's state with the control plane's report. Either may be nil.
func BuildStatus(state *cluster.State, controlPlane *protocol.ControlPlaneStatus) *Status {
	state = cmp.Or(state, &cluster.State{})
	status := &Status{
		ClusterID: state.ClusterID, StateVersion: state.Version,
		Controllers: []ControllerStatus{}, Nodes: []NodeStatus{}, Waits: []ShardWait{},
		Events: append([]*protocol.ClusterEvent{}, controlPlane.GetEvents()...),
	}
	for _, info := range controlPlane.GetControllers() {
		status.Controllers = append(status.Controllers, ControllerStatus{info.Name, info.Address, info.IsVoter, info.IsLeader, info.Problem})
		if info.IsLeader {
			status.Leader = info.Name
		}
	}
	status.fillNodesAndShards(state, controlPlane)
	for _, wait := range controlPlane.GetWaits() {
		if index := state.FindIndexByShard(wait.ShardId); index != nil {
			health := state.GetShardHealth(state.GetShard(wait.ShardId))
			status.Waits = append(status.Waits, ShardWait{index.Name, wait.ShardId - index.FirstShardId, health.String(), wait.Reason})
		}
	}
	status.Activities = status.listActivities()
	status.Problems = slices.Concat(status.findShardProblems(), findDeletionProblems(state), status.findControllerProblems(), status.findNodeProblems())
	if status.Problems == nil {
		status.Problems = []Problem{}
	}
	return status
}

func (s *Status) fillNodesAndShards(state *cluster.State, controlPlane *protocol.ControlPlaneStatus) {
	nodes, unhealthyNodes := map[protocol.NodeID]*NodeStatus{}, controlPlane.GetUnhealthyNodes()
	for id, node := range state.Nodes {
		nodes[id] = &NodeStatus{
			Name: node.Name, Rack: node.Rack, URL: node.HttpUrl, IsAlive: node.IsAlive, IsDraining: node.IsDraining,
			IsDiskFull: unhealthyNodes[id].GetIsDiskFull(), IsDiskStalled: unhealthyNodes[id].GetIsDiskStalled(),
			Problem: controlPlane.GetNodeProblems()[id],
		}
	}
	worst := cluster.HealthGreen
	for shard := range state.IterateShards {
		health := state.GetShardHealth(shard)
		worst = max(worst, health)
		s.Shards.Total++
		switch health {
		case cluster.HealthGreen:
			if len(shard.Recovering) > 0 {
				s.Shards.Moving++
			}
		case cluster.HealthRed:
			s.Shards.Unavailable++
		case cluster.HealthYellow:
			s.Shards.Degraded++
			if state.CountStartedCopies(shard) < int(shard.MinInSyncCopies) {
				s.Shards.ReadOnly++
			}
		}
		for _, member := range shard.InSync {
			nodes[member.NodeId].CopyCount++
			if member.Id == shard.PrimaryCopyId {
				nodes[member.NodeId].PrimaryCount++
			}
		}
		for _, recovering := range shard.Recovering {
			nodes[recovering.NodeId].RecoveringCount++
		}
	}
	if state.ClusterID != "" {
		s.Health = worst.String()
	}
	for id, node := range nodes {
		if !state.Nodes[id].IsReplaced {
			s.Nodes = append(s.Nodes, *node)
		}
	}
	slices.SortFunc(s.Nodes, func(a, b NodeStatus) int {
		return cmp.Or(strings.Compare(a.Rack, b.Rack), strings.Compare(a.Name, b.Name))
	})
}
