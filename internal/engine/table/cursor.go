package table

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"strings"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"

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
}

// Cursor reads a sequence of tables with ascending keys. It keeps its buffers after Close, for the next Open.
type Cursor struct {
	selection Selection
	// tables starts with the current table.
	tables   []*Table
	reader   *sharedReader
	iterator sstable.Iterator
	// blocks holds the iterator's blocks in a sequential scan.
	blocks block.BufferPool
	// separator is at least the last key of chunk, of which remainder follows the current record.
	separator, chunk, remainder []byte
	key, value                  []byte
	// decodedTable and decodedSeparator identify chunk beyond Close, since the next seek often needs it again.
	decodedTable     *Table
	decodedSeparator []byte
	err              error
}

// Open prepares the cursor for Seek.
func (c *Cursor) Open(tables []*Table, selection Selection) {
	c.tables, c.selection, c.separator, c.remainder, c.err = tables, selection, c.separator[:0], nil, nil
}

// GetRecord returns the current record, which is valid until the next Seek or Next.
func (c *Cursor) GetRecord() (protocol.Key, []byte) {
	return protocol.ViewKey(c.key), c.value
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

// loadChunk decompresses the next selected chunk or, if isSeek is set, the first whose separator is at least start.
func (c *Cursor) loadChunk(start []byte, isSeek bool) bool {
	for ; len(c.tables) > 0 && c.err == nil; c.tables, isSeek = c.tables[1:], true {
		if c.reader == nil {
			c.err = c.openTable()
		}
		if c.iterator != nil && (isSeek || string(c.separator) != string(c.tables[0].LastKey)) && c.readEntry(start, isSeek) {
			return c.err == nil
		}
		c.closeTable()
	}
	return false
}

func (c *Cursor) readEntry(start []byte, isSeek bool) (isFound bool) {
	if isSeek {
		if entry := c.iterator.SeekGE(start, 0); entry != nil {
			return c.decodeEntry(entry.K.UserKey, entry.InPlaceValue())
		}
	} else if entry := c.iterator.Next(); entry != nil {
		return c.decodeEntry(entry.K.UserKey, entry.InPlaceValue())
	}
	return false
}

func (c *Cursor) decodeEntry(separator, stored []byte) (isChunk bool) {
	if len(separator) == 0 || separator[0] == filterTag {
		return false
	}
	c.separator = append(c.separator[:0], separator...)
	if c.decodedTable != c.tables[0] || !bytes.Equal(c.decodedSeparator, separator) || len(c.chunk) == 0 || c.selection.IsSequential {
		c.decodedTable, c.decodedSeparator = c.tables[0], append(c.decodedSeparator[:0], separator...)
		if c.chunk, c.err = decompressChunk(c.chunk, stored); c.err != nil {
			c.chunk = nil
		}
	}
	c.remainder = c.chunk
	return true
}

// openTable leaves iterator nil if the selection excludes the whole table.
func (c *Cursor) openTable() (err error) {
	if c.reader, err = c.tables[0].acquireReader(c.selection.IsSequential); err != nil {
		return err
	}
	options := sstable.IterOptions{Env: sstable.NoReadEnv, BlobContext: sstable.AssertNoBlobHandles}
	if c.selection.IsSequential {
		options.Env.Block.BufferPool = &c.blocks
	}
	if after := c.selection.AfterSeqNo; after > 0 {
		filter := sstable.NewBlockIntervalFilter(seqNoProperty, after+1, math.MaxUint64, nil)
		options.Filterer, err = sstable.IntersectsTable([]sstable.BlockPropertyFilter{filter}, nil, c.reader.UserProperties, nil)
		if options.Filterer == nil {
			return err
		}
	}
	c.iterator, err = c.reader.NewPointIter(context.Background(), options)
	return err
}

func (c *Cursor) closeTable() {
	if c.iterator != nil {
		if err := c.iterator.Close(); err != nil {
			c.err = errors.Join(c.err, fmt.Errorf("table %s: %w", c.tables[0].Path, err))
		}
	}
	if c.reader != nil {
		c.reader.releaseReader()
	}
	c.iterator, c.reader = nil, nil
	c.blocks.Release()
}

// Close releases the cursor's file, and returns the error that ended it, if any. The current record stays valid.
func (c *Cursor) Close() error {
	c.closeTable()
	if c.tables, c.remainder = nil, nil; cap(c.chunk) > maxRetainedBufferSize {
		c.chunk = nil
	}
	return c.err
}

// ReleaseRecord ends the validity of a closed cursor's record, whose value keeps a large chunk in memory.
func (c *Cursor) ReleaseRecord() {
	c.value = nil
}
