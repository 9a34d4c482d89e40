package engine

import (
	"errors"
	"slices"

	"syncset/internal/core/protocol"
	"syncset/internal/engine/writebuffer"
)

// These errors end one attempt of searchHistory.
var (
	errLongHistory = errors.New("the history is too long to count for each page")
	errNotIndexed  = errors.New("a write buffer has not indexed the history")
	errShortPage   = errors.New("the selected records of the write buffers do not fill the page")
)

// searchHistory searches the documents of read.Routing. It visits about as many as it returns, except for the first count of a long history.
func (e *Engine) searchHistory(copyID protocol.CopyID, read *protocol.Read, mode readMode) ([]protocol.Document, uint64, error) {
	if len(read.IDs) > 0 {
		return e.searchHistoryByIDs(copyID, read, mode)
	}
	page := writebuffer.Page{Prefix: protocol.NewRoutingPrefix(read.Routing), MaxCount: int(read.Limit) + 1, MaxIndexedCount: e.options.maxIndexedKeyCount}
	for {
		hits, totalCount, err := e.searchPage(copyID, read, mode, page)
		switch {
		case errors.Is(err, errLongHistory):
			return e.countHistory(copyID, read, mode, page.Prefix)
		case errors.Is(err, errShortPage):
			if page.MaxCount *= 4; mode.isBounded && page.MaxCount*documentOverheadSize > e.options.maxBoundedSearchSize {
				return nil, 0, ErrNeedsScan
			}
		case errors.Is(err, errNotIndexed):
			if page.MaxIndexedCount += page.MaxIndexedCount/64 + 1; mode.isBounded { // The growth outpaces any rate of writes.
				return nil, 0, ErrNeedsScan
			}
		default:
			return hits, totalCount, err
		}
	}
}

// searchPage reads only the hits if the total is known or not needed, and otherwise the whole of a short history.
func (e *Engine) searchPage(copyID protocol.CopyID, read *protocol.Read, mode readMode, page writebuffer.Page) ([]protocol.Document, uint64, error) {
	c, err := e.lockReadableCopy(copyID)
	if err != nil {
		return nil, 0, err
	}
	scan := searchScan{read: read, mode: mode}
	totalCount, isCounted := c.historyCounts.getCount(page.Prefix, c.state.ExpiryHorizon)
	if scan.endsWithPage = (isCounted || read.OmitsTotal) && len(read.Keys) == 0; !scan.endsWithPage {
		scan.maxRecordCount = int(read.Limit) + e.options.maxUncountedLength
		page.MaxCount = scan.maxRecordCount
	} else if page.IsDescending = read.IsDescending; read.After != "" {
		page.After = page.Prefix + protocol.Key(read.After)
	}
	if scan.endsWithPage && read.Limit == 0 {
		c.mutex.RUnlock()
		return nil, totalCount, nil
	}
	v, err := e.capturePage(c, &page)
	if c.mutex.RUnlock(); err != nil {
		return nil, 0, err
	}
	defer v.closeView()
	if !scan.endsWithPage && v.lastKey != "" {
		return nil, 0, errLongHistory
	}
	hits, matchCount, err := scan.collectHits(&v)
	if !scan.endsWithPage {
		totalCount = matchCount
	}
	return hits, totalCount, err
}

// capturePage is captureView for page, with up to page.MaxCount records of each write buffer.
func (e *Engine) capturePage(c *shardCopy, page *writebuffer.Page) (view, error) {
	v := e.captureTables(c)
	v.routingPrefix, v.isPage, v.pageRange.After, v.pageRange.IsDescending = page.Prefix, true, page.After, page.IsDescending
	v.pageRange.AfterSeqNo = c.state.ExpiryHorizon // An earlier record is no live document, and hides none.
	for index := range len(c.frozen) + 1 {
		buffer := c.active
		if index < len(c.frozen) {
			buffer = c.frozen[index].Buffer
		}
		records, hasMore, isIndexed := buffer.SelectPage(page)
		if !isIndexed {
			v.closeView()
			return view{}, errNotIndexed
		} else if records.GetCount() == 0 {
			continue
		}
		v.buffers = append(v.buffers, bufferedRun{Records: records})
		if lastKey, _ := records.GetRecord(records.GetCount() - 1); hasMore && (v.lastKey == "" || v.pageRange.IsBefore(lastKey, v.lastKey)) {
			v.lastKey = lastKey
		}
	}
	return v, nil
}

// countHistory searches a whole history, and keeps its count for later pages.
func (e *Engine) countHistory(copyID protocol.CopyID, read *protocol.Read, mode readMode, prefix protocol.Key) ([]protocol.Document, uint64, error) {
	if mode.isBounded {
		return nil, 0, ErrNeedsScan
	}
	c := e.findCopy(copyID)
	if c == nil {
		return nil, 0, newCopyError(copyID, ErrUnknownCopy)
	}
	c.mutex.Lock()
	if err := c.checkUsable(); err != nil {
		c.mutex.Unlock()
		return nil, 0, err
	}
	v, count := e.captureView(c, prefix), c.historyCounts.startScan(prefix, e.options.maxCountedHistoryCount)
	scan := searchScan{read: read, mode: mode, tally: newHistoryTally(&c.state.Summary)}
	c.mutex.Unlock()
	defer v.closeView()

	hits, totalCount, err := scan.collectHits(&v)
	if count != nil {
		if err != nil {
			scan.tally = nil
		}
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.historyCounts.finishScan(prefix, count, scan.tally, &c.state.Summary)
	}
	return hits, totalCount, err
}

// searchHistoryByIDs reads the listed documents by their keys, unless together they exceed the size of a result.
func (e *Engine) searchHistoryByIDs(copyID protocol.CopyID, read *protocol.Read, mode readMode) ([]protocol.Document, uint64, error) {
	byKeys := protocol.Read{OmitsSource: read.OmitsSource || read.Limit == 0}
	for _, id := range slices.Compact(slices.Sorted(slices.Values(read.IDs))) {
		byKeys.Keys = append(byKeys.Keys, protocol.NewKey(read.Routing, id))
	}
	documents, err := e.readKeys(copyID, &byKeys, mode)
	if errors.Is(err, errResultTooLarge) {
		return e.searchAllRecords(copyID, read, mode, protocol.NewRoutingPrefix(read.Routing))
	} else if err != nil {
		return nil, 0, err
	}
	matches := slices.DeleteFunc(documents, func(document protocol.Document) bool { return !document.IsLive || !document.HasRouting })
	totalCount := uint64(len(matches))
	if matches = slices.DeleteFunc(matches, func(document protocol.Document) bool { return !read.IsAfterCursor(document.Key) }); read.IsDescending {
		slices.Reverse(matches)
	}
	return append([]protocol.Document(nil), matches[:min(len(matches), int(read.Limit))]...), totalCount, nil
}
