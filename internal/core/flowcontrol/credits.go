package flowcontrol

import (
	"cmp"
	"math"
	"slices"
	"time"

	"syncset/internal/core/protocol"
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
	// A window of one unit shrinks above maxTargetPercent of that tolerance. The rest is for its oscillation, and for
	// the time that a request spends in the HTTP server.
	maxTargetPercent = 95
	// Each doubling of the window lowers its target. With equal targets, the node with the highest reference would
	// take the whole tolerance, and starve the others.
	targetPercentPerDoubling = 3.5
	// The first reference is the lowest of calibrationCount periods, because a start is slow for other reasons too.
	calibrationCount = 5
	// referenceSmoothing is the reciprocal weight of one period in the reference latency.
	referenceSmoothing = 8
	// An assumed slowdown decays by one tolerance in slowdownDecayCount periods with a window above initialBulkUnits.
	slowdownDecayCount = 400
)

// Credit is one call's permission to send an attempt. It is free, queued or held.
type Credit struct {
	// Owner is for the caller's use.
	Owner any

	// window is nil while the credit is free, and group unless it is queued.
	window *window
	group  *creditGroup
	size   int
	// number is that of the credit's first request.
	number    uint64
	grantTime time.Duration
}

// creditGroup holds queued credits for one shard. They are granted consecutively, so that their writes share
// a lookup, a log record and a message to each replica. See journal/depot-uploads.md.
type creditGroup struct {
	shard   protocol.ShardID
	number  uint64
	size    int
	credits []*Credit
}

type window struct {
	limit, heldSize int
	// queue is ordered by number, so retries and later batches precede newer calls.
	queue []*creditGroup
	// openGroups lists the groups that new calls join, until they have had a unit.
	openGroups map[protocol.ShardID]*creditGroup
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
	// slowdown is what followSlowdown adds to reference.
	slowdown time.Duration
	// referenceCount counts the periods of the first reference.
	referenceCount int
	// lowestIncrease covers starvedCount consecutive periods with the smallest window and too high a p99.
	lowestIncrease time.Duration
	starvedCount   int
	// These accumulate from updateTime on.
	updateTime   time.Duration
	latencies    []time.Duration
	peakBulkSize int
}

// NewCredits returns Credits with both windows at windowSize.
func NewCredits(windowSize int) *Credits {
	newWindow := func() window { return window{limit: windowSize, openGroups: map[protocol.ShardID]*creditGroup{}} }
	return &Credits{unitSize: max(1, windowSize/unitsPerWindow), live: newWindow(), bulk: newWindow()}
}

// GetBulkBatchSize returns the size at which a bulk call is split. Each batch costs a log sync on every
// copy, whatever its size.
func (c *Credits) GetBulkBatchSize() int {
	return max(c.bulk.limit/2, c.unitSize)
}

// HasHeldBulkCredit reports whether a bulk attempt is in flight.
func (c *Credits) HasHeldBulkCredit() bool {
	return c.bulk.heldSize > 0
}

// Acquire reports whether an attempt of size bytes may be sent. Otherwise credit is queued for GrantNext.
func (c *Credits) Acquire(now time.Duration, credit *Credit, shard protocol.ShardID, size int, isBulk bool) bool {
	if credit.window != nil || !isBulk && size < c.unitSize {
		return !credit.IsQueued()
	}
	w := &c.live
	if isBulk {
		w = &c.bulk
	}
	credit.window, credit.size = w, size
	isNew := credit.number == 0
	if isNew {
		c.lastNumber++
		credit.number = c.lastNumber
	}
	if len(w.queue) == 0 && w.heldSize < w.limit {
		c.grantCredit(now, credit)
		return true
	}
	group := w.openGroups[shard]
	if group == nil || !isNew || group.size >= c.unitSize {
		group = &creditGroup{shard: shard, number: credit.number}
		index, _ := slices.BinarySearchFunc(w.queue, group.number, func(queued *creditGroup, number uint64) int { return cmp.Compare(queued.number, number) })
		w.queue = slices.Insert(w.queue, index, group)
		if isNew {
			w.openGroups[shard] = group
		}
	}
	credit.group, group.size, group.credits = group, group.size+size, append(group.credits, credit)
	return false
}

// GrantNext returns a queued credit that is now held, or nil.
func (c *Credits) GrantNext(now time.Duration) *Credit {
	for _, w := range [...]*window{&c.live, &c.bulk} {
		for len(w.queue) > 0 && w.heldSize < w.limit {
			group := w.queue[0]
			if len(group.credits) <= 1 {
				w.queue[0], w.queue = nil, w.queue[1:]
				if w.openGroups[group.shard] == group {
					delete(w.openGroups, group.shard)
				}
			}
			if len(group.credits) > 0 {
				granted := group.credits[0]
				group.credits = group.credits[1:]
				c.grantCredit(now, granted)
				return granted
			}
		}
	}
	return nil
}

func (c *Credits) grantCredit(now time.Duration, credit *Credit) {
	credit.group, credit.grantTime = nil, now
	credit.window.heldSize += credit.size
	c.peakBulkSize = max(c.peakBulkSize, c.bulk.heldSize)
}

// IsQueued reports whether the credit waits for GrantNext.
func (c *Credit) IsQueued() bool {
	return c.group != nil
}

// Release frees the credit, whatever its state.
func (c *Credit) Release() {
	if c.IsQueued() {
		c.group.credits = slices.DeleteFunc(c.group.credits, func(queued *Credit) bool { return queued == c })
	} else if c.window != nil {
		c.window.heldSize -= c.size
	}
	c.window, c.group = nil, nil
}

// ReleaseIfExpired frees a credit that has been held for holdTimeout.
func (c *Credit) ReleaseIfExpired(now time.Duration) {
	if !c.IsQueued() && now-c.grantTime >= holdTimeout {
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
	limit := c.bulk.limit
	targetPercent := maxTargetPercent - targetPercentPerDoubling*math.Log2(float64(limit)/float64(c.unitSize))
	tolerance := max(c.reference+c.slowdown, minTolerance) * time.Duration(targetPercent) / 100
	increase := p99 - c.reference - c.slowdown
	isIdle := c.peakBulkSize == 0 && len(c.bulk.queue) == 0
	if c.referenceCount < calibrationCount && (isIdle || limit == c.unitSize) {
		c.reference, c.referenceCount = min(cmp.Or(c.reference, p99), p99), c.referenceCount+1
	} else if isIdle {
		c.reference += min(p99-c.reference, tolerance) / referenceSmoothing
		c.slowdown -= c.slowdown / referenceSmoothing
	}
	c.followSlowdown(increase, tolerance)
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

// followSlowdown raises the reference if the smallest window has not helped for a sustained time. Other nodes' uploads
// may be the cause, but they meet those nodes' targets in some periods. So the new reference is below the lowest p99.
// Otherwise nodes would adopt the latency of each other's uploads, and raise it without bound. The addition decays,
// because a backlog fills any tolerance, and so hides the end of the slowdown. See journal/review-of-uploads.md.
func (c *Credits) followSlowdown(increase, tolerance time.Duration) {
	if c.bulk.limit > initialBulkUnits*c.unitSize {
		c.slowdown = max(0, c.slowdown-tolerance/slowdownDecayCount)
	}
	if c.bulk.limit > c.unitSize || increase <= tolerance {
		c.starvedCount = 0
		return
	}
	if c.starvedCount == 0 || increase < c.lowestIncrease {
		c.lowestIncrease = increase
	}
	if c.starvedCount++; c.starvedCount == 2*sustainedUpdateCount {
		c.slowdown, c.starvedCount = c.slowdown+c.lowestIncrease-tolerance/2, 0
	}
}
