package storage

import (
	"bytes"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"syncset/internal/core/protocol"
	"syncset/internal/testutil"
)

// Between commitTables and removeChangedRows, a new view can cache a row of the new tables.
func TestViewGetsNoRowOfNewerTables(t *testing.T) {
	s, _, err := Open(t.Context(), Options{
		FS: vfs.NewMem(), Directory: "engine", BlockCacheSize: 1 << 20, RowCacheSize: 1 << 20, FilterSize: 1 << 20, OnFilterMemoryBorrowed: func(int64) {}, LargeChunksSize: 1 << 20,
		Tuning: DefaultTuning, OnFailure: func(err error) { t.Error(err) }, Logger: slog.New(slog.DiscardHandler),
	})
	testutil.RequireNoError(t, err)
	defer s.Close()
	key := protocol.NewKey("parcel", "scan")
	buildValue := func(seqNo uint64) []byte {
		return append(AppendValueHeader(nil, &protocol.Entry{Position: protocol.Position{Term: 1, SeqNo: seqNo}, Version: seqNo}), "{}"...)
	}
	buildUpdates := func(seqNo uint64) []Update {
		update := Update{Copy: 1, State: CopyState{Shard: 1}, Table: s.CreateTable(1, 1)}
		update.State.Applied = protocol.Position{Term: 1, SeqNo: seqNo}
		testutil.RequireNoError(t, update.Table.Add(key, buildValue(seqNo)))
		testutil.RequireNoError(t, update.Table.Finish(update.State))
		return []Update{update}
	}
	requireValue := func(view *View, expectedSeqNo uint64) {
		t.Helper()
		defer view.Close()
		if value, _, err := view.GetCached(key); err != nil || !bytes.Equal(value, buildValue(expectedSeqNo)) {
			t.Errorf("value=%q and err=%v, expected that of seq_no=%d", value, err, expectedSeqNo)
		}
	}
	testutil.RequireNoError(t, s.Commit(buildUpdates(1)))
	oldView, updates := s.OpenView(1), buildUpdates(2)
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	s.prepareCopy(updates[0])
	testutil.RequireNoError(t, s.commitTables(updates))
	requireValue(s.OpenView(1), 2)
	requireValue(oldView, 1)
}
