package engine

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"syncset/internal/core/protocol"
)

// appendMarkedEntries adds random entries with time marks, and expiries inside partitions.
func (m *model) appendMarkedEntries(random *rand.Rand, entryCount int) {
	m.appendTerms(random, entryCount, func() {
		switch choice := random.IntN(400); {
		case choice == 0:
			m.expireRandomMark(random)
		case choice < 20 && m.getSeqNo() > 50:
			m.prepareTimeMark(random)
		default:
			m.appendRandomEntries(random, 1)
		}
	})
}

// requireNoGarbage requires that the copy completes the force merge that ends the log of m, and then stores only its documents.
func (e *testEngine) requireNoGarbage(t *testing.T, copyID protocol.CopyID, m *model) {
	requireNoError(t, e.WaitForForceMerge(t.Context(), copyID, m.getSeqNo()))
	var recordCount uint64
	for _, run := range e.getRuns(t, copyID) {
		recordCount += run.LiveCount
	}
	requireEqual(t, "live records", recordCount, m.summary.DocumentCount)
}

// Each rebuilt copy applies further entries, loses power and is the base of the next, so its runs have many origins.
func TestRepeatedIncrementsWithPartialExpiryMatchModel(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random, m, disk := rand.New(rand.NewPCG(seed, 0)), newModel(nil), newTestDisk()
			m.hasRetention = seed%2 == 0
			m.appendMarkedEntries(random, 1000)
			sender, target, copyID := openTestEngine(t, newTestDisk(), 0), openTestEngine(t, disk, 0), protocol.CopyID(outdatedCopyID)
			sender.applyWithFlushes(t, random, sourceCopyID, m.log)
			target.applyWithFlushes(t, random, copyID, m.log)
			extendLog := func() []protocol.Entry {
				startSeqNo := m.getSeqNo()
				m.appendMarkedEntries(random, 1+random.IntN(300))
				sender.applyWithFlushes(t, random, sourceCopyID, m.log[startSeqNo:])
				return m.log[startSeqNo:]
			}
			for range 6 {
				extendLog()
				hasForceMerge := random.IntN(3) == 0 && m.getSeqNo()%100 != 0
				if hasForceMerge {
					sender.forceMerge(t, sourceCopyID, m)
				}
				copyID++
				target.CreateCopy(testShard, copyID)
				_, err := transferIncrementTo(t, sender, target, copyID, 1)
				requireNoError(t, err)
				if target.DropCopy(copyID - 1); hasForceMerge {
					target.requireNoGarbage(t, copyID, m)
				}
				m.checkContents(t, target, copyID)
				target.applyWithFlushes(t, random, copyID, extendLog())
				m.checkContents(t, target, copyID)
				m.checkChanges(t, target, copyID, random)
				requireEqual(t, "timeline", target.GetTimeline(copyID), m.summary.Timeline)
				disk = disk.CrashClone(vfs.CrashCloneCfg{})
				target = openTestEngine(t, disk, 0)
				newModel(m.log[:target.getFlushed()[copyID]]).checkContents(t, target, copyID)
			}
			requireEqual(t, "damaged copies", target.getDamaged(), nil)
		})
	}
}
