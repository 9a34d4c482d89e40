package dataplane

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

// requestBatcher passes new requests to the state machines once per interval when the node is busy. The
// log syncs, frames and wake-ups that follow are then shared by the batch, without any further
// delay. See journal/batching.md.
type requestBatcher struct {
	// maxInterval is zero if batching is disabled.
	maxInterval time.Duration
	interval    time.Duration
	openTime    time.Duration
	// isOpen holds for one iteration.
	isOpen bool

	requests []*Request
	attempts []heldAttempt

	averageLatency time.Duration
	windowStart    time.Duration
	arrivalCount   int
}

// beginIteration decides whether requests pass in the iteration at time now.
func (b *requestBatcher) beginIteration(now time.Duration) {
	if elapsed := now - b.windowStart; elapsed >= rateWindow {
		b.interval = min(max(b.averageLatency/latencyPerBatchInterval, minBatchInterval), b.maxInterval)
		requiredSize := time.Duration(minBatchSize)
		if b.averageLatency < latencyPerBatchInterval*b.interval {
			requiredSize = minRoundedBatchSize
		}
		if time.Duration(b.arrivalCount)*b.interval < requiredSize*elapsed {
			b.interval = 0
		}
		b.windowStart, b.arrivalCount = now, 0
	}
	b.isOpen = now >= b.openTime
}

func (b *requestBatcher) isHolding() bool {
	return len(b.requests)+len(b.attempts) > 0
}

// releaseRequests starts the admitted requests and the held attempts, if a batch is due.
func (p *Plane) releaseRequests() {
	p.admission.Flush()
	b := &p.batcher
	if !b.isOpen || !b.isHolding() {
		return
	}
	b.openTime = p.now + b.interval
	b.arrivalCount += len(b.requests) + len(b.attempts)
	for i := range b.attempts {
		p.Host.HandleAttempt(b.attempts[i].from, &b.attempts[i].attempt)
	}
	for _, request := range b.requests {
		p.startRequest(request)
	}
	clear(b.requests)
	clear(b.attempts)
	b.requests, b.attempts = b.requests[:0], b.attempts[:0]
}

// observeLatency takes the time that a request spent after its release. Outliers count only as much as
// the longest interval needs.
func (b *requestBatcher) observeLatency(latency time.Duration) {
	b.averageLatency += (min(latency, 2*latencyPerBatchInterval*b.maxInterval) - b.averageLatency) / latencySmoothing
}
