package storage

import (
	"slices"

	"syncset/internal/core/protocol"
)

// LinkOutdatedTables stages, for an empty copy, the tables of the other copies of its shard, as hard
// links. StageTable checks their hashes like those of any file from before a restart, except for the tables of
// predecessorID. A table that cannot be linked is left to the transfer. It calls throttle for each table.
func (s *Store) LinkOutdatedTables(copyID, predecessorID protocol.CopyID, throttle func(size int) error) error {
	donors, err := s.acquireDonors(copyID, predecessorID)
	// A file must not be linked once its deletion has begun, which can truncate it.
	for _, donor := range donors {
		defer s.releaseVersion(donor.version)
	}
	stagedSizes := s.GetStagedSizes(copyID)
	var manifests []*Manifest
	for _, donor := range donors {
		manifests = append(manifests, donor.buildManifest())
		for t := range donor.listTables() {
			if err := throttle(0); err != nil {
				return err
			}
			path := s.getStagedPath(copyID, s.lastTableNumber.Add(1), t.Hash, completeSuffix)
			if stagedSizes[t.Hash] < t.Size && s.options.FS.Link(t.Path, path) == nil {
				s.addStagedTable(copyID, t.Hash, stagedTable{path: path, size: t.Size, isComplete: true, predecessor: donor.predecessor})
			}
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if c := s.copies[copyID]; c != nil && len(manifests) > 0 {
		c.linkedManifests = manifests
	}
	return err
}

// donorVersion is the version of a copy whose tables are linked. predecessor is that copy if they need no check, or nil.
type donorVersion struct {
	*version
	predecessor *storedCopy
}

// acquireDonors returns the current versions of the intact copies that can share tables with copyID. That of predecessorID is first.
func (s *Store) acquireDonors(copyID, predecessorID protocol.CopyID) (donors []donorVersion, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	target := s.copies[copyID]
	if target == nil {
		return nil, ErrNotStored
	} else if target.hasRejectedTable {
		return nil, nil
	}
	for id, c := range s.copies {
		switch {
		case c == target || c.current.state.Shard != target.current.state.Shard || c.current.state.IsDamaged:
		case id == predecessorID:
			donors = slices.Insert(donors, 0, donorVersion{c.current.acquireVersion(), c})
		default:
			donors = append(donors, donorVersion{version: c.current.acquireVersion()})
		}
	}
	return donors, nil
}

// DistrustTables makes all links to the copy's tables need a check, also those of a running installation. It does not access the disk.
func (s *Store) DistrustTables(copyID protocol.CopyID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if c := s.copies[copyID]; c != nil {
		c.isDistrusted.Store(true)
	}
}

// rejectStagedTable deletes a file that fails its hash or cannot be read, and ends the linking, which could bring it back.
func (s *Store) rejectStagedTable(copyID protocol.CopyID, staged stagedTable) {
	s.deleteStagedTable(staged)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if c := s.copies[copyID]; c != nil && staged.isComplete {
		c.hasRejectedTable = true
	}
}
