package backup

import (
	"context"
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
		return job.restore.SnapshotId != snapshotID || isLoaded[job.copyID] || !state.CanExcludeRestoringMember(state.GetShard(job.shardID), job.copyID)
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

// excludeCopy lets the shard continue without this copy if it cannot read the manifest, and min_in_sync_copies other
// copies can. If too few of those are started members, only a primary acts: it gives up its role, so that they can
// become such. It reports whether the shard no longer waits for the copy.
func (j restoreJob) excludeCopy(ctx context.Context, cause error) bool {
	state := j.Node.GetState()
	shard := state.GetShard(j.shardID)
	if ctx.Err() != nil || !shard.GetIsRestoring() {
		return false
	} else if shard.FindMember(j.copyID) == nil {
		return state.CountStartedCopies(shard) >= int(shard.MinInSyncCopies)
	} else if !state.CanExcludeRestoringMember(shard, j.copyID) {
		return false
	}
	readers, isSpare := j.listReaders(ctx, state, shard), state.IsSpareMember(shard, j.copyID)
	successors := slices.DeleteFunc(slices.Clone(readers), func(reader *protocol.Copy) bool {
		return shard.FindMember(reader.Id) == nil || !state.IsCopyStarted(reader)
	})
	if isSpare {
		readers = successors
	}
	// An outage of all nodes may have ended just before their answers.
	if len(readers) < int(shard.MinInSyncCopies) || j.checkAccess(ctx, accessRecheckTimeout) == nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	report := j.buildFailureReport(cause)
	report.ConfigVersion, report.ExcludedCopyId = shard.ConfigVersion, j.copyID
	if len(successors) > 0 {
		report.SuccessorCopyId = successors[0].Id
	}
	if j.sendRequest(ctx, newReportRequest(report)) != nil || !isSpare {
		return false
	}
	j.Logger.Warn("a restore continues without this node's copy", "shard", j.shardID, "copy", j.copyID, "error", cause)
	return true
}

// listReaders returns the other copies of shard whose nodes can read the manifest.
func (j restoreJob) listReaders(ctx context.Context, state *cluster.State, shard *protocol.Shard) (readers []*protocol.Copy) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	for listed := range shard.IterateCopies {
		if listed.Id == j.copyID || !state.IsNodeAlive(listed.NodeId) {
			continue
		}
		response, err := j.Node.CallRepository(ctx, listed.NodeId, &service.RepositoryRequest{
			Operation: service.RepositoryCheckManifest, Repository: j.restore.Repository,
			Snapshot: &service.Backup{ID: j.restore.SnapshotId}, Name: j.source.IndexUUID, ShardNumber: j.source.Number,
		})
		if err == nil && response.Failure == "" {
			readers = append(readers, listed)
		}
	}
	return readers
}
