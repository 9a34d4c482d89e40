package controller

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/hashicorp/raft"

	"syncset/internal/channels"
	"syncset/internal/controller/wire"
	"syncset/internal/core/jitter"
	"syncset/internal/core/protocol"
	"syncset/internal/timeutil"
	"syncset/internal/transport"
)

const (
	// electionPollInterval separates a follower's checks, and the checks of followers with consecutive ranks.
	electionPollInterval = 5 * time.Millisecond
	// electionJitterFactor times the recent lateness of the leader's heartbeats extends the tolerated silence.
	electionJitterFactor = 3
	// withdrawalTerm in a pre-vote request says that the candidate has given up, and returns the grant.
	withdrawalTerm = 0
	// refusalWaitMargin is added to the time for which a candidate still waits for grants after its first refusal.
	refusalWaitMargin = 2 * time.Millisecond
)

var errEarlyElectionRefused = errors.New("early election is refused")

// electionMonitor replaces a leader before ElectionTimeout, if there is evidence that it has failed: its
// connection has closed, or nodes need it and its heartbeats are overdue. Raft's own timers cannot be
// shortened for that, so the followers run a pre-vote of their own, and its winner starts a Raft election at
// once. A wrong guess costs one election, and nothing that is safe in Raft depends on it.
// See journal/leader-change.md.
type electionMonitor struct {
	member    *member
	startTime time.Time
	// hasEvidence starts a period of checks.
	hasEvidence chan struct{}
	backoff     electionBackoff

	mutex sync.Mutex
	// contactTime is that of the last request of a leader or candidate, which arrived on leaderConnection.
	// Counting candidates makes jitter back off elections that are slow.
	contactTime      time.Duration
	leaderConnection *transport.Conn
	isLeaderClosed   bool
	jitter           jitter.Peak
	// Only candidateID gets this member's pre-vote until grantEndTime, so that the Raft vote does not split.
	candidateID  string
	grantEndTime time.Duration
	// holdEndTime is the end of the first grant since contactTime, or zero. Unlike grantEndTime it is not renewed, so a
	// candidate that receives no responses cannot prevent Raft's own elections.
	holdEndTime time.Duration
}

// getMaxHeartbeatInterval returns the longest interval of Raft's heartbeats, which is random.
func (e *electionMonitor) getMaxHeartbeatInterval() time.Duration {
	return e.member.options.ElectionTimeout / 5
}

func (e *electionMonitor) recordLeaderContact(connection *transport.Conn) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	now := time.Since(e.startTime)
	if e.leaderConnection != nil {
		e.jitter.AddSample(now, now-e.contactTime-e.getMaxHeartbeatInterval())
	}
	e.contactTime, e.leaderConnection, e.isLeaderClosed, e.holdEndTime = now, connection, false, 0
}

func (e *electionMonitor) getContactTime() time.Time {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.startTime.Add(e.contactTime)
}

func (e *electionMonitor) recordClosedConnection(connection *transport.Conn) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if connection == e.leaderConnection {
		e.isLeaderClosed = true
		channels.SendSignal(e.hasEvidence)
	}
}

// grantPreVote reports whether the leader is silent, and reserves the pre-vote for candidateID until disks with syncLatency
// have stored its vote and then the others'. The candidate itself needs a longer silence than the members that agree with it.
func (e *electionMonitor) grantPreVote(candidateID string, syncLatency time.Duration) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	now, timeout := time.Since(e.startTime), e.member.options.ElectionTimeout
	minSilence := e.getMaxHeartbeatInterval()
	if candidateID == e.member.self.Id {
		minSilence = timeout / 4
	}
	isSilent := e.isLeaderClosed || now-e.contactTime >= minSilence+electionJitterFactor*e.jitter.GetValue(now)
	if !isSilent || now < e.grantEndTime && e.candidateID != candidateID {
		return false
	}
	e.candidateID, e.grantEndTime = candidateID, now+timeout/3+2*computeVoteTimeout(syncLatency)
	e.holdEndTime = cmp.Or(e.holdEndTime, e.grantEndTime)
	return true
}

// isAwaitingWinner reports whether another member may have won the pre-vote, and still stores its term. Raft's own timer
// must then start no election, which would split the vote.
func (e *electionMonitor) isAwaitingWinner() bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.candidateID != e.member.self.Id && time.Since(e.startTime) < min(e.grantEndTime, e.holdEndTime)
}

func (e *electionMonitor) releasePreVote(candidateID string) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.candidateID == candidateID {
		e.grantEndTime = 0
	}
}

// handlePreVote refuses a candidate that would lose this member's Raft vote.
func (e *electionMonitor) handlePreVote(candidateID string, candidateSyncLatency time.Duration, request *raft.RequestPreVoteRequest) (any, error) {
	m := e.member
	if request.Term == withdrawalTerm {
		e.releasePreVote(candidateID)
		return nil, errEarlyElectionRefused
	}
	isLogCurrent := protocol.Position{Term: request.LastLogTerm, SeqNo: request.LastLogIndex}.Compare(m.getLastPosition()) >= 0
	if err := m.checkVote(request.Term, request.LastLogTerm, request.LastLogIndex); err != nil {
		return nil, err
	}
	if request.Term <= m.raft.CurrentTerm() || !isLogCurrent || m.raft.State() != raft.Follower ||
		!e.grantPreVote(candidateID, max(candidateSyncLatency, m.syncs.getLatency())) {
		return nil, errEarlyElectionRefused
	}
	return &raft.RequestPreVoteResponse{Granted: true}, nil
}

// runChecks checks the leader for one ElectionTimeout after each piece of evidence, until the member stops.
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
		if rank < 0 {
			continue
		}
		// The first delay also lets a member that was paused read the heartbeats in its sockets.
		// After a failed attempt it separates the candidates that have split the grants.
		rankDelay, endTime := time.Duration(1+rank)*electionPollInterval, time.Now().Add(m.options.ElectionTimeout)
		for delay := rankDelay; timeutil.SleepFor(m.ctx, delay) && time.Now().Before(endTime); {
			delay = electionPollInterval
			if m.raft.State() != raft.Follower || !e.grantPreVote(m.self.Id, m.syncs.getLatency()) {
				continue
			}
			if term := m.raft.CurrentTerm(); !e.collectPreVotes(voters, term+1) || m.raft.CurrentTerm() != term {
				e.releasePreVote(m.self.Id)
				delay = rankDelay
				continue
			}
			m.options.Logger.Info("starting an election because a majority does not hear the leader")
			_, _ = m.deliverToRaft(&raft.TimeoutNowRequest{RPCHeader: localHeader}, nil) // Fails only at shutdown.
			break
		}
	}
}

// collectPreVotes asks every voter but the leader, and reports whether a majority has agreed.
func (e *electionMonitor) collectPreVotes(voters []*wire.Member, term uint64) bool {
	m := e.member
	_, leaderID := m.raft.LeaderWithID()
	last := m.getLastPosition()
	if m.checkVote(term, last.Term, last.SeqNo) != nil { // A sole voter would win without a call.
		return false
	}
	peers := slices.DeleteFunc(slices.Clone(voters), func(voter *wire.Member) bool { return voter.Id == m.self.Id || voter.Id == string(leaderID) })
	return collectGrants(peers, len(voters)/2, e.getMaxHeartbeatInterval(), func(peer *wire.Member, isWithdrawal bool) error {
		request := &raft.RequestPreVoteRequest{Term: term, LastLogTerm: last.Term, LastLogIndex: last.SeqNo}
		if isWithdrawal {
			request.Term = withdrawalTerm
		}
		return m.callForVote(formatRaftAddress(peer), wire.PeerCall_PEER_CALL_REQUEST_EARLY_ELECTION, term, last.Term, last.SeqNo,
			request, &raft.RequestPreVoteResponse{})
	})
}

// collectGrants reports whether missingCount of the peers grant a pre-vote within timeout. Otherwise it withdraws from those that did.
//
// While a rack with two of six voters is silent, a candidate needs every other grant. So it gives up soon after one
// refusal instead of waiting for the silent peers, and it leaves no grant reserved that would block the next candidate.
func collectGrants(peers []*wire.Member, missingCount int, timeout time.Duration, callPeer func(peer *wire.Member, isWithdrawal bool) error) (hasWon bool) {
	results, decided := make(chan error, len(peers)), make(chan struct{})
	defer close(decided)
	for _, peer := range peers {
		go func() {
			err := callPeer(peer, false)
			results <- err
			<-decided
			if (err == nil || errors.Is(err, errTimeoutTooShort)) && !hasWon {
				_ = callPeer(peer, true) // The grant also expires by itself.
			}
		}()
	}
	startTime, timer := time.Now(), time.NewTimer(timeout)
	defer timer.Stop()
	hasRefusal := false
	for pendingCount := len(peers); missingCount > 0 && pendingCount >= missingCount; pendingCount-- {
		select {
		case err := <-results:
			if err == nil {
				missingCount--
			} else if elapsed := time.Since(startTime); !hasRefusal && isRefusal(err) {
				hasRefusal = true
				timer.Reset(min(elapsed+refusalWaitMargin, timeout-elapsed))
			}
		case <-timer.C:
			return false
		}
	}
	return missingCount == 0
}

// isRefusal distinguishes a peer's answer from a failed connection, whose speed says nothing about the other peers' answers.
func isRefusal(err error) bool {
	return strings.Contains(err.Error(), errEarlyElectionRefused.Error())
}

// checkLeader reports that a node needs the leader.
func (c *Controller) checkLeader() {
	if m := c.getMember(); m != nil {
		channels.SendSignal(m.elections.hasEvidence)
	}
}
