package wal

import (
	"bytes"
	"math"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"syncset/internal/core/protocol"
	"syncset/internal/testutil"
)

// newClosedLog returns a log of several segments in which copy 1 was truncated twice, and the
// final entries of copies 1 and 2.
func newClosedLog(t testing.TB) (*vfs.MemFS, map[protocol.CopyID][]protocol.Entry) {
	fileSystem := vfs.NewCrashableMem()
	log := openFixture(t, newUntrimmedOptions(fileSystem), nil)
	final := map[protocol.CopyID][]protocol.Entry{}
	for batch := range uint64(15) {
		if batch%5 == 4 && batch < 10 {
			final[1] = final[1][:len(final[1])-8]
		}
		for _, copyID := range []protocol.CopyID{1, 2} {
			final[copyID] = append(final[copyID], log.appendEntries(copyID, batch+1, uint64(len(final[copyID]))+1, 5)...)
		}
		log.syncLog()
	}
	waitUntil(t, "two segments are indexed", func() bool { return len(listFiles(t, fileSystem, indexSuffix)) == 2 })
	log.requireClose()
	if err := log.directory.syncDirectory(); err != nil {
		t.Fatal(err)
	}
	return fileSystem, final
}

func newUntrimmedOptions(fileSystem vfs.FS) Options {
	options := newTestOptions(fileSystem)
	options.RetentionSize = 1 << 30
	return options
}

func removeIndexFiles(t testing.TB, fileSystem vfs.FS) {
	for _, path := range listFiles(t, fileSystem, indexSuffix) {
		if err := fileSystem.Remove(path); err != nil {
			t.Fatal(err)
		}
	}
}

// checkCorruptLog requires that each copy is complete or flagged, and that no undamaged copy reads
// a wrong entry. It returns the number of damaged copies.
func checkCorruptLog(t *testing.T, fileSystem *vfs.MemFS, final map[protocol.CopyID][]protocol.Entry, flushed flushedSeqNos) (damagedCount int) {
	log := openFixture(t, newUntrimmedOptions(fileSystem), flushed)
	defer log.requireClose()
	reopened := openFixture(t, newUntrimmedOptions(cloneSyncedFiles(fileSystem)), flushed)
	defer reopened.requireClose()
	for copyID, entries := range final {
		if recovered := log.recovered[copyID]; recovered.IsDamaged {
			damagedCount++
			reopened.requireRecovered(copyID, recovered.Entries, true)
			continue
		}
		log.requireRecovered(copyID, entries[flushed[copyID]:], false)
		for index := 0; index < len(entries); index += 9 {
			if actual, _ := log.Read(copyID, entries[index].SeqNo, math.MaxInt); !isPrefix(actual, entries[index:]) {
				t.Fatalf("copy %d read %v", copyID, formatPositions(actual))
			}
		}
	}
	return damagedCount
}

// flipBit makes the flipped bit durable.
func flipBit(t testing.TB, fileSystem *vfs.MemFS, path string, offset int) {
	file, err := fileSystem.OpenReadWrite(path, writeCategory)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	getFileData(t, fileSystem, path)[offset] ^= 1 << (offset % 8)
	if err := file.Sync(); err != nil {
		t.Fatal(err)
	}
}

func TestBitFlipsNeverGiveWrongEntries(t *testing.T) {
	t.Parallel()
	original, final := newClosedLog(t)
	for _, path := range slices.Concat(listFiles(t, original, segmentSuffix), listFiles(t, original, indexSuffix)) {
		data := getFileData(t, original, path)
		for offset := range len(data) {
			isNearHeader := bytes.Contains(data[max(offset-endRecordSize, 0):min(offset+8, len(data))], data[:8])
			if isSampled := isNearHeader || len(data) != testSegmentSize; (!isSampled || offset%11 != 0) && offset%1009 != 0 {
				continue
			}
			for _, hasIndexFiles := range []bool{true, false} {
				fileSystem := cloneSyncedFiles(original)
				flipBit(t, fileSystem, path, offset)
				if !hasIndexFiles {
					removeIndexFiles(t, fileSystem)
				}
				damagedCount := checkCorruptLog(t, fileSystem, final, flushedSeqNos{1: 50, 2: uint64(offset % 70)})
				if damagedCount > 0 && len(data) != testSegmentSize {
					t.Fatalf("a bit flip at offset %d of index file %s damaged a copy", offset, path)
				}
			}
		}
	}
}

func flipPayloadBit(t *testing.T, fileSystem *vfs.MemFS, entry protocol.Entry) {
	for _, path := range listFiles(t, fileSystem, segmentSuffix) {
		if offset := bytes.Index(getFileData(t, fileSystem, path), entry.Source); offset >= 0 {
			flipBit(t, fileSystem, path, offset)
			return
		}
	}
	t.Fatalf("no segment holds entry %s", entry.Position)
}

func TestCorruptPayloadDamagesOnlyItsCopy(t *testing.T) {
	fileSystem, final := newClosedLog(t)
	flipPayloadBit(t, fileSystem, final[2][70])
	log := openFixture(t, newUntrimmedOptions(fileSystem), nil)
	log.requireRecovered(1, final[1], false)
	log.requireRecovered(2, final[2][:70], true)
}

func TestCorruptFlushedEntryIsTrimmed(t *testing.T) {
	fileSystem, final := newClosedLog(t)
	flipPayloadBit(t, fileSystem, final[2][5])
	log := openFixture(t, newUntrimmedOptions(fileSystem), flushedSeqNos{2: 10})
	log.requireRecovered(2, final[2][10:], false)
	log.requireRead(2, final[2][:5])
	if !log.isTrimmed(2, 6) {
		t.Fatal("corrupt seq_no 6 is readable")
	}
}

func TestMissingSegmentDamagesCopies(t *testing.T) {
	for index := range 2 {
		fileSystem, final := newClosedLog(t)
		if err := fileSystem.Remove(listFiles(t, fileSystem, segmentSuffix)[index]); err != nil {
			t.Fatal(err)
		}
		if damagedCount := checkCorruptLog(t, fileSystem, final, nil); damagedCount != 2 {
			t.Fatalf("removing segment %d damaged %d copies, expected 2", index, damagedCount)
		}
	}
}

func TestDamageSurvivesTrimmingUntilNextAppend(t *testing.T) {
	t.Parallel()
	fileSystem, final := newClosedLog(t)
	flipPayloadBit(t, fileSystem, final[2][70])
	flushed := flushedSeqNos{1: uint64(len(final[1])), 2: 70}
	log := openFixture(t, newTestOptions(fileSystem), flushed)
	flushed[1] = log.appendFlushedSegments(1, flushed[1]+1, 10) - 1
	waitUntil(t, "the log fits RetentionSize", func() bool { return log.getLogSize() <= testRetentionSize })
	log.requireClose()

	log = openFixture(t, newTestOptions(fileSystem), flushed)
	log.requireRecovered(2, nil, true)
	entries := log.appendEntries(2, 99, 71, 1)
	log.requireClose()
	openFixture(t, newTestOptions(fileSystem), flushed).requireRecovered(2, entries, false)
}

func TestMissingPageIsTornTailOnlyInUnreportedBatch(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	var beforeMarker atomic.Pointer[vfs.MemFS]
	log := openFixture(t, newTestOptions(errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWriteAt && operation.Path == testMarkerPath {
			beforeMarker.Store(cloneSyncedFiles(fileSystem))
		}
		return nil
	}))), nil)
	var entries []protocol.Entry
	for seqNo := range uint64(40) {
		entries = append(entries, log.appendEntries(1, 1, seqNo+1, 1)...)
	}
	log.syncLog()
	images := map[string]*vfs.MemFS{"unreported": beforeMarker.Load(), "reported": cloneSyncedFiles(fileSystem)}
	log.appendEntries(1, 1, 41, 1)
	log.syncLog()
	images["followed by a batch"] = cloneSyncedFiles(fileSystem)
	testutil.RequireNoError(t, images["followed by a batch"].Remove(testMarkerPath))
	for name, crashed := range images {
		clear(getFileData(t, crashed, listFiles(t, crashed, segmentSuffix)[0])[blockSize : 2*blockSize])
		recovered := openFixture(t, newTestOptions(crashed), nil).recovered[1]
		if count := len(recovered.Entries); recovered.IsDamaged != (name != "unreported") || count == 0 || count > 20 || !isPrefix(recovered.Entries, entries) {
			t.Fatalf("%s: IsDamaged=%t with entries %v", name, recovered.IsDamaged, formatPositions(recovered.Entries))
		}
	}
}

// FuzzOpen overwrites part of one of the log's files with arbitrary bytes.
func FuzzOpen(f *testing.F) {
	original, final := newClosedLog(f)
	paths := slices.Concat(listFiles(f, original, segmentSuffix), listFiles(f, original, indexSuffix))
	f.Add(uint8(0), uint16(0), make([]byte, 100))
	f.Add(uint8(1), uint16(20), []byte{0xff, 0xff, 0xff, 0xff})
	f.Add(uint8(2), uint16(700), getFileData(f, original, paths[2])[:2000])
	f.Add(uint8(len(paths)-1), uint16(4), []byte{0xff, 0xff, 0xff, 0x7f})
	f.Fuzz(func(t *testing.T, fileIndex uint8, offset uint16, replacement []byte) {
		fileSystem := cloneSyncedFiles(original)
		data := getFileData(t, fileSystem, paths[int(fileIndex)%len(paths)])
		copy(data[int(offset)%len(data):], replacement)
		log := openFixture(t, newUntrimmedOptions(fileSystem), nil)
		if recovered := log.recovered[2]; recovered != nil && !isPrefix(recovered.Entries, final[2]) {
			t.Fatalf("copy 2 recovered %v", formatPositions(recovered.Entries))
		}
	})
}

// FuzzDecode passes arbitrary bytes to each decoder directly.
func FuzzDecode(f *testing.F) {
	const generation = 7
	record := appendRecord(nil, recordHeader{kind: kindReplace, copyID: 1, firstSeqNo: 1, entryCount: 2}, newEntries(1, 1, 1, 2))
	header, _ := parseHeader(record)
	sealRecord(record, &header, generation, 0, 0)
	indexed := newSegment(generation, 0)
	indexed.addRecord(&header, 0)
	f.Add(record)
	f.Add(indexed.extents[1].locations)
	f.Add(encodeIndex(indexed)[:getSummarySize(encodeIndex(indexed))])
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = decodeSummary(data, generation)
		_, _ = decodeLocations(data)
		// Sealing lets arbitrary headers and payloads pass the checksums.
		if header, ok := parseHeader(data); ok && header.getRecordSize() <= len(data) {
			data = slices.Clone(data)
			sealRecord(data, &header, generation, 0, header.syncedSize)
			entries, err := decodeRecord(nil, data, generation, recordLocation{entryCount: header.entryCount})
			if err == nil && uint64(len(entries)) != header.entryCount {
				t.Fatalf("decoded %d entries, expected %d", len(entries), header.entryCount)
			}
		}
		records, _ := scanRecords(data, generation)
		removeTornTail(records, len(data)/2)
	})
}
