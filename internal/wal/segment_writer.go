package wal

import (
	"bytes"
	"errors"
	"sync"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// blockSize is the alignment of the buffers, offsets and sizes of direct writes.
	blockSize = 4096
	// reservedSize is kept free in a segment for the last batch's padding and the end record's block.
	reservedSize = endRecordSize + blockSize
	// maxWriteSize bounds one write system call.
	maxWriteSize = 512 << 10
	// fillerByte marks unused space. It is not zero, so that a batch which the disk has zeroed is a visible defect.
	fillerByte = 0xFF
)

var getFillerBlocks = sync.OnceValue(func() []byte {
	return append(newAlignedBuffer(maxWriteSize)[:0], bytes.Repeat([]byte{fillerByte}, maxWriteSize)...)
})

// segmentWriter appends to a segment file in whole blocks. Each batch starts a new block, so a torn
// write cannot destroy an earlier one. The file's blocks are filled in advance, so that an fdatasync
// has no metadata to commit (journal/log-design.md).
type segmentWriter struct {
	segment *segment
	file    vfs.File
	// capacity is the file's size, and size the length of its records.
	capacity, size int
	isRecycled     bool
	// buffer is aligned for direct writes. It and padding are reused by every batch.
	buffer, padding []byte
}

func (d directory) openSegmentWriter(generation uint64, capacity int64) (*segmentWriter, error) {
	file, err := d.fileSystem.OpenReadWrite(d.getPath(generation, segmentSuffix), writeCategory)
	if err != nil {
		return nil, err
	}
	enableDirectWrites(file)
	return &segmentWriter{segment: newSegment(generation, capacity), file: file, capacity: int(capacity) &^ (blockSize - 1)}, nil
}

// createSegment creates a segment file of fillerByte. It leaves no file behind after an error. pause is that of growFile.
func (d directory) createSegment(generation uint64, capacity int, pause func()) (*segmentWriter, error) {
	writer, err := d.openSegmentWriter(generation, 0)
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

// recycleSegment renames a segment file. Its old records do not match the new generation.
func (d directory) recycleSegment(old *segment, generation uint64) (*segmentWriter, error) {
	if err := d.fileSystem.Rename(d.getPath(old.generation, segmentSuffix), d.getPath(generation, segmentSuffix)); err != nil {
		return nil, err
	}
	if err := errors.Join(d.removeFile(old.generation, indexSuffix), d.syncDirectory()); err != nil {
		return nil, err
	}
	writer, err := d.openSegmentWriter(generation, old.fileSize)
	if err == nil {
		writer.isRecycled = true
	}
	return writer, err
}

// fillRemainder overwrites the old records that follow the segment's own.
func (w *segmentWriter) fillRemainder() error {
	if !w.isRecycled {
		return nil
	}
	return w.writeFiller(w.size, w.capacity, nil)
}

// growFile calls pause, unless it is nil, between two writes.
func (w *segmentWriter) growFile(capacity int, pause func()) error {
	capacity = roundUpToBlock(capacity)
	if err := w.writeFiller(w.capacity, capacity, pause); err != nil {
		return err
	}
	w.capacity = capacity
	return w.file.SyncData()
}

func (w *segmentWriter) writeFiller(startOffset, endOffset int, pause func()) error {
	for offset := startOffset; offset < endOffset; offset += maxWriteSize {
		if pause != nil && offset > startOffset {
			pause()
		}
		if _, err := w.file.WriteAt(getFillerBlocks()[:min(maxWriteSize, endOffset-offset)], int64(offset)); err != nil {
			return err
		}
	}
	return nil
}

// appendDurably writes sealed records and their padding after the segment's records, and syncs the file.
func (w *segmentWriter) appendDurably(records []byte) error {
	w.padding = appendPadding(w.padding[:0], w.segment.generation, w.size+len(records), w.size)
	for padding := w.padding; len(records)+len(padding) > 0; {
		size := min(maxWriteSize, len(records)+len(padding))
		if size > len(w.buffer) {
			w.buffer = newAlignedBuffer(min(maxWriteSize, 2*size))
		}
		count := copy(w.buffer[:size], records)
		records, padding = records[count:], padding[copy(w.buffer[count:size], padding):]
		if _, err := w.file.WriteAt(w.buffer[:size], int64(w.size)); err != nil {
			return err
		}
		w.size += size
	}
	return w.file.SyncData()
}

// TrimUnusedSpace returns a file's content without the filler and the zeros at its end.
func TrimUnusedSpace(content []byte) []byte {
	for len(content) > 0 && content[len(content)-1] == fillerByte {
		content = content[:len(content)-1]
	}
	return bytes.TrimRight(content, "\x00")
}

func roundUpToBlock(size int) int {
	return (size + blockSize - 1) &^ (blockSize - 1)
}

func newAlignedBuffer(size int) []byte {
	buffer := make([]byte, size+blockSize)
	padding := int(-uintptr(unsafe.Pointer(unsafe.SliceData(buffer))) % blockSize)
	return buffer[padding : padding+size]
}
