package engine

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"syncset/internal/core/protocol"
)

// The routing values are adjacent in key order, and one ends with the highest byte.
var longRoutings = []string{"a\xfe", "a\xff", "b\x00"}

func generateHistoryID(random *rand.Rand, routing string) string {
	if random.IntN(40) == 0 {
		return routing
	}
	return generateName(random, 500)
}

// appendHistoryEntries writes to longRoutings. A deletion of consecutive ids hides more stored documents than a page has.
func (m *model) appendHistoryEntries(random *rand.Rand, hasMarks bool) []protocol.Entry {
	start := len(m.log)
	for range 1 + random.IntN(60) {
		routing := longRoutings[random.IntN(len(longRoutings))]
		key, marks := protocol.NewKey(routing, generateHistoryID(random, routing)), m.summary.Timeline.ListMarks()
		if hasMarks && random.IntN(10) == 0 {
			m.nextTimeMark = &protocol.TimeMark{WallTimeMs: int64(1000 * len(m.log))}
		}
		switch choice := random.IntN(1000); {
		case choice < 2:
			m.closePartition()
		case choice < 4 && len(marks) > 1:
			m.expirePartitions(marks[random.IntN(len(marks)/2)].LastSeqNo)
		case choice < 4 && len(m.closeSeqNos) > 1:
			m.expirePartitions(m.closeSeqNos[len(m.closeSeqNos)-2])
		case choice == 4:
			m.appendEntry(protocol.Entry{Operation: protocol.OperationPurge, Version: m.getSeqNo()})
		case choice < 7:
			for number, offset := 0, random.IntN(4); number < 500; number += 4 {
				m.appendWrite(protocol.NewKey(routing, []string{"", "parcel-000000000-", "\xff", "\x00"}[offset]+fmt.Sprint(number+offset)), nil)
			}
		case choice < 15:
			m.appendWrite(key, generateSource(random, 5000))
		case choice < 150:
			m.appendWrite(key, nil)
		default:
			m.appendWrite(key, generateSource(random, random.IntN(100)))
		}
	}
	return m.log[start:]
}

func generatePageRead(random *rand.Rand) *protocol.Read {
	read := &protocol.Read{
		Kind: protocol.ReadSearch, Routing: longRoutings[random.IntN(len(longRoutings))], Limit: []uint32{0, 1, 3, 10, 100}[random.IntN(5)],
		IsDescending: random.IntN(2) == 0, OmitsSource: random.IntN(4) == 0, OmitsTotal: random.IntN(3) == 0,
	}
	if random.IntN(3) != 0 {
		read.After = generateHistoryID(random, read.Routing)
	}
	return read
}

// checkPage is checkRead for a read that can exceed the bounds of ReadInMemory.
func (m *model) checkPage(t *testing.T, e *testEngine, read *protocol.Read) {
	t.Helper()
	result, err := e.ReadInMemory(1, read)
	if errors.Is(err, ErrNotCached) || errors.Is(err, ErrNeedsScan) {
		result, err = e.Read(1, read)
	}
	requireNoError(t, err)
	requireEqual(t, fmt.Sprintf("result of %+v", read), result, m.computeResult(read))
}

func TestPagesOfLongHistoriesMatchModel(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random, m := rand.New(rand.NewPCG(seed, 1)), newModel(nil)
			e := openTestEngine(t, vfs.NewMem(), 16<<20, func(options *Options) {
				options.ChunkSize, options.IndexBlockSize, options.LargeChunkSize, options.MaxRecordCount = 128, 128, 4<<10, 40<<seed
				options.MaxRowSize, options.maxIndexedKeyCount, options.maxCandidateSourceSize = 1<<10<<seed, 1<<seed, 1<<10
				options.maxUncountedLength, options.maxCountedHistoryCount = 8, 2+int(seed)
			})
			e.CreateCopy(testShard, 1)
			for step := range 400 {
				if e.Apply(1, m.appendHistoryEntries(random, seed%2 == 0 && step > 50)); random.IntN(25) == 0 {
					e.flushThrough(t, 1, m.getSeqNo())
				}
				for range 4 {
					m.checkPage(t, e, generatePageRead(random))
				}
			}
		})
	}
}

// writeLongHistory stores documentCount documents of 1 KB in several runs, with a time mark for every 100.
func writeLongHistory(t *testing.T, e *testEngine, m *model, documentCount int) {
	random := rand.New(rand.NewPCG(1, 2))
	e.CreateCopy(testShard, 1)
	for number := range documentCount {
		if number%100 == 0 {
			m.nextTimeMark = &protocol.TimeMark{WallTimeMs: int64(10 * number)}
		}
		e.Apply(1, m.appendWrite(protocol.NewKey("depot", fmt.Sprintf("%08x", random.Uint32())), generateSource(random, 1000)))
		if number%(documentCount/4) == documentCount/4-100 {
			e.flushThrough(t, 1, m.getSeqNo())
		}
	}
}

func TestPageOfLongHistoryIsBounded(t *testing.T) {
	e, m := openTestEngine(t, vfs.NewMem(), 256<<20, func(options *Options) { options.maxBoundedSearchSize = 16 << 10 }), newModel(nil)
	writeLongHistory(t, e, m, 4000)
	requireBoundedPages := func(omitsTotal bool) {
		t.Helper()
		for _, after := range []string{"", "8"} {
			for _, isDescending := range []bool{false, true} {
				read := &protocol.Read{Kind: protocol.ReadSearch, Routing: "depot", Limit: 10, After: after, IsDescending: isDescending, OmitsTotal: omitsTotal}
				result, err := e.ReadBounded(1, read)
				requireNoError(t, err)
				requireEqual(t, fmt.Sprintf("result of %+v", read), result, m.computeResult(read))
			}
		}
	}
	requireBoundedPages(true)
	m.checkPage(t, e, &protocol.Read{Kind: protocol.ReadSearch, Routing: "depot", Limit: 10})
	requireBoundedPages(false)

	// The count follows each kind of change without another scan.
	e.Apply(1, m.appendWrite(m.log[0].Key, nil))
	e.Apply(1, m.appendWrite(m.log[1].Key, []byte("{}")))
	e.Apply(1, m.appendWrite(protocol.NewKey("depot", "depot"), []byte("{}")))
	e.Apply(1, m.expirePartitions(m.summary.Timeline.ListMarks()[1].LastSeqNo))
	e.flushThrough(t, 1, m.getSeqNo())
	requireBoundedPages(false)

	read := &protocol.Read{Kind: protocol.ReadSearch, Routing: "depot", Limit: 10, IDs: []string{m.log[3000].Key.GetID(), "absent"}}
	result, err := e.ReadBounded(1, read)
	requireNoError(t, err)
	requireEqual(t, "search by ids", result, m.computeResult(read))
}

func TestHistoryCountIncludesEntriesAppliedDuringItsScan(t *testing.T) {
	var onRead atomic.Pointer[func()]
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if action := onRead.Load(); action != nil && operation.Kind == errorfs.OpFileReadAt && strings.Contains(operation.Path, testDirectory) {
			(*action)()
		}
		return nil
	}))
	e, m := openTestEngine(t, fs, 256<<20), newModel(nil)
	writeLongHistory(t, e, m, 2000)
	start := len(m.log)
	m.appendWrite(m.log[500].Key, nil)
	m.appendWrite(m.log[0].Key, []byte("{}"))
	m.appendWrite(protocol.NewKey("depot", "new"), []byte("{}"))
	m.expirePartitions(m.summary.Timeline.ListMarks()[0].LastSeqNo)
	applyDuringScan := func() {
		c := e.findCopy(1)
		c.mutex.RLock()
		isScanning := c.historyCounts.isScanning(protocol.NewRoutingPrefix("depot"))
		if c.mutex.RUnlock(); isScanning {
			e.Apply(1, m.log[start:])
		}
	}
	onRead.Store(&applyDuringScan)
	read := &protocol.Read{Kind: protocol.ReadSearch, Routing: "depot"}
	result, err := e.Read(1, read)
	requireNoError(t, err)
	requireEqual(t, "total of the scan's view", result.TotalCount, 2000)
	result, err = e.ReadInMemory(1, read)
	requireNoError(t, err)
	requireEqual(t, "result after the scan", result, m.computeResult(read))
}
