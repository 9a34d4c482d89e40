package datadir

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"math/bits"
	"os"
	"path/filepath"
	"syscall"
)

const (
	// recordHeaderSize covers a CRC-32 of the rest, a sequence number and the size of the value.
	recordHeaderSize  = 4 + 8 + 4
	minRecordFileSize = 64 << 10
)

// StateRecordName names the Record with a node's copy of the cluster state.
const StateRecordName = "cluster-state"

// IdentityFileName names the JSON file with a node's id.
const IdentityFileName = "node.json"

// Record is a value that is saved alternately in two files, so that a torn write leaves the previous value.
// The files are overwritten in place and have spare space, so a full disk fails only a value that has outgrown it.
type Record struct {
	directory, name string
	// sequence is that of the newest valid file, or zero.
	sequence uint64
	// validFileCount is the number of intact files that OpenRecord found, and initialSequence the newest one's sequence.
	validFileCount  int
	initialSequence uint64
}

// MayHaveLostValue reports whether OpenRecord found a torn, corrupt or missing file, which may have held a newer value.
func (r *Record) MayHaveLostValue() bool {
	return r.validFileCount < 2 && r.initialSequence > 1
}

// OpenRecord returns the newest intact value of name in directory, or nil if there is none. An unreadable
// file counts as a corrupt one if the other has a value.
func OpenRecord(directory, name string) (record *Record, value []byte, err error) {
	return loadRecord(directory, name, func(path string, content []byte) error { return writeAt(path, content, 0) }) // See Rewrite.
}

// ReadRecord returns the same value as OpenRecord, and changes no file.
func ReadRecord(directory, name string) ([]byte, error) {
	_, value, err := loadRecord(directory, name, func(string, []byte) error { return nil })
	return value, err
}

func loadRecord(directory, name string, visitFile func(path string, content []byte) error) (record *Record, value []byte, err error) {
	record = &Record{directory: directory, name: name}
	var readError error
	for fileIndex := range uint64(2) {
		content, err := os.ReadFile(record.getPath(fileIndex))
		if err != nil { // A transient error must not select the older value.
			content, err = os.ReadFile(record.getPath(fileIndex))
		}
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			slog.Warn("one of two redundant files is unreadable", "error", err)
			readError = err
			continue
		}
		if err := visitFile(record.getPath(fileIndex), content); err != nil {
			return nil, nil, err
		}
		if len(content) < recordHeaderSize {
			continue
		}
		sequence, end := binary.BigEndian.Uint64(content[4:]), recordHeaderSize+int(binary.BigEndian.Uint32(content[12:]))
		if end <= len(content) && crc32.ChecksumIEEE(content[4:end]) == binary.BigEndian.Uint32(content) {
			if record.validFileCount++; sequence > record.sequence {
				record.sequence, record.initialSequence, value = sequence, sequence, content[recordHeaderSize:end]
			}
		}
	}
	if value == nil && readError != nil {
		return nil, nil, readError
	}
	return record, value, nil
}

func (r *Record) getPath(sequence uint64) string {
	return filepath.Join(r.directory, fmt.Sprintf("%s.%d", r.name, sequence%2))
}

// Save replaces the value durably. After an error it may be called again.
func (r *Record) Save(value []byte) error {
	content := binary.BigEndian.AppendUint64(make([]byte, 4), r.sequence+1)
	content = append(binary.BigEndian.AppendUint32(content, uint32(len(value))), value...)
	binary.BigEndian.PutUint32(content, crc32.ChecksumIEEE(content[4:]))
	for _, sequence := range []uint64{r.sequence + 1, r.sequence} {
		if err := r.reserveSpace(r.getPath(sequence), max(minRecordFileSize, int64(1)<<bits.Len(uint(len(content)*3/2)))); err != nil && !IsDiskFull(err) {
			return err
		}
	}
	err := writeAt(r.getPath(r.sequence+1), content, 0)
	if err == nil {
		r.sequence++
	}
	return err
}

// IsDiskFull reports whether err is a lack of space.
func IsDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// reserveSpace creates the file, or appends zeros to it, unless it has size bytes.
func (r *Record) reserveSpace(path string, size int64) error {
	var currentSize int64
	if info, err := os.Stat(path); err == nil {
		currentSize = info.Size()
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if currentSize >= size {
		return nil
	}
	return errors.Join(writeAt(path, make([]byte, size-currentSize), currentSize), syncPath(r.directory))
}

func writeAt(path string, content []byte, offset int64) error {
	file, err := waitForDescriptor(func() (*os.File, error) { return os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600) })
	if err != nil {
		return err
	}
	_, err = file.WriteAt(content, offset)
	return errors.Join(err, file.Sync(), file.Close())
}

// Rewrite makes the content that a file appears to have durable. After a failed fsync, Linux keeps the
// unwritten pages readable and marks them clean, so that another fsync alone would not write them.
func Rewrite(path string) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return writeAt(path, content, 0)
}
