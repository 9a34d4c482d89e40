package schedule

import (
	"time"

	"github.com/tidwall/gjson"

	"syncset/internal/core/cluster"
	"syncset/internal/service"
)

// acceptanceTimeout is how long a snapshot counts as running between its start record and its task.
const acceptanceTimeout = time.Minute

// IsInterrupted reports whether snapshot has stopped without a result, which only the cluster that started it can know.
// state must precede the listing of snapshot.
func IsInterrupted(state *cluster.State, snapshot *service.Backup, now time.Time) bool {
	return snapshot.Result == nil && snapshot.ClusterID == state.ClusterID && !state.IsSnapshotRunning(snapshot.ID) && now.Sub(snapshot.StartTime) >= acceptanceTimeout
}

// IsAbandonedRun reports whether snapshot is an interrupted run of a policy that is not failing, such as one whose node was
// lost before it committed the task. Listings by pattern omit it, and the coordinator deletes it. The interrupted runs of
// a failing policy stay, so that its next run can adopt their files. The policy's latest run has had a task, even if
// the listing lacks its result.
func IsAbandonedRun(state *cluster.State, snapshot *service.Backup, now time.Time) bool {
	policyName := getPolicyName(snapshot)
	_, policy := state.FindSnapshotPolicy(policyName)
	return policyName != "" && policy.GetFailureCount() == 0 && policy.GetLastRun().GetSnapshotId() != snapshot.ID && IsInterrupted(state, snapshot, now)
}

func getPolicyName(snapshot *service.Backup) string {
	return gjson.Get(snapshot.UserMetadata, PolicyKey).Str
}
