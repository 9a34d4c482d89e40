package node

import (
	"testing"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/testutil"
)

// No periodic save runs here. `syncset recover-cluster` waits only for the nodes in a saved state.
func TestStateWithANewNodeIsSavedAtOnce(t *testing.T) {
	store, err := openStateStore(t.TempDir())
	testutil.RequireNoError(t, err)
	s := &storage{directory: &dataDirectory{}, savedStates: store}
	nodes := []*protocol.Node{{Id: 1, Incarnation: 1}, {Id: 2, Incarnation: 2}}
	initial := cluster.BuildState(&protocol.StateDelta{Version: 1, Nodes: nodes[:1]})
	s.acceptedState.Store(initial)
	store.saved.Store(initial)
	for index, step := range []struct {
		nodeCount            int
		expectedSavedVersion uint64
	}{{1, 1}, {2, 3}, {2, 3}} {
		version := uint64(index + 2)
		testutil.RequireNoError(t, s.acceptState(cluster.BuildState(&protocol.StateDelta{Version: version, Nodes: nodes[:step.nodeCount]}), false))
		if savedVersion := store.getSavedVersion(); savedVersion != step.expectedSavedVersion {
			t.Errorf("version=%d: savedVersion=%d, expected %d", version, savedVersion, step.expectedSavedVersion)
		}
	}
}
