package node

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/diskspace"
	"syncset/internal/testutil"
)

// buildStateWithNodes returns a state with the nodes 1 to nodeCount.
func buildStateWithNodes(version, nodeCount, lastShardID, lastCopyID uint64) *cluster.State {
	delta := &protocol.StateDelta{Version: version, LastShardId: lastShardID, LastCopyId: lastCopyID}
	for id := range nodeCount {
		delta.Nodes = append(delta.Nodes, &protocol.Node{Id: id + 1, Incarnation: id + 1})
	}
	return cluster.BuildState(delta)
}

// newStorageWithSavedState runs no periodic save.
func newStorageWithSavedState(t *testing.T, failureTimeout time.Duration) *storage {
	store, err := openStateStore(t.TempDir())
	testutil.RequireNoError(t, err)
	s := &storage{environment: newEnvironment(t.Context(), &Options{FailureTimeout: failureTimeout}), directory: &dataDirectory{}, savedStates: store}
	t.Cleanup(s.tasks.Wait)
	initial := buildStateWithNodes(1, 1, 0, 0)
	s.acceptedState.Store(initial)
	store.saved.Store(initial)
	return s
}

// `syncset recover-cluster` waits only for the nodes in a saved state.
func TestNewNodeIsSavedBeforeItCanGetACopy(t *testing.T) {
	s := newStorageWithSavedState(t, time.Hour)
	for index, step := range []struct{ nodeCount, lastShardID, lastCopyID, expectedSavedVersion uint64 }{
		{1, 1, 1, 1}, {2, 1, 1, 1}, {3, 1, 1, 1}, {3, 2, 1, 5}, {3, 2, 2, 5}, {4, 2, 2, 5}, {4, 2, 3, 8}, {5, 2, 4, 9},
	} {
		version := uint64(index + 2)
		testutil.RequireNoError(t, s.acceptState(buildStateWithNodes(version, step.nodeCount, step.lastShardID, step.lastCopyID), false))
		if savedVersion := s.savedStates.getSavedVersion(); savedVersion != step.expectedSavedVersion {
			t.Errorf("version=%d: savedVersion=%d, expected %d", version, savedVersion, step.expectedSavedVersion)
		}
	}
}

func TestHungDiskDelaysTheStatesWithNewNodesOnlyOnce(t *testing.T) {
	s := newStorageWithSavedState(t, 100*time.Millisecond)
	s.savedStates.mutex.Lock() // A periodic save hangs.
	defer s.savedStates.mutex.Unlock()
	result := make(chan error, 1)
	go func() {
		var err error
		for version := uint64(2); version < 1000 && err == nil; version++ {
			err = s.acceptState(buildStateWithNodes(version, version, 0, version), false)
		}
		result <- err
	}()
	select {
	case err := <-result:
		testutil.RequireNoError(t, err)
	case <-time.After(30 * time.Second):
		t.Fatal("acceptState waits for the hung disk")
	}
}

func TestFormatVersionIsRaisedWithTheStartupReserve(t *testing.T) {
	options := newMinimalOptions()
	options.DataDirectory = t.TempDir()
	s := startUnregisteredNode(t, options).role.(*storage)
	directory := s.directory
	requireNoError(t, directory.bindToCluster("cluster"))
	s.reserves.AdjustSizes(s.measureDiskUsage(), diskspace.Demand{})
	// Each write of the identity fails with ENOSPC, until the reserve's file has been truncated.
	temporaryPath, reservePath := filepath.Join(directory.path, identityFileName+".tmp"), filepath.Join(directory.path, diskspace.StartupReserveName)
	requireNoError(t, os.Symlink("/dev/full", temporaryPath))
	requireNoError(t, os.Truncate(reservePath, diskspace.StartupReserveSize)) // A preallocation leaves the file's size at zero.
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
