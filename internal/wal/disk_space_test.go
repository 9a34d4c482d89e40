package wal

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// On a copy-on-write file system, every write can fail for lack of space.
func TestOverwriteWaitsForSpace(t *testing.T) {
	for _, suffix := range []string{segmentSuffix, markerSuffix, rangeSuffix} {
		t.Run(suffix, func(t *testing.T) {
			t.Parallel()
			memory := vfs.NewCrashableMem()
			var writeCount atomic.Int64
			var isFailing atomic.Bool
			log := openLazyFixture(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if isFailing.Load() && operation.Kind == errorfs.OpFileWriteAt && strings.HasSuffix(operation.Path, suffix) && writeCount.Add(1)%5 == 1 {
					return syscall.ENOSPC
				}
				return nil
			})))
			isFailing.Store(true)
			nextSeqNo := log.appendFlushedSegments(1, 1, 10)
			entries := log.appendEntries(2, 1, 1, 3)
			log.syncLog()
			isFailing.Store(false)
			openFixture(t, newLazyOptions(cloneSyncedFiles(memory)), flushedSeqNos{1: nextSeqNo - 1}).requireRecovered(2, entries, false)
		})
	}
}
