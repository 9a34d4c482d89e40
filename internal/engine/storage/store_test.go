package storage

import (
	"log/slog"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"syncset/internal/core/partition"
	"syncset/internal/core/protocol"
	"syncset/internal/testutil"
)

var requireNoError = testutil.RequireNoError

func openTestStore(t *testing.T, fileSystem vfs.FS) *Store {
	s, _, err := Open(t.Context(), Options{
		FS: fileSystem, Directory: "store", BlockCacheSize: 1 << 20, RowCacheSize: 1 << 20, KeyFilterSize: 1 << 20, Level0Depth: 4, Logger: slog.Default(),
		OnReadError: func(_ protocol.CopyID, err error) { t.Error(err) }, OnFailure: func(err error) { t.Error(err) },
	})
	requireNoError(t, err)
	return s
}

func formatKey(routing int, seqNo uint64) protocol.Key {
	return protocol.NewKey(strconv.Itoa(1000+routing), strconv.FormatUint(seqNo, 10))
}

const routingCount = 100

// commitTable commits one key for each routing value.
func commitTable(t *testing.T, s *Store, copyID protocol.CopyID, seqNo uint64) {
	entry := protocol.Entry{Position: protocol.Position{Term: 1, SeqNo: seqNo}, Operation: protocol.OperationCreate}
	update := Update{Copy: copyID, State: CopyState{Shard: 1, Summary: partition.Summary{Applied: entry.Position}}, Table: s.CreateTable(copyID, false)}
	for routing := range routingCount {
		requireNoError(t, update.Table.Add(formatKey(routing, seqNo), AppendValueHeader(nil, &entry)))
	}
	requireNoError(t, update.Table.Finish(update.State))
	requireNoError(t, s.Commit([]Update{update}))
}

func TestCompactionsKeepCopiesInSeparateTables(t *testing.T) {
	s := openTestStore(t, vfs.NewMem())
	defer s.Close()
	for i := range uint64(12) {
		commitTable(t, s, 1+i%3, 1+i)
	}
	requireNoError(t, s.database.Compact(t.Context(), getKeyRange(1).Start, getKeyRange(3).End, false))
	levels, err := s.database.SSTables(pebble.WithProperties())
	requireNoError(t, err)
	if len(levels[0]) != 0 {
		t.Fatalf("level 0 has %d tables after the compaction", len(levels[0]))
	}
	for _, level := range levels {
		for _, table := range level {
			if getCopyID(table.Smallest.UserKey) != getCopyID(table.Largest.UserKey) || table.Properties.NumValueBlocks > 0 {
				t.Fatalf("table from %q to %q spans copies or has value blocks", table.Smallest.UserKey, table.Largest.UserKey)
			}
		}
	}
}

func TestKeyFilterIsRebuiltDuringCommits(t *testing.T) {
	fileSystem := vfs.NewMem()
	s := openTestStore(t, fileSystem)
	commitTable(t, s, 1, 1)
	requireNoError(t, s.Close())
	s = openTestStore(t, fileSystem)
	defer s.Close()
	hasFilter := false
	for seqNo, deadline := uint64(2), time.Now().Add(time.Minute); !hasFilter; seqNo++ {
		if time.Now().After(deadline) {
			t.Fatal("timeout before the filter is rebuilt")
		}
		commitTable(t, s, 1, seqNo)
		v := s.OpenView(1)
		hasFilter = !v.database.filters[wholeKeyFilter].MayContain(seqNo)
		for i := range routingCount * (seqNo + 1) {
			keySeqNo := 1 + i/routingCount
			if value, err := v.Get(formatKey(int(i%routingCount), keySeqNo)); err != nil || (value != nil) != (keySeqNo <= seqNo) {
				t.Errorf("Get of a key of seq_no %d returned %q and error %v at seq_no %d", keySeqNo, value, err, seqNo)
			}
		}
		v.Close()
	}
}
