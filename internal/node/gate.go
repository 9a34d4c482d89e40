package node

import (
	"time"

	"syncset/internal/core/protocol"
)

const (
	// minBatchInterval is the resolution of the runtime's timers.
	minBatchInterval = time.Millisecond
	// The interval is this fraction of the recent request latency, so waiting for a batch costs a
	// slow network relatively no more than a fast one.
	latencyPerBatchInterval = 5
	// minBatchSize is the number of requests per interval below which waiting would save nothing.
	minBatchSize = 2
	// minRoundedBatchSize replaces it if minBatchInterval exceeds that fraction of the latency.
	minRoundedBatchSize = 8
	// rateWindow is the period over which the arrival rate is measured.
	rateWindow = 50 * time.Millisecond
	// latencySmoothing is the reciprocal weight of one sample in the latency average.
	latencySmoothing = 64
)

type heldAttempt struct {
	from    protocol.NodeID
	attempt protocol.Attempt
}

// batchGate admits new requests to the state machines once per interval when the node is busy. The
// log syncs, frames and wake-ups that follow are then shared by the batch, without any further
// delay. See journal/batching.md.
type batchGate struct {
	// maxInterval is zero if batching is disabled.
	maxInterval time.Duration
	interval    time.Duration
	openTime    time.Duration
	// isOpen holds for one iteration of the event loop.
	isOpen bool

	groups   []*callGroup
	attempts []heldAttempt

	averageLatency time.Duration
	windowStart    time.Duration
	arrivalCount   int
}

// beginIteration decides whether requests pass in the iteration at time now.
func (g *batchGate) beginIteration(now time.Duration) {
	if elapsed := now - g.windowStart; elapsed >= rateWindow {
		g.interval = min(max(g.averageLatency/latencyPerBatchInterval, minBatchInterval), g.maxInterval)
		requiredSize := time.Duration(minBatchSize)
		if g.averageLatency < latencyPerBatchInterval*g.interval {
			requiredSize = minRoundedBatchSize
		}
		if time.Duration(g.arrivalCount)*g.interval < requiredSize*elapsed {
			g.interval = 0
		}
		g.windowStart, g.arrivalCount = now, 0
	}
	g.isOpen = now >= g.openTime
}

func (g *batchGate) isHolding() bool {
	return len(g.groups)+len(g.attempts) > 0
}

// releaseRequests passes the held requests on if the gate is open.
func (l *eventLoop) releaseRequests() {
	g := &l.gate
	if !g.isOpen || !g.isHolding() {
		return
	}
	g.openTime = l.now + g.interval
	g.arrivalCount += len(g.groups) + len(g.attempts)
	for i := range g.attempts {
		l.host.HandleAttempt(g.attempts[i].from, &g.attempts[i].attempt)
	}
	for _, group := range g.groups {
		l.submitGroup(group)
	}
	clear(g.groups)
	clear(g.attempts)
	g.groups, g.attempts = g.groups[:0], g.attempts[:0]
}

// observeLatency takes the time that a request spent past the gate. Outliers count only as much as
// the longest interval needs.
func (g *batchGate) observeLatency(latency time.Duration) {
	g.averageLatency += (min(latency, 2*latencyPerBatchInterval*g.maxInterval) - g.averageLatency) / latencySmoothing
}
