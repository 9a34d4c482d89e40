package controller

import (
	"errors"
	"sync"
	"time"

	"github.com/hashicorp/raft"
)

// maxElectionTimeout covers the candidate's write of its term and a voter's three writes, at diskCallTimeout each.
const maxElectionTimeout = 4 * diskCallTimeout

// voteSyncCount is the number of syncs with which a controller stores a term and a vote.
const voteSyncCount = 6

var (
	errAwaitingCandidate = errors.New("controller awaits the result of another controller's election")
	errTimeoutTooShort   = errors.New("the election would time out before the vote is stored")
)

// electionBackoff gives an election the time that its disks need to store their votes, since a fixed timeout could fail
// them all. It uses their measured latency, and doubles the time after each failed election.
// See journal/bugs/slow-controller-disk-prevents-election.md.
type electionBackoff struct {
	// mutex also orders all changes of Raft's ReloadableConfig.
	mutex sync.Mutex
	// lastTerm is that of the latest election or leader.
	lastTerm uint64
	// currentTimeout applies to the election of lastTerm, and nextTimeout to the next. Zero selects ElectionTimeout.
	currentTimeout, nextTimeout time.Duration
	// The member starts no election before earliestStartTime.
	earliestStartTime time.Time
	// Nor does it before suspensionEndTime, unless a leader after suspensionTerm has reached it.
	suspensionTerm    uint64
	suspensionEndTime time.Time
}

// electionSuspension is the body of PEER_CALL_SUSPEND_ELECTIONS, from the leader of Term.
type electionSuspension struct {
	Term     uint64
	Duration time.Duration
}

// suspendElections gives the leader's successor time to store its term and its vote.
func (b *electionBackoff) suspendElections(suspension *electionSuspension) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if suspension.Term >= b.lastTerm {
		b.suspensionTerm, b.suspensionEndTime = suspension.Term, time.Now().Add(suspension.Duration)
	}
}

// recordElection is called for each vote request that the member sends or receives.
func (b *electionBackoff) recordElection(m *member, term uint64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if term > b.lastTerm {
		b.lastTerm, b.currentTimeout = term, b.nextTimeout
		b.setNextTimeout(m.raft, min(2*max(b.currentTimeout, m.options.ElectionTimeout), maxElectionTimeout))
	}
}

// recordGrantedVote gives the candidate time to store its own vote.
func (b *electionBackoff) recordGrantedVote(candidateSyncLatency time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.earliestStartTime = time.Now().Add(max(b.currentTimeout, computeVoteTimeout(candidateSyncLatency)))
}

// computeVoteTimeout includes a margin of 50%.
func computeVoteTimeout(syncLatency time.Duration) time.Duration {
	return min(voteSyncCount*syncLatency*3/2, maxElectionTimeout)
}

// checkPreVote returns errTimeoutTooShort if a granted pre-vote must not count, because storing the vote at syncLatency
// would outlast timeout, which is that of the current attempt. The next attempt gets enough time. Raft cannot
// extend a running one, and its vote request would occupy the slow disk without effect.
func (b *electionBackoff) checkPreVote(m *member, timeout, syncLatency time.Duration) error {
	if min(voteSyncCount*syncLatency, maxElectionTimeout) <= timeout {
		return nil
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.setNextTimeout(m.raft, max(b.nextTimeout, computeVoteTimeout(syncLatency)))
	return errTimeoutTooShort
}

// recordLeader ends the backoff once a leader's request has reached a follower.
func (b *electionBackoff) recordLeader(m *member, term uint64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if term < b.lastTerm {
		return
	}
	b.lastTerm, b.currentTimeout, b.earliestStartTime = term, 0, time.Time{}
	if term > b.suspensionTerm {
		b.suspensionEndTime = time.Time{}
	}
	if b.nextTimeout != 0 {
		b.setNextTimeout(m.raft, 0)
	}
}

// setNextTimeout requires b.mutex. A candidate reads the timeout when its election starts.
func (b *electionBackoff) setNextTimeout(instance *raft.Raft, timeout time.Duration) {
	config := instance.ReloadableConfig()
	b.nextTimeout, config.ElectionTimeout = timeout, max(timeout, config.HeartbeatTimeout)
	_ = instance.ReloadConfig(config) // It fails only if ElectionTimeout is below HeartbeatTimeout.
}

// getCallTimeout returns the timeout of a request for a vote or pre-vote, or why it must not be sent.
func (b *electionBackoff) getCallTimeout(isPreVote bool) (time.Duration, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if now := time.Now(); isPreVote && (now.Before(b.earliestStartTime) || now.Before(b.suspensionEndTime)) {
		return 0, errAwaitingCandidate
	}
	return max(callTimeout, b.nextTimeout), nil
}
