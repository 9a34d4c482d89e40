// Package admission decides how much work a node accepts from its clients, from the latency of the
// requests that it has completed. A request that waits for a failover does not complete, so it is no
// evidence of overload. docs/architecture.md describes the policy.
package admission

import (
	"time"

	"syncset/internal/core/protocol"
)

const (
	// windowDuration is the period of all decisions.
	windowDuration = 100 * time.Millisecond
	// No request is refused while fewer than these are in flight.
	minNodeLimit  = 128
	minShardLimit = 32
	// A shard with under 1/quietShardFactor of an equal share of the node's limit gets that many times
	// the limit, so that a hot shard does not displace the others.
	quietShardFactor = 2
)

// Controller limits the single-shard requests in flight at one node, in total and per shard, and paces
// its bulk writes. It is not safe for concurrent use.
type Controller struct {
	maxQueueDelay time.Duration
	windowStart   time.Duration
	node          limiter
	// shards holds only recently used shards.
	shards map[protocol.ShardID]*limiter
	pacer  bulkPacer
}

// Ticket identifies an admitted request.
type Ticket struct {
	shard     *limiter
	startTime time.Duration
}

// NewController returns a Controller that refuses requests once they queue for longer than
// maxQueueDelay persistently.
func NewController(maxQueueDelay time.Duration) *Controller {
	return &Controller{
		maxQueueDelay: maxQueueDelay, node: limiter{minLimit: minNodeLimit},
		shards: map[protocol.ShardID]*limiter{}, pacer: bulkPacer{window: MaxBulkWindow},
	}
}

// Admit reports whether a request for one shard may start. If so, Complete must follow.
func (c *Controller) Admit(now time.Duration, shardID protocol.ShardID) (Ticket, bool) {
	shard := c.shards[shardID]
	if shard == nil {
		shard = &limiter{minLimit: minShardLimit, baseline: c.node.baseline}
		c.shards[shardID] = shard
	}
	limitFactor := 1
	if shard.inFlightCount*len(c.shards)*quietShardFactor <= c.node.limit {
		limitFactor = quietShardFactor
	}
	if shard.checkRefusal(1) || c.node.checkRefusal(limitFactor) {
		return Ticket{}, false
	}
	c.node.inFlightCount++
	shard.inFlightCount++
	return Ticket{shard, now}, true
}

// Complete ends an admitted request.
func (c *Controller) Complete(now time.Duration, ticket Ticket) {
	c.node.completeRequest(now, ticket.startTime, c.maxQueueDelay)
	ticket.shard.completeRequest(now, ticket.startTime, c.maxQueueDelay)
	c.pacer.observeLatency(now - ticket.startTime)
}

// IsAtLimit reports whether the node refuses requests for any shard. Requests for several shards take
// no Ticket, since their latency depends on their size, and are refused while it holds.
func (c *Controller) IsAtLimit() bool {
	return c.node.checkRefusal(1)
}

// Tick updates the limits, and returns the number of bulk writes that may be in flight. It is called
// every few milliseconds while requests are in flight. bulkDelay is the age of queued bulk writes.
func (c *Controller) Tick(now time.Duration, bulkDelay time.Duration) (bulkWindow int) {
	c.pacer.observeBacklog(bulkDelay >= backlogDelay)
	if elapsed := now - c.windowStart; elapsed >= windowDuration {
		c.windowStart = now
		c.node.endWindow(now, elapsed, c.maxQueueDelay)
		for id, shard := range c.shards {
			if shard.endWindow(now, elapsed, c.maxQueueDelay); shard.idleWindowCount >= sustainedWindowCount {
				delete(c.shards, id)
			}
		}
		c.pacer.endWindow()
	}
	return c.pacer.window
}
