package failover

import (
	"slices"
	"time"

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
)

// batcher merges all pending changes into one Raft entry, with one batch outstanding at a time. The
// leader's own changes are derived from the current state when the batch is built, so a failed
// proposal needs no retry logic.
type batcher struct {
	requests      []request
	completions   []completion
	shardChanges  map[protocol.ShardID]*protocol.ShardChange
	damageReports map[protocol.CopyID]*protocol.DamageReport

	// proposals holds the requests of each outstanding proposal. Their changes come first in its command.
	proposals map[uint64][]request
	// firstProposalID and lastProposalID are the range of the latest batch.
	firstProposalID, lastProposalID uint64
	// proposedShards have a change in the outstanding batch.
	proposedShards               map[protocol.ShardID]bool
	batchTime, earliestBatchTime time.Duration
}

type request struct {
	id     uint64
	change *protocol.Change
}

type completion struct {
	requestID uint64
	result    *protocol.ChangeResult
}

func newBatcher() batcher {
	return batcher{
		shardChanges:   map[protocol.ShardID]*protocol.ShardChange{},
		damageReports:  map[protocol.CopyID]*protocol.DamageReport{},
		proposals:      map[uint64][]request{},
		proposedShards: map[protocol.ShardID]bool{},
	}
}

// SubmitRequest queues a cluster creation, a registration or an admin change for the next entry.
// Effects.CompleteRequest answers it, with a nil result if the queue is full.
func (l *Leader) SubmitRequest(now time.Duration, requestID uint64, change *protocol.Change) {
	l.advanceClock(now)
	if len(l.requests) >= maxQueuedRequestCount {
		l.completions = append(l.completions, completion{requestID: requestID})
		return
	}
	l.requests = append(l.requests, request{id: requestID, change: change})
	l.hasNewWork = true
}

// queueShardChange keeps the latest change of each shard's primary.
func (l *Leader) queueShardChange(node protocol.NodeID, change *protocol.ShardChange) {
	shard := l.state.GetShard(change.GetShardId()).ResolveHandoff()
	if l.state.FindPrimaryNode(shard).GetId() == node && shard.ConfigVersion == change.ConfigVersion && shard.PrimaryTerm == change.PrimaryTerm {
		l.shardChanges[shard.Id] = change
		l.recordRemovalRequest(shard, change)
		l.hasNewWork = true
	}
}

func (l *Leader) queueDamageReport(node protocol.NodeID, report *protocol.DamageReport) {
	if damaged := l.state.GetShard(report.GetShardId()).FindCopy(report.GetCopyId()); damaged.GetNodeId() == node && !damaged.IsDamaged {
		l.damageReports[report.CopyId] = report
		l.hasNewWork = true
	}
}

func (l *Leader) proposeBatch() {
	if !l.hasNewWork || len(l.proposals) > 0 || l.now < l.earliestBatchTime {
		return
	}
	l.hasNewWork = false
	requests := l.requests[:min(len(l.requests), maxBatchRequestCount)]
	l.requests = l.requests[len(requests):]
	var changes []*protocol.Change
	for _, submitted := range requests {
		changes = append(changes, submitted.change)
	}
	changes = slices.Concat(changes, l.collectNodeChanges(), l.collectCatalogChanges(), l.collectShardChanges())
	if len(changes) == 0 {
		return
	}
	l.firstProposalID, l.batchTime = l.lastProposalID+1, l.now
	if !l.options.DisableBatching {
		l.earliestBatchTime = l.now + minBatchInterval
		l.proposeChanges(changes, requests)
		return
	}
	for index := range changes {
		l.proposeChanges(changes[index:index+1], requests[min(index, len(requests)):min(index+1, len(requests))])
	}
}

func (l *Leader) proposeChanges(changes []*protocol.Change, requests []request) {
	l.lastProposalID++
	l.proposals[l.lastProposalID] = requests
	l.effects.Propose(l.lastProposalID, &protocol.Command{Changes: changes})
}

// collectNodeChanges proposes each liveness that differs from the state, and deletes replaced nodes
// that no shard lists.
func (l *Leader) collectNodeChanges() (changes []*protocol.Change) {
	for _, monitor := range l.monitorList {
		switch record := monitor.record; {
		case record.IsAlive != monitor.status.IsUp:
			changes = append(changes, &protocol.Change{Operation: &protocol.Change_SetLiveness{
				SetLiveness: &protocol.Liveness{NodeId: record.Id, Incarnation: record.Incarnation, IsAlive: monitor.status.IsUp},
			}})
		case record.IsReplaced && len(l.planner.ListShardsOnNode(record.Id)) == 0 && !l.mayAwaitNode(record):
			changes = append(changes, &protocol.Change{Operation: &protocol.Change_DeleteReplacedNode{DeleteReplacedNode: record.Id}})
		}
	}
	return changes
}

// collectShardChanges returns at most one change per shard, since a second one would fail its
// compare-and-set. The kinds are in order of priority. A shard with a promotion attempt gets no
// routine change, which would void the seal, and one with a successor waits for that copy's request.
func (l *Leader) collectShardChanges() (changes []*protocol.Change) {
	addChange := func(id protocol.ShardID, change *protocol.Change) {
		l.proposedShards[id] = true
		changes = append(changes, change)
	}
	isChanging := func(id protocol.ShardID) bool { return l.proposedShards[id] || l.attempts[id] != nil }
	isBusy := func(id protocol.ShardID) bool {
		return isChanging(id) || l.state.GetShard(id).GetSuccessorCopyId() != 0
	}

	for _, copyID := range listSortedKeys(l.damageReports) {
		report := l.damageReports[copyID]
		addChange(report.ShardId, &protocol.Change{Operation: &protocol.Change_ReportDamage{ReportDamage: report}})
	}
	for _, id := range listSortedKeys(l.attempts) {
		if l.proposedShards[id] {
			continue
		}
		if change := l.concludeAttempt(l.state.GetShard(id).ResolveHandoff(), l.attempts[id]); change != nil {
			addChange(id, change)
		}
	}
	for _, id := range listSortedKeys(l.shardChanges) {
		if change := l.shardChanges[id]; !isChanging(id) && l.state.GetShard(id).GetConfigVersion() == change.ConfigVersion {
			addChange(id, &protocol.Change{Operation: &protocol.Change_ChangeShard{ChangeShard: change}})
		}
	}
	for _, id := range listSortedKeys(l.degradedShards) {
		shard := l.state.GetShard(id)
		if failedIDs := l.listRemovableMembers(shard); len(failedIDs) > 0 && !isBusy(id) {
			addChange(id, buildPlacementChange(&protocol.Placement{ShardId: id, ConfigVersion: shard.ConfigVersion, FailedCopyIds: failedIDs}))
		}
	}
	for _, id := range listSortedKeys(l.handoffShards) {
		shard := l.state.GetShard(id)
		if successor := l.chooseSuccessor(shard); successor != nil && !isBusy(id) {
			l.planner.CountNewPrimary(id, successor.NodeId)
			addChange(id, buildPlacementChange(&protocol.Placement{ShardId: id, ConfigVersion: shard.ConfigVersion, SuccessorCopyId: successor.Id}))
		}
	}
	clear(l.handoffShards)
	clear(l.damageReports)
	clear(l.shardChanges)
	clear(l.degradedShards)

	isUnplannable := func(id protocol.ShardID) bool { return isBusy(id) || l.isUnpublished(id) }
	plan := l.planner.BuildPlan(isUnplannable, len(changes) == 0 && l.allowsBalancing())
	for _, placement := range plan.Placements {
		addChange(placement.ShardId, buildPlacementChange(placement))
	}
	return changes
}

// allowsBalancing is false during a failover, and while a node that is down may still return.
func (l *Leader) allowsBalancing() bool {
	return l.now >= l.balancingStartTime && l.now >= l.graceEndTime && len(l.attempts) == 0 &&
		!slices.ContainsFunc(l.monitorList, func(monitor *nodeMonitor) bool {
			return !monitor.status.IsUp && !monitor.status.NeedsRebuild && !monitor.record.IsDraining
		})
}

func buildPlacementChange(placement *protocol.Placement) *protocol.Change {
	return &protocol.Change{Operation: &protocol.Change_Place{Place: placement}}
}

// HandleProposalResult reports a proposal's results, after HandleState for its entry. results is nil
// if the proposal failed or its outcome is unknown.
func (l *Leader) HandleProposalResult(now time.Duration, proposalID uint64, results []*protocol.ChangeResult) {
	l.advanceClock(now)
	l.finishProposal(proposalID, results)
}

func (l *Leader) finishProposal(proposalID uint64, results []*protocol.ChangeResult) {
	requests, isOutstanding := l.proposals[proposalID]
	if !isOutstanding {
		return
	}
	for index, submitted := range requests {
		finished := completion{requestID: submitted.id}
		if index < len(results) {
			finished.result = results[index]
		}
		l.completions = append(l.completions, finished)
	}
	delete(l.proposals, proposalID)
	if len(l.proposals) > 0 {
		return
	}
	for id := range l.proposedShards {
		l.planner.RefreshShard(id)
		l.dirtyShards[id] = true
	}
	clear(l.proposedShards)
	l.hasNewWork = true
}

func (l *Leader) expireProposals() {
	if l.now-l.batchTime >= proposalTimeout {
		for _, proposalID := range listSortedKeys(l.proposals) {
			l.finishProposal(proposalID, nil)
		}
	}
}

func (l *Leader) completeRequests() {
	for _, finished := range l.completions {
		l.effects.CompleteRequest(finished.requestID, finished.result, l.state.Version)
	}
	l.completions = nil
}
