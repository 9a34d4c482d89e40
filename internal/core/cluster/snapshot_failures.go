package cluster

import (
	"maps"
	"slices"

	"syncset/internal/core/protocol"
)

const (
	// maxEarlierFailureCount bounds that list, since each element can name every index.
	maxEarlierFailureCount = 3
)

// recordSnapshotResult keeps a failure until complete snapshots have covered each of its indices that still exists.
// The failure of a scheduled snapshot belongs to its policy instead.
func (e *editor) recordSnapshotResult(r *protocol.Repository, task *protocol.SnapshotTask) {
	switch {
	case task.Failure == "":
		removeFailures(r, func(failed *protocol.SnapshotTask) bool {
			failed.ParentIds = e.listUncoveredIndices(failed, task)
			return len(failed.ParentIds) == 0
		})
	case task.PolicyName != "":
	case !e.isReplayBefore(Version4):
		addFailure(r, task)
	default:
		r.FailedTask, task.ParentIds = task, mergeKeys(r.FailedTask.GetParentIds(), task.ParentIds)
	}
	recordPolicyRun(r, task)
}

// listUncoveredIndices returns, as keys, the uuids of the existing indices that failed has and complete lacks.
func (s *State) listUncoveredIndices(failed, complete *protocol.SnapshotTask) map[string]string {
	uuids := map[string]string{}
	for _, index := range s.Indices {
		_, hasFailed := failed.ParentIds[index.Uuid]
		if _, isCovered := complete.ParentIds[index.Uuid]; hasFailed && !isCovered && index.Deletion == nil {
			uuids[index.Uuid] = ""
		}
	}
	return uuids
}

// addFailure merges the two oldest failures if there are too many. No deletion ends the merged one.
func addFailure(r *protocol.Repository, task *protocol.SnapshotTask) {
	if r.FailedTask.GetStartTimeMs() != 0 { // See ListFailedTasks.
		r.EarlierFailedTasks = append(r.EarlierFailedTasks, r.FailedTask)
	}
	r.FailedTask, task.ParentIds = task, mergeKeys(nil, task.ParentIds)
	if earlier := r.EarlierFailedTasks; len(earlier) > maxEarlierFailureCount {
		earlier[1].SnapshotId, earlier[1].ParentIds = "", mergeKeys(earlier[0].ParentIds, earlier[1].ParentIds)
		r.EarlierFailedTasks = earlier[1:]
	}
}

func removeFailures(r *protocol.Repository, hasEnded func(*protocol.SnapshotTask) bool) {
	r.EarlierFailedTasks = slices.DeleteFunc(r.EarlierFailedTasks, hasEnded)
	if r.FailedTask != nil && hasEnded(r.FailedTask) {
		r.FailedTask = nil
	}
}

// mergeKeys returns a map with the keys of both arguments, and empty values.
func mergeKeys(first, second map[string]string) map[string]string {
	merged := map[string]string{}
	for _, key := range slices.AppendSeq(slices.Collect(maps.Keys(first)), maps.Keys(second)) {
		merged[key] = ""
	}
	return merged
}
