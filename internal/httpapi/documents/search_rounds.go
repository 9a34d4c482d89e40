package documents

import (
	"bytes"
	"slices"
	"strings"
	"unsafe"

	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/rest"
)

// A search sends its shard reads in rounds and keeps only the best hits in between, so its memory
// does not grow with the number of shards.
const (
	maxRoundReadCount = 256
	maxRoundHitCount  = 50_000
	// maxRoundRequestSize bounds the bytes of a round's reads, each of which repeats the queried ids.
	maxRoundRequestSize = 4 << 20
	// Hits accumulate over rounds up to maxUnsortedSize bytes, which amortizes the sort.
	maxUnsortedSize = 4 << 20
)

// executeRounds is executeReads with one read of each shard.
func (h *handlers) executeRounds(call *rest.Call, s *search, reads []shardRead, checksCatalog, needsSource bool) (result searchResult, err error) {
	if s.fieldQuery != nil {
		return h.executeQueryRounds(call, s, reads, checksCatalog, needsSource)
	} else if len(reads) == 0 {
		return result, h.catalog.ExecuteRequests(nil, call.GetDeadline(), checksCatalog)
	}
	hitCount, isSingleRead := s.from+s.size, len(reads) == 1
	if s.isSorted && s.size > 0 && (!isSingleRead || s.routings == nil) {
		hitCount++ // The next hit shows whether the last one's sort values need tie-breakers.
	}
	template := protocol.Read{Kind: protocol.ReadSearch, AliasVersion: s.aliasVersion, IDs: s.ids, Limit: uint32(hitCount), IsDescending: s.isDescending, OmitsSource: !needsSource}
	template.OmitsTotal = s.omitsTotal
	if s.setBound(&template); s.after.hasTieBreakers() && hitCount > 0 {
		template.Limit++
	}
	roundSize := min(len(reads), maxRoundReadCount, maxRoundHitCount/max(1, hitCount), maxRoundRequestSize/max(1, template.GetSize()))
	if err := call.ReserveMemory(roundSize*template.GetSize() + len(reads)*int(unsafe.Sizeof(shardRead{}))); err != nil {
		return result, err
	}
	result.shardCount = countShards(reads)
	b := acquireBatch()
	defer releaseBatch(b)
	for b.budget.call = call; len(reads) > 0; checksCatalog = false {
		round := reads[:min(roundSize, len(reads))]
		if err := h.catalog.ExecuteRequests(b.buildSearchRequests(round, template), call.GetDeadline(), checksCatalog); err != nil {
			return result, err
		}
		refused, err := s.collectHits(&result, b, round)
		if err != nil {
			return result, err
		}
		reads = reads[len(round)-len(refused):]
		if copy(reads, refused); len(refused) > 0 {
			roundSize = len(round) - len(refused)
		} else if len(reads) > 0 && len(result.hits) < 2*hitCount && b.budget.reservedSize <= maxUnsortedSize {
			continue
		}
		if !isSingleRead { // One shard's result is already sorted.
			slices.SortFunc(result.hits, func(left, right hit) int { return s.compareCursors(left.getCursor(), right.getCursor()) })
		}
		result.hits = slices.Delete(result.hits, min(hitCount, len(result.hits)), len(result.hits))
		if getSourceSize(result.hits[:min(s.from+s.size, len(result.hits))]) > maxResultSize {
			return result, errResultTooLarge
		}
		if len(reads) > 0 || b.budget.reservedSize > maxUnsortedSize && !isSingleRead {
			b.resetRequests()
			b.budget.shrinkTo(copyHits(result.hits))
		}
	}
	return result, nil
}

func (b *batch) buildSearchRequests(round []shardRead, template protocol.Read) []protocol.Request {
	b.resetRequests()
	b.reads, b.budget.err = slices.Grow(b.reads, len(round)), nil
	for i, read := range round {
		template.Routing = read.routing
		b.reads = append(b.reads, template)
		b.requests = append(b.requests, protocol.Request{Shard: read.shard, Read: &b.reads[i], ResultBudget: &b.budget})
	}
	return b.requests
}

// collectHits adds a round's results. It returns the reads whose results did not fit the memory budget beside the
// others. They are repeated once the surplus hits are dropped, unless none fitted.
func (s *search) collectHits(result *searchResult, b *batch, round []shardRead) (refused []shardRead, err error) {
	for i, read := range round {
		shardResult := &b.requests[i].ReadResult
		if isRefused, err := checkSearchOutcome(&b.requests[i], read.index, &b.budget); err != nil {
			return nil, err
		} else if isRefused {
			refused = append(refused, read)
		}
		result.totalCount, result.hits = result.totalCount+shardResult.TotalCount, slices.Grow(result.hits, len(shardResult.Documents))
		for j := range shardResult.Documents {
			found := hit{index: read.index, document: &shardResult.Documents[j]}
			if !s.after.hasTieBreakers() || s.compareCursors(found.getCursor(), s.after) > 0 {
				result.hits = append(result.hits, found)
			}
		}
	}
	if len(refused) == len(round) {
		return nil, b.budget.err
	}
	return refused, nil
}

// checkSearchOutcome reports whether budget refused the result of request, or why the search fails.
func checkSearchOutcome(request *protocol.Request, index *protocol.Index, budget *resultBudget) (isRefused bool, err error) {
	switch outcome := request.ReadResult.Outcome; {
	case outcome == protocol.OutcomeOK:
		return false, nil
	case outcome == protocol.OutcomeOverloaded && budget.err != nil:
		return true, nil
	case outcome == protocol.OutcomeIndexDeleted:
		return false, errIndicesChanged
	default:
		return false, newReadError(request, index)
	}
}

// copyHits lets the results that the hits came from be collected, and returns the size of the hits.
func copyHits(hits []hit) (size int) {
	for i := range hits {
		if !hits[i].isCopied {
			copied := *hits[i].document
			copied.Key, copied.Source = protocol.Key(strings.Clone(string(copied.Key))), bytes.Clone(copied.Source)
			hits[i].document, hits[i].isCopied = &copied, true
		}
		size += hits[i].document.GetResultSize()
	}
	return size
}
