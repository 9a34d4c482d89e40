package wal

import (
	"bytes"
	"context"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"syncset/internal/testutil"
)

func TestEraseHistoryLeavesOnlyUnflushedEntries(t *testing.T) {
	fileSystem := vfs.NewMem()
	f := openFixture(t, newTestOptions(fileSystem), nil)
	nextSeqNo := f.appendFlushedSegments(1, 1, 8) // Some of them are recycled.
	unflushed := f.appendEntries(2, 1, 1, 3)
	f.syncLog()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	testutil.RequireNoError(t, f.EraseHistory(ctx))
	f.requireClose()

	names, err := fileSystem.List("/log")
	testutil.RequireNoError(t, err)
	for _, name := range names {
		file, err := fileSystem.Open("/log/" + name)
		testutil.RequireNoError(t, err)
		if contents, err := io.ReadAll(file); err != nil || bytes.Contains(contents, []byte("<1/1:")) {
			t.Errorf("%s has an entry of the flushed copy, or the read error %v", name, err)
		}
	}
	openFixture(t, newTestOptions(fileSystem), flushedSeqNos{1: nextSeqNo - 1}).requireRecovered(2, unflushed, false)
}
