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

	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/catalog"
	"syncset/internal/httpapi/rest"
	"syncset/internal/service"
	"syncset/internal/timeutil"
)

const (
	// Hashing a copy reads all of it, so few shards are verified at once per node.
	concurrentShardsPerNode = 2
	// maxConcurrentChecksumWrites is below the number of requests at which admission control can start
	// to refuse, so a verification alone causes no refusal.
	maxConcurrentChecksumWrites = 96
	maxVerifyAttemptCount       = 5
	// checksumTimeout bounds the hashing of one shard.
	checksumTimeout = time.Hour
	// checksumWriteTimeout bounds the wait for a shard to become writable.
	checksumWriteTimeout = 10 * time.Second
	// verifyRetryInterval follows a write that was refused because of other load, or a failed query.
	verifyRetryInterval = 100 * time.Millisecond
)

var errConfigurationChanged = errors.New("the shard's configuration changed during each attempt")

type verifyResponse struct {
	ShardCount int `json:"shard_count"`
	CopyCount  int `json:"copy_count"`
	// UncomparedCount is the number of copies that the indices ask for and CopyCount lacks.
	UncomparedCount int               `json:"uncompared_copy_count"`
	Differences     []shardComparison `json:"differences"`
	Errors          []string          `json:"errors"`
}

type shardComparison struct {
	Index           string         `json:"index"`
	Shard           uint32         `json:"shard"`
	Copies          []copyChecksum `json:"copies"`
	err             error
	targetCopyCount int
}

type copyChecksum struct {
	Node string `json:"node"`
	service.Checksum
}

// handleVerify compares all in-sync copies of each shard at one log position.
func (h *handlers) handleVerify(call *rest.Call) error {
	h.catalog.GetRecentState(call)
	if _, err := h.catalog.ConfirmIndexList(call.GetDeadline()); err != nil {
		return err
	}
	state, indices, err := h.catalog.ResolveIndices(call)
	if err != nil {
		return err
	}
	ctx, stopWatching := call.WatchDisconnection()
	defer stopWatching()
	if call.GetParameter("timeout") != "" { // rest.DefaultTimeout is too short to hash a whole cluster.
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, call.GetDeadline())
		defer cancel()
	}

	var (
		group       errgroup.Group
		comparisons []*shardComparison
	)
	writePermits := semaphore.NewWeighted(maxConcurrentChecksumWrites)
	group.SetLimit(concurrentShardsPerNode * max(1, len(getLiveNodes(state))))
	for _, index := range indices {
		for number, shard := range catalog.IterateShards(state, index) {
			comparison := &shardComparison{Index: index.Name, Shard: number, err: errConfigurationChanged, targetCopyCount: int(shard.TargetCopyCount)}
			comparisons = append(comparisons, comparison)
			group.Go(func() error {
				for attempt := 0; attempt < maxVerifyAttemptCount && errors.Is(comparison.err, errConfigurationChanged); attempt++ {
					comparison.Copies, comparison.err = h.computeChecksums(ctx, shard.Id, writePermits)
				}
				return nil
			})
		}
	}
	_ = group.Wait()

	response := verifyResponse{ShardCount: len(comparisons), Differences: []shardComparison{}, Errors: []string{}}
	for _, comparison := range comparisons {
		// A moving shard briefly has a further member. It is compared, but not counted.
		comparedCount := min(len(comparison.Copies), comparison.targetCopyCount)
		response.CopyCount += comparedCount
		response.UncomparedCount += comparison.targetCopyCount - comparedCount
		if comparison.err != nil {
			response.Errors = append(response.Errors, fmt.Sprintf("[%s][%d]: %v", comparison.Index, comparison.Shard, comparison.err))
		}
		if slices.ContainsFunc(comparison.Copies, func(other copyChecksum) bool { return other.Checksum != comparison.Copies[0].Checksum }) {
			response.Differences = append(response.Differences, *comparison)
		}
	}
	return call.WriteJSON(response)
}

// computeChecksums logs a checksum operation and collects each member's result. It returns nothing
// for a deleted shard. A member that joins meanwhile may have skipped the operation, and one that
// leaves may never reach it, so a failure after a configuration change is errConfigurationChanged.
func (h *handlers) computeChecksums(ctx context.Context, id protocol.ShardID, writePermits *semaphore.Weighted) ([]copyChecksum, error) {
	if err := writePermits.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	result, initialVersion, err := h.writeChecksumOperation(ctx, id)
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
		return nil, fmt.Errorf("the shard did not become writable within %v", checksumWriteTimeout)
	}

	ctx, cancel := context.WithTimeout(ctx, checksumTimeout)
	defer cancel()
	go h.cancelOnConfigurationChange(ctx, cancel, shard)
	var queries sync.WaitGroup
	checksums, failures := make([]copyChecksum, len(shard.InSync)), make([]error, len(shard.InSync))
	for i, member := range shard.InSync {
		queries.Go(func() {
			name := state.Nodes[member.NodeId].GetName()
			if checksum, err := h.queryChecksum(ctx, member, result.SeqNo); err != nil {
				failures[i] = fmt.Errorf("node %s: %w", name, err)
			} else {
				checksums[i] = copyChecksum{name, checksum}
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

// writeChecksumOperation also returns the shard's config_version from before the write.
func (h *handlers) writeChecksumOperation(ctx context.Context, id protocol.ShardID) (result protocol.WriteResult, configVersion uint64, err error) {
	requests := []protocol.Request{{Shard: id, Writes: []protocol.Write{{Action: protocol.ActionChecksum}}}}
	for deadline := time.Now().Add(checksumWriteTimeout); ; {
		configVersion = h.catalog.GetState().GetShard(id).GetConfigVersion()
		if err = h.catalog.Execute(requests, checksumWriteTimeout); err == nil {
			return requests[0].WriteResults[0], configVersion, nil
		}
		if !errors.Is(err, service.ErrOverloaded) || time.Now().After(deadline) || !timeutil.SleepFor(ctx, verifyRetryInterval) {
			return result, configVersion, err
		}
	}
}

// queryChecksum retries, so that one broken connection does not fail the whole verification.
func (h *handlers) queryChecksum(ctx context.Context, member *protocol.Copy, seqNo uint64) (service.Checksum, error) {
	for attemptCount := 1; ; attemptCount++ {
		checksum, err := h.catalog.GetChecksum(ctx, member.NodeId, member.Id, seqNo)
		if err == nil || attemptCount == maxVerifyAttemptCount || !timeutil.SleepFor(ctx, verifyRetryInterval) {
			return checksum, err
		}
	}
}

func (h *handlers) cancelOnConfigurationChange(ctx context.Context, cancel context.CancelFunc, shard *protocol.Shard) {
	defer cancel()
	for {
		changed := h.catalog.GetStateChanged()
		if h.catalog.GetState().GetShard(shard.Id).GetConfigVersion() != shard.ConfigVersion {
			return
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}
