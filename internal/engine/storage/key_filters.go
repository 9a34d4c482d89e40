package storage

import (
	"syncset/internal/core/protocol"
	"syncset/internal/engine/keyfilter"
)

const (
	// A key filter is rebuilt once the reads that it would have saved have cost about as much as the
	// scan: one miss per documentsPerMiss documents, plus minRebuildMissCount.
	documentsPerMiss    = 32
	minRebuildMissCount = 256
	rebuildBatchSize    = 4096
)

// filterKind selects one of the in-memory filters of a copy's part of the database.
// They are separate because an index that is no
// longer written needs only the much smaller routingFilter, and one without histories only wholeKeyFilter.
type filterKind int

const (
	wholeKeyFilter filterKind = iota
	routingFilter
	filterKindCount
)

// hashLists collects the hashes of ascending keys and of their routing prefixes.
type hashLists [filterKindCount][]uint64

func (l *hashLists) addKey(key protocol.Key) {
	l[wholeKeyFilter] = append(l[wholeKeyFilter], keyfilter.ComputeHash(key))
	if hashes, hash := l[routingFilter], keyfilter.ComputeHash(key.GetRoutingPrefix()); len(hashes) == 0 || hash != hashes[len(hashes)-1] {
		l[routingFilter] = append(hashes, hash)
	}
}

func (c *storedCopy) discardFilters() {
	for _, filter := range c.filters {
		filter.Discard()
	}
}

// recordMisses starts a rebuild of one of the copy's filters once that pays off. It requires s.mutex.
func (s *Store) recordMisses(copyID protocol.CopyID, c *storedCopy, missCounts [filterKindCount]uint64) {
	for kind := range filterKindCount {
		c.missCounts[kind] += missCounts[kind]
		if c.missCounts[kind] >= minRebuildMissCount+c.current.state.DocumentCount/documentsPerMiss && s.lifetime.Err() == nil && s.rebuildMutex.TryLock() {
			s.background.Go(func() {
				defer s.rebuildMutex.Unlock()
				s.reportReadError(copyID, s.rebuildFilter(copyID, c, kind))
				s.mutex.Lock()
				defer s.mutex.Unlock()
				c.missCounts[kind] = 0
			})
		}
	}
}

func (s *Store) rebuildFilter(copyID protocol.CopyID, c *storedCopy, kind filterKind) error {
	// With commitMutex, every key is either in the view or added to the filter by a later commit.
	s.commitMutex.Lock()
	filter, documentCount := c.filters[kind].BeginRebuild(), int64(c.current.state.DocumentCount)
	if filter == nil || s.copies[copyID] != c || !c.current.usesDatabase() {
		s.commitMutex.Unlock()
		return nil
	}
	s.mutex.Lock()
	c.filters[kind] = filter
	s.mutex.Unlock()
	v := s.OpenView(copyID)
	defer v.Close()
	s.commitMutex.Unlock()

	var hashes hashLists
	isReserved := false
	err := v.database.scanRange("", stateTag, func(key protocol.Key, _ []byte) bool {
		if hashes.addKey(key); len(hashes[wholeKeyFilter]) < rebuildBatchSize {
			return true
		}
		if !isReserved { // The first batch gives the hashes per document. Half as many again allow for growth.
			filter.Reserve(documentCount * int64(len(hashes[kind])) / rebuildBatchSize * 3 / 2)
			isReserved = true
		}
		filter.AddHashes(hashes[kind])
		hashes = hashLists{hashes[0][:0], hashes[1][:0]}
		return !filter.IsDiscarded() && s.lifetime.Err() == nil
	})
	if filter.AddHashes(hashes[kind]); err != nil || s.lifetime.Err() != nil {
		filter.Discard()
	}
	filter.EndRebuild()
	return err
}
