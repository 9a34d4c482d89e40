package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"syncset/internal/core/partition"
	"syncset/internal/core/protocol"
	"syncset/internal/testutil"
)

const (
	testDirectory = "node/engine"
	testShard     = 7
	testTimeout   = time.Minute
)

// testDisk is a crashable MemFS. Its mutex avoids a deadlock of MemFS, whose Link and RemoveAll
// take a read lock recursively that CrashClone takes for writing.
type testDisk struct {
	*vfs.MemFS
	mutex sync.Mutex
}

func newTestDisk() *testDisk {
	return &testDisk{MemFS: vfs.NewCrashableMem()}
}

func (d *testDisk) Link(oldPath, newPath string) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.MemFS.Link(oldPath, newPath)
}

func (d *testDisk) RemoveAll(path string) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.MemFS.RemoveAll(path)
}

func (d *testDisk) CrashClone(config vfs.CrashCloneCfg) *testDisk {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return &testDisk{MemFS: d.MemFS.CrashClone(config)}
}

// testEngine records an engine's callbacks.
type testEngine struct {
	*Engine
	storedCopies []StoredCopy

	mutex      sync.Mutex
	flushed    map[protocol.CopyID]uint64
	flushCount atomic.Int64
	damaged    []protocol.CopyID
	failure    error
}

func tryOpenTestEngine(t testing.TB, fs vfs.FS, memoryBudget int64, configure ...func(*Options)) (*testEngine, error) {
	e := &testEngine{flushed: map[protocol.CopyID]uint64{}}
	options := Options{
		FS: fs, Directory: testDirectory, MemoryBudget: memoryBudget, tuning: defaultTuning,
		Logger: slog.New(slog.DiscardHandler),
		OnFlushed: func(flushed map[protocol.CopyID]uint64) {
			e.flushCount.Add(int64(len(flushed)))
			e.runLocked(func() { maps.Copy(e.flushed, flushed) })
		},
		OnDamaged: func(copyID protocol.CopyID) { e.runLocked(func() { e.damaged = append(e.damaged, copyID) }) },
		OnFailure: func(err error) { e.runLocked(func() { e.failure = err }) },
	}
	options.minKeyRangeSize = 1 << 10
	options.SmallMergeRunCount = options.MergeRunCount // Few flushes then reach a merge.
	for _, change := range configure {
		change(&options)
	}
	var err error
	e.Engine, e.storedCopies, err = Open(options)
	if err != nil {
		return nil, err
	}
	e.runLocked(func() {
		for _, stored := range e.storedCopies {
			e.flushed[stored.Copy] = stored.Applied.SeqNo
		}
	})
	t.Cleanup(func() { _ = e.Close() })
	return e, nil
}

func openTestEngine(t testing.TB, fs vfs.FS, memoryBudget int64, configure ...func(*Options)) *testEngine {
	t.Helper()
	e, err := tryOpenTestEngine(t, fs, memoryBudget, configure...)
	requireNoError(t, err)
	return e
}

func (e *testEngine) runLocked(action func()) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	action()
}

func (e *testEngine) getFlushed() (flushed map[protocol.CopyID]uint64) {
	e.runLocked(func() { flushed = maps.Clone(e.flushed) })
	return flushed
}

func (e *testEngine) getDamaged() (damaged []protocol.CopyID) {
	e.runLocked(func() { damaged = slices.Clone(e.damaged) })
	return damaged
}

func (e *testEngine) getFailure() (failure error) {
	e.runLocked(func() { failure = e.failure })
	return failure
}

func (e *testEngine) flushThrough(t testing.TB, copyID protocol.CopyID, seqNo uint64) {
	t.Helper()
	e.RequestFlush()
	waitUntil(t, "the flush is reported", func() bool { return e.getFlushed()[copyID] >= seqNo })
}

func (e *testEngine) getChecksum(t testing.TB, copyID protocol.CopyID, seqNo uint64) (hash, documentCount uint64) {
	t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), testTimeout)
	defer cancel()
	hash, documentCount, err := e.WaitForChecksum(ctx, copyID, seqNo)
	requireNoError(t, err)
	return hash, documentCount
}

var waitUntil = testutil.WaitUntil

var requireNoError = testutil.RequireNoError

func requireEqual[Value any](t testing.TB, description string, actual, expected Value) {
	t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		t.Fatalf("%s:\nactual   %.2000s\nexpected %.2000s", description, fmt.Sprintf("%+v", actual), fmt.Sprintf("%+v", expected))
	}
}

// model is the reference implementation of one copy.
type model struct {
	log       []protocol.Entry
	documents map[protocol.Key]protocol.Document
	// closeSeqNos are those of all OperationClosePartition entries.
	closeSeqNos []uint64
	// hasRetention adds the entries of partitions to appendRandomEntries.
	hasRetention bool
	// summary follows the log. Only its timeline is used, to choose and to compare marks.
	summary partition.Summary
	// nextTimeMark, unless nil, goes on the next write.
	nextTimeMark *protocol.TimeMark
}

func newModel(log []protocol.Entry) *model {
	m := &model{documents: map[protocol.Key]protocol.Document{}}
	for _, entry := range log {
		m.appendEntry(entry)
	}
	return m
}

func (m *model) getSeqNo() uint64 {
	return uint64(len(m.log))
}

// appendEntry assigns the next position to entry and applies it.
func (m *model) appendEntry(entry protocol.Entry) []protocol.Entry {
	entry.Position = protocol.Position{Term: 1 + m.getSeqNo()/100, SeqNo: m.getSeqNo() + 1}
	m.log = append(m.log, entry)
	m.summary.ApplyEntry(&entry)
	switch {
	case entry.Operation.HasKey():
		m.documents[entry.Key] = entry.ToDocument()
	case entry.Operation == protocol.OperationClosePartition:
		m.closeSeqNos = append(m.closeSeqNos, entry.SeqNo)
	case entry.Operation == protocol.OperationPurge:
		maps.DeleteFunc(m.documents, func(_ protocol.Key, document protocol.Document) bool {
			return !document.IsLive && document.SeqNo <= entry.Version
		})
	case entry.Operation == protocol.OperationExpirePartitions:
		maps.DeleteFunc(m.documents, func(_ protocol.Key, document protocol.Document) bool {
			return document.IsLive && document.SeqNo <= entry.TargetSeqNo
		})
	}
	return m.log[len(m.log)-1:]
}

// appendWrite stores source under key, or a tombstone if source is nil.
func (m *model) appendWrite(key protocol.Key, source []byte) []protocol.Entry {
	current := m.documents[key]
	entry := protocol.Entry{Key: key, Source: source, Version: current.Version + 1}
	entry.HasRouting = key.GetRouting() != key.GetID() || entry.Version%2 == 0
	entry.TimeMark, m.nextTimeMark = m.nextTimeMark, nil
	if current.IsLive && (!m.summary.Timeline.IsZero() || len(m.closeSeqNos) > 0 && current.SeqNo < slices.Max(m.closeSeqNos)) {
		entry.TargetSeqNo = current.SeqNo
	}
	switch {
	case source == nil && current.IsLive:
		entry.Operation = protocol.OperationDelete
	case source == nil:
		entry.Operation = protocol.OperationDeleteAbsent
	case current.IsLive:
		entry.Operation = protocol.OperationReplace
	default:
		entry.Operation = protocol.OperationCreate
	}
	return m.appendEntry(entry)
}

func (m *model) closePartition() []protocol.Entry {
	return m.appendEntry(protocol.Entry{Operation: protocol.OperationClosePartition})
}

func (m *model) expirePartitions(closeSeqNo uint64) []protocol.Entry {
	return m.appendEntry(protocol.Entry{Operation: protocol.OperationExpirePartitions, TargetSeqNo: closeSeqNo})
}

func generateName(random *rand.Rand, nameCount int) string {
	number := random.IntN(nameCount)
	return []string{"", "parcel-000000000-", "\xff", "\x00"}[number%4] + fmt.Sprint(number)
}

func generateKey(random *rand.Rand) protocol.Key {
	if random.IntN(4) == 0 {
		return protocol.NewKey("", generateName(random, 40))
	}
	return protocol.NewKey(generateName(random, 40), generateName(random, 30))
}

func generateSource(random *rand.Rand, size int) []byte {
	source := fmt.Appendf(nil, `{"value":"%x`, random.Uint64())
	for len(source) < size {
		source = fmt.Appendf(source, " depot %x", random.Uint32())
	}
	return append(source, `"}`...)
}

func (m *model) appendRandomEntries(random *rand.Rand, entryCount int) []protocol.Entry {
	for range entryCount {
		switch choice := random.IntN(200); {
		case choice == 0:
			m.appendEntry(protocol.Entry{Operation: protocol.OperationPurge, Version: random.Uint64N(m.getSeqNo() + 1)})
		case choice == 1:
			m.appendEntry(protocol.Entry{Operation: protocol.OperationNoop})
		case choice == 2:
			m.appendWrite(generateKey(random), generateSource(random, 20_000))
		case choice == 3 && m.hasRetention:
			m.closePartition()
		case choice == 4 && m.hasRetention && random.IntN(4) == 0:
			m.appendEntry(protocol.Entry{Operation: protocol.OperationForceMerge})
		case choice == 4 && len(m.closeSeqNos) > 0:
			m.expirePartitions(m.closeSeqNos[max(0, len(m.closeSeqNos)-1-random.IntN(12))])
		case choice < 50:
			m.appendWrite(generateKey(random), nil)
		default:
			m.appendWrite(generateKey(random), generateSource(random, random.IntN(400)))
		}
	}
	return m.log[len(m.log)-entryCount:]
}

func (m *model) getDocument(key protocol.Key, omitsSource bool) protocol.Document {
	document := m.documents[key]
	document.Key = key
	if omitsSource {
		document.Source = nil
	}
	return document
}

func (m *model) computeResult(read *protocol.Read) protocol.ReadResult {
	result := protocol.ReadResult{Outcome: protocol.OutcomeOK}
	keys := read.Keys
	if read.Kind != protocol.ReadKeys {
		for key, document := range m.documents {
			if !document.IsLive || read.Routing != "" && (!document.HasRouting || key.GetRouting() != read.Routing) ||
				len(read.IDs) > 0 && !slices.Contains(read.IDs, key.GetID()) {
				continue
			}
			order := strings.Compare(string(key), read.After)
			if read.Kind == protocol.ReadSearch {
				if !read.OmitsTotal {
					result.TotalCount++
				}
				order = strings.Compare(key.GetID(), read.After)
			}
			if read.After == "" || order != 0 && order < 0 == read.IsDescending {
				keys = append(keys, key)
			}
		}
		slices.Sort(keys)
		if read.Kind == protocol.ReadSearch {
			slices.SortFunc(keys, func(a, b protocol.Key) int {
				return cmp.Or(cmp.Compare(a.GetID(), b.GetID()), cmp.Compare(a.GetRouting(), b.GetRouting()))
			})
		}
		if read.IsDescending {
			slices.Reverse(keys)
		}
		keys = keys[:min(len(keys), int(read.Limit))]
	}
	for _, key := range keys {
		result.Documents = append(result.Documents, m.getDocument(key, read.OmitsSource))
	}
	return result
}

func generateRead(random *rand.Rand) *protocol.Read {
	read := &protocol.Read{Kind: protocol.ReadKind(random.IntN(3)), OmitsSource: random.IntN(4) == 0}
	read.Limit = []uint32{0, 1, 3, 10, 5000}[random.IntN(5)]
	switch hasAfter := random.IntN(2) == 0; read.Kind {
	case protocol.ReadKeys:
		for range 1 + random.IntN(8) {
			read.Keys = append(read.Keys, generateKey(random))
		}
	case protocol.ReadExport:
		if hasAfter {
			read.After = string(generateKey(random))
		}
	case protocol.ReadSearch:
		read.IsDescending = random.IntN(2) == 0
		if hasAfter {
			read.After = generateName(random, 30)
		}
		if random.IntN(4) != 0 {
			read.Routing = generateName(random, 45)
		}
		for range max(0, random.IntN(10)-6) {
			read.IDs = append(read.IDs, generateName(random, 30))
		}
	}
	return read
}

var exportAll = &protocol.Read{Kind: protocol.ReadExport, Limit: 1 << 30}

func (m *model) checkRead(t testing.TB, e *testEngine, copyID protocol.CopyID, read *protocol.Read) {
	t.Helper()
	if result, err := e.ReadInMemory(copyID, read); !errors.Is(err, ErrNotCached) {
		requireNoError(t, err)
		requireEqual(t, fmt.Sprintf("in-memory result of %+v", read), result, m.computeResult(read))
	}
	result, err := e.Read(copyID, read)
	requireNoError(t, err)
	requireEqual(t, fmt.Sprintf("copyID=%d, read=%+v", copyID, read), result, m.computeResult(read))
}

// checkChanges compares a random window of scanChanges.
func (m *model) checkChanges(t testing.TB, e *testEngine, copyID protocol.CopyID, random *rand.Rand) {
	t.Helper()
	afterSeqNo := m.getSeqNo() - random.Uint64N(min(m.getSeqNo(), 3000)+1)
	throughSeqNo, afterKey := afterSeqNo+random.Uint64N(3000), []protocol.Key{"", generateKey(random)}[random.IntN(2)]
	var actual, expected []protocol.Document
	for _, key := range slices.Sorted(maps.Keys(m.documents)) {
		if document := m.documents[key]; key > afterKey && document.SeqNo > afterSeqNo && document.SeqNo <= throughSeqNo {
			expected = append(expected, document)
		}
	}
	memory := e.newResultArena()
	summary, err := e.scanChanges(copyID, afterSeqNo, throughSeqNo, afterKey, false, func(document *protocol.Document) bool {
		actual = append(actual, memory.cloneDocument(document))
		return true
	})
	requireNoError(t, err)
	requireEqual(t, "applied seq_no", summary.Applied.SeqNo, m.getSeqNo())
	requireEqual(t, fmt.Sprintf("changes in (%d, %d] after %q", afterSeqNo, throughSeqNo, afterKey), actual, expected)
}

func (m *model) checkLookup(t testing.TB, e *testEngine, copyID protocol.CopyID, keys []protocol.Key) {
	t.Helper()
	writes, expected := []protocol.Write{{Action: protocol.ActionChecksum}}, []protocol.Document{{}}
	for i, key := range keys {
		action := protocol.Action(i % int(protocol.ActionChecksum))
		writes = append(writes, protocol.Write{Action: action, Key: key})
		expected = append(expected, m.getDocument(key, action != protocol.ActionUpdate))
	}
	if documents, err := e.LookupInMemory(copyID, writes); !errors.Is(err, ErrNotCached) {
		requireNoError(t, err)
		requireEqual(t, "LookupInMemory", documents, expected)
	}
	documents, err := e.Lookup(copyID, writes)
	requireNoError(t, err)
	requireEqual(t, "Lookup", documents, expected)
}

// checkContents compares all documents, tombstones and the document count.
func (m *model) checkContents(t testing.TB, e *testEngine, copyID protocol.CopyID) {
	t.Helper()
	m.checkRead(t, e, copyID, exportAll)
	m.checkRead(t, e, copyID, &protocol.Read{Kind: protocol.ReadSearch})
	var keys []protocol.Key
	for _, entry := range m.log {
		if entry.Operation.HasKey() {
			keys = append(keys, entry.Key)
		}
	}
	slices.Sort(keys)
	m.checkLookup(t, e, copyID, slices.Compact(keys))
}
