package operations

import (
	"fmt"
	"maps"
	"slices"

	"syncset/internal/core/cluster"
)

// describeBackups returns the running snapshots and restores, and the restores that keep failing.
func describeBackups(state *cluster.State) (activities []string, problems []Problem) {
	for _, name := range slices.Sorted(maps.Keys(state.Repositories)) {
		if len(state.Repositories[name].Tasks) > 0 {
			activities = append(activities, fmt.Sprintf("A snapshot is being written to repository %s.", name))
		}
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
				"It is retried every minute. Remove the cause, or delete the index and restore another snapshot.",
			})
		}
	}
	return activities, problems
}
