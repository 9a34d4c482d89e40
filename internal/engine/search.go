package engine

import (
	"cmp"
	"slices"

	"syncset/internal/core/protocol"
)

func (e *Engine) searchDocuments(copyID protocol.CopyID, read *protocol.Read, mode readMode) ([]protocol.Document, uint64, error) {
	if len(read.Routing) > protocol.MaxRoutingLength {
		_, err := e.getDocumentCount(copyID)
		return nil, 0, err
	} else if read.Routing != "" {
		return e.searchHistory(copyID, read, mode)
	} else if !read.ScansShard() {
		documentCount, err := e.getDocumentCount(copyID)
		return nil, documentCount, err
	}
	return e.searchAllRecords(copyID, read, mode, "")
}

// searchAllRecords visits every key with routingPrefix, which can be empty.
func (e *Engine) searchAllRecords(copyID protocol.CopyID, read *protocol.Read, mode readMode, routingPrefix protocol.Key) ([]protocol.Document, uint64, error) {
	v, err := e.openView(copyID, routingPrefix)
	if err != nil {
		return nil, 0, err
	}
	defer v.closeView()
	if mode.isBounded && v.countBufferedRecords()*documentOverheadSize > e.options.maxBoundedSearchSize {
		return nil, 0, ErrNeedsScan // The scan would first sort all of these records.
	}
	return searchScan{read: read, mode: mode}.collectHits(&v)
}

// searchScan is one pass of a search over a view.
type searchScan struct {
	read *protocol.Read
	mode readMode
	// endsWithPage is set if the view starts at the search's cursor and has its order.
	endsWithPage bool
	// maxRecordCount, unless zero, is the number of documents and tombstones above which the scan ends with errLongHistory.
	maxRecordCount int
	// tally, unless nil, gets every document.
	tally *historyTally
}

func (s searchScan) collectHits(v *view) (hits []protocol.Document, matchCount uint64, err error) {
	e, read := v.engine, s.read
	v.tables.IsMemoryOnly, v.tables.IsBounded = s.mode.isMemoryOnly, s.mode.isBounded
	var sortedIDs []string
	if len(read.IDs) > 0 {
		sortedIDs = slices.Sorted(slices.Values(read.IDs))
	}
	collector := hitCollector{read: read, memory: *e.newResultArena(), maxCopiedSize: e.options.maxCandidateSourceSize}
	var stopError error
	visitedSize, recordCount := 0, 0
	// A large source is loaded only once its document is known to be a hit.
	skipSource := func(_ *protocol.Document, sourceSize int) bool {
		visitedSize += sourceSize
		return false
	}
	err = v.scanDocuments("", skipSource, func(document *protocol.Document, _ []byte) bool {
		visitedSize, recordCount = visitedSize+getDocumentSize(document), recordCount+1
		isLarge := visitedSize > e.options.maxBoundedSearchSize
		if s.mode.isExpired != nil && s.mode.isExpired.Load() {
			stopError = ErrQueryExpired
			return false
		} else if s.maxRecordCount > 0 && (recordCount > s.maxRecordCount || isLarge && recordCount > int(read.Limit)) {
			stopError = errLongHistory
			return false
		} else if s.mode.isBounded && isLarge {
			stopError = ErrNeedsScan
			return false
		} else if s.tally != nil {
			s.tally.addDocument(document)
		}
		if !document.IsLive || read.Routing != "" && !document.HasRouting {
			return true
		}
		if _, isListed := slices.BinarySearch(sortedIDs, document.Key.GetID()); sortedIDs != nil && !isListed {
			return true
		}
		matchCount++
		collector.addMatch(document, v.tables.IsImmutable())
		if collector.keySize > maxResultSizeWithKeys {
			stopError = errResultTooLarge
		}
		return stopError == nil && (!s.endsWithPage || matchCount < uint64(read.Limit))
	})
	if err = cmp.Or(err, stopError); err != nil {
		return nil, 0, err
	} else if v.lastKey != "" && matchCount < uint64(read.Limit) {
		return nil, 0, errShortPage
	}
	collector.truncateHits()
	err = collector.loadSources(v)
	return collector.hits, matchCount, err
}

func (e *Engine) getDocumentCount(copyID protocol.CopyID) (uint64, error) {
	c, err := e.lockReadableCopy(copyID)
	if err != nil {
		return 0, err
	}
	defer c.mutex.RUnlock()
	return c.state.DocumentCount, nil
}

// hitCollector keeps the first read.Limit matches in result order, in bounded memory.
type hitCollector struct {
	read *protocol.Read
	hits []protocol.Document
	// worstKey, once set, is the last of read.Limit known hits. Matches beyond it are rejected.
	worstKey protocol.Key
	memory   resultArena
	// keySize is the size of hits without sources; copiedSize counts all candidates so far.
	keySize, copiedSize, maxCopiedSize int
	lacksSources                       bool
}

func (c *hitCollector) compareKeys(a, b protocol.Key) int {
	order := cmp.Compare(a.GetID(), b.GetID())
	if order == 0 {
		order = cmp.Compare(a.GetRouting(), b.GetRouting())
	}
	if c.read.IsDescending {
		return -order
	}
	return order
}

// addMatch copies the key and source of document, unless isImmutable is set.
func (c *hitCollector) addMatch(document *protocol.Document, isImmutable bool) {
	if c.read.Limit == 0 || c.worstKey != "" && c.compareKeys(document.Key, c.worstKey) > 0 {
		return
	}
	if !c.read.IsAfterCursor(document.Key) {
		return
	}
	if c.read.OmitsSource {
		document.Source = nil
	} else if document.Source == nil {
		c.lacksSources = true
	}
	if c.copiedSize += getDocumentSize(document); c.copiedSize > c.maxCopiedSize {
		// A separate allocation lets a displaced candidate's key be collected.
		c.lacksSources = !c.read.OmitsSource
		hit := *document
		hit.Key, hit.Source = protocol.ViewKey([]byte(document.Key)), nil
		c.hits = append(c.hits, hit)
	} else {
		if c.hits == nil {
			c.hits = make([]protocol.Document, 0, min(c.read.Limit, 12))
		}
		if isImmutable {
			c.hits = append(c.hits, *document)
		} else {
			c.hits = append(c.hits, c.memory.cloneDocument(document))
		}
	}
	c.keySize += documentOverheadSize + len(document.Key)
	if len(c.hits) >= 2*int(c.read.Limit) || c.keySize > maxResultSizeWithKeys {
		c.truncateHits()
	}
}

func (c *hitCollector) truncateHits() {
	slices.SortFunc(c.hits, func(a, b protocol.Document) int { return c.compareKeys(a.Key, b.Key) })
	if limit := int(c.read.Limit); len(c.hits) > limit {
		for i := range c.hits[limit:] {
			c.keySize -= documentOverheadSize + len(c.hits[limit+i].Key)
		}
		c.hits, c.worstKey = c.hits[:limit], c.hits[limit-1].Key
	}
}

// loadSources loads the missing sources of the hits from v, and checks the size of the result.
func (c *hitCollector) loadSources(v *view) error {
	sourceSize := 0
	var incomplete map[protocol.Key]*protocol.Document
	if c.lacksSources {
		incomplete = map[protocol.Key]*protocol.Document{}
	}
	for i := range c.hits {
		sourceSize += len(c.hits[i].Source)
		if c.lacksSources && c.hits[i].Source == nil {
			incomplete[c.hits[i].Key] = &c.hits[i]
		}
	}
	if len(incomplete) > 0 {
		needsSource := func(document *protocol.Document, _ int) bool { return incomplete[document.Key] != nil }
		err := v.scanDocuments("", needsSource, func(document *protocol.Document, _ []byte) bool {
			if hit := incomplete[document.Key]; hit != nil {
				sourceSize += len(document.Source)
				*hit = c.memory.cloneDocument(document)
				delete(incomplete, document.Key)
			}
			return len(incomplete) > 0 && !isResultTooLarge(c.keySize, sourceSize)
		})
		if err != nil {
			return err
		}
	}
	if isResultTooLarge(c.keySize, sourceSize) {
		return errResultTooLarge
	}
	return nil
}
