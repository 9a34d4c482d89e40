package node

import (
	"testing"
	"time"

	"syncset/internal/core/replication"
)

// The reader has no engine, so an execution would panic.
func TestIndexedReadExpiresInItsQueue(t *testing.T) {
	job := &replication.ReadJob{Scope: &replication.ReadScope{StartTime: time.Duration(getUptime(time.Now())) - 2*maxIndexedQueueTime}}
	if isDone := newIndexedReader(newTestEnvironment(t), nil).executeRead(job); !isDone || !job.HasFailed || job.NeedsScan {
		t.Errorf("isDone=%t and job=%+v, expected a refusal", isDone, job)
	}
}
