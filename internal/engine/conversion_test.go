package engine

import (
	"archive/zip"
	"encoding/json"
	"io/fs"
	"math"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"syncset/internal/core/protocol"
	"syncset/internal/engine/storage"
	"syncset/internal/testutil"
)

// conversionFixture is an engine directory of release 0.2.0. In version1.zip, the copies 1 to 4 are in the
// database, 5 was dropped and 6 is empty. In half_converted.zip, 1 and 4 are converted, and 2 has later runs.
type conversionFixture struct {
	disk *testDisk
	// expected has the results of that commit's engine.
	expected map[protocol.CopyID]struct{ SeqNo, Hash, DocumentCount uint64 }
}

func runForConversionFixtures(t *testing.T, test func(*testing.T, *conversionFixture)) {
	for _, name := range []string{"version1", "half_converted"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			archive, err := zip.OpenReader("testdata/" + name + ".zip")
			requireNoError(t, err)
			defer archive.Close()
			f := &conversionFixture{disk: newTestDisk()}
			requireNoError(t, f.disk.MkdirAll(testDirectory, 0o700))
			for _, member := range archive.File {
				contents, err := fs.ReadFile(archive, member.Name)
				if requireNoError(t, err); member.Name == "expected.json" {
					requireNoError(t, json.Unmarshal(contents, &f.expected))
					continue
				}
				file, err := f.disk.Create(path.Join(testDirectory, path.Base(member.Name)), vfs.WriteCategoryUnspecified)
				requireNoError(t, err)
				_, err = file.Write(contents)
				requireNoError(t, err)
				requireNoError(t, file.Sync())
			}
			for _, directoryPath := range []string{"/", path.Dir(testDirectory), testDirectory} {
				directory, err := f.disk.OpenDir(directoryPath)
				requireNoError(t, err)
				requireNoError(t, directory.Sync())
			}
			test(t, f)
		})
	}
}

func (f *conversionFixture) cloneDisk() *testDisk {
	return f.disk.CrashClone(vfs.CrashCloneCfg{})
}

// checkCopies opens disk, requires that each copy is damaged or whole, and returns the damaged ones.
func (f *conversionFixture) checkCopies(t *testing.T, disk vfs.FS) (damagedIDs []protocol.CopyID) {
	t.Helper()
	e := openTestEngine(t, disk, 0)
	requireEqual(t, "number of copies", len(e.storedCopies), len(f.expected))
	for _, stored := range e.storedCopies {
		expected := f.expected[stored.Copy]
		if stored.IsDamaged {
			damagedIDs = append(damagedIDs, stored.Copy)
			requireEqual(t, "a damaged copy can be restored", e.store.HasAllTables(stored.Copy), false)
			continue
		}
		requireEqual(t, "applied seq_no", stored.Applied.SeqNo, expected.SeqNo)
		e.Apply(stored.Copy, []protocol.Entry{{Position: protocol.Position{Term: 9, SeqNo: expected.SeqNo + 1}, Operation: protocol.OperationChecksum}})
		hash, documentCount := e.getChecksum(t, stored.Copy, expected.SeqNo+1)
		requireEqual(t, "hash and document count", []uint64{hash, documentCount}, []uint64{expected.Hash, expected.DocumentCount})
	}
	requireNoError(t, e.Close())
	requireEqual(t, "remaining files of the database", listEngineFiles(t, disk, "[0-9A-Zm]*"), nil)
	return damagedIDs
}

func listEngineFiles(t *testing.T, disk vfs.FS, pattern string) (paths []string) {
	names, err := disk.List(testDirectory)
	requireNoError(t, err)
	for _, name := range slices.Sorted(slices.Values(names)) {
		if isMatch, _ := path.Match(pattern, name); isMatch {
			paths = append(paths, path.Join(testDirectory, name))
		}
	}
	return paths
}

// openStore converts disk by opening and closing an engine.
func openStore(t *testing.T, disk vfs.FS) error {
	e, err := tryOpenTestEngine(t, disk, 0)
	if err == nil {
		_ = e.Close() // The injected fault may still be in force.
	}
	return err
}

func TestConversionResumesAfterACrashAtEveryWrite(t *testing.T) {
	runForConversionFixtures(t, func(t *testing.T, f *conversionFixture) {
		var images []*testDisk
		disk, random := f.cloneDisk(), rand.New(rand.NewPCG(1, 0))
		requireNoError(t, openStore(t, injectSerially(disk, func(operation errorfs.Op) error {
			if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				for _, percent := range []int{0, 50, 100} {
					images = append(images, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}))
				}
			}
			return nil
		})))
		for _, image := range append(images, disk) {
			requireEqual(t, "damaged copies", f.checkCopies(t, image), nil)
		}
	})
}

// Each run makes one kind of operation fail from its Nth call on.
func TestConversionResumesAfterAFailureAtEveryOperation(t *testing.T) {
	runForConversionFixtures(t, func(t *testing.T, f *conversionFixture) {
		for failure, kinds := range map[error][]errorfs.OpKind{
			syscall.ENOSPC: {errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileWriteAt, errorfs.OpRename, errorfs.OpFileSyncData},
			syscall.EIO:    {errorfs.OpOpen, errorfs.OpFileRead, errorfs.OpFileReadAt, errorfs.OpRemove, errorfs.OpFileSync},
		} {
			for allowedCount, hasFailed := 0, true; hasFailed; allowedCount++ {
				disk, callCount := f.cloneDisk(), 0
				err := openStore(t, injectSerially(disk, func(operation errorfs.Op) error {
					if !slices.Contains(kinds, operation.Kind) {
						return nil
					} else if callCount++; callCount > allowedCount {
						return failure
					}
					return nil
				}))
				if hasFailed = err != nil; hasFailed && !strings.Contains(err.Error(), failure.Error()) {
					t.Fatalf("allowedCount=%d: Open returned %v, expected it to name %v", allowedCount, err, failure)
				}
				requireEqual(t, "damaged copies", f.checkCopies(t, disk), nil)
			}
		}
	})
}

// The first start stops at its Nth deletion. Unlike a crash of testDisk, that keeps the earlier deletions, as a kill does.
func TestConversionNeedsSpaceForOneCopy(t *testing.T) {
	runForConversionFixtures(t, func(t *testing.T, f *conversionFixture) {
		for allowedCount, hasStopped := 0, true; hasStopped; allowedCount++ {
			disk := f.cloneDisk()
			measureSize := func(pattern string) (size int) {
				for _, path := range listEngineFiles(t, disk, pattern) {
					contents, _ := disk.UnsafeGetFileDataBuffer(path) // A merge can delete the file meanwhile.
					size += len(contents)
				}
				return size
			}
			initialSize, peakSize, isConverting := measureSize("*"), 0, true
			convertDisk := func(remainingCount int) error {
				return openStore(t, injectSerially(disk, func(operation errorfs.Op) error {
					isConverting = isConverting && measureSize("MANIFEST-*") > 0
					if isConverting {
						peakSize = max(peakSize, measureSize("*"))
					}
					if operation.Kind == errorfs.OpRemove {
						remainingCount--
					}
					if remainingCount < 0 {
						return syscall.EIO
					}
					return nil
				}))
			}
			hasStopped = convertDisk(allowedCount) != nil
			requireNoError(t, convertDisk(math.MaxInt))
			// The fixtures have four copies of similar size.
			if peakSize <= initialSize || peakSize > initialSize*13/10 {
				t.Errorf("allowedCount=%d: the directory grew from %d to %d bytes, expected by the size of one copy", allowedCount, initialSize, peakSize)
			}
		}
	})
}

// Release 0.2.0 cannot open a database that lacks a table, and marks its copies as damaged. It refuses another catalog version.
func TestInterruptedConversionAllowsOrPreventsARollback(t *testing.T) {
	runForConversionFixtures(t, func(t *testing.T, f *conversionFixture) {
		for _, hasSpace := range []bool{true, false} {
			disk := f.cloneDisk()
			var fileSystem vfs.FS = disk // It reports no free space.
			if hasSpace {
				large := newFiniteDisk(t, disk)
				large.setFreeSize(1 << 30)
				fileSystem = large
			}
			tablePaths := listEngineFiles(t, disk, "[0-9]*.sst")
			isRefused := func() bool { return getFileContents(t, disk, testDirectory+"/catalog-0")[len("synccat")] != 1 }
			var hasViolation atomic.Bool
			requireNoError(t, openStore(t, injectSerially(fileSystem, func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpCreate && len(listEngineFiles(t, disk, "MANIFEST-*")) > 0 {
					isWhole := slices.Equal(listEngineFiles(t, disk, "[0-9]*.sst"), tablePaths)
					if isRefused() && hasSpace || !isRefused() && !isWhole {
						hasViolation.Store(true)
					}
				}
				return nil
			})))
			if hasViolation.Load() || isRefused() {
				t.Errorf("hasSpace=%t: hasViolation=%t, and isRefused=%t after the conversion", hasSpace, hasViolation.Load(), isRefused())
			}
		}
	})
}

func TestCorruptVersion1CopyBecomesDamaged(t *testing.T) {
	testutil.SkipUnlessLong(t)
	runForConversionFixtures(t, func(t *testing.T, f *conversionFixture) {
		for _, path := range listEngineFiles(t, f.disk, "[0-9MO]*") {
			size := len(getFileContents(t, f.disk, path))
			for offset := size - 1; offset >= 0; offset -= 1 + (size-offset)/8 {
				disk := f.cloneDisk()
				getFileContents(t, disk, path)[offset] ^= 1 << (offset % 8)
				damagedIDs := f.checkCopies(t, disk)
				if !strings.Contains(path, "MANIFEST") && len(damagedIDs) > strings.Count(path, ".sst") {
					t.Fatalf("a flip in %s at offset %d damaged the copies %v", path, offset, damagedIDs)
				}
			}
		}
	})
}

func TestMissingVersion1FileDamagesItsCopies(t *testing.T) {
	runForConversionFixtures(t, func(t *testing.T, f *conversionFixture) {
		for pattern, expectedID := range map[string]protocol.CopyID{"000109.sst": 2, "[0-9]*.sst": 3, "MANIFEST-*": 3, "marker.manifest*": 3, "[0-9A-Zm]*": 3} {
			disk := f.cloneDisk()
			for _, path := range listEngineFiles(t, disk, pattern) {
				requireNoError(t, disk.Remove(path))
			}
			damagedIDs := f.checkCopies(t, disk)
			if !slices.Contains(damagedIDs, expectedID) {
				t.Errorf("without %s the damaged copies are %v, expected copy %d among them", pattern, damagedIDs, expectedID)
			}
			if strings.HasSuffix(t.Name(), "half_converted") && (slices.Contains(damagedIDs, 1) || slices.Contains(damagedIDs, 4)) {
				t.Errorf("without %s the damaged copies are %v, expected neither of the converted copies 1 and 4", pattern, damagedIDs)
			}
		}
	})
}

func TestUnconvertedCopyCanBeSalvagedUntilItIsDropped(t *testing.T) {
	runForConversionFixtures(t, func(t *testing.T, f *conversionFixture) {
		disk := f.cloneDisk()
		requireNoError(t, disk.Remove(listEngineFiles(t, disk, "MANIFEST-*")[0]))
		damagedIDs := f.checkCopies(t, disk)
		salvager, err := storage.OpenSalvager(disk, testDirectory)
		requireNoError(t, err)
		liveKeys := map[protocol.Key]bool{}
		requireNoError(t, salvager.VisitDocuments(3, func(document *protocol.Document) {
			if document.IsLive {
				liveKeys[protocol.Key(strings.Clone(string(document.Key)))] = true
			}
		}))
		if len(liveKeys) < int(f.expected[3].DocumentCount) {
			t.Errorf("salvaged %d keys, expected at least %d", len(liveKeys), f.expected[3].DocumentCount)
		}
		e := openTestEngine(t, disk, 0)
		for _, copyID := range damagedIDs {
			requireEqual(t, "number of quarantine directories", len(listEngineFiles(t, disk, "corrupt")), 1)
			if err := e.WaitForDroppedCopies(t.Context()); err == nil || !strings.Contains(err.Error(), "corrupt") {
				t.Errorf("WaitForDroppedCopies returned %v, expected an error that names the quarantine directory", err)
			}
			e.DropCopy(copyID)
		}
		waitUntil(t, "the quarantined files are deleted", func() bool { return len(listEngineFiles(t, disk, "corrupt")) == 0 })
		requireNoError(t, e.WaitForDroppedCopies(t.Context()))
	})
}

// injectSerially calls inject before each operation on disk, from one goroutine at a time.
func injectSerially(disk vfs.FS, inject func(errorfs.Op) error) vfs.FS {
	var mutex sync.Mutex
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		return inject(operation)
	}))
}
