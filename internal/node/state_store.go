package node

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"syncset/internal/core/cluster"
	"syncset/internal/core/dataplane"
	"syncset/internal/core/protocol"
	"syncset/internal/datadir"
)

const (
	// stateSaveInterval keeps the saving of a large state out of the failover that changed it.
	stateSaveInterval = time.Second
)

// stateStore keeps a recent cluster state in the data directory. See cluster.State.NeedsSaving.
type stateStore struct {
	// saved is nil until a state has been saved. It is read without the mutex, which a hung disk can hold.
	saved  atomic.Pointer[cluster.State]
	mutex  sync.Mutex
	record *datadir.Record
	// saveFloor runs concurrently with each save, so that the controllers' floor covers the saved state.
	saveFloor func()
	// hasPendingSave is set while a save of saveStateUnlessDiskFails runs.
	hasPendingSave atomic.Bool
	// requiredVersion must be saved before the log reports its next batch. See unsaved_copies.go.
	requiredVersion atomic.Uint64
	// saveRequests starts the periodic save early.
	saveRequests chan struct{}
}

func openStateStore(path string) (*stateStore, error) {
	record, encoded, err := datadir.OpenRecord(path, datadir.StateRecordName)
	store := &stateStore{record: record, saveFloor: func() {}, saveRequests: make(chan struct{}, 1)}
	if err != nil || encoded == nil {
		return store, err
	}
	snapshot := &protocol.StateDelta{}
	if err := proto.Unmarshal(encoded, snapshot); err != nil {
		return nil, err
	}
	state, _, err := cluster.ApplyDelta(nil, snapshot)
	store.saved.Store(state)
	return store, err
}

func (s *stateStore) getSavedVersion() uint64 {
	if saved := s.saved.Load(); saved != nil {
		return saved.Version
	}
	return 0
}

// saveState fsyncs the result of getState, which it calls after all earlier saves.
func (s *stateStore) saveState(getState func() *cluster.State) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	state := getState()
	if state == nil || state == s.saved.Load() {
		return nil
	}
	var floorSave sync.WaitGroup
	floorSave.Go(s.saveFloor)
	encoded, err := proto.Marshal(state.BuildSnapshot())
	if err == nil {
		err = s.record.Save(encoded)
	}
	floorSave.Wait()
	if err != nil {
		return fmt.Errorf("save the cluster state: %w", err)
	}
	s.saved.Store(state)
	return nil
}

func (s *storage) prepareForState(state *cluster.State, isFull bool) error {
	s.health.preparationStart.Store(getUptime(time.Now()))
	defer s.health.preparationStart.Store(0)
	if err := s.writeWithReserve(func() error { return s.directory.bindToCluster(state.ClusterID) }); err != nil {
		return err
	}
	s.endpoint.SetClusterID(state.ClusterID)
	s.endpoint.RequireClusterVersion(state.ClusterVersion)
	if err := s.writeWithReserve(func() error { return s.directory.raiseFormatVersion(state.RequiredVersion) }); err != nil {
		return err
	}
	if s.directory.hasLogOfFormat(versionLazyMarker) {
		s.log.EnableLazyMarker()
	}
	if err := s.recordLogRange(); err != nil {
		return err
	}
	return s.acceptState(state, isFull)
}

// recordLogRange follows raiseFormatVersion, after which no release that would leave the range outdated can open the
// directory. On a full disk it tries again with the next state.
func (s *storage) recordLogRange() error {
	if s.isLogRangeRecorded.Load() {
		return nil
	}
	err := s.log.RecordSegmentRange()
	s.isLogRangeRecorded.Store(err == nil)
	if datadir.IsDiskFull(err) {
		return nil
	}
	return err
}

// acceptState checks state against the node's data, and saves it if that cannot wait.
func (s *storage) acceptState(state *cluster.State, isFull bool) error {
	saved, previous := s.savedStates.saved.Load(), s.acceptedState.Load()
	if previous == nil {
		if err := cmp.Or(state.CheckContinuity(saved, s.directory.identity.NodeID, s.initialCopies), s.checkLostState(state, saved)); err != nil {
			return err
		}
	} else if isFull {
		if err := state.CheckContinuity(previous, s.directory.identity.NodeID, nil); err != nil {
			return err
		}
	}
	s.acceptedState.Store(state)
	if state.NeedsSaving(saved, s.directory.identity.NodeID) {
		return s.saveRequiredState()
	}
	// A recovery waits only for the nodes in a saved state.
	if state.MayUseUnsavedNode(cmp.Or(previous, saved), saved) {
		s.saveStateUnlessDiskFails()
	}
	return nil
}

// saveStateUnlessDiskFails waits neither for space nor for a hung disk. Such a node still forwards requests, and its
// copies must be able to move to a new node.
func (s *storage) saveStateUnlessDiskFails() {
	if !s.savedStates.hasPendingSave.CompareAndSwap(false, true) {
		return
	}
	ended := make(chan struct{})
	s.tasks.Go(func() {
		s.saveLatestState()
		s.savedStates.hasPendingSave.Store(false)
		close(ended)
	})
	select {
	case <-ended:
	case <-time.After(s.options.FailureTimeout):
	}
}

// saveRequiredState takes its space from the startup reserve, or waits for it. The state may delete an index from a full disk.
func (s *storage) saveRequiredState() error {
	return s.writeWithReserve(func() error { return s.savedStates.saveState(s.acceptedState.Load) })
}

// writeWithReserve repeats write while the disk is full, each time after it has freed the startup reserve.
func (s *storage) writeWithReserve(write func() error) error {
	for {
		err := write()
		if !datadir.IsDiskFull(err) || !s.tasks.sleepUnlessClosed(diskSpaceInterval) {
			return err
		}
		s.reserves.LendStartupReserve()
	}
}

func (s *storage) saveStatesPeriodically() {
	for {
		select {
		case <-time.After(stateSaveInterval/2 + rand.N(stateSaveInterval)):
		case <-s.savedStates.saveRequests:
		case <-s.tasks.ctx.Done():
			return
		}
		s.saveLatestState()
	}
}

// saveLatestState leaves an error to the next attempt, which rewrites the whole record.
func (s *storage) saveLatestState() {
	if err := s.savedStates.saveState(s.acceptedState.Load); err != nil && !datadir.IsDiskFull(err) {
		s.options.Logger.Warn("the saved cluster state is out of date", "error", err)
	}
}

// saveStateVersion waits for a state of at least version, and saves it. On a full disk it uses the startup reserve.
func (s *storage) saveStateVersion(ctx context.Context, version uint64) error {
	ctx, cancel := context.WithTimeout(ctx, stateSaveInterval)
	defer cancel()
	if !s.states.waitForState(ctx, func(state *cluster.State) bool { return state.Version >= version }) {
		return fmt.Errorf("state version %d has not arrived: %w", version, ctx.Err())
	}
	err := s.savedStates.saveState(s.acceptedState.Load)
	if datadir.IsDiskFull(err) {
		s.reserves.LendStartupReserve()
		return s.savedStates.saveState(s.acceptedState.Load)
	}
	return err
}

// stopForRecovery implements client.Options.StopServing.
func (s *storage) stopForRecovery() (*cluster.State, []*protocol.CopyReport) {
	var copies []*protocol.CopyReport
	for !queryPlane(s.inbox, func(plane *dataplane.Plane) (isDurable bool) {
		copies, isDurable = plane.Copies.StopServing(s.initialCopies)
		return isDurable
	}) {
		if !s.tasks.sleepUnlessClosed(10 * time.Millisecond) {
			return nil, nil
		}
	}
	if state := s.acceptedState.Load(); state != nil {
		return state, copies
	}
	return s.savedStates.saved.Load(), copies
}
