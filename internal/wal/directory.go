package wal

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"syncset/internal/core/protocol"
)

const (
	segmentSuffix = ".log"
	indexSuffix   = ".index"
	// previousSuffix marks the index file of an open segment's previous generation, which has the fingerprints of its old bytes.
	previousSuffix = ".previous"
	// damagedSuffix marks the saved records of a damaged copy. The file's generation is the copy's id.
	damagedSuffix = ".damaged"
	temporaryName = "replacement.tmp"
	writeCategory = vfs.WriteCategoryUnspecified
)

// directory names and accesses the log's files.
type directory struct {
	fileSystem vfs.FS
	path       string
}

func (d directory) getPath(generation uint64, suffix string) string {
	return d.fileSystem.PathJoin(d.path, fmt.Sprintf("%016x%s", generation, suffix))
}

// createDirectory creates the directory and makes it and its current entries durable.
func (d directory) createDirectory() error {
	if err := d.fileSystem.MkdirAll(d.path, 0o700); err != nil {
		return err
	}
	return errors.Join(d.getParent().syncDirectory(), d.syncDirectory())
}

func (d directory) getParent() directory {
	return directory{d.fileSystem, d.fileSystem.PathDir(d.path)}
}

func (d directory) syncDirectory() error {
	file, err := d.fileSystem.OpenDir(d.path)
	if err != nil {
		return err
	}
	return errors.Join(newSyncError(file.Sync()), file.Close())
}

// listGenerations returns the generations of the files with this suffix, in ascending order.
func (d directory) listGenerations(suffix string) ([]uint64, error) {
	names, err := d.fileSystem.List(d.path)
	var generations []uint64
	for _, name := range names {
		digits, hasSuffix := strings.CutSuffix(name, suffix)
		if generation, err := strconv.ParseUint(digits, 16, 64); err == nil && hasSuffix && len(digits) == 16 {
			generations = append(generations, generation)
		}
	}
	slices.Sort(generations)
	return generations, err
}

func (d directory) removeFile(generation uint64, suffix string) error {
	return d.removePath(d.getPath(generation, suffix))
}

// removeTemporaryFile removes what an interrupted replaceFile has left, which can hold a whole segment.
func (d directory) removeTemporaryFile() error {
	return d.removePath(d.fileSystem.PathJoin(d.path, temporaryName))
}

func (d directory) removePath(path string) error {
	if err := d.fileSystem.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// removeSegment is durable on return, so that a crash leaves no gap between segments.
func (d directory) removeSegment(generation uint64) error {
	return errors.Join(d.removeFile(generation, segmentSuffix), d.removeFile(generation, indexSuffix), d.removeFile(generation, previousSuffix), d.syncDirectory())
}

// replaceFile atomically and durably gives a file new contents.
func (d directory) replaceFile(generation uint64, suffix string, data []byte) error {
	return d.replacePath(d.fileSystem.PathJoin(d.path, temporaryName), d.getPath(generation, suffix), data)
}

func (d directory) replacePath(temporaryPath, path string, data []byte) error {
	if err := d.writeFile(temporaryPath, data); err != nil {
		return errors.Join(err, d.removePath(temporaryPath))
	}
	if err := d.fileSystem.Rename(temporaryPath, path); err != nil {
		return errors.Join(err, d.removePath(temporaryPath))
	}
	return d.syncDirectory()
}

func (d directory) writeFile(path string, data []byte) error {
	file, err := d.fileSystem.Create(path, writeCategory)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(data, 0); err == nil {
		err = file.SyncData()
	}
	return errors.Join(err, file.Close())
}

func (d directory) readFile(generation uint64, suffix string) ([]byte, error) {
	info, err := d.fileSystem.Stat(d.getPath(generation, suffix))
	if err != nil {
		return nil, err
	}
	return d.readRange(generation, suffix, 0, uint64(info.Size()))
}

// readRange returns errCorrupt if the file is missing or too short.
func (d directory) readRange(generation uint64, suffix string, offset, size uint64) ([]byte, error) {
	file, err := d.fileSystem.Open(d.getPath(generation, suffix))
	if err != nil {
		return nil, classifyReadError(err)
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if fileSize := uint64(info.Size()); size > fileSize || offset > fileSize-size {
		return nil, errCorrupt
	}
	data := make([]byte, size)
	return data, readFull(file, data, offset)
}

func readFull(file vfs.File, data []byte, offset uint64) error {
	if count, err := file.ReadAt(data, int64(offset)); count < len(data) {
		return classifyReadError(err)
	}
	return nil
}

func classifyReadError(err error) error {
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) {
		return errCorrupt
	}
	return err
}

func (d directory) readSummary(generation uint64) (map[protocol.CopyID]*extent, error) {
	prefix, err := d.readRange(generation, indexSuffix, 0, indexPrefixSize)
	if err != nil {
		return nil, err
	}
	summary, err := d.readRange(generation, indexSuffix, 0, getSummarySize(prefix))
	if err != nil {
		return nil, err
	}
	return decodeSummary(summary, generation)
}

// readLocations returns the encoded locations of an extent, from memory or from the index file.
func (d directory) readLocations(generation uint64, source *extent) ([]byte, error) {
	if source.locations != nil {
		return source.locations, nil
	}
	encoded, err := d.readRange(generation, indexSuffix, source.locationsOffset, source.locationsSize)
	if err == nil && uint64(computeChecksum(encoded)) != source.locationsChecksum {
		return nil, errCorrupt
	}
	return encoded, err
}
