package failover

import (
	"time"

	"google.golang.org/protobuf/proto"

	"syncset/internal/core/protocol"
)

const (
	// minBatchInterval paces the Raft entries. The first change after a quiet period is not delayed;
	// those that follow it are merged. Every entry costs a delta to every node.
	minBatchInterval = 20 * time.Millisecond
	// proposalTimeout is how long a proposal may lack a result before its changes are decided again.
	proposalTimeout = 2 * time.Second
	// maxQueuedRequestCount bounds the submitted requests that are not proposed yet.
	maxQueuedRequestCount = 4096
	// maxBatchRequestCount bounds the submitted requests in one entry.
	maxBatchRequestCount = 256
	// maxBatchSize bounds their bytes, except that an entry always has room for one request.
	maxBatchSize = 1 << 20
)

// proposalQueue merges all pending changes into one Raft entry, with one entry outstanding at a time.
// The leader's own changes are derived from the current state when the entry is built, so a failed
// proposal needs no retry logic.
type proposalQueue struct {
	*clusterView
	queued      []request
	completions []completion
	stamps      stampTracker

	// lastID is that of the latest proposal, made at proposalTime.
	lastID                         uint64
	isOutstanding                  bool
	proposalTime, nextProposalTime time.Duration
	// proposed are the requests whose changes come first in the outstanding proposal, and shards have a change in it.
	proposed []request
	shards   map[protocol.ShardID]bool
}

type request struct {
	id     uint64
	change *protocol.Change
}

type completion struct {
	requestID uint64
	result    *protocol.ChangeResult
}

// SubmitRequest queues a cluster creation, a registration or an admin change for the next entry.
// Effects.CompleteRequest answers it, with a nil result if the queue is full.
func (l *Leader) SubmitRequest(now time.Duration, requestID uint64, change *protocol.Change) {
	l.advanceClock(now)
	if q := l.proposals; len(q.queued) >= maxQueuedRequestCount {
		q.completions = append(q.completions, completion{requestID: requestID})
	} else {
		q.queued, q.hasNewWork = append(q.queued, request{id: requestID, change: change}), true
	}
}

// HandleProposalResult reports a proposal's results, after HandleState for its entry. results is nil
// if the proposal failed or its outcome is unknown.
func (l *Leader) HandleProposalResult(now time.Duration, proposalID uint64, results []*protocol.ChangeResult) {
	l.advanceClock(now)
	if l.proposals.isOutstanding && proposalID == l.proposals.lastID {
		l.proposals.finishProposal(results)
	}
}

// proposeBatch proposes the queued requests and the result of collectChanges, if an entry is due.
func (q *proposalQueue) proposeBatch(collectChanges func() []*protocol.Change) {
	if q.isOutstanding && q.now-q.proposalTime >= proposalTimeout {
		q.finishProposal(nil)
		return // Its shards are reviewed first.
	}
	if !q.hasNewWork || q.isOutstanding || q.now < q.nextProposalTime && !q.skipsBatchInterval {
		return
	}
	count := countBatchRequests(q.queued)
	q.hasNewWork, q.skipsBatchInterval, q.proposed, q.queued = false, false, q.queued[:count], q.queued[count:]
	var changes []*protocol.Change
	for _, submitted := range q.proposed {
		changes = append(changes, submitted.change)
	}
	changes = append(append(changes, collectChanges()...), q.stamps.collectStamps(q.now)...)
	if len(changes) > 0 {
		q.lastID++
		q.isOutstanding, q.proposalTime, q.nextProposalTime = true, q.now, q.now+minBatchInterval
		q.effects.Propose(q.lastID, &protocol.Command{Changes: changes})
	}
}

// countBatchRequests returns how many of queued fit into the next entry.
func countBatchRequests(queued []request) int {
	size := 0
	for index, submitted := range queued {
		size += proto.Size(submitted.change)
		if index == maxBatchRequestCount || index > 0 && size > maxBatchSize {
			return index
		}
	}
	return len(queued)
}

func (q *proposalQueue) finishProposal(results []*protocol.ChangeResult) {
	for index, submitted := range q.proposed {
		finished := completion{requestID: submitted.id}
		if index < len(results) {
			finished.result = results[index]
		}
		q.completions = append(q.completions, finished)
	}
	for id := range q.shards {
		q.planner.RefreshShard(id)
		q.dirtyShards[id] = true
	}
	clear(q.shards)
	q.stamps.finishProposal(results != nil)
	q.isOutstanding, q.proposed, q.hasNewWork = false, nil, true
}

func (q *proposalQueue) completeRequests() {
	for _, finished := range q.completions {
		q.effects.CompleteRequest(finished.requestID, finished.result, q.state.Version)
	}
	q.completions = nil
}
