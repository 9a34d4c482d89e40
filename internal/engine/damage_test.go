package engine

import (
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"syncset/internal/core/protocol"
)

func TestValidateCopyFindsCorruptionAndReadErrors(t *testing.T) {
	disk, _ := createClosedStore(t)
	paths := listTablePaths(t, disk)
	getFileContents(t, disk, paths[0])[10] ^= 1
	var isFailing atomic.Bool
	e := openTestEngine(t, injectReadErrors(disk, paths[1], &isFailing), 0)
	readSize := 0
	countBytes := func(size int) error { readSize += size; return nil }
	requireNoError(t, e.ValidateCopy(t.Context(), 2, countBytes))
	if fileSize := len(getFileContents(t, disk, paths[1])); readSize < fileSize {
		t.Fatalf("throttle saw readSize=%d, expected at least fileSize=%d", readSize, fileSize)
	}
	isFailing.Store(true)
	requireErrorIs(t, e.ValidateCopy(t.Context(), 2, countBytes), ErrUnreadable)
	requireErrorIs(t, e.ValidateCopy(t.Context(), 1, countBytes), ErrDamagedCopy)
	requireEqual(t, "damage flags", e.ListCopies(), map[protocol.CopyID]bool{1: true, 2: false})
}

func TestRestoredCopyHasEveryAppliedEntry(t *testing.T) {
	disk, m := createClosedStore(t)
	e, random := openTestEngine(t, disk, 0), rand.New(rand.NewPCG(11, 0))
	e.Apply(1, m.appendRandomEntries(random, 20))
	e.MarkDamaged(1, errors.New("persistent read error"))
	e.Apply(1, m.appendRandomEntries(random, 20)) // The node learns of the damage later.
	requireEqual(t, "buffered size while damaged", e.bufferedSize.Load(), 0)
	_, err := e.Read(1, exportAll)
	requireErrorIs(t, err, ErrDamagedCopy)
	requireEqual(t, "RestoreCopy", e.RestoreCopy(1), true)
	m.checkContents(t, e, 1)
	e.flushThrough(t, 1, m.getSeqNo())
	waitUntil(t, "all buffer memory is released", func() bool { return e.bufferedSize.Load() == 0 })
	requireNoError(t, e.Close())
	m.checkContents(t, openTestEngine(t, disk, 0), 1)
}

func TestBitFlipInLargeValueDamagesItsCopyPromptly(t *testing.T) {
	disk, m, source := newTestDisk(), newModel(nil), make([]byte, 15<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(source)
	e := openTestEngine(t, disk, 0)
	e.CreateCopy(testShard, 1)
	e.Apply(1, m.appendWrite(protocol.NewKey("", "large"), source))
	requireNoError(t, e.Close())
	getFileContents(t, disk, listTablePaths(t, disk)[0])[len(source)/2] ^= 1
	e = openTestEngine(t, disk, 0)
	go func() { _, _ = e.Read(1, exportAll) }()
	waitUntil(t, "the copy is damaged", func() bool { return e.ListCopies()[1] })
}

func TestManifestThatIsLostAfterACrashDamagesItsCopy(t *testing.T) {
	disk, m := newTestDisk(), newModel(nil)
	var beforeCatalog atomic.Pointer[testDisk]
	e := openTestEngine(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWriteAt && operation.Path == testDirectory+"/catalog-0" {
			beforeCatalog.Store(disk.CrashClone(vfs.CrashCloneCfg{}))
		}
		return nil
	})), 0)
	e.CreateCopy(testShard, 1)
	e.Apply(1, m.appendWrite(protocol.NewKey("", "scan"), []byte("{}")))
	requireNoError(t, e.Close())

	crashed := beforeCatalog.Load()
	e = openTestEngine(t, crashed, 0)
	m.checkContents(t, e, 1)
	requireNoError(t, errors.Join(e.Close(), crashed.Remove(testDirectory+"/copy1.manifest")))
	requireEqual(t, "damage flags", openTestEngine(t, crashed, 0).ListCopies(), map[protocol.CopyID]bool{1: true})
}
