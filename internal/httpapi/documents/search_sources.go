package documents

import (
	"cmp"
	"errors"
	"maps"
	"net/http"
	"slices"

	"syncset/internal/core/document"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/rest"
)

var errHitChanged = errors.New("a hit was written again before its source was read")

// isTooLarge reports whether a read that failed with err might succeed with fewer documents.
func isTooLarge(err error) bool {
	return errors.Is(err, errResultTooLarge) || err != nil && rest.ToError(err).Status == http.StatusRequestEntityTooLarge
}

// executeReads requires reads in shard order, and reorders them. The result may have one hit after the page.
//
// A scan of several shards first finds the hits, and then reads the sources of only those on the page. If one has
// changed in between, the shards are scanned again with their sources, so each shard's hits are from one moment.
// Any other search does so only if its sources exceed a limit, since a shard also returns hits that are not on the page.
func (h *handlers) executeReads(call *rest.Call, s *search, reads []shardRead, checksCatalog bool) (searchResult, error) {
	needsSource := s.selection.needsSource()
	if !needsSource || s.size == 0 {
		return h.executeRounds(call, s, reads, checksCatalog, needsSource)
	}
	availableSize, findsHitsFirst := call.GetAvailableMemory(), len(reads) > 1 && reads[0].routing == ""
	if !findsHitsFirst {
		result, err := h.executeRounds(call, s, slices.Clone(reads), checksCatalog, true)
		// The response repeats the page's sources, and the other hits may have left no memory for that.
		pageSize, remainingSize := getSourceSize(s.selectPage(result.hits)), call.GetAvailableMemory()
		lacksOutputMemory := err == nil && pageSize > remainingSize && availableSize-remainingSize > pageSize+maxUnsortedSize
		if !isTooLarge(err) && !lacksOutputMemory {
			return result, err
		}
		call.ReleaseMemory(availableSize - call.GetAvailableMemory())
	}
	result, err := h.executeRounds(call, s, slices.Clone(reads), checksCatalog, false)
	if err == nil {
		page := s.selectPage(result.hits)
		err = call.RetryWithMemory(func() error { return h.loadSources(call, page) }) // This spares a second scan.
	}
	if !errors.Is(err, errHitChanged) {
		return result, err
	}
	call.ReleaseMemory(availableSize - call.GetAvailableMemory())
	return h.executeRounds(call, s, reads, checksCatalog, true)
}

func (s *search) selectPage(hits []hit) []hit {
	return hits[min(s.from, len(hits)):min(s.from+s.size, len(hits))]
}

// loadSources reads the sources of hits by their keys.
func (h *handlers) loadSources(call *rest.Call, hits []hit) error {
	hitsByShard, keySize := map[protocol.ShardID][]hit{}, 0
	for _, found := range hits {
		shard := document.GetShardID(found.index, found.document.Key.GetRouting())
		hitsByShard[shard], keySize = append(hitsByShard[shard], found), keySize+found.document.GetResultSize()
	}
	budget := resultBudget{call: call}
	var requests []protocol.Request
	for _, shard := range slices.Sorted(maps.Keys(hitsByShard)) {
		read := &protocol.Read{Kind: protocol.ReadKeys}
		for _, found := range hitsByShard[shard] {
			read.Keys = append(read.Keys, found.document.Key)
		}
		requests = append(requests, protocol.Request{Shard: shard, Read: read, ResultBudget: &budget})
	}
	if len(requests) == 0 {
		return nil
	}
	err := h.catalog.ExecuteRequests(requests, call.GetDeadline(), false)
	if budget.reservedSize+budget.refusedSize-keySize > maxResultSize {
		return errResultTooLarge
	} else if err = cmp.Or(err, budget.err); err != nil {
		return err
	}
	for i := range requests {
		result, shardHits := &requests[i].ReadResult, hitsByShard[requests[i].Shard]
		if result.Outcome == protocol.OutcomeIndexDeleted {
			return errIndicesChanged
		} else if result.Outcome != protocol.OutcomeOK {
			return newReadError(&requests[i], shardHits[0].index)
		}
		for j, found := range shardHits {
			if current := &result.Documents[j]; !current.IsLive || current.Position != found.document.Position {
				return errHitChanged
			}
			found.document.Source = result.Documents[j].Source
		}
	}
	return nil
}
