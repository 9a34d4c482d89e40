package engine

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"syncset/internal/core/protocol"
)

// TestRandomOperationsMatchModel mixes writes, reads, flushes, checksums, snapshots, expiries and crashes.
// The small memory budget makes flushes and merges run concurrently with all of them.
func TestRandomOperationsMatchModel(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runRandomOperations(t, rand.New(rand.NewPCG(seed, 0)), 100_000<<seed)
		})
	}
}

func runRandomOperations(t *testing.T, random *rand.Rand, memoryBudget int64) {
	fs := newTestDisk()
	e := openTestEngine(t, fs, memoryBudget)
	copyIDs, models := []protocol.CopyID{1, 2, 3}, []*model{newModel(nil), newModel(nil), newModel(nil)}
	nextCopyID := protocol.CopyID(4)
	for i, copyID := range copyIDs {
		e.CreateCopy(testShard, copyID)
		e.Apply(copyID, models[i].appendRandomEntries(random, 1))
	}
	models[0].hasRetention, models[1].hasRetention = true, true // The third copy never gets a retention.
	for range 1500 {
		index := random.IntN(len(copyIDs))
		copyID, m := copyIDs[index], models[index]
		switch choice := random.IntN(200); {
		case choice < 70:
			e.Apply(copyID, m.appendRandomEntries(random, 1+random.IntN(40)))
		case choice < 80:
			m.checkChanges(t, e, copyID, random)
		case choice < 160:
			m.checkRead(t, e, copyID, generateRead(random))
		case choice < 180:
			m.checkLookup(t, e, copyID, []protocol.Key{generateKey(random), generateKey(random), generateKey(random), generateKey(random)})
		case choice < 196:
			e.flushThrough(t, copyID, m.getSeqNo())
		case choice < 198:
			// The rebuilt copy has another physical layout, and must have the same checksum.
			var snapshot bytes.Buffer
			requireNoError(t, e.WriteSnapshot(copyID, &snapshot))
			e.CreateCopy(testShard, nextCopyID)
			applied, err := e.InstallSnapshot(nextCopyID, &snapshot)
			requireNoError(t, err)
			requireEqual(t, "installed position", applied, m.log[len(m.log)-1].Position)
			checksum := m.appendEntry(protocol.Entry{Operation: protocol.OperationChecksum, Version: random.Uint64N(2)})
			expectedCount := m.computeResult(&protocol.Read{Kind: protocol.ReadSearch}).TotalCount
			e.Apply(copyID, checksum)
			e.Apply(nextCopyID, checksum)
			e.Apply(nextCopyID, m.appendRandomEntries(random, 50))
			e.flushThrough(t, nextCopyID, m.getSeqNo())
			sourceHash, sourceCount := e.getChecksum(t, copyID, checksum[0].SeqNo)
			targetHash, targetCount := e.getChecksum(t, nextCopyID, checksum[0].SeqNo)
			requireEqual(t, "checksums", []uint64{targetHash, sourceCount, targetCount}, []uint64{sourceHash, expectedCount, expectedCount})
			e.DropCopy(copyID)
			copyIDs[index] = nextCopyID
			nextCopyID++
		default:
			flushed := e.getFlushed()
			fs = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: random.IntN(101), RNG: random})
			requireNoError(t, e.Close())
			e = openTestEngine(t, fs, memoryBudget)
			for i, copyID := range copyIDs {
				checkRecoveredCopy(t, e, copyID, models[i].log, flushed[copyID])
				e.Apply(copyID, models[i].log)
			}
		}
	}
	for i, copyID := range copyIDs {
		models[i].checkContents(t, e, copyID)
	}
	requireNoError(t, e.getFailure())
	requireEqual(t, "damaged copies", e.getDamaged(), nil)
}

// checkRecoveredCopy checks that a reopened copy holds exactly a prefix of log that includes
// flushedSeqNo.
func checkRecoveredCopy(t *testing.T, e *testEngine, copyID protocol.CopyID, log []protocol.Entry, flushedSeqNo uint64) {
	t.Helper()
	var applied protocol.Position
	for _, stored := range e.storedCopies {
		if stored.Copy == copyID {
			applied = stored.Applied
			requireEqual(t, "stored copy", stored, StoredCopy{Shard: testShard, Copy: copyID, Applied: applied})
		}
	}
	if applied.SeqNo < flushedSeqNo || applied.SeqNo > 0 && log[applied.SeqNo-1].Position != applied {
		t.Fatalf("copyID=%d recovered at %v, expected a log position at or after seq_no %d", copyID, applied, flushedSeqNo)
	}
	e.CreateCopy(testShard, copyID)
	newModel(log[:applied.SeqNo]).checkContents(t, e, copyID)
}
