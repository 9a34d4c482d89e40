package storage

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"syncset/internal/core/protocol"
)

// repairMetadata writes the copy's manifest and the catalog's files again from memory, if they are missing,
// unreadable or different. Only Open reads them otherwise. The next validation repeats a failed repair.
func (s *Store) repairMetadata(copyID protocol.CopyID) {
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	if s.fileSystem.getFailure() != nil {
		return
	}
	if err := errors.Join(s.repairManifest(copyID), s.repairCatalogFile(0), s.repairCatalogFile(1)); err != nil {
		s.options.Logger.Warn("cannot repair the engine's metadata", "copy", copyID, "error", err)
	}
}

func (s *Store) repairManifest(copyID protocol.CopyID) error {
	c := s.copies[copyID] // Changes of the map and of c.current also hold commitMutex.
	if c == nil || c.hasLostTables || !c.current.hasManifest {
		return nil
	}
	stored, err := s.loadManifest(registryEntry{id: copyID, shard: c.current.state.Shard, hasManifest: true})
	if err == nil && bytes.Equal(stored.Encode(), c.current.buildManifest().Encode()) {
		return nil
	}
	s.options.Logger.Warn("rewriting a manifest that is missing or invalid", "path", s.getManifestPath(copyID), "error", err)
	return s.writeManifests(map[protocol.CopyID]*version{copyID: c.current})
}

func (s *Store) repairCatalogFile(index int) error {
	c, fileSystem := s.registry, s.options.FS
	_, entries, err := readCatalog(fileSystem, c.paths[index])
	if err == nil && slices.Equal(entries, c.entries) {
		return nil
	}
	s.options.Logger.Warn("rewriting a catalog that is missing or invalid", "path", c.paths[index], "error", err)
	file, err := fileSystem.OpenReadWrite(c.paths[index], vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_ = c.files[index].Close() // All its writes were synced.
	c.files[index] = file
	if err := c.writeFile(index, c.entries); IsDiskFull(err) {
		return err
	} else if err != nil {
		return s.fileSystem.recordFailure(err)
	}
	return syncDirectory(s.fileSystem, s.options.Directory)
}
