package engine

import (
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"testing"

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
