package engine

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/tidwall/gjson"

	"syncset/internal/core/protocol"
	"syncset/internal/query"
)

const benchmarkDepotCount = 200

func generateIndexedScan(random *rand.Rand, seqNo, time uint64, size int) protocol.Entry {
	parcel := random.IntN(1 << 20)
	source := fmt.Appendf(nil, `{"order":"O%d","depot":"D%d","time":%d,"weight":%d,"details":{`, parcel, random.IntN(benchmarkDepotCount), time, random.IntN(5))
	for i := 0; len(source) < size; i++ {
		source = fmt.Appendf(source, `"reading_%d":"conveyor %[1]d passed checkpoint %x",`, i, random.IntN(1<<16))
	}
	return protocol.Entry{
		Position: protocol.Position{Term: 1, SeqNo: seqNo}, Operation: protocol.OperationCreate, Version: 1, HasRouting: true,
		Key: protocol.NewKey(fmt.Sprint("P", parcel), fmt.Sprintf("%x", random.Uint64())), Source: append(source, `"end":true}}`...),
	}
}

// BenchmarkIndexedFlush applies and flushes 1,000 scans of 1.5 KB, and includes their merges.
func BenchmarkIndexedFlush(b *testing.B) {
	for _, entries := range [][]string{nil, {"order", "depot,time"}} {
		b.Run(fmt.Sprint("indexes=", len(entries)), func(b *testing.B) {
			var source definitionSource
			source.setEntries(b, entries...)
			e, random := openTestEngine(b, vfs.NewMem(), 0, source.configureEngine), rand.New(rand.NewPCG(1, 0))
			e.CreateCopy(testShard, 1)
			batch := make([]protocol.Entry, 1000)
			for seqNo := uint64(0); b.Loop(); e.flushThrough(b, 1, seqNo) {
				b.StopTimer()
				for i := range batch {
					seqNo++
					batch[i] = generateIndexedScan(random, seqNo, seqNo, 1500)
				}
				b.StartTimer()
				e.Apply(1, batch)
			}
		})
	}
}

// BenchmarkIndexedQuery searches 300 copies with five runs and a write buffer each, and 2 million scans in all.
func BenchmarkIndexedQuery(b *testing.B) {
	const copyCount, roundCount, roundSize = 300, 6, 1100
	var source definitionSource
	source.setEntries(b, "order", "depot,time")
	e, random := openTestEngine(b, vfs.NewMem(), 4<<30, source.configureEngine), rand.New(rand.NewPCG(1, 0))
	copyIDs := make([]protocol.CopyID, copyCount)
	for round := range uint64(roundCount) {
		for i := range copyIDs {
			copyIDs[i] = protocol.CopyID(i + 1)
			e.CreateCopy(testShard, copyIDs[i])
			for seqNo := round*roundSize + 1; seqNo <= (round+1)*roundSize-round/(roundCount-1)*(roundSize-100); seqNo++ {
				e.Apply(copyIDs[i], []protocol.Entry{generateIndexedScan(random, seqNo, seqNo*copyCount+random.Uint64N(copyCount), 200)})
			}
		}
		for i := 0; i < copyCount && round < roundCount-1; i++ {
			e.flushThrough(b, copyIDs[i], (round+1)*roundSize)
		}
	}
	waitUntil(b, "the store is idle", e.store.IsIdle)
	for _, search := range []struct {
		name, filter, sort string
		valueCount, limit  int
	}{
		{"order", `{"term":{"order":"O%d"}}`, "", 1 << 20, 12},
		{"newest", `{"term":{"depot":"D%d"}}`, `{"time":"desc"}`, benchmarkDepotCount, 102},
		{"count", `{"term":{"depot":"D%d"}}`, "", benchmarkDepotCount, 0},
		{"uncovered", `{"bool":{"filter":[{"term":{"depot":"D%d"}},{"term":{"weight":1}}]}}`, "", benchmarkDepotCount, 0},
	} {
		b.Run(search.name, func(b *testing.B) {
			for b.Loop() {
				request := &query.Request{Query: gjson.Parse(fmt.Sprintf(search.filter, random.IntN(search.valueCount))), SortClauses: gjson.Parse(search.sort).Array()}
				compiled, err := query.Compile(request, indexedMappings)
				requireNoError(b, err)
				if search.limit > 0 {
					compiled.Plan.SufficientCount = new(uint64(1001))
				}
				result, err := e.ExecuteIndexedQuery(&IndexedQuery{Read: newIndexedRead(b, compiled, search.limit, true), Copies: copyIDs})
				requireNoError(b, err)
				requireEqual(b, "refusal", decodePartial(b, &result).Refusal, "")
			}
		})
	}
}
