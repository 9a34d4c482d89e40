package node

import (
	"syncset/internal/channels"
	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

// A copy acknowledges no entry until the saved state lists it. A log copy never enters the engine's catalog, and another
// copy only after the running flush. If only the log named it, the loss of a segment would recreate it empty and undamaged.
// The save delays the log's report instead of the application of the state, so that a hung disk blocks no further state.

func (s *stateStore) hasSavedCopy(shard protocol.ShardID, copyID protocol.CopyID) bool {
	saved := s.saved.Load()
	return saved != nil && saved.GetShard(shard).FindCopy(copyID) != nil
}

// startSavingCopy lets the save of a new copy overlap the round trip that brings its first entries.
func (s *stateStore) startSavingCopy(shard protocol.ShardID, copyID protocol.CopyID) {
	if !s.hasSavedCopy(shard, copyID) {
		channels.SendSignal(s.saveRequests)
	}
}

// requireSavedCopy precedes each append of the copy's entries to the log.
func (s *storage) requireSavedCopy(shard protocol.ShardID, copyID protocol.CopyID) {
	if s.savedStates.hasSavedCopy(shard, copyID) {
		return
	}
	if accepted := s.acceptedState.Load(); accepted != nil {
		s.savedStates.requiredVersion.Store(accepted.Version)
	}
}

// saveAppendedCopies implements wal.Options.PrepareReport.
func (s *storage) saveAppendedCopies() error {
	store := s.savedStates
	getUnsavedState := func() *cluster.State {
		if store.getSavedVersion() >= store.requiredVersion.Load() {
			return nil
		}
		return s.acceptedState.Load()
	}
	if getUnsavedState() == nil {
		return nil
	}
	return s.writeWithReserve(func() error { return store.saveState(getUnsavedState) })
}
