package protocol

import (
	"cmp"
	"maps"
)

// FindTask returns the running snapshot with this id, or nil. r may be nil.
func (r *Repository) FindTask(snapshotID string) *SnapshotTask {
	for _, task := range r.GetTasks() {
		if task.SnapshotId == snapshotID {
			return task
		}
	}
	return nil
}

// FindEndedTask returns the snapshot with this id if it is a recent failure or a policy's latest run, or nil. r may be nil.
func (r *Repository) FindEndedTask(snapshotID string) *SnapshotTask {
	endedTasks := append([]*SnapshotTask{r.GetFailedTask()}, r.GetEarlierFailedTasks()...)
	for _, policy := range r.GetPolicies() {
		endedTasks = append(endedTasks, policy.LastRun)
	}
	for _, task := range endedTasks {
		if task.GetSnapshotId() == snapshotID {
			return task
		}
	}
	return nil
}

// CopyLocation returns the name, type and settings of the repository.
func (r *Repository) CopyLocation() *Repository {
	return &Repository{Name: r.Name, Type: r.Type, Settings: r.Settings}
}

// NewRepositoryChange returns the request that replaces expected. Either argument may be nil.
func NewRepositoryChange(expected, replacement *Repository) *AdminRequest {
	return &AdminRequest{Operation: &AdminRequest_ChangeRepository{ChangeRepository: &RepositoryChange{Expected: expected, Replacement: replacement}}}
}

// The settings of a repository that may change while it is in use.
const (
	SettingSnapshotRate = "max_snapshot_bytes_per_sec"
	SettingRestoreRate  = "max_restore_bytes_per_sec"
)

// HasDefinition reports whether r, which may be nil, has the name, type and settings of other.
func (r *Repository) HasDefinition(other *Repository) bool {
	return r.HasLocation(other) && maps.Equal(r.Settings, other.GetSettings())
}

// HasLocation is HasDefinition without the rates.
func (r *Repository) HasLocation(other *Repository) bool {
	return r != nil && r.Name == other.GetName() && r.Type == other.GetType() && maps.Equal(omitRates(r.Settings), omitRates(other.GetSettings()))
}

func omitRates(settings map[string]string) map[string]string {
	settings = maps.Clone(settings)
	delete(settings, SettingSnapshotRate)
	delete(settings, SettingRestoreRate)
	return settings
}

// FindPolicyTask returns the running snapshot of the policy with this name, or nil.
func (r *Repository) FindPolicyTask(policyName string) *SnapshotTask {
	for _, task := range r.GetTasks() {
		if task.PolicyName == policyName {
			return task
		}
	}
	return nil
}

// NewSnapshotChange sets the location in change, and returns it as a request.
func (r *Repository) NewSnapshotChange(change *SnapshotChange) *AdminRequest {
	change.Repository = r.CopyLocation()
	return &AdminRequest{Operation: &AdminRequest_ChangeSnapshots{ChangeSnapshots: change}}
}

// IsDue reports whether the job has to run. j may be nil.
func (j *MaintenanceJob) IsDue() bool {
	return j.GetAttemptedCount() < j.GetRequestCount() || j.GetFailure() != ""
}

// IsOverdue reports whether a scheduled snapshot should have completed by the Unix time nowMilliseconds, and has not.
func (p *SnapshotPolicy) IsOverdue(nowMilliseconds int64) bool {
	return p.IsEnabled && nowMilliseconds > p.DueTimeMs+p.TimeLimitMs
}

// ListFailedTasks returns the failed snapshots that no complete one has superseded. It omits one that ended before
// cluster version 3, which recorded no later success, and those of stopped policies.
func (r *Repository) ListFailedTasks() (tasks []*SnapshotTask) {
	tasks = append(tasks, r.EarlierFailedTasks...)
	if r.FailedTask.GetStartTimeMs() != 0 {
		tasks = append(tasks, r.FailedTask)
	}
	for _, policy := range r.Policies {
		if policy.IsEnabled && policy.FailureCount > 0 {
			tasks = append(tasks, policy.LastRun)
		}
	}
	return tasks
}

// GetMaintenanceFailure returns the error of a listing, deletion or cleanup that is being retried, or "".
func (r *Repository) GetMaintenanceFailure() string {
	return cmp.Or(r.Listing.GetFailure(), r.Cleanup.GetFailure())
}
