package engine

import (
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"syncset/internal/core/protocol"
)

func TestBeforeFlushReturnsBeforeEntriesAreDurable(t *testing.T) {
	disk := newTestDisk()
	var image atomic.Pointer[testDisk]
	e := openTestEngine(t, disk, 1<<20, func(options *Options) {
		options.BeforeFlush = func() { image.CompareAndSwap(nil, disk.CrashClone(vfs.CrashCloneCfg{})) }
	})
	e.CreateCopy(testShard, 1)
	e.Apply(1, newModel(nil).appendWrite(protocol.NewKey("", "scan"), []byte("{}")))
	e.flushThrough(t, 1, 1)
	if image.Load() == nil {
		t.Fatal("the flush did not call BeforeFlush")
	}
	requireEqual(t, "flushed seq_no during BeforeFlush", openTestEngine(t, image.Load(), 1<<20).getFlushed()[1], 0)
}
