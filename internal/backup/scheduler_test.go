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
