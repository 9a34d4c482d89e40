package storage

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"syncset/internal/core/partition"
	"syncset/internal/core/protocol"
	"syncset/internal/engine/table"
	"syncset/internal/query/postings"
)

// Salvager reads what is left of the copies in a directory. It needs no manifest, and changes no file.
type Salvager struct {
	// store serves only for paths and manifests.
	store   *Store
	entries []registryEntry
}

// OpenSalvager reads the catalog of the store in directory.
func OpenSalvager(fileSystem vfs.FS, directory string) (*Salvager, error) {
	s := &Salvager{store: &Store{options: Options{FS: fileSystem, Directory: directory}}}
	var newestGeneration uint64
	var readErrors error
	for _, name := range catalogNames {
		generation, entries, err := readCatalog(fileSystem, s.store.getPath(name))
		if readErrors = errors.Join(readErrors, err); generation > newestGeneration {
			newestGeneration, s.entries = generation, entries
		}
	}
	if newestGeneration == 0 {
		return nil, fmt.Errorf("%s has no intact catalog: %w", directory, readErrors)
	}
	return s, nil
}

// ListCopies returns the ids of the shard's copies.
func (s *Salvager) ListCopies(shard protocol.ShardID) (copyIDs []protocol.CopyID) {
	for _, entry := range s.entries {
		if entry.shard == shard {
			copyIDs = append(copyIDs, entry.id)
		}
	}
	return copyIDs
}

// loadManifest returns nil if the copy's manifest is missing, unreadable or that of another shard.
func (s *Salvager) loadManifest(copyID protocol.CopyID) *Manifest {
	entry := registryEntry{id: copyID}
	if index, exists := slices.BinarySearchFunc(s.entries, entry, compareCatalogEntries); exists {
		entry = s.entries[index]
	}
	manifest, _ := s.store.loadManifest(entry)
	return manifest
}

// listMisplacedPaths returns the paths of the manifest's tables whose files are other tables. manifest may be nil.
func (s *Salvager) listMisplacedPaths(copyID protocol.CopyID, manifest *Manifest) (paths []string) {
	if manifest == nil {
		return nil
	}
	for _, info := range manifest.ListTables() {
		if path := s.store.getTablePath(copyID, info.Number); table.IsMisplaced(s.store.options.FS, path, &info) {
			paths = append(paths, path)
		}
	}
	return paths
}

// ReadSummary returns the summary in the copy's manifest, which is zero if that is missing or unreadable, and whether
// every table of that manifest exists.
func (s *Salvager) ReadSummary(copyID protocol.CopyID) (summary partition.Summary, hasAllTables bool) {
	manifest := s.loadManifest(copyID)
	if manifest == nil {
		return summary, false
	}
	misplacedPaths := s.listMisplacedPaths(copyID, manifest)
	isMissing := func(info table.Info) bool {
		path := s.store.getTablePath(copyID, info.Number)
		_, err := s.store.options.FS.Stat(path)
		return err != nil || slices.Contains(misplacedPaths, path)
	}
	return manifest.Summary, !slices.ContainsFunc(manifest.Runs, func(run Run) bool { return run.IsExternal || slices.ContainsFunc(run.Tables, isMissing) })
}

// VisitDocuments visits every readable version of the copy's documents and tombstones, in any order and in
// quarantined tables too. The argument of visit is valid only during the call. The errors name what was skipped.
func (s *Salvager) VisitDocuments(copyID protocol.CopyID, visit func(*protocol.Document)) error {
	return s.visitTables(copyID, func(name string) bool { return !strings.Contains(name, stagedInfix) }, visit)
}

// VisitStagedDocuments is VisitDocuments for the complete tables of an unfinished rebuild or restore.
func (s *Salvager) VisitStagedDocuments(copyID protocol.CopyID, visit func(*protocol.Document)) error {
	return s.visitTables(copyID, func(name string) bool {
		return strings.Contains(name, stagedInfix) && !strings.HasSuffix(name, partialSuffix)
	}, visit)
}

func (s *Salvager) visitTables(copyID protocol.CopyID, isSelected func(name string) bool, visit func(*protocol.Document)) (err error) {
	visitRecord := func(key protocol.Key, value []byte) error {
		if postings.IsPostingKey(key) {
			return nil
		}
		document, err := DecodeValue(key, value)
		if err == nil {
			visit(&document)
		}
		return err
	}
	visitEntry := func(pebbleKey, value []byte) error {
		if owner, key := decodeVersion1Key(pebbleKey); owner == copyID && IsStorableKey(key) {
			return visitRecord(key, value)
		}
		return nil
	}
	misplacedPaths := s.listMisplacedPaths(copyID, s.loadManifest(copyID))
	fileSystem, directories := s.store.options.FS, []string{s.store.getPath()}
	quarantined, _ := fileSystem.List(s.store.getPath(quarantineName)) // It rarely exists.
	for _, name := range quarantined {
		directories = append(directories, s.store.getPath(quarantineName, name))
	}
	for _, directory := range directories {
		names, listError := fileSystem.List(directory)
		err = errors.Join(err, listError)
		for _, name := range slices.DeleteFunc(names, func(name string) bool { return !isTablePath(name) || !isSelected(name) }) {
			switch path := fileSystem.PathJoin(directory, name); {
			case slices.Contains(misplacedPaths, path):
				err = errors.Join(err, fmt.Errorf("%s is another table than the manifest of copy %d lists", path, copyID))
			case strings.HasPrefix(name, fmt.Sprint(copyFilePrefix, copyID, "-")):
				err = errors.Join(err, table.SalvageRecords(fileSystem, path, visitRecord))
			case !strings.HasPrefix(name, copyFilePrefix):
				err = errors.Join(err, table.SalvageEntries(fileSystem, path, newVersion1Comparer(), visitEntry))
			}
		}
	}
	return err
}
