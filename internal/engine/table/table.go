// Package table writes and reads immutable files of sorted records, with stored Bloom filters.
//
// A table is a Pebble sstable with one entry per block, which gives it an index, checksums and a
// block cache. An entry is either a compressed chunk of records, under a key that separates it from
// the next chunk, or a page of a filter. Chunks are compressed here because Pebble, without cgo,
// creates a Zstandard decoder for every block. See journal/partitions.md.
package table

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/hashicorp/golang-lru/v2/simplelru"
	"github.com/zeebo/xxh3"

	"syncset/internal/core/protocol"
)

// copyBufferSize is large enough for one read at a time to approach a disk's bandwidth, and takes about 0.1 ms to copy and hash.
const copyBufferSize = 256 << 10

var copyBufferPool = sync.Pool{New: func() any { return new([copyBufferSize]byte) }}

// ErrHashMismatch reports a file whose bytes differ from its Info.
var ErrHashMismatch = errors.New("table file does not match its size and hash")

var comparer = newComparer()

// newComparer keeps Pebble from shortening index keys, which would send some seeks to the previous chunk.
func newComparer() *pebble.Comparer {
	c := *pebble.DefaultComparer
	c.Name = "syncset.chunks.1"
	c.Separator = func(buffer, key, _ []byte) []byte { return append(buffer, key...) }
	c.Successor = func(buffer, key []byte) []byte { return append(buffer, key...) }
	return &c
}

// Info describes a table. The same records, added with the same Compression, give the same file.
type Info struct {
	// Number is the owner's name for the file.
	Number uint64
	// Hash is the XXH3-128 of the file, in hexadecimal.
	Hash string
	// HeadHash is the XXH3-64 of the first headSize bytes. It is zero if a release before 0.6.0 has written the table or its manifest.
	HeadHash          uint64 `json:",omitempty,string"`
	Size              int64
	FirstKey, LastKey []byte
	FilterLineCounts  [FilterKindCount]uint32
}

// Table is safe for concurrent use. Its file is opened on demand.
type Table struct {
	Info
	Path    string
	Filters [FilterKindCount]Filter

	cache *Cache
	// cacheID names the table in the block cache.
	cacheID uint64
	// layout is nil until the file has been opened. It outlives the reader, since a search can need more tables than can stay open.
	layout atomic.Pointer[fileLayout]
}

// Cache bounds the open files and cached blocks of its tables.
type Cache struct {
	fileSystem    vfs.FS
	limits        Limits
	large         *largeChunks
	readerOptions block.ReaderOptions
	lastCacheID   atomic.Uint64

	mutex   sync.Mutex
	readers *simplelru.LRU[*Table, *sharedReader]
}

// sharedReader is closed by its last user. The Cache is one of them.
type sharedReader struct {
	blocks    block.Reader
	layout    *fileLayout
	pageCache pageCacheReader
	userCount atomic.Int32
}

func (r *sharedReader) releaseReader() {
	if r.userCount.Add(-1) == 0 {
		_ = r.blocks.Close() // The file was only read.
	}
}

// NewCache returns a cache that keeps at most maxOpenFiles open, besides those that are being read. Its
// large chunks take largeChunksSize bytes, or one chunk at a time.
func NewCache(fileSystem vfs.FS, blocks *pebble.Cache, maxOpenFiles int, largeChunksSize int64, limits Limits) *Cache {
	c := &Cache{fileSystem: fileSystem, limits: limits, large: newLargeChunks(largeChunksSize)}
	c.readerOptions.LoggerAndTracer = disabledTracer{}
	c.readerOptions.CacheOpts.CacheHandle = blocks.NewHandle()
	// NewLRU fails only for a count that is not positive.
	c.readers, _ = simplelru.NewLRU(maxOpenFiles, func(_ *Table, reader *sharedReader) { reader.releaseReader() })
	return c
}

// Close closes all files. No table may be in use.
func (c *Cache) Close() {
	c.readers.Purge()
	c.readerOptions.CacheOpts.CacheHandle.Close()
}

// NewTable returns the table in the file at path, without accessing the disk.
func (c *Cache) NewTable(path string, info Info) *Table {
	t := &Table{Info: info, Path: path, cache: c, cacheID: c.lastCacheID.Add(1)}
	for kind := range FilterKindCount {
		t.Filters[kind].table, t.Filters[kind].kind = t, kind
	}
	return t
}

// CloseFile must precede the deletion of the table's file, whose space is not freed while it is open.
func (t *Table) CloseFile() {
	t.cache.mutex.Lock()
	defer t.cache.mutex.Unlock()
	t.cache.readers.Remove(t)
}

// acquireReader returns the table's cached reader or, if isSequential is set, a new one that reads
// ahead, bypasses the block cache and validates the footer again.
func (t *Table) acquireReader(isSequential bool) (*sharedReader, error) {
	c := t.cache
	if isSequential {
		return t.openReader(vfs.SequentialReadsOption, block.ReaderOptions{LoggerAndTracer: disabledTracer{}}, nil)
	}
	if reader := t.findReader(false); reader != nil {
		return reader, nil
	}
	options := c.readerOptions
	setNumber(&options.CacheOpts.FileNum, t.cacheID)
	reader, err := t.openReader(vfs.RandomReadsOption, options, t.layout.Load())
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err == nil && !c.readers.Contains(t) {
		reader.userCount.Add(1)
		c.readers.Add(t, reader)
	}
	return reader, err
}

// findReader is acquireReader for an open file. It returns nil for any other, and for one that lacks a needed descriptor.
func (t *Table) findReader(needsDescriptor bool) *sharedReader {
	t.cache.mutex.Lock()
	defer t.cache.mutex.Unlock()
	reader, isCached := t.cache.readers.Get(t)
	if !isCached || needsDescriptor && reader.pageCache.descriptor == vfs.InvalidFd {
		return nil
	}
	reader.userCount.Add(1)
	return reader
}

// setNumber assigns to a field whose type Pebble does not export.
func setNumber[Number ~uint64](field *Number, value uint64) {
	*field = Number(value)
}

func openFile(fileSystem vfs.FS, path string, access vfs.OpenOption) (_ objstorage.Readable, descriptor uintptr, _ error) {
	file, err := fileSystem.Open(path, access)
	if err != nil {
		return nil, 0, err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return nil, 0, errors.Join(err, file.Close())
	}
	return readable, file.Fd(), nil
}

// openSSTable returns Pebble's reader, which bypasses the block cache, for a scan of the file.
func openSSTable(fileSystem vfs.FS, path string, keyOrder *pebble.Comparer) (*sstable.Reader, error) {
	file, _, err := openFile(fileSystem, path, vfs.SequentialReadsOption)
	if err != nil {
		return nil, err
	}
	reader, err := sstable.NewReader(context.Background(), file, sstable.ReaderOptions{Comparer: keyOrder})
	if err != nil {
		return nil, errors.Join(fmt.Errorf("table %s: %w", path, err), file.Close())
	}
	return reader, nil
}

// openReader validates the file's identity, footer and properties, unless known is the layout of a file of its size.
func (t *Table) openReader(access vfs.OpenOption, options block.ReaderOptions, known *fileLayout) (*sharedReader, error) {
	file, descriptor, err := openFile(t.cache.fileSystem, t.Path, access)
	if err != nil {
		return nil, err
	}
	reader := &sharedReader{layout: known, pageCache: pageCacheReader{descriptor: descriptor}}
	if known == nil || known.size != file.Size() {
		if reader.layout, err = readFileLayout(file); err == nil {
			err = checkIdentity(file, &t.Info)
		}
		if err != nil {
			return nil, errors.Join(fmt.Errorf("table %s: %w", t.Path, err), file.Close())
		}
		t.layout.Store(reader.layout)
	}
	reader.blocks.Init(file, options, reader.layout.checksumType)
	reader.userCount.Store(1)
	return reader, nil
}

// CopyTo writes the table's file to output. It ends with ErrHashMismatch if that is corrupted.
func (t *Table) CopyTo(output io.Writer) error {
	return t.CopyFrom(0, output)
}

// CopyFrom is CopyTo for the bytes from offset on. Unless offset is zero, only their receiver can check the hash.
func (t *Table) CopyFrom(offset int64, output io.Writer) error {
	file, err := t.cache.fileSystem.Open(t.Path, vfs.RandomReadsOption)
	if err != nil {
		return err
	}
	defer file.Close()
	if input := io.NewSectionReader(file, offset, t.Size-offset); offset == 0 {
		err = CopyFile(output, input, &t.Info)
	} else {
		_, err = io.CopyN(output, input, input.Size())
	}
	if err != nil {
		return fmt.Errorf("table %s: %w", t.Path, err)
	}
	return nil
}

// checkedReader reads exactly the bytes of one table file.
type checkedReader struct {
	input  io.LimitedReader
	hasher *xxh3.Hasher
	info   *Info
}

func (r *checkedReader) Read(buffer []byte) (int, error) {
	size, err := r.input.Read(buffer)
	_, _ = r.hasher.Write(buffer[:size]) // A hasher never fails.
	isEnd := err == io.EOF               //nolint:errorlint // An error that wraps io.EOF is that of a closed connection, and says nothing about the file.
	if (isEnd || r.input.N == 0) && formatHash(r.hasher) != r.info.Hash {
		return 0, fmt.Errorf("%w: expected Size=%d and Hash=%s", ErrHashMismatch, r.info.Size, r.info.Hash)
	}
	return size, err
}

func formatHash(hasher *xxh3.Hasher) string {
	return fmt.Sprintf("%x", hasher.Sum128().Bytes())
}

// CopyFile copies the next info.Size bytes of input. If they do not have info.Hash, it returns
// ErrHashMismatch instead of writing the last of them.
func CopyFile(output io.Writer, input io.Reader, info *Info) error {
	checked := &checkedReader{input: io.LimitedReader{R: input, N: info.Size}, hasher: xxh3.New(), info: info}
	buffer := copyBufferPool.Get().(*[copyBufferSize]byte)
	defer copyBufferPool.Put(buffer)
	_, err := io.CopyBuffer(struct{ io.Writer }{output}, checked, buffer[:])
	return err
}

// findTable returns the index of the first of the ascending tables whose last key is at least key.
func findTable(tables []*Table, key protocol.Key) int {
	low, high := 0, len(tables)
	for low < high {
		if middle := (low + high) / 2; protocol.ViewKey(tables[middle].LastKey) < key {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low
}
