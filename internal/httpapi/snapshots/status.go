package snapshots

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/httpapi/monitoring"
	"syncset/internal/service"
)

// The states of a snapshot, by their OpenSearch names.
const (
	stateInProgress = "IN_PROGRESS"
	stateSuccess    = "SUCCESS"
	stateFailed     = "FAILED"

	timeFormat = "2006-01-02T15:04:05.000Z"
	// acceptanceTimeout is how long a snapshot counts as running between its start record and its task.
	acceptanceTimeout = time.Minute
	// compatibleVersionID is OpenSearch's number for monitoring.CompatibleVersion.
	compatibleVersionID = 3_05_00_99 ^ 0x08000000
)

// snapshotView is a snapshot with a cluster state that tells whether it still runs.
type snapshotView struct {
	*service.Backup
	repositoryName string
	state          *cluster.State
}

// getFailure returns "" for a snapshot that is complete or running. Only the cluster that started a snapshot without a
// result can know that it has stopped.
func (v snapshotView) getFailure() string {
	if v.Result != nil {
		return v.Result.Failure
	}
	if task := v.state.Repositories[v.repositoryName].FindEndedTask(v.ID); task != nil {
		return task.Failure
	}
	if v.ClusterID != v.state.ClusterID || v.state.IsSnapshotRunning(v.ID) || time.Since(v.StartTime) < acceptanceTimeout {
		return ""
	}
	return "it was interrupted"
}

func (v snapshotView) getState() string {
	switch {
	case v.IsComplete():
		return stateSuccess
	case v.getFailure() != "":
		return stateFailed
	default:
		return stateInProgress
	}
}

func (v snapshotView) getDuration() time.Duration {
	if v.Result == nil {
		return time.Since(v.StartTime)
	}
	return max(v.Result.EndTime.Sub(v.StartTime), 0)
}

func (v snapshotView) formatIdentity() map[string]any {
	identity := map[string]any{"snapshot": v.Name, "uuid": v.ID, "state": v.getState(), "include_global_state": v.IncludesGlobalState}
	if failure := v.getFailure(); failure != "" {
		identity["reason"] = failure
	}
	return identity
}

func (v snapshotView) countShards() map[string]uint32 {
	var shardCount uint32
	for _, index := range v.Indices {
		shardCount += index.ShardCount
	}
	countsByState := map[string]uint32{v.getState(): shardCount}
	return map[string]uint32{"total": shardCount, "successful": countsByState[stateSuccess], "failed": countsByState[stateFailed]}
}

func (v snapshotView) formatInfo(isVerbose bool) map[string]any {
	info, names := v.formatIdentity(), []string{}
	for _, index := range v.Indices {
		names = append(names, index.Name)
	}
	info["indices"], info["data_streams"] = names, []string{}
	if !isVerbose {
		delete(info, "include_global_state")
		return info
	}
	info["shards"], info["failures"] = v.countShards(), []string{}
	info["version"], info["version_id"] = monitoring.CompatibleVersion, compatibleVersionID
	info["start_time"], info["start_time_in_millis"] = v.StartTime.UTC().Format(timeFormat), v.StartTime.UnixMilli()
	if v.Result != nil {
		info["end_time"], info["end_time_in_millis"] = v.Result.EndTime.UTC().Format(timeFormat), v.Result.EndTime.UnixMilli()
		info["duration_in_millis"] = v.getDuration().Milliseconds()
	}
	if v.UserMetadata != "" {
		info["metadata"] = json.RawMessage(v.UserMetadata)
	}
	return info
}

func (r *request) getSnapshots() error {
	snapshots, err := r.findSnapshots(r.GetDeadline(), r.GetVariable("snapshot"), r.GetBool("ignore_unavailable", false))
	infos, isVerbose := []any{}, r.GetBool("verbose", true)
	for _, snapshot := range snapshots {
		infos = append(infos, snapshot.formatInfo(isVerbose))
	}
	return cmp.Or(r.GetParameterError(), err, r.WriteJSON(map[string]any{"snapshots": infos}))
}

// getStatuses lists the running snapshots if the path names none.
func (r *request) getStatuses() error {
	statuses, expression := []any{}, r.GetVariable("snapshot")
	for _, name := range slices.Sorted(maps.Keys(r.state.Repositories)) {
		r.repository = r.state.Repositories[name]
		if name != cmp.Or(r.GetVariable("repository"), name) || expression == "" && len(r.repository.Tasks) == 0 {
			continue
		}
		snapshots, err := r.findSnapshots(r.GetDeadline(), cmp.Or(expression, "_current"), r.GetBool("ignore_unavailable", false))
		if err != nil {
			return err
		}
		for _, snapshot := range snapshots {
			// A listing of all snapshots omits what only the status needs.
			if !namePattern.MatchString(expression) && !snapshot.IsCorrupt {
				detailed, err := r.findSnapshots(r.GetDeadline(), snapshot.Name, true)
				if err != nil {
					return err
				} else if len(detailed) == 0 {
					continue
				}
				snapshot = detailed[0]
			}
			progress := &service.RepositoryResponse{}
			if !snapshot.IsComplete() {
				if progress, err = r.callRepository(r.GetDeadline(), service.RepositoryRequest{Operation: service.RepositoryCountPending, Snapshot: snapshot.Backup}); err != nil {
					return err
				}
			}
			statuses = append(statuses, snapshot.formatStatus(progress.PendingCounts))
		}
	}
	return cmp.Or(r.GetParameterError(), r.WriteJSON(map[string]any{"snapshots": statuses}))
}

// formatStatus has sizes only for a complete snapshot.
func (v snapshotView) formatStatus(pendingCounts map[string]uint32) map[string]any {
	formatProgress := func(indices ...service.SnapshotIndex) map[string]any {
		var stats service.SnapshotStats
		var shardCount, pendingCount uint32
		for _, index := range indices {
			stats = stats.AddStats(cmp.Or(v.Result, &service.SnapshotResult{}).Stats[index.UUID])
			shardCount, pendingCount = shardCount+index.ShardCount, pendingCount+pendingCounts[index.UUID]
		}
		countsByState := map[string]uint32{v.getState(): pendingCount}
		return map[string]any{
			"shards_stats": map[string]uint32{
				"initializing": 0, "started": countsByState[stateInProgress], "finalizing": 0,
				"done": shardCount - pendingCount, "failed": countsByState[stateFailed], "total": shardCount,
			},
			"stats": map[string]any{
				"total": stats.Total, "incremental": stats.Incremental,
				"start_time_in_millis": v.StartTime.UnixMilli(), "time_in_millis": v.getDuration().Milliseconds(),
			},
		}
	}
	status, indices := formatProgress(v.Indices...), map[string]any{}
	for _, index := range v.Indices {
		indices[index.Name] = formatProgress(index)
	}
	maps.Copy(status, v.formatIdentity())
	status["repository"], status["indices"] = v.repositoryName, indices
	return status
}
