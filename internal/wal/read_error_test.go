package wal

import (
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"syncset/internal/testutil"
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

// Each of Open's disk operations fails in turn. Without a range file, the previous release may open the log again,
// and would not maintain a file that the failure had created.
func TestFailedOpenLosesNoEntryAndCreatesNoRangeFile(t *testing.T) {
	t.Parallel()
	original, flushed := newCrashedLog(t, 4)
	for _, hasRangeFile := range []bool{true, false} {
		for failingNumber, hasInjected := int64(1), true; hasInjected; failingNumber++ {
			fileSystem := cloneSyncedFiles(original)
			if !hasRangeFile {
				testutil.RequireNoError(t, fileSystem.Remove("/log.range"))
			}
			var operationCount atomic.Int64
			options := newTestOptions(errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(errorfs.Op) error {
				if operationCount.Add(1) == failingNumber {
					return syscall.EIO
				}
				return nil
			})))
			options.OnFailure, options.RequestFlush = func(error) {}, func() {}
			if log, _, err := Open(options, flushed); err == nil {
				_ = log.Close() // The maintenance goroutine may have met the error.
			}
			hasInjected = operationCount.Load() >= failingNumber
			if _, err := fileSystem.Stat("/log.range"); (err == nil) != hasRangeFile {
				t.Fatalf("failingNumber=%d: Stat of the range file returned %v, expected hasRangeFile=%t", failingNumber, err, hasRangeFile)
			}
			log := openFixture(t, newTestOptions(fileSystem), flushed)
			log.requireRecovered(1, nil, false)
			log.requireRecovered(2, newEntries(2, 1, 1, 1), false)
			log.requireRecovered(3, newEntries(3, 1, 1, 1), false)
			log.requireClose()
		}
	}
}
