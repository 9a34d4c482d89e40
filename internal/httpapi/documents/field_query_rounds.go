package documents

import (
	"bytes"
	"errors"
	"slices"
	"strings"

	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/rest"
	"syncset/internal/query"
)

// maxQueryRoundReadCount keeps one request from filling the queues of the primaries' query workers.
const maxQueryRoundReadCount = 32

// queryRounds reads the shards of a fieldQuery in rounds, and keeps only the merged result in between.
type queryRounds struct {
	*fieldQuery
	merger   *query.Merger
	budget   resultBudget
	template protocol.Read
	// groups is nil unless the query is indexed.
	groups *shardGroups
	// keptSize is the memory of the hits' documents when it was last copied.
	keptSize int
}

// executeQueryRounds is executeRounds for a fieldQuery.
func (h *handlers) executeQueryRounds(call *rest.Call, s *search, reads []shardRead, checksCatalog, needsSource bool) (result searchResult, err error) {
	if s.fieldQuery.hits, s.fieldQuery.aggregations = nil, nil; len(reads) == 0 {
		if err := h.catalog.ExecuteRequests(nil, call.GetDeadline(), checksCatalog); err != nil || s.fieldQuery.compiled == nil {
			return result, err
		}
	}
	hitCount, shardHitCount := 0, 0
	if s.size > 0 { // The next hit shows whether the last one's sort values need tie-breakers.
		hitCount, shardHitCount = s.from+s.size+1, s.from+s.size+2
	}
	r := queryRounds{
		fieldQuery: s.fieldQuery, merger: s.fieldQuery.compiled.NewMerger(hitCount), budget: resultBudget{call: call},
		template: protocol.Read{Kind: protocol.ReadSearch, AliasVersion: s.aliasVersion, Limit: uint32(shardHitCount), OmitsSource: !needsSource},
	}
	result.shardCount, r.merger.Budget = countShards(reads), newQueryBudget(call)
	release := func() {}
	if r.isIndexed {
		if release, err = h.indexedSearches.admitSearch(call.GetDeadline()); err != nil {
			return result, err
		}
		defer release()
	}
	for plans, isComplete := r.plans, false; !isComplete; checksCatalog = false {
		if err := h.executePass(call, &r, plans, slices.Clone(reads), checksCatalog); err != nil {
			return result, err
		} else if isComplete, err = r.merger.FinishPass(); err != nil {
			return result, convertQueryError(err)
		} else if !isComplete {
			if plans, err = r.startNextPass(plans); err != nil {
				return result, err
			}
		}
	}
	if r.groups.isTotalIncomplete(r.merger.TotalCount) {
		release()
		r.budget.shrinkTo(0)
		call.ReleaseMemory(r.merger.GetReservedSize())
		r.hasUnevenMatches = true
		return h.executeQueryRounds(call, s, reads, false, needsSource)
	}
	result.totalCount, result.hits = r.merger.TotalCount, make([]hit, len(r.hits))
	for i := range r.hits {
		result.hits[i] = hit{index: r.hits[i].Index, document: &r.hits[i].Document}
	}
	if getSourceSize(result.hits[:min(s.from+s.size, len(result.hits))]) > maxResultSize {
		return result, errResultTooLarge
	}
	if r.aggregations, err = r.merger.FormatAggregations(call.GetBool("typed_keys", false)); err != nil {
		return result, err
	}
	// The response repeats the aggregations and the sort values.
	call.ReleaseMemory(r.merger.GetReservedSize())
	return result, call.ReserveMemory(2*r.merger.GetSize() + cap(r.aggregations) + len(r.aggregations))
}

// executePass adds the results of all reads to the merger. It modifies reads.
func (h *handlers) executePass(call *rest.Call, r *queryRounds, plans queryPlans, reads []shardRead, checksCatalog bool) error {
	maxReadCount := maxQueryRoundReadCount
	if r.isIndexed {
		r.groups, maxReadCount = h.newShardGroups(r.fieldQuery, len(reads)), maxIndexedRoundReadCount
		reads = r.groups.groupReads(reads)
	}
	for roundSize := min(maxReadCount, maxRoundHitCount/max(1, int(r.template.Limit))); len(reads) > 0; checksCatalog = false {
		requests, err := h.executeRound(call, r, plans, reads[:min(roundSize, len(reads))], checksCatalog)
		if err != nil {
			return err
		}
		refused, err := r.mergeResults(requests, reads)
		if err != nil {
			return err
		}
		reads = reads[len(requests)-len(refused):]
		if copy(reads, refused); len(refused) > 0 {
			roundSize = len(requests) - len(refused)
		}
		reads = append(reads, r.groups.takeOmitted()...)
		if len(refused) > 0 || len(reads) > 0 && r.budget.reservedSize > 2*r.keptSize+maxUnsortedSize {
			r.releaseResults()
		}
	}
	return nil
}

// startNextPass returns the plans that count the remaining keys of the aggregations.
func (r *queryRounds) startNextPass(previous queryPlans) (queryPlans, error) {
	r.releaseResults()
	r.template.Limit = 0
	next, advanced := queryPlans{}, map[*protocol.QueryPlan]*protocol.QueryPlan{}
	for index, shared := range previous {
		if advanced[shared] == nil {
			encoded, err := r.merger.AdvancePlan(shared.Encoded)
			if err != nil {
				return nil, err
			}
			advanced[shared] = &protocol.QueryPlan{Encoded: encoded}
		}
		next[index] = advanced[shared]
	}
	return next, nil
}

// executeRound covers a non-empty prefix of reads.
func (h *handlers) executeRound(call *rest.Call, r *queryRounds, plans queryPlans, reads []shardRead, checksCatalog bool) ([]protocol.Request, error) {
	count, size := 0, 0
	for ; count < len(reads) && size < maxRoundRequestSize; count++ {
		size += plans[reads[count].index].GetSize() + len(reads[count].routing)
	}
	// A read can have its own copy of the plan, and its frame has another.
	if err := call.ReserveMemory(2 * size); err != nil {
		return nil, err
	}
	defer call.ReleaseMemory(2 * size)
	requests := make([]protocol.Request, count)
	for i, planned := range reads[:count] {
		read := r.template
		read.Routing, read.Query = planned.routing, r.groups.extendPlan(plans[planned.index], planned.shard)
		requests[i] = protocol.Request{Shard: planned.shard, Read: &read, ResultBudget: &r.budget}
	}
	r.budget.err = nil
	return requests, h.catalog.ExecuteRequests(requests, call.GetDeadline(), checksCatalog)
}

// mergeResults returns the reads that must be repeated, as collectHits does.
func (r *queryRounds) mergeResults(requests []protocol.Request, reads []shardRead) (refused []shardRead, err error) {
	for i := range requests {
		isRefused, err := checkSearchOutcome(&requests[i], reads[i].index, &r.budget)
		if err != nil {
			return nil, err
		} else if isRefused {
			refused = append(refused, reads[i])
		} else if err := r.merger.AddResult(reads[i].index, &requests[i].ReadResult); errors.Is(err, query.ErrLacksPostings) {
			return nil, newIndexBuildingError(reads[i].index)
		} else if err != nil {
			return nil, convertQueryError(err)
		} else {
			r.groups.recordResult(reads[i], requests[i].ReadResult.TotalCount, r.merger.OmittedShardNumbers)
		}
	}
	if len(refused) == len(requests) {
		return nil, r.budget.err
	}
	if r.hits, err = r.merger.GetHits(); err != nil {
		return nil, convertQueryError(err)
	}
	return refused, nil
}

// releaseResults copies the hits, so that the shards' results can be collected.
func (r *queryRounds) releaseResults() {
	r.keptSize = 0
	for i := range r.hits {
		document := &r.hits[i].Document
		document.Key, document.Source = protocol.Key(strings.Clone(string(document.Key))), bytes.Clone(document.Source)
		r.keptSize += document.GetResultSize()
	}
	r.budget.shrinkTo(min(r.keptSize, r.budget.reservedSize))
}
