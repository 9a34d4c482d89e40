package engine

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"

	"syncset/internal/core/protocol"
	"syncset/internal/engine/storage"
)

// A record stream is an S2 stream, whose blocks have CRC-32C checksums. Each sequence in it has records
// in key order, a record header with zero lengths, and the record count as a uint64.
const (
	streamBlockSize   = 256 << 10
	recordLengthsSize = 6
	maxValueSize      = storage.MaxValueHeaderSize + protocol.MaxSourceSize
)

// appendRecordHeader appends what precedes a value in checksums and record streams.
func appendRecordHeader(buffer []byte, key protocol.Key, value []byte) []byte {
	buffer = binary.LittleEndian.AppendUint16(buffer, uint16(len(key)))
	return append(binary.LittleEndian.AppendUint32(buffer, uint32(len(value))), key...)
}

// recordWriter keeps its first error, which Close returns.
type recordWriter struct {
	*s2.Writer
	header      []byte
	recordCount uint64
}

// compressorPool bounds the memory of a backup of many copies. An unused compressor would keep its half megabyte for two
// garbage collections, because it contains a sync.Pool.
var compressorPool = sync.Pool{New: func() any { return s2.NewWriter(nil, s2.WriterConcurrency(1), s2.WriterBlockSize(streamBlockSize)) }}

func newRecordWriter(output io.Writer) *recordWriter {
	compressor := compressorPool.Get().(*s2.Writer)
	compressor.Reset(output)
	return &recordWriter{Writer: compressor}
}

// Close ends the stream, and the use of w.
func (w *recordWriter) Close() error {
	err := w.Writer.Close()
	w.Reset(nil)
	compressorPool.Put(w.Writer)
	w.Writer = nil
	return err
}

func (w *recordWriter) writeRecord(key protocol.Key, value []byte) (isWritten bool) {
	w.header, w.recordCount = appendRecordHeader(w.header[:0], key, value), w.recordCount+1
	_, _ = w.Write(w.header)
	_, err := w.Write(value)
	return err == nil
}

func (w *recordWriter) endSequence() {
	_, _ = w.Write(binary.LittleEndian.AppendUint64(appendRecordHeader(nil, "", nil), w.recordCount))
	w.recordCount = 0
}

// recordReader decodes and validates a record stream.
type recordReader struct {
	*bufio.Reader
	record []byte
}

func newRecordReader(input io.Reader) *recordReader {
	return &recordReader{Reader: bufio.NewReader(s2.NewReader(input, s2.ReaderMaxBlockSize(streamBlockSize)))}
}

func (r *recordReader) readBytes(size int) error {
	r.record = slices.Grow(r.record[:0], size)[:size]
	if _, err := io.ReadFull(r, r.record); err != nil {
		return fmt.Errorf("read snapshot record: %w", err)
	}
	return nil
}

// readSequence passes the next sequence's records, none of which may follow lastSeqNo, to addRecord.
// It counts the live ones.
func (r *recordReader) readSequence(lastSeqNo uint64, addRecord func(protocol.Key, []byte) error) (documentCount uint64, err error) {
	var previousKey []byte
	for recordCount := uint64(0); ; recordCount++ {
		if err := r.readBytes(recordLengthsSize); err != nil {
			return 0, err
		}
		keySize, valueSize := int(binary.LittleEndian.Uint16(r.record)), binary.LittleEndian.Uint32(r.record[2:])
		if keySize == 0 && valueSize == 0 {
			return documentCount, r.readTrailer(recordCount)
		} else if valueSize > maxValueSize {
			return 0, fmt.Errorf("%w: valueSize=%d exceeds %d", ErrInvalidSnapshot, valueSize, maxValueSize)
		}
		if err := r.readBytes(keySize + int(valueSize)); err != nil {
			return 0, err
		}
		key, value := protocol.ViewKey(r.record[:keySize]), r.record[keySize:]
		document, err := storage.DecodeValue(key, value)
		if err != nil || !storage.IsStorableKey(key) || key <= protocol.ViewKey(previousKey) || document.SeqNo > lastSeqNo {
			return 0, fmt.Errorf("%w: record %d is malformed or out of order", ErrInvalidSnapshot, recordCount)
		}
		if previousKey = append(previousKey[:0], key...); document.IsLive {
			documentCount++
		}
		if err := addRecord(key, value); err != nil {
			return 0, err
		}
	}
}

func (r *recordReader) readTrailer(recordCount uint64) error {
	if err := r.readBytes(8); err != nil {
		return err
	}
	if expected := binary.LittleEndian.Uint64(r.record); recordCount != expected {
		return fmt.Errorf("%w: recordCount=%d, expected %d", ErrInvalidSnapshot, recordCount, expected)
	}
	return nil
}
