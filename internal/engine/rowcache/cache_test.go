package rowcache

import (
	"testing"

	"syncset/internal/core/protocol"
)

func newTestRow(key protocol.Key) Row {
	return NewRow(make([]byte, 1000), key).AppendRecord(key, []byte("value"))
}

func TestChangeExcludesEarlierReaders(t *testing.T) {
	p := New(1<<20, 256).NewPartition()
	before := p.GetVersion()
	p.BeginChange()
	during := p.GetVersion()
	p.AddRow(during, 1, newTestRow("changed"))
	p.AddRow(during, 2, newTestRow("unchanged"))
	if p.GetRow(before, 1, "changed") != nil {
		t.Error("a reader from before BeginChange got a row that may be newer than its tables")
	}
	p.EndChange([]uint64{1})
	p.AddRow(during, 1, newTestRow("changed"))
	if after := p.GetVersion(); p.GetRow(after, 1, "changed") != nil || p.GetRow(after, 2, "unchanged") == nil {
		t.Error("expected only the unchanged row after EndChange")
	}
}

func TestRowsAreSeparatedByKeyAndPartition(t *testing.T) {
	cache := New(1<<20, 256)
	first, second := cache.NewPartition(), cache.NewPartition()
	first.AddRow(0, 1, newTestRow("key"))
	if first.GetRow(0, 1, "colliding key") != nil || second.GetRow(0, 1, "key") != nil {
		t.Error("got the row of another key or partition")
	}
	second.AddRow(0, 1, newTestRow("key"))
	first.RemoveAll()
	if first.GetRow(first.GetVersion(), 1, "key") != nil || second.GetRow(0, 1, "key") == nil {
		t.Error("expected RemoveAll to remove exactly the first partition's row")
	}
}

func TestLeastRecentlyUsedRowIsEvicted(t *testing.T) {
	p := New(2*getEntrySize(newTestRow("key")), 256).NewPartition()
	for _, hash := range []uint64{1, 2, 3} {
		p.GetRow(0, 1, "key")
		p.AddRow(0, hash, newTestRow("key"))
	}
	if p.GetRow(0, 1, "key") == nil || p.GetRow(0, 2, "key") != nil || p.GetRow(0, 3, "key") == nil {
		t.Error("expected the rows with hashes 1 and 3")
	}
}
