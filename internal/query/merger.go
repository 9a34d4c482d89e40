package query

import (
	"bytes"
	"cmp"
	"errors"

	"google.golang.org/protobuf/proto"

	"syncset/internal/core/protocol"
	"syncset/internal/query/fields"
	"syncset/internal/query/plan"
)

// ErrMalformedResult reports a shard's result that does not fit the plan.
var ErrMalformedResult = errors.New("a shard returned a malformed query result")

// ErrMatchesChanged reports that the passes of a search have read different documents, so that its counts could be wrong.
var ErrMatchesChanged = errors.New("the [terms] aggregations have more than 32 MiB of distinct values, which take several reads, " +
	"and the matching documents changed between those; narrow the query, or repeat it")

var errTooManyTerms = errors.New("the [terms] aggregations have too many distinct values; narrow the query")

// Merger combines the results of Collectors, in any order, into the result of one Collector for all their documents.
type Merger struct {
	// TotalCount is the number of matches.
	TotalCount uint64
	// OmittedShardNumbers are those of the last result.
	OmittedShardNumbers []uint32
	// Budget may be set before the first result.
	Budget Budget

	query *Query
	top   topHits
	// buckets has the counts of the current pass, and results what the earlier ones have selected.
	buckets                 bucketCounts
	results                 []aggregationResult
	passCount, reservedSize int
	// matchChecksum is the sum of the results of the current pass, and firstChecksum that of the first.
	matchChecksum, firstChecksum uint64
}

// NewMerger returns a Merger for the best hitCount hits. It accepts the results of any query that is mergeable with q.
// Each Collector needs one more hit, because the hit at search_after may be among its results.
func (q *Query) NewMerger(hitCount int) *Merger {
	return &Merger{query: q, top: topHits{limit: hitCount}, buckets: newBucketCounts(q.Plan.Aggregations), results: make([]aggregationResult, len(q.aggregations))}
}

// AddResult adds the result of a shard of index. The hits refer to its documents.
func (m *Merger) AddResult(index *protocol.Index, result *protocol.ReadResult) error {
	decodedSize := result.Query.GetSize() + hitSize*len(result.Documents)
	if err := m.reserveGrowth(2 * decodedSize); err != nil {
		return err
	}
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
	m.matchChecksum += partial.MatchChecksum
	for i, encoded := range partial.Aggregations {
		if err := m.addBuckets(i, encoded, decodedSize); err != nil {
			return err
		}
	}
	return nil
}

func (m *Merger) addBuckets(aggregationIndex int, encoded []byte, decodedSize int) error {
	run, endKey, isValid := decodeRun(encoded)
	if !isValid {
		return ErrMalformedResult
	} else if err := m.reserveGrowth(decodedSize + m.buckets.getAdditionSize(aggregationIndex, run)); err != nil {
		return err
	} else if len(endKey) > 0 {
		m.buckets.lowerEndKey(aggregationIndex, string(endKey))
	}
	var previousKey []byte
	for key := range run.visitBuckets {
		isOrdered := previousKey == nil && string(key) >= m.buckets.ranges[aggregationIndex].startKey || previousKey != nil && bytes.Compare(previousKey, key) < 0
		if previousKey = key; !isOrdered || len(key) > fields.MaxKeywordSize || !m.query.aggregations[aggregationIndex].field.IsValidValue(key) {
			return ErrMalformedResult
		}
	}
	return m.buckets.addRun(aggregationIndex, run)
}

// GetHits returns the best hits so far, in their order. The caller may replace their documents by copies.
func (m *Merger) GetHits() ([]Hit, error) {
	err := m.top.truncateHits()
	return m.top.hits, err
}

// GetSize returns the approximate memory in bytes of the hits and buckets, without the documents.
func (m *Merger) GetSize() int {
	bucketCount, keysSize := m.measureResults()
	return m.top.keysSize + hitSize*len(m.top.hits) + m.buckets.keysSize + m.buckets.getRunsSize() + keysSize + bucketSize*(m.buckets.bucketCount+bucketCount)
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
// plans of AdvancePlan. Those passes change neither the hits nor TotalCount, and must have the same matches.
func (m *Merger) FinishPass() (isComplete bool, err error) {
	if m.passCount == 0 {
		m.firstChecksum = m.matchChecksum
	} else if m.matchChecksum != m.firstChecksum {
		return false, ErrMatchesChanged
	}
	m.passCount, m.matchChecksum, isComplete = m.passCount+1, 0, true
	if err := m.fillHistograms(); err != nil {
		return false, err
	}
	m.buckets.flushAll(maxRunsSize)
	for i, r := range m.buckets.ranges {
		m.query.aggregations[i].addBuckets(&m.results[i], r.run)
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

// FormatAggregations returns the aggregations object of a response, or nil if the request has none. It follows the last pass.
func (m *Merger) FormatAggregations(hasTypedKeys bool) (output []byte, err error) {
	if len(m.results) == 0 {
		return nil, nil
	}
	// pending has the text that output lacks.
	pending := []byte{'{'}
	for i := range m.results {
		aggregation := &m.query.aggregations[i]
		if i > 0 {
			pending = append(pending, ',')
		}
		pending = aggregation.appendHeader(pending, &m.results[i], hasTypedKeys)
		for j, returned := range m.results[i].buckets {
			if j > 0 {
				pending = append(pending, ',')
			}
			pending = aggregation.appendBucket(pending, returned)
			output, err = m.appendOutput(output, pending)
			if pending, err = pending[:0], cmp.Or(err, m.Budget.checkDeadline(j)); err != nil {
				return nil, err
			}
		}
		pending = append(pending, "]}"...)
	}
	return m.appendOutput(output, append(pending, '}'))
}
