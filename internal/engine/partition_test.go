package engine

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"syncset/internal/core/protocol"
	"syncset/internal/engine/storage"
	"syncset/internal/engine/table"
)

func formatScanKey(number int) protocol.Key {
	return protocol.NewKey(fmt.Sprint("parcel-", number/10), fmt.Sprint("scan-", number))
}

// appendScans writes the keys from first to before end, or deletes them if sourceSize is zero.
func (m *model) appendScans(random *rand.Rand, first, end, sourceSize int) []protocol.Entry {
	for number := first; number < end; number++ {
		var source []byte
		if sourceSize > 0 {
			source = generateSource(random, sourceSize)
		}
		m.appendWrite(formatScanKey(number), source)
	}
	return m.log[len(m.log)-(end-first):]
}

func (m *model) purgeTombstones() []protocol.Entry {
	return m.appendEntry(protocol.Entry{Operation: protocol.OperationPurge, Version: m.getSeqNo()})
}

func (e *testEngine) getRuns(t *testing.T, copyID protocol.CopyID) []storage.Run {
	snapshot, err := e.OpenSnapshot(copyID)
	requireNoError(t, err)
	defer snapshot.Close()
	return snapshot.Manifest.Runs
}

// waitUntilSealed waits until the copy consists of runCount sealed runs.
func (e *testEngine) waitUntilSealed(t *testing.T, copyID protocol.CopyID, runCount int) (runs []storage.Run) {
	t.Helper()
	waitUntil(t, "the closed partitions are sealed", func() bool {
		runs = e.getRuns(t, copyID)
		return len(runs) == runCount && !slices.ContainsFunc(runs, func(run storage.Run) bool { return !run.IsFullyCompacted })
	})
	return runs
}

// waitForFilters waits until no background work reads the copy's tables.
func (e *testEngine) waitForFilters(t *testing.T, copyID protocol.CopyID) {
	t.Helper()
	waitUntil(t, "the filters are loaded", func() bool {
		tables := e.store.OpenView(copyID)
		defer tables.Close()
		return !slices.ContainsFunc(tables.ListTables(), func(t *table.Table) bool { return !t.Filters[0].IsLoaded() || !t.Filters[1].IsLoaded() })
	})
}

func (e *testEngine) waitForTableCount(t *testing.T, expectedCount int) {
	t.Helper()
	waitUntil(t, fmt.Sprint("the directory has ", expectedCount, " tables"), func() bool { return len(listTablePaths(t, e.options.FS)) == expectedCount })
}

func (e *testEngine) forceMerge(t *testing.T, copyID protocol.CopyID, m *model) {
	t.Helper()
	e.Apply(copyID, m.appendEntry(protocol.Entry{Operation: protocol.OperationForceMerge}))
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	requireNoError(t, e.WaitForForceMerge(ctx, copyID, m.getSeqNo()))
}

func TestForceMergeDeletesFilesThatAnUnrequestedChecksumKeeps(t *testing.T) {
	e, m := openEngineWithCopy(t, 0)
	random := rand.New(rand.NewPCG(1, 0))
	e.Apply(1, m.appendScans(random, 0, 100, 100))
	e.forceMerge(t, 1, m)
	oldPaths := listTablePaths(t, e.options.FS)
	e.Apply(1, m.appendEntry(protocol.Entry{Operation: protocol.OperationChecksum})) // as replayed after a restart
	e.Apply(1, m.appendScans(random, 0, 100, 100))
	e.forceMerge(t, 1, m)
	if paths := listTablePaths(t, e.options.FS); len(oldPaths) == 0 || slices.Contains(paths, oldPaths[0]) {
		t.Errorf("tables after the force merge=%v, expected none of %v", paths, oldPaths)
	}
}

func TestExpiryDeletesWholeFilesWithoutWritingAny(t *testing.T) {
	e, m := openEngineWithCopy(t, 0)
	random := rand.New(rand.NewPCG(1, 0))
	for first := 0; first < 2700; first += 900 {
		e.Apply(1, m.appendScans(random, first, first+1000, 100)) // A tenth replaces documents of the previous partition.
		e.Apply(1, m.closePartition())
	}
	runs := e.waitUntilSealed(t, 1, 3)
	e.Apply(1, m.expirePartitions(m.closeSeqNos[1]))
	m.checkContents(t, e, 1)
	requireEqual(t, "remaining runs", e.waitUntilSealed(t, 1, 1), runs[2:])
	e.waitForTableCount(t, 1)
	m.checkContents(t, e, 1)
	requireEqual(t, "RemovedSeqNo", e.GetSummary(1).RemovedSeqNo, m.closeSeqNos[1]-1)
}

func TestTombstoneOutlivesExpiryUntilItsPurge(t *testing.T) {
	e, m := openEngineWithCopy(t, 0)
	random := rand.New(rand.NewPCG(2, 0))
	e.Apply(1, m.appendScans(random, 0, 100, 100))
	e.Apply(1, m.appendScans(random, 0, 10, 0))
	e.Apply(1, m.closePartition())
	e.Apply(1, m.appendScans(random, 0, 3, 100))
	e.Apply(1, m.closePartition())
	for i, expectedCount := range []int{10, 7} { // The expiry of a document does not restore the tombstone before it.
		e.Apply(1, m.expirePartitions(m.closeSeqNos[i]))
		waitUntil(t, "the expired documents are removed", func() bool { return countStoredRecords(t, e, 1) == expectedCount })
		m.checkContents(t, e, 1)
	}
	e.Apply(1, m.purgeTombstones())
	e.RequestFlush()
	e.waitForTableCount(t, 0)
	m.checkContents(t, e, 1)
}

func TestPurgedTombstoneNeverUncoversAnOlderPartition(t *testing.T) {
	e, m := openEngineWithCopy(t, 0)
	random := rand.New(rand.NewPCG(3, 0))
	e.Apply(1, m.appendScans(random, 0, 100, 100))
	e.Apply(1, m.closePartition())
	e.Apply(1, m.appendScans(random, 90, 110, 0))
	e.Apply(1, m.purgeTombstones())
	e.Apply(1, m.closePartition())
	e.waitUntilSealed(t, 1, 2)
	requireEqual(t, "stored keys", countStoredRecords(t, e, 1), 100)
	m.checkContents(t, e, 1)
}

func TestCopiesSealAPartitionAsTheSameFiles(t *testing.T) {
	e, m := openEngineWithCopy(t, 0)
	random := rand.New(rand.NewPCG(4, 0))
	e.CreateCopy(testShard, 2)
	for i := range 40 {
		e.Apply(1, m.appendScans(random, 50*i, 50*i+60, 200))
		e.Apply(1, m.appendScans(random, 50*i, 50*i+2, 0))
		if e.flushThrough(t, 1, m.getSeqNo()); i%20 == 19 {
			e.Apply(1, m.closePartition())
		}
	}
	e.Apply(2, m.log)
	var hashes [2][]string
	for i := range hashes {
		for _, run := range e.waitUntilSealed(t, protocol.CopyID(i+1), 2) {
			hashes[i] = append(hashes[i], run.Tables[0].Hash)
		}
	}
	requireEqual(t, "table hashes", hashes[0], hashes[1])
}

func TestDeletingReturnsSpace(t *testing.T) {
	for _, isClosed := range []bool{false, true} {
		e, m := openEngineWithCopy(t, 0)
		random := rand.New(rand.NewPCG(5, 0))
		if e.Apply(1, m.appendScans(random, 0, 1000, 2000)); isClosed {
			e.Apply(1, m.closePartition())
		}
		e.flushThrough(t, 1, m.getSeqNo())
		fullSize := e.store.GetSize(1)
		e.Apply(1, m.appendScans(random, 0, 900, 0))
		e.flushThrough(t, 1, m.getSeqNo())
		waitUntil(t, "the deleted documents are removed", func() bool { return e.store.GetSize(1) < fullSize/4 })
		m.checkContents(t, e, 1)
	}
}

func TestForceMergeRemovesEveryDeletedDocument(t *testing.T) {
	e, m := openEngineWithCopy(t, 0)
	random := rand.New(rand.NewPCG(6, 0))
	for first := 0; first < 3000; first += 1000 {
		if e.Apply(1, m.appendScans(random, first, first+1000, 100)); first < 2000 {
			e.Apply(1, m.closePartition())
		}
	}
	e.flushThrough(t, 1, m.getSeqNo())
	waitUntil(t, "the second partition is sealed", func() bool { return e.getRuns(t, 1)[1].IsFullyCompacted })
	untouched := e.getRuns(t, 1)[1]
	e.Apply(1, m.appendScans(random, 5, 6, 0))
	e.Apply(1, m.appendScans(random, 2005, 2006, 0))
	e.forceMerge(t, 1, m)
	runs := e.getRuns(t, 1)
	requireEqual(t, "live records", []uint64{runs[0].LiveCount, runs[2].LiveCount}, []uint64{999, 999})
	requireEqual(t, "run without garbage", runs[1], untouched)
	e.waitForTableCount(t, 3)
	m.checkContents(t, e, 1)
}

// openCountedCopy returns a reopened engine whose copy has sealed partitions of 5,000 scans, and a counter of its file reads.
func openCountedCopy(t *testing.T, partitionCount int, memoryBudget int64) (*testEngine, *model, *atomic.Int64) {
	e, m := openEngineWithCopy(t, 0)
	random, readCount := rand.New(rand.NewPCG(8, 0)), &atomic.Int64{}
	for i := range partitionCount {
		e.Apply(1, m.appendScans(random, 5000*i, 5000*(i+1), 100))
		e.Apply(1, m.closePartition())
	}
	e.waitUntilSealed(t, 1, partitionCount)
	requireNoError(t, e.Close())
	return openTestEngine(t, errorfs.Wrap(e.options.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt {
			readCount.Add(1)
		}
		return nil
	})), memoryBudget), m, readCount
}

func TestStoredFiltersAnswerAfterARestart(t *testing.T) {
	e, _, _ := openCountedCopy(t, 4, 0)
	waitUntil(t, "98% of new scans of known parcels need no table", func() bool {
		missCount := 0
		for number := range 2000 {
			key := protocol.NewKey(formatScanKey(10*number).GetRouting(), "scan-55")
			if _, err := e.LookupInMemory(1, []protocol.Write{{Key: key}}); err != nil {
				missCount++
			}
		}
		return missCount < 40
	})
}

func TestFiltersBeyondTheBudgetAreReadByPage(t *testing.T) {
	e, m, _ := openCountedCopy(t, 2, 1000)
	m.checkContents(t, e, 1)
	m.checkRead(t, e, 1, &protocol.Read{Kind: protocol.ReadSearch, Routing: "parcel-700", Limit: 100})
	_, err := e.LookupInMemory(1, []protocol.Write{{Key: protocol.NewKey("parcel-2x", "scan")}})
	requireErrorIs(t, err, ErrNotCached)
}

func TestScanChangesSkipsOlderTablesAndChunks(t *testing.T) {
	e, m, readCount := openCountedCopy(t, 4, 0)
	e.waitForFilters(t, 1)
	const maxReadCount = 10 // The last table alone has 40 chunks.
	changeCount, before := 0, readCount.Load()
	_, err := e.scanChanges(1, m.getSeqNo()-11, m.getSeqNo(), "", false, func(*protocol.Document) bool { changeCount++; return true })
	requireNoError(t, err)
	if count := readCount.Load() - before; changeCount != 10 || count > maxReadCount {
		t.Errorf("changeCount=%d and readCount=%d, expected 10 and at most %d", changeCount, count, maxReadCount)
	}
}

func TestInstallPartsRestoresIntoAnotherShard(t *testing.T) {
	e, m := openEngineWithCopy(t, 0)
	m.hasRetention = true
	e.Apply(1, m.appendRandomEntries(rand.New(rand.NewPCG(9, 0)), 1000))
	e.flushThrough(t, 1, m.getSeqNo())
	e.Apply(1, m.appendScans(rand.New(rand.NewPCG(9, 0)), 0, 10, 100))
	snapshot, err := e.OpenSnapshot(1)
	requireNoError(t, err)
	files := map[string][]byte{}
	for i, info := range snapshot.ListTables() {
		var file bytes.Buffer
		requireNoError(t, snapshot.WriteTable(i, &file))
		files[info.Hash] = file.Bytes()
	}
	var records bytes.Buffer
	requireNoError(t, snapshot.WriteRecords(&records))
	snapshot.Close()
	e.CreateCopy(testShard+1, 2)
	unstaged, err := e.ListUnstagedTables(2, snapshot.Manifest)
	requireNoError(t, err)
	for _, info := range unstaged {
		requireNoError(t, e.StageTable(2, info, bytes.NewReader(files[info.Hash])))
	}
	_, err = e.InstallStaged(2, snapshot.Manifest, &records)
	requireNoError(t, err)
	m.checkContents(t, e, 2)
	requireEqual(t, "summary", e.GetSummary(2), e.GetSummary(1))
}

func TestLostOrCorruptFileDamagesOnlyItsCopy(t *testing.T) {
	original, m := createClosedStore(t)
	const manifestPath = testDirectory + "/copy1.manifest"
	tablePath := listTablePaths(t, original)[0]
	faults := []func(*testDisk){
		func(disk *testDisk) { requireNoError(t, disk.Remove(manifestPath)) },
		func(disk *testDisk) { requireNoError(t, disk.Remove(tablePath)) },
	}
	for offset := 0; offset < len(getFileContents(t, original, manifestPath)); offset += 1 + offset/20 {
		faults = append(faults, func(disk *testDisk) { getFileContents(t, disk, manifestPath)[offset] ^= 1 << (offset % 8) })
	}
	for i, injectFault := range faults {
		disk := original.CrashClone(vfs.CrashCloneCfg{})
		injectFault(disk)
		e := openTestEngine(t, disk, 0)
		requireEqual(t, "damage flags", e.ListCopies(), map[protocol.CopyID]bool{1: true, 2: false})
		if m.checkRead(t, e, 2, exportAll); i != 1 {
			requireEqual(t, "RestoreCopy", e.RestoreCopy(1), false)
			requireEqual(t, "tables before the drop", len(listTablePaths(t, disk)), 2)
		}
		e.DropCopy(1)
		e.waitForTableCount(t, 1)
		requireNoError(t, errors.Join(e.Close(), e.getFailure()))
		requireEqual(t, "file of the dropped copy", findEngineFile(t, disk, "copy1"), "")
	}
}
