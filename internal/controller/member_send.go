package controller

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/hashicorp/go-msgpack/v2/codec"
	"github.com/hashicorp/raft"

	"syncset/internal/channels"
	"syncset/internal/controller/wire"
	"syncset/internal/timeutil"
)

const (
	// callTimeout is extended by the time that the request takes at minBytesPerSecond.
	callTimeout       = time.Second
	minBytesPerSecond = 1 << 20
	// maxAppendSize is far below transport.MaxFrameSize.
	maxAppendSize = 4 << 20
	// maxHeartbeatSize spares isHeartbeatCall the decoding of large appends.
	maxHeartbeatSize = 4 << 10
	// diskCallTimeout is for calls that wait for the peer's disk.
	diskCallTimeout     = 2 * time.Second
	appendRetryInterval = 50 * time.Millisecond
)

var (
	errRecovering      = errors.New("controller is recovering")
	errOldGeneration   = errors.New("message is from an earlier process of the controller")
	errFenced          = errors.New("a controller restarted during the term")
	errAddressChanging = errors.New("controller's address is being changed")
	errDiskStalled     = errors.New("log write is stalled")

	// localHeader marks the requests that the member delivers to its own Raft instance.
	localHeader   = raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax}
	msgpackHandle = &codec.MsgpackHandle{}
)

func encodeBody(value any) ([]byte, error) {
	var body []byte
	err := codec.NewEncoderBytes(&body, msgpackHandle).Encode(value)
	return body, err
}

func decodeBody(body []byte, value any) error {
	return codec.NewDecoderBytes(body, msgpackHandle).Decode(value)
}

func isHeartbeat(request *raft.AppendEntriesRequest) bool {
	return request.PrevLogEntry == 0 && len(request.Entries) == 0 && request.LeaderCommitIndex == 0
}

func isHeartbeatCall(request *wire.PeerRequest) bool {
	var body raft.AppendEntriesRequest
	return request.Call == wire.PeerCall_PEER_CALL_APPEND_ENTRIES && len(request.Body) <= maxHeartbeatSize && decodeBody(request.Body, &body) == nil && isHeartbeat(&body)
}

// callPeer exchanges generations along with request.
func (m *member) callPeer(target *wire.Member, request *wire.PeerRequest, timeout time.Duration) (*wire.PeerResponse, error) {
	request.SenderId, request.TargetId, request.Generations = m.self.Id, target.Id, m.getGenerations()
	if err := m.saveGenerationsForCall(request); err != nil {
		return nil, err
	}
	timeout += time.Duration(len(request.Body)+len(request.Snapshot)) * time.Second / minBytesPerSecond
	ctx, cancel := context.WithTimeout(m.ctx, timeout)
	defer cancel()
	var response wire.PeerResponse
	if err := m.caller.Call(ctx, m.resolveAddress(target), request, &response); err != nil {
		return nil, err
	}
	err := m.mergeGenerations(request, target.Id, response.Generations)
	if response.Error != "" {
		err = errors.New(response.Error)
	}
	return &response, err
}

// callRaft sends a Raft request of term.
func (m *member) callRaft(target raft.ServerAddress, request *wire.PeerRequest, term uint64, timeout time.Duration, body, result any) error {
	_, err := m.exchangeRaftMessages(target, request, term, timeout, body, result)
	return err
}

// exchangeRaftMessages is callRaft, and also returns the response that carried result.
func (m *member) exchangeRaftMessages(target raft.ServerAddress, request *wire.PeerRequest, term uint64, timeout time.Duration, body, result any) (*wire.PeerResponse, error) {
	<-m.started
	err := m.checkRecovered()
	if err != nil {
		return nil, err
	}
	if request.Body, err = encodeBody(body); err != nil {
		return nil, err
	}
	response, err := m.callPeer(parseRaftAddress(target), request, timeout)
	if m.isFenced(term) {
		return nil, errFenced
	}
	if err != nil {
		return nil, err
	}
	return response, decodeBody(response.Body, result)
}

func (m *member) callForVote(target raft.ServerAddress, call wire.PeerCall, term, lastTerm, lastIndex uint64, body, result any) error {
	<-m.started
	if err := errors.Join(m.checkRecovered(), m.checkVote(term, lastTerm, lastIndex), m.replication.checkCandidacy(m.options.ElectionTimeout)); err != nil {
		return err
	}
	if call == wire.PeerCall_PEER_CALL_REQUEST_PRE_VOTE && m.elections.isAwaitingWinner() {
		return errAwaitingCandidate
	}
	isPreVote := call != wire.PeerCall_PEER_CALL_REQUEST_VOTE
	if !isPreVote {
		m.elections.backoff.recordElection(m, term)
	}
	timeout, err := m.elections.backoff.getCallTimeout(isPreVote)
	if err != nil {
		return err
	}
	attemptTimeout, syncLatency := m.raft.ReloadableConfig().ElectionTimeout, m.syncs.getLatency()
	request := &wire.PeerRequest{Call: call, SyncLatencyUs: uint64(syncLatency.Microseconds())}
	response, err := m.exchangeRaftMessages(target, request, term, timeout, body, result)
	if preVote, _ := result.(*raft.RequestPreVoteResponse); err == nil && isPreVote && preVote.Granted {
		// The library stores the candidate's term and vote before it asks the voters that follow it in the configuration.
		err = m.elections.backoff.checkPreVote(m, attemptTimeout, syncLatency+time.Duration(response.SyncLatencyUs)*time.Microsecond)
	}
	if err != nil {
		return err
	}
	return m.checkVote(term, lastTerm, lastIndex) // A node may have raised the floor during the call.
}

// AppendEntries splits a large request, since the library bounds only the number of its entries.
func (m *member) AppendEntries(id raft.ServerID, target raft.ServerAddress, request *raft.AppendEntriesRequest, response *raft.AppendEntriesResponse) error {
	for _, part := range splitAppend(*request) {
		if err := m.sendAppend(id, target, &part, response); err != nil || !response.Success {
			return err
		}
	}
	return m.delayNonVoterResponse(id, target, request, response)
}

// splitAppend returns consecutive requests with at most maxAppendSize bytes of entries, or with a single entry.
func splitAppend(request raft.AppendEntriesRequest) []raft.AppendEntriesRequest {
	size := 0
	for index, entry := range request.Entries {
		size += len(entry.Data)
		if index > 0 && size > maxAppendSize {
			remainder, previous := request, request.Entries[index-1]
			remainder.PrevLogEntry, remainder.PrevLogTerm, remainder.Entries = previous.Index, previous.Term, request.Entries[index:]
			request.Entries = request.Entries[:index]
			return append([]raft.AppendEntriesRequest{request}, splitAppend(remainder)...)
		}
	}
	return []raft.AppendEntriesRequest{request}
}

func (m *member) sendAppend(id raft.ServerID, target raft.ServerAddress, request *raft.AppendEntriesRequest, response *raft.AppendEntriesResponse) error {
	call := &wire.PeerRequest{Call: wire.PeerCall_PEER_CALL_APPEND_ENTRIES}
	sendRequest := func(timeout time.Duration) error {
		// Heartbeats and empty appends need no disk, so they would keep a leader that cannot commit from being replaced.
		if m.store.isAppendStalled() {
			return errDiskStalled
		}
		err := m.callRaft(target, call, request.Term, timeout, request, response)
		if err == nil && response.Term == request.Term {
			m.elections.backoff.recordLeader(m, request.Term)
		}
		return err
	}
	if isHeartbeat(request) {
		<-m.started
		if err := m.replication.checkHeartbeat(id, request.Term, m.raft.CommitIndex(), m.raft.LastIndex()); err != nil {
			return err
		}
		return sendRequest(callTimeout)
	}
	// A controller with its own removal cannot be elected, although it may be the last to hold an earlier entry.
	for m.hasUncommittedRemoval(request, id) {
		if !m.isLeaderIn(request.Term) || !timeutil.SleepFor(m.ctx, electionPollInterval) {
			return raft.ErrLeadershipLost
		}
	}
	defer m.replication.failingIDs.Delete(id)
	// Raft backs off for up to 10 s after failed appends, which would delay a follower's return.
	// Retrying here keeps its failure count at zero.
	for {
		if pause := m.pause.Load(); pause != nil && pause.address == target {
			channels.SendSignal(pause.isInEffect)
			return errAddressChanging
		}
		err := sendRequest(diskCallTimeout)
		if err == nil || !m.isLeaderIn(request.Term) || !m.isConfigured(id, target) || !timeutil.SleepFor(m.ctx, appendRetryInterval) {
			return err
		}
		m.replication.failingIDs.Store(id, true)
		call.Report = m.buildRecoveryReport() // A follower with an old disk may know no current address of a reporter.
	}
}

// hasUncommittedRemoval ignores earlier terms, since a leader replicates only to the members of its own configuration.
func (m *member) hasUncommittedRemoval(request *raft.AppendEntriesRequest, id raft.ServerID) bool {
	return slices.ContainsFunc(request.Entries, func(entry *raft.Log) bool {
		return entry.Type == raft.LogConfiguration && entry.Term == request.Term && entry.Index > m.raft.CommitIndex() &&
			!slices.ContainsFunc(raft.DecodeConfiguration(entry.Data).Servers, func(server raft.Server) bool { return server.ID == id })
	})
}

func (m *member) isConfigured(id raft.ServerID, address raft.ServerAddress) bool {
	return slices.ContainsFunc(m.raft.GetConfiguration().Configuration().Servers, func(server raft.Server) bool {
		return server.ID == id && server.Address == address
	})
}

func (m *member) RequestVote(_ raft.ServerID, target raft.ServerAddress, request *raft.RequestVoteRequest, response *raft.RequestVoteResponse) error {
	return m.callForVote(target, wire.PeerCall_PEER_CALL_REQUEST_VOTE, request.Term, request.LastLogTerm, request.LastLogIndex, request, response)
}

func (m *member) RequestPreVote(_ raft.ServerID, target raft.ServerAddress, request *raft.RequestPreVoteRequest, response *raft.RequestPreVoteResponse) error {
	return m.callForVote(target, wire.PeerCall_PEER_CALL_REQUEST_PRE_VOTE, request.Term, request.LastLogTerm, request.LastLogIndex, request, response)
}

func (m *member) InstallSnapshot(_ raft.ServerID, target raft.ServerAddress, request *raft.InstallSnapshotRequest, response *raft.InstallSnapshotResponse, data io.Reader) error {
	snapshot, err := io.ReadAll(data)
	if err != nil {
		return fmt.Errorf("read snapshot at index %d: %w", request.LastLogIndex, err)
	}
	call := &wire.PeerRequest{Call: wire.PeerCall_PEER_CALL_INSTALL_SNAPSHOT, Snapshot: snapshot}
	return m.callRaft(target, call, request.Term, 5*diskCallTimeout, request, response)
}

func (m *member) TimeoutNow(_ raft.ServerID, target raft.ServerAddress, request *raft.TimeoutNowRequest, response *raft.TimeoutNowResponse) error {
	return m.callRaft(target, &wire.PeerRequest{Call: wire.PeerCall_PEER_CALL_TIMEOUT_NOW}, m.raft.CurrentTerm(), callTimeout, request, response)
}

// AppendEntriesPipeline refuses, since the leader batches its commands and has few in flight.
func (m *member) AppendEntriesPipeline(raft.ServerID, raft.ServerAddress) (raft.AppendPipeline, error) {
	return nil, raft.ErrPipelineReplicationNotSupported
}

func (m *member) LocalAddr() raft.ServerAddress { return formatRaftAddress(m.self) }

func (m *member) EncodePeer(_ raft.ServerID, address raft.ServerAddress) []byte {
	return []byte(address)
}

func (m *member) DecodePeer(encoded []byte) raft.ServerAddress { return raft.ServerAddress(encoded) }
