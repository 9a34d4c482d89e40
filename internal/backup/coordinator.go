package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"syncset/internal/backup/repository"
	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/service"
	"syncset/internal/timeutil"
)

const (
	// unavailabilityTimeout is how long a snapshot waits for a shard without a working primary.
	unavailabilityTimeout = 5 * time.Minute
	// The coordinator lists the repository about progressCheckCount times while a snapshot's age doubles.
	progressCheckCount  = 50
	maxProgressInterval = 5 * time.Second
	// A node that waits longer than confirmationTimeout for the control plane was disconnected, and repeats a failed job.
	confirmationTimeout = 10 * time.Second
)

// snapshotJob is a node's part in a running snapshot.
type snapshotJob struct {
	*Service
	definition *protocol.Repository
	snapshotID string
}

// isCoordinator reports whether this is the live node with the lowest id.
func (s *Service) isCoordinator(state *cluster.State) bool {
	liveIDs := state.ListLiveNodeIDs()
	return len(liveIDs) > 0 && liveIDs[0] == s.Node.GetNodeID()
}

// addSnapshotJobs makes the node upload its primaries, and complete each snapshot if it is the coordinator.
// Two nodes that both do either, because one has an old state, only repeat work.
func (s *Service) addSnapshotJobs(jobs jobSet, state *cluster.State) {
	for _, definition := range state.Repositories {
		if len(definition.Tasks) > 0 {
			s.uploads.getLimits(repository.GetLocationSetting(definition)).setRate(getCurrentSettings(state, definition).UploadRate)
		}
		for _, task := range definition.Tasks {
			job := snapshotJob{s, definition, task.SnapshotId}
			if s.isCoordinator(state) {
				jobs[jobKey{name: job.snapshotID}] = job.coordinateSnapshot
			}
			for _, index := range state.Indices {
				parentID, isIncluded := task.ParentIds[index.Uuid]
				for number := uint32(0); isIncluded && number < index.Settings.ShardCount; number++ {
					shardID := index.FirstShardId + uint64(number)
					if primary := state.GetShard(shardID).ResolveHandoff().GetPrimary(); primary.GetNodeId() == s.Node.GetNodeID() {
						jobs[jobKey{name: job.snapshotID, copyID: primary.Id}] = func(ctx context.Context) {
							job.uploadShard(ctx, shardID, primary.Id, repository.Shard{IndexUUID: index.Uuid, Number: number}, parentID)
						}
					}
				}
			}
		}
	}
}

// coordinateSnapshot waits for all manifests, and writes the result.
func (j snapshotJob) coordinateSnapshot(ctx context.Context) {
	unavailabilityStarts := map[repository.Shard]time.Time{}
	for startTime := time.Now(); ctx.Err() == nil; timeutil.SleepFor(ctx, min(pollInterval+time.Since(startTime)/progressCheckCount, maxProgressInterval)) {
		var snapshot *service.Backup
		var pendingShards []repository.Shard
		err := j.retryWithRepository(ctx, j.definition, func(r *repository.Repository) (err error) {
			if snapshot, err = r.FindSnapshot(ctx, j.snapshotID); err != nil || snapshot == nil {
				return err
			} else if snapshot.Result != nil {
				j.releaseFiles(ctx, r, snapshot.Result.OmittedIndexUUIDs)
				return nil
			}
			if pendingShards, err = r.ListPendingShards(ctx, snapshot); err != nil {
				return err
			}
			var omittedUUIDs []string
			if pendingShards, omittedUUIDs = omitDeletedIndices(j.Node.GetState(), snapshot, pendingShards); len(pendingShards) > 0 {
				return nil
			}
			// The uploading nodes can have a later state, so the checks wait for the current one.
			if _, err := j.Node.ReadRetentionClock(ctx); err != nil {
				return err
			} else if err := cmp.Or(j.checkFormatVersion(snapshot), j.checkExpiries(ctx, r, snapshot, omittedUUIDs)); err != nil {
				return err
			}
			return r.CompleteSnapshot(ctx, snapshot, omittedUUIDs...)
		})
		switch {
		case err != nil:
		case snapshot == nil:
			j.commitTaskEnd(ctx, "it was deleted while it ran")
			return
		case snapshot.Result != nil:
			j.commitTaskEnd(ctx, snapshot.Result.Failure)
			return
		case checkPendingShards(j.Node.GetState(), snapshot, pendingShards, unavailabilityStarts) == nil:
			// After CompleteSnapshot the next pass reads the result, because another node may have stored a failure first.
			continue
		}
		if !j.confirmState(ctx) || !j.isCoordinator(j.Node.GetState()) {
			clear(unavailabilityStarts)
			continue
		} else if err == nil {
			err = checkPendingShards(j.Node.GetState(), snapshot, pendingShards, unavailabilityStarts)
		}
		if err != nil {
			j.endTask(ctx, err)
			return
		}
	}
}

// checkFormatVersion fails an uploaded snapshot whose shards may have formats that its start record does not announce.
func (j snapshotJob) checkFormatVersion(snapshot *service.Backup) error {
	if requiredVersion := repository.GetRequiredClusterVersion(snapshot); j.Node.GetState().HasVersion(requiredVersion + 1) {
		return fmt.Errorf("the snapshot began at cluster version %d, and `syncset finalize-upgrade` ran before its end; take it again", requiredVersion)
	}
	return nil
}

// omitDeletedIndices removes the shards of deleted indices from pendingShards, and returns the uuids of those indices.
// It removes none if the snapshot would have no index left.
func omitDeletedIndices(state *cluster.State, snapshot *service.Backup, pendingShards []repository.Shard) (_ []repository.Shard, omittedUUIDs []string) {
	isPending := map[string]bool{}
	for _, shard := range pendingShards {
		isPending[shard.IndexUUID] = true
	}
	for _, index := range snapshot.Indices {
		if isPending[index.UUID] && isIndexDeleted(state.Indices[index.Name], index.UUID) {
			isPending[index.UUID], omittedUUIDs = false, append(omittedUUIDs, index.UUID)
		}
	}
	if len(omittedUUIDs) == len(snapshot.Indices) {
		return pendingShards, nil
	}
	return slices.DeleteFunc(pendingShards, func(shard repository.Shard) bool { return !isPending[shard.IndexUUID] }), omittedUUIDs
}

// isIndexDeleted takes the current index, or nil, with the name of the index uuid.
func isIndexDeleted(current *protocol.Index, uuid string) bool {
	return current.GetUuid() != uuid || current.Deletion != nil
}

// checkPendingShards returns an error if one of them will not be uploaded. It updates unavailabilityStarts.
func checkPendingShards(state *cluster.State, snapshot *service.Backup, pendingShards []repository.Shard, unavailabilityStarts map[repository.Shard]time.Time) error {
	names := map[string]string{}
	for _, index := range snapshot.Indices {
		names[index.UUID] = index.Name
	}
	pendingShards, _ = omitDeletedIndices(state, snapshot, slices.Clone(pendingShards))
	for _, shard := range pendingShards {
		switch index, startTime := state.Indices[names[shard.IndexUUID]], unavailabilityStarts[shard]; {
		case isIndexDeleted(index, shard.IndexUUID):
			return fmt.Errorf("index [%s] was deleted", names[shard.IndexUUID])
		case state.IsPrimaryAvailable(state.GetShard(index.FirstShardId + uint64(shard.Number))):
			delete(unavailabilityStarts, shard)
		case startTime.IsZero():
			unavailabilityStarts[shard] = time.Now()
		case time.Since(startTime) > unavailabilityTimeout:
			return fmt.Errorf("shard %d of index [%s] has had no primary for %v", shard.Number, index.Name, unavailabilityTimeout)
		}
	}
	return nil
}

// confirmState precedes endTask, because a node that reaches only the repository must not store a failure there. It
// returns once the node's state is current, and reports whether that took less than confirmationTimeout.
func (j snapshotJob) confirmState(ctx context.Context) bool {
	startTime := time.Now()
	_, err := j.Node.ReadRetentionClock(ctx)
	return err == nil && time.Since(startTime) < confirmationTimeout
}

// endTask fails the snapshot. A canceled job does nothing, because another node has taken over or the task has ended.
func (j snapshotJob) endTask(ctx context.Context, cause error) {
	if ctx.Err() != nil {
		return
	}
	failure := j.describeFailure(cause)
	err := j.useRepository(j.definition, func(r *repository.Repository) error {
		// Without the start record, the location may be the directory under a missing mount.
		if exists, err := r.HasSnapshot(ctx, j.snapshotID); !exists {
			return err
		}
		err := r.FailSnapshot(ctx, j.snapshotID, failure)
		if err == nil {
			j.releaseFiles(ctx, r, nil)
		}
		return err
	})
	j.Logger.Error("snapshot failed", "repository", j.definition.Name, "snapshot", j.snapshotID, "error", errors.Join(cause, err))
	j.commitTaskEnd(ctx, failure)
}

// releaseFiles frees the files of the parents and of the indices, omittedUUIDs, that were deleted while the snapshot ran. It
// follows the snapshot's result, and precedes the end of its task, so that the next coordinator repeats it after a crash.
func (j snapshotJob) releaseFiles(ctx context.Context, r *repository.Repository, omittedUUIDs []string) {
	parentIDs := slices.Compact(slices.Sorted(maps.Values(j.definition.FindTask(j.snapshotID).GetParentIds())))
	mayBeDeleted := func(id string) bool {
		exists, _ := r.HasSnapshot(ctx, id) // A needless cleanup is harmless.
		return !exists
	}
	if len(omittedUUIDs) == 0 && !slices.ContainsFunc(parentIDs, func(id string) bool { return id != "" && mayBeDeleted(id) }) {
		return
	}
	change := &protocol.SnapshotChange{Operation: &protocol.SnapshotChange_RequestCleanup{RequestCleanup: true}}
	j.commitChange(ctx, func(*cluster.State) *protocol.AdminRequest { return j.definition.NewSnapshotChange(change) })
}

// commitTaskEnd removes the snapshot's task from the cluster state. failure is empty for a complete snapshot.
func (j snapshotJob) commitTaskEnd(ctx context.Context, failure string) {
	end := &protocol.SnapshotTask{SnapshotId: j.snapshotID, Failure: failure, EndTimeMs: time.Now().UnixMilli()}
	j.commitChange(ctx, func(state *cluster.State) *protocol.AdminRequest {
		record := state.Repositories[j.definition.Name]
		if record.FindTask(j.snapshotID) == nil {
			return nil
		}
		return record.NewSnapshotChange(&protocol.SnapshotChange{Operation: &protocol.SnapshotChange_EndTask{EndTask: end}})
	})
}
