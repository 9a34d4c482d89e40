package wal

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// rangeSuffix extends the directory's path. The file is outside the directory, so that it also reveals an old
	// image of it.
	rangeSuffix = ".range"
	// A range file has a checksum, the format version and two sequence numbers. It fits one sector, so
	// overwriting it is atomic.
	rangeFileSize = 4 + 1 + 8 + 8
)

// segmentRange holds the sequence numbers of the segments that must exist and have records. It is empty if first
// exceeds last, or if last is zero. Without it, a log that has lost its oldest or newest files would look complete.
type segmentRange struct {
	first, last uint64
}

func (r segmentRange) isEmpty() bool {
	return r.last == 0 || r.first > r.last
}

// rangeFile stores the segmentRange, in its own file and in the sync marker. A segment enters it before its first batch is reported as synced, and
// leaves it before it is trimmed.
type rangeFile struct {
	directory directory
	// mutex is held during I/O, unlike Log.mutex.
	mutex   sync.Mutex
	current syncMarker
	marker  markerFile
	// file is nil until the range is recorded.
	file vfs.File
}

// RecordSegmentRange creates the range file, so that the range outlasts a loss of the sync marker. A release
// that does not maintain that file must never open the log again, since its trimming would count as a loss.
func (l *Log) RecordSegmentRange() error {
	f := &l.rangeFile
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.file != nil {
		return nil
	}
	if err := f.openFile(); err != nil {
		return err
	}
	if err := errors.Join(f.writeRange(), f.directory.getParent().syncDirectory()); err != nil {
		return errors.Join(err, f.closeFile(), f.directory.removePath(f.getPath()))
	}
	return f.directory.removeFile(rollbackSentinelGeneration, indexSuffix)
}

func (f *rangeFile) getPath() string {
	return f.directory.path + rangeSuffix
}

func (f *rangeFile) openFile() (err error) {
	f.file, err = f.directory.fileSystem.OpenReadWrite(f.getPath(), writeCategory)
	return err
}

func (f *rangeFile) closeFile() error {
	file := f.file
	if file == nil {
		return nil
	}
	f.file = nil
	return file.Close()
}

func (f *rangeFile) openExistingFile() error {
	if _, err := f.directory.fileSystem.Stat(f.getPath()); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return f.openFile()
}

func (f *rangeFile) readRange() (recorded segmentRange, isValid bool, err error) {
	if f.file == nil {
		return recorded, false, nil
	}
	var data [rangeFileSize]byte
	if err := readFull(f.file, data[:], 0); err != nil && !errors.Is(err, errCorrupt) {
		return recorded, false, err
	}
	recorded = segmentRange{binary.LittleEndian.Uint64(data[5:]), binary.LittleEndian.Uint64(data[13:])}
	return recorded, binary.LittleEndian.Uint32(data[:]) == computeChecksum(data[4:]) && data[4] == formatVersion, nil
}

// updateRange returns once the changed range is durable.
func (f *rangeFile) updateRange(update func(*segmentRange)) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	update(&f.current.segmentRange)
	return f.writeFiles(true)
}

// appendBatch makes sealed records durable, and then the marker that proves it. The mutex keeps a trim from
// writing a marker while the batch can be torn.
func (l *Log) appendBatch(records []byte) error {
	f, writer := &l.rangeFile, l.active
	f.mutex.Lock()
	defer f.mutex.Unlock()
	isFirstBatch, startTime := writer.size == 0, time.Now()
	if err := writer.appendDurably(records); err != nil {
		return err
	}
	if header, _ := parseHeader(records); header.kind == kindEnd && !isFirstBatch {
		return nil // Recovery replaces a lost end record.
	}
	l.discountPendingSyncs(time.Since(startTime))
	f.current.last, f.current.generation, f.current.syncedSize = writer.segment.getSequenceNumber(), writer.segment.generation, uint64(writer.size)
	return f.writeFiles(isFirstBatch)
}

func (f *rangeFile) writeFiles(hasRangeChanged bool) error {
	if err := f.marker.writeMarker(f.current); err != nil || f.file == nil || !hasRangeChanged {
		return err
	}
	return f.writeRange()
}

func (f *rangeFile) writeRange() error {
	data := append(make([]byte, 4, rangeFileSize), formatVersion)
	data = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(data, f.current.first), f.current.last)
	binary.LittleEndian.PutUint32(data, computeChecksum(data[4:]))
	if _, err := f.file.WriteAt(data, 0); err != nil {
		return err
	}
	return f.file.SyncData()
}
