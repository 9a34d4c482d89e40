package engine

import (
	"strconv"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"syncset/internal/core/protocol"
	"syncset/internal/engine/table"
	"syncset/internal/testutil"
)

// Each document has its own routing value and another id, and so takes 2 bytes of routing filter and 1.5 of key filter.
func TestRoutingFiltersGetMemoryFirst(t *testing.T) {
	const documentCount, routingSize = 50_000, 2 * 50_000
	fs := vfs.NewMem()
	e := openTestEngine(t, fs, 0)
	e.CreateCopy(testShard, 1)
	for seqNo := uint64(1); seqNo <= documentCount; seqNo++ {
		e.Apply(1, []protocol.Entry{{
			Position: protocol.Position{Term: 1, SeqNo: seqNo}, Operation: protocol.OperationCreate,
			Key: protocol.NewKey(strconv.FormatUint(seqNo, 10), "scan"), Version: 1, Source: []byte("{}"),
		}})
	}
	requireNoError(t, e.Close())

	// The key filter has more probes per byte, and would fit by itself.
	for memoryBudget, fits := range map[int64]bool{4 * routingSize: true, 2 * routingSize: true, routingSize: false} {
		e := openTestEngine(t, fs, memoryBudget)
		snapshot, err := e.OpenSnapshot(1)
		requireNoError(t, err)
		filters := &snapshot.tables[0].Filters
		snapshot.Close()
		testutil.WaitUntil(t, "the filters are ranked and loaded", func() bool {
			return e.GetTableStats().TableCount == 1 && e.getLimits().full < memoryBudget/2 && filters[table.RoutingFilter].IsLoaded() == fits
		})
		stats := e.GetTableStats()
		requireEqual(t, "whether the routing filters fit", stats.RoutingFilterSize <= stats.MaxRoutingFilterSize, fits)
		if total := stats.LoadedFilterSize + e.getLimits().full; total > memoryBudget*(50+filterMemoryPercent)/100 {
			t.Errorf("MemoryBudget=%d: filters and write buffers can take %d bytes, expected no more than without borrowing", memoryBudget, total)
		}
		requireNoError(t, e.Close())
	}
}
