package storage

import (
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"syncset/internal/core/partition"
	"syncset/internal/core/protocol"
)

func countRecords(t *testing.T, v *View, routing int) (recordCount int) {
	requireNoError(t, v.ScanRouting(formatKey(routing, 0).GetRoutingPrefix(), func(protocol.Key, []byte) bool {
		recordCount++
		return true
	}))
	return recordCount
}

// Once an ingestion is visible, other readers cache rows of its tables. So a view from before the commit
// must have lost the row cache and TryDuplicate by the time the ingestion links its first table.
func TestCommitExcludesEarlierViewsBeforeItsIngestion(t *testing.T) {
	isLinking, mayLink := make(chan struct{}), make(chan struct{})
	var pausesLink atomic.Bool
	s := openTestStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpLink && pausesLink.Swap(false) {
			close(isLinking)
			<-mayLink
		}
		return nil
	})))
	defer s.Close()
	commitTable(t, s, 1, 1)
	earlier := s.OpenView(1)
	defer earlier.Close()
	isRowCached := func() bool {
		earlier.IsMemoryOnly = true
		defer func() { earlier.IsMemoryOnly = false }()
		return earlier.ScanRouting(formatKey(0, 0).GetRoutingPrefix(), func(protocol.Key, []byte) bool { return true }) == nil
	}
	if countRecords(t, earlier, 0) != 1 || !isRowCached() {
		t.Fatal("expected one record, in the row cache")
	}

	pausesLink.Store(true)
	go func() {
		defer close(mayLink)
		if <-isLinking; isRowCached() {
			t.Error("the earlier view uses the row cache during the ingestion")
		}
		if duplicate := earlier.TryDuplicate(); duplicate != nil {
			duplicate.Close()
			t.Error("the earlier view was duplicated during the ingestion")
		}
	}()
	commitTable(t, s, 1, 2)
	later := s.OpenView(1)
	defer later.Close()
	if laterCount, earlierCount := countRecords(t, later, 0), countRecords(t, earlier, 0); laterCount != 2 || earlierCount != 1 {
		t.Errorf("laterCount=%d and earlierCount=%d, expected 2 and 1", laterCount, earlierCount)
	}
}

func TestBlockFiltersSkipDataBlocks(t *testing.T) {
	const valueSize, lookupCount = 20 << 10, 2 * routingCount
	s := openTestStore(t, vfs.NewMem())
	defer s.Close()
	entry, source := protocol.Entry{Operation: protocol.OperationCreate}, make([]byte, valueSize)
	for entry.SeqNo = 1; entry.SeqNo <= 2; entry.SeqNo++ {
		update := Update{Copy: 1, State: CopyState{Shard: 1, Summary: partition.Summary{Applied: entry.Position}}, Table: s.CreateTable(1, false)}
		for routing := range routingCount {
			_, _ = rand.NewChaCha8([32]byte{byte(routing)}).Read(source)
			requireNoError(t, update.Table.Add(formatKey(2*routing, 2*entry.SeqNo), append(AppendValueHeader(nil, &entry), source...)))
		}
		requireNoError(t, update.Table.Finish(update.State))
		requireNoError(t, s.Commit([]Update{update}))
	}
	for _, filter := range s.copies[1].filters {
		filter.Discard()
	}
	for _, tables := range []string{"flushed", "compacted"} {
		v := s.OpenView(1)
		v.database.iterator.ResetStats()
		for routing := range routingCount {
			if value, err := v.Get(formatKey(2*routing, 3)); value != nil || err != nil || countRecords(t, v, 2*routing+1) != 0 {
				t.Errorf("found an absent key or routing value near %d, with error %v", 2*routing, err)
			}
		}
		if size := v.database.iterator.Stats().InternalStats.BlockBytes / lookupCount; size > valueSize/4 {
			t.Errorf("a lookup in %s tables loaded %d bytes, expected far less than a data block of %d", tables, size, valueSize)
		}
		for routing := range routingCount {
			if value, err := v.Get(formatKey(2*routing, 2)); value == nil || countRecords(t, v, 2*routing) != 2 {
				t.Errorf("routing value %d lacks a record, with error %v", 2*routing, err)
			}
		}
		v.Close()
		requireNoError(t, s.database.Compact(t.Context(), getKeyRange(1).Start, getKeyRange(1).End, false))
		s.invalidateViews()
	}
}

// One iterator serves all reads, with changing bounds and block filters. Pebble continues from its previous
// position if the bounds ascend, so most reads follow the previous one closely.
func TestReusedViewMatchesModel(t *testing.T) {
	const modelRoutingCount, idCount = 3000, 8
	s, random := openTestStore(t, vfs.NewMem()), rand.New(rand.NewPCG(1, 0))
	defer s.Close()
	var seqNos [modelRoutingCount][idCount]uint64
	for seqNo := uint64(1); seqNo <= 7; seqNo++ {
		entry := protocol.Entry{Position: protocol.Position{Term: 1, SeqNo: seqNo}, Operation: protocol.OperationCreate}
		update := Update{Copy: 1, State: CopyState{Shard: 1, Summary: partition.Summary{Applied: entry.Position, DocumentCount: 1 << 40}}, Table: s.CreateTable(1, false)}
		for routing := range modelRoutingCount {
			for id := range uint64(idCount) {
				if routing%3 != 0 && random.IntN(6) == 0 {
					seqNos[routing][id] = seqNo
					requireNoError(t, update.Table.Add(formatKey(routing, id), append(AppendValueHeader(nil, &entry), make([]byte, random.IntN(3000))...)))
				}
			}
		}
		requireNoError(t, update.Table.Finish(update.State))
		if requireNoError(t, s.Commit([]Update{update})); seqNo == 4 {
			requireNoError(t, s.database.Compact(t.Context(), getKeyRange(1).Start, getKeyRange(1).End, false))
		}
	}
	v := s.OpenView(1)
	defer v.Close()
	v.rows.BeginChange() // The reads bypass the row cache, and the large DocumentCount prevents a rebuild.
	for _, filter := range v.database.filters {
		filter.Discard()
	}
	for i, position := 0, 0; i < 100_000; i++ {
		position = (position + random.IntN([]int{2, 4, 30, modelRoutingCount * idCount}[random.IntN(31)/10])) % (modelRoutingCount * idCount)
		routing, id := position/idCount, position%idCount
		if random.IntN(4) == 0 {
			expectedCount := 0
			for _, seqNo := range seqNos[routing] {
				expectedCount += int(min(seqNo, 1))
			}
			if count := countRecords(t, v, routing); count != expectedCount {
				t.Fatalf("routing value %d has %d records, expected %d", routing, count, expectedCount)
			}
			continue
		}
		value, err := v.Get(formatKey(routing, uint64(id)))
		requireNoError(t, err)
		if document, _ := DecodeValue("", value); document.SeqNo != seqNos[routing][id] {
			t.Fatalf("key (%d, %d) has seq_no %d, expected %d", routing, id, document.SeqNo, seqNos[routing][id])
		}
	}
}
