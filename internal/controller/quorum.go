package controller

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"syncset/internal/controller/wire"
	"syncset/internal/timeutil"
)

// maxTermCallCount bounds the pending calls to one peer, which may be silent.
const maxTermCallCount = 3

// quorumChecker confirms the leadership of one term. It replaces raft.VerifyLeader, which counts
// non-voters and the responses to heartbeats that were sent before the call. Concurrent callers
// share a round.
type quorumChecker struct {
	// ctx ends with the leadership.
	ctx    context.Context
	member *member
	term   uint64
	// rounds has the round that has not started yet.
	rounds singleflight.Group

	// mutex is held by the running round.
	mutex sync.Mutex
	// callSemaphores is keyed by peer id.
	callSemaphores map[string]*semaphore.Weighted
}

func newQuorumChecker(ctx context.Context, m *member, term uint64) *quorumChecker {
	return &quorumChecker{ctx: ctx, member: m, term: term, callSemaphores: map[string]*semaphore.Weighted{}}
}

// confirmQuorum returns true once it is certain that no higher term had a leader when it was
// called, or false when ctx or the leadership ends.
func (q *quorumChecker) confirmQuorum(ctx context.Context) bool {
	select {
	case result := <-q.rounds.DoChan("", q.runRound):
		return result.Err == nil
	case <-ctx.Done():
		return false
	}
}

func (q *quorumChecker) runRound() (any, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.rounds.Forget("") // A later caller needs responses to requests that are sent after its call.
	for q.ctx.Err() == nil && !q.askVoters(q.ctx) {
		timeutil.SleepFor(q.ctx, appendRetryInterval)
	}
	return nil, q.ctx.Err()
}

func (q *quorumChecker) askVoters(ctx context.Context) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	voters, _ := q.member.getMembers()
	results := make(chan bool, len(voters))
	for _, voter := range voters {
		if voter.Id == q.member.self.Id {
			results <- true
			continue
		}
		callSlots := q.callSemaphores[voter.Id]
		if callSlots == nil {
			callSlots = semaphore.NewWeighted(maxTermCallCount)
			q.callSemaphores[voter.Id] = callSlots
		}
		go func() { results <- q.askVoter(ctx, voter, callSlots) }()
	}
	missingCount := len(voters)/2 + 1
	for range voters {
		if <-results {
			missingCount--
		}
		if missingCount == 0 {
			return q.member.isLeaderIn(q.term)
		}
	}
	return false
}

func (q *quorumChecker) askVoter(ctx context.Context, voter *wire.Member, callSlots *semaphore.Weighted) bool {
	if callSlots.Acquire(ctx, 1) != nil {
		return false
	}
	defer callSlots.Release(1)
	response, err := q.member.callPeer(voter, &wire.PeerRequest{Call: wire.PeerCall_PEER_CALL_GET_TERM}, callTimeout)
	return err == nil && response.Term <= q.term && !q.member.isFenced(q.term)
}
