package engine

import (
	"context"
	"time"

	"syncset/internal/core/protocol"
	"syncset/internal/timeutil"
)

const forceMergePollInterval = 20 * time.Millisecond

// WaitForForceMerge returns once the copy's tables no longer hold a document that was replaced, deleted
// or expired before the OperationForceMerge at seqNo. The merge continues if ctx ends, and after a restart.
func (e *Engine) WaitForForceMerge(ctx context.Context, copyID protocol.CopyID, seqNo uint64) error {
	for !e.store.HasFinishedForceMerge(copyID, seqNo) {
		if _, err := e.getDocumentCount(copyID); err != nil {
			return err
		} else if !timeutil.SleepFor(ctx, forceMergePollInterval) {
			return ctx.Err()
		}
	}
	return nil
}
