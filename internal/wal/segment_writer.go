package wal

import (
	"errors"
	"sync"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"

	"syncset/internal/resources"
)

const (
	// blockSize is the alignment of the buffers, offsets and sizes of direct writes.
	blockSize = 4096
	// reservedSize is kept free in a segment for the last batch's header and padding, and the end record's block.
	reservedSize = batchHeaderSize + minPaddingSize + blockSize
	// maxWriteSize bounds one write system call. The disk serves the parts of one call concurrently, but separate calls one by one.
	maxWriteSize = 4 << 20
	// pacedWriteSize bounds a write of filler that nothing waits for.
	pacedWriteSize = 512 << 10
)

// segmentWriter appends to a segment file in whole blocks. Each batch starts a new block, so a torn
// write cannot destroy an earlier one. The file's blocks are filled in advance, so that an fdatasync
// has no metadata to commit (journal/log-design.md).
type segmentWriter struct {
	segment *segment
	file    vfs.File
	// capacity is the file's size, and size the length of its records.
	capacity, size int
	// fingerprints describes the file's present content.
	fingerprints       fingerprints
	ambiguousChecksums map[uint32]bool
	// hasOldBytes means that the file was recycled without a refill.
	hasOldBytes bool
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
func (d directory) createSegment(generation uint64, capacity int, pause func() bool) (*segmentWriter, error) {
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

// recycleSegment renames a segment file. The writer has no capacity until growFile has overwritten the old records,
// unless canKeepContent holds and the index file has their fingerprints.
func (d directory) recycleSegment(old *segment, generation uint64, canKeepContent bool) (*segmentWriter, error) {
	info, err := d.fileSystem.Stat(d.getPath(old.generation, segmentSuffix))
	if err != nil {
		return nil, err
	}
	if err := d.fileSystem.Rename(d.getPath(old.generation, segmentSuffix), d.getPath(generation, segmentSuffix)); err != nil {
		return nil, err
	}
	previous, _ := d.readFingerprints(old.generation, indexSuffix) // After an error the file is refilled.
	if canKeepContent && previous != nil && int64(len(previous))*blockSize == info.Size() {
		err = d.fileSystem.Rename(d.getPath(old.generation, indexSuffix), d.getPath(generation, previousSuffix))
	} else {
		previous, err = nil, d.removeFile(old.generation, indexSuffix)
	}
	if err := errors.Join(err, d.removeFile(old.generation, previousSuffix), d.syncDirectory()); err != nil {
		return nil, err
	}
	writer, err := d.openSegmentWriter(generation)
	if err == nil {
		writer.fingerprints, writer.ambiguousChecksums, writer.capacity = previous, previous.listAmbiguousChecksums(), len(previous)*blockSize
		writer.hasOldBytes = previous != nil
	}
	return writer, err
}

// growFile fills and syncs the added capacity. It calls pause, unless it is nil, between two writes,
// which are small while that reports a pause.
func (w *segmentWriter) growFile(capacity int, pause func() bool) error {
	capacity = roundUpToBlock(capacity)
	if err := w.writeFiller(w.capacity, capacity, pause); err != nil {
		return err
	}
	w.capacity = capacity
	return w.file.SyncData()
}

// fillerBuffers holds aligned buffers, because a busy node fills several segments per second.
var fillerBuffers = sync.Pool{New: func() any { return new([]byte) }}

func (w *segmentWriter) writeFiller(startOffset, endOffset int, pause func() bool) error {
	pooled := fillerBuffers.Get().(*[]byte)
	defer fillerBuffers.Put(pooled)
	buffer := *pooled
	w.fingerprints = w.fingerprints[:min(startOffset/blockSize, len(w.fingerprints))] // A recovered segment has none.
	for offset := startOffset; offset < endOffset; {
		size := min(maxWriteSize, endOffset-offset)
		if pause != nil && (offset == startOffset || pause()) {
			size = min(size, pacedWriteSize)
		}
		if size > len(buffer) {
			buffer = newAlignedBuffer(size)
			*pooled = buffer
		}
		encodeFiller(buffer[:size], w.segment.generation, offset)
		resources.IOLogFiller.CountBytes(size)
		if _, err := w.file.WriteAt(buffer[:size], int64(offset)); err != nil {
			return err
		}
		w.fingerprints, offset = w.fingerprints.appendBlocks(buffer[:size]), offset+size
	}
	return nil
}

// appendDurably writes a batch header, sealed records and padding after the segment's records, and syncs the file.
// isAmbiguous means that only a sync marker can prove this batch.
func (w *segmentWriter) appendDurably(records []byte) (isAmbiguous bool, err error) {
	w.padding = appendPadding(w.padding[:0], w.segment.generation, w.size+batchHeaderSize+len(records), w.size)
	w.batchHeader = appendBatchHeader(w.batchHeader[:0], w.segment.generation, w.size, batchHeaderSize+len(records)+len(w.padding))
	resources.IOLog.CountBytes(len(records))
	resources.IOLogPadding.CountBytes(len(w.batchHeader) + len(w.padding))
	for header, padding := w.batchHeader, w.padding; len(records)+len(padding) > 0; header = nil {
		size := min(maxWriteSize, len(header)+len(records)+len(padding))
		if size > len(w.buffer) {
			w.buffer = newAlignedBuffer(min(maxWriteSize, 2*size))
		}
		body := w.buffer[copy(w.buffer, header):size]
		count := copy(body, records)
		records, padding = records[count:], padding[copy(body[count:], padding):]
		if _, err := w.file.WriteAt(w.buffer[:size], int64(w.size)); err != nil {
			return false, err
		}
		isAmbiguous = w.fingerprints.replaceBlocks(w.buffer[:size], w.size, w.ambiguousChecksums) || isAmbiguous
		w.size += size
	}
	return isAmbiguous, w.file.SyncData()
}

func roundUpToBlock(size int) int {
	return (size + blockSize - 1) &^ (blockSize - 1)
}

func newAlignedBuffer(size int) []byte {
	buffer := make([]byte, size+blockSize)
	padding := int(-uintptr(unsafe.Pointer(unsafe.SliceData(buffer))) % blockSize)
	return buffer[padding : padding+size]
}
