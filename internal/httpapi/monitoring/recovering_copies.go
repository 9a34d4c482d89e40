package monitoring

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/service"
	"syncset/internal/timeutil"
)

const (
	// diskCheckInterval is the time between checks of the disk of a copy that is catching up.
	diskCheckInterval = time.Second
	// unavailableCopyTimeout bounds the retries for copies that do not answer. It exceeds the 10 s for which
	// the control plane delays the readmission of a node that was only late.
	unavailableCopyTimeout = 15 * time.Second
)

var (
	errDiskFull        = errors.New("its disk is full; free space, or repeat the request once the copy is rebuilt elsewhere")
	errCopyUnavailable = errors.New("it is down or no longer has the copy; repeat the request once the cluster is green")
)

// mergeRecoveringCopies completes each result that has fewer members than its shard's target. A copy outside the
// in-sync set follows the log, and so executes the force merge too. The result fails unless all listed copies have.
func (h *handlers) mergeRecoveringCopies(ctx context.Context, results []*shardResult) {
	pendingResults := slices.DeleteFunc(slices.Clone(results), func(result *shardResult) bool {
		return result.err != nil || len(result.Copies) == 0 || len(result.Copies) >= result.targetCopyCount
	})
	var deadline time.Time
	for {
		var group errgroup.Group
		group.SetLimit(getShardLimit(h.catalog.GetState()))
		for _, result := range pendingResults {
			group.Go(func() error {
				result.err = h.mergeListedCopies(ctx, result)
				return nil
			})
		}
		_ = group.Wait()
		pendingResults = slices.DeleteFunc(pendingResults, func(result *shardResult) bool { return result.err == nil || errors.Is(result.err, errDiskFull) })
		if deadline.IsZero() {
			deadline = time.Now().Add(unavailableCopyTimeout)
		}
		if len(pendingResults) == 0 || time.Now().After(deadline) || !timeutil.SleepFor(ctx, retryInterval) {
			return
		}
	}
}

// mergeListedCopies waits for each listed copy with documents that result lacks, and adds it.
func (h *handlers) mergeListedCopies(ctx context.Context, result *shardResult) (err error) {
	state, seqNo := h.catalog.GetState(), result.Copies[0].seqNo
	shard := state.GetShard(result.shardID).OmitLogCopies()
	for _, listed := range slices.Concat(shard.GetInSync(), shard.GetRecovering()) {
		if slices.ContainsFunc(result.Copies, func(merged copyChecksum) bool { return merged.copyID == listed.Id }) {
			continue
		}
		name := state.Nodes[listed.NodeId].GetName()
		if copyError := h.waitForListedCopy(ctx, shard.Id, listed, seqNo); copyError != nil {
			err = errors.Join(err, fmt.Errorf("copy %d on node %s is not in sync: %w", listed.Id, name, copyError))
		} else {
			result.Copies = append(result.Copies, copyChecksum{Node: name, nodeID: listed.NodeId, copyID: listed.Id, seqNo: seqNo})
		}
	}
	return err
}

// waitForListedCopy fails with errCopyUnavailable once the copy's node is down, or its shard no longer lists it.
func (h *handlers) waitForListedCopy(ctx context.Context, shardID protocol.ShardID, listed *protocol.Copy, seqNo uint64) error {
	isUnavailable := func(state *cluster.State) bool {
		return !state.IsNodeAlive(listed.NodeId) || !state.GetShard(shardID).IsCopyListed(listed.Id, listed.NodeId)
	}
	if isUnavailable(h.catalog.GetState()) {
		return errCopyUnavailable
	}
	ctx, cancelTimeout := context.WithTimeout(ctx, queryTimeout)
	defer cancelTimeout()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go h.cancelOnState(ctx, func() { cancel(errCopyUnavailable) }, isUnavailable)
	return h.waitForRecoveringCopy(ctx, listed.NodeId, listed.Id, seqNo)
}

// waitForRecoveringCopy fails with errDiskFull if the copy has not applied seqNo and its disk is full, since it then receives no entries.
func (h *handlers) waitForRecoveringCopy(ctx context.Context, node protocol.NodeID, copyID protocol.CopyID, seqNo uint64) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	lacksEntry := func(stored service.CopyReport) bool { return stored.Copy == copyID && stored.AppliedSeqNo < seqNo }
	go func() {
		for timeutil.SleepFor(ctx, diskCheckInterval) {
			if report, err := h.catalog.GetNodeReport(ctx, node); err == nil && report.IsDiskFull && slices.ContainsFunc(report.Copies, lacksEntry) {
				cancel(errDiskFull)
			}
		}
	}()
	if err := h.catalog.WaitForForceMerge(ctx, node, copyID, seqNo); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}
