package salvage

import (
	"bytes"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/tidwall/gjson"
	"google.golang.org/protobuf/proto"

	"syncset/internal/core/lineage"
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
			lines = append(lines, fmt.Sprintf(`{"_id":"%d","_routing":"parcel","_version":%d,"_source":%s}`, number, version, entry.Source))
		}
	}
	for number := range documentCount {
		addEntry(protocol.OperationCreate, number, 1)
	}
	addEntry(protocol.OperationReplace, 0, 2)
	addEntry(protocol.OperationDelete, 1, 2)
	lines = append(lines, `{"_id":"1","_routing":"parcel","_version":2,"_deleted":true}`)
	slices.Sort(lines)
	return entries, lines
}

// createDataDirectory flushes the creations to the engine, and writes the later entries only to the log.
func createDataDirectory(t *testing.T, copyID protocol.CopyID, entries []protocol.Entry) string {
	directory := t.TempDir()
	log, _, err := wal.Open(wal.Options{Directory: filepath.Join(directory, "log")}, nil)
	requireNoError(t, err)
	log.Append(testShard, copyID, entries[documentCount:], uint64(len(entries)))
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

var originPattern = regexp.MustCompile(`,"_origin":"[^"]+"`)

// exportLines returns the sorted lines without their origins.
func exportLines(t *testing.T, directories ...string) ([]string, Result) {
	var output bytes.Buffer
	result, err := Export(t.Context(), directories, testShard, false, &output)
	requireNoError(t, err)
	return slices.Sorted(slices.Values(strings.Fields(originPattern.ReplaceAllString(output.String(), "")))), result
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
		if _, err := Export(t.Context(), []string{directory}, 99, false, nil); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("err=%v, expected one that contains %q", err, expected)
		}
	}
}

// createCopy flushes the first flushedCount entries, and logs the others as uncommitted. saved is the node's record of the shard.
func createCopy(t *testing.T, entries []protocol.Entry, flushedCount int, saved *protocol.Shard) string {
	directory := t.TempDir()
	log, _, err := wal.Open(wal.Options{Directory: filepath.Join(directory, "log")}, nil)
	requireNoError(t, err)
	if flushedCount < len(entries) {
		log.Append(testShard, 1, entries[flushedCount:], uint64(flushedCount))
	}
	requireNoError(t, log.Close())
	e := openEngine(t, directory)
	e.CreateCopy(testShard, 1)
	e.Apply(1, entries[:flushedCount])
	requireNoError(t, e.Close())
	saved.Id = testShard
	encoded, err := proto.Marshal(&protocol.StateDelta{Shards: []*protocol.Shard{saved}})
	requireNoError(t, err)
	record, _, err := datadir.OpenRecord(directory, datadir.StateRecordName)
	requireNoError(t, err)
	requireNoError(t, record.Save(encoded))
	return directory
}

// parseEntries numbers words such as "term2", "+id", "-id", "purge" and "expire". The last two cover all earlier entries.
func parseEntries(text string) (entries []protocol.Entry) {
	var term uint64
	for index, word := range strings.Fields(text) {
		entry := protocol.Entry{Operation: protocol.OperationPurge, Version: uint64(index)}
		if _, err := fmt.Sscanf(word, "term%d", &term); err == nil {
			entry = protocol.NewNoop(protocol.TermID{byte(term)})
		} else if word == "expire" {
			entry = protocol.Entry{Operation: protocol.OperationExpirePartitions, TargetSeqNo: uint64(index)}
		} else if word[0] == '+' {
			entry.Operation, entry.Key, entry.Source = protocol.OperationCreate, protocol.NewKey("", word[1:]), []byte("{}")
		} else if word[0] == '-' {
			entry.Operation, entry.Key = protocol.OperationDelete, protocol.NewKey("", word[1:])
		}
		entry.Position = protocol.Position{Term: term, SeqNo: uint64(index + 1)}
		entries = append(entries, entry)
	}
	return entries
}

// assertRecords describes the lines in the words of parseEntries, with a question mark after an unconfirmed one.
func assertRecords(t *testing.T, expected string, directories ...string) {
	t.Helper()
	lines, _ := exportLines(t, directories...)
	for i, line := range lines {
		fields := gjson.GetMany(line, "_deleted", "_id", "_unconfirmed")
		lines[i] = map[bool]string{false: "+", true: "-"}[fields[0].Bool()] + fields[1].Str + map[bool]string{true: "?"}[fields[2].Bool()]
	}
	if actual := strings.Join(lines, " "); actual != expected {
		t.Errorf("the records are %q, expected %q", actual, expected)
	}
}

// The later term's no-op has left the log, and its first remaining record follows the deposed primary's entry.
func TestEntryThatALaterTermReplacedIsNeverOffered(t *testing.T) {
	deposed := createCopy(t, parseEntries("term1 +a -a"), 2, &protocol.Shard{PrimaryTerm: 1})
	later := parseEntries("term1 +a term2 +b")
	assertRecords(t, "+a +b", deposed, createCopy(t, later, 4, &protocol.Shard{PrimaryTerm: 2}))
	assertRecords(t, "+a -a?", deposed)
	// After an acceptance of data loss, or without the state that would show one, the entry may have been acknowledged.
	assertRecords(t, "+a -a? +b", deposed, createCopy(t, later, 4, &protocol.Shard{PrimaryTerm: 2, HistoryId: 2}))
	assertRecords(t, "+a -a? +b", deposed, createCopy(t, later, 4, &protocol.Shard{PrimaryTerm: 1}))
	assertRecords(t, "-a", deposed, createCopy(t, parseEntries("term1 +a -a term2"), 4, &protocol.Shard{PrimaryTerm: 2}))
}

func TestOutdatedCopyRevivesNothingThatAnIntactCopyHasPurged(t *testing.T) {
	// The latest copy's tables lack b, as if a merge had dropped it together with its purged tombstone.
	outdated := createCopy(t, parseEntries("term1 +a +b"), 3, &protocol.Shard{})
	latest := createCopy(t, parseEntries("term1 +a purge -c purge"), 5, &protocol.Shard{})
	assertRecords(t, "+a -c", outdated, latest)
	paths, err := filepath.Glob(filepath.Join(latest, "engine", "*.sst"))
	requireNoError(t, err)
	for _, path := range paths {
		requireNoError(t, os.Remove(path))
	}
	// Without its tables, the latest copy cannot show which of the two documents its purge has removed.
	assertRecords(t, "+a? +b?", outdated, latest)
}

func TestOnlyTheLastLineOfUndamagedCopiesProvesRemovals(t *testing.T) {
	entries := parseEntries("term1 +a +b -c purge")
	intact, damaged := createCopy(t, entries, 5, &protocol.Shard{}), createCopy(t, entries, 5, &protocol.Shard{})
	paths, err := filepath.Glob(filepath.Join(damaged, "engine", "*.sst"))
	requireNoError(t, err)
	requireNoError(t, os.Truncate(paths[0], 1))
	for expectedCount, directories := range [][]string{{intact, damaged}, {intact}} {
		lines, _ := exportLines(t, directories...)
		if count := strings.Count(strings.Join(lines, ""), "_removal_origin"); count != expectedCount || strings.Contains(lines[0], "_removal_origin") {
			t.Errorf("lines=%q, expected %d proofs, on the last line", lines, expectedCount)
		}
	}
}

func TestLineageEndsAtAGapThatCanHideATerm(t *testing.T) {
	entries := parseEntries("term1 +a +b +c term2 +d term3 +e")
	flushed := lineage.Lineage{}.AppendEntries(entries[:2])
	if history := extendLineage(flushed, slices.Concat(entries[3:4], entries[6:])); history.Last != entries[3].Position {
		t.Errorf("the lineage is %+v, expected it to end at %v", history, entries[3].Position)
	}
	if history := extendLineage(lineage.Lineage{}, entries[3:]); history.Last != entries[7].Position || len(history.Terms) != 2 {
		t.Errorf("without a manifest the lineage is %+v, expected the terms 2 and 3", history)
	}
}

func TestEachHistoryThatChangedAKeyHasOneLine(t *testing.T) {
	createHistory := func(text string) string {
		entries := parseEntries(text)
		return createCopy(t, entries, len(entries), &protocol.Shard{})
	}
	common, updated, deleted := createHistory("term1 +x"), createHistory("term1 +x term2 +x"), createHistory("term1 +x term3 -x")
	assertRecords(t, "+x", common, updated)
	assertRecords(t, "-x", common, deleted)
	assertRecords(t, "-x +x", common, updated, deleted)
	assertRecords(t, "-x +x", updated, deleted, createHistory("term1 +x term2 +x +x"))
}

func TestCopyWithoutManifestDefersToAnEqualRecordWithALineage(t *testing.T) {
	entries := parseEntries("term1 +a expire +b")
	withoutManifest, other := createCopy(t, entries[:2], 2, &protocol.Shard{}), createCopy(t, entries[:2], 2, &protocol.Shard{})
	requireNoError(t, os.Remove(filepath.Join(withoutManifest, "engine", "copy1.manifest")))
	log, _, err := wal.Open(wal.Options{Directory: filepath.Join(other, "log")}, nil)
	requireNoError(t, err)
	log.Append(testShard, 1, entries[2:], uint64(len(entries)))
	requireNoError(t, log.Close())
	assertRecords(t, "+b", other, withoutManifest)
	assertRecords(t, "+b", withoutManifest, other)
}

func TestOutdatedCopyWithoutManifestRevivesNoPurgedDeletion(t *testing.T) {
	outdated := createCopy(t, parseEntries("term1 +a +b"), 3, &protocol.Shard{})
	requireNoError(t, os.Remove(filepath.Join(outdated, "engine", "copy1.manifest")))
	// The latest copy's tables lack b, as if a merge had dropped it together with its purged tombstone.
	assertRecords(t, "+a +b? -c", outdated, createCopy(t, parseEntries("term1 +a purge -c purge"), 5, &protocol.Shard{}))
	assertRecords(t, "+a +b -c", outdated, createCopy(t, parseEntries("term1 +a term2 -c purge"), 5, &protocol.Shard{}))
}

func TestEmptyFileOfACopyWithPurgesIsReported(t *testing.T) {
	for text, expected := range map[string]bool{"term1 -a purge": true, "term1 -a": false} {
		entries := parseEntries(text)
		directory := createCopy(t, entries, len(entries), &protocol.Shard{})
		paths, err := filepath.Glob(filepath.Join(directory, "engine", "*.sst"))
		requireNoError(t, err)
		for _, path := range paths { // A merge drops a purged tombstone.
			requireNoError(t, os.Remove(path))
		}
		if _, result := exportLines(t, directory); result.HasUnlistedPurges != expected {
			t.Errorf("%q: result is %+v, expected HasUnlistedPurges=%t", text, result, expected)
		}
	}
}
