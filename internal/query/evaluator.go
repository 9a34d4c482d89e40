package query

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sort"

	"google.golang.org/protobuf/proto"

	"syncset/internal/query/dates"
	"syncset/internal/query/fields"
	"syncset/internal/query/plan"
)

// The work of each step, in the unit of fields.Extractor.RemainingWork.
const (
	clauseWork     = 8
	comparisonWork = 32
	bucketWork     = 256
	planByteWork   = 16
)

// evaluator applies a validated plan to the values of one document at a time.
type evaluator struct {
	*fields.Extractor
	plan       *plan.Plan
	planFields []fields.Field
	// roundings has nil for a terms aggregation.
	roundings []*dates.Rounding
	// summaries is nil before the first document with too many values.
	summaries  []valueSummary
	roundedKey [fields.NumberSize]byte
}

var planDecoder = proto.UnmarshalOptions{RecursionLimit: 2 * MaxClauseDepth}

// newEvaluator validates every index in the plan, which is from another process.
func newEvaluator(encodedPlan []byte, maxWork int) (*evaluator, error) {
	if maxWork -= planByteWork * len(encodedPlan); maxWork < 0 {
		return nil, fields.ErrWorkExhausted
	}
	e := &evaluator{plan: &plan.Plan{}}
	if err := planDecoder.Unmarshal(encodedPlan, e.plan); err != nil {
		return nil, fmt.Errorf("decode the query plan: %w", err)
	}
	fieldCount := uint32(len(e.plan.Fields))
	isValid := fieldCount <= fields.MaxFieldCount && len(e.plan.Aggregations) <= MaxAggregationCount && len(e.plan.Sort) <= MaxSortClauseCount &&
		isValidFilter(e.plan.Filter, fieldCount) && !slices.ContainsFunc(e.plan.Sort, func(clause *plan.SortClause) bool { return clause.Field >= fieldCount })
	if !isValid {
		return nil, errMalformedPlan
	}
	planFields := make([]fields.Field, fieldCount)
	e.planFields = planFields
	for i, definition := range e.plan.Fields {
		var err error
		if planFields[i], err = fields.NewField(definition); err != nil {
			return nil, err
		}
	}
	e.Extractor, e.roundings = fields.NewExtractor(planFields, maxWork), make([]*dates.Rounding, len(e.plan.Aggregations))
	for i, aggregation := range e.plan.Aggregations {
		var err error
		switch {
		case aggregation.Field >= fieldCount || !planFields[aggregation.Field].IsValidValue(aggregation.MissingValue):
			err = errMalformedPlan
		case aggregation.Interval != nil && planFields[aggregation.Field].Format == nil:
			err = errMalformedPlan
		case aggregation.Interval != nil:
			e.roundings[i], err = dates.NewRounding(aggregation.Interval)
		}
		if err != nil {
			return nil, err
		}
	}
	return e, nil
}

var errMalformedPlan = errors.New("the query plan exceeds a limit, or refers to a field that it lacks")

func isValidFilter(filter *plan.Filter, fieldCount uint32) bool {
	isInvalid := func(clause *plan.Filter) bool { return !isValidFilter(clause, fieldCount) }
	return filter == nil || (filter.Condition == nil || filter.Condition.Field < fieldCount) &&
		!slices.ContainsFunc(filter.Must, isInvalid) && !slices.ContainsFunc(filter.MustNot, isInvalid) && !slices.ContainsFunc(filter.Should, isInvalid)
}

// matchesFilter has no meaning once RemainingWork is negative.
func (e *evaluator) matchesFilter(filter *plan.Filter) bool {
	if e.RemainingWork -= clauseWork; filter == nil || e.RemainingWork < 0 {
		return true
	}
	if filter.Condition != nil && !e.matchesCondition(filter.Condition) {
		return false
	}
	for _, clause := range filter.Must {
		if !e.matchesFilter(clause) {
			return false
		}
	}
	missingCount := filter.MinShouldCount
	for i := 0; i < len(filter.Should) && missingCount > 0; i++ {
		if e.matchesFilter(filter.Should[i]) {
			missingCount--
		}
	}
	return missingCount == 0 && !slices.ContainsFunc(filter.MustNot, e.matchesFilter)
}

func (e *evaluator) matchesCondition(condition *plan.Condition) bool {
	ranges := condition.Ranges
	for _, value := range e.Values[condition.Field] {
		e.RemainingWork -= comparisonWork
		count := sort.Search(len(ranges), func(i int) bool { return bytes.Compare(ranges[i].Start, value) > 0 })
		if count > 0 && (ranges[count-1].End == nil || bytes.Compare(value, ranges[count-1].End) < 0) {
			return true
		}
	}
	return false
}

// appendSortValues appends the components of the sort clauses to key.
func (e *evaluator) appendSortValues(key []byte) []byte {
	for _, clause := range e.plan.Sort {
		var value []byte
		if values := e.Values[clause.Field]; len(values) > 0 && clause.UsesMax {
			value = values[len(values)-1]
		} else if len(values) > 0 {
			value = values[0]
		}
		key = appendSortComponent(key, clause, fields.TruncateValue(value))
	}
	e.RemainingWork -= len(key)
	return key
}

// countBuckets counts the document once in each bucket that has one of its values.
func (e *evaluator) countBuckets(buckets *bucketCounts) error {
	for i, aggregation := range e.plan.Aggregations {
		values := e.Values[aggregation.Field]
		if len(values) == 0 && aggregation.MissingValue != nil {
			values = [][]byte{aggregation.MissingValue}
		}
		for _, value := range values {
			if err := e.countValue(buckets, i, value); err != nil {
				return err
			}
		}
	}
	return nil
}

func (e *evaluator) countValue(buckets *bucketCounts, aggregationIndex int, value []byte) error {
	key := fields.TruncateValue(value)
	if rounding := e.roundings[aggregationIndex]; rounding != nil {
		key = fields.AppendInteger(e.roundedKey[:0], rounding.RoundDate(fields.DecodeInteger(value)))
	}
	if e.RemainingWork -= comparisonWork; !buckets.ranges[aggregationIndex].containsKey(key) {
		return nil
	}
	e.RemainingWork -= bucketWork - comparisonWork
	return buckets.countDocument(aggregationIndex, key)
}
