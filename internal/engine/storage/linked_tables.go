package storage

import "syncset/internal/core/protocol"

// LinkOutdatedTables stages, for an empty copy, the tables of the other copies of its shard, as hard
// links. StageTable checks their hashes like those of any file from before a restart. A table that cannot be linked
// is left to the transfer. It calls throttle for each table.
func (s *Store) LinkOutdatedTables(copyID protocol.CopyID, throttle func(size int) error) error {
	donors, err := s.acquireDonors(copyID)
	// A file must not be linked once its deletion has begun, which can truncate it.
	for _, donor := range donors {
		defer s.releaseVersion(donor)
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
				s.addStagedTable(copyID, t.Hash, stagedTable{path: path, size: t.Size, isComplete: true})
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

// acquireDonors returns the current versions of the intact copies that can share tables with copyID.
func (s *Store) acquireDonors(copyID protocol.CopyID) (donors []*version, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	target := s.copies[copyID]
	if target == nil {
		return nil, ErrNotStored
	} else if target.hasRejectedTable {
		return nil, nil
	}
	for _, c := range s.copies {
		if c != target && c.current.state.Shard == target.current.state.Shard && !c.current.state.IsDamaged {
			donors = append(donors, c.current.acquireVersion())
		}
	}
	return donors, nil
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
