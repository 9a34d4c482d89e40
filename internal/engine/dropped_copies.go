package engine

import (
	"cmp"
	"context"
	"maps"

	"syncset/internal/core/protocol"
	"syncset/internal/timeutil"
)

// WaitForDroppedCopies returns once no file of a copy that was dropped before the call exists, even after a crash.
// It waits for the views of those files, and fails if a deletion keeps failing, or if tables of version 1 are quarantined.
func (e *Engine) WaitForDroppedCopies(ctx context.Context) error {
	var awaitedIDs map[protocol.CopyID]bool
	for {
		storedIDs, deletionError, err := e.store.ListCopiesWithFiles()
		if err != nil {
			return err
		}
		if awaitedIDs == nil {
			awaitedIDs = storedIDs
		}
		maps.DeleteFunc(awaitedIDs, func(copyID protocol.CopyID, _ bool) bool { return !storedIDs[copyID] || e.findCopy(copyID) != nil })
		if len(awaitedIDs) == 0 {
			return cmp.Or(e.store.CheckQuarantineEmpty(), e.store.SyncDeletions())
		}
		if deletionError != nil || !timeutil.SleepFor(ctx, forceMergePollInterval) {
			return cmp.Or(deletionError, ctx.Err())
		}
	}
}
