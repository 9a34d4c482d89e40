package engine

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"
	"testing/iotest"

	"syncset/internal/core/protocol"
)

const sourceCopyID, outdatedCopyID, rebuiltCopyID = 1, 2, 3

func skipThrottle(int) error { return nil }

// appendTerms calls appendOne until the log has entryCount more entries, and starts each term with an id.
func (m *model) appendTerms(random *rand.Rand, entryCount int, appendOne func()) {
	for end := len(m.log) + entryCount; len(m.log) < end; {
		if len(m.log)%100 == 0 {
			m.appendEntry(protocol.NewNoop(protocol.NewTermID(fmt.Appendf(nil, "%016x", random.Uint64()))))
		} else {
			appendOne()
		}
	}
}

// applyWithFlushes flushes at random entries, so that two copies of log have different runs.
func (e *testEngine) applyWithFlushes(t *testing.T, random *rand.Rand, copyID protocol.CopyID, log []protocol.Entry) {
	e.CreateCopy(testShard, copyID)
	for len(log) > 0 {
		count := min(len(log), 1+random.IntN(300))
		e.Apply(copyID, log[:count])
		if count < len(log) || random.IntN(2) == 0 {
			e.flushThrough(t, copyID, log[count-1].SeqNo)
		}
		log = log[count:]
	}
	e.waitUntilIdle(t)
}

// transferIncrement delivers that fraction of an increment for rebuiltCopyID, and returns the delivered size.
func transferIncrement(t *testing.T, sender, target *testEngine, fraction float64) (size int64, err error) {
	return transferIncrementTo(t, sender, target, rebuiltCopyID, fraction)
}

func transferIncrementTo(t *testing.T, sender, target *testEngine, copyID protocol.CopyID, fraction float64) (size int64, err error) {
	requireNoError(t, target.StageLocalTables(copyID, 0, skipThrottle))
	inventory := target.GetInventory(copyID)
	var increment bytes.Buffer
	requireNoError(t, sender.WriteIncrement(sourceCopyID, inventory, &increment, skipThrottle))
	size = int64(fraction * float64(increment.Len()))
	_, err = target.InstallIncrement(copyID, inventory, io.MultiReader(io.LimitReader(&increment, size), iotest.ErrReader(io.ErrUnexpectedEOF)), skipThrottle)
	return size, err
}

func TestRandomIncrementsMatchModel(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			extendLog := func(m *model, maxCount int) {
				m.hasRetention = seed%4 != 0
				m.appendTerms(random, random.IntN(maxCount), func() { m.appendRandomEntries(random, 1) })
			}
			m := newModel(nil)
			m.appendTerms(random, 1, nil)
			extendLog(m, 2000)
			outdated := newModel(m.log)
			if seed%5 == 0 { // The histories fork at a term's start, under equal term numbers.
				m.appendTerms(random, 99-(len(m.log)-1)%100, func() { m.appendRandomEntries(random, 1) })
				outdated = newModel(m.log)
				extendLog(outdated, 300)
			}
			target := openTestEngine(t, newTestDisk(), 0)
			if seed%3 != 0 {
				target.applyWithFlushes(t, random, outdatedCopyID, outdated.log)
			}
			target.CreateCopy(testShard, rebuiltCopyID)
			for _, fraction := range []float64{random.Float64(), random.Float64(), 1}[random.IntN(3):] {
				if extendLog(m, 400); random.IntN(4) == 0 {
					m.appendTerms(random, 1, func() { m.purgeTombstones() })
					m.appendTerms(random, 1, func() { m.appendEntry(protocol.Entry{Operation: protocol.OperationForceMerge}) })
				}
				sender := openTestEngine(t, newTestDisk(), 0)
				sender.applyWithFlushes(t, random, sourceCopyID, m.log)
				if _, err := transferIncrement(t, sender, target, fraction); fraction == 1 || err == nil {
					requireNoError(t, err)
					break
				}
			}
			m.checkContents(t, target, rebuiltCopyID)
			m.checkChanges(t, target, rebuiltCopyID, random)
			target.DropCopy(outdatedCopyID)
			target.forceMerge(t, rebuiltCopyID, m)
			m.checkContents(t, target, rebuiltCopyID)
			requireEqual(t, "damaged copies", target.getDamaged(), nil)
		})
	}
}

// buildOverwrittenLog overwrites a random document in 60% of its entries, and closes a partition after each partitionSize entries.
func buildOverwrittenLog(random *rand.Rand, entryCount, partitionSize int) *model {
	m, documentCount := newModel(nil), 0
	m.appendTerms(random, entryCount, func() {
		number := documentCount
		if len(m.log)%partitionSize == partitionSize-1 {
			m.closePartition()
			return
		} else if documentCount > 0 && random.IntN(10) < 6 {
			number = random.IntN(documentCount)
		} else {
			documentCount++
		}
		m.appendWrite(formatScanKey(number), generateSource(random, 2000))
	})
	return m
}

func TestOutdatedCopyWithOverwritesReceivesOnlyWhatItMissed(t *testing.T) {
	const entryCount = 5000
	for _, partitionSize := range []int{entryCount / 16, 2 * entryCount} {
		random := rand.New(rand.NewPCG(1, 0))
		m := buildOverwrittenLog(random, entryCount, partitionSize)
		sender, target := openTestEngine(t, newTestDisk(), 0), openTestEngine(t, newTestDisk(), 0)
		target.applyWithFlushes(t, random, outdatedCopyID, m.log[:entryCount*92/100])
		target.flushThrough(t, outdatedCopyID, entryCount*92/100)
		sender.applyWithFlushes(t, random, sourceCopyID, m.log)
		sender.forceMerge(t, sourceCopyID, m) // No file is then the same on both.
		target.CreateCopy(testShard, rebuiltCopyID)
		sentSize, err := transferIncrement(t, sender, target, 1)
		requireNoError(t, err)
		if _, copySize := sender.GetCopyStats(sourceCopyID); uint64(sentSize) > copySize*30/100 {
			t.Errorf("partitionSize=%d: sentSize=%d, expected at most 30%% of copySize=%d", partitionSize, sentSize, copySize)
		}
		m.checkContents(t, target, rebuiltCopyID)
	}
}

func TestNewSenderWithOtherFilesContinuesAfterTheLastCompleteRun(t *testing.T) {
	const entryCount = 5000
	random := rand.New(rand.NewPCG(1, 0))
	m := buildOverwrittenLog(random, entryCount, entryCount/16)
	first, second, target := openTestEngine(t, newTestDisk(), 0), openTestEngine(t, newTestDisk(), 0), openTestEngine(t, newTestDisk(), 0)
	first.applyWithFlushes(t, random, sourceCopyID, m.log)
	second.applyWithFlushes(t, random, sourceCopyID, m.log)
	second.forceMerge(t, sourceCopyID, m)
	target.CreateCopy(testShard, rebuiltCopyID)
	firstSize, err := transferIncrement(t, first, target, 0.8)
	requireErrorIs(t, err, io.ErrUnexpectedEOF)
	secondSize, err := transferIncrement(t, second, target, 1)
	requireNoError(t, err)
	if _, copySize := first.GetCopyStats(sourceCopyID); uint64(firstSize+secondSize) > copySize*110/100 {
		t.Errorf("firstSize=%d and secondSize=%d, expected at most 110%% of copySize=%d in all", firstSize, secondSize, copySize)
	}
	m.checkContents(t, target, rebuiltCopyID)
}

func TestIncrementCarriesPostings(t *testing.T) {
	for seed := range uint64(8) {
		random, m := rand.New(rand.NewPCG(seed, 0)), newModel(nil)
		var definitions definitionSource
		definitions.setEntries(t, "depot,time")
		sender, target := openTestEngine(t, newTestDisk(), 0, definitions.configureEngine), openTestEngine(t, newTestDisk(), 0, definitions.configureEngine)
		appendOne := func() { m.appendIndexedEntries(random, 1, "") }
		m.appendTerms(random, 1000, appendOne)
		target.applyWithFlushes(t, random, outdatedCopyID, m.log)
		if seed%2 == 0 { // The base then lacks an index.
			definitions.setEntries(t, "depot,time", "order")
		}
		m.appendTerms(random, 200, appendOne)
		sender.applyWithFlushes(t, random, sourceCopyID, m.log)
		target.CreateCopy(testShard, rebuiltCopyID)
		_, err := transferIncrement(t, sender, target, 1)
		requireNoError(t, err)
		if _, unindexedSize := target.GetUnindexedSize(rebuiltCopyID); seed%2 == 1 && unindexedSize > 0 {
			t.Errorf("seed=%d: unindexedSize=%d, expected that the increment has all postings", seed, unindexedSize)
		}
		target.DropCopy(outdatedCopyID)
		target.waitForPostings(t, rebuiltCopyID)
		hitCount := 0
		for range 100 {
			hitCount += max(checkIndexedQuery(t, target, random, *definitions.definitions.Load(), []protocol.CopyID{rebuiltCopyID}, []*model{m}), 0)
		}
		if hitCount == 0 {
			t.Errorf("seed=%d: no query has a hit", seed)
		}
	}
}
