package node

import (
	"testing"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/dataplane"
	"syncset/internal/core/protocol"
	"syncset/internal/metrics"
	"syncset/internal/testutil"
)

func TestLogReportsANewCopysEntriesOnlyOnceTheSavedStateListsIt(t *testing.T) {
	options := newMinimalOptions()
	options.DataDirectory, options.Recorder = t.TempDir(), metrics.NewRecorder()
	s := startUnregisteredNode(t, options).role.(*storage)
	buildState := func(version uint64, recovering ...*protocol.Copy) *cluster.State {
		shard := &protocol.Shard{Id: 1, InSync: []*protocol.Copy{{Id: 1}}, Recovering: recovering}
		return cluster.BuildState(&protocol.StateDelta{Version: version, LastShardId: 1, LastCopyId: 2, Shards: []*protocol.Shard{shard}})
	}
	s.savedStates.saved.Store(buildState(1))
	s.savedStates.mutex.Lock() // The disk is slow for the state.
	s.acceptedState.Store(buildState(2, &protocol.Copy{Id: 2, NodeId: s.directory.identity.NodeID}))
	entries := make([]protocol.Entry, 1)
	entries[0].SeqNo, entries[0].Term = 1, 1
	isReported := func() bool { return s.log.GetPendingSyncDuration() == 0 }
	syncLog := func(batch uint64) {
		s.inbox.postFunction(func(*dataplane.Plane) { s.SyncLog(batch) })
		queryPlane(s.inbox, func(*dataplane.Plane) bool { return true })
	}

	s.AppendLog(1, 1, entries, 0)
	syncLog(1)
	testutil.WaitUntil(t, "the report of a saved copy's entry", isReported)

	position := s.log.GetSyncedPosition()
	s.AppendLog(1, 2, entries, 0)
	syncLog(2)
	testutil.WaitUntil(t, "the write of the new copy's entry", func() bool { return s.log.GetSyncedPosition() > position })
	for range 20 {
		if time.Sleep(time.Millisecond); isReported() {
			t.Error("the log has reported an entry of a copy that only the log names")
			break
		}
	}
	s.savedStates.mutex.Unlock()
	testutil.WaitUntil(t, "the report of the new copy's entry", isReported)
	if _, isListed := s.listAssignedCopies()[2]; !isListed {
		t.Error("the saved state lacks copy 2")
	}
}
