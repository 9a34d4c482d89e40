package query

import (
	"bytes"
	"math/bits"
	"slices"
	"sort"

	"syncset/internal/core/protocol"
	"syncset/internal/query/plan"
)

// A document can have millions of values. The bounds of a plan's ranges divide a field's values into intervals, within
// which no condition can tell two values apart. So one value of each interval, the lowest and the highest are
// equivalent to all of them in the filter and in the sort, and their memory depends only on the plan.

// valueSummary describes the values of one field in one document.
type valueSummary struct {
	// bounds are sorted and distinct. isOccupied[i] is set if a value is at least bounds[i], and below the next one.
	bounds     [][]byte
	isOccupied []bool
	// lowest and highest are nil without a value.
	lowest, highest []byte
}

func addBounds(summaries []valueSummary, filter *plan.Filter) {
	for _, valueRange := range filter.GetCondition().GetRanges() {
		summary := &summaries[filter.Condition.Field]
		summary.bounds = append(summary.bounds, valueRange.Start, valueRange.End)
	}
	for _, clause := range slices.Concat(filter.GetMust(), filter.GetMustNot(), filter.GetShould()) {
		addBounds(summaries, clause)
	}
}

func (e *evaluator) resetSummaries() {
	if e.summaries == nil {
		e.summaries = make([]valueSummary, len(e.planFields))
		addBounds(e.summaries, e.plan.Filter)
		for i := range e.summaries {
			summary := &e.summaries[i]
			slices.SortFunc(summary.bounds, bytes.Compare)
			summary.bounds = slices.CompactFunc(summary.bounds, bytes.Equal)
			summary.isOccupied = make([]bool, len(summary.bounds))
		}
	}
	for i := range e.summaries {
		summary := &e.summaries[i]
		clear(summary.isOccupied)
		summary.lowest, summary.highest = nil, nil
		e.RemainingWork -= len(summary.bounds)
	}
}

// addValue copies a value that becomes the lowest or the highest, unless it isStable.
func (s *valueSummary) addValue(value []byte, isStable bool) {
	if count := sort.Search(len(s.bounds), func(i int) bool { return bytes.Compare(s.bounds[i], value) > 0 }); count > 0 {
		s.isOccupied[count-1] = true
	}
	replaceValue := func(extreme *[]byte) {
		if isStable {
			*extreme = value
		} else {
			*extreme = append((*extreme)[:0], value...)
		}
	}
	if s.lowest == nil || bytes.Compare(value, s.lowest) < 0 {
		replaceValue(&s.lowest)
	}
	if s.highest == nil || bytes.Compare(value, s.highest) > 0 {
		replaceValue(&s.highest)
	}
}

// appendRepresentatives appends ascending values. The start of an interval stands for the values in it.
func (s *valueSummary) appendRepresentatives(values [][]byte) [][]byte {
	if s.lowest == nil {
		return values
	}
	values = append(values, s.lowest)
	for i, bound := range s.bounds {
		if s.isOccupied[i] && bytes.Compare(bound, s.lowest) > 0 {
			values = append(values, bound)
		}
	}
	return append(values, s.highest)
}

// summarizeValues replaces Extract for a document with too many values. Values is then not valid for the aggregations,
// which must visit the document again, and is empty for a field that only those use.
func (e *evaluator) summarizeValues(document *protocol.Document) error {
	const stepWork = 8
	e.resetSummaries()
	var selected uint64
	for i := range e.summaries {
		if len(e.summaries[i].bounds) > 0 {
			selected |= 1 << i
		}
	}
	for _, clause := range e.plan.Sort {
		selected |= 1 << clause.Field
	}
	err := e.VisitValues(document, selected, func(fieldIndex int, value []byte) error {
		summary := &e.summaries[fieldIndex]
		e.RemainingWork -= stepWork * bits.Len(uint(len(summary.bounds)))
		summary.addValue(value, e.planFields[fieldIndex].IsKeyword())
		return nil
	})
	for i := range e.summaries {
		e.Values[i] = e.summaries[i].appendRepresentatives(e.Values[i][:0])
	}
	return err
}

// countAllValues is countBuckets for a document with too many values.
func (e *evaluator) countAllValues(document *protocol.Document, buckets *bucketCounts) error {
	var selected, present uint64
	for _, aggregation := range e.plan.Aggregations {
		selected |= 1 << aggregation.Field
	}
	err := e.VisitValues(document, selected, func(fieldIndex int, value []byte) (err error) {
		present |= 1 << fieldIndex
		for i := 0; i < len(e.plan.Aggregations) && err == nil; i++ {
			if e.plan.Aggregations[i].Field == uint32(fieldIndex) {
				err = e.countValue(buckets, i, value)
			}
		}
		return err
	})
	for i, aggregation := range e.plan.Aggregations {
		if err == nil && present&(1<<aggregation.Field) == 0 && aggregation.MissingValue != nil {
			err = e.countValue(buckets, i, aggregation.MissingValue)
		}
	}
	return err
}
