package query

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"syncset/internal/query/fields"
	"syncset/internal/query/plan"
)

var errTooManyBuckets = fmt.Errorf("the aggregations have more than %d buckets or %d bytes of keys; narrow the query, or use a longer interval",
	MaxBucketCount, maxBucketKeysSize)

// bucketCounts has the count of each key of each aggregation.
type bucketCounts struct {
	counts                []map[string]*uint64
	bucketCount, keysSize int
}

func newBucketCounts(aggregationCount int) bucketCounts {
	b := bucketCounts{counts: make([]map[string]*uint64, aggregationCount)}
	for i := range b.counts {
		b.counts[i] = map[string]*uint64{}
	}
	return b
}

func (b *bucketCounts) addCount(aggregationIndex int, key []byte, count uint64) error {
	if existing := b.counts[aggregationIndex][string(key)]; existing != nil {
		*existing += count
		return nil
	}
	b.bucketCount, b.keysSize = b.bucketCount+1, b.keysSize+len(key)
	if b.bucketCount > MaxBucketCount || b.keysSize > maxBucketKeysSize {
		return errTooManyBuckets
	}
	b.counts[aggregationIndex][string(key)] = new(count)
	return nil
}

func (b *bucketCounts) encodeBuckets() (aggregations []*plan.Buckets) {
	for _, counts := range b.counts {
		buckets := &plan.Buckets{}
		for _, key := range slices.Sorted(maps.Keys(counts)) {
			buckets.Keys, buckets.Counts = append(buckets.Keys, []byte(key)), append(buckets.Counts, *counts[key])
		}
		aggregations = append(aggregations, buckets)
	}
	return aggregations
}

// fillHistogram adds the empty buckets between the first and the last key, and up to the extended bounds.
func (b *bucketCounts) fillHistogram(aggregationIndex int, histogram *aggregation) error {
	var keys []int64
	for key := range b.counts[aggregationIndex] {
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

// appendResult appends the aggregation's member of a response. With hasTypedKeys, its name starts with its type.
func (a *aggregation) appendResult(output []byte, counts map[string]*uint64, hasTypedKeys bool) []byte {
	name := a.name
	if hasTypedKeys {
		name = a.getTypeName() + "#" + name
	}
	output = append(appendQuoted(output, name), ":{"...)
	keys := slices.DeleteFunc(slices.Collect(maps.Keys(counts)), func(key string) bool { return *counts[key] < uint64(a.minCount) })
	slices.SortFunc(keys, func(left, right string) int {
		if order := cmp.Compare(*counts[left], *counts[right]); a.isOrderedByCount && order != 0 {
			return applyDirection(order, a.isCountDescending)
		}
		return applyDirection(strings.Compare(left, right), a.isKeyDescending)
	})
	if a.rounding == nil {
		var otherCount uint64
		for _, key := range keys[min(a.size, len(keys)):] {
			otherCount += *counts[key]
		}
		output = fmt.Appendf(output, `"doc_count_error_upper_bound":0,"sum_other_doc_count":%d,`, otherCount)
		keys = keys[:min(a.size, len(keys))]
	}
	output = append(output, `"buckets":[`...)
	for i, key := range keys {
		if i > 0 {
			output = append(output, ',')
		}
		output = append(a.appendKey(append(output, '{'), []byte(key)), `,"doc_count":`...)
		output = append(strconv.AppendUint(output, *counts[key], 10), '}')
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
