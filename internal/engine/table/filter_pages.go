package table

import (
	"bytes"
	"errors"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/rowblk"
)

// PageAccess says what a probe does with a filter that is not loaded.
type PageAccess uint8

const (
	// SkipPage takes the filter to match.
	SkipPage PageAccess = iota
	// ReadCachedPage ends the probe with ErrNotCached instead of waiting for the disk.
	ReadCachedPage
	ReadPage
)

// MissHandler is called for each probe of a filter that is not loaded.
type MissHandler func(FilterKind) PageAccess

// pageLayout locates a filter's first pageCount pages, which are adjacent and have equal sizes. So a probe costs one
// read, without the index.
type pageLayout struct {
	first     block.Handle
	pageCount int
}

func (l *pageLayout) getHandle(pageIndex int) block.Handle {
	return block.Handle{Offset: l.first.Offset + uint64(pageIndex)*(l.first.Length+block.TrailerLen), Length: l.first.Length}
}

// pageReader has the memory of one probe.
type pageReader struct {
	index   indexIterator
	entries rowblk.Iter
	// data has space for a page with its key and the block's trailer.
	data [pageSize + 256]byte
}

var pageReaders = sync.Pool{New: func() any { return new(pageReader) }}

func (f *Filter) probeStored(hash uint64, onMiss MissHandler) (mayContain bool, err error) {
	if f.GetSize() == 0 {
		return false, nil
	}
	var reader *sharedReader
	access := onMiss(f.kind)
	if access == SkipPage {
		return true, nil
	} else if access == ReadPage {
		reader, err = f.table.acquireReader(false)
	} else if reader = f.table.findReader(true); reader == nil {
		err = ErrNotCached
	}
	if err != nil {
		return false, err
	}
	defer reader.releaseReader()
	r := pageReaders.Get().(*pageReader)
	defer pageReaders.Put(r)
	lineIndex := selectLine(hash, f.table.FilterLineCounts[f.kind])
	page, err := r.readPage(f, reader, lineIndex/linesPerPage, access == ReadCachedPage)
	if errors.Is(err, ErrNotCached) {
		return false, ErrNotCached
	} else if err != nil {
		return false, fmt.Errorf("table %s: page %d of filter %d: %w", f.table.Path, lineIndex/linesPerPage, f.kind, err)
	}
	return probeLine(getLine(page, lineIndex%linesPerPage), hash), nil
}

func (r *pageReader) readPage(f *Filter, reader *sharedReader, pageIndex int, isMemoryOnly bool) ([]byte, error) {
	handle, err := r.locatePage(f, reader, pageIndex, isMemoryOnly)
	if err != nil {
		return nil, err
	} else if handle.Length > uint64(len(r.data)-block.TrailerLen) {
		return nil, errMalformedIndex
	} else if err := reader.readDataBlock(handle, r.data[:handle.Length+block.TrailerLen], isMemoryOnly); err != nil {
		return nil, err
	}
	page, err := getStoredChunk(&r.entries, r.data[:handle.Length])
	if err == nil && len(page) != min(pageSize, int(f.GetSize())-pageIndex*pageSize) {
		err = errMalformedChunk
	}
	return page, err
}

func (r *pageReader) locatePage(f *Filter, reader *sharedReader, pageIndex int, isMemoryOnly bool) (block.Handle, error) {
	layout := f.layout.Load()
	if layout != nil && pageIndex < layout.pageCount {
		return layout.getHandle(pageIndex), nil
	}
	r.index.openIndex(reader, nil, &Selection{IsMemoryOnly: isMemoryOnly})
	if fullCount := int(f.GetSize() / pageSize); layout == nil && fullCount > 1 {
		layout = &pageLayout{first: r.index.findEntry(encodePageKey(f.kind, 0))}
		if r.index.findEntry(encodePageKey(f.kind, fullCount-1)) == layout.getHandle(fullCount-1) {
			layout.pageCount = fullCount
		}
		if r.index.err == nil {
			f.layout.Store(layout)
		}
	}
	handle := r.index.findEntry(encodePageKey(f.kind, pageIndex))
	return handle, r.index.closeIndex()
}

// findEntry returns the handle of the block that has the key, or sets err.
func (i *indexIterator) findEntry(key []byte) block.Handle {
	isFound := i.err == nil && i.levels[0].SeekGE(key) && i.readHandle(&i.levels[0]) &&
		(i.leafLevel == 0 || i.loadLevel(1, i.handle) && i.levels[1].SeekGE(key) && i.readHandle(&i.levels[1])) &&
		bytes.Equal(i.getSeparator(), key)
	if !isFound && i.err == nil {
		i.err = errMalformedIndex
	}
	return i.handle
}
