package node

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"google.golang.org/protobuf/proto"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/datadir"
	"syncset/internal/timeutil"
)

const (
	stateRecordName = "cluster-state"
	// stateSaveInterval keeps the saving of a large state out of the failover that changed it.
	stateSaveInterval = time.Second
)

// stateStore keeps a recent cluster state in the data directory. See cluster.State.NeedsSaving.
type stateStore struct {
	// saved is nil until a state has been saved. It is read without the mutex, which a hung disk can hold.
	saved  atomic.Pointer[cluster.State]
	mutex  sync.Mutex
	record *datadir.Record
}

func openStateStore(path string) (*stateStore, error) {
	record, encoded, err := datadir.OpenRecord(path, stateRecordName)
	store := &stateStore{record: record}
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

// saveState fsyncs the result of getState, which it calls after all earlier saves.
func (s *stateStore) saveState(getState func() *cluster.State) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	state := getState()
	if state == nil || state == s.saved.Load() {
		return nil
	}
	encoded, err := proto.Marshal(state.BuildSnapshot())
	if err == nil {
		err = s.record.Save(encoded)
	}
	if err != nil {
		return fmt.Errorf("save the cluster state: %w", err)
	}
	s.saved.Store(state)
	return nil
}

// acceptState checks state against the node's data, and saves it if that cannot wait.
func (n *Node) acceptState(state *cluster.State, isFull bool) error {
	saved := n.states.saved.Load()
	if previous := n.acceptedState.Load(); previous == nil {
		if err := state.CheckContinuity(saved, n.initialCopies); err != nil {
			return err
		}
	} else if isFull {
		if err := state.CheckContinuity(previous, nil); err != nil {
			return err
		}
	}
	n.acceptedState.Store(state)
	if !state.NeedsSaving(saved, n.GetNodeID()) {
		return nil
	}
	return n.states.saveState(n.acceptedState.Load)
}

func (n *Node) saveStatesPeriodically() {
	for timeutil.SleepFor(n.ctx, stateSaveInterval/2+rand.N(stateSaveInterval)) {
		n.saveLatestState()
	}
}

// saveLatestState leaves an error to the next attempt, which rewrites the whole record.
func (n *Node) saveLatestState() {
	if err := n.states.saveState(n.acceptedState.Load); err != nil && !errors.Is(err, syscall.ENOSPC) {
		n.options.Logger.Warn("the saved cluster state is out of date", "error", err)
	}
}

// waitUntilStateIsSaved lets an acknowledged change of users or settings survive the loss of all controllers.
// The control plane has committed the change, so a hung disk does not fail it.
func (n *Node) waitUntilStateIsSaved(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, stateSaveInterval)
	defer cancel()
	go func() {
		defer cancel()
		if n.isGateway() {
			n.saveStateOnAnyNode(ctx)
		} else {
			n.saveLatestState()
		}
	}()
	<-ctx.Done()
}

// saveStateOnAnyNode replaces the disk that a gateway lacks.
func (n *Node) saveStateOnAnyNode(ctx context.Context) {
	state := n.GetState()
	for id, node := range state.Nodes {
		if node.IsAlive {
			if _, err := n.queryNode(ctx, id, nodeQuery{SavedStateVersion: state.Version}); err == nil || ctx.Err() != nil {
				return
			}
		}
	}
}

// saveStateVersion waits for a state of at least version, and saves it.
func (n *Node) saveStateVersion(ctx context.Context, version uint64) {
	ctx, cancel := context.WithTimeout(ctx, stateSaveInterval)
	defer cancel()
	for published := n.published.Load(); published.state == nil || published.state.Version < version; published = n.published.Load() {
		select {
		case <-published.changed:
		case <-ctx.Done():
			return
		}
	}
	n.saveLatestState()
}

// stopForRecovery implements client.Options.StopServing.
func (n *Node) stopForRecovery() (*cluster.State, []*protocol.CopyReport) {
	var copies []*protocol.CopyReport
	for !queryLoop(n.loop, func() (isDurable bool) {
		copies, isDurable = n.loop.plane.Host.StopServing(n.initialCopies)
		return isDurable
	}) {
		if !timeutil.SleepFor(n.ctx, 10*time.Millisecond) {
			return nil, nil
		}
	}
	if state := n.acceptedState.Load(); state != nil {
		return state, copies
	}
	return n.states.saved.Load(), copies
}
