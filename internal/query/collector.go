package query

import (
	"bytes"
	"cmp"
	"errors"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"

	"syncset/internal/core/protocol"
	"syncset/internal/query/fields"
	"syncset/internal/query/plan"
)

// MaxWork bounds the evaluation of one read. Its unit is the time to scan one byte of JSON.
const MaxWork = 512 << 20

// maxExemptWork bounds the work of the most expensive document of a read, which does not count toward MaxWork. So
// no single document makes the searches that read it fail.
const maxExemptWork = 8 * MaxWork

// documentWork is that of visiting a document or a tombstone, apart from its bytes.
const documentWork = 512

var errTooMuchWork = errors.New("the query exceeds the work limit of one routing value, which allows about 100,000 documents of 2 KB, or fewer with many clauses")

// Collector evaluates a read's plan on the documents of one shard, which may arrive in any order, but only once each.
type Collector struct {
	// OmittedShardNumbers becomes part of the result.
	OmittedShardNumbers []uint32
	// CopyIndex becomes part of the next hits.
	CopyIndex int

	evaluator  *evaluator
	top        topHits
	buckets    bucketCounts
	totalCount uint64
	// matchChecksum is that of plan.Partial.
	matchChecksum uint64
	sortKey       []byte
	// exemptWork is that of the most expensive document so far, up to exemptWorkLimit.
	exemptWork, exemptWorkLimit int
	// copyDocument makes a candidate independent of the caller's buffers.
	copyDocument func(*protocol.Document) protocol.Document
	// workError replaces fields.ErrWorkExhausted in the result.
	err, workError error
}

// NewCollector returns a Collector for the best hitCount hits, which stops after maxWork. Only with MaxWork, it
// exempts one document from that. copyDocument may drop a source.
func NewCollector(encodedPlan []byte, hitCount, maxWork int, copyDocument func(*protocol.Document) protocol.Document) *Collector {
	c := &Collector{top: topHits{limit: hitCount}, copyDocument: copyDocument, workError: errTooMuchWork}
	if maxWork == MaxWork {
		c.exemptWorkLimit = maxExemptWork
	}
	if c.evaluator, c.err = newEvaluator(encodedPlan, maxWork); c.err == nil {
		c.buckets = newBucketCounts(c.evaluator.plan.Aggregations)
	}
	return c
}

// AddDocument counts a tombstone only as work. It returns false once the query has failed.
func (c *Collector) AddDocument(document *protocol.Document) bool {
	if c.err != nil {
		return false
	}
	e := c.evaluator
	e.RemainingWork += c.exemptWorkLimit - c.exemptWork
	initialWork := e.RemainingWork
	if e.RemainingWork -= documentWork + len(document.Source); document.IsLive && e.RemainingWork >= 0 {
		c.err = c.evaluateDocument(document)
	}
	c.exemptWork = min(max(c.exemptWork, initialWork-e.RemainingWork), c.exemptWorkLimit)
	isExhausted := e.RemainingWork < 0
	if e.RemainingWork -= c.exemptWorkLimit - c.exemptWork; isExhausted || e.RemainingWork < 0 {
		c.err = fields.ErrWorkExhausted
	}
	return c.err == nil
}

func (c *Collector) evaluateDocument(document *protocol.Document) error {
	e := c.evaluator
	err := e.Extract(document)
	isSummarized := errors.Is(err, fields.ErrTooManyValues)
	if isSummarized {
		err = e.summarizeValues(document)
	}
	if err != nil || !e.matchesFilter(e.plan.Filter) {
		return err
	} else if e.RemainingWork < 0 {
		return fields.ErrWorkExhausted
	}
	return c.addMatch(document, isSummarized)
}

// addMatch requires that the evaluator has the values of document, or their summary.
func (c *Collector) addMatch(document *protocol.Document, isSummarized bool) (err error) {
	c.totalCount++
	if len(c.buckets.ranges) > 0 {
		c.matchChecksum += xxh3.HashStringSeed(string(document.Key), document.SeqNo)
	}
	if c.buckets.startDocument(); isSummarized {
		err = c.evaluator.countAllValues(document, &c.buckets)
	} else {
		err = c.evaluator.countBuckets(&c.buckets)
	}
	if err != nil || !c.isCandidate(document) {
		return err
	}
	return c.top.addHit(Hit{SortKey: bytes.Clone(c.sortKey), Document: c.copyDocument(document), CopyIndex: c.CopyIndex})
}

// isCandidate sets sortKey from the evaluator's values, and reports whether that is among the best so far.
func (c *Collector) isCandidate(document *protocol.Document) bool {
	e := c.evaluator
	if c.top.limit == 0 {
		return false
	}
	c.sortKey = fields.AppendComponent(e.appendSortValues(c.sortKey[:0]), document.Key.GetID(), false)
	c.sortKey = fields.AppendComponent(c.sortKey, document.Key.GetRouting(), false)
	return c.IsAfterCursor(c.sortKey) && c.top.isCandidate(c.sortKey)
}

// IsAfterCursor reports whether the plan's after_key allows a hit with sortKey.
func (c *Collector) IsAfterCursor(sortKey []byte) bool {
	afterKey := c.evaluator.plan.AfterKey
	return bytes.Compare(sortKey, afterKey) > 0 || bytes.HasPrefix(afterKey, sortKey)
}

// IsWorkExhausted reports whether the query has failed because of maxWork.
func (c *Collector) IsWorkExhausted() bool {
	return errors.Is(c.err, fields.ErrWorkExhausted)
}

// BuildResult returns the hits in their order. The result of a failed query has only the reason, which Merger reports.
func (c *Collector) BuildResult() protocol.ReadResult {
	result, partial := protocol.ReadResult{Outcome: protocol.OutcomeOK, Query: &protocol.QueryResult{}}, &plan.Partial{OmittedShardNumbers: c.OmittedShardNumbers}
	if c.IsWorkExhausted() {
		partial.Refusal = c.workError.Error()
	} else if err := cmp.Or(c.err, c.top.truncateHits()); err != nil {
		partial.Refusal, partial.LacksPostings = string(bytes.ToValidUTF8([]byte(err.Error()), nil)), errors.Is(err, ErrLacksPostings)
	} else {
		result.Documents, partial.SortKeys = make([]protocol.Document, len(c.top.hits)), make([][]byte, len(c.top.hits))
		remainingSize := maxRunsSize + maxSortKeysSize // Large hits leave less of a message to the buckets.
		for i, hit := range c.top.hits {
			result.Documents[i], partial.SortKeys[i] = hit.Document, hit.SortKey
			remainingSize -= hit.Document.GetResultSize() + len(hit.SortKey)
		}
		result.TotalCount, result.Query.MalformedCount = c.totalCount, c.evaluator.MalformedCount
		partial.Aggregations, partial.MatchChecksum = c.buckets.encodeBuckets(min(max(remainingSize, maxMappedKeysSize), maxRunsSize)), c.matchChecksum
	}
	result.Query.Partial, _ = proto.Marshal(partial) // It fails only for invalid UTF-8.
	return result
}
