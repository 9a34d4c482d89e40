package backup

import (
	"context"
	"encoding/json"
	"testing"
	"testing/synctest"
	"time"

	"syncset/internal/backup/schedule"
	"syncset/internal/core/protocol"
	"syncset/internal/service"
	"syncset/internal/testutil"
)

// leaderlessNode ends a policy's run at its first step.
type leaderlessNode struct{ Node }

func (leaderlessNode) ReadRetentionClock(context.Context) (time.Duration, error) {
	return 0, context.Canceled
}

func TestPolicyFollowsCorrectedClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const clockOffset = 8 * time.Hour
		midnight, s := time.Now(), NewService(Options{Node: leaderlessNode{}})
		s.readScheduleClock = func() time.Time {
			if time.Since(midnight) < 10*time.Minute {
				return time.Now().Add(clockOffset)
			}
			return time.Now()
		}
		definition, err := json.Marshal(schedule.Definition{CronExpression: "0 * * * *"})
		testutil.RequireNoError(t, err)
		policy := &protocol.SnapshotPolicy{Definition: definition, NextTimeMs: midnight.Add(clockOffset + time.Hour).UnixMilli()}
		policyJob{Service: s, policy: policy}.runPolicy(t.Context())
		if delay := time.Since(midnight); delay != time.Hour {
			t.Fatalf("the hourly run started after %v, expected 1h", delay)
		}
	})
}

func TestPolicyWithoutMaxAgeUsesMajorityTime(t *testing.T) {
	f, snapshot := newExpiryFixture(t), &service.Backup{Name: "wednesday"}
	f.node.peerClockOffset = 24 * time.Hour
	job := policyJob{Service: f.Service, definition: f.location}
	testutil.RequireNoError(t, job.startScheduledSnapshot(t.Context(), &schedule.Definition{MaxCount: 3}, snapshot))
	if offset := time.Until(snapshot.StartTime).Round(time.Hour); offset != f.node.peerClockOffset {
		t.Fatalf("StartTime is %v ahead of the local clock, expected %v", offset, f.node.peerClockOffset)
	}
}

func TestPolicyDeletesOnlyAnAbandonedRun(t *testing.T) {
	for _, outcome := range []string{"abandoned", "undecided", "running", "failed", "complete"} {
		t.Run(outcome, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newExpiryFixture(t)
				record := f.node.state.Repositories[f.location.Name]
				definition, err := json.Marshal(schedule.Definition{CronExpression: "* * * * *"})
				testutil.RequireNoError(t, err)
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				var task *protocol.SnapshotTask
				f.node.onChange = func() protocol.AdminError { // The job ends before it learns the outcome.
					startedTask := f.node.changes[len(f.node.changes)-1].GetStartTask()
					if startedTask == nil {
						return protocol.AdminError_ADMIN_ERROR_NONE
					}
					task = startedTask
					switch outcome {
					case "running":
						record.Tasks = append(record.Tasks, task)
					case "failed":
						record.FailedTask = task
					case "complete":
						snapshot, err := f.repository.FindSnapshot(ctx, task.SnapshotId)
						testutil.RequireNoError(t, err)
						f.completeSnapshot(t, snapshot)
					}
					if outcome != "undecided" {
						record.Policies[0].Revision++
					}
					cancel()
					return protocol.AdminError_ADMIN_ERROR_CONFLICT
				}
				policyJob{f.Service, f.location, &protocol.SnapshotPolicy{Name: "nightly", Definition: definition}}.runPolicy(ctx)
				if exists, err := f.repository.HasSnapshot(t.Context(), task.SnapshotId); err != nil || exists == (outcome == "abandoned") {
					t.Fatalf("exists=%t and err=%v, expected that only an abandoned run is deleted", exists, err)
				}
			})
		})
	}
}
