package cluster

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"syncset/internal/core/protocol"
)

const (
	// MaxSnapshotTaskCount bounds the running snapshots of one repository.
	MaxSnapshotTaskCount = 8
)

// changeSnapshots edits a clone of the repository's record, so that a refusal changes nothing.
func (e *editor) changeSnapshots(change *protocol.SnapshotChange) (refusal *protocol.ChangeResult) {
	name := change.GetRepository().GetName()
	if stored := e.Repositories[name]; !stored.HasLocation(change.GetRepository()) || e.isReplayBefore(Version5) && !stored.HasDefinition(change.GetRepository()) {
		return refuseNotFound("repository [%s] was changed or deleted meanwhile", name)
	}
	r := proto.CloneOf(e.Repositories[name])
	switch operation := change.Operation.(type) {
	case *protocol.SnapshotChange_StartTask:
		refusal = e.startSnapshotTask(r, operation.StartTask, change)
	case *protocol.SnapshotChange_EndTask:
		e.endSnapshotTask(r, operation.EndTask)
	case *protocol.SnapshotChange_ReportFailedStart:
		if refusal = e.startPolicyRun(r, operation.ReportFailedStart, change); refusal == nil {
			e.recordSnapshotResult(r, proto.CloneOf(operation.ReportFailedStart))
		}
	case *protocol.SnapshotChange_DeleteSnapshots:
		refusal = e.deleteSnapshots(r, operation.DeleteSnapshots)
	case *protocol.SnapshotChange_ReportListing:
		reportListing(r, operation.ReportListing)
	case *protocol.SnapshotChange_RequestCleanup:
		requestMaintenance(&r.Cleanup)
	case *protocol.SnapshotChange_ReportCleanup:
		reportMaintenance(&r.Cleanup, operation.ReportCleanup)
	case *protocol.SnapshotChange_PutPolicy:
		refusal = e.putPolicy(r, operation.PutPolicy, change.ExpectedPolicyRevision)
	case *protocol.SnapshotChange_DeletePolicy:
		refusal = e.deletePolicy(r, operation.DeletePolicy)
	default:
		refusal = refuseInvalid("the change of repository [%s] has no known operation", name)
	}
	if refusal == nil {
		e.repositories.putRecord(name, r)
	}
	return refusal
}

func (e *editor) startSnapshotTask(r *protocol.Repository, task *protocol.SnapshotTask, change *protocol.SnapshotChange) *protocol.ChangeResult {
	if len(r.Tasks) >= MaxSnapshotTaskCount {
		return refuseExisting("%d snapshots are running", len(r.Tasks))
	} else if e.IsSnapshotDeleting(task.GetSnapshotId()) {
		return refuseNotFound("snapshot [%s] was deleted", task.GetSnapshotName())
	}
	r.Tasks = append(r.Tasks, task)
	return e.startPolicyRun(r, task, change)
}

func removeSnapshotTask(r *protocol.Repository, snapshotID string) {
	r.Tasks = slices.DeleteFunc(r.Tasks, func(task *protocol.SnapshotTask) bool { return task.SnapshotId == snapshotID })
}

// endSnapshotTask ignores a task that has already ended.
func (e *editor) endSnapshotTask(r *protocol.Repository, end *protocol.SnapshotTask) {
	if task := r.FindTask(end.GetSnapshotId()); task != nil {
		task.Failure, task.EndTimeMs = end.Failure, end.EndTimeMs
		removeSnapshotTask(r, task.SnapshotId)
		requestMaintenance(&r.Listing)
		e.recordSnapshotResult(r, task)
	}
}

// deleteSnapshots commits the deletion. The listing job records it in the location, and then requests a cleanup.
func (e *editor) deleteSnapshots(r *protocol.Repository, deletion *protocol.SnapshotDeletion) *protocol.ChangeResult {
	hasUnseenRestore := !e.isReplayBefore(Version4) && e.GetLastRestoredShardID() > deletion.LastRestoredShardId
	if deletion.ExpectedDeletionCount != nil && (*deletion.ExpectedDeletionCount != e.SnapshotDeletionCount || hasUnseenRestore) {
		return refuseConflict("the snapshots")
	}
	restores := e.ListRestoredSnapshots()
	for _, id := range deletion.SnapshotIds {
		if restores[id] != "" {
			return refuseExisting("is being restored as index [%s]; wait, or delete that index", restores[id])
		}
	}
	for _, id := range deletion.SnapshotIds {
		if task := r.FindTask(id); task != nil {
			task.Failure, task.EndTimeMs = "it was deleted while it ran", task.StartTimeMs
			removeSnapshotTask(r, id)
			recordPolicyRun(r, task)
		}
		removeFailures(r, func(failed *protocol.SnapshotTask) bool { return failed.SnapshotId == id })
	}
	r.DeletingIds = slices.Compact(slices.Sorted(slices.Values(append(r.DeletingIds, deletion.SnapshotIds...))))
	requestMaintenance(&r.Listing)
	e.SnapshotDeletionCount++
	return nil
}

func reportListing(r *protocol.Repository, report *protocol.ListingReport) {
	if len(report.DeletedIds) > 0 {
		r.DeletingIds = slices.DeleteFunc(r.DeletingIds, func(id string) bool { return slices.Contains(report.DeletedIds, id) })
		requestMaintenance(&r.Cleanup)
	}
	if reportMaintenance(&r.Listing, report.Result) && report.Result.GetFailure() == "" {
		r.BackupTimesMs = report.BackupTimesMs
	}
}

func requestMaintenance(job **protocol.MaintenanceJob) {
	*job = cmp.Or(*job, &protocol.MaintenanceJob{})
	(*job).RequestCount++
}

// reportMaintenance ignores the late result of an earlier attempt, and that of an earlier registration.
func reportMaintenance(job **protocol.MaintenanceJob, result *protocol.MaintenanceJob) (isApplied bool) {
	requestCount := (*job).GetRequestCount()
	if result == nil || result.AttemptedCount < (*job).GetAttemptedCount() || result.AttemptedCount > requestCount {
		return false
	}
	*job = proto.CloneOf(result)
	(*job).RequestCount = requestCount
	return true
}

// ListRestoredSnapshots maps the id of each snapshot that is being restored to the lowest name of its new indices.
func (s *State) ListRestoredSnapshots() map[string]string {
	names := map[string]string{}
	for name, index := range s.Indices {
		if id := index.Restore.GetSnapshotId(); id != "" && index.Deletion == nil {
			names[id] = min(name, cmp.Or(names[id], name))
		}
	}
	return names
}

// IsSnapshotDeleting checks all repositories, because several can have the same location.
func (s *State) IsSnapshotDeleting(snapshotID string) bool {
	for _, r := range s.Repositories {
		if _, isFound := slices.BinarySearch(r.DeletingIds, snapshotID); isFound {
			return true
		}
	}
	return false
}

// IsSnapshotRunning likewise checks all repositories.
func (s *State) IsSnapshotRunning(snapshotID string) bool {
	for _, r := range s.Repositories {
		if r.FindTask(snapshotID) != nil {
			return true
		}
	}
	return false
}

// GetBackupTime returns the start of the newest complete snapshot of index, in Unix milliseconds, or zero. It ignores
// the repositories whose listing fails, and sets isUnknown if only those had such a snapshot.
func (s *State) GetBackupTime(index *protocol.Index) (milliseconds int64, isUnknown bool) {
	for _, r := range s.Repositories {
		if r.Listing.GetFailure() == "" {
			milliseconds = max(milliseconds, r.BackupTimesMs[index.Uuid])
		} else if r.BackupTimesMs[index.Uuid] != 0 {
			isUnknown = true
		}
	}
	return milliseconds, isUnknown && milliseconds == 0
}
