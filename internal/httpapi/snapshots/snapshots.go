package snapshots

import (
	"cmp"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/tidwall/gjson"
	"google.golang.org/protobuf/proto"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/catalog"
	"syncset/internal/httpapi/rest"
	"syncset/internal/service"
)

const (
	maxUserMetadataSize = 1024
	// maxTaskCount bounds the running snapshots of one repository.
	maxTaskCount = 8
)

func (r *request) createSnapshot() error {
	snapshot := &service.Snapshot{Name: r.GetVariable("snapshot"), IncludesGlobalState: true}
	var terms []string
	var userMetadata gjson.Result
	var ignoresMissing, isPartial bool
	waitsForCompletion := r.GetBool("wait_for_completion", false)
	err := cmp.Or(validateName("invalid_snapshot_name_exception", snapshot.Name), r.decodeBody(map[string]any{
		"indices": &terms, "ignore_unavailable": &ignoresMissing, "include_global_state": &snapshot.IncludesGlobalState, "partial": &isPartial, "metadata": &userMetadata,
	}))
	switch snapshot.UserMetadata = strings.Clone(userMetadata.Raw); {
	case err != nil:
		return err
	case isPartial:
		return rest.NewUnsupportedError("a partial snapshot")
	case len(snapshot.UserMetadata) > maxUserMetadataSize:
		return rest.NewArgumentError("[metadata] has %d bytes, expected at most %d", len(snapshot.UserMetadata), maxUserMetadataSize)
	case len(r.repository.Tasks) >= maxTaskCount:
		return r.newSnapshotError(http.StatusServiceUnavailable, "concurrent_snapshot_execution_exception", snapshot.Name, "%d snapshots are running", maxTaskCount)
	}
	metadata, err := r.selectIndices(snapshot, terms, ignoresMissing)
	if err != nil {
		return err
	}
	response, err := r.callRepository(r.GetDeadline(), service.RepositoryRequest{Operation: service.RepositoryStart, Snapshot: snapshot, Metadata: metadata})
	if err != nil {
		return err
	}
	snapshot = response.Snapshots[0]
	if err := r.addTask(snapshot); err != nil || !waitsForCompletion {
		return cmp.Or(err, r.WriteJSON(map[string]any{"accepted": true}))
	}
	if err := r.waitForTaskEnd(snapshot.ID); err != nil {
		return err
	}
	snapshots, err := r.findSnapshots(time.Now().Add(defaultTimeout), snapshot.Name, false)
	if err != nil {
		return err
	} else if !snapshots[0].IsComplete() {
		return r.newSnapshotError(http.StatusInternalServerError, "snapshot_exception", snapshot.Name, "failed: %s", snapshots[0].getFailure())
	}
	return r.WriteJSON(map[string]any{"snapshot": snapshots[0].formatInfo()})
}

// selectIndices returns the indices that snapshot stores.
func (r *request) selectIndices(snapshot *service.Snapshot, terms []string, ignoresMissing bool) (*protocol.StateDelta, error) {
	indices := slices.DeleteFunc(r.state.BuildSnapshot().Indices, func(index *protocol.Index) bool { return index.Deletion != nil })
	indices, missingName := selectByName(indices, (*protocol.Index).GetName, terms)
	if missingName != "" && !ignoresMissing {
		return nil, catalog.NewIndexNotFoundError(missingName, "")
	}
	for _, index := range indices {
		if index.Restore != nil {
			return nil, r.newSnapshotError(http.StatusServiceUnavailable, "concurrent_snapshot_execution_exception", snapshot.Name,
				"index [%s] is being restored; wait, or exclude it with [indices]", index.Name)
		}
	}
	return &protocol.StateDelta{Indices: indices}, nil
}

// addTask makes the nodes upload the shards of a started snapshot.
func (r *request) addTask(snapshot *service.Snapshot) error {
	task := &protocol.SnapshotTask{SnapshotId: snapshot.ID, ParentIds: map[string]string{}}
	for _, index := range snapshot.Indices {
		task.ParentIds[index.UUID] = index.ParentID
	}
	return r.catalog.CommitConditionalChange(r.GetDeadline(), func(state *cluster.State) (*protocol.AdminRequest, error) {
		expected := state.Repositories[r.repository.Name]
		if expected == nil || !maps.Equal(expected.Settings, r.repository.Settings) {
			return nil, r.newSnapshotError(http.StatusConflict, "snapshot_exception", snapshot.Name, "the repository was changed meanwhile")
		}
		replacement := proto.CloneOf(expected)
		replacement.Tasks = append(replacement.Tasks, task)
		return protocol.NewRepositoryChange(expected, replacement), nil
	})
}

func (r *request) waitForTaskEnd(snapshotID string) error {
	_, err := r.waitForState(func(state *cluster.State) bool {
		return state.Repositories[r.repository.Name].FindTask(snapshotID) == nil
	})
	return err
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
		views = append(views, snapshotView{snapshot, r.repository.Name, state})
	}
	if expression == "_current" {
		return slices.DeleteFunc(views, func(view snapshotView) bool { return view.getState() != stateInProgress }), nil
	}
	views, missingName := selectByName(views, func(view snapshotView) string { return view.Name }, rest.SplitList(expression))
	if missingName != "" && !ignoresMissing {
		return nil, r.newSnapshotError(http.StatusNotFound, "snapshot_missing_exception", missingName, "is missing")
	}
	return views, nil
}

// deleteSnapshots also stops running ones.
func (r *request) deleteSnapshots() error {
	expression := r.GetVariable("snapshot")
	if terms := rest.SplitList(expression); len(terms) == 0 || strings.HasPrefix(terms[0], "-") {
		return rest.NewArgumentError("snapshot expression [%s] must start with a name or a pattern", expression)
	}
	snapshots, err := r.findSnapshots(r.GetDeadline(), expression, false)
	if err != nil {
		return err
	}
	for _, snapshot := range snapshots {
		for _, index := range r.catalog.GetState().Indices {
			if index.Deletion == nil && index.Restore.GetSnapshotId() == snapshot.ID {
				return r.newSnapshotError(http.StatusServiceUnavailable, "concurrent_snapshot_execution_exception", snapshot.Name,
					"is being restored as index [%s]; wait, or delete that index", index.Name)
			}
		}
	}
	for _, snapshot := range snapshots {
		if _, err := r.callRepository(r.GetDeadline(), service.RepositoryRequest{Operation: service.RepositoryDelete, Snapshot: snapshot.Snapshot}); err != nil {
			return err
		} else if err := r.waitForTaskEnd(snapshot.ID); err != nil {
			return err
		}
	}
	if _, err := r.callRepository(r.GetDeadline(), service.RepositoryRequest{Operation: service.RepositoryCleanUp}); err != nil {
		return rest.NewError(http.StatusInternalServerError, "repository_exception",
			"[%s] is deleted, but its space is not freed until POST _cleanup succeeds: %s", expression, rest.ToError(err).Reason)
	}
	return r.WriteAcknowledged()
}
