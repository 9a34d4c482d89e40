package backup

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"syncset/internal/backup/schedule"
	"syncset/internal/core/protocol"
	"syncset/internal/testutil"
)

// startCrashingRun ends a run of policy between its start record and its task, and returns that task.
func (f *expiryFixture) startCrashingRun(t *testing.T, policy *protocol.SnapshotPolicy) (task *protocol.SnapshotTask) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	f.node.onChange = func() protocol.AdminError {
		if task = f.node.changes[len(f.node.changes)-1].GetStartTask(); task == nil {
			return protocol.AdminError_ADMIN_ERROR_NONE
		}
		cancel()
		return protocol.AdminError_ADMIN_ERROR_CONFLICT
	}
	policyJob{f.Service, f.location, policy}.runPolicy(ctx)
	f.node.onChange, f.node.changes = nil, nil
	return task
}

func TestCoordinatorDeletesOnlyTheRunThatACrashHasAbandoned(t *testing.T) {
	for _, outcome := range []string{"next run", "stopped policy", "undecided", "running", "ended", "failing policy", "new policy", "other policy", "other cluster", "complete", "unlisted result"} {
		t.Run(outcome, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newExpiryFixture(t)
				record := f.node.state.Repositories[f.location.Name]
				policy := record.Policies[0]
				setPolicyID := func(id string) {
					definition, err := json.Marshal(schedule.Definition{ID: id, CronExpression: "* * * * *", UserMetadata: `{"sm_policy": "nightly"}`})
					testutil.RequireNoError(t, err)
					policy.Definition = definition
				}
				setPolicyID("first")
				policy.Revision = 7
				task := f.startCrashingRun(t, policy)
				policy.Revision++
				var expectedIDs []string
				switch outcome {
				case "next run":
					record.Tasks, expectedIDs = []*protocol.SnapshotTask{{SnapshotId: "next", PolicyName: policy.Name}}, []string{task.SnapshotId}
				case "stopped policy":
					policy.IsEnabled, expectedIDs = false, []string{task.SnapshotId}
				case "undecided":
					policy.Revision--
				case "running":
					record.Tasks = []*protocol.SnapshotTask{task}
				case "ended":
					policy.LastRun = task
				case "failing policy":
					policy.FailureCount = 1
				case "new policy":
					setPolicyID("second")
				case "other policy": // Policies from before cluster version 4 share their ID.
					policy.Name = "hourly"
				case "other cluster":
					f.node.state.ClusterID = "other"
				case "complete", "unlisted result":
					snapshot, err := f.repository.FindSnapshot(t.Context(), task.SnapshotId)
					testutil.RequireNoError(t, err)
					if f.completeSnapshot(t, snapshot); outcome == "unlisted result" {
						testutil.RequireNoError(t, os.Remove(filepath.Join(f.Config.Paths[0], "snapshots", task.SnapshotId+".result")))
					}
				}
				jobs := jobSet{}
				f.addRepositoryJobs(jobs, f.node.state)
				for key, runJob := range jobs {
					if strings.HasPrefix(key.name, "abandoned runs") && key.revision == policy.Revision {
						runJob(t.Context())
					}
				}
				var deletedIDs []string
				for _, change := range f.node.changes {
					deletedIDs = append(deletedIDs, change.GetDeleteSnapshots().GetSnapshotIds()...)
				}
				if !slices.Equal(deletedIDs, expectedIDs) {
					t.Errorf("deletedIDs=%q, expected %q", deletedIDs, expectedIDs)
				}
			})
		})
	}
}
