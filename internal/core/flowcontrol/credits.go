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
	// initialBulkUnits is the largest window that a new backlog gets beside live requests.
	initialBulkUnits = 8
	// A window of at most maxTickedBulkUnits is refilled only once per tick. Refilling it on each reply
	// would keep the logs syncing all the time, which doubles the latency of a live write.
	maxTickedBulkUnits = 6
	// Bulk writes that have waited for backlogDelay are a backlog. Occasional bulk requests are not.
	backlogDelay = 100 * time.Millisecond
	// minSampleCount live requests are needed to change the bulk window.
	minSampleCount = 8
	// A backlog may raise the mean latency of live requests by 1/toleranceDivisor.
	toleranceDivisor = 4
	// referenceSmoothing is the reciprocal weight of one period in the reference latency.
	referenceSmoothing = 8
	// maxOutlierFactor bounds one sample in multiples of the reference, so that the few long waits of a
	// failover do not distort the mean.
	maxOutlierFactor = 16
)

// Credit is one call's permission to send an attempt. It is free, queued or held.
type Credit struct {
	// Owner is for the caller's use.
	Owner any

	// window is nil while the credit is free.
	window *window
	isHeld bool
	size   int
	// number and firstTime are those of the credit's first request.
	number               uint64
	firstTime, grantTime time.Duration
}

type window struct {
	limit, heldSize int
	// queue is ordered by Credit.number, so retries and later batches precede newer calls.
	queue []*Credit
}

// Credits makes large and bulk attempts wait at the sending node, where they delay nobody, and not in
// the primaries' connections, event loops and logs. The live window is fixed. The bulk window shrinks
// while a backlog makes live requests slower than they were before it.
type Credits struct {
	unitSize    int
	live, bulk  window
	lastNumber  uint64
	isRefillDue bool

	// reference is the mean live latency in periods without a backlog, or zero.
	reference time.Duration
	// These accumulate from updateTime on.
	updateTime, latencySum time.Duration
	sampleCount            int
	hasBacklog             bool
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
func (c *Credits) Acquire(credit *Credit, now time.Duration, size int, isBulk bool) bool {
	if credit.window != nil || !isBulk && size < c.unitSize {
		return !credit.IsQueued()
	}
	if credit.window, credit.size = &c.live, size; isBulk {
		credit.window = &c.bulk
	}
	if credit.number == 0 {
		c.lastNumber++
		credit.number, credit.firstTime = c.lastNumber, now
	}
	credit.window.queue = slices.Insert(credit.window.queue, credit.findIndex(), credit)
	return false
}

// GrantNext returns a queued credit that is now held, or nil.
func (c *Credits) GrantNext(now time.Duration) *Credit {
	for _, w := range [...]*window{&c.live, &c.bulk} {
		if len(w.queue) > 0 && w.heldSize < w.limit && (c.isRefillDue || w.limit > maxTickedBulkUnits*c.unitSize) {
			granted := w.queue[0]
			w.queue[0], w.queue = nil, w.queue[1:]
			granted.isHeld, granted.grantTime, w.heldSize = true, now, w.heldSize+granted.size
			return granted
		}
	}
	c.isRefillDue = false
	return nil
}

// IsQueued reports whether the credit waits for GrantNext.
func (c *Credit) IsQueued() bool {
	return c.window != nil && !c.isHeld
}

func (c *Credit) findIndex() int {
	index, _ := slices.BinarySearchFunc(c.window.queue, c.number, func(queued *Credit, number uint64) int { return cmp.Compare(queued.number, number) })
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
	if c.reference != 0 {
		latency = min(latency, maxOutlierFactor*c.reference)
	}
	c.sampleCount++
	c.latencySum += latency
}

// Tick adapts the bulk window, and lets GrantNext refill a small one.
func (c *Credits) Tick(now time.Duration) {
	c.isRefillDue = true
	c.hasBacklog = c.hasBacklog || len(c.bulk.queue) > 0 && now-c.bulk.queue[0].firstTime >= backlogDelay
	switch elapsed := now - c.updateTime; {
	case elapsed >= updateInterval && c.sampleCount >= minSampleCount:
		c.adaptBulkWindow(c.latencySum / time.Duration(c.sampleCount))
	case elapsed >= sustainedUpdateCount*updateInterval:
		c.bulk.limit = c.live.limit
	default:
		return
	}
	c.updateTime, c.latencySum, c.sampleCount, c.hasBacklog = now, 0, 0, false
}

func (c *Credits) adaptBulkWindow(meanLatency time.Duration) {
	limit, initialLimit := c.bulk.limit, initialBulkUnits*c.unitSize
	switch tolerated := c.reference + c.reference/toleranceDivisor; {
	case c.reference == 0:
		c.reference, limit = meanLatency, initialLimit
	case !c.hasBacklog:
		// The first period of a backlog is not yet known as one, and must not raise the reference much.
		c.reference += (min(meanLatency, tolerated) - c.reference) / referenceSmoothing
		limit = min(max(limit/2, initialLimit), 2*limit)
	case meanLatency > tolerated:
		limit -= limit / 3
	default:
		limit += limit / increaseDivisor
	}
	c.bulk.limit = min(max(limit, c.unitSize), c.live.limit)
}
