package query

import (
	"bytes"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"syncset/internal/query/plan"
)

// The tags of the fields keys and counts of plan.Buckets.
const keyTag, countsTag = 1<<3 | byte(protowire.BytesType), 2<<3 | byte(protowire.BytesType)

// bucketRun has buckets in the order of their keys, as the encoded fields of a plan.Buckets. A number takes 11 bytes
// there, and about 90 in a map or in the decoded message.
type bucketRun struct {
	keys, counts []byte
}

func (r *bucketRun) getSize() int {
	return len(r.keys) + len(r.counts)
}

func (r *bucketRun) appendBucket(key []byte, count uint64) {
	r.keys, r.counts = protowire.AppendBytes(append(r.keys, keyTag), key), protowire.AppendVarint(r.counts, count)
}

// takeBucket removes the first bucket. The key is nil at the end.
func (r *bucketRun) takeBucket() (key []byte, count uint64) {
	if len(r.keys) == 0 {
		return nil, 0
	}
	key, keySize := protowire.ConsumeBytes(r.keys[1:])
	count, countSize := protowire.ConsumeVarint(r.counts)
	r.keys, r.counts = r.keys[1+keySize:], r.counts[countSize:]
	return key, count
}

// visitBuckets is an iter.Seq2 of the keys and counts.
func (r bucketRun) visitBuckets(visit func(key []byte, count uint64) bool) {
	for key, count := r.takeBucket(); key != nil && visit(key, count); {
		key, count = r.takeBucket()
	}
}

// truncateAt removes the buckets from the first one for which isEnd holds, and returns its key or nil. isEnd
// gets the size of the buckets before that one.
func (r *bucketRun) truncateAt(isEnd func(key []byte, size int) bool) []byte {
	for remaining := *r; ; {
		prefix := bucketRun{r.keys[:len(r.keys)-len(remaining.keys)], r.counts[:len(r.counts)-len(remaining.counts)]}
		if key, _ := remaining.takeBucket(); key == nil || isEnd(key, prefix.getSize()) {
			*r = prefix
			return key
		}
	}
}

// mergeRuns calls combineCounts for each key that both runs have.
func mergeRuns(left, right bucketRun, combineCounts func(left, right uint64) uint64) bucketRun {
	if right.getSize() == 0 {
		return left
	} else if left.getSize() == 0 {
		return right
	}
	merged := bucketRun{make([]byte, 0, len(left.keys)+len(right.keys)), make([]byte, 0, len(left.counts)+len(right.counts))}
	leftKey, leftCount := left.takeBucket()
	rightKey, rightCount := right.takeBucket()
	for leftKey != nil || rightKey != nil {
		switch order := bytes.Compare(leftKey, rightKey); {
		case rightKey == nil || leftKey != nil && order < 0:
			merged.appendBucket(leftKey, leftCount)
			leftKey, leftCount = left.takeBucket()
		case leftKey == nil || order > 0:
			merged.appendBucket(rightKey, rightCount)
			rightKey, rightCount = right.takeBucket()
		default:
			merged.appendBucket(leftKey, combineCounts(leftCount, rightCount))
			leftKey, leftCount = left.takeBucket()
			rightKey, rightCount = right.takeBucket()
		}
	}
	return merged
}

// encodeMessage returns a plan.Buckets. It may reuse the run's memory.
func (r *bucketRun) encodeMessage(endKey string) []byte {
	encoded, _ := proto.MarshalOptions{}.MarshalAppend(protowire.AppendBytes(append(r.keys, countsTag), r.counts), &plan.Buckets{EndKey: []byte(endKey)})
	return encoded
}

// decodeRun refers to an encoded plan.Buckets, whose fields must be in the order of their numbers.
func decodeRun(encoded []byte) (run bucketRun, endKey []byte, isValid bool) {
	remaining, missingCount := encoded, 0
	for ; len(remaining) > 0 && remaining[0] == keyTag; missingCount++ {
		_, size := protowire.ConsumeBytes(remaining[1:])
		if size < 0 {
			return run, nil, false
		}
		remaining = remaining[1+size:]
	}
	if run.keys = encoded[:len(encoded)-len(remaining)]; len(remaining) > 0 && remaining[0] == countsTag {
		var size int
		if run.counts, size = protowire.ConsumeBytes(remaining[1:]); size < 0 {
			return run, nil, false
		}
		remaining = remaining[1+size:]
	}
	for counts := run.counts; len(counts) > 0; missingCount-- {
		_, size := protowire.ConsumeVarint(counts)
		if size < 0 {
			return run, nil, false
		}
		counts = counts[size:]
	}
	var others plan.Buckets
	err := proto.Unmarshal(remaining, &others)
	return run, others.EndKey, err == nil && missingCount == 0 && len(others.Keys)+len(others.Counts) == 0
}
