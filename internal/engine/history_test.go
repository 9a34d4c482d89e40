package engine

import (
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"
	"weak"

	"github.com/zeebo/xxh3"

	"syncset/internal/core/protocol"
	"syncset/internal/engine/storage"
	"syncset/internal/engine/table"
	"syncset/internal/engine/writebuffer"
)

var (
	historySeed     = flag.Uint64("history-seed", 1, "first seed of TestHistoryUnderRandomConfigurations")
	historyDuration = flag.Duration("history-duration", 0, "how long TestHistoryUnderRandomConfigurations continues with further seeds")
)

const (
	minHistoryCount    = 3
	configurationCount = 3
	historyStepCount   = 150
	// unmarkedEntryCount entries precede the first time mark, as in an upgraded cluster.
	unmarkedEntryCount = 300
)

// TestHistoryUnderRandomConfigurations replays each seed's history under several configurations, each with its own
// faults. Every answer must equal the model's, and every checksum those of the other replays. The replay type
// has the steps, and history_bounds_test.go the bounds of memory, written bytes and space.
//
// It is not parallel, because it measures the heap.
func TestHistoryUnderRandomConfigurations(t *testing.T) {
	deadline, eventCounts := time.Now().Add(*historyDuration), map[historyEvent]int{}
	seed, replayCount := *historySeed, 0
	for ; !t.Failed() && (seed < *historySeed+minHistoryCount || time.Now().Before(deadline)); seed++ {
		var expectedChecksums []uint64
		for index := range uint64(configurationCount) {
			var finished weak.Pointer[replay]
			t.Run(fmt.Sprintf("seed=%d/configuration=%d", seed, index), func(t *testing.T) {
				r := startReplay(t, newHistory(seed), rand.New(rand.NewPCG(seed, 1+index)))
				finished = weak.Make(r)
				r.runSteps()
				replayCount++
				if expectedChecksums == nil {
					expectedChecksums = r.checksums
				}
				requireEqual(t, "checksums of two configurations", r.checksums, expectedChecksums)
				for event, count := range r.eventCounts {
					eventCounts[event] += count
				}
			})
			// Its release during the next replay's measurement of the heap would count as that engine's memory.
			waitUntil(t, "the closed engines are collected", func() bool {
				runtime.GC()
				return finished.Value() == nil
			})
		}
	}
	t.Logf("historyCount=%d, events=%v", seed-*historySeed, eventCounts)
	for _, event := range []historyEvent{eventRollover, eventLackOfSpace, eventReadError, eventUnboundedRead, eventCrash, eventErasure, eventPartialExpiry} {
		if eventCounts[event] == 0 && !t.Failed() && replayCount >= minHistoryCount*configurationCount {
			t.Errorf("no replay reached the event %q", event)
		}
	}
}

// historyEvent names what the replays must reach to be a test.
type historyEvent string

const (
	eventRollover      historyEvent = "table rollover"
	eventLackOfSpace   historyEvent = "merge without space"
	eventReadError     historyEvent = "read error"
	eventUnboundedRead historyEvent = "refused bounded read"
	eventCrash         historyEvent = "crash"
	eventWriteError    historyEvent = "write error"
	eventErasure       historyEvent = "erasure"
	eventPartialExpiry historyEvent = "partly expired partition"
)

// history generates the entries and reads of one seed. It depends on no configuration.
type history struct {
	random *rand.Rand
	models [3]*model
	// One key in largeKeyInterval has sources of up to maxSourceSize. Those of the others are tiny.
	largeKeyInterval uint64
	maxSourceSize    int
	// text provides the sources. Its second half is compressible.
	text []byte
}

func newHistory(seed uint64) *history {
	h := &history{random: rand.New(rand.NewPCG(seed, 0))}
	h.maxSourceSize = chooseSize(h.random, 16<<10, 2<<20)
	h.largeKeyInterval = uint64(2 + h.maxSourceSize/(8<<10))
	h.text = make([]byte, 4*h.maxSourceSize)
	for i := range h.text[:len(h.text)/2] {
		h.text[i] = byte(h.random.Uint32())
	}
	for i := range h.models {
		h.models[i] = newModel(nil)
		h.models[i].hasRetention = i > 0
	}
	return h
}

// chooseSize is uniform in the logarithm.
func chooseSize(random *rand.Rand, low, high int) int {
	return int(math.Round(float64(low) * math.Pow(float64(high)/float64(low), random.Float64())))
}

func (h *history) isLargeKey(key protocol.Key) bool {
	return xxh3.HashString(string(key))%h.largeKeyInterval == 0
}

func (h *history) generateSource(key protocol.Key) []byte {
	size, offsetCount := chooseSize(h.random, 2, 200), h.maxSourceSize
	if h.isLargeKey(key) {
		size = chooseSize(h.random, h.maxSourceSize/16, h.maxSourceSize)
	}
	if h.random.IntN(8) == 0 {
		offsetCount *= 3
	}
	return h.text[h.random.IntN(offsetCount):][:size:size]
}

func (h *history) appendEntries(m *model, entryCount int) {
	for range entryCount {
		switch choice, key := h.random.IntN(600), generateKey(h.random); {
		case choice == 0:
			m.appendEntry(protocol.Entry{Operation: protocol.OperationPurge, Version: h.random.Uint64N(m.getSeqNo() + 1)})
		case choice < 3 && m.hasRetention:
			m.closePartition()
		case choice == 3 && len(m.closeSeqNos) > 0:
			m.expirePartitions(m.closeSeqNos[max(0, len(m.closeSeqNos)-1-h.random.IntN(4))])
		case choice == 4 && m.hasRetention:
			m.expireRandomMark(h.random)
		case choice < 40 && m.getSeqNo() > unmarkedEntryCount:
			m.prepareTimeMark(h.random)
		case choice < 110:
			m.appendWrite(key, nil)
		default:
			m.appendWrite(key, h.generateSource(key))
		}
	}
}

// listLiveKeys returns the keys of either the large or the tiny documents.
func (h *history) listLiveKeys(m *model, isLarge bool) []protocol.Key {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(m.documents)), func(key protocol.Key) bool {
		return !m.documents[key].IsLive || h.isLargeKey(key) != isLarge
	})
}

func generateLimits(random *rand.Rand) table.Limits {
	limits := table.Limits{
		MaxRecordCount: chooseSize(random, 50, 5000), MaxTableSize: chooseSize(random, 32<<10, 8<<20),
		ChunkSize: chooseSize(random, 64, 8<<10), IndexBlockSize: chooseSize(random, 64, 4<<10),
		MaxBoundedChunkSize: chooseSize(random, 4<<10, 1<<20),
	}
	limits.LargeChunkSize = chooseSize(random, 16*limits.ChunkSize, 128<<10)
	if random.IntN(5) == 0 {
		limits.LargeChunkSize = 4 * protocol.MaxSourceSize // This writes the tables of the previous release.
	}
	return limits
}

func generateTuning(random *rand.Rand) tuning {
	choose := func(low, high int) int { return chooseSize(random, low, high) }
	return tuning{
		Tuning: storage.Tuning{
			Limits: generateLimits(random), MergeRunCount: choose(2, 8), MaxMergeCount: choose(2, 4),
			SmallRunSize: uint64(choose(1<<10, 1<<20)), SmallMergeRunCount: choose(8, 16),
			MinRunSize: uint64(choose(1<<10, 64<<10)), LargeRunSize: uint64(choose(64<<10, 8<<20)),
			MergeRate: float64(choose(256<<20, 4<<30)), MergeStepSize: choose(1<<10, 256<<10), SampleKeyCount: choose(64, 128),
			MinDeletionRate: float64(choose(256<<20, 4<<30)), RetryInterval: time.Duration(choose(1, 10)) * time.Millisecond,
			WritebackSize: choose(4<<10, 512<<10), MaxTableHashCount: choose(1, 10_000), MaxRowSize: choose(64, 64<<10),
			MaxOpenTableCount: choose(1, 100), MaxIdleCursorCount: choose(1, 8),
			MaxMergeRunFactor: choose(1, 4), TableWriteSize: choose(512, 128<<10), SequentialReadSize: choose(512, 128<<10),
			RankingMissCount: int64(choose(1, 1<<14)), RowRemovalCount: choose(1, 256),
		},
		maxBoundedSearchSize: choose(1<<10, 512<<10), maxBoundedKeysSize: choose(1<<10, 4<<20), maxLookupSourceSize: choose(1<<10, 4<<20),
		maxCandidateSourceSize: choose(1<<10, 4<<20), keysPerGoroutine: choose(1, 128), maxTotalHelperCount: int64(choose(1, 64)),
		minKeyRangeSize: int64(choose(1<<10, 1<<20)), flushStepSize: int64(choose(16<<10, 256<<10)),
		maxUncountedLength: choose(1, 64), maxCountedHistoryCount: choose(1, 128), maxIndexedKeyCount: choose(1, 512),
		minResultChunkSize: choose(1, 2<<10), maxResultChunkSize: choose(2<<10, 64<<10),
		maxKeyRangeCount: int64(choose(1, 64)), flushRoundsPerLimit: int64(choose(1, 16)), maxFlushWriterCount: choose(1, 8),
		maxGoroutineCount: choose(1, 8), maxHelperCount: int64(choose(1, 24)),
		bufferChunkSizes: writebuffer.ChunkSizes{Min: choose(1, 1<<10), Max: choose(1<<10, 128<<10)}, maxSerialIndexingSize: choose(1, 4<<10),
	}
}
