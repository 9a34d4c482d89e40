package storage

import (
	"errors"
	"strings"

	"syncset/internal/core/protocol"
)

// A purge step blocks commits, so it is limited to these numbers of tombstones.
const (
	maxPurgeScanCount   = 1 << 16
	maxPurgeDeleteCount = 1 << 10
)

// purgeProgress tracks the passes over a copy's tombstone index. Only runMaintenance changes it.
type purgeProgress struct {
	// All tombstones through finishedHorizon are deleted, and those through horizon before nextKey.
	finishedHorizon, horizon uint64
	// nextKey is empty between passes.
	nextKey protocol.Key
}

func (s *Store) findPurgeableCopy() (protocol.CopyID, bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for copyID, c := range s.copies {
		if state := &c.current.state; state.PurgeHorizon > c.purge.finishedHorizon && !state.IsDamaged && c.current.usesDatabase() {
			return copyID, true
		}
	}
	return 0, false
}

// runPurgeStep deletes some purged tombstones from the database. commitMutex keeps a flush from replacing one of them
// between its check and its deletion.
func (s *Store) runPurgeStep(copyID protocol.CopyID) error {
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	c := s.copies[copyID] // Changes of the map and of c.current also hold commitMutex.
	if c == nil || c.current.hasManifest {
		return nil
	}
	progress := c.purge
	if progress.nextKey == "" {
		progress.horizon, progress.nextKey = c.current.state.PurgeHorizon, tombstoneTag
	}
	v := s.OpenView(copyID)
	defer v.Close()
	keys, nextKey, err := listPurgedKeys(v, progress)
	if err != nil {
		return err
	}
	deletions := s.newDatabaseWriter(copyID)
	defer deletions.discardFiles()
	for _, key := range keys {
		value, err := v.Get(key)
		if seqNo, isLive := PeekValue(value); value != nil && !isLive && seqNo <= progress.horizon {
			err = deletions.records.addRecord(deletions.encodeKey("", key), nil)
		}
		if err = errors.Join(err, deletions.tombstones.addRecord(deletions.encodeKey(tombstoneTag, key), nil)); err != nil {
			return err
		}
	}
	if err = deletions.finishFiles(); err == nil {
		err = s.ingestTables(deletions.listPaths())
	}
	if err == nil {
		if progress.nextKey = nextKey; nextKey == "" {
			progress.finishedHorizon = progress.horizon
		}
		c.purge = progress
	}
	return err
}

// listPurgedKeys returns keys that had a purged tombstone, and where the pass continues.
func listPurgedKeys(v *View, progress purgeProgress) (keys []protocol.Key, nextKey protocol.Key, err error) {
	scanCount := 0
	err = v.database.scanRange(progress.nextKey, tombstoneTag+stateTag, func(indexKey protocol.Key, value []byte) bool {
		if scanCount++; scanCount > maxPurgeScanCount || len(keys) == maxPurgeDeleteCount {
			nextKey = protocol.Key(strings.Clone(string(indexKey)))
			return false
		}
		if input := (decoder{remaining: value}); input.readUvarint() <= progress.horizon {
			keys = append(keys, protocol.Key(strings.Clone(string(indexKey[len(tombstoneTag):]))))
		}
		return true
	})
	return keys, nextKey, err
}
