package wal

import (
	"errors"
	"strings"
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

func TestUnreadableIndexFilesAreReplacedByAScan(t *testing.T) {
	fileSystem, final := newClosedLog(t)
	log := openFixture(t, newUntrimmedOptions(errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && (strings.HasSuffix(operation.Path, indexSuffix) || operation.Path == testMarkerPath) {
			return syscall.EIO
		}
		return nil
	}))), nil)
	log.requireRecovered(1, final[1], false)
}

func TestLostFlushedSegmentIsTrimmed(t *testing.T) {
	fileSystem := vfs.NewMem()
	log := openFixture(t, newTestOptions(errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpRename && strings.HasSuffix(operation.Path, segmentSuffix) {
			return fileSystem.Remove(operation.Path)
		}
		return nil
	}))), nil)
	nextSeqNo := log.appendFlushedSegments(1, 1, 20)
	unflushed := log.appendEntries(1, 1, nextSeqNo, 1)
	testutil.RequireNoError(t, log.closeLog())
	openFixture(t, newTestOptions(fileSystem), flushedSeqNos{1: nextSeqNo - 1}).requireRecovered(1, unflushed, false)
}

// A failed read makes its entries count as trimmed, which costs a follower a rebuild and marks a log copy damaged.
func TestReadIsRepeatedOnceAfterAnError(t *testing.T) {
	t.Parallel()
	var pendingErrorCount atomic.Int64
	log := openFixture(t, newUntrimmedOptions(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, segmentSuffix) && pendingErrorCount.Add(-1) >= 0 {
			return syscall.EIO
		}
		return nil
	}))), nil)
	expected := log.appendEntries(1, 1, 1, 3)
	log.syncLog()
	pendingErrorCount.Store(1)
	log.requireRead(1, expected)
	pendingErrorCount.Store(2)
	if _, err := log.Read(1, 1, 1); !errors.Is(err, syscall.EIO) {
		t.Fatalf("Read returned err=%v after two failed attempts, expected EIO", err)
	}
}
