package table

import (
	"slices"

	"github.com/cockroachdb/pebble/v2/sstable/rowblk"

	"syncset/internal/core/protocol"
)

// reversedChunk has the records of a chunk that a descending cursor has not visited. Prefix compression lets
// a chunk be decoded only from its start.
type reversedChunk struct {
	keys    []byte
	records []reversedRecord
	// large belongs to the chunk's last record, and is nil once that has been visited.
	large *LargeValue
}

type reversedRecord struct {
	keyOffset int
	value     []byte
}

// SeekBefore replaces Seek, once after Open. It moves to the last record whose key is below end, and reports whether there is one.
// Next then moves to lower keys.
func (c *Cursor) SeekBefore(end protocol.Key) bool {
	c.isDescending, c.reversed.records = true, c.reversed.records[:0]
	if len(c.tables) == 0 {
		return false
	}
	index := min(findTable(c.tables, end), len(c.tables)-1)
	c.earlierTables, c.tables = c.tables[:index], c.tables[index:index+1]
	start := min(end, protocol.ViewKey(c.tables[0].LastKey))
	isValid := c.openTable() && c.index.seekChunk([]byte(start)) && c.reverseChunk() && c.retreatRecord()
	for isValid && protocol.ViewKey(c.key) >= end {
		isValid = c.retreatRecord()
	}
	return isValid && c.hasPrefix(c.key)
}

// reverseChunk decodes the index's current chunk.
func (c *Cursor) reverseChunk() bool {
	r := &c.reversed
	r.keys = r.keys[:0]
	for isValid := c.readChunk(); isValid && len(c.remainder) > 0; {
		if isValid = c.decodeRecord(); isValid {
			r.records, r.keys = append(r.records, reversedRecord{keyOffset: len(r.keys), value: c.value}), append(r.keys, c.key...)
		}
	}
	if r.large = c.large; c.err == nil && len(r.records) == 0 {
		c.recordError(errMalformedChunk)
	}
	return c.err == nil
}

func (c *Cursor) retreatRecord() bool {
	r := &c.reversed
	if len(r.records) == 0 && (!c.retreatChunk() || !c.reverseChunk()) {
		return false
	}
	last := len(r.records) - 1
	keyOffset := r.records[last].keyOffset
	c.key, c.value, c.large = append(c.key[:0], r.keys[keyOffset:]...), r.records[last].value, r.large
	r.keys, r.records, r.large = r.keys[:keyOffset], slices.Delete(r.records, last, last+1), nil
	return true
}

// retreatChunk moves the index to the previous chunk, unless all of its keys are below the selection's prefix.
func (c *Cursor) retreatChunk() bool {
	if c.index.retreatChunk() {
		return protocol.ViewKey(c.index.getSeparator()) >= c.selection.Prefix
	}
	last := len(c.earlierTables) - 1
	if c.closeTable(); c.err != nil || last < 0 || protocol.ViewKey(c.earlierTables[last].LastKey) < c.selection.Prefix {
		return false
	}
	c.earlierTables, c.tables = c.earlierTables[:last], c.earlierTables[last:]
	return c.openTable() && c.index.seekChunk(c.tables[0].LastKey)
}

// retreatChunk moves to the previous chunk, whatever its seq_nos are.
func (i *indexIterator) retreatChunk() bool {
	leaves := &i.levels[i.leafLevel]
	if leaves.Prev() {
		return i.readHandle(leaves)
	}
	return i.leafLevel > 0 && i.levels[0].Prev() && i.readHandle(&i.levels[0]) && i.loadLevel(1, i.handle) && leaves.Last() && i.readHandle(leaves)
}

func (i *indexIterator) readHandle(entries *rowblk.IndexIter) bool {
	entry, err := entries.BlockHandleWithProperties()
	if i.handle = entry.Handle; err != nil {
		i.err = errMalformedIndex
	}
	return err == nil
}
