package replication

import (
	"runtime"
	"testing"
	"time"

	"syncset/internal/core/protocol"
)

// expectBoundedHistories records 100,000 writes per second for a minute, evenly on copyCount copies.
func expectBoundedHistories(t *testing.T, copyCount int) {
	const maxSize = 256 << 20 // A quarter of the default memory budget.
	options := NewDefaultOptions()
	histories := make([]requestHistory, copyCount)
	for index := range 6_000_000 {
		entry := protocol.Entry{Request: protocol.RequestID{Origin: 1, Number: uint64(index + 1)}}
		histories[index%copyCount].recordEntries([]protocol.Entry{entry}, time.Duration(index)*10*time.Microsecond, &options)
	}
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	runtime.KeepAlive(histories)
	t.Logf("result=%d MiB", statistics.HeapAlloc>>20)
	if statistics.HeapAlloc > maxSize {
		t.Errorf("the histories of %d copies take %d bytes, expected at most %d", copyCount, statistics.HeapAlloc, maxSize)
	}
}

func TestHistoryMemoryOfFewCopies(t *testing.T)  { expectBoundedHistories(t, 375) }
func TestHistoryMemoryOfManyCopies(t *testing.T) { expectBoundedHistories(t, 3000) }
