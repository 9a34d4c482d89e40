package engine

import (
	"runtime"
	"strconv"
	"testing"
	"weak"

	"github.com/cockroachdb/pebble/v2/vfs"

	"syncset/internal/core/protocol"
)

func TestBoundedSearchAndLookupStopEarly(t *testing.T) {
	const documentCount, sourceSize = 48, 256 << 10
	e, m := openEngineWithCopy(t, 256<<20)
	var updates []protocol.Write
	for i := range documentCount {
		key := protocol.NewKey("depot", strconv.Itoa(i))
		e.Apply(1, m.appendWrite(key, make([]byte, sourceSize)))
		updates = append(updates, protocol.Write{Action: protocol.ActionUpdate, Key: key})
	}
	search := &protocol.Read{Kind: protocol.ReadSearch, Routing: "depot"}
	_, err := e.ReadInMemory(1, search)
	requireErrorIs(t, err, ErrNeedsScan)
	e.flushThrough(t, 1, m.getSeqNo())
	_, err = e.ReadBounded(1, search)
	requireErrorIs(t, err, ErrNeedsScan)
	byKeys := &protocol.Read{Kind: protocol.ReadKeys}
	for _, update := range updates {
		byKeys.Keys = append(byKeys.Keys, update.Key)
	}
	_, err = e.ReadBounded(1, byKeys)
	requireErrorIs(t, err, ErrNeedsScan)
	result, err := e.Read(1, search)
	requireNoError(t, err)
	requireEqual(t, "TotalCount", result.TotalCount, documentCount)

	documents, err := e.Lookup(1, updates)
	requireNoError(t, err)
	requireEqual(t, "length of the lookup's prefix", len(documents), defaultTuning.maxLookupSourceSize/sourceSize)
	for i := range documents {
		requireEqual(t, "document", documents[i], m.getDocument(updates[i].Key, false))
	}
}

// Bounded reads neither expire nor join their retries, so a backlog of slow ones would never drain.
func TestOmittedSourcesCountTowardABoundedRead(t *testing.T) {
	const documentCount, sourceSize = 20, 100 << 10
	e, m := openEngineWithCopy(t, 256<<20)
	read := &protocol.Read{Kind: protocol.ReadKeys, OmitsSource: true}
	for i := range documentCount {
		read.Keys = append(read.Keys, protocol.NewKey("", strconv.Itoa(i)))
		e.Apply(1, m.appendWrite(read.Keys[i], make([]byte, sourceSize)))
	}
	e.flushThrough(t, 1, m.getSeqNo())
	_, err := e.ReadBounded(1, read)
	requireErrorIs(t, err, ErrNeedsScan)
	m.checkRead(t, e, 1, read)
}

// A shorter prefix would make the primary load the large documents again for each preceding write.
func TestLookupPrefixEndsAtTheExcessUpdate(t *testing.T) {
	const smallWriteCount = 100
	e, m := openEngineWithCopy(t, 256<<20)
	var writes []protocol.Write
	for i := range smallWriteCount {
		writes = append(writes, protocol.Write{Action: protocol.ActionIndex, Key: protocol.NewKey("", strconv.Itoa(i))})
	}
	for _, id := range []string{"first", "second"} {
		key := protocol.NewKey("", id)
		e.Apply(1, m.appendWrite(key, make([]byte, defaultTuning.maxLookupSourceSize)))
		writes = append(writes, protocol.Write{Action: protocol.ActionUpdate, Key: key})
	}
	e.flushThrough(t, 1, m.getSeqNo())
	documents, err := e.Lookup(1, writes)
	requireNoError(t, err)
	requireEqual(t, "length of the lookup's prefix", len(documents), smallWriteCount+1)
}

// Hundreds of closed views wait for reuse, outside the memory budget.
func TestIdleViewRetainsNoLargeDocument(t *testing.T) {
	e, m := openEngineWithCopy(t, 256<<20)
	key := protocol.NewKey("", "large")
	e.Apply(1, m.appendWrite(key, make([]byte, 1<<20)))
	e.flushThrough(t, 1, m.getSeqNo())
	view := e.store.OpenView(1)
	_, large, err := view.Get(key)
	requireNoError(t, err)
	var chunk weak.Pointer[byte]
	requireNoError(t, large.Use(false, func(value []byte) { chunk = weak.Make(&value[0]) }))
	view.Close()
	waitUntil(t, "the document's chunk is collected", func() bool {
		runtime.GC()
		return chunk.Value() == nil
	})
}

// The previous release put a large value into the chunk of the small records before it.
func TestSmallRecordsBesideLargeOnesAreReadWithoutThem(t *testing.T) {
	const pairCount, largeSize = 16, 1 << 20
	for _, hasSharedChunks := range []bool{false, true} {
		disk, m := vfs.NewMem(), newModel(nil)
		e := openTestEngine(t, disk, 0, func(options *Options) {
			if hasSharedChunks {
				options.LargeChunkSize = 4 * largeSize
			}
		})
		e.CreateCopy(testShard, 1)
		small, large := &protocol.Read{Kind: protocol.ReadKeys}, &protocol.Read{Kind: protocol.ReadKeys, OmitsSource: true}
		for i := range pairCount {
			small.Keys, large.Keys = append(small.Keys, protocol.NewKey(strconv.Itoa(i), "a")), append(large.Keys, protocol.NewKey(strconv.Itoa(i), "b"))
			e.Apply(1, m.appendWrite(small.Keys[i], []byte("{}")))
			e.Apply(1, m.appendWrite(large.Keys[i], make([]byte, largeSize)))
		}
		requireNoError(t, e.Close())
		e = openTestEngine(t, disk, 0)
		if _, err := e.ReadBounded(1, small); hasSharedChunks {
			requireErrorIs(t, err, ErrNeedsScan)
		} else {
			requireNoError(t, err)
		}
		m.checkRead(t, e, 1, large)
		// Each large chunk has now been decompressed once, and neither read needs it again.
		for _, read := range []*protocol.Read{small, large} {
			result, err := e.ReadBounded(1, read)
			requireNoError(t, err)
			requireEqual(t, "result", result, m.computeResult(read))
		}
		m.checkRead(t, e, 1, exportAll)
	}
}

func TestKeysDoNotCountTowardTheLimitOfSources(t *testing.T) {
	e, m := openEngineWithCopy(t, 0)
	keys := []protocol.Key{protocol.NewKey("parcel", "1"), protocol.NewKey("parcel", "2")}
	for _, key := range keys {
		e.Apply(1, m.appendWrite(key, make([]byte, protocol.MaxSourceSize)))
	}
	e.flushThrough(t, 1, m.getSeqNo())
	for _, read := range []protocol.Read{{Keys: keys}, {Kind: protocol.ReadSearch, Limit: 10}, {Kind: protocol.ReadSearch, Routing: "parcel", Limit: 10}} {
		result, err := e.Read(1, &read)
		requireNoError(t, err)
		requireEqual(t, "documentCount", len(result.Documents), len(keys))
		m.checkRead(t, e, 1, &read)
	}
}
