package engine

import (
	"context"
	"time"

	"syncset/internal/core/protocol"
	"syncset/internal/timeutil"
)

const (
	forceMergePollInterval = 20 * time.Millisecond
	// checksumRequestTimeout is how long a force merge waits for a concurrent verify to request an earlier checksum.
	checksumRequestTimeout = time.Second
)

// WaitForForceMerge returns once the copy's tables no longer hold a document that was replaced, deleted
// or expired before the OperationForceMerge at seqNo. It waits for the views of older files.
// It fails if the merge lacks disk space, or if a file cannot be deleted. The work continues after an error, and after a restart.
func (e *Engine) WaitForForceMerge(ctx context.Context, copyID protocol.CopyID, seqNo uint64) error {
	for startTime := time.Now(); ; {
		if isFinished, err := e.store.CheckForceMerge(copyID, seqNo); isFinished || err != nil {
			return err
		}
		if time.Since(startTime) >= checksumRequestTimeout {
			e.checksums.discardUnstartedJobsBefore(copyID, seqNo) // Their views keep the old files.
		}
		if _, err := e.getDocumentCount(copyID); err != nil {
			return err
		} else if !timeutil.SleepFor(ctx, forceMergePollInterval) {
			return ctx.Err()
		}
	}
}
