package flowcontrol

import (
	"math"
	"slices"
	"time"

	"syncset/internal/core/protocol"
)

const (
	// queueTimeout is the longest wait of a request before it is started or refused.
	queueTimeout = 2 * time.Second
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
	// A shard with at most 1/exemptShareDivisor of an equal share of the limit is exempt from it.
	exemptShareDivisor = 2
)

// Ticket is one request's state in an Admission.
type Ticket struct {
	// Owner is for the caller's use.
	Owner any
	// IsSmallRequest means that the request has few operations, all on one shard. Other requests wait for the limit
	// but do not count toward it, since their latency depends on their size.
	IsSmallRequest bool
	// Shard is set if IsLive is.
	Shard protocol.ShardID

	// isCounted means that the ticket is included in Admission.shardTicketCounts.
	isCounted, isExempt   bool
	expiryTime, startTime time.Duration
}

// Effects is an Admission's access to its owner. Each submitted ticket gets exactly one call.
type Effects interface {
	// StartRequest admits a request. Complete must follow, and may do so within the call.
	StartRequest(ticket *Ticket)
	// RefuseRequest ends a request that was never started.
	RefuseRequest(ticket *Ticket)
}

// Admission is the one point at which a node delays requests.
//
// A busy node starts them in batches, once per interval. The log syncs, frames and wake-ups that follow
// are then shared by the batch without any further delay. See journal/batching.md.
//
// A refusal costs over half the CPU time of a served request, and its client sends it again. So an
// overloaded node refuses nothing as long as waiting slows its clients down: each has a bounded number
// of connections. Only MaxQueueLength slow requests turn the limit on, and as many may then queue. Once
// that queue overflows, the oldest are refused and the newest are served first, until it is empty. New
// requests then have a low latency both during and right after the overload. If those refusals lower the
// throughput, the queue grows instead. Requests for shards with little load are exempt from the limit, so
// a hot or stalled shard does not displace them. See journal/flow-control.md.
type Admission struct {
	options Options
	effects Effects
	now     time.Duration

	// queue is in order of arrival.
	queue         []*Ticket
	hasOverflowed bool
	limiter       limiter

	// shardTicketCounts counts the incomplete live tickets that were started or exempted under a limit.
	shardTicketCounts map[protocol.ShardID]int
	// exemptQueue waits only for the next batch. exemptCount includes the exempt tickets in flight.
	exemptQueue []*Ticket
	exemptCount int

	// The next batch starts at batchTime. isBatchDue holds for a whole iteration.
	batchTime, interval time.Duration
	isBatchDue          bool
	averageLatency      time.Duration
	// isPaced means that the last batch ended at getPacedLimit.
	isPaced bool
	// startCount requests have started since rateTime.
	rateTime   time.Duration
	startCount int
}

// NewAdmission returns an Admission without a limit. Its owner calls SetTime, then Submit and Complete,
// then StartBatch. It calls Tick every few milliseconds while requests are queued or in flight.
func NewAdmission(options Options, effects Effects) *Admission {
	return &Admission{options: options, effects: effects, shardTicketCounts: map[protocol.ShardID]int{}}
}

// SetTime begins an iteration at the monotonic time now.
func (a *Admission) SetTime(now time.Duration) {
	if elapsed := now - a.rateTime; elapsed >= rateWindow {
		a.interval = min(max(a.averageLatency/latencyPerBatchInterval, minBatchInterval), a.options.MaxBatchInterval)
		requiredSize := time.Duration(minBatchSize)
		if a.averageLatency < latencyPerBatchInterval*a.interval {
			requiredSize = minRoundedBatchSize
		}
		if time.Duration(a.startCount)*a.interval < requiredSize*elapsed {
			a.interval = 0
		}
		a.rateTime, a.startCount = now, 0
	}
	a.now, a.isBatchDue = now, now >= a.batchTime
}

// Submit queues a request for at most half of its timeout.
func (a *Admission) Submit(ticket *Ticket, timeout time.Duration) {
	// With thousands of shards most have no ticket, so the exempt tickets need a bound too.
	if limit := a.limiter.limit; ticket.IsSmallRequest && a.exemptCount < limit &&
		a.shardTicketCounts[ticket.Shard]*len(a.shardTicketCounts)*exemptShareDivisor <= limit {
		a.countTicket(ticket)
		ticket.isExempt, a.exemptCount, a.exemptQueue = true, a.exemptCount+1, append(a.exemptQueue, ticket)
		return
	}
	ticket.expiryTime, a.queue = a.now+min(queueTimeout, timeout/2), append(a.queue, ticket)
}

func (a *Admission) countTicket(ticket *Ticket) {
	if a.limiter.limit != 0 && !ticket.isCounted {
		ticket.isCounted = true
		a.shardTicketCounts[ticket.Shard]++
	}
}

func (a *Admission) startTicket(ticket *Ticket) {
	if ticket.startTime = a.now; ticket.IsSmallRequest {
		a.limiter.inFlightCount++
		a.countTicket(ticket)
	}
	a.effects.StartRequest(ticket)
}

// StartBatch starts queued requests up to the limit if a batch is due, and reports whether it was. The
// owner then starts its forwardedCount requests from other nodes, which those nodes have admitted.
func (a *Admission) StartBatch(forwardedCount int) bool {
	if !a.isBatchDue {
		return false
	}
	batchSize := forwardedCount + len(a.exemptQueue)
	for _, ticket := range a.exemptQueue {
		a.startTicket(ticket)
	}
	a.exemptQueue = nil
	pacedLimit := a.getPacedLimit()
	for a.isPaced = false; len(a.queue) > 0 && !a.limiter.checkLimit(); batchSize++ {
		if a.isPaced = a.limiter.inFlightCount > pacedLimit; a.isPaced {
			a.limiter.period.hasReachedLimit = true
			break
		}
		a.startTicket(a.takeTicket(a.hasOverflowed))
	}
	a.hasOverflowed = a.hasOverflowed && len(a.queue) > 0
	for len(a.queue) > a.limiter.getMaxQueueLength(&a.options) {
		a.hasOverflowed, a.limiter.period.hasOverflowed = true, true
		a.effects.RefuseRequest(a.takeTicket(false))
	}
	if batchSize > 0 {
		a.batchTime, a.startCount = a.now+a.interval, a.startCount+batchSize
	}
	return true
}

// getPacedLimit returns the inFlightCount above which this batch ends. It spreads the limit over averageLatency, which by
// Little's law lowers no throughput. Otherwise all requests would move in step, and the disks would be idle between their rounds.
func (a *Admission) getPacedLimit() int {
	if a.limiter.limit == 0 || a.interval == 0 {
		return math.MaxInt
	}
	elapsed := a.interval
	if a.isPaced {
		elapsed += a.now - a.batchTime // A busy node starts its batches late.
	}
	return a.limiter.inFlightCount + int(time.Duration(a.limiter.limit)*elapsed/max(a.averageLatency, a.interval))
}

func (a *Admission) takeTicket(isNewest bool) (ticket *Ticket) {
	if lastIndex := len(a.queue) - 1; isNewest || lastIndex == 0 {
		ticket, a.queue[lastIndex], a.queue = a.queue[lastIndex], nil, a.queue[:lastIndex]
	} else {
		ticket, a.queue[0], a.queue = a.queue[0], nil, a.queue[1:]
	}
	return ticket
}

// GetBatchDelay returns how long new requests would wait for their batch.
func (a *Admission) GetBatchDelay() time.Duration {
	if a.isBatchDue {
		return 0
	}
	return a.batchTime - a.now
}

// Complete ends a started request, and returns the time since its start.
func (a *Admission) Complete(ticket *Ticket) time.Duration {
	if ticket.isCounted {
		if a.shardTicketCounts[ticket.Shard]--; a.shardTicketCounts[ticket.Shard] == 0 {
			delete(a.shardTicketCounts, ticket.Shard)
		}
	}
	if ticket.isExempt {
		a.exemptCount--
	}
	latency := a.now - ticket.startTime
	a.ObserveLatency(latency)
	if ticket.IsSmallRequest {
		a.limiter.completeRequest(ticket.startTime, latency, &a.options)
	}
	return latency
}

// ObserveLatency adds a request's latency to the average that sets the batch interval.
func (a *Admission) ObserveLatency(latency time.Duration) {
	// An outlier counts only as much as the longest interval needs.
	a.averageLatency += (min(latency, 2*latencyPerBatchInterval*a.options.MaxBatchInterval) - a.averageLatency) / latencySmoothing
}

// HasQueuedRequests reports whether any request waits for a batch or for the limit.
func (a *Admission) HasQueuedRequests() bool {
	return len(a.queue) > 0 || len(a.exemptQueue) > 0
}

// Tick adapts the limit, and refuses the requests that have waited for it too long.
func (a *Admission) Tick() {
	maxQueueLength := a.limiter.getMaxQueueLength(&a.options)
	a.limiter.updateLimit(a.now, &a.options)
	// A queue that has grown is served in order again, or its oldest requests would expire.
	a.hasOverflowed = a.hasOverflowed && a.limiter.getMaxQueueLength(&a.options) == maxQueueLength
	a.queue = slices.DeleteFunc(a.queue, func(ticket *Ticket) bool {
		isExpired := a.now >= ticket.expiryTime && a.limiter.limit != 0
		if isExpired {
			a.effects.RefuseRequest(ticket)
		}
		return isExpired
	})
}
