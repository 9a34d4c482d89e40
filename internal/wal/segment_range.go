package wal

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"sync"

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
	f.file = l.wrapWithRetries(f.file)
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

func (f *rangeFile) openExistingFile(wrapFile func(vfs.File) vfs.File) error {
	if _, err := f.directory.fileSystem.Stat(f.getPath()); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if err := f.openFile(); err != nil {
		return err
	}
	f.file = wrapFile(f.file)
	return nil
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
