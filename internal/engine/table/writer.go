package table

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"syncset/internal/core/protocol"
	"syncset/internal/resources"
)

// seqNoProperty gives each index entry the highest seq_no of its chunk, as the interval [0, seq_no+1).
const seqNoProperty = "syncset.seq_no.1"

// Writer writes one table.
type Writer struct {
	file        hashedWritable
	output      *sstable.Writer
	compression Compression
	limits      Limits
	info        Info
	hashes      [FilterKindCount][]uint64

	recordCount, rawSize int
	// chunk has the records that are not yet in output, and seqNos covers them.
	chunk  []byte
	seqNos sstable.BlockInterval
	// stored and separator are reused buffers.
	stored, separator []byte
}

type hashedWritable struct {
	objstorage.Writable
	hasher *xxh3.Hasher
	size   int64
	// head has the first headSize bytes.
	head []byte
}

func (w *hashedWritable) Write(data []byte) error {
	_, _ = w.hasher.Write(data) // A hasher never fails.
	w.head = append(w.head, data[:min(len(data), headSize-len(w.head))]...)
	w.size += int64(len(data))
	return w.Writable.Write(data)
}

// seqNoMapper implements sstable.IntervalMapper with the interval of the entry that is being added.
type seqNoMapper struct{ seqNos *sstable.BlockInterval }

func (m seqNoMapper) MapPointKey(sstable.InternalKey, []byte) (sstable.BlockInterval, error) {
	return *m.seqNos, nil
}

func (seqNoMapper) MapRangeKeys(sstable.Span) (sstable.BlockInterval, error) {
	return sstable.BlockInterval{}, nil
}

// NewWriter takes ownership of file.
func NewWriter(file vfs.File, compression Compression, limits Limits) *Writer {
	w := &Writer{file: hashedWritable{Writable: objstorageprovider.NewFileWritable(file), hasher: xxh3.New()}, compression: compression, limits: limits}
	w.output = sstable.NewWriter(&w.file, sstable.WriterOptions{
		TableFormat: sstable.TableFormatPebblev4, Comparer: comparer, Compression: sstable.NoCompression,
		BlockSize: 1, IndexBlockSize: limits.IndexBlockSize, DisableValueBlocks: true,
		BlockPropertyCollectors: []func() sstable.BlockPropertyCollector{func() sstable.BlockPropertyCollector {
			return sstable.NewBlockIntervalCollector(seqNoProperty, seqNoMapper{&w.seqNos}, nil)
		}},
	})
	return w
}

// IsFull reports whether further records belong in another table.
func (w *Writer) IsFull() bool {
	return w.recordCount >= w.limits.MaxRecordCount || w.rawSize >= w.limits.MaxTableSize
}

// GetSize returns the number of bytes that have been written to the file.
func (w *Writer) GetSize() int64 {
	return w.file.size
}

// Add appends a record. key must be valid, start with a byte below 0xff and exceed all earlier keys.
func (w *Writer) Add(key protocol.Key, value []byte, seqNo uint64) error {
	previousKey, prefix := protocol.ViewKey(w.info.LastKey), key.GetRoutingPrefix()
	isNewRouting := w.recordCount == 0 || previousKey.GetRoutingPrefix() != prefix
	targetSize, isLarge := w.limits.getChunkSize(w.compression), len(value) > w.limits.LargeChunkSize/2
	if isLarge && len(w.chunk) > 0 || len(w.chunk) >= targetSize && (isNewRouting || len(w.chunk) >= 2*targetSize) {
		// A separator below the next routing prefix sends a seek for that prefix to the next chunk.
		next := key
		if isNewRouting {
			next = prefix
		}
		w.separator = pebble.DefaultComparer.Separator(w.separator[:0], w.info.LastKey, []byte(next))
		if err := w.writeChunk(w.separator); err != nil {
			return err
		}
	}
	if len(w.chunk) == 0 {
		previousKey = ""
	}
	if isLarge {
		w.chunk = resources.GrowBuffer(w.chunk, 3*binary.MaxVarintLen64+len(key)+len(value))
	}
	w.chunk, w.seqNos.Upper = appendRecord(w.chunk, previousKey, key, value), max(w.seqNos.Upper, seqNo+1)
	probe := NewKeyProbe(key)
	if isNewRouting {
		w.hashes[RoutingFilter] = append(w.hashes[RoutingFilter], probe.hashes[RoutingFilter])
	}
	if probe.kindCount > KeyFilter {
		w.hashes[KeyFilter] = append(w.hashes[KeyFilter], probe.hashes[KeyFilter])
	}
	if w.info.LastKey = append(w.info.LastKey[:0], key...); w.recordCount == 0 {
		w.info.FirstKey = []byte(key)
	}
	w.recordCount, w.rawSize = w.recordCount+1, w.rawSize+len(key)+len(value)
	if !isLarge {
		return nil
	}
	return w.writeLargeChunk()
}

// writeLargeChunk releases the chunk before Pebble makes its two copies of the stored form.
func (w *Writer) writeLargeChunk() (err error) {
	var stored []byte
	resources.ReserveHeap(len(w.chunk), func() { stored = compressChunk(nil, w.chunk, w.compression) })
	w.chunk = nil
	resources.ReserveHeap(2*len(stored), func() { err = w.output.Set(w.info.LastKey, stored) })
	w.seqNos = sstable.BlockInterval{}
	return err
}

func (w *Writer) writeChunk(key []byte) error {
	w.stored = compressChunk(w.stored, w.chunk, w.compression)
	err := w.output.Set(key, w.stored)
	w.chunk, w.seqNos = w.chunk[:0], sstable.BlockInterval{}
	return err
}

// Finish makes the file durable and closes it, also after an error. The table must have a record.
func (w *Writer) Finish() (_ Info, err error) {
	if len(w.chunk) > 0 {
		err = w.writeChunk(w.info.LastKey)
	}
	for kind := range FilterKindCount {
		lines, pageIndex := buildFilter(w.hashes[kind], kind), 0
		w.info.FilterLineCounts[kind] = uint32(len(lines) / LineSize)
		for page := range slices.Chunk(lines, pageSize) {
			if err == nil {
				err = w.output.Set(encodePageKey(kind, pageIndex), page)
			}
			pageIndex++
		}
	}
	err = errors.Join(err, w.output.Close())
	w.info.Hash, w.info.HeadHash, w.info.Size = formatHash(w.file.hasher), xxh3.Hash(w.file.head), w.file.size
	return w.info, err
}
