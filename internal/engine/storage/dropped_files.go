package storage

import (
	"errors"
	"fmt"
	"io/fs"

	"syncset/internal/core/protocol"
)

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

// CheckQuarantineEmpty fails while the quarantine directory exists. Its tables can hold the documents of any copy.
func (s *Store) CheckQuarantineEmpty() error {
	path := s.getPath(quarantineName)
	if _, err := s.options.FS.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return fmt.Errorf("%s keeps tables of version 1, which may hold deleted documents of any index; repeat the request once no copy on the node is damaged, "+
		"or salvage the damaged copies and delete that directory", path)
}

// SyncDeletions makes the finished deletions durable.
func (s *Store) SyncDeletions() error {
	return syncDirectory(s.fileSystem, s.options.Directory)
}
