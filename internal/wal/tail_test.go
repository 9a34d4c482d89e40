package wal

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"syncset/internal/core/protocol"
	"syncset/internal/testutil"
)

const lastBatchSize = 2 * blockSize

func newLazyOptions(fileSystem vfs.FS) Options {
	options := newTestOptions(fileSystem)
	options.ExpectsSegmentRange, options.ExpectsSyncMarker, options.HasLazyMarker = true, true, true
	return options
}

// openLazyFixture creates a log, and then enables the lazy marker, as a node does.
func openLazyFixture(t testing.TB, fileSystem vfs.FS) *fixture {
	log := openFixture(t, newTestOptions(fileSystem), nil)
	log.EnableLazyMarker()
	return log
}

// tailImages are the disks before and after the last batch of copy 2, which no marker covers.
type tailImages struct {
	t             *testing.T
	before, after *vfs.MemFS
	flushed       flushedSeqNos
	// Only entries[0] precedes the last batch.
	entries     []protocol.Entry
	path        string
	batchOffset int
}

// forEachTail runs check for a last batch in a new segment, and for one in a recycled segment.
func forEachTail(t *testing.T, check func(*tailImages)) {
	for _, precedingSegmentCount := range []int{0, 12} {
		t.Run(fmt.Sprint("precedingSegmentCount=", precedingSegmentCount), func(t *testing.T) {
			t.Parallel()
			images := &tailImages{t: t}
			synctest.Test(t, func(t *testing.T) { images.writeLog(t, precedingSegmentCount) })
			check(images)
		})
	}
}

func (i *tailImages) writeLog(t *testing.T, precedingSegmentCount int) {
	fileSystem := vfs.NewCrashableMem()
	log, nextSeqNo := openLazyFixture(t, fileSystem), uint64(1)
	for range precedingSegmentCount {
		nextSeqNo = log.appendFlushedSegments(1, nextSeqNo, 1)
		time.Sleep(time.Second)
		synctest.Wait()
	}
	i.flushed, i.entries = flushedSeqNos{1: nextSeqNo - 1}, log.appendEntries(2, 1, 1, 1)
	log.syncLog()
	time.Sleep(time.Second)
	synctest.Wait()
	i.before = cloneSyncedFiles(fileSystem)
	i.path, i.batchOffset = log.directory.getPath(log.active.segment.generation, segmentSuffix), log.active.size
	// Separate records let a prefix of the batch survive.
	for range 4 {
		i.entries = append(i.entries, log.appendEntries(2, 1, uint64(len(i.entries))+1, 6)...)
	}
	log.syncLog()
	i.after = cloneSyncedFiles(fileSystem)
	if log.active.size != i.batchOffset+lastBatchSize || !bytes.Equal(getFileData(t, i.before, testMarkerPath), getFileData(t, i.after, testMarkerPath)) {
		t.Fatalf("the last batch has %d bytes, expected %d and no marker", log.active.size-i.batchOffset, lastBatchSize)
	}
}

// getTail returns the segment's content from the last batch on.
func (i *tailImages) getTail(fileSystem *vfs.MemFS) []byte {
	return getFileData(i.t, fileSystem, i.path)[i.batchOffset:]
}

func (i *tailImages) recoverCopy(fileSystem *vfs.MemFS) *RecoveredCopy {
	log := openFixture(i.t, newLazyOptions(fileSystem), i.flushed)
	log.requireClose()
	if recovered := log.recovered[2]; recovered == nil || !isPrefix(recovered.Entries, i.entries) {
		i.t.Fatalf("recovered=%+v, expected a prefix of the entries", recovered)
	}
	return log.recovered[2]
}

// requireTornTail writes the bytes of the last batch that isWritten selects, and expects no damage.
func (i *tailImages) requireTornTail(description string, isWritten func(offset int) bool) {
	crashed := cloneSyncedFiles(i.before)
	tail := i.getTail(crashed)
	for offset, value := range i.getTail(i.after)[:lastBatchSize] {
		if isWritten(offset) {
			tail[offset] = value
		}
	}
	if recovered := i.recoverCopy(crashed); recovered.IsDamaged || len(recovered.Entries) == 0 {
		i.t.Fatalf("%s: a power loss gave IsDamaged=%t and %d entries", description, recovered.IsDamaged, len(recovered.Entries))
	}
}

// requireNoSilentLoss corrupts the synced last batch, with and without the marker file.
func (i *tailImages) requireNoSilentLoss(description string, corrupt func(*vfs.MemFS)) {
	for _, isMarkerLost := range []bool{false, true} {
		crashed := cloneSyncedFiles(i.after)
		corrupt(crashed)
		if isMarkerLost {
			testutil.RequireNoError(i.t, crashed.Remove(testMarkerPath))
		}
		if recovered := i.recoverCopy(crashed); !recovered.IsDamaged && len(recovered.Entries) != len(i.entries) {
			i.t.Fatalf("%s, isMarkerLost=%t: %d of %d reported entries remain, without damage", description, isMarkerLost, len(recovered.Entries), len(i.entries))
		}
	}
}

// checkTornTails tests every step-th subset of the sectors, and every step-th write that ends inside a sector.
func (i *tailImages) checkTornTails(step int) {
	for mask := 0; mask < 1<<(lastBatchSize/sectorSize); mask += step {
		i.requireTornTail(fmt.Sprintf("sectors %016b", mask), func(offset int) bool { return mask>>(offset/sectorSize)&1 != 0 })
	}
	for size := 0; size <= lastBatchSize; size += fillerWordSize * min(step, 7) {
		i.requireTornTail(fmt.Sprint("prefix of ", size), func(offset int) bool { return offset < size })
		i.requireTornTail(fmt.Sprint("suffix from ", size), func(offset int) bool { return offset >= size })
	}
}

// checkCorruptTails flips a bit of every step-th byte, and replaces or truncates each sector, each block and the whole batch.
func (i *tailImages) checkCorruptTails(step int) {
	for offset := 0; offset < lastBatchSize; offset += step {
		i.requireNoSilentLoss(fmt.Sprint("bit flip at ", offset), func(crashed *vfs.MemFS) { i.getTail(crashed)[offset] ^= 1 << (offset % 8) })
	}
	randomBytes := make([]byte, lastBatchSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(randomBytes)
	otherFiller := make([]byte, lastBatchSize)
	encodeFiller(otherFiller, 1<<32, i.batchOffset)
	contents := map[string][]byte{
		"zeros": make([]byte, lastBatchSize), "0xFF": bytes.Repeat([]byte{0xFF}, lastBatchSize), "random bytes": randomBytes,
		"filler of a later offset": i.getTail(i.after)[lastBatchSize:], "filler of another generation": otherFiller,
	}
	for _, size := range []int{sectorSize, blockSize, lastBatchSize} {
		for offset := 0; offset < lastBatchSize; offset += size {
			for name, content := range contents {
				i.requireNoSilentLoss(fmt.Sprintf("%s at %d+%d", name, offset, size), func(crashed *vfs.MemFS) { copy(i.getTail(crashed)[offset:], content[offset:][:size]) })
			}
		}
	}
	for _, size := range []int{0, endRecordSize, batchHeaderSize, sectorSize, blockSize, blockSize + sectorSize} {
		i.requireNoSilentLoss(fmt.Sprint("truncation to ", size), func(crashed *vfs.MemFS) {
			content := slices.Clone(getFileData(i.t, crashed, i.path)[:i.batchOffset+size])
			testutil.RequireNoError(i.t, directory{crashed, "/log"}.writeFile(i.path, content))
		})
	}
}

func TestTornLastBatchIsNoDamage(t *testing.T) {
	forEachTail(t, func(i *tailImages) { i.checkTornTails(97) })
}

func TestCorruptLastBatchIsNeverCut(t *testing.T) {
	forEachTail(t, func(i *tailImages) { i.checkCorruptTails(23) })
}

func TestEveryTornAndCorruptLastBatch(t *testing.T) {
	testutil.SkipUnlessLong(t)
	forEachTail(t, func(i *tailImages) {
		i.checkTornTails(1)
		i.checkCorruptTails(1)
	})
}

// The lazy marker is written while the next batch is, so one power loss can tear both.
func TestTornBatchAndTornMarkerAreNoDamage(t *testing.T) {
	forEachTail(t, func(i *tailImages) {
		for slot := range markerSlotCount {
			crashed := cloneSyncedFiles(i.before)
			copy(i.getTail(crashed), i.getTail(i.after)[:blockSize])
			flipBit(i.t, crashed, testMarkerPath, slot*blockSize+5)
			if i.recoverCopy(crashed).IsDamaged {
				i.t.Errorf("slot=%d: the copy is damaged", slot)
			}
		}
	})
}

func TestUnreportedFirstBatchMayHaveAnyContent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := vfs.NewCrashableMem()
		openLazyFixture(t, fileSystem)
		crashed := cloneSyncedFiles(fileSystem)
		clear(getFileData(t, crashed, listFiles(t, crashed, segmentSuffix)[0]))
		if recovered := openFixture(t, newLazyOptions(crashed), flushedSeqNos{1: 0}).recovered[1]; recovered != nil {
			t.Errorf("recovered=%+v from a segment outside the range, expected nothing", recovered)
		}
	})
}

// Without the range file, only the newer slot has the segment in its range.
func TestCorruptFirstBatchWithLostMarkerSlotIsDamage(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	log := openFixtureWithoutRange(t, newTestOptions(fileSystem), nil)
	log.EnableLazyMarker()
	entries := log.appendEntries(1, 1, 1, 1)
	log.syncLog()
	for slot := range markerSlotCount {
		crashed := cloneSyncedFiles(fileSystem)
		flipPayloadBit(t, crashed, entries[0])
		flipBit(t, crashed, testMarkerPath, slot*blockSize+5)
		openFixture(t, newLazyOptions(crashed), nil).requireRecovered(1, nil, true)
	}
}

// Release 0.4.0 fills a segment with 0xFF, which proves nothing.
func TestSegmentWithoutFillerWordsIsNoDamageWithoutLazyMarker(t *testing.T) {
	forEachTail(t, func(i *tailImages) {
		crashed := cloneSyncedFiles(i.before)
		tail := i.getTail(crashed)
		copy(tail, bytes.Repeat([]byte{0xFF}, len(tail)))
		for _, hasLazyMarker := range []bool{false, true} { // The second start follows finalize-upgrade.
			options := newLazyOptions(crashed)
			options.HasLazyMarker = hasLazyMarker
			log := openFixture(i.t, options, i.flushed)
			log.requireRecovered(2, i.entries[:1], false)
			crashed = cloneSyncedFiles(crashed)
			log.requireClose()
		}
	})
}

func TestTrimUnusedSpace(t *testing.T) {
	forEachTail(t, func(i *tailImages) {
		content := getFileData(i.t, i.after, i.path)
		lastSource := i.entries[len(i.entries)-1].Source
		if size, endOffset := len(TrimUnusedSpace(content)), bytes.Index(content, lastSource)+len(lastSource); size < endOffset || size > endOffset+endRecordSize {
			i.t.Errorf("size=%d, expected the padding's header after offset %d", size, endOffset)
		}
	})
	filler := make([]byte, blockSize)
	if encodeFiller(filler, 7, 0); len(TrimUnusedSpace(filler)) != 0 {
		t.Errorf("size=%d for filler, expected 0", len(TrimUnusedSpace(filler)))
	}
}

func TestSpareSegmentHasDurableFillerOrFingerprints(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := vfs.NewCrashableMem()
		log, nextSeqNo, reusedCount := openLazyFixture(t, fileSystem), uint64(1), 0
		for range 12 {
			nextSeqNo = log.appendFlushedSegments(1, nextSeqNo, 1)
			time.Sleep(time.Second)
			synctest.Wait()
			generation, expected := log.spare.segment.generation, make([]byte, testSegmentSize)
			encodeFiller(expected, generation, 0)
			crashed := cloneSyncedFiles(fileSystem)
			content := getFileData(t, crashed, log.directory.getPath(generation, segmentSuffix))
			previous, err := directory{crashed, "/log"}.readFingerprints(generation, previousSuffix)
			if err == nil && slices.Equal(previous, fingerprints{}.appendBlocks(content)) && previous != nil {
				reusedCount++
			} else if !bytes.Equal(content, expected) {
				t.Fatalf("the spare of generation %x has neither its filler nor its fingerprints after a power loss; err=%v", generation, err)
			}
		}
		if reusedCount == 0 {
			t.Error("every spare was refilled")
		}
	})
}
