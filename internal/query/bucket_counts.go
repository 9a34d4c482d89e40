package query

import (
	"fmt"
	"slices"
	"strings"

	"syncset/internal/query/plan"
)

// Buckets are counted in maps. Terms aggregations with more keys than those may hold move them to a bucketRun. If the
// runs grow too large as well, an aggregation counts only a range of its keys, and the search is repeated for the next range.
const (
	maxMappedKeyCount, maxMappedKeysSize = 4 * MaxBucketCount, 2 * maxBucketKeysSize
	// maxRunsSize suffices for the distinct values of the largest document.
	maxRunsSize = 32 << 20
	// minMergedRunSize is the least that addRun merges, which copies the whole run of the aggregation.
	minMergedRunSize = maxRunsSize / 32
	// MaxPassCount also suffices for those on a node of release 0.5.0, which has no runs.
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
	buckets map[string]*bucket
	// run has further counts. documentRun has those of the current document, whose keys buckets may repeat.
	run, documentRun bucketRun
	startKey, endKey string
	// isTerms is set if endKey may be lowered. isFinished is set if an earlier pass has counted the last key.
	isTerms, isFinished bool
}

// bucketCounts has the count of each key of each aggregation.
type bucketCounts struct {
	ranges []keyRange
	// bucketCount and keysSize describe the maps.
	bucketCount, keysSize int
	hasRuns               bool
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
// before the first run, so that a search with too many of them is refused quickly.
func (b *bucketCounts) countDocument(aggregationIndex int, key []byte) error {
	if existing := b.ranges[aggregationIndex].buckets[string(key)]; existing != nil {
		if existing.documentNumber != b.documentNumber {
			existing.count, existing.documentNumber = existing.count+1, b.documentNumber
		}
		return nil
	}
	if b.lastOpener != b.documentNumber && !b.hasRuns {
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

// addRun is addCount for each bucket of run, which has no key below the aggregation's range. It may keep the run's memory.
func (b *bucketCounts) addRun(aggregationIndex int, run bucketRun) error {
	if r := &b.ranges[aggregationIndex]; r.isTerms && run.getSize() >= minMergedRunSize {
		run.truncateAt(func(key []byte, _ int) bool { return !r.containsKey(key) })
		r.run = mergeRuns(r.run, run, addCounts)
		b.narrowRuns(maxRunsSize)
		return nil
	}
	for key, count := range run.visitBuckets {
		if err := b.addCount(aggregationIndex, key, count); err != nil {
			return err
		}
	}
	return nil
}

func (b *bucketCounts) addBucket(aggregationIndex int, key []byte, count uint64) error {
	r := &b.ranges[aggregationIndex]
	if !r.isTerms {
		if b.histogramBucketCount++; b.histogramBucketCount > MaxBucketCount {
			return errTooManyBuckets
		}
	}
	r.buckets[string(key)] = &bucket{count: count, documentNumber: b.documentNumber}
	if b.bucketCount, b.keysSize = b.bucketCount+1, b.keysSize+len(key); b.bucketCount > maxMappedKeyCount || b.keysSize > maxMappedKeysSize {
		b.flushTerms()
		b.narrowRuns(maxRunsSize)
	}
	return nil
}

func addCounts(left, right uint64) uint64 {
	return left + right
}

// flushTerms moves the buckets of the terms aggregations to their runs.
func (b *bucketCounts) flushTerms() {
	b.hasRuns = true
	for i := range b.ranges {
		if r := &b.ranges[i]; r.isTerms {
			b.flushRange(r)
		}
	}
}

func (b *bucketCounts) flushRange(r *keyRange) {
	type keyedBucket struct {
		key string
		bucket
	}
	sorted := make([]keyedBucket, 0, len(r.buckets))
	for key, counted := range r.buckets {
		sorted, b.bucketCount, b.keysSize = append(sorted, keyedBucket{key, *counted}), b.bucketCount-1, b.keysSize-len(key)
	}
	slices.SortFunc(sorted, func(left, right keyedBucket) int { return strings.Compare(left.key, right.key) })
	var earlier, current bucketRun
	for _, counted := range sorted {
		key := counted.key
		if counted.documentNumber == b.documentNumber && b.documentNumber > 0 {
			current.appendBucket([]byte(key), 1)
			if counted.count--; counted.count == 0 {
				continue
			}
		}
		earlier.appendBucket([]byte(key), counted.count)
	}
	clear(r.buckets)
	r.run, r.documentRun = mergeRuns(r.run, earlier, addCounts), mergeRuns(r.documentRun, current, func(_, _ uint64) uint64 { return 1 })
}

// startDocument ends the current document.
func (b *bucketCounts) startDocument() {
	for i := 0; b.hasRuns && i < len(b.ranges); i++ {
		if r := &b.ranges[i]; r.documentRun.getSize() > 0 {
			b.flushRange(r)
			r.run, r.documentRun = mergeRuns(r.run, r.documentRun, addCounts), bucketRun{}
		}
	}
	b.documentNumber++
}

// flushAll follows the last count. Each range then has only its run, and the runs have about maxSize bytes at most.
func (b *bucketCounts) flushAll(maxSize int) {
	b.startDocument()
	for i := range b.ranges {
		b.flushRange(&b.ranges[i])
	}
	b.narrowRuns(maxSize)
}

func (b *bucketCounts) getRunsSize() (size int) {
	for i := range b.ranges {
		size += b.ranges[i].run.getSize() + b.ranges[i].documentRun.getSize()
	}
	return size
}

// narrowRuns drops the highest quarter of the largest run of a terms aggregation, until all runs fit into maxSize.
// That exceeds the size of many keys, and of all histograms.
func (b *bucketCounts) narrowRuns(maxSize int) {
	for b.getRunsSize() > maxSize {
		var largest bucketRun
		var largestIndex int
		for i, r := range b.ranges {
			for _, run := range [...]bucketRun{r.run, r.documentRun} {
				if r.isTerms && run.getSize() > largest.getSize() {
					largest, largestIndex = run, i
				}
			}
		}
		keptSize := largest.getSize() * 3 / 4
		b.lowerEndKey(largestIndex, string(largest.truncateAt(func(_ []byte, size int) bool { return size > keptSize })))
	}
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
	isEnd := func(key []byte, _ int) bool { return string(key) >= endKey }
	r.run.truncateAt(isEnd)
	r.documentRun.truncateAt(isEnd)
}

// encodeBuckets follows the last count, and returns a plan.Buckets for each aggregation.
func (b *bucketCounts) encodeBuckets(maxSize int) (aggregations [][]byte) {
	b.flushAll(maxSize)
	for i := range b.ranges {
		aggregations = append(aggregations, b.ranges[i].run.encodeMessage(b.ranges[i].endKey))
	}
	return aggregations
}
