package storage

import (
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

var sequentialBufferPool = sync.Pool{New: func() any { return new([]byte) }}

// Open checks a table's version, and replaces the kernel's readahead for merges and scans. That reads up to twice
// the device's read_ahead_kb of every input at once, which can queue hundreds of megabytes ahead of the log's fsync.
func (g *guardedFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if !isTablePath(path) {
		return g.FS.Open(path, options...)
	}
	isSequential := slices.Contains(options, vfs.SequentialReadsOption)
	if isSequential {
		options = []vfs.OpenOption{vfs.RandomReadsOption}
	}
	file, err := g.FS.Open(path, options...)
	if err != nil {
		return nil, err
	}
	if err := checkTableVersion(file); err != nil {
		_ = file.Close() // The file was only read.
		return nil, fmt.Errorf("table %s: %w", path, err)
	}
	if !isSequential {
		return file, nil
	}
	buffer := sequentialBufferPool.Get().(*[]byte)
	*buffer = slices.Grow((*buffer)[:0], g.tuning.SequentialReadSize)[:g.tuning.SequentialReadSize]
	return &sequentialFile{File: file, buffer: buffer}, nil
}

// sequentialFile serves one goroutine's reads of consecutive blocks from a buffer.
type sequentialFile struct {
	vfs.File
	// buffer holds the file's bytes from startOffset to endOffset.
	buffer                 *[]byte
	startOffset, endOffset int64
}

func (f *sequentialFile) ReadAt(data []byte, offset int64) (int, error) {
	end := offset + int64(len(data))
	if len(data) <= len(*f.buffer)/2 && (offset < f.startOffset || end > f.endOffset) {
		size, _ := f.File.ReadAt(*f.buffer, offset) // An error within data's range recurs below.
		f.startOffset, f.endOffset = offset, offset+int64(size)
	}
	if offset < f.startOffset || end > f.endOffset {
		return f.File.ReadAt(data, offset)
	}
	return copy(data, (*f.buffer)[offset-f.startOffset:]), nil
}

func (f *sequentialFile) Close() error {
	if f.buffer != nil {
		sequentialBufferPool.Put(f.buffer)
		f.buffer = nil
	}
	return f.File.Close()
}
