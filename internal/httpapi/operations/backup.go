package operations

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/catalog"
)

// describeBackups returns the running snapshots, cleanups and restores, and those that have failed or are overdue.
func describeBackups(state *cluster.State) (activities []string, problems []Problem) {
	for _, name := range slices.Sorted(maps.Keys(state.Repositories)) {
		record := state.Repositories[name]
		if len(record.Tasks) > 0 {
			activities = append(activities, fmt.Sprintf("A snapshot is being written to repository %s.", name))
		}
		if len(record.DeletingIds) > 0 || record.Cleanup.IsDue() {
			activities = append(activities, fmt.Sprintf("The files of deleted snapshots are being removed from repository %s.", name))
		}
		problems = append(problems, findRepositoryProblems(state, record, time.Now())...)
	}
	for _, name := range slices.Sorted(maps.Keys(state.Indices)) {
		index := state.Indices[name]
		if index.Restore == nil || index.Deletion != nil {
			continue
		}
		activities = append(activities, fmt.Sprintf("Index %s is being restored. %d of its %d shards do not serve yet.",
			name, state.CountRestoringShards(index), index.Settings.ShardCount))
		if failure := index.Restore.Failure; failure != "" {
			problems = append(problems, Problem{
				fmt.Sprintf("The restore of index %s has failed on %s.", name, failure),
				"It is retried every minute. " + catalog.DescribeRestoreRemedy(state, index),
			})
		}
	}
	return activities, problems
}

func findRepositoryProblems(state *cluster.State, record *protocol.Repository, now time.Time) (problems []Problem) {
	formatTime := func(milliseconds int64) string {
		return time.UnixMilli(milliseconds).UTC().Format("2006-01-02 15:04:05 UTC")
	}
	for _, task := range record.ListFailedTasks() {
		remedy := "Remove the cause, and take another snapshot of its indices."
		if task.PolicyName != "" {
			remedy = fmt.Sprintf("Remove the cause. Policy %s tries again.", task.PolicyName)
		}
		problems = append(problems, Problem{
			fmt.Sprintf("Snapshot %s in repository %s failed at %s: %s.", task.SnapshotName, record.Name, formatTime(task.EndTimeMs), task.Failure), remedy,
		})
	}
	rateAdvice := "raise the repository's rate (" + protocol.SettingSnapshotRate + ")"
	for _, policy := range record.Policies {
		if policy.IsOverdue(now.UnixMilli()) {
			problems = append(problems, Problem{
				fmt.Sprintf("The backup of policy %s is overdue: it was due at %s, and no snapshot has completed since.", policy.Name, formatTime(policy.DueTimeMs)),
				fmt.Sprintf("See `GET /_plugins/_sm/policies/%s/_explain`. If snapshots are just slow, raise the policy's time_limit, or %s.", policy.Name, rateAdvice),
			})
		}
	}
	if failure := record.GetMaintenanceFailure(); failure != "" {
		problems = append(problems, Problem{
			fmt.Sprintf("Listing or deleting the snapshots of repository %s has failed on %s.", record.Name, failure),
			"It is retried. Remove the cause, or unregister the repository.",
		})
	}
	return problems
}
