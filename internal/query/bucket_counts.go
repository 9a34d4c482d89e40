package query

import (
	"fmt"
	"maps"
	"slices"

	"syncset/internal/query/plan"
)

// A few documents with arrays can have more distinct values than fit into memory. A terms aggregation then counts only
// a range of its keys, and the search is repeated for the next range, as long as MaxPassCount allows.
const (
	maxCountedKeyCount, maxCountedKeysSize = 4 * MaxBucketCount, 2 * maxBucketKeysSize
	// MaxPassCount suffices for the distinct values of the largest document.
	MaxPassCount = 24
)

var errTooManyBuckets = fmt.Errorf("the aggregations have more than %d buckets or %d bytes of keys; narrow the query, or use a longer interval",
	MaxBucketCount, maxBucketKeysSize)

type bucket struct {
	count uint64
	// documentNumber is that of the last document that was counted.
	documentNumber uint64
}

// keyRange has the buckets of one aggregation from startKey to before endKey, which is empty if there is no upper bound.
type keyRange struct {
	buckets          map[string]*bucket
	startKey, endKey string
	// isTerms is set if endKey may be lowered. isFinished is set if an earlier pass has counted the last key.
	isTerms, isFinished bool
}

// bucketCounts has the count of each key of each aggregation.
type bucketCounts struct {
	ranges                []keyRange
	bucketCount, keysSize int
	// documentNumber is that of the current document. openerCount counts those that have added a key, through lastOpener.
	documentNumber, lastOpener uint64
	openerCount                int
	histogramBucketCount       int
}

func newBucketCounts(aggregations []*plan.Aggregation) bucketCounts {
	b := bucketCounts{ranges: make([]keyRange, len(aggregations))}
	for i, aggregation := range aggregations {
		b.ranges[i] = keyRange{buckets: map[string]*bucket{}, startKey: string(aggregation.StartKey), isTerms: aggregation.Interval == nil, isFinished: aggregation.IsFinished}
	}
	return b
}

func (r *keyRange) containsKey(key []byte) bool {
	return !r.isFinished && string(key) >= r.startKey && (r.endKey == "" || string(key) < r.endKey)
}

// countDocument counts the current document in the bucket of key, at most once. Ordinary documents reach MaxBucketCount
// in one pass, so that a search with too many of them is refused quickly.
func (b *bucketCounts) countDocument(aggregationIndex int, key []byte) error {
	if existing := b.ranges[aggregationIndex].buckets[string(key)]; existing != nil {
		if existing.documentNumber != b.documentNumber {
			existing.count, existing.documentNumber = existing.count+1, b.documentNumber
		}
		return nil
	}
	if b.lastOpener != b.documentNumber {
		if b.lastOpener, b.openerCount = b.documentNumber, b.openerCount+1; b.openerCount > MaxBucketCount {
			return errTooManyBuckets
		}
	}
	return b.addBucket(aggregationIndex, key, 1)
}

// addCount ignores a key outside of the aggregation's range.
func (b *bucketCounts) addCount(aggregationIndex int, key []byte, count uint64) error {
	if r := &b.ranges[aggregationIndex]; !r.containsKey(key) {
		return nil
	} else if existing := r.buckets[string(key)]; existing != nil {
		existing.count += count
		return nil
	}
	return b.addBucket(aggregationIndex, key, count)
}

func (b *bucketCounts) addBucket(aggregationIndex int, key []byte, count uint64) error {
	r := &b.ranges[aggregationIndex]
	if !r.isTerms {
		if b.histogramBucketCount++; b.histogramBucketCount > MaxBucketCount {
			return errTooManyBuckets
		}
	}
	r.buckets[string(key)] = &bucket{count: count, documentNumber: b.documentNumber}
	if b.bucketCount, b.keysSize = b.bucketCount+1, b.keysSize+len(key); b.bucketCount > maxCountedKeyCount || b.keysSize > maxCountedKeysSize {
		return b.narrowLargestRange()
	}
	return nil
}

// narrowLargestRange drops about the highest quarter of the keys of one terms aggregation.
func (b *bucketCounts) narrowLargestRange() error {
	const sampleSize = 256
	getWeight := func(index int) (weight int) {
		if r := &b.ranges[index]; r.isTerms && b.keysSize <= maxCountedKeysSize {
			return len(r.buckets)
		} else if r.isTerms {
			for key := range r.buckets {
				weight += len(key)
			}
		}
		return weight
	}
	largest, largestWeight := 0, 0
	for i := range b.ranges {
		if weight := getWeight(i); weight > largestWeight {
			largest, largestWeight = i, weight
		}
	}
	// A map's order is that of its keys' hashes, so its first keys are a random sample.
	var sample []string
	for key := range b.ranges[largest].buckets {
		if sample = append(sample, key); len(sample) == sampleSize {
			break
		}
	}
	if len(sample) < 2 || !b.ranges[largest].isTerms {
		return errTooManyBuckets
	}
	slices.Sort(sample)
	b.lowerEndKey(largest, sample[len(sample)*3/4])
	return nil
}

// lowerEndKey requires a non-empty endKey.
func (b *bucketCounts) lowerEndKey(aggregationIndex int, endKey string) {
	r := &b.ranges[aggregationIndex]
	if r.endKey != "" && r.endKey <= endKey {
		return
	}
	r.endKey = endKey
	for key := range r.buckets {
		if key >= endKey {
			delete(r.buckets, key)
			b.bucketCount, b.keysSize = b.bucketCount-1, b.keysSize-len(key)
		}
	}
}

func (b *bucketCounts) encodeBuckets() (aggregations []*plan.Buckets) {
	for _, r := range b.ranges {
		buckets := &plan.Buckets{EndKey: []byte(r.endKey)}
		for _, key := range slices.Sorted(maps.Keys(r.buckets)) {
			buckets.Keys, buckets.Counts = append(buckets.Keys, []byte(key)), append(buckets.Counts, r.buckets[key].count)
		}
		aggregations = append(aggregations, buckets)
	}
	return aggregations
}
