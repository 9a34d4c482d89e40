package node

import (
	"testing"
	"time"

	"syncset/internal/core/protocol"
	"syncset/internal/core/replication"
	"syncset/internal/testutil"
)

// The reader has no engine, so an execution would panic.
func TestIndexedReadIsRefusedAfterALongWait(t *testing.T) {
	r := newIndexedReader(newTestEnvironment(t), nil)
	for i, stage := range []*indexedStage{&r.small, &r.large} {
		job := &replication.ReadJob{Scope: &replication.ReadScope{Rank: 1, StartTime: time.Duration(getUptime(time.Now())) - time.Minute}}
		stage.submitRead(job)
		testutil.WaitUntil(t, "the read is done", func() bool {
			r.inbox.mutex.Lock()
			defer r.inbox.mutex.Unlock()
			return len(r.inbox.pending.Jobs) == i+1
		})
		if job.HasFailed || job.Result.Outcome != protocol.OutcomeOverloaded {
			t.Errorf("job=%+v, expected OutcomeOverloaded", job)
		}
	}
}
