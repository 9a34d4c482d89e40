package quarantine

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"syncset/internal/core/suffix"
)

func (s *Store) getPath(file *File) string {
	return s.fileSystem.PathJoin(s.path, file.getName())
}

// listFiles ignores the names that the store does not produce.
func (s *Store) listFiles() (files []File, temporaryNames []string, err error) {
	names, err := s.fileSystem.List(s.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil, nil
	}
	for _, name := range names {
		var file File
		_, _ = fmt.Sscanf(name, fileNameFormat, &file.Shard, &file.Number) // The comparisons reject any other name.
		if finalName, isTemporary := strings.CutSuffix(name, temporaryExtension); isTemporary && finalName == file.getName() {
			temporaryNames = append(temporaryNames, name)
		} else if name == file.getName() {
			s.loadHeader(&file)
			files = append(files, file)
		}
	}
	slices.SortFunc(files, func(a, b File) int { return cmp.Compare(a.Number, b.Number) })
	return files, temporaryNames, err
}

func (s *Store) loadHeader(file *File) {
	if info, err := s.fileSystem.Stat(s.getPath(file)); err == nil {
		file.Size = info.Size()
	}
	encoded, _ := s.readPrefix(file, int64(suffix.HeaderSize)) // DecodeHeader refuses a short read.
	if header, err := suffix.DecodeHeader(encoded); err == nil && header.Shard == file.Shard {
		file.Header = header
	} else {
		file.Class, file.Stamp = suffix.Unproven, math.MaxInt64
	}
}

func (s *Store) readPrefix(file *File, size int64) ([]byte, error) {
	opened, err := s.fileSystem.Open(s.getPath(file))
	if err != nil {
		return nil, err
	}
	defer opened.Close()
	return io.ReadAll(io.LimitReader(opened, size))
}

func (s *Store) readSuffix(file *File) (*suffix.Suffix, error) {
	encoded, err := s.readPrefix(file, file.Size)
	if err != nil {
		return nil, err
	}
	saved, err := suffix.Decode(encoded)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", s.getPath(file), err)
	}
	return saved, nil
}

// writeFile replaces the file atomically, and sets file.Size. The caller syncs the directory.
func (s *Store) writeFile(file *File, saved *suffix.Suffix) error {
	encoded, temporaryPath := saved.Encode(), s.getPath(file)+temporaryExtension
	file.Size = int64(len(encoded))
	created, err := s.fileSystem.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = created.Write(encoded)
	if err = errors.Join(err, created.Sync(), created.Close()); err == nil {
		err = s.fileSystem.Rename(temporaryPath, s.getPath(file))
	}
	if err != nil {
		_ = s.fileSystem.Remove(temporaryPath) // Open removes it otherwise.
	}
	return err
}

func (s *Store) syncDirectory(path string) error {
	directory, err := s.fileSystem.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
