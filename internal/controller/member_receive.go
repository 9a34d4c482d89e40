package controller

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/hashicorp/raft"

	"syncset/internal/controller/wire"
	"syncset/internal/core/protocol"
	"syncset/internal/transport"
)

func (m *member) Consumer() <-chan raft.RPC { return m.consumer }

// SetHeartbeatHandler ignores Raft's handler, which changes the term concurrently with Raft's own
// goroutine. handleAppendEntries has a fast path without that race.
func (m *member) SetHeartbeatHandler(func(raft.RPC)) {}

func (m *member) servePeer(conn *transport.Conn) {
	defer m.elections.recordClosedConnection(conn)
	for {
		var request wire.PeerRequest
		if conn.ReadMessage(&request) != nil {
			return
		}
		response := &wire.PeerResponse{}
		if err := m.handlePeerRequest(conn, &request, response); err != nil {
			response = &wire.PeerResponse{Error: err.Error(), Report: response.Report}
		}
		// Read last: an append that a recovery report omits is acknowledged with the new generation.
		// A request for another id may come from another Raft group, which must not merge this group's voters.
		if request.TargetId == m.self.Id {
			response.Generations, response.SyncLatencyUs = m.getGenerations(), uint64(m.syncs.getLatency().Microseconds())
		}
		if m.saveGenerationsForCall(&request) != nil || m.ctx.Err() != nil || conn.WriteMessage(response) != nil {
			return
		}
	}
}

func (m *member) handlePeerRequest(conn *transport.Conn, request *wire.PeerRequest, response *wire.PeerResponse) error {
	if request.TargetId != m.self.Id {
		if request.Call == wire.PeerCall_PEER_CALL_GET_REPORT && m.isKnownMember(request.SenderId) {
			response.Report = m.buildRecoveryReport() // The sender's list of voters is out of date.
		}
		return fmt.Errorf("request is for controller %s, but this is %s", request.TargetId, m.self.Id)
	}
	m.recordUnsolicitedReport(request.Report)
	err := m.mergeGenerations(request, request.SenderId, request.Generations)
	// A controller that has yet to learn its generation sends an old one.
	if request.Call == wire.PeerCall_PEER_CALL_GET_REPORT && (err == nil || errors.Is(err, errOldGeneration)) {
		response.Report, response.Term = m.buildRecoveryReport(), m.raft.CurrentTerm()
		return nil
	}
	if err != nil {
		return err
	}
	if err := m.checkRecovered(); err != nil {
		return err
	}
	if request.Call == wire.PeerCall_PEER_CALL_GET_TERM {
		response.Term = m.raft.CurrentTerm()
		return nil
	}
	result, err := m.handleRaftRequest(conn, request)
	if err == nil {
		response.Body, err = encodeBody(result)
	}
	return err
}

// recordContact ignores a deposed leader. Its requests can arrive long after a partition has healed, and the
// end of their connection would look like a crash of the current leader.
func (m *member) recordContact(conn *transport.Conn, term uint64) {
	if term >= m.raft.CurrentTerm() {
		m.elections.recordLeaderContact(conn)
	}
}

func (m *member) handleRaftRequest(conn *transport.Conn, request *wire.PeerRequest) (any, error) {
	switch request.Call {
	case wire.PeerCall_PEER_CALL_APPEND_ENTRIES:
		return decodeAndHandle(request.Body, func(entries *raft.AppendEntriesRequest) (any, error) {
			m.recordContact(conn, entries.Term)
			m.elections.backoff.recordLeader(m, entries.Term)
			return m.handleAppendEntries(entries)
		})
	case wire.PeerCall_PEER_CALL_REQUEST_VOTE:
		return decodeAndHandle(request.Body, func(vote *raft.RequestVoteRequest) (any, error) {
			m.recordContact(conn, vote.Term)
			m.elections.backoff.recordElection(m, vote.Term)
			result, err := m.handleVote(vote, &vote.RPCHeader, vote.Term, vote.LastLogTerm, vote.LastLogIndex)
			if response, isVote := result.(*raft.RequestVoteResponse); isVote && response.Granted {
				m.elections.backoff.recordGrantedVote(time.Duration(request.SyncLatencyUs) * time.Microsecond)
			}
			return result, err
		})
	case wire.PeerCall_PEER_CALL_REQUEST_PRE_VOTE:
		return decodeAndHandle(request.Body, func(vote *raft.RequestPreVoteRequest) (any, error) {
			if m.elections.isAwaitingWinner() { // The sender may not know yet how slow the disks are.
				return nil, errAwaitingCandidate
			}
			return m.handleVote(vote, &vote.RPCHeader, vote.Term, vote.LastLogTerm, vote.LastLogIndex)
		})
	case wire.PeerCall_PEER_CALL_REQUEST_EARLY_ELECTION:
		return decodeAndHandle(request.Body, func(vote *raft.RequestPreVoteRequest) (any, error) {
			return m.elections.handlePreVote(request.SenderId, time.Duration(request.SyncLatencyUs)*time.Microsecond, vote)
		})
	case wire.PeerCall_PEER_CALL_SUSPEND_ELECTIONS:
		return decodeAndHandle(request.Body, func(suspension *electionSuspension) (any, error) {
			m.elections.backoff.suspendElections(suspension)
			return struct{}{}, nil
		})
	case wire.PeerCall_PEER_CALL_INSTALL_SNAPSHOT:
		return decodeAndHandle(request.Body, func(install *raft.InstallSnapshotRequest) (any, error) {
			if install.Term == m.raft.CurrentTerm() && install.LastLogIndex <= m.raft.CommitIndex() {
				// A late duplicate would discard newer entries.
				return &raft.InstallSnapshotResponse{Term: install.Term, Success: true}, nil
			}
			return m.deliverToRaft(install, bytes.NewReader(request.Snapshot))
		})
	case wire.PeerCall_PEER_CALL_TIMEOUT_NOW:
		return decodeAndHandle(request.Body, func(transfer *raft.TimeoutNowRequest) (any, error) {
			return m.deliverToRaft(transfer, nil)
		})
	default:
		return nil, fmt.Errorf("unknown call %d", request.Call)
	}
}

func decodeAndHandle[Request any](body []byte, handle func(*Request) (any, error)) (any, error) {
	var request Request
	if err := decodeBody(body, &request); err != nil {
		return nil, err
	}
	return handle(&request)
}

// handleVote may change header, which is part of request.
func (m *member) handleVote(request any, header *raft.RPCHeader, term, lastTerm, lastIndex uint64) (any, error) {
	if err := m.checkVote(term, lastTerm, lastIndex); err != nil {
		return nil, err
	}
	// The library refuses a candidate that is no voter in the local log, although a newer log may have its promotion.
	// It uses header.ID only for that check, and records the vote under header.Addr.
	if (protocol.Position{Term: lastTerm, SeqNo: lastIndex}).Compare(m.getLastPosition()) > 0 {
		voters, _ := m.getMembers()
		header.ID = []byte(voters[0].Id)
	}
	return m.deliverToRaft(request, nil)
}

// skipSnapshotEntries removes from request what the local snapshot covers. Those entries are committed, so they
// match the leader's, but the library would reject the request because the log lacks them.
func (m *member) skipSnapshotEntries(request *raft.AppendEntriesRequest) {
	if _, snapshot := m.getPositions(); request.PrevLogEntry <= snapshot.SeqNo {
		request.Entries = request.Entries[min(snapshot.SeqNo-request.PrevLogEntry, uint64(len(request.Entries))):]
		request.PrevLogEntry, request.PrevLogTerm = 0, 0
	}
}

func (m *member) handleAppendEntries(request *raft.AppendEntriesRequest) (any, error) {
	if !isHeartbeat(request) || request.Term != m.raft.CurrentTerm() {
		// Raft bounds the commit index by its own last index, which can be in a conflicting suffix.
		request.LeaderCommitIndex = min(request.LeaderCommitIndex, request.PrevLogEntry+uint64(len(request.Entries)))
		m.skipSnapshotEntries(request)
		return m.deliverToRaft(request, nil)
	}
	// The response only extends the leader's lease, so it does not wait for a slow log write.
	if m.isHeartbeatQueued.CompareAndSwap(false, true) {
		go func() {
			defer m.isHeartbeatQueued.Store(false)
			_, _ = m.deliverToRaft(request, nil) // Fails only at shutdown.
		}()
	}
	return &raft.AppendEntriesResponse{RPCHeader: localHeader, Term: request.Term, Success: true}, nil
}

func (m *member) deliverToRaft(request any, snapshot io.Reader) (any, error) {
	responses := make(chan raft.RPCResponse, 1)
	select {
	case m.consumer <- raft.RPC{Command: request, Reader: snapshot, RespChan: responses}:
	case <-m.ctx.Done():
		return nil, m.ctx.Err()
	}
	select {
	case response := <-responses:
		return response.Response, response.Error
	case <-m.ctx.Done():
		return nil, m.ctx.Err()
	}
}
