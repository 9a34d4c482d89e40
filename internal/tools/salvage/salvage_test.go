package salvage

import (
	"bytes"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"syncset/internal/core/protocol"
	"syncset/internal/datadir"
	"syncset/internal/engine"
	"syncset/internal/testutil"
	"syncset/internal/wal"
)

const (
	testShard     = 7
	documentCount = 2000
)

var requireNoError = testutil.RequireNoError

// buildHistory creates documentCount documents, and then replaces the first and deletes the second. It also returns
// the sorted lines of a complete export.
func buildHistory() (entries []protocol.Entry, lines []string) {
	random := rand.New(rand.NewPCG(1, 2))
	addEntry := func(operation protocol.Operation, number int, version uint64) {
		entry := protocol.Entry{
			Position: protocol.Position{Term: 1, SeqNo: uint64(len(entries) + 1)}, Operation: operation, Version: version,
			Key: protocol.NewKey("parcel", fmt.Sprint(number)), HasRouting: true,
		}
		if operation != protocol.OperationDelete {
			entry.Source = fmt.Appendf(nil, `{"scan":"%x%x%x"}`, random.Uint64(), random.Uint64(), random.Uint64())
		}
		if entries = append(entries, entry); number > 1 || operation == protocol.OperationReplace {
			lines = append(lines, fmt.Sprintf(`{"_id":"%d","_routing":"parcel","_version":%d,"_source":%s,"_max_primary_term":1,"_max_seq_no":%d}`,
				number, version, entry.Source, int(entry.SeqNo)-protocol.FirstWriteSeqNo))
		}
	}
	for number := range documentCount {
		addEntry(protocol.OperationCreate, number, 1)
	}
	addEntry(protocol.OperationReplace, 0, 2)
	addEntry(protocol.OperationDelete, 1, 2)
	lines = append(lines, fmt.Sprintf(`{"_id":"1","_routing":"parcel","_version":2,"_deleted":true,"_max_primary_term":1,"_max_seq_no":%d}`, len(entries)-protocol.FirstWriteSeqNo))
	slices.Sort(lines)
	return entries, lines
}

// createDataDirectory flushes the creations to the engine, and writes the later entries only to the log.
func createDataDirectory(t *testing.T, copyID protocol.CopyID, entries []protocol.Entry) string {
	directory := t.TempDir()
	log, _, err := wal.Open(wal.Options{Directory: filepath.Join(directory, "log")}, nil)
	requireNoError(t, err)
	log.Append(testShard, copyID, entries[documentCount:], 0)
	requireNoError(t, log.Close())
	e := openEngine(t, directory)
	e.CreateCopy(testShard, copyID)
	e.Apply(copyID, entries[:documentCount])
	// Another shard's documents must stay out of the export.
	e.CreateCopy(testShard+1, copyID*10)
	e.Apply(copyID*10, []protocol.Entry{{Position: entries[0].Position, Operation: protocol.OperationCreate, Key: protocol.NewKey("", "other"), Version: 1, Source: []byte("{}")}})
	requireNoError(t, e.Close())
	return directory
}

func openEngine(t *testing.T, directory string) *engine.Engine {
	e, _, err := engine.Open(engine.Options{Directory: filepath.Join(directory, "engine"), MemoryBudget: 32 << 20, Logger: slog.New(slog.DiscardHandler)})
	requireNoError(t, err)
	return e
}

// flipBits corrupts every file that matches pattern and is larger than minSize, at the given tenth of its size.
func flipBits(t *testing.T, directory, pattern string, minSize, tenth int) {
	paths, err := filepath.Glob(filepath.Join(directory, "engine", pattern))
	requireNoError(t, err)
	for _, path := range paths {
		data, err := os.ReadFile(path)
		if requireNoError(t, err); len(data) > minSize {
			data[len(data)*tenth/10] ^= 1
			requireNoError(t, os.WriteFile(path, data, 0o600))
		}
	}
}

func exportLines(t *testing.T, directories ...string) ([]string, Result) {
	var output bytes.Buffer
	result, err := Export(t.Context(), directories, testShard, &output)
	requireNoError(t, err)
	return slices.Sorted(slices.Values(strings.Fields(output.String()))), result
}

func TestCopiesWithDifferentBadBlocksGiveTheWholeShard(t *testing.T) {
	entries, expected := buildHistory()
	first, second := createDataDirectory(t, 1, entries), createDataDirectory(t, 2, entries)
	flipBits(t, first, "*.sst", 50_000, 2)
	flipBits(t, second, "*.sst", 50_000, 6)
	lines, result := exportLines(t, first)
	isWrong := func(line string) bool { _, isFound := slices.BinarySearch(expected, line); return !isFound }
	if missingCount := len(expected) - len(lines); missingCount == 0 || missingCount > documentCount/5 || slices.ContainsFunc(lines, isWrong) || result.Skipped == nil {
		t.Fatalf("missingCount=%d and Skipped=%v, expected one skipped block and no wrong line", missingCount, result.Skipped)
	}
	if lines, result := exportLines(t, first, second); !slices.Equal(lines, expected) || result.DocumentCount != len(expected) || result.CopyCount != 2 {
		t.Fatalf("%d lines and %+v, expected all %d documents of 2 copies", len(lines), result, len(expected))
	}
}

func TestCopyWithCorruptManifestIsExportedWhole(t *testing.T) {
	entries, expected := buildHistory()
	directory := createDataDirectory(t, 1, entries)
	flipBits(t, directory, "*.manifest", 0, 5)
	e := openEngine(t, directory)
	isDamaged := e.ListCopies()[1]
	requireNoError(t, e.Close())
	if lines, result := exportLines(t, directory); !isDamaged || !slices.Equal(lines, expected) || result.Skipped != nil {
		t.Fatalf("isDamaged=%t, %d lines and %+v, expected all %d documents", isDamaged, len(lines), result, len(expected))
	}
}

func TestMissingCopyIsAnError(t *testing.T) {
	entries, _ := buildHistory()
	for directory, expected := range map[string]string{t.TempDir(): "no intact catalog", createDataDirectory(t, 1, entries): "--shard-id 99"} {
		if _, err := Export(t.Context(), []string{directory}, 99, nil); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("err=%v, expected one that contains %q", err, expected)
		}
	}
}

func TestSuffixIsOmittedOnlyIfALaterTermOfItsHistoryReplacedIt(t *testing.T) {
	entries, withSuffix := buildHistory()
	noop := protocol.Entry{Position: protocol.Position{Term: 2, SeqNo: documentCount + 1}}
	deposed, current := createDataDirectory(t, 1, entries), createDataDirectory(t, 2, append(slices.Clone(entries[:documentCount]), noop))
	expected, _ := exportLines(t, current)
	if lines, _ := exportLines(t, deposed, current); len(lines) != documentCount || !slices.Equal(lines, expected) {
		t.Fatalf("%d lines, expected the %d documents of the current copy", len(lines), documentCount)
	}

	saveHistoryID(t, current, 2)
	if lines, _ := exportLines(t, deposed, current); !slices.Equal(lines, withSuffix) {
		t.Fatalf("%d lines, expected the %d documents from before the acceptance of data loss", len(lines), len(withSuffix))
	}
}

func saveHistoryID(t *testing.T, directory string, historyID uint64) {
	saveState(t, directory, &protocol.StateDelta{Shards: []*protocol.Shard{{Id: testShard, HistoryId: historyID}}})
}

func saveState(t *testing.T, directory string, state *protocol.StateDelta) {
	encoded, err := proto.Marshal(state)
	requireNoError(t, err)
	record, _, err := datadir.OpenRecord(directory, datadir.StateRecordName)
	requireNoError(t, err)
	requireNoError(t, record.Save(encoded))
}

func TestLineFromBeforeARecoveryReplacesOnlyTheFirstTermOfItsCopy(t *testing.T) {
	const recoveryTerm = 1 << 26
	directory := t.TempDir()
	e := openEngine(t, directory)
	for copyID, terms := range map[protocol.CopyID][]uint64{1: {1, 1, 1, 3}, 2: {1, 1, 1, 1, 1, 2, recoveryTerm}, 3: {2}} {
		e.CreateCopy(testShard, copyID)
		for i, term := range terms {
			e.Apply(copyID, []protocol.Entry{{Position: protocol.Position{Term: term, SeqNo: uint64(i + 1)}, Operation: protocol.OperationCreate,
				Key: protocol.NewKey("", fmt.Sprintf("copy%d-term%d", copyID, term)), Version: 1, Source: []byte("{}")}})
		}
	}
	requireNoError(t, e.Close())
	assertLimits := func(firstNewID uint64, expected map[string]string) {
		t.Helper()
		saveState(t, directory, &protocol.StateDelta{IdentifierGaps: []*protocol.IdentifierGap{{FirstNewId: firstNewID}}})
		lines, _ := exportLines(t, directory)
		for id, limit := range expected {
			if line := fmt.Sprintf(`{"_id":%q,"_version":1,"_source":{},"_max_primary_term":%s}`, id, limit); !slices.Contains(lines, line) {
				t.Errorf("firstNewID=%d: the lines are %q, expected %s", firstNewID, lines, line)
			}
		}
	}
	assertLimits(testShard-1, map[string]string{"copy1-term3": `3,"_max_seq_no":2`}) // The shard was created after the recovery.
	assertLimits(recoveryTerm, map[string]string{
		"copy1-term3": `1,"_max_seq_no":1`, "copy2-term2": `1,"_max_seq_no":3`, "copy3-term2": `1,"_max_seq_no":-1`,
		fmt.Sprint("copy2-term", recoveryTerm): fmt.Sprint(recoveryTerm, `,"_max_seq_no":5`),
	})
}

func TestHigherTimestampOfAnEarlierHistoryWins(t *testing.T) {
	const timestamp = 1_800_000_000_000
	createCopy := func(term uint64, versions ...uint64) string {
		directory := t.TempDir()
		e := openEngine(t, directory)
		e.CreateCopy(testShard, term)
		for i, version := range versions {
			e.Apply(term, []protocol.Entry{{Position: protocol.Position{Term: term, SeqNo: uint64(i + 1)}, Operation: protocol.OperationCreate,
				Key: protocol.NewKey("", fmt.Sprint(i)), Version: version, Source: []byte("{}")}})
		}
		requireNoError(t, e.Close())
		return directory
	}
	earlier, later := createCopy(1, timestamp+1, timestamp, 9), createCopy(2, timestamp, timestamp+2, 1)
	assertVersions := func(expected ...uint64) {
		t.Helper()
		lines, _ := exportLines(t, earlier, later)
		if !slices.EqualFunc(lines, expected, func(line string, version uint64) bool {
			return strings.Contains(line, fmt.Sprintf(`"_version":%d,`, version))
		}) {
			t.Errorf("the lines are %q, expected the versions %d", lines, expected)
		}
	}
	assertVersions(timestamp, timestamp+2, 1) // Within one history, a lower version was forced.
	saveHistoryID(t, later, 2)
	assertVersions(timestamp+1, timestamp+2, 1)

	e := openEngine(t, later)
	e.Apply(2, []protocol.Entry{{Position: protocol.Position{Term: 2, SeqNo: 4}, Operation: protocol.OperationDelete, Key: protocol.NewKey("", "0"), Version: timestamp}})
	requireNoError(t, e.Close())
	assertVersions(timestamp, timestamp+2, 1) // As in an import, no version replaces a later tombstone.
}

func TestHigherTimestampOfAKeptCopyWinsOverTheFollowedHistory(t *testing.T) {
	const timestamp, recoveryTerm, keptCopyID = 1_800_000_000_000, 1 << 26, 1
	directory := t.TempDir()
	e := openEngine(t, directory)
	for copyID, versions := range map[protocol.CopyID][]uint64{keptCopyID: {timestamp + 1, timestamp, 9}, recoveryTerm: {timestamp, timestamp + 2, 1}} {
		e.CreateCopy(testShard, copyID)
		for i, version := range versions {
			e.Apply(copyID, []protocol.Entry{{Position: protocol.Position{Term: min(copyID+1, 3), SeqNo: uint64(i + 1)}, Operation: protocol.OperationCreate,
				Key: protocol.NewKey("", fmt.Sprint(i)), Version: version, Source: []byte("{}")}})
		}
	}
	requireNoError(t, e.Close())
	// A copy that is not kept is only outdated, so the lower version was forced.
	for lastKeptCopyID, expected := range map[protocol.CopyID][]uint64{0: {timestamp, timestamp + 2, 1}, keptCopyID: {timestamp + 1, timestamp + 2, 1}} {
		saveState(t, directory, &protocol.StateDelta{
			Shards:         []*protocol.Shard{{Id: testShard, HistoryId: recoveryTerm, LastKeptCopyId: lastKeptCopyID}},
			IdentifierGaps: []*protocol.IdentifierGap{{FirstNewId: recoveryTerm}},
		})
		lines, _ := exportLines(t, directory)
		if !slices.EqualFunc(lines, expected, func(line string, version uint64) bool {
			return strings.Contains(line, fmt.Sprintf(`"_version":%d,`, version))
		}) {
			t.Errorf("lastKeptCopyID=%d: the lines are %q, expected the versions %d", lastKeptCopyID, lines, expected)
		}
	}
}
