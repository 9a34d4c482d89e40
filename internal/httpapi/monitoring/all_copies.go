package monitoring

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/catalog"
	"syncset/internal/httpapi/rest"
	"syncset/internal/service"
	"syncset/internal/timeutil"
)

const (
	// An operation reads whole copies, so few shards are processed at once per node.
	concurrentShardsPerNode = 2
	// maxConcurrentWrites is below the number of requests at which admission control can start
	// to refuse, so an operation alone causes no refusal.
	maxConcurrentWrites = 96
	maxAttemptCount     = 5
	// queryTimeout bounds the work on one shard.
	queryTimeout = time.Hour
	// writeTimeout bounds the wait for a shard to become writable.
	writeTimeout = 10 * time.Second
	// retryInterval follows a write that was refused because of other load, or a failed query.
	retryInterval = 100 * time.Millisecond
)

var (
	errConfigurationChanged = errors.New("the shard's configuration changed during each attempt")
	errHasLogCopy           = errors.New("the shard depends on a log copy, which must keep all of its entries; repeat the request once its copies are rebuilt")
)

// copyOperation is a write without a key, and the query that waits for its result on one copy.
type copyOperation struct {
	write protocol.Write
	query func(ctx context.Context, node protocol.NodeID, copyID protocol.CopyID, seqNo uint64) (service.Checksum, error)
	// refusesLogCopies fails a shard that has one. Otherwise they are skipped, because they have no documents.
	refusesLogCopies bool
	// finish, if set, runs after all shards.
	finish func(ctx context.Context, results []*shardResult)
}

type shardResult struct {
	Index           string         `json:"index"`
	Shard           uint32         `json:"shard"`
	Copies          []copyChecksum `json:"copies"`
	shardID         protocol.ShardID
	err             error
	targetCopyCount int
}

type copyChecksum struct {
	Node string `json:"node"`
	service.Checksum
	nodeID protocol.NodeID
	copyID protocol.CopyID
	// seqNo is that of the operation's entry.
	seqNo uint64
}

// runOnAllCopies executes operation in each shard of the call's indices.
func (h *handlers) runOnAllCopies(call *rest.Call, operation copyOperation) ([]*shardResult, error) {
	if err := h.catalog.ConfirmIndices(call.GetDeadline()); err != nil {
		return nil, err
	}
	state, indices, err := h.catalog.ResolveUsableIndices(call)
	if err != nil {
		return nil, err
	}
	ctx, stopWatching := call.WatchDisconnection()
	defer stopWatching()
	if call.GetParameter("timeout") != "" { // rest.DefaultTimeout is too short for a whole cluster.
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, call.GetDeadline())
		defer cancel()
	}

	var (
		group   errgroup.Group
		results []*shardResult
	)
	writePermits := semaphore.NewWeighted(maxConcurrentWrites)
	group.SetLimit(getShardLimit(state))
	for _, index := range indices {
		for number, shard := range catalog.IterateShards(state, index) {
			result := &shardResult{Index: index.Name, Shard: number, shardID: shard.Id, err: errConfigurationChanged, targetCopyCount: int(shard.TargetCopyCount)}
			results = append(results, result)
			group.Go(func() error {
				for attempt := 0; attempt < maxAttemptCount && errors.Is(result.err, errConfigurationChanged); attempt++ {
					result.Copies, result.err = h.runOnShard(ctx, shard.Id, operation, writePermits)
				}
				return nil
			})
		}
	}
	_ = group.Wait()
	if operation.finish != nil {
		operation.finish(ctx, results)
	}
	return results, nil
}

// getShardLimit returns the number of shards that one request processes at a time.
func getShardLimit(state *cluster.State) int {
	return concurrentShardsPerNode * max(1, len(getLiveNodes(state)))
}

// runOnShard logs the operation and collects each member's result. It returns nothing
// for a deleted shard. A member that joins meanwhile may have skipped the operation, and one that
// leaves may never reach it, so a failure after a configuration change is errConfigurationChanged.
func (h *handlers) runOnShard(ctx context.Context, id protocol.ShardID, operation copyOperation, writePermits *semaphore.Weighted) ([]copyChecksum, error) {
	if err := writePermits.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	result, initialVersion, err := h.logOperation(ctx, id, operation.write)
	writePermits.Release(1)
	if err != nil {
		return nil, err
	}
	state := h.catalog.GetState()
	shard := state.GetShard(id)
	switch {
	case shard == nil:
		return nil, nil
	case shard.ConfigVersion != initialVersion:
		return nil, errConfigurationChanged
	case result.Outcome != protocol.OutcomeOK:
		return nil, fmt.Errorf("the shard did not become writable within %v", writeTimeout)
	case operation.refusesLogCopies && shard.UsesLogCopies():
		return nil, errHasLogCopy
	}
	shard = shard.OmitLogCopies()

	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	go h.cancelOnState(ctx, cancel, func(state *cluster.State) bool { return hasLostMember(shard, state.GetShard(id)) })
	var queries sync.WaitGroup
	checksums, failures := make([]copyChecksum, len(shard.InSync)), make([]error, len(shard.InSync))
	for i, member := range shard.InSync {
		queries.Go(func() {
			name := state.Nodes[member.NodeId].GetName()
			checksum, err := retryQuery(ctx, func() (service.Checksum, error) { return operation.query(ctx, member.NodeId, member.Id, result.SeqNo) })
			if err != nil {
				failures[i] = fmt.Errorf("node %s: %w", name, err)
			} else {
				checksums[i] = copyChecksum{name, checksum, member.NodeId, member.Id, result.SeqNo}
			}
		})
	}
	queries.Wait()
	err = errors.Join(failures...)
	if err != nil && h.catalog.GetState().GetShard(id).GetConfigVersion() != initialVersion {
		return nil, errConfigurationChanged
	}
	return slices.DeleteFunc(checksums, func(checksum copyChecksum) bool { return checksum.Node == "" }), err
}

// hasLostMember ignores handoffs and additions, which would use up the attempts on a shard that takes long to read.
// A member that has failed or restarted counts as lost.
func hasLostMember(queried, current *protocol.Shard) bool {
	return slices.ContainsFunc(queried.InSync, func(member *protocol.Copy) bool { return !proto.Equal(current.FindMember(member.Id), member) })
}

// logOperation also returns the shard's config_version from before the write.
func (h *handlers) logOperation(ctx context.Context, id protocol.ShardID, write protocol.Write) (result protocol.WriteResult, configVersion uint64, err error) {
	requests := []protocol.Request{{Shard: id, Writes: []protocol.Write{write}}}
	for deadline := time.Now().Add(writeTimeout); ; {
		configVersion = h.catalog.GetState().GetShard(id).GetConfigVersion()
		if err = h.catalog.Execute(requests, writeTimeout); err == nil {
			return requests[0].WriteResults[0], configVersion, nil
		}
		if !errors.Is(err, service.ErrOverloaded) || time.Now().After(deadline) || !timeutil.SleepFor(ctx, retryInterval) {
			return result, configVersion, err
		}
	}
}

// retryQuery retries, so that one broken connection does not fail the whole request.
func retryQuery[Answer any](ctx context.Context, query func() (Answer, error)) (Answer, error) {
	for attemptCount := 1; ; attemptCount++ {
		answer, err := query()
		if err == nil || attemptCount == maxAttemptCount || !timeutil.SleepFor(ctx, retryInterval) {
			return answer, err
		}
	}
}

func (h *handlers) cancelOnState(ctx context.Context, cancel context.CancelFunc, isObsolete func(*cluster.State) bool) {
	defer cancel()
	service.WaitForState(ctx, h.catalog, isObsolete)
}
