package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"syncset/internal/core/protocol"
	"syncset/internal/resources"
)

const (
	copyFilePrefix  = "copy"
	tableNameFormat = copyFilePrefix + "%d-%d" + tableSuffix
	manifestSuffix  = ".manifest"
	temporarySuffix = ".tmp"
)

func (s *Store) getTablePath(copyID protocol.CopyID, number uint64) string {
	return s.getPath(fmt.Sprintf(tableNameFormat, copyID, number))
}

// parseCopyFileName returns zero for each part that name lacks. The name of a manifest has only copyID.
func parseCopyFileName(name string) (copyID protocol.CopyID, number uint64) {
	_, _ = fmt.Sscanf(name, tableNameFormat, &copyID, &number)
	return copyID, number
}

func (s *Store) getManifestPath(copyID protocol.CopyID) string {
	return s.getPath(fmt.Sprint(copyFilePrefix, copyID, manifestSuffix))
}

// maxManifestWriterCount lets the fsyncs of that many manifests share a commit of the file system's journal.
const maxManifestWriterCount = 16

// writeManifests durably replaces the manifests of the given copies, each one atomically. If the error
// is a full disk, none is replaced. It requires commitMutex.
func (s *Store) writeManifests(versions map[protocol.CopyID]*version) error {
	if len(versions) == 0 {
		return nil
	}
	var writers errgroup.Group
	writers.SetLimit(maxManifestWriterCount)
	for copyID, next := range versions {
		content := next.buildManifest().Encode()
		resources.IOManifest.CountBytes(len(content))
		writers.Go(func() error {
			file, err := s.fileSystem.Create(s.getManifestPath(copyID)+temporarySuffix, vfs.WriteCategoryUnspecified)
			if err != nil {
				return err
			}
			_, err = file.Write(content)
			return errors.Join(err, file.SyncData(), file.Close())
		})
	}
	if err := writers.Wait(); err != nil {
		return err
	}
	// The caller discards its tables after an error. So from the first rename on, only calls may fail whose
	// failure stops all deletions, which opening the directory does not.
	directory, err := s.fileSystem.OpenDir(s.options.Directory)
	if err != nil {
		return err
	}
	defer directory.Close()
	// The names of new tables must be durable before a manifest that lists them.
	if err := directory.Sync(); err != nil {
		return err
	}
	for copyID := range versions {
		path := s.getManifestPath(copyID)
		if err := s.fileSystem.runMutation(path, true, func() error { return s.options.FS.Rename(path+temporarySuffix, path) }); err != nil {
			return err
		}
	}
	return directory.Sync()
}

// loadManifest returns nil if the copy has never had one. entry.shard is zero if it is unknown.
func (s *Store) loadManifest(entry registryEntry) (*Manifest, error) {
	file, err := s.options.FS.Open(s.getManifestPath(entry.id))
	if errors.Is(err, fs.ErrNotExist) && !entry.hasManifest {
		return nil, nil
	} else if err != nil {
		return nil, ClassifyReadError(err)
	}
	defer file.Close()
	manifest, err := ReadManifest(file)
	if err == nil && entry.shard != 0 && manifest.Shard != entry.shard {
		err = fmt.Errorf("manifest has Shard=%d, expected %d", manifest.Shard, entry.shard)
	}
	if err != nil {
		return nil, ClassifyReadError(fmt.Errorf("%s: %w", s.getManifestPath(entry.id), err))
	}
	return manifest, nil
}

// reconcileFiles compares the directory with the loaded copies. A missing table damages its copy.
// Files that a crash left unlisted are deleted, except those of a copy whose manifest is unreadable.
func (s *Store) reconcileFiles() error {
	names, err := s.options.FS.List(s.options.Directory)
	if err != nil {
		return err
	}
	isMissing := map[string]protocol.CopyID{}
	for copyID, c := range s.copies {
		for t := range c.current.listTables() {
			isMissing[t.Path] = copyID
			s.lastTableNumber.Store(max(s.lastTableNumber.Load(), t.Number))
		}
	}
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, copyFilePrefix) }) {
		copyID, number := parseCopyFileName(name)
		s.lastTableNumber.Store(max(s.lastTableNumber.Load(), number))
		path, c := s.getPath(name), s.copies[copyID]
		_, isListed := isMissing[path]
		switch delete(isMissing, path); {
		case isListed || c != nil && path == s.getManifestPath(copyID):
		case c != nil && c.hasLostTables:
			c.unlistedPaths = append(c.unlistedPaths, path)
			if info, err := s.options.FS.Stat(path); err == nil {
				c.unlistedSize += uint64(info.Size())
			}
		case s.loadStagedTable(name):
		case isTablePath(name):
			s.deleter.deleteFile(path)
		default:
			err = errors.Join(err, s.options.FS.Remove(path))
		}
	}
	for path, copyID := range isMissing {
		s.options.Logger.Error("copy is damaged", "copy", copyID, "error", "missing table "+path)
		s.copies[copyID].current.state.IsDamaged = true
	}
	return err
}
