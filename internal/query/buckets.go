package query

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"syncset/internal/query/fields"
	"syncset/internal/query/plan"
)

// findFilledRange returns the first and the last key of a histogram that has empty buckets, up to its extended bounds.
func (b *bucketCounts) findFilledRange(aggregationIndex int, histogram *aggregation) (first, last int64, isFilled bool) {
	buckets, lowest, highest := b.ranges[aggregationIndex].buckets, histogram.extendedKeys[0], histogram.extendedKeys[1]
	if histogram.rounding == nil || histogram.minCount > 0 || b.ranges[aggregationIndex].isFinished || len(buckets) == 0 && (lowest == nil || highest == nil) {
		return 0, 0, false
	}
	first, last = math.MaxInt64, math.MinInt64
	for key := range buckets {
		date := fields.DecodeInteger([]byte(key))
		first, last = min(first, date), max(last, date)
	}
	if lowest != nil {
		first = min(first, *lowest)
	}
	if highest != nil {
		last = max(last, *highest)
	}
	return first, last, true
}

// fillHistograms adds the empty buckets, and reserves the memory for finishing the pass.
func (m *Merger) fillHistograms() error {
	var filledCount int64
	for i := range m.query.aggregations {
		if first, last, isFilled := m.buckets.findFilledRange(i, &m.query.aggregations[i]); isFilled {
			filledCount += m.query.aggregations[i].rounding.EstimateBucketCount(first, last)
		}
	}
	if filledCount > 2*MaxBucketCount {
		return errTooManyBuckets
	} else if err := m.reserveGrowth(filledBucketSize*min(int(filledCount), MaxBucketCount) + m.getFlushSize()); err != nil {
		return err
	}
	for i := range m.query.aggregations {
		histogram := &m.query.aggregations[i]
		key, last, exists := m.buckets.findFilledRange(i, histogram)
		for count := 0; exists && key <= last; count++ {
			if err := cmp.Or(m.Budget.checkDeadline(count), m.buckets.addCount(i, fields.AppendInteger(nil, key), 0)); err != nil {
				return err
			}
			key, exists = histogram.rounding.GetNextKey(key)
		}
	}
	return nil
}

type countedKey struct {
	key   string
	count uint64
}

// aggregationResult has the buckets to return, in their order, and the sum of the counts of the others.
type aggregationResult struct {
	buckets    []countedKey
	otherCount uint64
}

// addBuckets takes the complete counts of further keys.
func (a *aggregation) addBuckets(result *aggregationResult, run bucketRun) {
	compareBuckets := func(left, right countedKey) int {
		if order := cmp.Compare(left.count, right.count); a.isOrderedByCount && order != 0 {
			return applyDirection(order, a.isCountDescending)
		}
		return applyDirection(strings.Compare(left.key, right.key), a.isKeyDescending)
	}
	size := min(a.size, MaxBucketCount+1) // A larger result is refused anyway.
	truncateBuckets := func() {
		if slices.SortFunc(result.buckets, compareBuckets); a.rounding != nil || len(result.buckets) <= size {
			return
		}
		for _, other := range result.buckets[size:] {
			result.otherCount += other.count
		}
		result.buckets = slices.Delete(result.buckets, size, len(result.buckets))
	}
	for key, count := range run.visitBuckets {
		if count >= uint64(a.minCount) {
			result.buckets = append(result.buckets, countedKey{string(key), count})
		}
		if a.rounding == nil && len(result.buckets)/2 > size {
			truncateBuckets()
		}
	}
	truncateBuckets()
}

// appendHeader appends the aggregation's member of a response, up to its first bucket. With hasTypedKeys, its name starts with its type.
func (a *aggregation) appendHeader(output []byte, result *aggregationResult, hasTypedKeys bool) []byte {
	name := a.name
	if hasTypedKeys {
		name = a.getTypeName() + "#" + name
	}
	if output = append(appendQuoted(output, name), ":{"...); a.rounding == nil {
		output = fmt.Appendf(output, `"doc_count_error_upper_bound":0,"sum_other_doc_count":%d,`, result.otherCount)
	}
	return append(output, `"buckets":[`...)
}

func (a *aggregation) appendBucket(output []byte, returned countedKey) []byte {
	output = append(a.appendKey(append(output, '{'), []byte(returned.key)), `,"doc_count":`...)
	return append(strconv.AppendUint(output, returned.count, 10), '}')
}

func applyDirection(order int, isDescending bool) int {
	if isDescending {
		return -order
	}
	return order
}

func (a *aggregation) getTypeName() string {
	switch {
	case a.rounding != nil:
		return "date_histogram"
	case a.field.IsKeyword():
		return "sterms"
	case a.field.IsFloat():
		return "dterms"
	case a.field.IsUnsigned():
		return "ulterms"
	}
	return "lterms"
}

func (a *aggregation) appendKey(output, key []byte) []byte {
	if a.rounding != nil {
		text := a.field.Format.FormatDate(fields.DecodeInteger(key), a.rounding.GetZone())
		output = append(appendQuoted(append(output, `"key_as_string":`...), text), ',')
	}
	output = appendValue(append(output, `"key":`...), a.field, key, 64)
	switch {
	case a.rounding == nil && a.field.Format != nil:
		return appendQuoted(append(output, `,"key_as_string":`...), a.field.Format.FormatDate(fields.DecodeInteger(key), time.UTC))
	case a.field.Type == plan.FieldType_FIELD_TYPE_BOOLEAN:
		return appendQuoted(append(output, `,"key_as_string":`...), strconv.FormatBool(fields.DecodeInteger(key) != 0))
	}
	return output
}
