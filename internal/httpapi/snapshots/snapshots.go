package snapshots

import (
	"cmp"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/tidwall/gjson"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/catalog"
	"syncset/internal/httpapi/rest"
	"syncset/internal/service"
)

const maxUserMetadataSize = 1024

func validateSnapshotOptions(isPartial bool, userMetadata gjson.Result) error {
	if isPartial {
		return rest.NewUnsupportedError("a partial snapshot")
	} else if len(userMetadata.Raw) > maxUserMetadataSize {
		return rest.NewArgumentError("[metadata] has %d bytes, expected at most %d", len(userMetadata.Raw), maxUserMetadataSize)
	}
	return nil
}

func (r *request) createSnapshot() error {
	snapshot := &service.Backup{Name: r.GetVariable("snapshot"), IncludesGlobalState: true}
	var terms []string
	var userMetadata gjson.Result
	var ignoresMissing, isPartial bool
	waitsForCompletion := r.GetBool("wait_for_completion", false)
	err := cmp.Or(validateName("invalid_snapshot_name_exception", snapshot.Name), r.decodeBody(bodyFields{
		"indices": &terms, "ignore_unavailable": &ignoresMissing, "include_global_state": &snapshot.IncludesGlobalState, "partial": &isPartial, "metadata": &userMetadata,
	}))
	snapshot.UserMetadata = strings.Clone(userMetadata.Raw)
	if err := cmp.Or(err, validateSnapshotOptions(isPartial, userMetadata), requireWritable(r.repository), r.checkTaskCount(r.repository, snapshot)); err != nil {
		return err
	}
	indices, err := r.selectIndices(snapshot, terms, ignoresMissing)
	if err != nil {
		return err
	}
	if snapshot, err = r.startSnapshot(snapshot, indices); err != nil {
		return err
	}
	if err := r.addTask(snapshot); err != nil || !waitsForCompletion {
		return cmp.Or(err, r.WriteJSON(map[string]any{"accepted": true}))
	}
	if err := r.waitForTaskEnd(snapshot.ID); err != nil {
		return err
	}
	snapshots, err := r.findSnapshots(time.Now().Add(defaultTimeout), snapshot.Name, true)
	if err != nil {
		return err
	} else if len(snapshots) == 0 || snapshots[0].ID != snapshot.ID {
		return r.newSnapshotError(http.StatusNotFound, "snapshot_missing_exception", snapshot.Name, "was deleted meanwhile")
	} else if !snapshots[0].IsComplete() {
		return r.newSnapshotError(http.StatusInternalServerError, "snapshot_exception", snapshot.Name, "failed: %s", snapshots[0].getFailure())
	}
	return r.WriteJSON(map[string]any{"snapshot": snapshots[0].formatInfo(true)})
}

func (r *request) checkTaskCount(record *protocol.Repository, snapshot *service.Backup) error {
	if len(record.Tasks) >= cluster.MaxSnapshotTaskCount {
		return r.newConcurrencyError(snapshot.Name, "%d snapshots are running", len(record.Tasks))
	}
	return nil
}

// selectIndices returns the indices that snapshot stores.
func (r *request) selectIndices(snapshot *service.Backup, terms []string, ignoresMissing bool) ([]*protocol.Index, error) {
	indices, missingName := service.SelectIndices(r.state.Indices, terms)
	if missingName != "" && !ignoresMissing {
		if r.state.Indices[missingName] != nil {
			return nil, catalog.NewDeletionPendingError(missingName)
		}
		return nil, catalog.NewIndexNotFoundError(missingName, "")
	}
	for _, index := range indices {
		if index.Restore != nil {
			return nil, r.newConcurrencyError(snapshot.Name, "index [%s] is being restored; wait, or exclude it with [indices]", index.Name)
		}
	}
	return indices, nil
}

// startSnapshot writes the start record. A failure of the repository becomes a problem of the cluster, because the
// request may come from a timer whose output nobody reads.
func (r *request) startSnapshot(snapshot *service.Backup, indices []*protocol.Index) (*service.Backup, error) {
	task := &protocol.SnapshotTask{SnapshotName: snapshot.Name, StartTimeMs: time.Now().UnixMilli(), ParentIds: map[string]string{}}
	response, err := r.callRepository(r.GetDeadline(), service.RepositoryRequest{
		Operation: service.RepositoryStart, Snapshot: snapshot, Metadata: &protocol.StateDelta{Indices: indices},
	})
	if err == nil {
		return response.Snapshots[0], nil
	}
	if failure := rest.ToError(err); failure.Status == http.StatusInternalServerError {
		task.Failure, task.EndTimeMs = strings.ToValidUTF8(failure.Reason, "?"), time.Now().UnixMilli()
		for _, index := range indices {
			task.ParentIds[index.Uuid] = ""
		}
		change := &protocol.SnapshotChange{Operation: &protocol.SnapshotChange_ReportFailedStart{ReportFailedStart: task}}
		_, _ = r.catalog.SendAdminRequest(time.Now().Add(rest.DefaultTimeout), r.repository.NewSnapshotChange(change)) // The client gets err in any case.
	}
	return nil, err
}

// addTask makes the nodes upload the shards of a started snapshot. After a refusal it frees the snapshot's name.
func (r *request) addTask(snapshot *service.Backup) error {
	err := r.catalog.CommitConditionalChange(r.Call, func(state *cluster.State) (*protocol.AdminRequest, error) {
		record := state.Repositories[r.repository.Name]
		if !record.HasLocation(r.repository) {
			return nil, r.newSnapshotError(http.StatusConflict, "snapshot_exception", snapshot.Name, "the repository was changed meanwhile")
		}
		change := &protocol.SnapshotChange{Operation: &protocol.SnapshotChange_StartTask{StartTask: snapshot.BuildTask()}}
		return record.NewSnapshotChange(change), r.checkTaskCount(record, snapshot)
	})
	if catalog.IsRefusal(err, protocol.AdminError_ADMIN_ERROR_ALREADY_EXISTS) {
		err = r.newConcurrencyError(snapshot.Name, "%v", err)
	}
	if err != nil && rest.ToError(err).Status != http.StatusInternalServerError {
		// The refusal may be the expiry of the request's own deadline.
		_, _ = r.callRepository(time.Now().Add(rest.DefaultTimeout), service.RepositoryRequest{Operation: service.RepositoryDelete, Snapshot: snapshot}) // Otherwise it is listed as failed.
	}
	return err
}

func (r *request) waitForTaskEnd(snapshotID string) error {
	return r.waitForState(func(state *cluster.State) bool {
		return state.Repositories[r.repository.Name].FindTask(snapshotID) == nil
	})
}

// findSnapshots returns the snapshots of a comma-separated list of names, patterns, _all and _current.
func (r *request) findSnapshots(deadline time.Time, expression string, ignoresMissing bool) ([]snapshotView, error) {
	call := service.RepositoryRequest{Operation: service.RepositoryList}
	if namePattern.MatchString(expression) {
		call.Name = expression
	}
	// A task ends after its result is written, so this state must be older than the listing.
	state := r.catalog.GetState()
	response, err := r.callRepository(deadline, call)
	if err != nil {
		return nil, err
	}
	var views []snapshotView
	for _, snapshot := range response.Snapshots {
		if !state.IsSnapshotDeleting(snapshot.ID) {
			views = append(views, snapshotView{snapshot, r.repository.Name, state})
		}
	}
	if call.Name != "" {
		// A concurrent start that lost access to the repository can leave a second record with the name. Callers use the first view.
		order := []string{stateSuccess, stateInProgress, stateFailed}
		slices.SortStableFunc(views, func(a, b snapshotView) int {
			return cmp.Compare(slices.Index(order, a.getState()), slices.Index(order, b.getState()))
		})
	}
	if expression == "_current" {
		return slices.DeleteFunc(views, func(view snapshotView) bool { return view.getState() != stateInProgress }), nil
	}
	views, missingName := service.SelectByName(views, func(view snapshotView) string { return view.Name }, rest.SplitList(expression))
	if missingName != "" && !ignoresMissing {
		return nil, r.newSnapshotError(http.StatusNotFound, "snapshot_missing_exception", missingName, "is missing")
	}
	return views, nil
}
