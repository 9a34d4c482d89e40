package flowcontrol

import (
	"cmp"
	"slices"
	"time"
)

const (
	// holdTimeout is how long an unanswered attempt keeps its credit, so that a shard that waits for a
	// failover does not block the others.
	holdTimeout = 200 * time.Millisecond
	// A unit is 1/unitsPerWindow of Options.WindowSize: 16 KiB, or about 40 scans. A smaller live attempt
	// needs no credit, and the bulk window is at least one unit.
	unitsPerWindow = 512
	// initialBulkUnits is the window that a new backlog gets beside live requests.
	initialBulkUnits = 16
	// minSampleCount live requests are needed to change the bulk window.
	minSampleCount = 8
	// maxSampleCount bounds the memory and the sorting time of one period.
	maxSampleCount = 1024
	// Bulk writes may double the p99 of live requests, or raise it by minTolerance if that is more.
	minTolerance = 20 * time.Millisecond
	// The window shrinks above targetPercent of that tolerance. The rest is for its oscillation, and for
	// the time that a request spends outside the event loop.
	targetPercent = 50
	// The first reference is the lowest of calibrationCount periods, because a start is slow for other reasons too.
	calibrationCount = 5
	// referenceSmoothing is the reciprocal weight of one period in the reference latency.
	referenceSmoothing = 8
	// ordinarySortKey exceeds every Credit.number.
	ordinarySortKey = 1 << 63
)

// Credit is one call's permission to send an attempt. It is free, queued or held.
type Credit struct {
	// Owner is for the caller's use.
	Owner any
	// IsUrgent makes the next Acquire queue the credit before all that are not urgent.
	IsUrgent bool

	// window is nil while the credit is free.
	window *window
	isHeld bool
	size   int
	// number is that of the credit's first request. sortKey is number, plus ordinarySortKey unless the credit is urgent.
	number, sortKey uint64
	grantTime       time.Duration
}

type window struct {
	limit, heldSize int
	// queue is ordered by Credit.sortKey, so retries and later batches precede newer calls.
	queue []*Credit
}

// Credits makes large and bulk attempts wait at the sending node, where they delay nobody, and not in
// the primaries' connections, event loops and logs. The live window is fixed. The bulk window shrinks
// while bulk writes raise the p99 of live requests by more than the tolerance. See journal/background-work.md.
type Credits struct {
	unitSize   int
	live, bulk window
	lastNumber uint64

	// reference is the live p99 in periods without bulk writes.
	reference time.Duration
	// referenceCount counts the periods of the first reference.
	referenceCount int
	// These accumulate from updateTime on.
	updateTime   time.Duration
	latencies    []time.Duration
	peakBulkSize int
}

// NewCredits returns Credits with both windows at windowSize.
func NewCredits(windowSize int) *Credits {
	return &Credits{unitSize: max(1, windowSize/unitsPerWindow), live: window{limit: windowSize}, bulk: window{limit: windowSize}}
}

// GetBulkBatchSize returns the size at which a bulk call is split. Each batch costs a log sync on every
// copy, whatever its size.
func (c *Credits) GetBulkBatchSize() int {
	return max(c.bulk.limit/2, c.unitSize)
}

// Acquire reports whether an attempt of size bytes may be sent. Otherwise credit is queued for GrantNext.
func (c *Credits) Acquire(credit *Credit, size int, isBulk bool) bool {
	if credit.window != nil || !isBulk && size < c.unitSize {
		return !credit.IsQueued()
	}
	if credit.window, credit.size = &c.live, size; isBulk {
		credit.window = &c.bulk
	}
	if credit.number == 0 {
		c.lastNumber++
		credit.number = c.lastNumber
	}
	credit.sortKey = credit.number
	if !credit.IsUrgent {
		credit.sortKey += ordinarySortKey
	}
	credit.window.queue = slices.Insert(credit.window.queue, credit.findIndex(), credit)
	return false
}

// GrantNext returns a queued credit that is now held, or nil.
func (c *Credits) GrantNext(now time.Duration) *Credit {
	for _, w := range [...]*window{&c.live, &c.bulk} {
		if len(w.queue) > 0 && w.heldSize < w.limit {
			granted := w.queue[0]
			w.queue[0], w.queue = nil, w.queue[1:]
			granted.isHeld, granted.grantTime, w.heldSize = true, now, w.heldSize+granted.size
			c.peakBulkSize = max(c.peakBulkSize, c.bulk.heldSize)
			return granted
		}
	}
	return nil
}

// IsQueued reports whether the credit waits for GrantNext.
func (c *Credit) IsQueued() bool {
	return c.window != nil && !c.isHeld
}

func (c *Credit) findIndex() int {
	index, _ := slices.BinarySearchFunc(c.window.queue, c.sortKey, func(queued *Credit, sortKey uint64) int { return cmp.Compare(queued.sortKey, sortKey) })
	return index
}

// Release frees the credit, whatever its state.
func (c *Credit) Release() {
	if c.isHeld {
		c.window.heldSize -= c.size
	} else if c.window != nil {
		index := c.findIndex()
		c.window.queue = slices.Delete(c.window.queue, index, index+1)
	}
	c.window, c.isHeld = nil, false
}

// ReleaseIfExpired frees a credit that has been held for holdTimeout.
func (c *Credit) ReleaseIfExpired(now time.Duration) {
	if c.isHeld && now-c.grantTime >= holdTimeout {
		c.Release()
	}
}

// ObserveLiveLatency records a completed live request.
func (c *Credits) ObserveLiveLatency(latency time.Duration) {
	if len(c.latencies) < maxSampleCount {
		c.latencies = append(c.latencies, latency)
	}
}

// Tick adapts the bulk window.
func (c *Credits) Tick(now time.Duration) {
	switch elapsed := now - c.updateTime; {
	case elapsed >= updateInterval && len(c.latencies) >= minSampleCount:
		slices.Sort(c.latencies)
		c.adaptBulkWindow(c.latencies[len(c.latencies)*99/100])
	case elapsed >= sustainedUpdateCount*updateInterval:
		c.bulk.limit = c.live.limit
	default:
		return
	}
	c.updateTime, c.latencies, c.peakBulkSize = now, c.latencies[:0], c.bulk.heldSize
}

func (c *Credits) adaptBulkWindow(p99 time.Duration) {
	limit, tolerance := c.bulk.limit, max(c.reference, minTolerance)*targetPercent/100
	increase := p99 - c.reference
	// Only the first reference comes from periods with the smallest window. Nodes that did that repeatedly
	// would adopt the latency of each other's uploads, and raise it without bound.
	isIdle := c.peakBulkSize == 0 && len(c.bulk.queue) == 0
	if c.referenceCount < calibrationCount && (isIdle || limit == c.unitSize) {
		c.reference, c.referenceCount = min(cmp.Or(c.reference, p99), p99), c.referenceCount+1
	} else if isIdle {
		c.reference += min(increase, tolerance) / referenceSmoothing
	}
	switch {
	case c.referenceCount < calibrationCount:
		limit = c.unitSize
	case increase > tolerance && c.peakBulkSize > 0:
		limit = min(limit, c.peakBulkSize) * 3 / 4
	case c.peakBulkSize < limit:
		// A window that was not filled may be too large for the next backlog.
		limit = min(limit+limit/2, max(2*c.peakBulkSize, initialBulkUnits*c.unitSize))
	case increase > tolerance/2:
		limit += limit / increaseDivisor
	default:
		limit += limit / 2
	}
	c.bulk.limit = min(max(limit, c.unitSize), c.live.limit)
}
