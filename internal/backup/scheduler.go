package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"syncset/internal/backup/repository"
	"syncset/internal/backup/schedule"
	"syncset/internal/core/protocol"
	"syncset/internal/service"
	"syncset/internal/timeutil"
)

const (
	// clockCheckInterval bounds each sleep before a scheduled run, because the wall clock can be set meanwhile.
	clockCheckInterval = time.Second
	// metadataTimeout bounds the start of a scheduled snapshot, and a listing.
	metadataTimeout = 10 * time.Minute
)

// policyJob starts the next run of a policy. That changes the policy's revision, which ends the job.
type policyJob struct {
	*Service
	definition *protocol.Repository
	policy     *protocol.SnapshotPolicy
}

func (j policyJob) runPolicy(ctx context.Context) {
	definition, err := schedule.DecodeDefinition(j.policy)
	var startTime time.Time
	if err == nil {
		startTime, err = definition.ComputeStartTime(j.policy, j.readScheduleClock())
	}
	if err != nil {
		j.Logger.Error("snapshot policy is invalid", "policy", j.policy.Name, "error", err)
		return
	}
	for j.readScheduleClock().Before(startTime) && ctx.Err() == nil {
		timeutil.SleepFor(ctx, min(startTime.Sub(j.readScheduleClock()), clockCheckInterval))
		// The clock that gave startTime may have been ahead, and corrected since.
		if currentStartTime, _ := definition.ComputeStartTime(j.policy, j.readScheduleClock()); currentStartTime.Before(startTime) {
			startTime = currentStartTime
		}
	}
	// The barrier waits for a control-plane leader, and makes the state include every index that has accepted a write.
	if _, err := j.Node.ReadRetentionClock(ctx); err != nil {
		return
	}
	now := j.readScheduleClock()
	nextTime, _ := definition.ComputeNextTime(now) // ComputeStartTime has validated the expression.
	snapshot := &service.Backup{
		Name:      j.policy.Name + now.UTC().Format("-2006-01-02t15.04.05-") + strings.ToLower(rand.Text()[:8]),
		StartTime: now, IncludesGlobalState: definition.IncludesGlobalState, UserMetadata: definition.UserMetadata,
		PolicyID: definition.ID, PolicyRevision: j.policy.Revision,
	}
	commitRun := func(change *protocol.SnapshotChange) error {
		change.ExpectedPolicyRevision, change.NextTimeMs = j.policy.Revision, nextTime.UnixMilli()
		return j.sendRequest(ctx, j.definition.NewSnapshotChange(change))
	}
	err = j.startScheduledSnapshot(ctx, definition, snapshot)
	task := snapshot.BuildTask()
	task.PolicyName = j.policy.Name
	if err == nil {
		err = commitRun(&protocol.SnapshotChange{Operation: &protocol.SnapshotChange_StartTask{StartTask: task}})
	}
	// If the task has started after all, or another node has started one, the revision refuses this report.
	for ; err != nil && ctx.Err() == nil; timeutil.SleepFor(ctx, time.Second) {
		task.Failure, task.EndTimeMs = j.describeFailure(err), time.Now().UnixMilli()
		if commitRun(&protocol.SnapshotChange{Operation: &protocol.SnapshotChange_ReportFailedStart{ReportFailedStart: task}}) == nil {
			break
		}
	}
	if err != nil && !j.deleteAbandonedRun(ctx, snapshot.ID) && task.Failure != "" {
		j.Logger.Error("scheduled snapshot did not start", "policy", j.policy.Name, "snapshot", snapshot.Name, "error", err)
	}
}

// startScheduledSnapshot leaves out the indices that are being restored, so that they block no backup of the others.
func (j policyJob) startScheduledSnapshot(ctx context.Context, definition *schedule.Definition, snapshot *service.Backup) error {
	indices, missingName := service.SelectIndices(j.Node.GetState().Indices, definition.IndexTerms)
	indices = slices.DeleteFunc(indices, func(index *protocol.Index) bool { return index.Restore != nil })
	switch {
	case missingName != "" && !definition.IgnoresMissing:
		return fmt.Errorf("index [%s] does not exist", missingName)
	case len(indices) == 0:
		return errors.New("[snapshot_config.indices] matches no index that serves")
	}
	ctx, cancel := context.WithTimeout(ctx, metadataTimeout)
	defer cancel()
	return j.useRepository(j.definition, func(r *repository.Repository) error {
		// Expiry takes both the ages and the order of snapshots from their start times.
		now, _ := j.readMajorityTime(ctx, j.definition)
		r.ClockOffset = time.Until(now)
		return j.startSnapshot(ctx, r, j.definition.Name, snapshot, indices)
	})
}
