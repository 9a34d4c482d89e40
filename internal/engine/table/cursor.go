package table

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/rowblk"

	"syncset/internal/core/protocol"
)

// Selection limits what a Cursor reads.
type Selection struct {
	// Prefix, if not empty, ends the cursor at the first key without it.
	Prefix protocol.Key
	// AfterSeqNo skips the chunks that have no record with a higher seq_no.
	AfterSeqNo uint64
	// IsSequential suits a scan of whole tables. It reads from the files, ahead and past the block cache.
	IsSequential bool
	// IsBounded suits a goroutine that must not be occupied for long. The cursor can end with ErrNotBounded.
	IsBounded bool
	// IsMemoryOnly ends the cursor with ErrNotCached instead of waiting for the disk, or of reading a large chunk.
	IsMemoryOnly bool
}

// Cursor reads a sequence of tables with ascending keys. It keeps its buffers after Close, for the next Open.
type Cursor struct {
	selection Selection
	// tables starts with the current table.
	tables  []*Table
	reader  *sharedReader
	index   indexIterator
	entries rowblk.Iter
	// blocks holds the index blocks of a sequential scan, and dataBlock the stored form of chunk.
	blocks    block.BufferPool
	dataBlock []byte
	// separator is at least the last key of chunk, of which remainder follows the current record.
	separator, chunk, remainder []byte
	key, value                  []byte
	// large is set if the current chunk is large.records instead of chunk.
	large *LargeValue
	// decodedTable and decodedSeparator identify chunk beyond Close, since the next seek often needs it again.
	decodedTable     *Table
	decodedSeparator []byte
	err              error

	// After SeekBefore, tables has only the current table, which follows earlierTables.
	isDescending  bool
	earlierTables []*Table
	reversed      reversedChunk
}

// Open prepares the cursor for Seek.
func (c *Cursor) Open(tables []*Table, selection Selection) {
	c.tables, c.selection, c.separator, c.remainder, c.err = tables, selection, c.separator[:0], nil, nil
	c.isDescending = false
}

// GetRecord returns the current record, which is valid until the next Seek or Next. If large is not nil,
// value has only its first ValuePrefixSize bytes.
func (c *Cursor) GetRecord() (key protocol.Key, value []byte, large *LargeValue) {
	if c.large != nil && len(c.remainder) == 0 && c.large.Size > len(c.value) {
		large = c.large
	}
	return protocol.ViewKey(c.key), c.value, large
}

// Seek moves to the first record whose key is at least start, and reports whether there is one. start
// must not be below that of an earlier Seek since Open.
func (c *Cursor) Seek(start protocol.Key) bool {
	isValid := len(c.tables) > 0 && c.err == nil
	if isValid && (len(c.separator) == 0 || start > protocol.ViewKey(c.separator)) {
		if index := findTable(c.tables, start); index > 0 {
			c.closeTable()
			c.tables = c.tables[index:]
		}
		isValid = c.loadChunk([]byte(start), true) && c.decodeRecord()
	}
	for isValid && protocol.ViewKey(c.key) < start {
		isValid = c.advanceRecord()
	}
	return isValid && c.hasPrefix(c.key)
}

// Next moves to the next record, and reports whether there is one.
func (c *Cursor) Next() bool {
	if c.isDescending {
		return c.retreatRecord() && c.hasPrefix(c.key)
	}
	return c.advanceRecord() && c.hasPrefix(c.key)
}

func (c *Cursor) hasPrefix(key []byte) bool {
	return strings.HasPrefix(string(protocol.ViewKey(key)), string(c.selection.Prefix))
}

func (c *Cursor) advanceRecord() bool {
	// Keys with the prefix continue in the next chunk only if the separator has it too.
	return (len(c.remainder) > 0 || c.hasPrefix(c.separator) && c.loadChunk(nil, false)) && c.decodeRecord()
}

func (c *Cursor) decodeRecord() bool {
	if c.key, c.value, c.remainder, c.err = cutRecord(c.remainder, c.key); c.err == nil && !protocol.ViewKey(c.key).IsValid() {
		c.err = errMalformedChunk
	}
	return c.err == nil
}

// SeekSample replaces Seek. It moves to the chunk at tableFraction of the first table's stored records, and in that to
// the record at chunkFraction of the uncompressed bytes. It reports whether there is one.
func (c *Cursor) SeekSample(tableFraction, chunkFraction float64) bool {
	t := c.tables[0]
	offset := tableFraction * float64(t.Size-t.Filters[RoutingFilter].GetSize()-t.Filters[KeyFilter].GetSize())
	if !c.openTable() || !c.index.seekOffset(uint64(offset)) || !c.readChunk() {
		return false
	}
	chunkSize := len(c.remainder)
	skippedSize := int(chunkFraction * float64(chunkSize))
	if c.large != nil {
		skippedSize = int(chunkFraction * float64(chunkSize+c.large.Size))
	}
	for c.decodeRecord() && len(c.remainder) > 0 && chunkSize-len(c.remainder) <= skippedSize {
	}
	return c.err == nil
}

// loadChunk decompresses the next selected chunk or, if isSeek is set, the first whose separator is at least start.
func (c *Cursor) loadChunk(start []byte, isSeek bool) bool {
	for ; len(c.tables) > 0 && c.err == nil; c.tables, isSeek = c.tables[1:], true {
		if c.openTable() && (isSeek && c.index.seekChunk(start) || !isSeek && c.index.advanceChunk()) {
			return c.readChunk()
		}
		c.closeTable()
	}
	return false
}

// readChunk reads the index's current chunk.
func (c *Cursor) readChunk() bool {
	c.separator, c.large = append(c.separator[:0], c.index.getSeparator()...), nil
	t, isLarge := c.tables[0], false
	var err error
	if c.decodedTable != t || !bytes.Equal(c.decodedSeparator, c.separator) || c.selection.IsSequential {
		isLarge, err = c.decodeSmallChunk()
	}
	c.remainder = c.chunk
	if isLarge {
		if c.large, err = t.loadLargeValue(c.reader, c.index.handle, c.selection); err == nil {
			c.remainder = c.large.records
		}
	}
	c.recordError(err)
	return err == nil
}

// decodeSmallChunk sets chunk, unless the current one is large.
func (c *Cursor) decodeSmallChunk() (isLarge bool, err error) {
	maxSize := c.tables[0].cache.limits.LargeChunkSize
	if c.index.handle.Length > uint64(maxSize) {
		return true, nil
	}
	size := int(c.index.handle.Length) + block.TrailerLen
	c.dataBlock = slices.Grow(c.dataBlock[:0], size)[:size]
	if err := c.reader.readDataBlock(c.index.handle, c.dataBlock, c.selection.IsMemoryOnly); err != nil {
		return false, err
	}
	stored, err := getStoredChunk(&c.entries, c.dataBlock[:c.index.handle.Length])
	if err != nil || getDecodedSize(stored) > maxSize {
		return err == nil, err
	}
	c.decodedTable = nil
	if c.chunk, err = decompressChunk(c.chunk, stored); err == nil {
		c.decodedTable, c.decodedSeparator = c.tables[0], append(c.decodedSeparator[:0], c.separator...)
	}
	return false, err
}

// openTable reports whether the current table is open.
func (c *Cursor) openTable() bool {
	if c.reader != nil {
		return true
	}
	if !c.selection.IsMemoryOnly {
		c.reader, c.err = c.tables[0].acquireReader(c.selection.IsSequential)
	} else if c.reader = c.tables[0].findReader(true); c.reader == nil {
		c.err = ErrNotCached
	}
	if c.err != nil {
		return false
	}
	var pool *block.BufferPool
	if c.selection.IsSequential {
		pool = &c.blocks
	}
	c.index.openIndex(c.reader, pool, &c.selection)
	return true
}

func (c *Cursor) recordError(err error) {
	if errors.Is(err, ErrNotCached) {
		c.err = cmp.Or(c.err, ErrNotCached)
	} else if err != nil {
		c.err = cmp.Or(c.err, fmt.Errorf("table %s: %w", c.tables[0].Path, err))
	}
}

func (c *Cursor) closeTable() {
	if c.reader != nil {
		c.recordError(c.index.closeIndex())
		c.reader.releaseReader()
	}
	c.reader = nil
	c.blocks.Release()
}

// Close releases the cursor's file, and returns the error that ended it, if any. The current record stays valid.
func (c *Cursor) Close() error {
	c.closeTable()
	c.tables, c.earlierTables = nil, nil
	return c.err
}

// ReleaseRecord ends the validity of a closed cursor's record, and keeps only a buffer that small records need.
func (c *Cursor) ReleaseRecord() {
	c.value, c.remainder, c.large, c.reversed.large = nil, nil, nil, nil
	clear(c.reversed.records)
	if c.decodedTable != nil && cap(c.chunk) > 6*c.decodedTable.cache.limits.ChunkSize {
		c.chunk, c.decodedTable = nil, nil
	}
	if cap(c.dataBlock) > 2*cap(c.chunk) {
		c.dataBlock = nil
	}
}
