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
// cache and skips filters.
func (s *Store) ValidateTables(ctx context.Context, copyID protocol.CopyID) error {
	s.scanCount.Add(1)
	defer s.scanCount.Add(-1)
	paths, err := s.listTablePaths(copyID)
	if err != nil {
		return err
	}
	for _, path := range paths {
		if err := ctx.Err(); err != nil {
			return err
		}
		if validationError := s.validateTable(ctx, path); validationError != nil {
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

func (s *Store) validateTable(ctx context.Context, path string) error {
	file, err := s.fileSystem.Open(path, vfs.SequentialReadsOption)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(ctx, readable, s.newPebbleOptions().MakeReaderOptions())
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	return errors.Join(reader.ValidateBlockChecksums(), reader.Close())
}
