package query

import (
	"bytes"
	"errors"
	"math"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"syncset/internal/core/protocol"
	"syncset/internal/query/fields"
	"syncset/internal/query/plan"
	"syncset/internal/query/postings"
)

// The work of each step on a secondary index.
const (
	filterProbeWork = 128
	seekWork        = 2 << 10
	postingWork     = 64
	currentWork     = 128
	loadWork        = 4 << 10
	// hashProbeWork is that of testing one value against a postings.ValueFilter.
	hashProbeWork = 4
	// paceWork separates two calls of IndexCollector.Pace.
	paceWork = 32 << 10
)

var (
	// ErrLacksPostings reports a secondary index that a shard has not built yet.
	ErrLacksPostings = errors.New("the secondary index is still being built")

	errTooMuchIndexWork = errors.New("the query exceeds the work limit of one node, which allows about 2 million postings, or 80,000 documents of 2 KB " +
		"if it uses fields outside its secondary index; narrow its filter, use fewer terms, sort by the index's last field, or add an index with all of its fields")
)

// PostingSource is one sorted sequence of a shard's postings. It has all postings of the document versions that it has any of.
type PostingSource interface {
	GetSummary() *postings.Summary
	// MayHavePrefix returns false only if no key has this result of postings.GetFilterKey.
	MayHavePrefix(filterKey []byte) (bool, error)
	ScanRange(start, end []byte, isReverse bool, visit postings.Visitor) error
	// IsCurrent reports whether the version of one of its postings is that of a visible document.
	IsCurrent(document *protocol.Document) (bool, error)
	// UseDocument calls use with the current document of key, which is valid only during the call.
	UseDocument(key protocol.Key, use func(*protocol.Document)) error
}

// IndexCollector is a Collector that finds its documents in the secondary indexes of any number of shards. The hits of
// earlier shards bound the part that it reads of later ones. Its hits have no source.
type IndexCollector struct {
	*Collector
	// Pace, unless nil, is called after every few dozen microseconds of work. An error ends the query.
	Pace func(work int) error

	sufficientCount uint64
	pacedWork       int
	// readError is that of a source or of Pace.
	readError error

	scan   *IndexScan
	source PostingSource
	// visitedSeqNos has the source's documents with several postings that have been evaluated.
	visitedSeqNos map[uint64]bool
	posting       postings.Posting
	// bounds has the values of an ordered scan that can give a hit. boundsKey is the worst hit that it reflects.
	bounds                            componentRange
	boundsKey                         []byte
	prefix, start, end, limit, values []byte
}

// NewIndexCollector returns an IndexCollector for the best hitCount hits, which stops after maxWork.
func NewIndexCollector(encodedPlan []byte, hitCount, maxWork int) *IndexCollector {
	c := &IndexCollector{sufficientCount: math.MaxUint64, pacedWork: maxWork, visitedSeqNos: map[uint64]bool{}}
	c.Collector = NewCollector(encodedPlan, hitCount, maxWork, func(document *protocol.Document) protocol.Document {
		hit := *document
		hit.Key, hit.Source = protocol.ViewKey([]byte(document.Key)), nil
		return hit
	})
	if c.workError = errTooMuchIndexWork; c.err == nil {
		if compiled := c.evaluator.plan; compiled.SufficientCount != nil && len(compiled.Aggregations) == 0 {
			c.sufficientCount = *compiled.SufficientCount
		}
		c.updateBounds()
	}
	return c
}

// PlanScans returns the scans that can answer the query, the best first. Each shard may use a different one.
func (c *IndexCollector) PlanScans(definitions postings.Definitions) []*IndexScan {
	if c.err != nil {
		return nil
	}
	return planIndexScans(c.evaluator.plan, c.evaluator.planFields, definitions)
}

// Refuse makes err the query's result, unless it has failed already.
func (c *IndexCollector) Refuse(err error) {
	if c.err == nil {
		c.err = err
	}
}

// HasFailed reports whether the query's result is a refusal.
func (c *IndexCollector) HasFailed() bool {
	return c.err != nil
}

// ListHits returns the best hits so far. The caller may set their sources.
func (c *IndexCollector) ListHits() []Hit {
	c.Refuse(c.top.truncateHits())
	return c.top.hits
}

// GetAddedHitCount returns the number of documents that have been among the best so far.
func (c *IndexCollector) GetAddedHitCount() int {
	return c.top.addedCount
}

// isCounting reports whether a match matters even if it is no hit.
func (c *IndexCollector) isCounting() bool {
	return c.totalCount < c.sufficientCount
}

// chargeWork reports whether the query continues.
func (c *IndexCollector) chargeWork(work int) bool {
	if c.err != nil {
		return false
	}
	if c.evaluator.RemainingWork -= work; c.evaluator.RemainingWork < 0 || c.IsCanceled() {
		c.err = fields.ErrWorkExhausted
	} else if done := c.pacedWork - c.evaluator.RemainingWork; done >= paceWork && c.Pace != nil && c.readError == nil {
		c.pacedWork, c.readError = c.evaluator.RemainingWork, c.Pace(done)
	}
	return c.err == nil && c.readError == nil && (c.isCounting() || c.top.limit > 0)
}

// AddSource evaluates the documents of scan in source. It returns the errors of source and of Pace.
func (c *IndexCollector) AddSource(scan *IndexScan, source PostingSource) error {
	c.scan, c.source = scan, source
	clear(c.visitedSeqNos)
	summary, fieldCount := source.GetSummary(), len(scan.Definition.Fields)
	if summary.Flags&postings.FlagOverflows != 0 {
		c.scanRange(scan.Definition.ID.AppendOverflowPrefix(nil), valuesRange, false)
	}
	isLast, ranges := scan.equalityCount == fieldCount-1, scan.ranges
	// An array's sort value need not be the one in the range.
	isSingleValued := scan.equalityCount == fieldCount || isLast && summary.Flags&postings.FlagHasLastArray == 0
	if isSingleValued {
		ranges = scan.singleValueRanges
	}
	if isLast {
		c.limit = fields.AppendKeyLimit(append(c.limit[:0], summary.MaxLast...))
	}
	for i := 0; i < len(ranges) && c.chargeWork(comparisonWork); i++ {
		selected, isMissing := ranges[i], bytes.Equal(ranges[i].start, missingComponent)
		isOrdered := scan.isOrdered && isSingleValued
		switch {
		case isMissing && (scan.equalityCount == fieldCount || isLast && !summary.HasMissingLast || scan.isOrdered && !c.needsMissingValues()):
			continue
		case isMissing:
			isOrdered = false
		case isLast && summary.MinLast == nil:
			continue
		case isLast:
			selected = selected.intersect(componentRange{summary.MinLast, c.limit})
		}
		for j := 0; j < scan.prefixCount && !c.narrowRange(selected, isOrdered).isEmpty() && c.chargeWork(filterProbeWork+len(c.prefix)); j++ {
			mayMatch := true
			if c.prefix = scan.appendPrefix(c.prefix[:0], j); scan.equalityCount > 0 {
				mayMatch, c.readError = source.MayHavePrefix(postings.GetFilterKey(c.prefix))
			}
			if mayMatch && c.readError == nil {
				c.scanRange(c.prefix, selected, isOrdered)
			}
		}
	}
	return c.readError
}

// needsMissingValues reports whether a document without a value of the first sort clause can change the result.
func (c *IndexCollector) needsMissingValues() bool {
	component, afterKey := appendSortComponent(nil, c.evaluator.plan.Sort[0], nil), c.evaluator.plan.AfterKey
	return c.isCounting() || c.top.isCandidate(component) && bytes.Compare(component, afterKey[:min(len(component), len(afterKey))]) >= 0
}

func (c *IndexCollector) isDescending() bool {
	return len(c.evaluator.plan.Sort) > 0 && c.evaluator.plan.Sort[0].IsDescending
}

// updateBounds takes them from the first components of search_after and of the worst hit. Both are inclusive.
func (c *IndexCollector) updateBounds() {
	lowest, _ := fields.CutComponent(c.evaluator.plan.AfterKey, c.isDescending())
	highest, _ := fields.CutComponent(c.top.worstKey, c.isDescending())
	if c.isDescending() {
		lowest, highest = highest, lowest
	}
	if c.bounds, c.boundsKey = valuesRange, c.top.worstKey; lowest != nil {
		c.bounds.start = encodeBound(lowest)
	}
	if highest != nil {
		c.bounds.end = fields.AppendKeyLimit(encodeBound(highest))
	}
}

// narrowRange returns the part of selected that can still change the result.
func (c *IndexCollector) narrowRange(selected componentRange, isOrdered bool) componentRange {
	if !isOrdered || c.isCounting() {
		return selected
	} else if !bytes.Equal(c.boundsKey, c.top.worstKey) {
		c.updateBounds()
	}
	return selected.intersect(c.bounds)
}

// scanRange reads an ordered range from its best end. Once the count suffices, it skips to search_after and stops after the worst hit.
func (c *IndexCollector) scanRange(prefix []byte, selected componentRange, isOrdered bool) {
	isReverse := isOrdered && c.isDescending()
	for needsSeek := true; needsSeek; {
		if selected, needsSeek = c.narrowRange(selected, isOrdered), false; selected.isEmpty() || !c.chargeWork(seekWork) {
			return
		}
		c.start, c.end = append(append(c.start[:0], prefix...), selected.start...), append(append(c.end[:0], prefix...), selected.end...)
		err := c.source.ScanRange(c.start, c.end, isReverse, func(key, value []byte) bool {
			if isOrdered && !c.isCounting() {
				narrowed, suffix := c.narrowRange(selected, true), key[len(prefix):]
				if isBelow := bytes.Compare(suffix, narrowed.start) < 0; isBelow || bytes.Compare(suffix, narrowed.end) >= 0 {
					needsSeek = isBelow != isReverse
					return false
				}
			}
			if err := c.addPosting(key, value); err != nil {
				c.readError = err
			}
			return c.chargeWork(postingWork)
		})
		if err != nil {
			c.readError = err
		}
	}
}

func (c *IndexCollector) addPosting(key, value []byte) error {
	p := &c.posting
	if err := p.Decode(key, value, len(c.scan.Definition.Fields)); err != nil {
		return err
	} else if p.Flags&postings.FlagHasSiblings != 0 {
		if c.visitedSeqNos[p.SeqNo] {
			return nil
		}
		c.visitedSeqNos[p.SeqNo] = true
	} else if p.Flags&postings.FlagOverflows != 0 && c.scan.equalityCount > 0 {
		if c.evaluator.RemainingWork -= hashProbeWork * len(c.scan.firstHashes); !slices.ContainsFunc(c.scan.firstHashes, p.FirstValues.MayContain) {
			return nil
		}
	}
	isCovered, document := c.scan.isCovering && p.Flags&(postings.FlagHasSiblings|postings.FlagOverflows) == 0, p.BuildDocument()
	if isCovered {
		if c.setValues(); !c.evaluator.matchesFilter(c.evaluator.plan.Filter) || !c.isCounting() && !c.isCandidate(&document) {
			return nil
		}
	}
	c.evaluator.RemainingWork -= currentWork
	if isCurrent, err := c.source.IsCurrent(&document); err != nil || !isCurrent {
		return err
	} else if isCovered {
		c.err = c.addMatch(&document, false)
		return nil
	}
	c.evaluator.RemainingWork -= loadWork
	return c.source.UseDocument(document.Key, func(loaded *protocol.Document) { c.AddDocument(loaded) })
}

// setValues gives the evaluator the values of a covering posting.
func (c *IndexCollector) setValues() {
	e := c.evaluator
	c.values = append(c.values[:0], 0) // An empty keyword must not be nil.
	for i, index := range c.scan.componentIndexes {
		if e.Values[i] = e.Values[i][:0]; !fields.IsMissingComponent(c.posting.Components[index]) {
			start := len(c.values)
			c.values = fields.AppendComponentValue(c.values, c.posting.Components[index], false)
			e.Values[i] = append(e.Values[i], c.values[start:len(c.values):len(c.values)])
		}
	}
}

// DecodeScope returns the other_shard_numbers and the rank of a plan, or nothing if that is malformed.
func DecodeScope(encodedPlan []byte) (otherShardNumbers []uint32, rank uint64) {
	// Many reads can wait at once, so their filters stay encoded.
	const otherShardNumbersField, rankField = 230, 355
	var decoded plan.Plan
	for len(encodedPlan) > 0 {
		number, _, size := protowire.ConsumeField(encodedPlan)
		isInScope := number == otherShardNumbersField || number == rankField
		if size < 0 || isInScope && (proto.UnmarshalOptions{Merge: true}).Unmarshal(encodedPlan[:size], &decoded) != nil {
			return nil, 0
		}
		encodedPlan = encodedPlan[size:]
	}
	return decoded.OtherShardNumbers, decoded.Rank
}
