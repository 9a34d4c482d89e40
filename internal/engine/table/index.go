package table

import (
	"context"
	"encoding/binary"
	"errors"
	"sort"

	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/rowblk"
)

// footerSize is that of sstable.TableFormatPebblev4. The footer starts with a checksum type and the handles
// of the metaindex and the index.
const footerSize = 53

var errMalformedIndex = errors.New("malformed index entry")

// fileLayout has what a reader needs of a file's footer and properties.
type fileLayout struct {
	size         int64
	indexHandle  block.Handle
	checksumType block.ChecksumType
	hasTwoLevels bool
}

// readFileLayout relies on sstable.NewReader to validate the footer. That reader owns nothing but file, and so is not closed.
func readFileLayout(file objstorage.Readable) (*fileLayout, error) {
	reader, err := sstable.NewReader(context.Background(), file, sstable.ReaderOptions{Comparer: comparer})
	if err != nil {
		return nil, err
	}
	footer := make([]byte, footerSize)
	if err := file.ReadAt(context.Background(), footer, file.Size()-footerSize); err != nil {
		return nil, err
	}
	layout := &fileLayout{size: file.Size(), checksumType: reader.BlockReader().ChecksumType(), hasTwoLevels: reader.Attributes.Has(sstable.AttributeTwoLevelIndex)}
	_, size := block.DecodeHandle(footer[1:])
	layout.indexHandle, _ = block.DecodeHandle(footer[1+size:])
	return layout, nil
}

// getStoredChunk returns the value of a data block's only entry.
func getStoredChunk(iterator *rowblk.Iter, data []byte) ([]byte, error) {
	defer iterator.Close()
	if err := iterator.Init(comparer.Compare, comparer.ComparePointSuffixes, comparer.Split, data, block.NoTransforms); err != nil {
		return nil, err
	}
	iterator.SetHasValuePrefix(true)
	if entry := iterator.First(); entry != nil {
		return entry.InPlaceValue(), nil
	}
	return nil, errMalformedChunk
}

// indexIterator lists the chunks of a table without reading them. Pebble's iterators allocate a block
// before their caller can know its size.
type indexIterator struct {
	reader *sharedReader
	pool   *block.BufferPool
	// afterSeqNo skips the chunks that have no record with a higher seq_no.
	afterSeqNo   uint64
	isMemoryOnly bool
	// levels[0] reads the root block. The entries of levels[leafLevel] are chunks.
	levels    [2]rowblk.IndexIter
	leafLevel int
	// handle is that of the current chunk.
	handle block.Handle
	err    error
}

func (i *indexIterator) openIndex(reader *sharedReader, pool *block.BufferPool, selection *Selection) {
	i.reader, i.pool, i.afterSeqNo, i.isMemoryOnly, i.leafLevel, i.err = reader, pool, selection.AfterSeqNo, selection.IsMemoryOnly, 0, nil
	if reader.layout.hasTwoLevels {
		i.leafLevel = 1
	}
	i.loadLevel(0, reader.layout.indexHandle)
}

func (i *indexIterator) closeIndex() error {
	return errors.Join(i.err, i.levels[0].Close(), i.levels[1].Close())
}

func (i *indexIterator) loadLevel(level int, handle block.Handle) bool {
	var data block.BufferHandle
	if data, i.err = i.reader.readIndexBlock(handle, i.pool, i.isMemoryOnly); i.err == nil {
		i.err = i.levels[level].InitHandle(comparer, data, block.NoTransforms)
	}
	return i.err == nil
}

// getSeparator returns a key that is at least the current chunk's last, and below the next chunk's first.
func (i *indexIterator) getSeparator() []byte {
	return i.levels[i.leafLevel].Separator()
}

// seekChunk moves to the first selected chunk whose separator is at least start.
func (i *indexIterator) seekChunk(start []byte) bool {
	return i.err == nil && i.findChunk(0, i.levels[0].SeekGE(start), start)
}

// advanceChunk moves to the next selected chunk.
func (i *indexIterator) advanceChunk() bool {
	return i.findChunk(i.leafLevel, i.levels[i.leafLevel].Next(), nil) ||
		i.leafLevel > 0 && i.err == nil && i.findChunk(0, i.levels[0].Next(), nil)
}

// findChunk continues from the current entry of a level, if isValid is set.
func (i *indexIterator) findChunk(level int, isValid bool, start []byte) bool {
	for entries := &i.levels[level]; isValid && i.err == nil; isValid = entries.Next() {
		entry, err := entries.BlockHandleWithProperties()
		separator := entries.Separator()
		switch {
		case err != nil || len(separator) == 0:
			i.err = errMalformedIndex
		case level == i.leafLevel && separator[0] == filterTag:
			return false
		case i.afterSeqNo > 0 && getSeqNoLimit(entry.Props) <= i.afterSeqNo+1:
		case level == i.leafLevel:
			i.handle = entry.Handle
			return true
		case i.loadLevel(1, entry.Handle) && i.findChunk(1, i.levels[1].SeekGE(start), start):
			return true
		}
	}
	return false
}

// getSeqNoLimit returns the end of the seqNoProperty interval, which is an index entry's only property. Its
// encoding is the uvarints id, size, start and length, or nothing for an empty interval.
func getSeqNoLimit(properties []byte) (field uint64) {
	for range 4 {
		var size int
		field, size = binary.Uvarint(properties)
		properties = properties[max(size, 0):]
	}
	return field
}

// seekOffset moves to the chunk that has the file's byte at offset, or else to the next one.
func (i *indexIterator) seekOffset(offset uint64) bool {
	isBefore := func() bool { return i.handle.Offset+i.handle.Length <= offset }
	var separators [][]byte
	for isValid := i.leafLevel > 0 && i.err == nil && i.levels[0].First(); isValid; isValid = i.levels[0].Next() {
		separators = append(separators, append([]byte(nil), i.levels[0].Separator()...))
	}
	var start []byte
	if index := sort.Search(len(separators), func(index int) bool { return !i.seekChunk(separators[index]) || !isBefore() }); index > 0 {
		start = separators[index-1]
	}
	isValid := i.seekChunk(start)
	for isValid && isBefore() {
		isValid = i.advanceChunk()
	}
	return isValid
}
