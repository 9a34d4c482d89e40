package engine

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/s2"

	"syncset/internal/core/protocol"
	"syncset/internal/engine/storage"
)

func openEngineWithCopy(t testing.TB, memoryBudget int64) (*testEngine, *model) {
	e := openTestEngine(t, vfs.NewMem(), memoryBudget)
	e.CreateCopy(testShard, 1)
	return e, newModel(nil)
}

func requireErrorIs(t *testing.T, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error is %v, expected %v", err, expected)
	}
}

// Each batch writes one counter value to all keys, so every read must see a single value, and at
// least the one that was applied before it started.
func TestReadsNeverGoBackDuringFlushes(t *testing.T) {
	e, m := openEngineWithCopy(t, 100_000)
	var keys []protocol.Key
	for i := range 20 {
		keys = append(keys, protocol.NewKey("parcel", strconv.Itoa(i)))
	}
	const batchCount = 3000
	var appliedCounter atomic.Int64
	applyBatch := func(counter int64) {
		for _, key := range keys {
			m.appendWrite(key, strconv.AppendInt(nil, counter, 10))
		}
		e.Apply(1, m.log[len(m.log)-len(keys):])
		appliedCounter.Store(counter)
	}
	applyBatch(1)
	var readers sync.WaitGroup
	for _, read := range []*protocol.Read{{Keys: keys}, {Kind: protocol.ReadSearch, Routing: "parcel", Limit: 100}, exportAll} {
		readers.Go(func() {
			for minimum := int64(0); minimum < batchCount; {
				minimum = max(minimum, appliedCounter.Load())
				result, err := e.Read(1, read)
				if err != nil || len(result.Documents) != len(keys) {
					t.Errorf("read returned %d documents and error %v", len(result.Documents), err)
					return
				}
				for _, document := range result.Documents {
					counter, _ := strconv.ParseInt(string(document.Source), 10, 64)
					if counter < minimum || !bytes.Equal(document.Source, result.Documents[0].Source) {
						t.Errorf("counter=%d, expected %s and at least %d", counter, result.Documents[0].Source, minimum)
						return
					}
					minimum = counter
				}
			}
		})
	}
	for counter := int64(2); counter <= batchCount; counter++ {
		if applyBatch(counter); counter%10 == 0 {
			e.flushThrough(t, 1, m.getSeqNo()-uint64(5*len(keys)))
		}
	}
	readers.Wait()
}

func TestUnknownDroppedAndClosedCopiesGiveErrors(t *testing.T) {
	e, m := openEngineWithCopy(t, 0)
	key := protocol.NewKey("", "a")
	e.Apply(1, m.appendWrite(key, []byte("{}")))
	e.DropCopy(1)
	e.Apply(1, m.appendWrite(key, []byte("{}")))
	checkErrors := func(copyID protocol.CopyID, expected error) {
		for _, read := range []*protocol.Read{{Keys: []protocol.Key{key}}, {Kind: protocol.ReadSearch}, {Kind: protocol.ReadSearch, Routing: "a"}, exportAll} {
			_, err := e.Read(copyID, read)
			requireErrorIs(t, err, expected)
		}
		_, err := e.Lookup(copyID, []protocol.Write{{Key: key}})
		requireErrorIs(t, err, expected)
		_, _, err = e.WaitForChecksum(context.Background(), copyID, 9)
		requireErrorIs(t, err, expected)
	}
	checkErrors(1, ErrUnknownCopy)
	checkErrors(2, ErrUnknownCopy)
	e.CreateCopy(testShard, 3)
	requireNoError(t, e.Close())
	checkErrors(3, ErrClosed)
}

func TestLargeResults(t *testing.T) {
	e, m := openEngineWithCopy(t, 0)
	var keys []protocol.Key
	for i, size := range []int{protocol.MaxSourceSize, 5 << 20, 5 << 20, 7 << 20, 100} {
		keys = append(keys, protocol.NewKey("parcel", strconv.Itoa(i)))
		e.Apply(1, m.appendWrite(keys[i], bytes.Repeat([]byte{'a' + byte(i)}, size)))
	}
	e.flushThrough(t, 1, m.getSeqNo())
	for _, read := range []protocol.Read{
		{Keys: keys}, {Kind: protocol.ReadSearch, Limit: 10}, {Kind: protocol.ReadSearch, Routing: "parcel", Limit: 10},
	} {
		result, err := e.Read(1, &read)
		requireNoError(t, err)
		requireEqual(t, "oversized result", result, protocol.ReadResult{Outcome: protocol.OutcomeTooLarge})
		read.OmitsSource = true
		m.checkRead(t, e, 1, &read)
	}
	m.checkRead(t, e, 1, &protocol.Read{Kind: protocol.ReadSearch, Routing: "parcel", Limit: 2, IsDescending: true})
	page, err := e.Read(1, exportAll)
	requireNoError(t, err)
	requireEqual(t, "documents of the first export page", len(page.Documents), 3)
	m.checkRead(t, e, 1, &protocol.Read{Kind: protocol.ReadExport, Limit: 10, After: string(keys[2])})
}

// countStoredRecords counts the keys in a copy's tables, visible or not.
func countStoredRecords(t *testing.T, e *testEngine, copyID protocol.CopyID) (recordCount int) {
	tables := e.store.OpenView(copyID)
	defer tables.Close()
	requireNoError(t, tables.Scan(storage.Range{}, func(protocol.Key, []byte, *storage.LargeValue) bool { recordCount++; return true }))
	return recordCount
}

func TestPurgeRemovesTombstonesFromDisk(t *testing.T) {
	e, m := openEngineWithCopy(t, 0)
	for _, source := range [][]byte{[]byte("{}"), nil} {
		for i := range 2500 {
			e.Apply(1, m.appendWrite(protocol.NewKey("", strconv.Itoa(i)), source))
		}
		e.flushThrough(t, 1, m.getSeqNo())
	}
	e.Apply(1, m.appendWrite(protocol.NewKey("", "7"), []byte("{}")))
	m.checkContents(t, e, 1)
	e.Apply(1, m.appendEntry(protocol.Entry{Operation: protocol.OperationPurge, Version: m.getSeqNo()}))
	m.checkContents(t, e, 1)
	e.RequestFlush()
	waitUntil(t, "the store has only the live document", func() bool { return countStoredRecords(t, e, 1) == 1 })
	m.checkContents(t, e, 1)
}

func TestChecksumCoversEveryField(t *testing.T) {
	e := openTestEngine(t, vfs.NewMem(), 0)
	hashes := map[uint64]int{}
	for i, modify := range []func(*protocol.Entry){
		func(*protocol.Entry) {},
		func(entry *protocol.Entry) { entry.Term = 2 },
		func(entry *protocol.Entry) { entry.Version++ },
		func(entry *protocol.Entry) { entry.HasRouting = true },
		func(entry *protocol.Entry) { entry.Key = protocol.NewKey("ab", "") },
		func(entry *protocol.Entry) { entry.Source = []byte("{ }") },
		func(entry *protocol.Entry) { entry.Operation, entry.Source = protocol.OperationDeleteAbsent, nil },
		func(entry *protocol.Entry) { *entry = protocol.Entry{Position: entry.Position} },
	} {
		entries := newModel([]protocol.Entry{
			{Operation: protocol.OperationCreate, Key: protocol.NewKey("a", "b"), Version: 1, Source: []byte("{}")},
			{Operation: protocol.OperationChecksum},
		}).log
		modify(&entries[0])
		copyID := protocol.CopyID(i + 1)
		e.CreateCopy(testShard, copyID)
		e.Apply(copyID, entries)
		hash, _ := e.getChecksum(t, copyID, 2)
		if other, exists := hashes[hash]; exists {
			t.Fatalf("variants %d and %d have the same hash", other, i)
		}
		hashes[hash] = i
	}
}

func TestChecksumsOfManyCopies(t *testing.T) {
	const copyCount = 2000
	e, m := openTestEngine(t, vfs.NewMem(), 0), newModel(nil)
	m.appendRandomEntries(rand.New(rand.NewPCG(1, 0)), 5)
	seqNo := m.appendEntry(protocol.Entry{Operation: protocol.OperationChecksum})[0].SeqNo
	hashes, errs := make([]uint64, copyCount), make([]error, copyCount)
	var waiters sync.WaitGroup
	for i := range protocol.CopyID(copyCount) {
		e.CreateCopy(testShard, i+1)
		waiters.Go(func() { hashes[i], _, errs[i] = e.WaitForChecksum(context.Background(), i+1, seqNo) })
	}
	for i := range protocol.CopyID(copyCount) {
		e.Apply(i+1, m.log)
	}
	waiters.Wait()
	requireNoError(t, errors.Join(errs...))
	for _, hash := range hashes {
		requireEqual(t, "hash", hash, hashes[0])
	}
}

func TestChecksumRetentionIsBounded(t *testing.T) {
	e, m := openEngineWithCopy(t, 0)
	for range maxChecksumsPerCopy + 1 {
		e.Apply(1, m.appendEntry(protocol.Entry{Operation: protocol.OperationChecksum}))
	}
	_, _, err := e.WaitForChecksum(context.Background(), 1, 1)
	requireErrorIs(t, err, ErrChecksumUnavailable)
	e.getChecksum(t, 1, 2)

	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	_, _, err = e.WaitForChecksum(ctx, 1, 100)
	requireErrorIs(t, err, context.Canceled)
	go e.DropCopy(1)
	_, _, err = e.WaitForChecksum(context.Background(), 1, 100)
	requireErrorIs(t, err, ErrUnknownCopy)
}

func createSnapshot(t testing.TB) ([]byte, *model) {
	e, m := openEngineWithCopy(t, 0)
	e.Apply(1, m.appendRandomEntries(rand.New(rand.NewPCG(1, 0)), 2))
	e.flushThrough(t, 1, 2)
	e.Apply(1, m.appendRandomEntries(rand.New(rand.NewPCG(2, 0)), 8))
	var snapshot bytes.Buffer
	requireNoError(t, e.WriteSnapshot(1, &snapshot))
	return snapshot.Bytes(), m
}

func TestChecksumWithoutBuffersDiscardsNoOtherJob(t *testing.T) {
	e, m := openEngineWithCopy(t, 0)
	e.checksums.maxPinnedSize = 1
	e.Apply(1, m.appendWrite(protocol.NewKey("", "id"), []byte("{}")))
	e.Apply(1, m.appendEntry(protocol.Entry{Operation: protocol.OperationChecksum}))
	e.CreateCopy(testShard, 2)
	e.Apply(2, newModel(nil).appendEntry(protocol.Entry{Operation: protocol.OperationChecksum}))
	_, documentCount := e.getChecksum(t, 1, m.getSeqNo())
	requireEqual(t, "documentCount", documentCount, 1)
}

func TestInvalidSnapshotLeavesCopyEmpty(t *testing.T) {
	snapshot, m := createSnapshot(t)
	e, empty := openEngineWithCopy(t, 0)
	for offset := range snapshot {
		if _, err := e.InstallSnapshot(1, bytes.NewReader(snapshot[:offset])); err == nil {
			t.Fatalf("installed a snapshot that is truncated at offset %d", offset)
		}
		copyID, flipped := protocol.CopyID(10+offset), bytes.Clone(snapshot)
		flipped[offset] ^= 1 << (offset % 8)
		e.CreateCopy(testShard, copyID)
		if _, err := e.InstallSnapshot(copyID, bytes.NewReader(flipped)); err == nil {
			m.checkContents(t, e, copyID) // A flip can select an equivalent back-reference.
		} else {
			empty.checkContents(t, e, copyID)
		}
		e.DropCopy(copyID)
	}
	empty.checkContents(t, e, 1)
	e.CreateCopy(testShard+1, 2)
	_, err := e.InstallSnapshot(2, bytes.NewReader(snapshot))
	requireErrorIs(t, err, ErrInvalidSnapshot)
	_, err = e.InstallSnapshot(1, bytes.NewReader(snapshot))
	requireNoError(t, err)
	_, err = e.InstallSnapshot(1, bytes.NewReader(snapshot))
	requireErrorIs(t, err, ErrCopyNotEmpty)
	m.checkContents(t, e, 1)
	requireNoError(t, e.getFailure())
	waitUntil(t, "only the installed tables remain", func() bool { return len(listTablePaths(t, e.options.FS)) == 2 })
}

// FuzzInstallSnapshot mutates the decompressed record stream, so that its checksums are valid.
func FuzzInstallSnapshot(f *testing.F) {
	source, m := openEngineWithCopy(f, 0)
	source.Apply(1, m.appendRandomEntries(rand.New(rand.NewPCG(2, 0)), 8))
	var snapshot bytes.Buffer
	requireNoError(f, source.WriteSnapshot(1, &snapshot))
	manifest, err := storage.ReadManifest(&snapshot)
	requireNoError(f, err)
	decompressed, err := io.ReadAll(s2.NewReader(&snapshot))
	requireNoError(f, err)
	f.Add(decompressed)
	f.Add(decompressed[:len(decompressed)/2])
	f.Fuzz(func(t *testing.T, data []byte) {
		stream := bytes.NewBuffer(manifest.Encode())
		writer := s2.NewWriter(stream, s2.WriterConcurrency(1), s2.WriterBlockSize(streamBlockSize))
		requireNoError(t, errors.Join(writer.EncodeBuffer(data), writer.Close()))
		e, _ := openEngineWithCopy(t, 0)
		_, installError := e.InstallSnapshot(1, stream)
		result, err := e.Read(1, exportAll)
		requireNoError(t, errors.Join(err, e.getFailure()))
		if documentCount, _ := e.GetCopyStats(1); installError != nil && (documentCount != 0 || len(result.Documents) != 0) {
			t.Fatalf("documentCount=%d with %d documents after error %v", documentCount, len(result.Documents), installError)
		}
		if bytes.Equal(data, decompressed) {
			m.checkContents(t, e, 1)
		}
	})
}
