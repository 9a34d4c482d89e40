package table

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"syncset/internal/core/protocol"
	"syncset/internal/testutil"
)

// countingFS counts the files that are open for reading, and their reads.
type countingFS struct {
	vfs.FS
	openCount, readCount atomic.Int64
	readDelay            time.Duration
}

type countedFile struct {
	vfs.File
	owner *countingFS
}

func (c *countingFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := c.FS.Open(path, options...)
	c.openCount.Add(1)
	return countedFile{file, c}, err
}

func (f countedFile) ReadAt(data []byte, offset int64) (int, error) {
	f.owner.readCount.Add(1)
	time.Sleep(f.owner.readDelay)
	return f.File.ReadAt(data, offset)
}

func (f countedFile) Close() error {
	f.owner.openCount.Add(-1)
	return f.File.Close()
}

func getValue(key protocol.Key) string {
	return strings.Repeat(string(key), 10)
}

// writeTables writes the sorted keys to tables of recordCount records.
func writeTables(t *testing.T, keys []protocol.Key, recordCount, maxOpenFiles int) (tables []*Table, fileSystem *countingFS) {
	blocks := pebble.NewCache(64 << 20)
	defer blocks.Unref()
	fileSystem = &countingFS{FS: vfs.NewMem()}
	cache := NewCache(fileSystem, blocks, maxOpenFiles, 1<<20, DefaultLimits)
	t.Cleanup(cache.Close)
	for tableKeys := range slices.Chunk(keys, recordCount) {
		path := fmt.Sprint(len(tables), ".sst")
		file, err := fileSystem.Create(path, vfs.WriteCategoryUnspecified)
		testutil.RequireNoError(t, err)
		writer := NewWriter(file, Compression(len(tables)%2), DefaultLimits)
		for _, key := range tableKeys {
			testutil.RequireNoError(t, writer.Add(key, []byte(getValue(key)), 1))
		}
		info, err := writer.Finish()
		testutil.RequireNoError(t, err)
		tables = append(tables, cache.NewTable(path, info))
	}
	return tables, fileSystem
}

// generateKeys gives each even routing value up to maxIDCount keys.
func generateKeys(routingCount, maxIDCount int) (keys []protocol.Key) {
	random := rand.New(rand.NewPCG(1, 0))
	for routing := 0; routing < routingCount; routing += 2 {
		for id := range 1 + random.IntN(maxIDCount) {
			keys = append(keys, protocol.NewKey(fmt.Sprint("parcel", routing, "x"), fmt.Sprint(id)))
		}
	}
	slices.Sort(keys)
	return keys
}

func readRouting(t *testing.T, tables []*Table, prefix protocol.Key) (keys []protocol.Key) {
	var c Cursor
	c.Open(tables, Selection{Prefix: prefix})
	for isValid := c.Seek(prefix); isValid; isValid = c.Next() {
		key, value, _ := c.GetRecord()
		if keys = append(keys, protocol.Key(strings.Clone(string(key)))); string(value) != getValue(key) {
			t.Fatalf("key %q has the value %q", key, value)
		}
	}
	testutil.RequireNoError(t, c.Close())
	return keys
}

func TestRoutingValuesSpanChunksAndTablesWithFewOpenFiles(t *testing.T) {
	const routingCount, maxOpenFiles = 120, 3
	keys := generateKeys(routingCount, 900)
	tables, fileSystem := writeTables(t, keys, 700, maxOpenFiles)
	for routing := range routingCount {
		prefix := protocol.NewRoutingPrefix(fmt.Sprint("parcel", routing, "x"))
		expected := slices.DeleteFunc(slices.Clone(keys), func(key protocol.Key) bool { return key.GetRoutingPrefix() != prefix })
		if actual := readRouting(t, tables, prefix); !slices.Equal(actual, expected) {
			t.Fatalf("prefix %q has %d keys, expected %d", prefix, len(actual), len(expected))
		}
		if openCount := fileSystem.openCount.Load(); openCount > maxOpenFiles {
			t.Fatalf("openCount=%d, expected at most %d", openCount, maxOpenFiles)
		}
	}
}

func TestReopenedTableReadsOnlyItsChunk(t *testing.T) {
	keys := generateKeys(20, 1)
	tables, fileSystem := writeTables(t, keys, len(keys), 1)
	fileSystem.readDelay = 10 * time.Millisecond // Pebble consults its tracer after a read of 5 ms.
	readRouting(t, tables, keys[0].GetRoutingPrefix())
	tables[0].CloseFile()
	fileSystem.readCount.Store(0)
	if actual := readRouting(t, tables, keys[1].GetRoutingPrefix()); !slices.Equal(actual, keys[1:2]) || fileSystem.readCount.Load() != 1 {
		t.Fatalf("keys=%q and readCount=%d, expected %q and 1", actual, fileSystem.readCount.Load(), keys[1:2])
	}

	tables[0].CloseFile()
	file, err := fileSystem.Create(tables[0].Path, vfs.WriteCategoryUnspecified)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, file.Close())
	var c Cursor
	c.Open(tables, Selection{})
	if isValid, err := c.Seek(keys[0]), c.Close(); isValid || !pebble.IsCorruptionError(err) {
		t.Fatalf("an emptied file gave isValid=%t and err=%v, expected a corruption error", isValid, err)
	}
}

func TestFiltersHaveNoFalseNegativesAndFewFalsePositives(t *testing.T) {
	keys := generateKeys(20_000, 5)
	tables, _ := writeTables(t, keys, len(keys), 1)
	mayMatch := func(probe Probe) bool {
		location := NewLocator([][]*Table{tables}).Locate(&probe, nil)[0]
		isMatch, err := probe.MayMatch(&location, func(FilterKind) PageAccess { return ReadPage })
		testutil.RequireNoError(t, err)
		return isMatch
	}
	for _, isLoaded := range []bool{false, true} {
		var routingCount, keyCount int
		for _, key := range keys {
			if !mayMatch(NewKeyProbe(key)) || !mayMatch(NewRoutingProbe(key.GetRoutingPrefix())) {
				t.Fatalf("isLoaded=%t: the filters exclude %q", isLoaded, key)
			}
			if mayMatch(NewKeyProbe(key + "y")) {
				keyCount++
			}
			if mayMatch(NewRoutingProbe(protocol.NewRoutingPrefix(strings.Replace(key.GetRouting(), "x", key.GetID(), 1)))) {
				routingCount++
			}
		}
		if routingCount > len(keys)/500 || keyCount > len(keys)/150 {
			t.Errorf("isLoaded=%t: %d absent routing values and %d absent keys of %d passed", isLoaded, routingCount, keyCount, len(keys))
		}
		for kind := range FilterKindCount {
			testutil.RequireNoError(t, tables[0].Filters[kind].Load())
		}
	}
}
