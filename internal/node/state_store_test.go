package node

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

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

func TestFormatVersionIsRaisedWithTheStartupReserve(t *testing.T) {
	options := newMinimalOptions()
	options.DataDirectory = t.TempDir()
	s := startUnregisteredNode(t, options).role.(*storage)
	directory := s.directory
	requireNoError(t, directory.bindToCluster("cluster"))
	s.restoreReserve()
	// Each write of the identity fails with ENOSPC, until the reserve's file has been truncated.
	temporaryPath, reservePath := filepath.Join(directory.path, identityFileName+".tmp"), filepath.Join(directory.path, startupReserveName)
	requireNoError(t, os.Symlink("/dev/full", temporaryPath))
	requireNoError(t, os.Truncate(reservePath, startupReserveSize)) // A preallocation leaves the file's size at zero.
	go func() {
		for ; t.Context().Err() == nil; time.Sleep(time.Millisecond) {
			if info, err := os.Stat(reservePath); err == nil && info.Size() == 0 {
				_ = os.Remove(temporaryPath)
				return
			}
		}
	}()
	state := cluster.BuildState(&protocol.StateDelta{ClusterId: "cluster", Version: 1, ClusterVersion: cluster.LatestVersion, RequiredVersion: cluster.LatestVersion})
	requireNoError(t, s.prepareForState(state, true))
	encoded, err := os.ReadFile(filepath.Join(directory.path, identityFileName))
	requireNoError(t, err)
	var saved identity
	if err := json.Unmarshal(encoded, &saved); err != nil || saved.FormatVersion != cluster.LatestVersion {
		t.Errorf("saved=%+v and err=%v, expected format version %d", saved, err, cluster.LatestVersion)
	}
}
