// Package admission decides when a node starts its clients' requests, and which it refuses, from the
// latency of those that it has completed. A request that waits for a failover does not complete, so it
// is no evidence of overload. docs/overload.md describes the policy.
//
// A Controller is driven from one goroutine: SetTime, then Submit and Complete, then Flush, and Tick
// every few milliseconds while requests are queued or in flight.
package admission

import (
	"slices"
	"time"

	"syncset/internal/core/protocol"
)

const (
	// windowDuration is the period in which the limits are updated.
	windowDuration = 100 * time.Millisecond
	// No request is queued while fewer than these are in flight in its class.
	minCommonLimit = 128
	minHotLimit    = 32
	// A shard is hot if it accounts for over 1/hotShareDivisor of the total latency of a window.
	hotShareDivisor = 4
	// queueTimeout is the longest wait of a request before it is started or refused.
	queueTimeout = 2 * time.Second
)

// Request describes a client request.
type Request struct {
	// IsInteractive means that the request has few operations, all on Shard. Other requests wait for
	// a limit but do not count toward it, since their latency depends on their size.
	IsInteractive  bool
	Shard          protocol.ShardID
	OperationCount int
	// Timeout is the client's. The request is queued for at most half of it.
	Timeout time.Duration
	// Owner is passed to Effects.
	Owner any
}

// Effects is a Controller's access to its driver. No method may call back into the Controller. Each
// submitted request gets exactly one call of either StartRequest or RefuseRequest.
type Effects interface {
	// IsBlocked reports whether a later stage applies backpressure to the request.
	IsBlocked(owner any) bool
	// StartRequest admits a request. Complete must follow.
	StartRequest(owner any, ticket Ticket)
	// RefuseRequest ends a request that was never started: on arrival, or with hasExpired from a queue.
	RefuseRequest(owner any, hasExpired bool)
}

// Ticket identifies a started request.
type Ticket struct {
	// limiter is nil unless the request is interactive.
	limiter               *limiter
	shard                 protocol.ShardID
	operationCount        int
	submitTime, startTime time.Duration
}

type queuedRequest struct {
	Request
	submitTime time.Duration
}

// requestClass is a FIFO queue in front of a limit.
type requestClass struct {
	limiter
	queue []queuedRequest
}

// Controller limits the requests in flight at one node, and paces its bulk writes.
type Controller struct {
	effects                      Effects
	maxQueueDelay                time.Duration
	now, parseDelay, windowStart time.Duration

	// Requests for hotShards have their own class, so that they do not delay the others.
	common, hot      requestClass
	hotShards        []protocol.ShardID
	shardLatencySums map[protocol.ShardID]time.Duration
	// blocked holds the requests for which Effects.IsBlocked was true.
	blocked  []queuedRequest
	refusals refusalBudget
	pacer    bulkPacer
}

// NewController returns a Controller that limits requests once they persistently queue for longer than
// maxQueueDelay.
func NewController(maxQueueDelay time.Duration, effects Effects) *Controller {
	c := &Controller{effects: effects, maxQueueDelay: maxQueueDelay, shardLatencySums: map[protocol.ShardID]time.Duration{}}
	c.common.minLimit, c.hot.minLimit, c.pacer.window = minCommonLimit, minHotLimit, MaxBulkWindow
	return c
}

// SetTime sets the monotonic time of the following inputs. parseDelay is how long requests currently
// wait before Submit, which counts as latency.
func (c *Controller) SetTime(now, parseDelay time.Duration) {
	c.now, c.parseDelay = now, parseDelay
}

// Submit starts, queues or refuses a request.
func (c *Controller) Submit(request Request) {
	isBlocked, queue := c.effects.IsBlocked(request.Owner), c.selectClass(request).queue
	isExcess := isBlocked || len(queue) > 0 && c.now-queue[0].submitTime > c.maxQueueDelay
	switch {
	case isExcess && c.refusals.chargeRefusal(request.OperationCount):
		c.effects.RefuseRequest(request.Owner, false)
	case isBlocked:
		c.blocked = append(c.blocked, queuedRequest{request, c.now})
	default:
		c.startOrQueueRequest(queuedRequest{request, c.now})
	}
}

func (c *Controller) selectClass(request Request) *requestClass {
	if request.IsInteractive && slices.Contains(c.hotShards, request.Shard) {
		return &c.hot
	}
	return &c.common
}

func (c *Controller) startOrQueueRequest(request queuedRequest) {
	if class := c.selectClass(request.Request); len(class.queue) > 0 || class.checkLimit() {
		class.queue = append(class.queue, request)
	} else {
		c.startRequest(class, request)
	}
}

func (c *Controller) startRequest(class *requestClass, request queuedRequest) {
	ticket := Ticket{shard: request.Shard, operationCount: request.OperationCount, submitTime: request.submitTime, startTime: c.now}
	if request.IsInteractive {
		ticket.limiter = &class.limiter
		class.inFlightCount++
	}
	c.effects.StartRequest(request.Owner, ticket)
}

// Complete ends a started request.
func (c *Controller) Complete(ticket Ticket) {
	c.refusals.creditOperations(ticket.operationCount)
	if ticket.limiter != nil {
		ticket.limiter.completeRequest(c.now, ticket.startTime, c.parseDelay, c.maxQueueDelay)
		c.pacer.observeLatency(c.now - ticket.startTime + c.parseDelay)
		c.shardLatencySums[ticket.shard] += c.now - ticket.submitTime
	}
}

// Flush starts queued requests up to the limits.
func (c *Controller) Flush() {
	for _, class := range [...]*requestClass{&c.common, &c.hot} {
		for len(class.queue) > 0 && !class.checkLimit() {
			c.startRequest(class, class.queue[0])
			class.queue[0], class.queue = queuedRequest{}, class.queue[1:]
		}
	}
}

// HasTimers reports whether any request is queued.
func (c *Controller) HasTimers() bool {
	return len(c.common.queue)+len(c.hot.queue)+len(c.blocked) > 0
}

// Tick expires and unblocks queued requests and updates the limits. It returns the number of bulk writes
// that may be in flight. bulkDelay is the age of the started bulk writes that wait for that window.
func (c *Controller) Tick(bulkDelay time.Duration) (bulkWindow int) {
	for _, queue := range [...]*[]queuedRequest{&c.common.queue, &c.hot.queue, &c.blocked} {
		*queue = slices.DeleteFunc(*queue, c.refuseIfExpired)
	}
	c.blocked = slices.DeleteFunc(c.blocked, c.resumeIfUnblocked)
	c.pacer.observeBacklog(bulkDelay >= backlogDelay)
	if elapsed := c.now - c.windowStart; elapsed >= windowDuration {
		c.windowStart = c.now
		c.common.endWindow(c.now, elapsed, c.maxQueueDelay)
		if c.hot.baseline == 0 {
			c.hot.baseline = c.common.baseline
		}
		c.hot.endWindow(c.now, elapsed, c.maxQueueDelay)
		c.updateHotShards()
		c.refusals.creditTime(elapsed)
		c.pacer.endWindow()
	}
	return c.pacer.window
}

func (c *Controller) refuseIfExpired(request queuedRequest) (isExpired bool) {
	if isExpired = c.now-request.submitTime >= min(queueTimeout, request.Timeout/2); isExpired {
		c.effects.RefuseRequest(request.Owner, true)
	}
	return isExpired
}

func (c *Controller) resumeIfUnblocked(request queuedRequest) (isUnblocked bool) {
	if isUnblocked = !c.effects.IsBlocked(request.Owner); isUnblocked {
		c.startOrQueueRequest(request)
	}
	return isUnblocked
}

func (c *Controller) updateHotShards() {
	var totalLatency time.Duration
	for _, latencySum := range c.shardLatencySums {
		totalLatency += latencySum
	}
	if totalLatency > 0 { // Completions come in batches, with gaps.
		c.hotShards = c.hotShards[:0]
	}
	for shard, latencySum := range c.shardLatencySums {
		if latencySum*hotShareDivisor > totalLatency {
			c.hotShards = append(c.hotShards, shard)
		}
	}
	clear(c.shardLatencySums)
}
