package flowcontrol

import "time"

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

// Batcher makes a busy node start its requests in batches, once per interval. The log syncs, frames and wake-ups
// that follow are then shared by the batch without any further delay. See journal/batching.md.
type Batcher struct {
	// MaxInterval is Options.MaxBatchInterval.
	MaxInterval time.Duration

	now time.Duration
	// The next batch starts at batchTime. isBatchDue holds for a whole iteration.
	batchTime, interval time.Duration
	isBatchDue          bool
	averageLatency      time.Duration
	// startCount requests have started since rateTime.
	rateTime   time.Duration
	startCount int
}

// SetTime begins an iteration at the monotonic time now.
func (b *Batcher) SetTime(now time.Duration) {
	if elapsed := now - b.rateTime; elapsed >= rateWindow {
		b.interval = min(max(b.averageLatency/latencyPerBatchInterval, minBatchInterval), b.MaxInterval)
		requiredSize := time.Duration(minBatchSize)
		if b.averageLatency < latencyPerBatchInterval*b.interval {
			requiredSize = minRoundedBatchSize
		}
		if time.Duration(b.startCount)*b.interval < requiredSize*elapsed {
			b.interval = 0
		}
		b.rateTime, b.startCount = now, 0
	}
	b.now, b.isBatchDue = now, now >= b.batchTime
}

// StartBatch reports whether a batch is due. The owner then starts its requestCount waiting requests.
func (b *Batcher) StartBatch(requestCount int) bool {
	if b.isBatchDue && requestCount > 0 {
		b.batchTime, b.startCount = b.now+b.interval, b.startCount+requestCount
	}
	return b.isBatchDue
}

// GetBatchDelay returns how long new requests would wait for their batch.
func (b *Batcher) GetBatchDelay() time.Duration {
	if b.isBatchDue {
		return 0
	}
	return b.batchTime - b.now
}

// ObserveLatency adds a request's latency to the average that sets the batch interval.
func (b *Batcher) ObserveLatency(latency time.Duration) {
	// An outlier counts only as much as the longest interval needs.
	b.averageLatency += (min(latency, 2*latencyPerBatchInterval*b.MaxInterval) - b.averageLatency) / latencySmoothing
}
