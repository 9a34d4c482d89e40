// Package quarantine stores the log suffixes that a node's copies have discarded, one in each file.
package quarantine

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"syncset/internal/core/cluster"
	"syncset/internal/core/lineage"
	"syncset/internal/core/protocol"
	"syncset/internal/core/suffix"
	"syncset/internal/datadir"
)

const (
	// DirectoryName names the quarantine in a node's data directory.
	DirectoryName = "quarantine"
	// DefaultMaxRoutineSize bounds the routine suffixes of a node.
	DefaultMaxRoutineSize = 1 << 30
	// minChargedSize is the least that a file counts toward that limit, which thereby bounds the number of files too.
	minChargedSize = 64 << 10
	// maxConcurrentWrites lets the file system commit the files of many shards together.
	maxConcurrentWrites = 16

	fileNameFormat     = "%d-%d.entries"
	temporaryExtension = ".tmp"
)

// File describes one saved suffix. If its header is unreadable, it counts as unproven, and only Shard is known.
type File struct {
	suffix.Header
	// Number rises with each saved suffix.
	Number uint64
	Size   int64
}

func (f *File) getName() string {
	return fmt.Sprintf(fileNameFormat, f.Shard, f.Number)
}

// Store is safe for concurrent use.
type Store struct {
	fileSystem     vfs.FS
	path           string
	maxRoutineSize int64
	// mutex serializes the changes, and is held during their I/O.
	mutex      sync.Mutex
	lastNumber uint64
	// files is ordered by Number, and replaced by each change.
	files atomic.Pointer[[]File]
}

// Open reads the headers of the quarantine in dataDirectory. It creates nothing, so it succeeds on a full disk.
func Open(fileSystem vfs.FS, dataDirectory string, maxRoutineSize int64) (*Store, error) {
	s := &Store{fileSystem: fileSystem, path: fileSystem.PathJoin(dataDirectory, DirectoryName), maxRoutineSize: maxRoutineSize}
	files, temporaryNames, err := s.listFiles()
	for _, name := range temporaryNames {
		err = errors.Join(err, fileSystem.Remove(fileSystem.PathJoin(s.path, name)))
	}
	if len(files) > 0 {
		s.lastNumber = files[len(files)-1].Number
	}
	s.files.Store(&files)
	return s, err
}

// ReadShard returns the shard's suffixes in dataDirectory, oldest first, and changes no file. An error names the
// files that were skipped, and accompanies the suffixes of the others.
func ReadShard(fileSystem vfs.FS, dataDirectory string, shard protocol.ShardID) (suffixes []*suffix.Suffix, err error) {
	s := &Store{fileSystem: fileSystem, path: fileSystem.PathJoin(dataDirectory, DirectoryName)}
	files, _, err := s.listFiles()
	for _, file := range files {
		if file.Shard != shard {
			continue
		}
		if saved, readError := s.readSuffix(&file); readError == nil {
			suffixes = append(suffixes, saved)
		} else {
			err = errors.Join(err, readError)
		}
	}
	return suffixes, err
}

// ListFiles never waits for the disk. The caller must not modify the result.
func (s *Store) ListFiles() []File {
	return *s.files.Load()
}

// Save returns once all of suffixes are durable. After an error none counts as saved, and it may be called again.
// If the disk is full, it first deletes the routine suffixes.
func (s *Store) Save(suffixes []*suffix.Suffix) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	err := s.addFiles(suffixes)
	if datadir.IsDiskFull(err) && s.evictFiles(0) == nil {
		err = s.addFiles(suffixes)
	}
	return err
}

func (s *Store) addFiles(suffixes []*suffix.Suffix) error {
	if err := s.fileSystem.MkdirAll(s.path, 0o700); err != nil {
		return err
	}
	added := make([]File, len(suffixes))
	var writes errgroup.Group
	writes.SetLimit(maxConcurrentWrites)
	for i, saved := range suffixes {
		s.lastNumber++
		added[i] = File{Header: saved.Header, Number: s.lastNumber}
		writes.Go(func() error { return s.writeFile(&added[i], saved) })
	}
	if err := errors.Join(writes.Wait(), s.syncDirectory(s.path), s.syncDirectory(s.fileSystem.PathDir(s.path))); err != nil {
		for i := range added {
			_ = s.fileSystem.Remove(s.getPath(&added[i])) // A file that remains is only a duplicate after the next start.
		}
		return err
	}
	s.files.Store(new(slices.Concat(s.ListFiles(), added)))
	return nil
}

// ApplyState classifies the pending suffixes, and deletes the obsolete ones and the oldest routine ones above the limit.
// getLineage is that of suffix.Suffix.Reclassify.
func (s *Store) ApplyState(state *cluster.State, getLineage func(protocol.CopyID) lineage.Lineage) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	err := s.removeFiles(func(file *File) bool { return file.IsObsolete(state) })
	files := slices.Clone(s.ListFiles())
	for i, file := range files {
		if file.Header = file.Classify(state); file.Header == files[i].Header {
			continue
		}
		saved, rewriteError := s.readSuffix(&file)
		if rewriteError == nil {
			saved.Header = file.Header
			saved.Reclassify(getLineage)
			file.Header = saved.Header
			rewriteError = cmp.Or(s.writeFile(&file, saved), s.syncDirectory(s.path))
		}
		// If the rewrite has failed, the class holds for this process, and the next one decides it again.
		files[i], err = file, errors.Join(err, rewriteError)
	}
	s.files.Store(&files)
	return errors.Join(err, s.evictFiles(s.maxRoutineSize))
}

// Discard durably deletes the files for which isSelected holds.
func (s *Store) Discard(isSelected func(*File) bool) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.removeFiles(isSelected)
}

// evictFiles deletes the oldest routine suffixes until the others have at most maxSize bytes.
func (s *Store) evictFiles(maxSize int64) error {
	var totalSize int64
	for _, file := range slices.Backward(s.ListFiles()) {
		if file.IsEvictable() {
			totalSize += max(file.Size, minChargedSize)
		}
		if totalSize > maxSize {
			return s.removeFiles(func(older *File) bool { return older.IsEvictable() && older.Number <= file.Number })
		}
	}
	return nil
}

// removeFiles keeps all files listed after an error, so that a repetition syncs the directory again.
func (s *Store) removeFiles(isSelected func(*File) bool) error {
	var remaining []File
	for _, file := range s.ListFiles() {
		if !isSelected(&file) {
			remaining = append(remaining, file)
		} else if err := s.fileSystem.Remove(s.getPath(&file)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	if len(remaining) == len(s.ListFiles()) {
		return nil
	}
	if err := s.syncDirectory(s.path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	s.files.Store(&remaining)
	return nil
}
