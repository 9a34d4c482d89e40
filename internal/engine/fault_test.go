package engine

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"syncset/internal/core/protocol"
)

func isSyncOperation(operation errorfs.Op) bool {
	return operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData
}

func listTablePaths(t testing.TB, fs vfs.FS) (paths []string) {
	names, err := fs.List(testDirectory)
	requireNoError(t, err)
	for _, name := range names {
		if strings.HasSuffix(name, ".sst") {
			paths = append(paths, fs.PathJoin(testDirectory, name))
		}
	}
	slices.Sort(paths)
	return paths
}

// crashImage is the disk after a crash, with the positions that OnFlushed had reported before it.
type crashImage struct {
	fs      *testDisk
	flushed map[protocol.CopyID]uint64
}

// TestCrashAtEverySyncPoint crashes before each fsync, deletion, renaming and catalog write of a run with a
// first start, flushes, merges, purges, expiries, a snapshot installation and a drop.
func TestCrashAtEverySyncPoint(t *testing.T) {
	const droppedCopy, installedCopy = 2, 3
	random, crashRandom := rand.New(rand.NewPCG(1, 0)), rand.New(rand.NewPCG(2, 0))
	disk := newTestDisk()
	var (
		mutex   sync.Mutex
		images  []crashImage
		running atomic.Pointer[testEngine]
	)
	e := openTestEngine(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if !isSyncOperation(operation) && operation.Kind != errorfs.OpRemove && operation.Kind != errorfs.OpRename && operation.Kind != errorfs.OpFileWriteAt {
			return nil
		}
		mutex.Lock()
		defer mutex.Unlock()
		var flushed map[protocol.CopyID]uint64
		if e := running.Load(); e != nil {
			flushed = e.getFlushed()
		}
		for _, percent := range []int{0, 50} {
			images = append(images, crashImage{disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: crashRandom}), flushed})
		}
		return nil
	})), 0)
	running.Store(e)
	models := map[protocol.CopyID]*model{1: newModel(nil), droppedCopy: newModel(nil)}
	models[1].hasRetention = true
	for round := range 10 {
		if m := models[1]; round%3 == 2 {
			e.Apply(1, m.closePartition())
			e.Apply(1, m.expirePartitions(m.closeSeqNos[max(len(m.closeSeqNos)-2, 0)]))
		}
		for copyID := range protocol.CopyID(2) {
			e.CreateCopy(testShard, copyID+1)
			e.Apply(copyID+1, models[copyID+1].appendRandomEntries(random, 40))
		}
		e.flushThrough(t, 1, models[1].getSeqNo())
		e.flushThrough(t, droppedCopy, models[droppedCopy].getSeqNo())
	}
	var snapshot bytes.Buffer
	requireNoError(t, e.WriteSnapshot(1, &snapshot))
	e.CreateCopy(testShard, installedCopy)
	_, err := e.InstallSnapshot(installedCopy, &snapshot)
	requireNoError(t, err)
	requireEqual(t, "flushed position of the installed copy", e.getFlushed()[installedCopy], models[1].getSeqNo())
	models[installedCopy] = models[1]
	mutex.Lock()
	imageCountBeforeDrop := len(images)
	mutex.Unlock()
	e.DropCopy(droppedCopy)
	waitUntil(t, "compactions reduce the number of tables", func() bool { return len(listTablePaths(t, disk)) < 20 })
	requireNoError(t, e.Close())

	for i, image := range images {
		recovered := openTestEngine(t, image.fs, 0)
		positions := recovered.getFlushed()
		if _, isStored := positions[droppedCopy]; !isStored && i >= imageCountBeforeDrop {
			image.flushed = map[protocol.CopyID]uint64{1: image.flushed[1], installedCopy: image.flushed[installedCopy]}
		}
		if seqNo := positions[installedCopy]; seqNo != 0 && seqNo != models[1].getSeqNo() {
			t.Fatalf("image %d has a partial snapshot at seq_no %d", i, seqNo)
		}
		for copyID, m := range models {
			checkRecoveredCopy(t, recovered, copyID, m.log, image.flushed[copyID])
		}
		requireNoError(t, recovered.Close())
	}
}

// TestFailedSyncStopsFlushing fails each fsync of a flush in turn.
func TestFailedSyncStopsFlushing(t *testing.T) {
	syncCount := int64(4) // The table, the manifest, and the directory before and after its renaming.
	for failingIndex := range syncCount {
		t.Run(fmt.Sprint("fsync=", failingIndex), func(t *testing.T) {
			disk, m := newTestDisk(), newModel(nil)
			var remainingCount atomic.Int64
			e := openTestEngine(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if isSyncOperation(operation) && remainingCount.Add(-1) == 0 {
					return syscall.EIO
				}
				return nil
			})), 0)
			random := rand.New(rand.NewPCG(3, 0))
			e.CreateCopy(testShard, 1)
			e.Apply(1, m.appendRandomEntries(random, 50))
			e.flushThrough(t, 1, 50)
			remainingCount.Store(failingIndex + 1)
			e.Apply(1, m.appendRandomEntries(random, 50))
			e.RequestFlush()
			waitUntil(t, "OnFailure is called", func() bool { return e.getFailure() != nil })
			m.checkContents(t, e, 1)
			requireNoError(t, e.Close())
			requireEqual(t, "flushed position", e.getFlushed()[1], 50)
			checkRecoveredCopy(t, openTestEngine(t, disk.CrashClone(vfs.CrashCloneCfg{}), 0), 1, m.log, 50)
			checkRecoveredCopy(t, openTestEngine(t, disk, 0), 1, m.log, 50)
		})
	}
}

func TestFullDiskRaisesPressureAndLosesNothing(t *testing.T) {
	for name, isRefused := range map[string]func(errorfs.Op) bool{
		"create":  func(operation errorfs.Op) bool { return operation.Kind == errorfs.OpCreate },
		"write":   func(operation errorfs.Op) bool { return operation.Kind == errorfs.OpFileWrite },
		"catalog": func(operation errorfs.Op) bool { return operation.Kind == errorfs.OpFileWriteAt },
		"manifest": func(operation errorfs.Op) bool {
			return operation.Kind == errorfs.OpFileWrite && strings.Contains(strings.ToUpper(operation.Path), "MANIFEST")
		},
		"table fsync": func(operation errorfs.Op) bool {
			return isSyncOperation(operation) && strings.HasSuffix(operation.Path, ".sst")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			disk, m, random := newTestDisk(), newModel(nil), rand.New(rand.NewPCG(4, 0))
			var isFull atomic.Bool
			var refusalCount atomic.Int64
			e := openTestEngine(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if isFull.Load() && isRefused(operation) {
					refusalCount.Add(1)
					return syscall.ENOSPC
				}
				return nil
			})), 1<<20)
			isFull.Store(true)
			e.CreateCopy(testShard, 1)
			waitUntil(t, "the buffers are full", func() bool {
				e.Apply(1, m.appendRandomEntries(random, 10))
				return e.bufferedSize.Load() >= e.getLimits().full && e.GetPressure() == PressureHigh
			})
			waitUntil(t, "the flush is retried", func() bool { return refusalCount.Load() >= 3 })
			m.checkContents(t, e, 1)
			requireEqual(t, "flushed position", e.getFlushed()[1], 0)
			isFull.Store(false)
			waitUntil(t, "the pressure ends", func() bool { return e.GetPressure() == PressureNone })
			e.flushThrough(t, 1, m.getSeqNo())
			requireNoError(t, e.getFailure())
			checkRecoveredCopy(t, openTestEngine(t, disk.CrashClone(vfs.CrashCloneCfg{}), 0), 1, m.log, m.getSeqNo())
			waitUntil(t, "the tables of failed attempts are deleted", func() bool {
				snapshot, err := e.OpenSnapshot(1)
				requireNoError(t, err)
				defer snapshot.Close()
				return len(listTablePaths(t, disk)) == len(snapshot.ListTables())
			})
			waitUntil(t, "all buffer memory is released", func() bool { return e.bufferedSize.Load() == 0 })
		})
	}
}

func TestDropCopyFreesSpaceOnFullDisk(t *testing.T) {
	disk, random := vfs.NewMem(), rand.New(rand.NewPCG(5, 0))
	var isFull atomic.Bool
	e := openTestEngine(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFull.Load() && operation.Kind == errorfs.OpCreate {
			return syscall.ENOSPC
		}
		return nil
	})), 0)
	e.CreateCopy(testShard, 1)
	e.Apply(1, newModel(nil).appendRandomEntries(random, 100))
	e.flushThrough(t, 1, 100)
	isFull.Store(true)
	e.CreateCopy(testShard, 2)
	e.Apply(2, newModel(nil).appendRandomEntries(random, 100))
	e.RequestFlush()
	e.DropCopy(1)
	waitUntil(t, "the table is deleted", func() bool { return len(listTablePaths(t, disk)) == 0 })
	requireNoError(t, e.Close())
	requireEqual(t, "stored copies", openTestEngine(t, disk, 0).storedCopies, []StoredCopy{{Shard: testShard, Copy: 2}})
}

// createClosedStore returns a disk on which copy 1 has the first table and copy 2 the second.
func createClosedStore(t *testing.T) (*testDisk, *model) {
	disk, m := newTestDisk(), newModel(nil)
	random := rand.New(rand.NewPCG(6, 0))
	for range 40 {
		m.appendWrite(generateKey(random), generateSource(random, 130))
	}
	e := openTestEngine(t, disk, 0)
	for _, copyID := range []protocol.CopyID{1, 2} {
		e.CreateCopy(testShard, copyID)
		e.Apply(copyID, m.log)
		e.flushThrough(t, copyID, m.getSeqNo())
	}
	requireNoError(t, e.Close())
	return disk, m
}

func getFileContents(t *testing.T, disk *testDisk, path string) []byte {
	contents, err := disk.UnsafeGetFileDataBuffer(path)
	requireNoError(t, err)
	return contents
}

func TestBitFlipInTableDamagesOnlyItsCopy(t *testing.T) {
	original, m := createClosedStore(t)
	for index, path := range listTablePaths(t, original) {
		checkBitFlipsInTable(t, original, m, path, protocol.CopyID(1+index), protocol.CopyID(2-index))
	}
}

func checkBitFlipsInTable(t *testing.T, original *testDisk, m *model, path string, flippedCopy, intactCopy protocol.CopyID) {
	for offset := 0; offset < len(getFileContents(t, original, path)); offset += 13 {
		disk := original.CrashClone(vfs.CrashCloneCfg{})
		getFileContents(t, disk, path)[offset] ^= 1 << (offset % 8)
		e := openTestEngine(t, disk, 0)
		key := m.log[offset%len(m.log)].Key
		for _, read := range []*protocol.Read{
			{Keys: []protocol.Key{key}}, {Kind: protocol.ReadSearch, Routing: key.GetRouting(), Limit: 10},
		} {
			if result, err := e.Read(flippedCopy, read); !errors.Is(err, ErrDamagedCopy) {
				requireEqual(t, fmt.Sprint("read with a flip at offset ", offset), result, m.computeResult(read))
			}
		}
		// Pebble does not read every byte, so a flip can be harmless.
		if result, err := e.Read(flippedCopy, exportAll); !errors.Is(err, ErrDamagedCopy) {
			requireEqual(t, fmt.Sprint("export with a flip at offset ", offset), result, m.computeResult(exportAll))
		} else if !e.storedCopies[flippedCopy-1].IsDamaged {
			waitUntil(t, "OnDamaged reports the copy once", func() bool { return slices.Equal(e.getDamaged(), []protocol.CopyID{flippedCopy}) })
		}
		m.checkRead(t, e, intactCopy, exportAll)
		requireNoError(t, e.Close())
	}
}

func TestBitFlipInOneCatalogIsRepaired(t *testing.T) {
	original, m := createClosedStore(t)
	paths := []string{testDirectory + "/catalog-0", testDirectory + "/catalog-1"}
	for offset := range getFileContents(t, original, paths[0]) {
		disk := original.CrashClone(vfs.CrashCloneCfg{})
		for _, path := range paths {
			getFileContents(t, disk, path)[offset] ^= 1 << (offset % 8)
			e := openTestEngine(t, disk, 0)
			checkRecoveredCopy(t, e, 1, m.log, m.getSeqNo())
			requireNoError(t, e.Close())
		}
		for _, path := range paths {
			getFileContents(t, disk, path)[offset] ^= 1
		}
		if _, err := tryOpenTestEngine(t, disk, 0); err == nil {
			t.Fatalf("Open succeeded with both catalogs corrupted at offset %d", offset)
		}
		requireEqual(t, "tables after a refused Open", len(listTablePaths(t, disk)), 2)
	}
}

func TestCompactionFindsCorruptionAndDropHealsIt(t *testing.T) {
	disk, m := createClosedStore(t)
	path := listTablePaths(t, disk)[0]
	getFileContents(t, disk, path)[10] ^= 1
	e, random := openTestEngine(t, disk, 0), rand.New(rand.NewPCG(7, 0))
	requireEqual(t, "damage flag before the first block is read", e.storedCopies[0].IsDamaged, false)
	waitUntil(t, "a compaction reports the damage", func() bool {
		e.Apply(1, m.appendRandomEntries(random, 5))
		e.RequestFlush()
		return len(e.getDamaged()) > 0
	})
	requireNoError(t, e.Close())
	requireNoError(t, e.getFailure())

	e = openTestEngine(t, disk, 0)
	requireEqual(t, "damage flags", []bool{e.storedCopies[0].IsDamaged, e.storedCopies[1].IsDamaged}, []bool{true, false})
	if _, err := e.Lookup(1, []protocol.Write{{Key: generateKey(random)}}); !errors.Is(err, ErrDamagedCopy) {
		t.Fatalf("Lookup returned %v, expected ErrDamagedCopy", err)
	}
	if err := e.WriteSnapshot(1, &bytes.Buffer{}); !errors.Is(err, ErrDamagedCopy) {
		t.Fatalf("WriteSnapshot returned %v, expected ErrDamagedCopy", err)
	}
	e.DropCopy(1)
	e.CreateCopy(testShard, 3)
	e.Apply(3, m.log)
	e.flushThrough(t, 3, m.getSeqNo())
	m.checkContents(t, e, 3)
	waitUntil(t, "the damaged table is deleted", func() bool { return !slices.Contains(listTablePaths(t, disk), path) })
}

// TestFailedDirectoryOpenKeepsListedTables fails each opening of the directory during a flush and its merge in turn.
// The tables of a manifest that has been renamed must not be discarded.
func TestFailedDirectoryOpenKeepsListedTables(t *testing.T) {
	for failingIndex := range int64(2) {
		t.Run(fmt.Sprint("open=", failingIndex), func(t *testing.T) {
			disk, m, random := newTestDisk(), newModel(nil), rand.New(rand.NewPCG(3, 0))
			var remainingCount atomic.Int64
			e := openTestEngine(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpOpenDir && remainingCount.Add(-1) == 0 {
					return syscall.EIO
				}
				return nil
			})), 0)
			e.CreateCopy(testShard, 1)
			e.Apply(1, m.appendScans(random, 0, 50, 100))
			e.flushThrough(t, 1, 50)
			remainingCount.Store(failingIndex + 1)
			e.Apply(1, m.appendScans(random, 50, 100, 100))
			e.Apply(1, m.closePartition())
			waitUntil(t, "the opening has failed", func() bool { return remainingCount.Load() <= 0 })
			requireNoError(t, e.Close())
			checkRecoveredCopy(t, openTestEngine(t, disk, 0), 1, m.log, 50)
		})
	}
}
