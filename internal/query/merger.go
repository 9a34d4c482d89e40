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

var errTooManyTerms = errors.New("the [terms] aggregations count more than about 4 million distinct values; narrow the query")

// Merger combines the results of Collectors, in any order, into the result of one Collector for all their documents.
type Merger struct {
	// TotalCount is the number of matches.
	TotalCount uint64
	// OmittedShardNumbers are those of the last result.
	OmittedShardNumbers []uint32

	query *Query
	top   topHits
	// buckets has the counts of the current pass, and results what the earlier ones have selected.
	buckets   bucketCounts
	results   []aggregationResult
	passCount int
}

// NewMerger returns a Merger for the best hitCount hits. It accepts the results of any query that is mergeable with q.
// Each Collector needs one more hit, because the hit at search_after may be among its results.
func (q *Query) NewMerger(hitCount int) *Merger {
	return &Merger{query: q, top: topHits{limit: hitCount}, buckets: newBucketCounts(q.Plan.Aggregations), results: make([]aggregationResult, len(q.aggregations))}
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
	if m.OmittedShardNumbers = partial.OmittedShardNumbers; m.passCount == 0 {
		m.TotalCount += result.TotalCount
	} else {
		partial.SortKeys = nil
	}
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
		} else if len(buckets.EndKey) > 0 {
			m.buckets.lowerEndKey(i, string(buckets.EndKey))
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
	bucketCount, keysSize := m.measureResults()
	return m.top.keysSize + m.buckets.keysSize + keysSize + bucketOverheadSize*(m.buckets.bucketCount+bucketCount)
}

func (m *Merger) measureResults() (bucketCount, keysSize int) {
	for _, result := range m.results {
		for _, returned := range result.buckets {
			bucketCount, keysSize = bucketCount+1, keysSize+len(returned.key)
		}
	}
	return bucketCount, keysSize
}

// FinishPass follows the last result. Unless the aggregations are complete, all shards must be read again with the
// plans of AdvancePlan. Those passes change neither the hits nor TotalCount.
func (m *Merger) FinishPass() (isComplete bool, err error) {
	m.passCount, isComplete = m.passCount+1, true
	for i := range m.query.aggregations {
		if aggregation := &m.query.aggregations[i]; aggregation.rounding != nil && aggregation.minCount == 0 {
			if err := m.buckets.fillHistogram(i, aggregation); err != nil {
				return false, err
			}
		}
	}
	for i, r := range m.buckets.ranges {
		m.query.aggregations[i].addBuckets(&m.results[i], r.buckets)
		m.buckets.ranges[i] = keyRange{buckets: map[string]*bucket{}, startKey: r.endKey, isTerms: r.isTerms, isFinished: r.endKey == ""}
		isComplete = isComplete && r.endKey == ""
	}
	m.buckets = bucketCounts{ranges: m.buckets.ranges}
	if bucketCount, keysSize := m.measureResults(); bucketCount > MaxBucketCount || keysSize > maxBucketKeysSize {
		return false, errTooManyBuckets
	} else if !isComplete && m.passCount == MaxPassCount {
		return false, errTooManyTerms
	}
	return isComplete, nil
}

// AdvancePlan converts the plan of the previous pass to that of the next.
func (m *Merger) AdvancePlan(encodedPlan []byte) ([]byte, error) {
	var next plan.Plan
	if err := planDecoder.Unmarshal(encodedPlan, &next); err != nil {
		return nil, err
	}
	for i, aggregation := range next.Aggregations {
		aggregation.StartKey, aggregation.IsFinished = []byte(m.buckets.ranges[i].startKey), m.buckets.ranges[i].isFinished
	}
	return proto.Marshal(&next)
}

// AppendAggregations appends the aggregations object of a response, or nothing if the request has none. It follows the last pass.
func (m *Merger) AppendAggregations(output []byte, hasTypedKeys bool) []byte {
	separator := byte('{')
	for i := range m.query.aggregations {
		output, separator = m.query.aggregations[i].appendResult(append(output, separator), &m.results[i], hasTypedKeys), ','
	}
	if separator == ',' {
		output = append(output, '}')
	}
	return output
}
