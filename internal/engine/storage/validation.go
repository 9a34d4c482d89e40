package storage

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"syncset/internal/core/protocol"
)

// checkTableVersion accepts the version that is written, and those whose footer has a checksum. After a
// corruption to any other version, Pebble would panic or misread the values.
func checkTableVersion(file vfs.File) error {
	magic, expectedVersion := sstable.TableFormatPebblev4.AsTuple()
	_, firstChecksummedVersion := sstable.TableFormatPebblev6.AsTuple()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	var encoded [4]byte
	if offset := info.Size() - int64(len(encoded)+len(magic)); offset >= 0 {
		if _, err := file.ReadAt(encoded[:], offset); err != nil {
			return err
		}
	}
	if version := binary.LittleEndian.Uint32(encoded[:]); version != expectedVersion && version < firstChecksummedVersion {
		return fmt.Errorf("%w: footer version=%d, expected %d", pebble.ErrCorruption, version, expectedVersion)
	}
	return nil
}

// ValidateTables checks every block of a copy's table files. A scan does not, because it uses the block
// cache and skips filters. throttle, if not nil, precedes each read with its size. It may fail only once
// ctx has ended.
func (s *Store) ValidateTables(ctx context.Context, copyID protocol.CopyID, throttle func(size int) error) error {
	if throttle == nil {
		s.scanCount.Add(1)
		defer s.scanCount.Add(-1)
		throttle = func(int) error { return nil }
	}
	paths, err := s.listTablePaths(copyID)
	if err != nil {
		return err
	}
	for _, path := range paths {
		if err := ctx.Err(); err != nil {
			return err
		}
		if validationError := s.validateTable(ctx, path, throttle); validationError != nil {
			if err := ctx.Err(); err != nil {
				return err
			}
			// A compaction may have deleted the file.
			if current, err := s.listTablePaths(copyID); err != nil {
				return err
			} else if slices.Contains(current, path) {
				return classifyReadError(fmt.Errorf("table %s: %w", path, validationError))
			}
		}
	}
	return nil
}

func (s *Store) listTablePaths(copyID protocol.CopyID) (paths []string, err error) {
	keyRange := getKeyRange(copyID)
	levels, err := s.database.SSTables(pebble.WithKeyRangeFilter(keyRange.Start, keyRange.End))
	for _, table := range slices.Concat(levels...) {
		paths = append(paths, s.getPath(table.BackingSSTNum.String()+tableSuffix))
	}
	return paths, err
}

// HasAllTables reports whether the database holds all that the catalog records as flushed for the copy.
// It is false for a copy that was never flushed, or whose tables were quarantined.
func (s *Store) HasAllTables(copyID protocol.CopyID) bool {
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	index, exists := slices.BinarySearchFunc(s.catalog.entries, catalogEntry{id: copyID}, compareCatalogEntries)
	return exists && s.copies[copyID] != nil && s.copies[copyID].state.Applied.SeqNo >= max(1, s.catalog.entries[index].flushedSeqNo)
}

// throttledFile calls throttle before each read.
type throttledFile struct {
	vfs.File
	throttle func(size int) error
}

func (f throttledFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if err := f.throttle(len(buffer)); err != nil {
		return 0, err
	}
	return f.File.ReadAt(buffer, offset)
}

func (s *Store) validateTable(ctx context.Context, path string, throttle func(size int) error) error {
	file, err := s.fileSystem.Open(path, vfs.SequentialReadsOption)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(throttledFile{file, throttle})
	if err != nil {
		return errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(ctx, readable, s.newPebbleOptions().MakeReaderOptions())
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	return errors.Join(reader.ValidateBlockChecksums(), reader.Close())
}
