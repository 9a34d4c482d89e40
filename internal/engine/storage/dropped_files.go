package storage

import "syncset/internal/core/protocol"

// ListCopiesWithFiles returns the copies of which the directory has a file, whether or not they are in the catalog.
// deletionError is that of a file whose deletion keeps failing.
func (s *Store) ListCopiesWithFiles() (copyIDs map[protocol.CopyID]bool, deletionError, err error) {
	_, deletionError = s.deleter.checkFinished()
	names, err := s.options.FS.List(s.options.Directory)
	copyIDs = map[protocol.CopyID]bool{}
	for _, name := range names {
		if copyID, _ := parseCopyFileName(name); copyID != 0 {
			copyIDs[copyID] = true
		}
	}
	return copyIDs, deletionError, err
}

// SyncDeletions makes the finished deletions durable.
func (s *Store) SyncDeletions() error {
	return syncDirectory(s.fileSystem, s.options.Directory)
}
