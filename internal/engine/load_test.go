package engine

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"syncset/internal/core/protocol"
)

func TestLookupOverlapsSlowDiskReads(t *testing.T) {
	var runningCount atomic.Int64
	var hasOverlapped atomic.Bool
	e := openTestEngine(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt {
			if runningCount.Add(1) > 1 {
				hasOverlapped.Store(true)
			}
			time.Sleep(20 * diskReadDuration)
			runningCount.Add(-1)
		}
		return nil
	})), 0)
	e.CreateCopy(testShard, 1)
	m, random := newModel(nil), rand.New(rand.NewPCG(1, 0))
	var keys []protocol.Key
	for i := range 200 {
		keys = append(keys, protocol.NewKey("", strconv.Itoa(i)))
		e.Apply(1, m.appendWrite(keys[i], generateSource(random, 4000)))
	}
	e.flushThrough(t, 1, m.getSeqNo())
	hasOverlapped.Store(false)
	m.checkLookup(t, e, 1, keys)
	requireEqual(t, "hasOverlapped", hasOverlapped.Load(), true)
}

func TestRowCacheAnswersUntilAFlushChangesTheRow(t *testing.T) {
	e, m := openEngineWithCopy(t, 0)
	random, key := rand.New(rand.NewPCG(2, 0)), protocol.NewKey("parcel", "0")
	history := &protocol.Read{Kind: protocol.ReadSearch, Routing: "parcel", Limit: 100}
	// The row of the history exceeds the cache's limit of 32 KiB from the fourth step on.
	for step := 1; step <= 6; step++ {
		e.Apply(1, m.appendWrite(key, generateSource(random, 100)))
		e.Apply(1, m.appendWrite(protocol.NewKey("parcel", strconv.Itoa(step)), generateSource(random, 10_000)))
		e.flushThrough(t, 1, m.getSeqNo())
		for _, read := range []*protocol.Read{{Keys: []protocol.Key{key}}, history} {
			_, err := e.ReadInMemory(1, read)
			requireErrorIs(t, err, ErrNotCached)
			m.checkRead(t, e, 1, read)
			_, err = e.ReadInMemory(1, read)
			requireEqual(t, "isCached", err == nil, read != history || step < 4)
			m.checkRead(t, e, 1, read)
		}
	}
}

// The writes rotate over the keys, so the contents at one position have consecutive seq_nos, whichever
// of them come from write buffers, cached rows or tables.
func TestCachedRowsAndBuffersGiveOnePosition(t *testing.T) {
	const keyCount, writeCount = 8, 3000
	e, m := openEngineWithCopy(t, 0)
	var keys []protocol.Key
	for i := range keyCount {
		keys = append(keys, protocol.NewKey("parcel", strconv.Itoa(i)))
		e.Apply(1, m.appendWrite(keys[i], []byte("{}")))
	}
	var appliedSeqNo atomic.Uint64
	var readers sync.WaitGroup
	for _, read := range slices.Repeat([]*protocol.Read{{Keys: keys}, {Kind: protocol.ReadSearch, Routing: "parcel", Limit: 100}}, 2) {
		readers.Go(func() {
			for minimum := uint64(0); minimum < writeCount; minimum = appliedSeqNo.Load() {
				result, err := e.Read(1, read)
				var seqNos []uint64
				for _, document := range result.Documents {
					seqNos = append(seqNos, document.SeqNo)
				}
				if err != nil || len(seqNos) != keyCount || slices.Max(seqNos) < minimum || slices.Max(seqNos)-slices.Min(seqNos) != keyCount-1 {
					t.Errorf("read returned seq_nos %v and error %v, expected consecutive ones through at least %d", seqNos, err, minimum)
					return
				}
			}
		})
	}
	for i := range writeCount {
		e.Apply(1, m.appendWrite(keys[i%keyCount], []byte("{}")))
		if appliedSeqNo.Store(m.getSeqNo()); i%3 == 0 {
			e.flushThrough(t, 1, m.getSeqNo()-3)
		}
	}
	readers.Wait()
}
