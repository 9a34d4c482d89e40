package wal

import (
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestTrimmingResumesAfterReadErrors(t *testing.T) {
	t.Parallel()
	var failedReadCount atomic.Int64
	log := openFixture(t, newTestOptions(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && failedReadCount.Add(1) == 1 {
			return syscall.EIO
		}
		return nil
	}))), nil)
	tail := log.appendEntries(1, 1, 1, 10)
	log.appendFlushedSegments(2, 1, 10)
	waitUntil(t, "the log fits RetentionSize", func() bool { return log.getLogSize() <= testRetentionSize })
	if len(log.failures) > 0 || failedReadCount.Load() < 2 {
		t.Fatalf("%d failures after %d reads, expected none after a failed read and its repetition", len(log.failures), failedReadCount.Load())
	}
	log.requireRead(1, tail)
}
