package storage

import (
	"syncset/internal/core/protocol"
	"syncset/internal/engine/table"
)

// LinkClosedPartitions stages, for an empty copy, the closed partitions of the other copies of its shard, as hard
// links. StageTable checks their hashes like those of any file from before a restart. A table that cannot be linked
// is left to the transfer. It calls throttle for each table.
func (s *Store) LinkClosedPartitions(copyID protocol.CopyID, throttle func(size int) error) error {
	donors, err := s.acquireDonors(copyID)
	// A file must not be linked once its deletion has begun, which can truncate it.
	for _, donor := range donors {
		defer s.releaseVersion(donor)
	}
	stagedSizes := s.GetStagedSizes(copyID)
	for _, donor := range donors {
		for _, t := range donor.listClosedTables() {
			if err := throttle(0); err != nil {
				return err
			}
			path := s.getStagedPath(copyID, s.lastTableNumber.Add(1), t.Hash, completeSuffix)
			if stagedSizes[t.Hash] < t.Size && s.options.FS.Link(t.Path, path) == nil {
				s.addStagedTable(copyID, t.Hash, stagedTable{path: path, size: t.Size, isComplete: true})
			}
		}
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

// listClosedTables returns the tables that are normally the same on all copies.
func (v *version) listClosedTables() (tables []*table.Table) {
	for _, r := range v.runs {
		if r.IsFullyCompacted {
			tables = append(tables, r.tables...)
		}
	}
	return tables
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
