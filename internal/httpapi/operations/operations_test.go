package operations_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"syncset/internal/core/cluster/clustertest"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi"
	"syncset/internal/httpapi/apitest"
	"syncset/internal/httpapi/catalog"
	"syncset/internal/httpapi/operations"
	"syncset/internal/service"
)

func startServer(t *testing.T) (*apitest.Backend, *apitest.Client) {
	backend := apitest.NewBackend()
	client := apitest.StartServer(t, httpapi.Options{Backend: backend})
	client.RequireStatus(http.StatusOK, "PUT /scans", `{"settings":{"number_of_shards":2}}`)
	return backend, client
}

func requireProblem(t *testing.T, client *apitest.Client, expected string) {
	t.Helper()
	if problems := client.RequireStatus(http.StatusOK, "GET /_syncset/status", "").GetField("problems").Raw; !strings.Contains(problems, expected) {
		t.Fatalf("problems are %s, expected %q", problems, expected)
	}
}

// reportingBackend replaces the control plane's status and the nodes' reports. A nil report is a silent node.
type reportingBackend struct {
	*apitest.Backend
	controlPlane *protocol.ControlPlaneStatus
	reports      map[protocol.NodeID]*service.NodeReport
}

func (b reportingBackend) ExecuteAdmin(context.Context, *protocol.AdminRequest) (*protocol.AdminResponse, error) {
	return &protocol.AdminResponse{Status: b.controlPlane}, nil
}

func (b reportingBackend) GetNodeReport(_ context.Context, node protocol.NodeID) (*service.NodeReport, error) {
	report, isListed := b.reports[node]
	if isListed && report == nil {
		return nil, errors.New("the node is silent")
	}
	return cmp.Or(report, &service.NodeReport{}), nil
}

func (b reportingBackend) GetAppliedStateVersion(ctx context.Context, node protocol.NodeID) (uint64, error) {
	if report, err := b.GetNodeReport(ctx, node); err != nil || report.IsUnregistered {
		return 0, err
	}
	return b.GetState().Version, nil
}

// ProbeNode omits IsDiskFull for a node without an entry in b.reports, like an older release.
func (b reportingBackend) ProbeNode(ctx context.Context, node protocol.NodeID) (probe service.NodeProbe, err error) {
	if report := b.reports[node]; report != nil {
		probe.IsDiskFull = &report.IsDiskFull
	}
	probe.StateVersion, err = b.GetAppliedStateVersion(ctx, node)
	return probe, err
}

func collectStatus(backend *apitest.Backend, controlPlane *protocol.ControlPlaneStatus, reports map[protocol.NodeID]*service.NodeReport) *operations.Status {
	status, _, _ := operations.CollectStatus(catalog.New(reportingBackend{backend, controlPlane, reports}), time.Now().Add(time.Minute))
	return status
}

func TestStatusNamesProblems(t *testing.T) {
	backend, client := startServer(t)
	client.RequireStatus(http.StatusOK, "PUT /_syncset/nodes/node2/drain", "")
	requireProblem(t, client, "Node node2 is draining, and still has 2 copies.")

	for _, node := range backend.GetState().Nodes {
		backend.ApplyChange(&protocol.Change{Operation: &protocol.Change_SetLiveness{SetLiveness: &protocol.Liveness{NodeId: node.Id, Incarnation: node.Incarnation}}})
	}
	requireProblem(t, client, "2 of 2 shards have no primary")
	requireProblem(t, client, "are down: node")

	backend.SetFaults(apitest.Faults{IsControlPlaneDown: true})
	requireProblem(t, client, "no reachable leader")
	client.RequireStatus(http.StatusServiceUnavailable, "DELETE /_syncset/nodes/node2/drain?timeout=1s", "")
}

func TestPendingDeletionIsReportedAndReplacedNodeIsRemovedByID(t *testing.T) {
	backend, client := startServer(t)
	backend.SetFaults(apitest.Faults{UnfencedShard: 1})
	client.RequireStatus(http.StatusInternalServerError, "DELETE /scans?timeout=100ms", "")
	requireProblem(t, client, "The deletion of index scans waits for 1 shards")

	client.RequireStatus(http.StatusNotFound, "DELETE /_syncset/nodes/2", "")
	replacement := &protocol.Node{Id: 9, Name: "node2", RegistrationId: 9, TransportAddress: backend.GetState().Nodes[2].TransportAddress}
	backend.ApplyChange(&protocol.Change{Operation: &protocol.Change_RegisterNode{RegisterNode: replacement}})
	client.RequireStatus(http.StatusOK, "DELETE /_syncset/nodes/2", "")
	if state := backend.GetState(); state.Nodes[2] != nil || state.Nodes[9] == nil {
		t.Fatalf("nodes are %v, expected node 9 and not node 2", state.Nodes)
	}
}

func TestStatusNamesDiskProblems(t *testing.T) {
	status := operations.BuildStatus(apitest.NewBackend().GetState(), &protocol.ControlPlaneStatus{
		UnhealthyNodes: map[protocol.NodeID]*protocol.NodeHealth{1: {IsDiskFull: true}, 2: {IsDiskStalled: true}},
	})
	if problems := fmt.Sprint(status.Problems); !strings.Contains(problems, "node1 is full") || !strings.Contains(problems, "node2 is slow") {
		t.Fatalf("problems are %s", problems)
	}
}

func TestStatusNamesASlowNodeAndTheEvidence(t *testing.T) {
	backend := apitest.NewBackend()
	backend.ApplyChange(&protocol.Change{Operation: &protocol.Change_SetSlowness{SetSlowness: &protocol.SlownessChange{
		NodeId: 2, Incarnation: backend.GetState().Nodes[2].Incarnation,
		Slowness: &protocol.Slowness{PeerCount: 4, ReplicationLatencyUs: 52_000, SyncLatencyUs: 49_000, BaselineLatencyUs: 4500},
	}}})
	const expected = "Node node2 is slow: replication with 4 peers took 52.0 ms and its log syncs took 49.0 ms, against 4.5 ms"
	if problems := fmt.Sprint(operations.BuildStatus(backend.GetState(), &protocol.ControlPlaneStatus{}).Problems); !strings.Contains(problems, expected) {
		t.Fatalf("problems are %s, expected %q", problems, expected)
	}
}

func TestStatusDistinguishesRunningNodesFromStoppedOnes(t *testing.T) {
	backend := apitest.NewBackend()
	stalled := backend.GetState().Nodes[2]
	backend.ApplyChange(&protocol.Change{Operation: &protocol.Change_SetLiveness{SetLiveness: &protocol.Liveness{NodeId: 2, Incarnation: stalled.Incarnation}}})
	status := operations.BuildStatus(backend.GetState(), &protocol.ControlPlaneStatus{
		UnhealthyNodes: map[protocol.NodeID]*protocol.NodeHealth{2: {IsDiskStalled: true}},
		NodeProblems:   map[protocol.NodeID]string{1: "could not reach its peers", 2: "has a stalled disk"},
	})
	problems := fmt.Sprint(status.Problems)
	if !strings.Contains(problems, "node1 could not reach") || !strings.Contains(problems, "node2 is slow") || strings.Contains(problems, "are down") {
		t.Fatalf("problems are %s, expected an isolated node, a slow disk and no stopped node", problems)
	}
}

func TestMoveIsAProblemOnlyIfItStallsOrFails(t *testing.T) {
	backend, client := startServer(t)
	backend.ApplyChange(clustertest.BuildRegistration(9, 9, 3, 1))
	backend.ApplyChange(&protocol.Change{Operation: &protocol.Change_Place{Place: &protocol.Placement{
		ShardId: 1, ConfigVersion: backend.GetState().GetShard(1).ConfigVersion, AddedNodeIds: []protocol.NodeID{9},
	}}})
	client.RequireStatus(http.StatusOK, "PUT /_syncset/nodes/node2/drain", "")
	response := client.RequireStatus(http.StatusOK, "GET /_syncset/status", "")
	const expected = `["green",[],["1 of 2 shards are moving a copy to another node.","Node node2 is draining, and still has 2 copies."]]`
	if fields := response.GetField("[health,problems,activities]").Raw; fields != expected {
		t.Errorf("health, problems and activities are %s, expected %s", fields, expected)
	}

	stalledReports := map[protocol.NodeID]*service.NodeReport{1: {Copies: []service.CopyReport{{Shard: 1, StalledRecoveryNodes: []protocol.NodeID{9}}}}}
	if problems := fmt.Sprint(collectStatus(backend, nil, stalledReports).Problems); !strings.Contains(problems, "on node node9, such as scans/0, have made no progress") {
		t.Errorf("problems are %s, expected a stalled recovery", problems)
	}

	for failureCount, isExpected := range map[int]bool{1: false, 2: true} {
		failures := []service.SnapshotFailure{{TargetNode: 9, FailureCount: failureCount, LastError: "connection refused"}}
		status := collectStatus(backend, nil, map[protocol.NodeID]*service.NodeReport{1: {Copies: []service.CopyReport{{SnapshotFailures: failures}}}})
		if problems := fmt.Sprint(status.Problems); strings.Contains(problems, "from node node1 to node node9 has failed") != isExpected {
			t.Errorf("after %d failures the problems are %s", failureCount, problems)
		}
	}
}

func TestStatusNamesOutdatedOrMissingNodeView(t *testing.T) {
	backend := apitest.NewBackend()
	backend.SetFaults(apitest.Faults{IsControlPlaneDown: true})
	controlPlane := &protocol.ControlPlaneStatus{Controllers: []*protocol.ControllerInfo{{Name: "c1", IsLeader: true}}}
	for expected, status := range map[string]*operations.Status{
		"no session with the leader c1":   collectStatus(backend, controlPlane, nil),
		"No registered node has answered": operations.BuildStatus(nil, controlPlane),
	} {
		if problems := fmt.Sprint(status.Problems); !strings.Contains(problems, expected) {
			t.Errorf("problems are %s, expected %q", problems, expected)
		}
	}
}

func TestInvalidChangesAreRefused(t *testing.T) {
	backend, client := startServer(t)
	const promote = "POST /_syncset/shards/"
	for _, test := range []struct {
		requestLine    string
		expectedStatus int
		expectedReason string
	}{
		{"PUT /_syncset/nodes/node9/drain", http.StatusNotFound, "node [node9] does not exist"},
		{"DELETE /_syncset/nodes/node9", http.StatusNotFound, "node [node9] does not exist"},
		{"DELETE /_syncset/nodes/node1", http.StatusBadRequest, "another node"},
		{"DELETE /_syncset/nodes/node2", http.StatusBadRequest, "drain it"},
		{promote + "scans/0/promote?node=node1", http.StatusBadRequest, "needs accept_data_loss=true"},
		{promote + "other/0/promote?node=node1&accept_data_loss=true", http.StatusNotFound, "no such index"},
		{promote + "scans/2/promote?node=node1&accept_data_loss=true", http.StatusBadRequest, "from 0 to 1"},
		{promote + "scans/0/promote?accept_data_loss=true", http.StatusNotFound, "node [] does not exist"},
		{promote + "scans/0/promote?node=node1&accept_data_loss=true", http.StatusBadRequest, "has an available primary"},
	} {
		reason := client.RequireStatus(test.expectedStatus, test.requestLine, "").GetField("error.reason").Str
		if !strings.Contains(reason, test.expectedReason) {
			t.Errorf("%s: reason is %q, expected %q", test.requestLine, reason, test.expectedReason)
		}
	}
	if state := backend.GetState(); len(state.Nodes) != apitest.NodeCount {
		t.Fatalf("a refused request changed the nodes: %v", state.Nodes)
	}
}

func TestDataLossAcceptanceWaitsUntilDamageIsRecorded(t *testing.T) {
	backend, _ := startServer(t)
	state := backend.GetState()
	shard := state.GetShard(state.Indices["scans"].FirstShardId)
	primaryNode := state.FindPrimaryNode(shard)
	backend.ApplyChange(&protocol.Change{Operation: &protocol.Change_SetLiveness{SetLiveness: &protocol.Liveness{NodeId: primaryNode.Id, Incarnation: primaryNode.Incarnation}}})
	replica := shard.InSync[slices.IndexFunc(shard.InSync, func(member *protocol.Copy) bool { return member.NodeId != primaryNode.Id })]
	reports := map[protocol.NodeID]*service.NodeReport{replica.NodeId: {Copies: []service.CopyReport{{Copy: replica.Id, IsDamaged: true}}}}
	client := apitest.StartServer(t, httpapi.Options{Backend: reportingBackend{backend, nil, reports}})
	requestLine := "POST /_syncset/shards/scans/0/promote?accept_data_loss=true&allow_empty_primary=true&node=" + state.Nodes[replica.NodeId].Name
	if response := client.RequireStatus(http.StatusBadRequest, requestLine, ""); !strings.Contains(response.Body, "has not recorded") {
		t.Errorf("response is %s, expected it to name the unrecorded damage", response.Body)
	}
}

func TestDataLossAcceptancePrefersTheMostRecentCopy(t *testing.T) {
	backend, _ := startServer(t)
	state := backend.GetState()
	shard := state.GetShard(state.Indices["scans"].FirstShardId)
	primaryNode := state.FindPrimaryNode(shard)
	backend.ApplyChange(&protocol.Change{Operation: &protocol.Change_SetLiveness{SetLiveness: &protocol.Liveness{NodeId: primaryNode.Id, Incarnation: primaryNode.Incarnation}}})
	reports := map[protocol.NodeID]*service.NodeReport{}
	var names []string
	for index, member := range shard.InSync {
		if member.NodeId != primaryNode.Id {
			reports[member.NodeId] = &service.NodeReport{Copies: []service.CopyReport{{Shard: shard.Id, Copy: member.Id, LastTerm: 1, LastSeqNo: uint64(10 + index)}}}
			names = append(names, state.Nodes[member.NodeId].Name)
		}
	}
	client := apitest.StartServer(t, httpapi.Options{Backend: reportingBackend{backend, nil, reports}})
	requireProblem(t, client, "--shard 0 --node "+names[1])
	const requestLine = "POST /_syncset/shards/scans/0/promote?accept_data_loss=true&node="
	if response := client.RequireStatus(http.StatusBadRequest, requestLine+names[0], ""); !strings.Contains(response.Body, names[1]) {
		t.Errorf("response is %s, expected it to name %s", response.Body, names[1])
	}
	// The node has an older copy first, and then none.
	for range 2 {
		if response := client.RequireStatus(http.StatusBadRequest, requestLine+names[0]+"&allow_empty_primary=true", ""); !strings.Contains(response.Body, names[1]) {
			t.Errorf("response with allow_empty_primary is %s, expected it to name %s", response.Body, names[1])
		}
		reports[state.FindNodeByName(names[0]).Id].Copies = nil
	}
	client.RequireStatus(http.StatusOK, requestLine+names[1], "")
}

func TestShardStartsEmptyOnlyIfNoLiveMemberIsIntact(t *testing.T) {
	backend, _ := startServer(t)
	state := backend.GetState()
	shard := state.GetShard(state.Indices["scans"].FirstShardId)
	damaged := shard.GetPrimary()
	replicas := slices.DeleteFunc(slices.Clone(shard.InSync), func(member *protocol.Copy) bool { return member == damaged })
	stale, intact := replicas[0], replicas[1]
	backend.ApplyChange(&protocol.Change{Operation: &protocol.Change_ChangeShard{ChangeShard: &protocol.ShardChange{
		ShardId: shard.Id, ConfigVersion: shard.ConfigVersion, PrimaryTerm: shard.PrimaryTerm, Removals: []uint64{stale.Id},
	}}})
	backend.ApplyChange(&protocol.Change{Operation: &protocol.Change_ReportDamage{ReportDamage: &protocol.DamageReport{ShardId: shard.Id, CopyId: damaged.Id}}})
	reports := map[protocol.NodeID]*service.NodeReport{}
	for _, member := range shard.InSync {
		reports[member.NodeId] = &service.NodeReport{Copies: []service.CopyReport{{Shard: shard.Id, Copy: member.Id, LastTerm: 1, LastSeqNo: 10, IsDamaged: member == damaged}}}
	}
	client := apitest.StartServer(t, httpapi.Options{Backend: reportingBackend{backend, nil, reports}})
	requestLine := "POST /_syncset/shards/scans/0/promote?accept_data_loss=true&allow_empty_primary=true&node=" + state.Nodes[damaged.NodeId].Name
	if response := client.RequireStatus(http.StatusBadRequest, requestLine, ""); !strings.Contains(response.Body, state.Nodes[intact.NodeId].Name) {
		t.Errorf("response is %s, expected it to name %s", response.Body, state.Nodes[intact.NodeId].Name)
	}
	report := reports[intact.NodeId]
	reports[intact.NodeId] = nil
	if response := client.RequireStatus(http.StatusBadRequest, requestLine, ""); !strings.Contains(response.Body, "did not report") {
		t.Errorf("response is %s, expected it to name the missing report", response.Body)
	}
	reports[intact.NodeId], report.Copies[0].IsDamaged = report, true
	client.RequireStatus(http.StatusOK, requestLine, "")
}

func TestCopyOnADownNodeIsNoMove(t *testing.T) {
	backend, client := startServer(t)
	backend.ApplyChange(clustertest.BuildRegistration(9, 9, 3, 1))
	backend.ApplyChange(&protocol.Change{Operation: &protocol.Change_Place{Place: &protocol.Placement{
		ShardId: 1, ConfigVersion: backend.GetState().GetShard(1).ConfigVersion, AddedNodeIds: []protocol.NodeID{9},
	}}})
	client.RequireStatus(http.StatusOK, "PUT /_syncset/nodes/node2/drain", "")
	backend.ApplyChange(&protocol.Change{Operation: &protocol.Change_SetLiveness{SetLiveness: &protocol.Liveness{NodeId: 9, Incarnation: backend.GetState().Nodes[9].Incarnation}}})
	status := operations.BuildStatus(backend.GetState(), nil)
	if problems := fmt.Sprint(status.Problems); status.Shards.Moving != 0 || !strings.Contains(problems, "node2 is draining") {
		t.Errorf("moving=%d and problems are %s, expected 0 and a stalled drain", status.Shards.Moving, problems)
	}
}
