package snapshots

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"syncset/internal/httpapi/monitoring"
	"syncset/internal/httpapi/rest"
)

func (r *request) catRepositories() error {
	var rows [][]any
	for _, name := range slices.Sorted(maps.Keys(r.state.Repositories)) {
		rows = append(rows, []any{name, r.state.Repositories[name].Type})
	}
	return monitoring.WriteTable(r.Call, "id|repoId type|t", rows)
}

func (r *request) catSnapshots() (err error) {
	const columns = "id|snapshot status|s start_epoch|ste start_time|sti end_epoch|ete end_time|eti duration|dur indices|i " +
		"successful_shards|ss failed_shards|fs total_shards|ts ?reason|r"
	var snapshots []snapshotView
	if !r.GetBool("help", false) {
		if r.repository == nil {
			return rest.NewValidationError("repository is missing")
		} else if snapshots, err = r.listSnapshots("_all"); err != nil {
			return err
		}
	}
	var rows [][]any
	for _, snapshot := range snapshots {
		startTime, endTime, counts := snapshot.StartTime.UTC(), time.Unix(0, 0).UTC(), snapshot.countShards()
		if snapshot.Result != nil {
			endTime = snapshot.Result.EndTime.UTC()
		}
		rows = append(rows, []any{
			snapshot.Name, snapshot.getState(), max(startTime.Unix(), 0), startTime.Format(time.TimeOnly), max(endTime.Unix(), 0), endTime.Format(time.TimeOnly),
			snapshot.getDuration().Round(time.Millisecond).String(), len(snapshot.Indices), counts["successful"], counts["failed"], counts["total"], cmp.Or(snapshot.getFailure(), "-"),
		})
	}
	return monitoring.WriteTable(r.Call, columns, rows)
}
