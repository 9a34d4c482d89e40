package operations_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"syncset/internal/core/cluster"
	"syncset/internal/core/cluster/clustertest"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi"
	"syncset/internal/httpapi/apitest"
	"syncset/internal/httpapi/operations"
	"syncset/internal/service"
)

// silentBackend gets no report from any node.
type silentBackend struct{ *apitest.Backend }

func (silentBackend) GetNodeReport(context.Context, protocol.NodeID) (*service.NodeReport, error) {
	return nil, errors.New("connection failed")
}

func setLiveness(backend *apitest.Backend, isAlive bool, ids ...protocol.NodeID) {
	for _, id := range ids {
		liveness := &protocol.Liveness{NodeId: id, Incarnation: backend.GetState().Nodes[id].Incarnation, IsAlive: isAlive}
		backend.ApplyChange(&protocol.Change{Operation: &protocol.Change_SetLiveness{SetLiveness: liveness}})
	}
}

func requireRemedy(t *testing.T, status *operations.Status, expected string) {
	t.Helper()
	if problems := fmt.Sprint(status.Problems); !strings.Contains(problems, expected) {
		t.Errorf("problems=%s, expected %q", problems, expected)
	}
}

func TestRunningNodeWithoutAReportIsNotRemoved(t *testing.T) {
	backend := apitest.NewBackend()
	backend.ApplyChange(clustertest.BuildDrain(2, true))
	response := apitest.StartServer(t, httpapi.Options{Backend: silentBackend{backend}}).RequireStatus(http.StatusBadRequest, "DELETE /_syncset/nodes/node2", "")
	if !strings.Contains(response.Body, "has not reported") {
		t.Errorf("the response is %s, expected the missing report as its reason", response.Body)
	}
}

func TestDataLossIsNotAcceptedForANodeThatReturnsDuringTheRequest(t *testing.T) {
	backend, _ := startServer(t)
	setLiveness(backend, false, 1, 2, 3)
	racing := &apitest.RacingBackend{Backend: backend, ApplyConcurrentChange: func() {
		backend.ApplyChange(clustertest.BuildRegistration(2, 2, 3, 99))
	}}
	apitest.StartServer(t, httpapi.Options{Backend: racing}).
		RequireStatus(http.StatusBadRequest, "POST /_syncset/shards/scans/0/promote?node=node2&accept_data_loss=true", "")
}

func TestDrainWaitsForABaseCopy(t *testing.T) {
	state := cluster.BuildState(&protocol.StateDelta{
		ClusterId: "cluster", Version: 1, LastShardId: 1,
		Nodes:   []*protocol.Node{{Id: 1, Name: "n1", IsAlive: true}, {Id: 2, Name: "n2", IsAlive: true, IsDraining: true}},
		Indices: []*protocol.Index{{Name: "scans", FirstShardId: 1, Settings: &protocol.IndexSettings{ShardCount: 1}}},
		Shards:  []*protocol.Shard{{Id: 1, PrimaryCopyId: 1, InSync: []*protocol.Copy{{Id: 1, NodeId: 1}}, BaseCopies: []*protocol.Copy{{Id: 2, NodeId: 2}}}},
	})
	if count := operations.BuildStatus(state, nil).Nodes[1].CountCopiesToDrain(); count != 1 {
		t.Errorf("count=%d, expected the base copy", count)
	}
}

func TestStatusDoesNotAdviseWipingTheLastCopy(t *testing.T) {
	backend, _ := startServer(t)
	controlPlane := &protocol.ControlPlaneStatus{UnhealthyNodes: map[protocol.NodeID]*protocol.NodeHealth{1: {IsDiskStalled: true}}}
	requireRemedy(t, collectStatus(backend, controlPlane, nil), "restart the node with an empty data directory")
	setLiveness(backend, false, 2, 3)
	requireRemedy(t, collectStatus(backend, controlPlane, nil), "keep its data: the node holds a copy that shard scans/0 cannot spare")
}

func TestStatusNamesAnUnlistedCopyOfAnUnavailableShard(t *testing.T) {
	backend, _ := startServer(t)
	backend.ApplyChange(clustertest.BuildRegistration(4, 4, 3, 1))
	setLiveness(backend, false, 1, 2, 3)
	reports := map[protocol.NodeID]*service.NodeReport{4: {Copies: []service.CopyReport{{Shard: 1, Copy: 1, LastTerm: 1, LastSeqNo: 5000}}}}
	requireRemedy(t, collectStatus(backend, &protocol.ControlPlaneStatus{}, reports), "`syncset salvage --shard-id 1` on node4")
}
