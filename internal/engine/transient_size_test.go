package engine

import (
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestTransientSizeCoversTheOutputOfARunningMerge(t *testing.T) {
	disk, random, m := newFiniteDisk(t, vfs.NewMem()), rand.New(rand.NewPCG(6, 0)), newModel(nil)
	var observed atomic.Pointer[testEngine]
	var maxTransientSize atomic.Int64
	e := openTestEngine(t, disk, 0, func(options *Options) {
		options.MergeStepSize = 16 << 10
		options.Space = newAllocator(disk, func() int64 { // A merge calls it after each step.
			if e := observed.Load(); e != nil {
				if size := e.GetTransientSize(); size > maxTransientSize.Load() {
					maxTransientSize.Store(size)
				}
			}
			return 0
		})
	})
	e.CreateCopy(testShard, 1)
	e.Apply(1, m.appendScans(random, 0, 100, 10_000))
	e.flushThrough(t, 1, m.getSeqNo())
	copySize := int64(e.store.GetSize(1))
	observed.Store(e)
	e.Apply(1, m.appendScans(random, 0, 1, 0))
	e.forceMerge(t, 1, m)
	e.waitUntilIdle(t)
	if maxSize, finalSize := maxTransientSize.Load(), e.GetTransientSize(); maxSize < copySize/2 || finalSize != 0 {
		t.Errorf("the transient size reached %d and ended at %d, expected at least half of copySize=%d, and 0", maxSize, finalSize, copySize)
	}
}
