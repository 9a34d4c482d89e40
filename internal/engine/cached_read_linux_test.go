package engine

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"syncset/internal/core/protocol"
)

func TestReadInMemoryUsesOnlyThePageCache(t *testing.T) {
	directory, random, m := t.TempDir(), rand.New(rand.NewPCG(1, 0)), newModel(nil)
	e := openTestEngine(t, vfs.Default, 0, func(options *Options) { options.Directory = directory })
	e.CreateCopy(testShard, 1)
	for number := range 2000 {
		e.Apply(1, m.appendWrite(protocol.NewKey(strconv.Itoa(number/10), "scan"+strconv.Itoa(number)), generateSource(random, 1000)))
	}
	e.flushThrough(t, 1, m.getSeqNo())
	waitUntil(t, "the filters are loaded", func() bool { stats := e.GetTableStats(); return stats.LoadedFilterSize > stats.RoutingFilterSize })
	m.checkRead(t, e, 1, exportAll) // This opens the table.
	paths, err := filepath.Glob(filepath.Join(directory, "*.sst"))
	requireNoError(t, err)
	file, err := os.Open(paths[0])
	requireNoError(t, err)
	defer file.Close()
	readFirstByte := func() error {
		_, err := unix.Preadv2(int(file.Fd()), [][]byte{{0}}, 0, unix.RWF_NOWAIT)
		return err
	}
	var fileSystem unix.Statfs_t
	requireNoError(t, unix.Statfs(directory, &fileSystem))
	if errors.Is(readFirstByte(), unix.EOPNOTSUPP) && fileSystem.Type != unix.TMPFS_MAGIC {
		t.Skip("the file system of the temporary directory does not support RWF_NOWAIT")
	}

	// Any read can miss, if the kernel evicts its page first.
	countMisses := func(firstRouting int) (missCount int) {
		for routing := firstRouting; routing < 200; routing += 10 {
			read := &protocol.Read{Kind: protocol.ReadSearch, Routing: strconv.Itoa(routing), Limit: 100}
			if _, err := e.ReadInMemory(1, read); errors.Is(err, ErrNotCached) {
				missCount++
			}
			m.checkRead(t, e, 1, read)
		}
		return missCount
	}
	if missCount := countMisses(0); missCount == 20 {
		t.Errorf("missCount=%d, expected hits in the page cache", missCount)
	}
	requireNoError(t, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
	requireNoError(t, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_RANDOM))
	if isEvicted := errors.Is(readFirstByte(), unix.EAGAIN); countMisses(5) == 0 && isEvicted {
		t.Error("no read returned ErrNotCached after the table's eviction")
	}
}
