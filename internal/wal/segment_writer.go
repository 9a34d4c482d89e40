package wal

import (
	"errors"
	"golang.org/x/sys/unix"
	"syncset/internal/exp"
	"time"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// blockSize is the alignment of the buffers, offsets and sizes of direct writes.
	blockSize = 4096
	// reservedSize is kept free in a segment for the last batch's header and padding, and the end record's block.
	reservedSize = batchHeaderSize + endRecordSize + blockSize
	// maxWriteSize bounds one write system call.
	maxWriteSize = 512 << 10
)

// segmentWriter appends to a segment file in whole blocks. Each batch starts a new block, so a torn
// write cannot destroy an earlier one. The file's blocks are filled in advance, so that an fdatasync
// has no metadata to commit (journal/log-design.md).
type segmentWriter struct {
	segment *segment
	file    vfs.File
	// capacity is the file's size, and size the length of its records.
	capacity, size int
	// buffer is aligned for direct writes. It, batchHeader and padding are reused by every batch.
	buffer, batchHeader, padding []byte
}

func (d directory) openSegmentWriter(generation uint64) (*segmentWriter, error) {
	file, err := d.fileSystem.OpenReadWrite(d.getPath(generation, segmentSuffix), writeCategory)
	if err != nil {
		return nil, err
	}
	enableDirectWrites(file)
	return &segmentWriter{segment: newSegment(generation, 0), file: file}, nil
}

// createSegment creates and fills a segment file. It leaves no file behind after an error. pause is that of growFile.
func (d directory) createSegment(generation uint64, capacity int, pause func()) (*segmentWriter, error) {
	writer, err := d.openSegmentWriter(generation)
	if err != nil {
		return nil, err
	}
	if err = writer.growFile(capacity, pause); err == nil {
		err = d.syncDirectory()
	}
	if err != nil {
		return nil, errors.Join(err, writer.file.Close(), d.removeFile(generation, segmentSuffix))
	}
	return writer, nil
}

// recycleSegment renames a segment file. The writer has no capacity until growFile has overwritten the old records.
func (d directory) recycleSegment(old *segment, generation uint64) (*segmentWriter, error) {
	if err := d.fileSystem.Rename(d.getPath(old.generation, segmentSuffix), d.getPath(generation, segmentSuffix)); err != nil {
		return nil, err
	}
	if err := errors.Join(d.removeFile(old.generation, indexSuffix), d.syncDirectory()); err != nil {
		return nil, err
	}
	return d.openSegmentWriter(generation)
}

// growFile fills and syncs the added capacity. It calls pause, unless it is nil, between two writes.
func (w *segmentWriter) growFile(capacity int, pause func()) error {
	capacity = roundUpToBlock(capacity)
	if err := w.writeFiller(w.capacity, capacity, pause); err != nil {
		return err
	}
	w.capacity = capacity
	return w.file.SyncData()
}

func (w *segmentWriter) writeFiller(startOffset, endOffset int, pause func()) error {
	maxWriteSize := maxWriteSize / exp.Chunk
	buffer := newAlignedBuffer(min(maxWriteSize, endOffset-startOffset))
	for offset := startOffset; offset < endOffset; offset += maxWriteSize {
		if pause != nil && offset > startOffset {
			pause()
		}
		filler := buffer[:min(maxWriteSize, endOffset-offset)]
		encodeFiller(filler, w.segment.generation, offset)
		if _, err := w.file.WriteAt(filler, int64(offset)); err != nil {
			return err
		}
	}
	return nil
}

// appendDurably writes a batch header, sealed records and padding after the segment's records, and syncs the file.
func (w *segmentWriter) appendDurably(records []byte) error {
	t := time.Now()
	w.padding = appendPadding(w.padding[:0], w.segment.generation, w.size+batchHeaderSize+len(records), w.size)
	w.batchHeader = appendBatchHeader(w.batchHeader[:0], w.segment.generation, w.size, batchHeaderSize+len(records)+len(w.padding))
	for header, padding := w.batchHeader, w.padding; len(records)+len(padding) > 0; header = nil {
		size := min(maxWriteSize, len(header)+len(records)+len(padding))
		if size > len(w.buffer) {
			w.buffer = newAlignedBuffer(min(maxWriteSize, 2*size))
		}
		body := w.buffer[copy(w.buffer, header):size]
		count := copy(body, records)
		records, padding = records[count:], padding[copy(body[count:], padding):]
		if exp.Dsync == 1 {
			_, err := unix.Pwritev2(int(w.file.Fd()), [][]byte{w.buffer[:size]}, int64(w.size), unix.RWF_DSYNC)
			if err != nil {
				return err
			}
		} else if _, err := w.file.WriteAt(w.buffer[:size], int64(w.size)); err != nil {
			return err
		}
		w.size += size
	}
	exp.Observe(exp.Pwrite, time.Since(t))
	t = time.Now()
	defer func() { exp.Observe(exp.Fsync, time.Since(t)) }()
	if exp.Dsync == 1 {
		return nil
	}
	return w.file.SyncData()
}

func roundUpToBlock(size int) int {
	return (size + blockSize - 1) &^ (blockSize - 1)
}

func newAlignedBuffer(size int) []byte {
	buffer := make([]byte, size+blockSize)
	padding := int(-uintptr(unsafe.Pointer(unsafe.SliceData(buffer))) % blockSize)
	return buffer[padding : padding+size]
}
