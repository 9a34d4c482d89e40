package query

// Budget reserves size further bytes for a request, or fails, as it does for any size soon after the request's deadline.
// Compile and Merger call it before they allocate, and return its errors. A nil Budget has no limit.
type Budget func(size int) error

func (b Budget) reserveMemory(size int) error {
	if b == nil {
		return nil
	}
	return b(size)
}

// checkDeadline is for the step with this index in a loop whose steps take microseconds.
func (b Budget) checkDeadline(stepIndex int) error {
	const stepsPerCheck = 1024
	if stepIndex%stepsPerCheck != stepsPerCheck-1 {
		return nil
	}
	return b.reserveMemory(0)
}

// The memory of a Merger's elements, without their keys.
const (
	hitSize    = 192
	bucketSize = 80
	// sortedBucketSize is needed to move a bucket from a map to a run, and on to a result.
	sortedBucketSize = 64
	// filledBucketSize includes the text of an ordinary date, so that a request is refused before it has done any work.
	filledBucketSize = 320
)

// GetReservedSize returns the sum of the Merger's reservations, which it never releases.
func (m *Merger) GetReservedSize() int {
	return m.reservedSize
}

// reserveGrowth precedes a step that allocates up to size bytes beyond GetSize.
func (m *Merger) reserveGrowth(size int) error {
	missingSize := max(0, m.GetSize()+size-m.reservedSize)
	if err := m.Budget.reserveMemory(missingSize); err != nil {
		return err
	}
	m.reservedSize += missingSize
	return nil
}

// getFlushSize returns the memory that flushAll needs, together with the results that follow from it.
func (m *Merger) getFlushSize() int {
	count := m.buckets.bucketCount
	for i, r := range m.buckets.ranges {
		count += min(len(r.run.counts), 2*m.query.aggregations[i].size) // A count takes a byte or more.
	}
	return sortedBucketSize*count + m.buckets.keysSize + min(m.buckets.getRunsSize(), 2*maxBucketKeysSize)
}

// getAdditionSize returns the memory that addRun needs at most.
func (b *bucketCounts) getAdditionSize(aggregationIndex int, run bucketRun) int {
	if r := &b.ranges[aggregationIndex]; r.isTerms && run.getSize() >= minMergedRunSize {
		return r.run.getSize() + run.getSize()
	}
	count := min(len(run.counts), maxMappedKeyCount-b.bucketCount)
	size := bucketSize*count + len(run.keys)
	if b.bucketCount+count == maxMappedKeyCount || b.keysSize+len(run.keys) > maxMappedKeysSize {
		size += sortedBucketSize*(b.bucketCount+count) + b.keysSize + b.getRunsSize()
	}
	return size
}

// appendOutput is append for the text of the aggregations. It also reserves the former buffer, and a response's copy.
func (m *Merger) appendOutput(output, text []byte) ([]byte, error) {
	if size := len(output) + len(text); size > cap(output) {
		const minSize = 512
		capacity := max(size, minSize, cap(output)*3/2)
		if err := m.reserveGrowth(2 * capacity); err != nil {
			return nil, err
		}
		output = append(make([]byte, 0, capacity), output...)
	}
	return append(output, text...), nil
}
