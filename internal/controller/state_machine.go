package controller

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/raft"
	"google.golang.org/protobuf/proto"

	"syncset/internal/controller/wire"
	"syncset/internal/core/access"
	"syncset/internal/core/cluster"
	"syncset/internal/core/failover"
	"syncset/internal/core/protocol"
)

const (
	// deltaChunkSize lets each of 1,000 sessions send a chunk within a heartbeat interval at maxDeltaRate.
	deltaChunkSize = 8 << 10
	// A node that is further behind than these limits gets the whole state.
	maxHistorySize  = 8 << 20
	maxHistoryCount = 4096
)

// encodedDelta is a StateDelta as LeaderFrames. All sessions share it.
type encodedDelta struct {
	version uint64
	// baseCommandID is the CommandID of the state at version - 1. A snapshot has none.
	baseCommandID uint64
	frames        [][]byte
	size          int
	// data is the content of frames. It is kept only if the delta has an administrator, for redactDelta.
	data       []byte
	redactions wire.RedactionCache[*encodedDelta]
}

func encodeDelta(base *cluster.State, delta *protocol.StateDelta) *encodedDelta {
	data := wire.EncodeDelta(base, delta)
	encoded := buildChunks(delta.Version, data)
	if slices.ContainsFunc(delta.Users, func(user *protocol.User) bool { return !access.Grants{}.CoversAdminGrants(user) }) {
		encoded.data = data
	}
	return encoded
}

// redactDelta returns d without the password hashes that a gateway with grants must not have.
func (d *encodedDelta) redactDelta(grants access.Grants) *encodedDelta {
	if d.data == nil || grants.IsAdministrator() {
		return d
	}
	return d.redactions.GetValue(grants, func() *encodedDelta { return buildChunks(d.version, wire.RedactDelta(d.data, grants)) })
}

func buildChunks(version uint64, data []byte) *encodedDelta {
	encoded := &encodedDelta{version: version}
	for chunk := range slices.Chunk(data, deltaChunkSize) {
		encoded.size += len(chunk)
		frame := &wire.LeaderFrame{DeltaChunk: &wire.DeltaChunk{Data: chunk, IsLast: encoded.size == len(data)}}
		encoded.frames = append(encoded.frames, wire.EncodeMessage(frame))
	}
	return encoded
}

// stateMachine implements raft.FSM. Followers keep the history of deltas too, so that nodes resume
// from their version after an election.
type stateMachine struct {
	onFailure func(error)
	// onFinalized, which may be nil, is called with the cluster version of each state before it is installed.
	onFinalized func(clusterVersion uint32)
	// failure is why an entry was not applied. No later entry is applied, and no snapshot is taken, since
	// either would skip that entry. It belongs to the goroutine that calls Apply and Snapshot.
	failure error

	mutex sync.Mutex
	state *cluster.State
	// history has consecutive versions and ends at state.Version.
	history     []*encodedDelta
	historySize int
	events      failover.EventLog
	// downTimes holds, for each node that is down in state, when this process learned that.
	downTimes map[protocol.NodeID]time.Time
	observer  func(*cluster.State, *protocol.StateDelta)

	// snapshotMutex makes concurrent sessions wait for one encoding of the whole state.
	snapshotMutex sync.Mutex
	snapshot      *encodedDelta
}

func (s *stateMachine) getState() *cluster.State {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.state
}

// setObserver replaces the function that is called with each later change, in order, and returns
// the state that precedes them.
func (s *stateMachine) setObserver(observer func(*cluster.State, *protocol.StateDelta)) *cluster.State {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.observer = observer
	return s.state
}

// updateDownTimes needs mutex. It replaces the map, which getDownTimes shares.
func (s *stateMachine) updateDownTimes() {
	downTimes := map[protocol.NodeID]time.Time{}
	for id, node := range s.state.Nodes {
		if !node.IsAlive {
			downTimes[id] = cmp.Or(s.downTimes[id], time.Now())
		}
	}
	s.downTimes = downTimes
}

func (s *stateMachine) getDownTimes() map[protocol.NodeID]time.Time {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.downTimes
}

func (s *stateMachine) recordElection(leaderName string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.events.RecordElection(time.Now().UnixMilli(), s.state.Version, leaderName)
}

func (s *stateMachine) listEvents() []*protocol.ClusterEvent {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.events.ListEvents()
}

// listDeltas returns the deltas that lead from version to the current state. A snapshot comes first
// if version is zero or older than the history.
func (s *stateMachine) listDeltas(version uint64) []*encodedDelta {
	if deltas, isRetained := s.listRetainedDeltas(version); isRetained && version != 0 {
		return deltas
	}
	// Reading the version first lets all sessions that wait for the mutex share the next encoding.
	minVersion := s.getState().Version
	s.snapshotMutex.Lock()
	defer s.snapshotMutex.Unlock()
	if s.snapshot == nil || s.snapshot.version < minVersion {
		s.snapshot = encodeDelta(nil, s.getState().BuildSnapshot())
	}
	deltas, _ := s.listRetainedDeltas(s.snapshot.version)
	return append([]*encodedDelta{s.snapshot}, deltas...)
}

func (s *stateMachine) listRetainedDeltas(version uint64) (deltas []*encodedDelta, isRetained bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if version >= s.state.Version {
		return nil, true
	}
	missingCount := s.state.Version - version
	if missingCount > uint64(len(s.history)) {
		return nil, false
	}
	return slices.Clone(s.history[uint64(len(s.history))-missingCount:]), true
}

// findCommandID returns the CommandID of the state at version, or zero if the history lacks that version.
func (s *stateMachine) findCommandID(version uint64) uint64 {
	if state := s.getState(); version == state.Version {
		return state.CommandID
	}
	if deltas, _ := s.listRetainedDeltas(version); len(deltas) > 0 {
		return deltas[0].baseCommandID
	}
	return 0
}

// Apply returns the entry's []*protocol.ChangeResult.
func (s *stateMachine) Apply(entry *raft.Log) any {
	command := &protocol.Command{}
	previous := s.getState()
	if s.failure == nil {
		if err := cmp.Or(proto.Unmarshal(entry.Data, command), cluster.CheckCommand(previous, command)); err != nil {
			s.failure = fmt.Errorf("decode Raft entry %d: %w", entry.Index, err)
			s.onFailure(s.failure)
		}
	}
	if s.failure != nil {
		return nil
	}
	state, delta, results := cluster.Apply(previous, command)
	if delta == nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.state = state // It may have new stamps.
		return results
	}
	encoded := encodeDelta(previous, delta)
	encoded.baseCommandID = previous.CommandID
	s.reportFinalization(state)

	s.mutex.Lock()
	s.state = state
	if len(delta.Nodes) > 0 {
		s.updateDownTimes()
	}
	s.history = append(s.history, encoded)
	s.historySize += encoded.size
	for len(s.history) > 1 && (s.historySize > maxHistorySize || len(s.history) > maxHistoryCount) {
		s.historySize -= s.history[0].size
		s.history[0] = nil
		s.history = s.history[1:]
	}
	s.events.RecordDelta(entry.AppendedAt.UnixMilli(), previous, delta)
	observer := s.observer
	s.mutex.Unlock()

	if observer != nil {
		observer(state, delta)
	}
	return results
}

func (s *stateMachine) reportFinalization(state *cluster.State) {
	if s.onFinalized != nil {
		s.onFinalized(state.ClusterVersion)
	}
}

func (s *stateMachine) Snapshot() (raft.FSMSnapshot, error) {
	return encodedState{s.getState()}, s.failure
}

func (s *stateMachine) Restore(reader io.ReadCloser) error {
	data, err := io.ReadAll(reader)
	if err != nil {
		return err
	}
	snapshot := &protocol.StateDelta{}
	if err := proto.Unmarshal(data, snapshot); err != nil {
		return err
	}
	state, _, err := cluster.ApplyDelta(nil, snapshot)
	if err != nil {
		return err
	}
	s.reportFinalization(state)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.state, s.history, s.historySize, s.downTimes = state, nil, 0, nil
	s.updateDownTimes()
	return nil
}

type encodedState struct {
	state *cluster.State
}

func (s encodedState) Persist(sink raft.SnapshotSink) error {
	_, err := sink.Write(wire.EncodeMessage(s.state.BuildControllerSnapshot()))
	return err // Raft closes or cancels sink.
}

func (encodedState) Release() {}
