package storage

import (
	"errors"
	"fmt"
	"slices"

	"syncset/internal/core/partition"
	"syncset/internal/core/protocol"
)

// loadCopies fails with ErrCorrupted only if the database has lost flushed tables.
func (s *Store) loadCopies() error {
	for _, entry := range s.catalog.entries {
		current := &version{state: CopyState{Shard: entry.shard, IsDamaged: entry.isDamaged}}
		hasLostTables, err := s.loadVersion(entry, current)
		if errors.Is(err, ErrCorrupted) {
			s.options.Logger.Error("copy is damaged", "copy", entry.id, "error", err)
			current.state.IsDamaged, hasLostTables = true, true
		} else if err != nil {
			return err
		} else if hasLostTables && !entry.isDamaged {
			return fmt.Errorf("%w: the database lacks flushed tables of copyID=%d", ErrCorrupted, entry.id)
		}
		s.copies[entry.id] = s.newStoredCopy(current)
		s.copies[entry.id].hasLostTables = hasLostTables
	}
	return nil
}

// loadVersion fills in v from the copy's manifest, or else from the database.
func (s *Store) loadVersion(entry catalogEntry, v *version) (isDatabaseBehind bool, err error) {
	manifest, err := s.loadManifest(entry)
	if v.hasManifest = manifest != nil || err != nil; err != nil {
		return false, err
	}
	if manifest == nil {
		if v.state.Summary, err = s.loadDatabaseSummary(entry.id); v.state.Applied.SeqNo > 0 {
			v.runs, v.databaseSeqNo = []*run{s.openRun(entry.id, Run{IsExternal: true})}, v.state.Applied.SeqNo
		}
		return v.databaseSeqNo < entry.flushedSeqNo, err
	}
	v.state.Summary = manifest.Summary
	for _, description := range manifest.Runs {
		v.runs = append(v.runs, s.openRun(entry.id, description))
	}
	if !v.usesDatabase() {
		return false, nil
	}
	v.databaseSeqNo = v.runs[0].LastSeqNo
	summary, err := s.loadDatabaseSummary(entry.id)
	return summary.Applied.SeqNo < v.databaseSeqNo, err
}

// loadDatabaseSummary returns the zero summary for a copy that has never been flushed to the database.
func (s *Store) loadDatabaseSummary(copyID protocol.CopyID) (partition.Summary, error) {
	encoded, err := s.readState(copyID)
	if err != nil || encoded == nil {
		return partition.Summary{}, err
	}
	input := decoder{remaining: encoded}
	summary := partition.NewUnpartitioned(input.readPosition(), input.readUvarint(), input.readUvarint())
	if input.hasFailed {
		return partition.Summary{}, fmt.Errorf("%w: malformed state", ErrCorrupted)
	}
	return summary, nil
}

func (s *Store) readState(copyID protocol.CopyID) (encoded []byte, err error) {
	if value, closer, err := s.database.Get(appendKey(nil, copyID, stateTag)); err == nil {
		encoded = slices.Clone(value)
		return encoded, closer.Close()
	}
	// Get reads less than an iterator, but can fail on a table of the next copy.
	reader := s.openDatabaseReader(copyID)
	defer reader.closeIterator()
	err = reader.scanRange(stateTag, tombstoneTag, func(_ protocol.Key, value []byte) bool {
		encoded = slices.Clone(value)
		return false
	})
	return encoded, err
}
