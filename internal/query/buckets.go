package query

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"syncset/internal/query/fields"
	"syncset/internal/query/plan"
)

// fillHistogram adds the empty buckets between the first and the last key, and up to the extended bounds.
func (b *bucketCounts) fillHistogram(aggregationIndex int, histogram *aggregation) error {
	var keys []int64
	for key := range b.ranges[aggregationIndex].buckets {
		keys = append(keys, fields.DecodeInteger([]byte(key)))
	}
	slices.Sort(keys)
	lowest, highest := histogram.extendedKeys[0], histogram.extendedKeys[1]
	if len(keys) == 0 && (lowest == nil || highest == nil) {
		return nil
	}
	if lowest != nil && (len(keys) == 0 || *lowest < keys[0]) {
		keys = slices.Insert(keys, 0, *lowest)
	}
	if highest != nil && *highest > keys[len(keys)-1] {
		keys = append(keys, *highest)
	}
	for key, exists := keys[0], true; exists && key <= keys[len(keys)-1]; key, exists = histogram.rounding.GetNextKey(key) {
		if err := b.addCount(aggregationIndex, fields.AppendInteger(nil, key), 0); err != nil {
			return err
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

// appendResult appends the aggregation's member of a response. With hasTypedKeys, its name starts with its type.
func (a *aggregation) appendResult(output []byte, result *aggregationResult, hasTypedKeys bool) []byte {
	name := a.name
	if hasTypedKeys {
		name = a.getTypeName() + "#" + name
	}
	if output = append(appendQuoted(output, name), ":{"...); a.rounding == nil {
		output = fmt.Appendf(output, `"doc_count_error_upper_bound":0,"sum_other_doc_count":%d,`, result.otherCount)
	}
	output = append(output, `"buckets":[`...)
	for i, returned := range result.buckets {
		if i > 0 {
			output = append(output, ',')
		}
		output = append(a.appendKey(append(output, '{'), []byte(returned.key)), `,"doc_count":`...)
		output = append(strconv.AppendUint(output, returned.count, 10), '}')
	}
	return append(output, "]}"...)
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
