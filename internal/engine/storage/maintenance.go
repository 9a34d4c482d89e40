package storage

import (
	"errors"
	"math"
	"strings"

	"syncset/internal/core/protocol"
	"syncset/internal/engine/keyfilter"
	"syncset/internal/timeutil"
)

const (
	defaultLevel0Depth = 12
	// The compaction rate doubles with every two sublevels by which level 0 exceeds Options.Level0Depth
	// plus allowedDepthGrowth. Beyond maxExcessDepth, GetBacklog rises to 1 over backlogDepthRange.
	allowedDepthGrowth           = 4
	maxExcessDepth               = 16
	backlogDepthRange            = 24
	baseCompactionBytesPerSecond = 24 << 20

	// A purge step blocks commits, so it is limited to these numbers of tombstones.
	maxPurgeScanCount   = 1 << 16
	maxPurgeDeleteCount = 1 << 10

	// A key filter is rebuilt once the reads that it would have saved have cost about as much as the
	// scan: one miss per documentsPerMiss documents, plus minRebuildMissCount.
	documentsPerMiss    = 32
	minRebuildMissCount = 256
	rebuildBatchSize    = 4096
)

// GetBacklog returns how far compactions lag behind flushes, from 0 (not at all) to 1.
func (s *Store) GetBacklog() float64 {
	return min(max(float64(s.excessDepth.Load()-maxExcessDepth)/backlogDepthRange, 0), 1)
}

func (s *Store) setLevel0Depth(depth int64) {
	s.excessDepth.Store(max(depth-int64(s.options.Level0Depth)-allowedDepthGrowth, 0))
	excess := min(s.excessDepth.Load(), maxExcessDepth)
	s.fileSystem.compactionBytesPerSecond.Store(int64(baseCompactionBytesPerSecond * math.Exp2(float64(excess)/2)))
}

func (s *Store) signalMaintenance() {
	select {
	case s.maintenanceSignal <- struct{}{}:
	default:
	}
}

// runMaintenance runs after every commit and compaction.
func (s *Store) runMaintenance() {
	for {
		select {
		case <-s.maintenanceSignal:
		case <-s.lifetime.Done():
			return
		}
		s.setLevel0Depth(int64(s.database.Metrics().Levels[0].Sublevels))
		s.invalidateViews()
		if copyID, isFound := s.findPurgeableCopy(); isFound && s.fileSystem.getFailure() == nil {
			if err := s.runPurgeStep(copyID); err != nil {
				s.reportReadError(copyID, err)
				timeutil.SleepFor(s.lifetime, compactionRetryInterval)
			}
			s.signalMaintenance()
		}
	}
}

func (s *Store) reportReadError(copyID protocol.CopyID, err error) {
	if errors.Is(err, ErrCorrupted) {
		s.options.OnCorrupted(copyID, err)
	}
}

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
		if c.state.PurgeHorizon > c.purge.finishedHorizon && !c.state.IsDamaged {
			return copyID, true
		}
	}
	return 0, false
}

// runPurgeStep deletes some purged tombstones. commitMutex keeps a flush from replacing one of them
// between its check and its deletion.
func (s *Store) runPurgeStep(copyID protocol.CopyID) error {
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	c := s.copies[copyID] // Changes of the map and of c.state also hold commitMutex.
	if c == nil {
		return nil
	}
	progress := c.purge
	if progress.nextKey == "" {
		progress.horizon, progress.nextKey = c.state.PurgeHorizon, tombstoneTag
	}
	v := s.OpenView(copyID)
	defer v.Close()
	keys, nextKey, err := listPurgedKeys(v, progress)
	if err != nil {
		return err
	}
	deletions := s.CreateTable(copyID)
	defer deletions.Discard()
	for _, key := range keys {
		value, err := v.Get(key)
		if err == nil && IsPurged(value, progress.horizon) {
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
	err = v.scanRange(progress.nextKey, tombstoneTag+stateTag, func(indexKey protocol.Key, value []byte) bool {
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

// recordMisses starts a rebuild of the copy's key filter once that pays off. It requires s.mutex.
func (s *Store) recordMisses(copyID protocol.CopyID, c *storedCopy, missCount uint64) {
	c.missCount += missCount
	if c.missCount >= minRebuildMissCount+c.state.DocumentCount/documentsPerMiss && s.rebuildMutex.TryLock() {
		c.missCount = 0
		s.background.Go(func() {
			defer s.rebuildMutex.Unlock()
			s.reportReadError(copyID, s.rebuildFilter(copyID, c))
		})
	}
}

func (s *Store) rebuildFilter(copyID protocol.CopyID, c *storedCopy) error {
	// With commitMutex, every key is either in the view or added to the filter by a later commit.
	s.commitMutex.Lock()
	s.mutex.Lock()
	isNeeded := s.copies[copyID] == c && (c.filter == nil || c.filter.IsDiscarded())
	filter, documentCount := s.filterBudget.NewFilter(), c.state.DocumentCount
	if isNeeded {
		c.filter, c.isFilterComplete = filter, false
	}
	s.mutex.Unlock()
	v := s.OpenView(copyID)
	defer v.Close()
	if isNeeded {
		filter.Reserve(int(documentCount + documentCount/2))
	}
	s.commitMutex.Unlock()
	if !isNeeded || filter.IsDiscarded() {
		return nil
	}
	var hashes hashList
	err := v.Scan("", "", func(key protocol.Key, _ []byte) bool {
		if hashes.addKey(key); len(hashes.values) < rebuildBatchSize {
			return true
		}
		filter.AddHashes(hashes.values)
		hashes.values = hashes.values[:0]
		if s.lifetime.Err() != nil {
			filter.Discard()
		}
		return !filter.IsDiscarded()
	})
	filter.AddHashes(hashes.values)
	if err != nil {
		filter.Discard()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	c.isFilterComplete, c.missCount = true, 0
	return err
}

// hashList collects the filter hashes of ascending keys and of their routing prefixes.
type hashList struct {
	values              []uint64
	previousRoutingHash uint64
}

func (l *hashList) addKey(key protocol.Key) {
	if hash := keyfilter.ComputeHash(key.GetRoutingPrefix()); hash != l.previousRoutingHash || len(l.values) == 0 {
		l.values, l.previousRoutingHash = append(l.values, hash), hash
	}
	l.values = append(l.values, keyfilter.ComputeHash(key))
}
