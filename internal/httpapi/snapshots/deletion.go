package snapshots

import (
	"cmp"
	"net/http"
	"slices"
	"strings"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/catalog"
	"syncset/internal/httpapi/rest"
	"syncset/internal/service"
)

// deleteSnapshots also stops running ones.
func (r *request) deleteSnapshots() error {
	expression := r.GetVariable("snapshot")
	terms := rest.SplitList(expression)
	if len(terms) == 0 || strings.HasPrefix(terms[0], "-") {
		return rest.NewArgumentError("snapshot expression [%s] must start with a name or a pattern", expression)
	} else if err := cmp.Or(catalog.RequireNames(r.state, expression, "snapshot"), requireWritable(r.repository)); err != nil {
		return err
	}
	snapshots, err := r.findSnapshotsToDelete(expression)
	if err != nil || len(snapshots) == 0 {
		return cmp.Or(err, r.WriteAcknowledged())
	}
	deletion, restores := &protocol.SnapshotDeletion{}, r.catalog.GetState().ListRestoredSnapshots()
	var names []string
	for _, snapshot := range snapshots {
		if indexName := restores[snapshot.ID]; indexName != "" {
			return r.newConcurrencyError(snapshot.Name, "is being restored as index [%s]; wait, or delete that index", indexName)
		}
		deletion.SnapshotIds, names = append(deletion.SnapshotIds, snapshot.ID), append(names, snapshot.Name)
	}
	r.DescribeChange("snapshots", strings.Join(names, ","))
	if err := r.commitDeletion(deletion); err != nil {
		return err
	}
	if _, err := r.waitForCleanup(); err != nil {
		failure := rest.ToError(err)
		return rest.NewError(failure.Status, failure.Type, "[%s] is deleted, but its space is not freed yet: %s", expression, failure.Reason)
	}
	return r.WriteAcknowledged()
}

// findSnapshotsToDelete does not access the repository if expression names only running snapshots, so that they can be
// stopped during an outage.
func (r *request) findSnapshotsToDelete(expression string) (snapshots []snapshotView, err error) {
	for _, name := range slices.Compact(slices.Sorted(slices.Values(rest.SplitList(expression)))) {
		i := slices.IndexFunc(r.repository.Tasks, func(task *protocol.SnapshotTask) bool { return task.SnapshotName == name })
		if i < 0 || name == "" {
			return r.findSnapshots(r.GetDeadline(), expression, false)
		}
		snapshots = append(snapshots, snapshotView{&service.Backup{ID: r.repository.Tasks[i].SnapshotId, Name: name}, r.repository.Name, r.state})
	}
	return snapshots, nil
}

// commitDeletion returns once the location records the deletion.
func (r *request) commitDeletion(deletion *protocol.SnapshotDeletion) error {
	err := r.commitSnapshotChange(&protocol.SnapshotChange{Operation: &protocol.SnapshotChange_DeleteSnapshots{DeleteSnapshots: deletion}})
	if catalog.IsRefusal(err, protocol.AdminError_ADMIN_ERROR_ALREADY_EXISTS) {
		return r.newConcurrencyError(r.GetVariable("snapshot"), "%v", err)
	} else if err != nil {
		return err
	}
	_, err = r.waitForMaintenance("the deletion", (*protocol.Repository).GetListing)
	if record := r.catalog.GetState().Repositories[r.repository.Name]; record.HasLocation(r.repository) &&
		!slices.ContainsFunc(deletion.SnapshotIds, func(id string) bool { return slices.Contains(record.DeletingIds, id) }) {
		return nil // Only the listing after the deletion has failed, if anything.
	}
	return err
}

func (r *request) cleanUpRepository() error {
	err := requireWritable(r.repository)
	if err == nil {
		err = r.commitSnapshotChange(&protocol.SnapshotChange{Operation: &protocol.SnapshotChange_RequestCleanup{RequestCleanup: true}})
	}
	if err != nil {
		return err
	}
	removed, err := r.waitForCleanup()
	return cmp.Or(err, r.WriteJSON(map[string]any{"results": map[string]any{"deleted_bytes": removed.Size, "deleted_blobs": removed.Count}}))
}

// waitForCleanup waits for the cleanup that the state requests.
func (r *request) waitForCleanup() (service.FileCount, error) {
	job, err := r.waitForMaintenance("the cleanup", (*protocol.Repository).GetCleanup)
	return service.FileCount{Count: int(job.GetDeletedObjectCount()), Size: job.GetDeletedSize()}, err
}

// waitForMaintenance returns the result of an attempt that began after all requests so far.
func (r *request) waitForMaintenance(description string, getJob func(*protocol.Repository) *protocol.MaintenanceJob) (*protocol.MaintenanceJob, error) {
	requestCount := getJob(r.catalog.GetState().Repositories[r.repository.Name]).GetRequestCount()
	state, hasEnded := r.catalog.WaitForState(r.GetDeadline(), func(state *cluster.State) bool {
		record := state.Repositories[r.repository.Name]
		return !record.HasLocation(r.repository) || getJob(record).GetAttemptedCount() >= requestCount
	})
	switch record := state.Repositories[r.repository.Name]; {
	case !hasEnded:
		return nil, rest.NewError(http.StatusRequestTimeout, "timeout_exception", "%s has not completed yet, and continues", description)
	case !record.HasLocation(r.repository):
		return nil, rest.NewError(http.StatusConflict, "repository_exception", "[%s] was changed or deleted during %s", r.repository.Name, description)
	case getJob(record).GetFailure() != "":
		return nil, rest.NewError(http.StatusInternalServerError, "repository_exception", "[%s] %s has failed, and is retried: %s", r.repository.Name, description, getJob(record).Failure)
	default:
		return getJob(record), nil
	}
}
