package controller

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/raft"

	"syncset/internal/channels"
	"syncset/internal/controller/wire"
	"syncset/internal/core/election"
	"syncset/internal/core/protocol"
	"syncset/internal/timeutil"
	"syncset/internal/transport"
)

// electionPollInterval separates a candidate's requests, and the first checks of followers with consecutive ranks.
const electionPollInterval = 5 * time.Millisecond

var errEarlyElectionRefused = errors.New("early election is refused")

// electionMonitor runs an election.PreVoter. It replaces a leader before ElectionTimeout, if there is evidence that it
// has failed: its connection has closed, or a failover needs it and its heartbeats are overdue. Raft's own timers
// cannot be shortened for that.
type electionMonitor struct {
	member    *member
	startTime time.Time
	// hasEvidence starts a period of checks.
	hasEvidence chan struct{}
	// pendingCalls has the id of each voter that has yet to answer, so that a failed one delays no other.
	pendingCalls sync.Map

	mutex    sync.Mutex
	preVoter *election.PreVoter
	// leaderConnection carried the last request of a leader or candidate.
	leaderConnection *transport.Conn
}

func newElectionMonitor(m *member) *electionMonitor {
	return &electionMonitor{
		member: m, startTime: time.Now(), hasEvidence: make(chan struct{}, 1),
		preVoter: election.NewPreVoter(m.self.Id, m.options.ElectionTimeout),
	}
}

// updatePreVoter calls input under the mutex.
func (e *electionMonitor) updatePreVoter(input func(now time.Duration)) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	input(time.Since(e.startTime))
}

func (e *electionMonitor) recordLeaderContact(connection *transport.Conn) {
	e.updatePreVoter(func(now time.Duration) {
		e.leaderConnection = connection
		e.preVoter.RecordContact(now)
	})
}

func (e *electionMonitor) recordElection() { e.updatePreVoter(e.preVoter.RecordElection) }

func (e *electionMonitor) recordClosedConnection(connection *transport.Conn) {
	e.updatePreVoter(func(now time.Duration) {
		if connection == e.leaderConnection {
			e.preVoter.RecordClosedConnection(now)
			channels.SendSignal(e.hasEvidence)
		}
	})
}

// handlePreVote also answers as a Raft candidate, which stays one for a whole timeout after a failed pre-vote of Raft's own.
func (e *electionMonitor) handlePreVote(peerRequest *wire.PeerRequest, request *raft.RequestPreVoteRequest) (any, error) {
	m := e.member
	if err := m.checkVote(request.Term, request.LastLogTerm, request.LastLogIndex); err != nil {
		return nil, err
	}
	candidate := election.Candidate{
		ID: peerRequest.SenderId, LastPosition: protocol.Position{Term: request.LastLogTerm, SeqNo: request.LastLogIndex}, SupporterIDs: peerRequest.SupporterIds,
	}
	last, isGranted := m.getLastPosition(), false
	if request.Term > m.raft.CurrentTerm() && m.raft.State() != raft.Leader {
		e.updatePreVoter(func(now time.Duration) { isGranted = e.preVoter.HandleRequest(now, last, candidate) })
	}
	if !isGranted {
		return nil, errEarlyElectionRefused
	}
	return &raft.RequestPreVoteResponse{Granted: true}, nil
}

// runChecks checks the leader for as long as there is evidence, until the member stops.
func (e *electionMonitor) runChecks() {
	m := e.member
	for {
		select {
		case <-m.ctx.Done():
			return
		case <-e.hasEvidence:
		}
		voters, _ := m.getMembers()
		rank := slices.IndexFunc(voters, func(voter *wire.Member) bool { return voter.Id == m.self.Id })
		// The first delay also lets a member that was paused read the heartbeats in its sockets.
		delay := time.Duration(1+rank) * electionPollInterval
		for rank >= 0 && timeutil.SleepFor(m.ctx, delay) && e.requestPreVotes(voters) {
			delay = electionPollInterval
		}
	}
}

// requestPreVotes asks every voter but the leader, if the member is a candidate.
func (e *electionMonitor) requestPreVotes(voters []*wire.Member) (hasEvidence bool) {
	m := e.member
	if m.raft.State() == raft.Leader {
		return false
	}
	var candidate election.Candidate
	var requestTime time.Duration
	term, last, isCandidate := m.raft.CurrentTerm()+1, m.getLastPosition(), false
	e.updatePreVoter(func(now time.Duration) {
		requestTime, hasEvidence = now, e.preVoter.HasEvidence(now)
		candidate, isCandidate = e.preVoter.Campaign(now, last)
	})
	_, leaderID := m.raft.LeaderWithID()
	for _, voter := range voters {
		if !isCandidate || voter.Id == m.self.Id || voter.Id == string(leaderID) {
			continue
		}
		if _, isPending := e.pendingCalls.LoadOrStore(voter.Id, true); isPending {
			continue
		}
		go func() {
			defer e.pendingCalls.Delete(voter.Id)
			call := &wire.PeerRequest{Call: wire.PeerCall_PEER_CALL_REQUEST_EARLY_ELECTION, SupporterIds: candidate.SupporterIDs}
			request, hasWon := &raft.RequestPreVoteRequest{Term: term, LastLogTerm: last.Term, LastLogIndex: last.SeqNo}, false
			if m.callForVote(formatRaftAddress(voter), call, term, last.Term, last.SeqNo, request, &raft.RequestPreVoteResponse{}) == nil {
				e.updatePreVoter(func(now time.Duration) { hasWon = e.preVoter.HandleGrant(now, requestTime, voter.Id, len(voters)) })
			}
			if hasWon && m.raft.CurrentTerm() < term {
				e.startElection(term)
			}
		}()
	}
	return hasEvidence
}

// startElection ignores the errors of deliverToRaft, which fails only at shutdown.
func (e *electionMonitor) startElection(term uint64) {
	m := e.member
	m.options.Logger.Info("starting an election because a majority does not hear the leader", "term", term)
	if m.raft.State() == raft.Candidate {
		// Only a follower acts on TimeoutNow, and an append that names no leader makes Raft one.
		_, _ = m.deliverToRaft(&raft.AppendEntriesRequest{RPCHeader: localHeader, Term: term - 1}, nil)
	}
	_, _ = m.deliverToRaft(&raft.TimeoutNowRequest{RPCHeader: localHeader}, nil)
}

// checkLeader reports that a failover waits for the leader.
func (c *Controller) checkLeader() {
	if m := c.getMember(); m != nil {
		m.elections.updatePreVoter(m.elections.preVoter.RecordEvidence)
		channels.SendSignal(m.elections.hasEvidence)
	}
}
