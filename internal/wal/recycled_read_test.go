package wal

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"syncset/internal/testutil"
)

func TestReadContinuesAfterARecycledSegment(t *testing.T) {
	t.Parallel()
	var beforeOpen atomic.Pointer[func()]
	log := openFixture(t, newTestOptions(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpOpen && strings.HasSuffix(operation.Path, segmentSuffix) {
			if callback := beforeOpen.Swap(nil); callback != nil {
				(*callback)()
			}
		}
		return nil
	}))), nil)
	first := log.appendEntries(1, 1, 1, 4)
	nextSeqNo := log.appendFlushedSegments(2, 1, 1)
	second := log.appendEntries(1, 1, 5, 4)
	log.syncLog()
	recycle := func() {
		log.appendFlushedSegments(2, nextSeqNo, 20)
		waitUntil(t, "the log fits RetentionSize", func() bool { return log.getLogSize() <= testRetentionSize })
	}
	beforeOpen.Store(new(func() { beforeOpen.Store(&recycle) }))
	entries, err := log.Read(1, 1, 1<<30)
	testutil.RequireNoError(t, err)
	if len(entries) < len(first) || !isPrefix(entries, slices.Concat(first, second)) || beforeOpen.Load() != nil {
		t.Fatalf("entries are %v, expected at least the first segment's, and the recycling during the read", formatPositions(entries))
	}
	log.requireRead(1, second)
}
