package wal

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The simulator assumes this bound, and the 250 ms in docs/guarantees.md depend on it.
func TestCommitMarkIsDurableAfter160Milliseconds(t *testing.T) {
	const maxMarkDelay = 160 * time.Millisecond
	for interval := time.Duration(0); interval <= 2*maxMarkDelay; interval += 10 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			fileSystem := vfs.NewCrashableMem()
			log := openFixture(t, newLazyOptions(fileSystem), nil)
			log.appendEntries(1, 1, 1, 5)
			log.syncLog()
			log.MarkCommitted(1, 3) // It may leave a timer running for the next mark.
			time.Sleep(interval)
			log.MarkCommitted(1, 4)
			time.Sleep(maxMarkDelay)
			synctest.Wait()
			if committed := openFixture(t, newLazyOptions(cloneSyncedFiles(fileSystem)), nil).recovered[1].Committed; committed != 4 {
				t.Errorf("committed=%d after a power loss with interval=%s between two marks, expected 4", committed, interval)
			}
		})
	}
}
