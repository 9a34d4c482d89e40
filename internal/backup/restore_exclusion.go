package backup

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"syncset/internal/backup/repository"
	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/service"
	"syncset/internal/timeutil"
)

const (
	// A restoring node reads a manifest every accessCheckInterval, and tolerates failures for accessTimeout.
	accessCheckInterval = 10 * time.Second
	accessTimeout       = 20 * time.Second
	// accessRecheckTimeout bounds the read that directly precedes an exclusion.
	accessRecheckTimeout = 3 * time.Second
	// maxConcurrentExclusions bounds the copies whose manifests the other members read at once.
	maxConcurrentExclusions = 64
	// maxRefusalCount bounds the unsuitable nodes that one search for replacements asks, in unused racks and again in all.
	maxRefusalCount = 3
)

// watchRestoreAccess excludes the copies that are still loading snapshotID while this node cannot read it. Their own
// jobs may repeat a request, or wait for a slot, for many minutes.
func (s *Service) watchRestoreAccess(ctx context.Context, snapshotID string) {
	for timeutil.SleepFor(ctx, accessCheckInterval) {
		s.excludeCopiesWithoutAccess(ctx, snapshotID, accessTimeout)
	}
}

func (s *Service) excludeCopiesWithoutAccess(ctx context.Context, snapshotID string, timeout time.Duration) {
	state, isLoaded := s.Node.GetState(), map[protocol.CopyID]bool{}
	for key := range s.loadedCopies.Range {
		isLoaded[key.(*restoreJob).copyID] = true
	}
	jobs := slices.DeleteFunc(s.listRestoreJobs(state), func(job restoreJob) bool {
		return job.restore.SnapshotId != snapshotID || isLoaded[job.copyID] || isCopyUnneeded(state, state.GetShard(job.shardID), job.copyID)
	})
	if len(jobs) == 0 {
		return
	}
	cause := jobs[0].checkAccess(ctx, timeout)
	if cause == nil {
		return
	}
	var exclusions errgroup.Group
	exclusions.SetLimit(maxConcurrentExclusions)
	for _, job := range jobs {
		exclusions.Go(func() error { job.excludeCopy(ctx, cause); return nil })
	}
	_ = exclusions.Wait()
}

// checkAccess returns nil once this node has read the manifest, and the latest error after timeout.
func (j restoreJob) checkAccess(ctx context.Context, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return timeutil.RetryUntilSuccess(ctx, time.Second, func(ctx context.Context) error {
		return j.useRepository(j.restore.Repository, func(r *repository.Repository) error {
			_, err := r.ReadManifest(ctx, j.restore.SnapshotId, j.source)
			return err
		})
	})
}

// isCopyUnneeded reports whether copyID is no member of shard, which has min_in_sync_copies started ones.
func isCopyUnneeded(state *cluster.State, shard *protocol.Shard, copyID protocol.CopyID) bool {
	return shard.FindMember(copyID) == nil && state.CountStartedCopies(shard) >= int(shard.MinInSyncCopies)
}

// excludeCopy lets the shard continue without this copy if it lacks space or cannot read the manifest, and
// min_in_sync_copies other nodes can load it. It reports whether the shard no longer waits for the copy.
func (j restoreJob) excludeCopy(ctx context.Context, cause error) bool {
	state := j.Node.GetState()
	shard := state.GetShard(j.shardID)
	if ctx.Err() != nil || !shard.GetIsRestoring() {
		return false
	} else if isCopyUnneeded(state, shard, j.copyID) {
		return true
	}
	report, isExcluded := j.planExclusion(ctx, state, shard, cause)
	if report == nil {
		return isExcluded
	}
	// An outage of all nodes may have ended just before their answers.
	if !j.status.lacksSpace && j.checkAccess(ctx, accessRecheckTimeout) == nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	if j.sendRequest(ctx, newReportRequest(report)) != nil || !isExcluded {
		return false
	}
	j.Logger.Warn("a restore continues without this node's copy", "shard", j.shardID, "copy", j.copyID, "error", cause)
	return true
}

// planExclusion returns the report to send, if any, and whether the shard then no longer waits for the copy. If the
// other copies suffice but too few of them are started members, only a primary acts: it gives up its role, so that
// they can become such.
func (j restoreJob) planExclusion(ctx context.Context, state *cluster.State, shard *protocol.Shard, cause error) (report *protocol.RestoreReport, isExcluded bool) {
	report = j.buildFailureReport(cause)
	report.ConfigVersion, report.ExcludedCopyId = shard.ConfigVersion, j.copyID
	var readerNodeIDs []protocol.NodeID
	for _, reader := range j.listReaders(ctx, state, shard) {
		readerNodeIDs = append(readerNodeIDs, reader.NodeId)
		if report.SuccessorCopyId == 0 && shard.FindMember(reader.Id) != nil && state.IsCopyStarted(reader) {
			report.SuccessorCopyId = reader.Id
		}
	}
	if report.SuccessorCopyId == 0 && shard.ResolveHandoff().PrimaryCopyId != j.copyID {
		return nil, false
	}
	report.ReplacementNodeIds = j.findReplacements(ctx, state, shard, readerNodeIDs)
	hasReplacements := len(report.ReplacementNodeIds) > 0
	switch {
	case len(readerNodeIDs)+len(report.ReplacementNodeIds) < int(shard.MinInSyncCopies):
		return nil, false
	case report.SuccessorCopyId == 0:
		report.ReplacementNodeIds = append(readerNodeIDs, report.ReplacementNodeIds...)
	case !hasReplacements && !state.CanExcludeRestoringMember(shard, j.copyID):
		member := shard.FindMember(j.copyID)
		return nil, member == nil || member.IsFailed
	}
	return report, hasReplacements || state.IsSpareMember(shard, j.copyID)
}

// listReaders returns the other copies of shard whose nodes can load them.
func (j restoreJob) listReaders(ctx context.Context, state *cluster.State, shard *protocol.Shard) (readers []*protocol.Copy) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	for listed := range shard.IterateCopies {
		if listed.Id != j.copyID && state.IsNodeAlive(listed.NodeId) && j.canLoadCopy(ctx, listed.NodeId, listed.Id) {
			readers = append(readers, listed)
		}
	}
	return readers
}

// findReplacements returns nodes without a copy of shard that can load one, until they and readerNodeIDs are
// min_in_sync_copies. The order is random, so that a later search asks other nodes, and shards spread over all.
// A rack with a refusal is asked last, because all of its nodes may lack access.
func (j restoreJob) findReplacements(ctx context.Context, state *cluster.State, shard *protocol.Shard, readerNodeIDs []protocol.NodeID) (nodeIDs []protocol.NodeID) {
	candidateIDs, isSkipped := state.ListLiveNodeIDs(), map[protocol.NodeID]bool{}
	rackCopyCounts, rackRefusalCounts := map[string]int{}, map[string]int{}
	rand.Shuffle(len(candidateIDs), func(a, b int) { candidateIDs[a], candidateIDs[b] = candidateIDs[b], candidateIDs[a] })
	for listed := range shard.IterateCopies {
		isSkipped[listed.NodeId] = true
	}
	for _, id := range readerNodeIDs {
		rackCopyCounts[state.Nodes[id].Rack]++
	}
	compareRacks := func(a, b protocol.NodeID) int {
		rackA, rackB := state.Nodes[a].Rack, state.Nodes[b].Rack
		return cmp.Or(cmp.Compare(rackRefusalCounts[rackA], rackRefusalCounts[rackB]), cmp.Compare(rackCopyCounts[rackA], rackCopyCounts[rackB]))
	}
	for _, allowsSharedRack := range []bool{false, true} {
		passContext, cancel := context.WithTimeout(ctx, probeTimeout)
		for refusalCount := 0; len(readerNodeIDs)+len(nodeIDs) < int(shard.MinInSyncCopies) && refusalCount < maxRefusalCount && passContext.Err() == nil; {
			eligibleIDs := slices.DeleteFunc(slices.Clone(candidateIDs), func(id protocol.NodeID) bool {
				return isSkipped[id] || state.Nodes[id].IsDraining || rackCopyCounts[state.Nodes[id].Rack] > 0 && !allowsSharedRack
			})
			if len(eligibleIDs) == 0 {
				break
			}
			id := slices.MinFunc(eligibleIDs, compareRacks)
			if isSkipped[id] = true; j.canLoadCopy(passContext, id, 0) {
				nodeIDs = append(nodeIDs, id)
				rackCopyCounts[state.Nodes[id].Rack]++
			} else {
				refusalCount++
				rackRefusalCounts[state.Nodes[id].Rack]++
			}
		}
		cancel()
	}
	return nodeIDs
}

// canLoadCopy reports whether the node can read the manifest, and has space for copyID, which is zero for a new copy.
func (j restoreJob) canLoadCopy(ctx context.Context, nodeID protocol.NodeID, copyID protocol.CopyID) bool {
	response, err := j.Node.CallRepository(ctx, nodeID, &service.RepositoryRequest{
		Operation: service.RepositoryCheckManifest, Repository: j.restore.Repository,
		Snapshot: &service.Backup{ID: j.restore.SnapshotId}, Name: j.source.IndexUUID, ShardNumber: j.source.Number, CopyID: copyID,
	})
	return err == nil && response.Failure == ""
}

// checkSpace returns nil if copyID has reserved its space or holds its data, or if the shard of manifest fits.
func (s *Service) checkSpace(copyID protocol.CopyID, manifest *repository.ShardManifest) error {
	reservedSizes, unreservedSize := s.Space.ListIncomingCopies()
	if _, isReserved := reservedSizes[copyID]; isReserved {
		return nil
	} else if _, loadedSize := s.Engine.GetCopyStats(copyID); loadedSize > 0 {
		return nil
	}
	size := manifest.Records.Size
	for _, table := range manifest.Contents.ListTables() {
		size += table.Size
	}
	if size > unreservedSize {
		return fmt.Errorf("the shard has size=%d, which exceeds unreservedSize=%d", size, unreservedSize)
	}
	return nil
}
