package backup

import (
	"context"
	"time"

	"syncset/internal/backup/repository"
	"syncset/internal/backup/schedule"
	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/service"
	"syncset/internal/timeutil"
)

// A policy's run writes its start record before the control plane accepts its task. The run is abandoned if the policy gets
// a new revision without that task. Its own job then deletes the record, or the coordinator does if that job has crashed.

// abandonmentTimeout bounds the deletion of an abandoned run by its own job, which can delay the node's stop.
const abandonmentTimeout = 5 * time.Second

// deleteAbandonedRun deletes the start record of a run that the control plane has not recorded and never will, because
// the policy has changed or another coordinator has started it. The record would be listed as a failed snapshot.
func (j policyJob) deleteAbandonedRun(ctx context.Context, snapshotID string) (isDeleted bool) {
	if snapshotID == "" {
		return false
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), abandonmentTimeout)
	defer cancel()
	isAbandoned := false
	service.WaitForState(ctx, j.Node, func(state *cluster.State) bool {
		_, policy := state.FindSnapshotPolicy(j.policy.Name)
		hasNewRevision := policy.GetRevision() != j.policy.Revision
		isAbandoned = hasNewRevision && !state.IsSnapshotRunning(snapshotID) && state.Repositories[j.definition.Name].FindEndedTask(snapshotID) == nil
		return hasNewRevision
	})
	if !isAbandoned {
		return false
	}
	err := j.useRepository(j.definition, func(r *repository.Repository) error {
		// The state forgets a task that has ended, but a complete snapshot has stored its result before that.
		if snapshot, err := r.FindSnapshot(ctx, snapshotID); err != nil || snapshot == nil || snapshot.Result != nil {
			return err
		}
		isDeleted = true
		return r.DeleteSnapshot(ctx, snapshotID)
	})
	if isDeleted = isDeleted && err == nil; isDeleted {
		// The record may have kept the files of a deleted parent. Any later cleanup frees them too.
		_ = j.sendRequest(ctx, j.definition.NewSnapshotChange(&protocol.SnapshotChange{Operation: &protocol.SnapshotChange_RequestCleanup{RequestCleanup: true}}))
	}
	return isDeleted
}

// runAbandonmentCheck deletes the abandoned runs of the revisions before j.policy.Revision, also if the policy is stopped.
func (j policyJob) runAbandonmentCheck(ctx context.Context) {
	for ; ctx.Err() == nil; timeutil.SleepFor(ctx, maintenanceRetryDelay) {
		ids, err := j.listAbandonedRuns(ctx)
		if err == nil && len(ids) > 0 {
			deletion := &protocol.SnapshotChange_DeleteSnapshots{DeleteSnapshots: &protocol.SnapshotDeletion{SnapshotIds: ids}}
			if err = j.sendRequest(ctx, j.definition.NewSnapshotChange(&protocol.SnapshotChange{Operation: deletion})); err == nil {
				j.Logger.Info("deleted the start records of abandoned runs", "policy", j.policy.Name, "snapshots", ids)
			}
		}
		if err == nil {
			return
		}
	}
}

// listAbandonedRuns returns no id while the policy is failing. A run that was accepted and could not store its failure then
// looks the same, and the next run reuses its files.
func (j policyJob) listAbandonedRuns(ctx context.Context) (ids []string, err error) {
	state := j.Node.GetState() // A task ends after its result is written, so this state must precede the listing.
	record, policy := state.FindSnapshotPolicy(j.policy.Name)
	if policy == nil || policy.FailureCount > 0 {
		return nil, nil
	}
	definition, err := schedule.DecodeDefinition(policy)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, metadataTimeout)
	defer cancel()
	err = j.useRepository(j.definition, func(r *repository.Repository) error {
		snapshots, err := r.ListUnfinishedSnapshots(ctx)
		for _, snapshot := range snapshots {
			isSuperseded := definition.HasTaken(state, policy.Name, snapshot) && snapshot.PolicyRevision != 0 && snapshot.PolicyRevision < policy.Revision
			if !isSuperseded || snapshot.IsCorrupt || state.IsSnapshotRunning(snapshot.ID) || record.FindEndedTask(snapshot.ID) != nil {
				continue
			}
			// A manifest proves that the task was accepted, even if a stale listing has omitted its result.
			pendingShards, err := r.ListPendingShards(ctx, snapshot)
			if err != nil {
				return err
			} else if len(pendingShards) == len(repository.ListShards(snapshot.Indices)) {
				ids = append(ids, snapshot.ID)
			}
		}
		return err
	})
	return ids, err
}
