package cluster_test

import (
	"testing"

	"syncset/internal/core/cluster"
	"syncset/internal/core/cluster/clustertest"
	"syncset/internal/core/protocol"
)

func TestRepeatedAdminRequestIsNotAppliedAfterItsOutcomeIsDiscarded(t *testing.T) {
	state := clustertest.BuildCluster(1, 1)
	applyRequest := func(request *protocol.AdminRequest) protocol.AdminError {
		var results []*protocol.ChangeResult
		state, _, results = cluster.Apply(state, &protocol.Command{Changes: []*protocol.Change{clustertest.BuildAdminChange(request)}})
		return results[0].Error
	}
	request := &protocol.AdminRequest{RequestId: 1, PrecedingStateVersion: state.Version,
		Operation: &protocol.AdminRequest_PutTemplate{PutTemplate: &protocol.Template{Name: "scans"}}}
	applyRequest(request)
	const storedOutcomeCount = 1024
	for laterCount := uint64(1); laterCount <= storedOutcomeCount+1; laterCount++ {
		applyRequest(&protocol.AdminRequest{RequestId: 1 + laterCount, Operation: &protocol.AdminRequest_DeleteTemplate{DeleteTemplate: "scans"}})
		expected := protocol.AdminError_ADMIN_ERROR_NONE
		if laterCount >= storedOutcomeCount {
			expected = protocol.AdminError_ADMIN_ERROR_OUTCOME_UNKNOWN
		}
		if actual := applyRequest(request); actual != expected || len(state.Templates) > 0 {
			t.Fatalf("after %d later requests: error=%v templates=%v, expected %v and none", laterCount, actual, state.Templates, expected)
		}
	}
	request.RequestId, request.PrecedingStateVersion = 5000, state.Version
	if actual := applyRequest(request); actual != protocol.AdminError_ADMIN_ERROR_NONE || len(state.Templates) != 1 {
		t.Errorf("a new request has error=%v templates=%v, expected it to be applied", actual, state.Templates)
	}
}
