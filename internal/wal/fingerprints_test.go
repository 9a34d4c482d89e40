package wal

import (
	"bytes"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"syncset/internal/core/protocol"
	"syncset/internal/testutil"
)

// recyclingLog writes batches of one block with one entry each, inside a synctest bubble.
type recyclingLog struct {
	*fixture
	fileSystem *vfs.MemFS
	lastSeqNo  uint64
	// writeCount counts the writes to segments.
	writeCount atomic.Int64
	injector   atomic.Pointer[errorfs.InjectorFunc]
}

// setInjector makes injector run before each later file operation.
func (l *recyclingLog) setInjector(injector errorfs.InjectorFunc) {
	l.injector.Store(&injector)
}

// openRecyclingLog returns once the active segment is a reused one, whose old batches have the results of getSource.
func openRecyclingLog(t *testing.T, getSource func() []byte) *recyclingLog {
	l := &recyclingLog{fileSystem: vfs.NewCrashableMem()}
	l.fixture = openLazyFixture(t, errorfs.Wrap(l.fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWriteAt && strings.HasSuffix(operation.Path, segmentSuffix) {
			l.writeCount.Add(1)
		}
		if injector := l.injector.Load(); injector != nil {
			return (*injector)(operation)
		}
		return nil
	})))
	for range 12*6 + 1 {
		l.appendSource(getSource())
		l.waitForMaintenance()
	}
	return l
}

// appendSource reports whether the batch waited for the sync marker.
func (l *recyclingLog) appendSource(source []byte) (hasMarker bool) {
	l.lastSeqNo++
	entry := protocol.Entry{Position: protocol.Position{Term: 1, SeqNo: 1000 + l.lastSeqNo}, Operation: protocol.OperationCreate, Version: 1, Key: protocol.NewKey("", "id"), Source: source}
	l.MarkFlushed(flushedSeqNos{1: entry.SeqNo - 1})
	l.Append(101, 1, []protocol.Entry{entry}, 0)
	l.syncLog()
	l.rangeFile.mutex.Lock()
	defer l.rangeFile.mutex.Unlock()
	return l.rangeFile.current.syncedSize == uint64(l.active.size)
}

func (l *recyclingLog) waitForMaintenance() {
	time.Sleep(time.Second)
	synctest.Wait()
}

func newRandomSource() []byte {
	source := make([]byte, 4*sectorSize)
	for index := range source {
		source[index] = byte(rand.Uint32())
	}
	return source
}

func TestRecycledSegmentIsWrittenOnceAndNeedsNoMarker(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const segmentCount = 10
		log, markerCount := openRecyclingLog(t, newRandomSource), 0
		log.writeCount.Store(0)
		for range segmentCount * 6 {
			if log.appendSource(newRandomSource()) {
				markerCount++
			}
			log.waitForMaintenance()
		}
		if writeCount := log.writeCount.Load(); writeCount != segmentCount*7 || markerCount != segmentCount {
			t.Errorf("writeCount=%d and markerCount=%d, expected one write per batch and one marker for each of %d segments", writeCount, markerCount, segmentCount)
		}
		if paths := listFiles(t, log.fileSystem, previousSuffix); len(paths) > 2 {
			t.Errorf("the files %v remain, expected only those of the active and the spare segment", paths)
		}
	})
}

func TestBatchThatCouldSeemTornWaitsForItsMarker(t *testing.T) {
	repeated := newRandomSource()
	for name, testCase := range map[string]struct {
		getOldSource func() []byte
		// getNewSource gets the old content of the source's range.
		getNewSource func(old []byte) []byte
	}{
		"a sector stays equal":  {newRandomSource, bytes.Clone},
		"old sectors are equal": {func() []byte { return repeated }, func([]byte) []byte { return newRandomSource() }},
	} {
		synctest.Test(t, func(t *testing.T) {
			log := openRecyclingLog(t, testCase.getOldSource)
			content := getFileData(t, log.fileSystem, log.directory.getPath(log.active.segment.generation, segmentSuffix))
			probe := newRandomSource()
			log.appendSource(probe)
			if sourceOffset := bytes.Index(content, probe) + blockSize; !log.appendSource(testCase.getNewSource(content[sourceOffset:][:len(probe)])) {
				t.Errorf("%s: the batch was reported without its marker", name)
			}
		})
	}
}

func TestOverwriteOfBytesThatAFaultProducesIsAmbiguous(t *testing.T) {
	for _, value := range []byte{0, 0xFF} {
		for _, part := range [][2]int{{0, fillerWordSize}, {3 * sectorSize, 4 * sectorSize}} {
			old := append(newRandomSource(), newRandomSource()...)
			copy(old[part[0]:part[1]], bytes.Repeat([]byte{value}, sectorSize))
			previous := fingerprints{}.appendBlocks(old)
			if !previous.replaceBlocks(append(newRandomSource(), newRandomSource()...), 0, previous.listAmbiguousChecksums()) {
				t.Errorf("overwriting the bytes %v of value=%#x is not ambiguous", part, value)
			}
		}
	}
}

func TestLostFingerprintsLoseNoEntry(t *testing.T) {
	forEachTail(t, func(i *tailImages) {
		for _, path := range listFiles(i.t, i.after, previousSuffix) {
			flipLastBit := func(crashed *vfs.MemFS) {
				flipBit(i.t, crashed, path, len(getFileData(i.t, crashed, path))-fingerprintTrailerSize-1)
			}
			i.requireNoSilentLoss("a corrupt "+path, flipLastBit)
			i.requireNoSilentLoss("a lost "+path+" and a bit flip", func(crashed *vfs.MemFS) {
				testutil.RequireNoError(i.t, crashed.Remove(path))
				i.getTail(crashed)[blockSize] ^= 1
			})
		}
	})
}

func TestErasureRemovesTheOldBytesOfRecycledSegments(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const secret = "<erased document>"
		log := openRecyclingLog(t, func() []byte { return append(newRandomSource(), secret...) })
		log.MarkFlushed(flushedSeqNos{1: 1000 + log.lastSeqNo})
		testutil.RequireNoError(t, log.EraseHistory(t.Context()))
		for _, path := range listFiles(t, log.fileSystem, "") {
			if bytes.Contains(getFileData(t, log.fileSystem, path), []byte(secret)) {
				t.Errorf("%s has an erased document", path)
			}
		}
	})
}

func TestRecycledSegmentWithoutFingerprintsIsRefilled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := openRecyclingLog(t, newRandomSource)
		for _, path := range listFiles(t, log.fileSystem, indexSuffix) {
			flipBit(t, log.fileSystem, path, len(getFileData(t, log.fileSystem, path))-fingerprintTrailerSize-1)
		}
		for range 6 {
			log.appendSource(newRandomSource())
			log.waitForMaintenance()
		}
		generation, expected := log.spare.segment.generation, make([]byte, testSegmentSize)
		encodeFiller(expected, generation, 0)
		if !bytes.Equal(getFileData(t, cloneSyncedFiles(log.fileSystem), log.directory.getPath(generation, segmentSuffix)), expected) {
			t.Errorf("the spare of generation %x lacks its filler after a power loss", generation)
		}
	})
}
