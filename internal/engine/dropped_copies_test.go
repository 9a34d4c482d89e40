package engine

import (
	"context"
	"errors"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"syncset/internal/testutil"
)

func TestWaitForDroppedCopiesEndsWithTheirFilesOrAnError(t *testing.T) {
	var isDeletionFailing atomic.Bool
	disk := newTestDisk()
	e := openTestEngine(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpRemove && isDeletionFailing.Load() && strings.HasSuffix(operation.Path, ".sst") {
			return syscall.EIO
		}
		return nil
	})), 0)
	m := newModel(nil)
	e.CreateCopy(testShard, 1)
	e.Apply(1, m.appendScans(rand.New(rand.NewPCG(1, 0)), 0, 100, 100))
	e.flushThrough(t, 1, m.getSeqNo())
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	testutil.RequireNoError(t, e.WaitForDroppedCopies(ctx))

	isDeletionFailing.Store(true)
	e.DropCopy(1)
	if err := e.WaitForDroppedCopies(ctx); !errors.Is(err, syscall.EIO) {
		t.Fatalf("WaitForDroppedCopies returned %v, expected EIO", err)
	}
	isDeletionFailing.Store(false)
	waitUntil(t, "the deletion is repeated", func() bool { return e.WaitForDroppedCopies(ctx) == nil })
	if paths := listTablePaths(t, disk.CrashClone(vfs.CrashCloneCfg{})); len(paths) > 0 {
		t.Errorf("tables after a crash=%v, expected none", paths)
	}
}
