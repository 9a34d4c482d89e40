package documents

import (
	"cmp"
	"slices"
	"strings"

	"syncset/internal/core/document"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/jsonvalue"
	"syncset/internal/httpapi/rest"
)

// maxSearchReadCount bounds the product of routing values and indices.
const maxSearchReadCount = 200_000

type hit struct {
	index    *protocol.Index
	document *protocol.Document
	// isCopied is set once document no longer shares memory with the rest of its shard's result.
	isCopied bool
}

type searchResult struct {
	shardCount, totalCount uint64
	hits                   []hit
	indices                []*protocol.Index
}

// shardRead is the search of one shard, for one routing value or for all.
type shardRead struct {
	index   *protocol.Index
	shard   protocol.ShardID
	routing string
}

func (h *handlers) handleSearch(call *rest.Call) error {
	s, err := parseSearch(call)
	if err != nil {
		return err
	}
	if lifetime, isScroll := call.LookupParameter("scroll"); isScroll {
		return h.startScroll(call, &s, lifetime)
	} else if s.sliceCount > 0 {
		return rest.NewValidationError("[slice] can only be used with [scroll]")
	}
	s.limitIndexedTotal()
	result, err := h.executeSearch(call, &s)
	if err != nil {
		return err
	}
	return s.writeResult(call, result, "")
}

// endOfHits ends the response of a search.
const endOfHits = "]}}"

func (s *search) writeResult(call *rest.Call, result searchResult, scrollID string) error {
	start, end := min(s.from, len(result.hits)), min(s.from+s.size, len(result.hits))
	if err := reserveOutput(call, getSourceSize(result.hits[start:end]), end-start); err != nil {
		return err
	}

	output := append(call.Output, '{')
	if scrollID != "" {
		output = append(jsonvalue.AppendString(output, `"_scroll_id":`, scrollID), ',')
	}
	output = jsonvalue.AppendUint(output, `"took":`, call.GetElapsedMilliseconds())
	output = append(appendShardCounts(append(output, `,"timed_out":false`...), result.shardCount), `,"hits":{`...)
	switch {
	case s.omitsTotal && s.returnsTotalAsInt:
		output = append(output, `"total":-1,`...)
	case s.returnsTotalAsInt:
		output = append(jsonvalue.AppendUint(output, `"total":`, result.totalCount), ',')
	case s.hasTotalLimit && result.totalCount > uint64(s.totalLimit):
		output = append(jsonvalue.AppendUint(output, `"total":{"value":`, uint64(s.totalLimit)), `,"relation":"gte"},`...)
	case !s.omitsTotal:
		output = append(jsonvalue.AppendUint(output, `"total":{"value":`, result.totalCount), `,"relation":"eq"},`...)
	}
	if s.isSorted || len(result.hits) == 0 {
		output = append(output, `"max_score":null,"hits":[`...)
	} else {
		output = append(output, `"max_score":1.0,"hits":[`...)
	}
	for i := start; i < end; i++ {
		output = s.appendHit(jsonvalue.AppendSeparator(output), call, result.hits, i)
	}
	if s.fieldQuery != nil && s.fieldQuery.aggregations != nil {
		call.Output = append(append(append(output, `]},"aggregations":`...), s.fieldQuery.aggregations...), '}')
	} else {
		call.Output = append(output, endOfHits...)
	}
	return nil
}

// hasTie reports whether the hit after hits[index] has the same id.
func hasTie(hits []hit, index int) bool {
	return index+1 < len(hits) && hits[index+1].document.Key.GetID() == hits[index].document.Key.GetID()
}

func (h *handlers) handleCount(call *rest.Call) error {
	body, err := call.ParseBody()
	if err != nil {
		return err
	}
	var s search
	for key, value := range body.ForEach {
		if key.Str != "query" {
			return rest.NewUnsupportedError("[%s] in a count", key.Str)
		}
		if !s.addKeyQuery(value) {
			if err := s.parseFieldQuery(call, body); err != nil {
				return err
			}
		}
	}
	result, err := h.executeSearch(call, &s)
	if err != nil {
		return err
	}
	call.Output = append(appendShardCounts(jsonvalue.AppendUint(call.Output, `{"count":`, result.totalCount), result.shardCount), '}')
	return nil
}

func appendShardCounts(output []byte, shardCount uint64) []byte {
	output = jsonvalue.AppendUint(output, `,"_shards":{"total":`, shardCount)
	return append(jsonvalue.AppendUint(output, `,"successful":`, shardCount), `,"skipped":0,"failed":0}`...)
}

func (s *search) appendHit(output []byte, call *rest.Call, hits []hit, hitIndex int) []byte {
	hit := hits[hitIndex]
	stored := hit.document
	output = appendIdentity(output, hit.index.Name, stored.Key.GetID())
	if s.returnsVersion {
		output = jsonvalue.AppendUint(output, `,"_version":`, stored.Version)
	}
	if s.returnsPosition {
		output = appendPosition(output, `,"_seq_no":`, stored.Position)
	}
	if s.isSorted {
		output = append(output, `,"_score":null`...)
	} else {
		output = append(output, `,"_score":1.0`...)
	}
	if stored.HasRouting {
		output = jsonvalue.AppendString(output, `,"_routing":`, stored.Key.GetRouting())
	}
	if output = s.selection.appendMembers(output, call, hit.index, stored.Source); s.isSorted && s.fieldQuery != nil {
		output = s.fieldQuery.compiled.AppendSortValues(append(output, `,"sort":`...), s.fieldQuery.hits, hitIndex)
	} else if s.isSorted {
		output = hit.getCursor().appendValues(append(output, `,"sort":`...), hasTie(hits, hitIndex))
	}
	return append(output, '}')
}

// countShards requires reads in shard order.
func countShards(reads []shardRead) (shardCount uint64) {
	for i := range reads {
		if i == 0 || reads[i].shard != reads[i-1].shard {
			shardCount++
		}
	}
	return shardCount
}

func getSourceSize(hits []hit) (size int) {
	for _, hit := range hits {
		size += len(hit.document.Source)
	}
	return size
}

// splitRoutingParameter does not split a queried routing value that itself contains a comma.
func (s *search) splitRoutingParameter(parameter string) []string {
	if i := slices.Index(s.routings, parameter); i >= 0 {
		return s.routings[i : i+1]
	}
	if parameter != "" && strings.Trim(parameter, ",") == "" {
		return []string{parameter} // As a list it would be empty, and select no shard.
	}
	return rest.SplitList(parameter)
}

// planReads returns the reads in shard order. routingParameter and shardNumbers, if not nil, restrict the shards.
func (s *search) planReads(indices []*protocol.Index, routingParameter []string, shardNumbers []uint64) ([]shardRead, error) {
	if len(indices)*len(s.routings) > maxSearchReadCount {
		return nil, rest.NewArgumentError("%d routing values in %d indices exceed the limit of %d shard reads", len(s.routings), len(indices), maxSearchReadCount)
	}
	if s.ids != nil && len(s.ids) == 0 {
		return nil, nil
	}
	reads := make([]shardRead, 0, len(indices))
	allowedShards := make([]protocol.ShardID, 0, 4)
	for _, index := range indices {
		allowedShards = allowedShards[:0]
		for _, routing := range routingParameter {
			allowedShards = append(allowedShards, document.GetShardID(index, routing))
		}
		addRead := func(shard protocol.ShardID, routing string) {
			_, isListed := slices.BinarySearch(shardNumbers, shard-index.FirstShardId)
			sliceKey := shard
			if index.SlicesByShardNumber {
				sliceKey -= index.FirstShardId
			}
			isInSlice := s.sliceCount == 0 || sliceKey%s.sliceCount == s.sliceID
			if (routingParameter == nil || slices.Contains(allowedShards, shard)) && (shardNumbers == nil || isListed) && isInSlice {
				reads = append(reads, shardRead{index, shard, routing})
			}
		}
		for _, routing := range s.routings {
			addRead(document.GetShardID(index, routing), routing)
		}
		if s.routings == nil {
			for number := range uint64(index.Settings.ShardCount) {
				addRead(index.FirstShardId+number, "")
			}
		}
	}
	slices.SortFunc(reads, func(left, right shardRead) int { return cmp.Compare(left.shard, right.shard) })
	return reads, nil
}
