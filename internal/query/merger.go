package query

import (
	"bytes"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"syncset/internal/core/protocol"
	"syncset/internal/query/fields"
	"syncset/internal/query/plan"
)

// ErrMalformedResult reports a shard's result that does not fit the plan.
var ErrMalformedResult = errors.New("a shard returned a malformed query result")

// Merger combines the results of Collectors, in any order, into the result of one Collector for all their documents.
type Merger struct {
	// TotalCount is the number of matches.
	TotalCount uint64
	// OmittedShardNumbers are those of the last result.
	OmittedShardNumbers []uint32

	query   *Query
	top     topHits
	buckets bucketCounts
}

// NewMerger returns a Merger for the best hitCount hits. It accepts the results of any query that is mergeable with q.
// Each Collector needs one more hit, because the hit at search_after may be among its results.
func (q *Query) NewMerger(hitCount int) *Merger {
	return &Merger{query: q, top: topHits{limit: hitCount}, buckets: newBucketCounts(len(q.aggregations))}
}

// AddResult adds the result of a shard of index. The hits refer to its documents.
func (m *Merger) AddResult(index *protocol.Index, result *protocol.ReadResult) error {
	var partial plan.Partial
	switch {
	case result.Query == nil || proto.Unmarshal(result.Query.Partial, &partial) != nil:
		return ErrMalformedResult
	case partial.LacksPostings:
		return ErrLacksPostings
	case partial.Refusal != "":
		return errors.New(partial.Refusal)
	case len(partial.SortKeys) != len(result.Documents) || len(partial.Aggregations) != len(m.query.aggregations):
		return ErrMalformedResult
	}
	m.TotalCount, m.OmittedShardNumbers = m.TotalCount+result.TotalCount, partial.OmittedShardNumbers
	for i, sortKey := range partial.SortKeys {
		if sortKey = fields.AppendComponent(sortKey, index.Name, false); bytes.Compare(sortKey, m.query.Plan.AfterKey) > 0 && m.top.isCandidate(sortKey) {
			if err := m.top.addHit(Hit{SortKey: sortKey, Document: result.Documents[i], Index: index}); err != nil {
				return err
			}
		}
	}
	for i, buckets := range partial.Aggregations {
		isInvalid := func(key []byte) bool { return key == nil || !m.query.aggregations[i].field.IsValidValue(key) }
		if len(buckets.Keys) != len(buckets.Counts) || slices.ContainsFunc(buckets.Keys, isInvalid) {
			return ErrMalformedResult
		}
		for j, key := range buckets.Keys {
			if err := m.buckets.addCount(i, key, buckets.Counts[j]); err != nil {
				return err
			}
		}
	}
	return nil
}

// GetHits returns the best hits so far, in their order. The caller may replace their documents by copies.
func (m *Merger) GetHits() ([]Hit, error) {
	err := m.top.truncateHits()
	return m.top.hits, err
}

// GetSize returns the approximate memory in bytes of the sort keys and buckets.
func (m *Merger) GetSize() int {
	const bucketOverheadSize = 64
	return m.top.keysSize + m.buckets.keysSize + bucketOverheadSize*m.buckets.bucketCount
}

// AppendAggregations appends the aggregations object of a response, or nothing if the request has none.
func (m *Merger) AppendAggregations(output []byte, hasTypedKeys bool) ([]byte, error) {
	separator := byte('{')
	for i := range m.query.aggregations {
		aggregation := &m.query.aggregations[i]
		if aggregation.rounding != nil && aggregation.minCount == 0 {
			if err := m.buckets.fillHistogram(i, aggregation); err != nil {
				return nil, err
			}
		}
		output, separator = aggregation.appendResult(append(output, separator), m.buckets.counts[i], hasTypedKeys), ','
	}
	if separator == ',' {
		output = append(output, '}')
	}
	return output, nil
}
