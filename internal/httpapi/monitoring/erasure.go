package monitoring

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/service"
	"syncset/internal/timeutil"
)

// staleCopyTimeout bounds the wait for a node to drop a copy that its shard no longer lists. dueDeletionTimeout applies
// instead if the shard is green, because the node then deletes the copy after a check that itself takes 5 s.
const (
	staleCopyTimeout   = 5 * time.Second
	dueDeletionTimeout = 15 * time.Second
)

var (
	errNodeDown    = errors.New("it is down, and its disk may hold deleted documents; start it, or run `syncset remove-node` and wipe its disk")
	errDeletionDue = errors.New("repeat the request")
	errCopiesMoved = errors.New("it received a copy during the erasure; repeat the request")
)

// nodeErasure removes deleted documents from the rest of one node, after a force merge of the in-sync copies. Any
// node may have held a copy once, and nothing records which, so every node needs one.
type nodeErasure struct {
	*handlers
	node *protocol.Node
	// mergeSeqNos has the entry of each shard's force merge. mergedCopies are those on node that have executed it.
	mergeSeqNos  map[protocol.ShardID]uint64
	mergedCopies map[protocol.CopyID]bool
	// caughtUpCopies are the mergedCopies that were not members during the force merge.
	caughtUpCopies []service.CopyReport
	err            error
}

// eraseNodes returns the error of each node that failed. It omits replaced nodes, whose disks are lost.
// It adds the copies that have caught up on the other nodes to results.
func (h *handlers) eraseNodes(ctx context.Context, results []*shardResult) map[protocol.NodeID]error {
	mergeSeqNos, erasures := map[protocol.ShardID]uint64{}, map[protocol.NodeID]*nodeErasure{}
	addNewNodes := func() {
		for id, node := range h.catalog.GetState().Nodes {
			if !node.IsReplaced && erasures[id] == nil {
				erasures[id] = &nodeErasure{handlers: h, node: node, mergeSeqNos: mergeSeqNos, mergedCopies: map[protocol.CopyID]bool{}}
			}
		}
	}
	addNewNodes()
	for _, result := range results {
		for _, member := range result.Copies {
			if erasure := erasures[member.nodeID]; erasure != nil && result.err == nil {
				mergeSeqNos[result.shardID], erasure.mergedCopies[member.copyID] = member.seqNo, true
			}
		}
	}
	// A new copy can catch up from a log that is not erased yet, so the last step starts after all erasures.
	for _, step := range []func(*nodeErasure, context.Context) error{(*nodeErasure).eraseNode, (*nodeErasure).checkNoCopyArrived} {
		addNewNodes()
		var steps sync.WaitGroup
		for _, erasure := range erasures {
			steps.Go(func() { erasure.runStep(ctx, step) })
		}
		steps.Wait()
	}
	failures, caughtUpCopies := map[protocol.NodeID]error{}, map[protocol.ShardID][]copyChecksum{}
	for id, erasure := range erasures {
		if erasure.err != nil {
			failures[id] = fmt.Errorf("node %s: %w", erasure.node.Name, erasure.err)
			continue
		}
		for _, stored := range erasure.caughtUpCopies {
			caughtUpCopies[stored.Shard] = append(caughtUpCopies[stored.Shard], copyChecksum{Node: erasure.node.Name, nodeID: id, copyID: stored.Copy})
		}
	}
	for _, result := range results {
		result.Copies = append(result.Copies, caughtUpCopies[result.shardID]...)
	}
	return failures
}

// runStep does nothing after a failed step.
func (e *nodeErasure) runStep(ctx context.Context, step func(*nodeErasure, context.Context) error) {
	isDown := func(state *cluster.State) bool { return !state.IsNodeAlive(e.node.Id) }
	if e.err == nil && isDown(e.catalog.GetState()) {
		e.err = errNodeDown
	}
	if e.err != nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	go e.cancelOnState(ctx, cancel, isDown)
	e.err = step(e, ctx)
}

func (e *nodeErasure) eraseNode(ctx context.Context) error {
	for startTime := time.Now(); ; {
		err := cmp.Or(e.checkLogStarts(), e.mergeStaleCopies(ctx))
		if err == nil {
			_, err = retryQuery(ctx, func() (any, error) {
				if err := e.checkQuarantine(ctx); err != nil {
					return nil, err
				}
				// Every copy has executed the merge or is dropped, so none can still save an earlier entry.
				return nil, errors.Join(e.catalog.EraseLog(ctx, e.node.Id), e.catalog.DiscardQuarantine(ctx, e.node.Id, slices.Collect(maps.Keys(e.mergeSeqNos)), true))
			})
			return err
		}
		timeout := staleCopyTimeout
		if errors.Is(err, errDeletionDue) {
			timeout = dueDeletionTimeout
		}
		if errors.Is(err, errDiskFull) || time.Since(startTime) > timeout || !timeutil.SleepFor(ctx, retryInterval) {
			return err
		}
	}
}

// checkQuarantine protects the unproven writes on a node of release 0.5.0, which would discard them.
func (e *nodeErasure) checkQuarantine(ctx context.Context) error {
	if e.node.MaxClusterVersion >= cluster.Version6 {
		return nil
	}
	report, err := e.catalog.GetNodeReport(ctx, e.node.Id)
	if err != nil {
		return err
	}
	for _, id := range report.Quarantine.UnprovenShardIDs {
		if e.mergeSeqNos[id] != 0 {
			return service.NewUnprovenWritesError(id)
		}
	}
	return nil
}

// checkLogStarts fails while the node keeps its log for the replacement of a log copy, because the erasure would wait for that.
func (e *nodeErasure) checkLogStarts() error {
	for shard := range e.catalog.GetState().IterateShards {
		if shard.UsesLogCopies() && shard.OmitLogCopies().FindIntactCopy(e.node.Id).GetVerifiedIncarnation() != 0 {
			return fmt.Errorf("it keeps the log of shard id %d: %w", shard.Id, errHasLogCopy)
		}
	}
	return nil
}

// mergeStaleCopies waits for the copies that are catching up. It fails while the node has an unlisted copy.
func (e *nodeErasure) mergeStaleCopies(ctx context.Context) error {
	staleCopies, err := e.listStaleCopies(ctx)
	for _, stale := range staleCopies {
		state := e.catalog.GetState()
		switch shard := state.GetShard(stale.Shard); {
		case shard.IsCopyKept(stale.Copy, e.node.Id):
			return fmt.Errorf("it keeps copy %d of shard id %d from before an accepted data loss; run `syncset discard-kept-copies`", stale.Copy, stale.Shard)
		case shard.FindMember(stale.Copy).GetIsLogCopy():
			return errHasLogCopy
		case shard != nil && !shard.IsCopyListed(stale.Copy, e.node.Id) && state.GetShardHealth(shard) == cluster.HealthGreen:
			return fmt.Errorf("it still has copy %d of shard id %d, which is no longer listed; %w", stale.Copy, stale.Shard, errDeletionDue)
		case !shard.IsCopyListed(stale.Copy, e.node.Id):
			return fmt.Errorf("it still has copy %d of shard id %d, which is no longer listed; repeat the request once the cluster is green", stale.Copy, stale.Shard)
		}
		if err := e.waitForRecoveringCopy(ctx, e.node.Id, stale.Copy, e.mergeSeqNos[stale.Shard]); err != nil {
			return fmt.Errorf("copy %d of shard id %d is catching up: %w", stale.Copy, stale.Shard, err)
		}
		e.mergedCopies[stale.Copy], e.caughtUpCopies = true, append(e.caughtUpCopies, stale)
	}
	return err
}

func (e *nodeErasure) checkNoCopyArrived(ctx context.Context) error {
	staleCopies, err := e.listStaleCopies(ctx)
	for _, stale := range staleCopies {
		if e.mergeSeqNos[stale.Shard] != 0 {
			return errCopiesMoved
		}
	}
	return err
}

// listStaleCopies returns the node's copies of deleted shards, and those of merged shards that have not executed the merge.
func (e *nodeErasure) listStaleCopies(ctx context.Context) (staleCopies []service.CopyReport, _ error) {
	report, err := retryQuery(ctx, func() (*service.NodeReport, error) { return e.catalog.GetNodeReport(ctx, e.node.Id) })
	if err != nil {
		return nil, err
	}
	state := e.catalog.GetState()
	for _, stored := range report.Copies {
		isDeleted := state.GetShard(stored.Shard) == nil && state.HasIssuedCopy(stored.Shard, stored.Copy)
		if isDeleted || e.mergeSeqNos[stored.Shard] != 0 && !e.mergedCopies[stored.Copy] {
			staleCopies = append(staleCopies, stored)
		}
	}
	return staleCopies, nil
}
