package wal

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"syncset/internal/core/protocol"
	"syncset/internal/testutil"
)

// reuseRun writes random batches to a log that reuses its segments, inside a synctest bubble, and damages each batch in turn.
type reuseRun struct {
	*fixture
	fileSystem *vfs.MemFS
	random     *rand.Rand
	// flushedSeqNo precedes entries, which are those of the last batch.
	flushedSeqNo uint64
	entries      []protocol.Entry
	// The counts are those of the checked batches in reused segments, and of the reused segments that a record has extended.
	markedCount, unmarkedCount, grownCount int
}

func (r *reuseRun) generateSource() []byte {
	source := make([]byte, r.random.IntN(3*sectorSize))
	switch choice := r.random.IntN(60); {
	case choice == 0:
		source = make([]byte, testSegmentSize+r.random.IntN(testSegmentSize))
	case choice < 4:
		return bytes.Repeat([]byte{[]byte{0, 0xFF, 'x'}[choice-1]}, 4*sectorSize)
	}
	for index := range source {
		source[index] = byte(r.random.Uint32())
	}
	return source
}

func (r *reuseRun) appendRandomBatch() {
	r.flushedSeqNo, r.entries = r.flushedSeqNo+uint64(len(r.entries)), nil
	for index := range 1 + r.random.Uint64N(4) {
		position := protocol.Position{Term: 1, SeqNo: r.flushedSeqNo + 1 + index}
		r.entries = append(r.entries, protocol.Entry{Position: position, Operation: protocol.OperationCreate, Version: 1, Key: protocol.NewKey("", "id"), Source: r.generateSource()})
		r.Append(101, 1, r.entries[index:], 0)
	}
	r.syncLog()
}

// recoverImage reopens a copy of image after modify has changed the content of the active segment.
func (r *reuseRun) recoverImage(image *vfs.MemFS, modify func(content []byte)) (recovered RecoveredCopy) {
	image = cloneSyncedFiles(image)
	modify(getFileData(r.t, image, r.directory.getPath(r.active.segment.generation, segmentSuffix)))
	log := openFixture(r.t, newLazyOptions(image), flushedSeqNos{1: r.flushedSeqNo})
	log.requireClose()
	if log.recovered[1] != nil {
		recovered = *log.recovered[1]
	}
	if !slices.EqualFunc(recovered.Entries, r.entries[:len(recovered.Entries)], func(a, b protocol.Entry) bool { return bytes.Equal(a.Source, b.Source) }) {
		r.t.Fatalf("the entries %v differ from those of the batch", formatPositions(recovered.Entries))
	}
	return recovered
}

// checkLastBatch requires that a power loss during the batch is no damage, and that no fault after it loses an entry silently.
func (r *reuseRun) checkLastBatch(before *vfs.MemFS, startOffset int) {
	after, endOffset := cloneSyncedFiles(r.fileSystem), r.active.size
	written := getFileData(r.t, after, r.directory.getPath(r.active.segment.generation, segmentSuffix))
	for _, writtenPercent := range []int{10, 50, 95} {
		if r.recoverImage(before, func(content []byte) {
			for offset := startOffset; offset < endOffset; offset += sectorSize {
				if r.random.IntN(100) < writtenPercent {
					copy(content[offset:], written[offset:][:sectorSize])
				}
			}
		}).IsDamaged {
			r.t.Fatalf("a power loss during the batch at offset %d, with writtenPercent=%d, has damaged the copy", startOffset, writtenPercent)
		}
	}
	size := []int{sectorSize, blockSize}[r.random.IntN(2)]
	offset, flipped := startOffset+r.random.IntN((endOffset-startOffset)/size)*size, make([]byte, size)
	copy(flipped, written[offset:])
	flipped[r.random.IntN(size)] ^= 1
	for index, fault := range [][]byte{flipped, make([]byte, size), bytes.Repeat([]byte{0xFF}, size), written[r.random.IntN(len(written)/size)*size:][:size]} {
		if recovered := r.recoverImage(after, func(content []byte) { copy(content[offset:], fault) }); !recovered.IsDamaged && len(recovered.Entries) != len(r.entries) {
			r.t.Fatalf("fault %d at %d+%d: %d of %d reported entries remain, without damage", index, offset, size, len(recovered.Entries), len(r.entries))
		}
	}
}

func (r *reuseRun) runStep() {
	r.MarkFlushed(flushedSeqNos{1: r.flushedSeqNo + uint64(len(r.entries))})
	if r.random.IntN(100) == 0 {
		testutil.RequireNoError(r.t, r.EraseHistory(r.t.Context()))
	}
	time.Sleep(time.Second)
	synctest.Wait()
	before, previous, startOffset := cloneSyncedFiles(r.fileSystem), r.active, r.active.size
	r.appendRandomBatch()
	synctest.Wait()
	old, err := r.directory.readFingerprints(r.active.segment.generation, previousSuffix)
	testutil.RequireNoError(r.t, err)
	if r.active != previous {
		if old != nil && len(old)*blockSize < r.active.capacity {
			r.grownCount++
		}
		return // The first batch of a segment waits for its marker.
	}
	if old != nil && r.rangeFile.current.syncedSize == uint64(r.active.size) {
		r.markedCount++
	} else if old != nil {
		r.unmarkedCount++
	}
	r.checkLastBatch(before, startOffset)
}

func TestRandomBatchesInReusedSegmentsSurviveFaults(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				fileSystem := vfs.NewCrashableMem()
				r := &reuseRun{fixture: openLazyFixture(t, fileSystem), fileSystem: fileSystem, random: rand.New(rand.NewPCG(seed, 0))}
				r.appendRandomBatch()
				for range 300 {
					r.runStep()
				}
				if min(r.markedCount, r.unmarkedCount, r.grownCount) == 0 {
					t.Errorf("markedCount=%d, unmarkedCount=%d and grownCount=%d, expected each above 0", r.markedCount, r.unmarkedCount, r.grownCount)
				}
			})
		})
	}
}

// On a full disk, the log's only segment is recycled although it is erased.
func TestErasedSegmentIsRefilledDespiteItsFingerprints(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isFull atomic.Bool
		fileSystem := newFullDisk(&isFull)
		log := openLazyFixture(t, fileSystem)
		log.appendEntries(1, 1, 1, 10)
		log.syncLog()
		synctest.Wait()
		testutil.RequireNoError(t, log.closeActiveSegment())
		synctest.Wait() // The index file gets the fingerprints.
		log.requireClose()

		isFull.Store(true)
		log = openFixture(t, newLazyOptions(fileSystem), nil)
		if err := log.EraseHistory(t.Context()); !errors.Is(err, errErasureWithoutSpace) {
			t.Fatalf("EraseHistory returned %v, expected a lack of space", err)
		}
		log.MarkFlushed(flushedSeqNos{1: 10})
		time.Sleep(time.Minute)
		requireErasedCopy(t, fileSystem)
	})
}
