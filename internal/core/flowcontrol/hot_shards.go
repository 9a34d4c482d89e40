package flowcontrol

import "time"

const (
	// A shard is hot if it has over minHotOperationCount single requests, and hotShareFactor times the mean of the others.
	minHotOperationCount = 32
	hotShareFactor       = 8
	// A shard is light if it has less than 1/lightShareDivisor of the mean.
	lightShareDivisor = 2
	// Hot shards may always hold hotCostFactor times the cost of all other attempts.
	hotCostFactor = 2
	// Their limit shrinks above maxHotLatencyPercent of the reference, and grows by half below lowHotLatencyPercent.
	maxHotLatencyPercent = 135
	lowHotLatencyPercent = 115
	// A small step lowers a limit by 1/decreaseDivisor, or raises it by 1/increaseDivisor.
	decreaseDivisor = 5
	increaseDivisor = 10
)

// SetRequestBacklog tells whether requests wait in order of arrival before they reach the Scheduler. Hot shards then get
// hardly any credit, so that their clients wait here, and not in front of the clients of other shards.
func (s *Scheduler) SetRequestBacklog(hasBacklog bool) {
	s.hotLimiter.hasRequestBacklog = hasBacklog
}

func (s *Scheduler) isHot(shard *shardLoad) bool {
	return shard.singleCount > minHotOperationCount && shard.singleCount*(len(s.shards)-1) > hotShareFactor*(s.singleCount-shard.singleCount)
}

func (s *Scheduler) isLight(shard *shardLoad) bool {
	return shard.singleCount*len(s.shards)*lightShareDivisor < s.singleCount
}

// hotLimiter keeps hot shards from filling the event loops and logs that they share with other shards. Their limit
// starts at minLimit, and grows as long as that hardly raises their latency.
type hotLimiter struct {
	// limit is zero while no shard is hot.
	limit, minLimit int
	// reference is the lowest mean latency of a period since then.
	reference time.Duration
	// reachedTime is the end of the last period in which a credit waited for the limit.
	reachedTime       time.Duration
	hasRequestBacklog bool

	// These accumulate during one period.
	latencySum      time.Duration
	sampleCount     int
	hasReachedLimit bool
}

// checkLimit reports whether a credit has to wait, and records that.
func (l *hotLimiter) checkLimit(hotCost, otherCost int) (isReached bool) {
	if l.hasRequestBacklog {
		return hotCost > hotCostFactor*otherCost
	}
	isReached = hotCost >= max(l.limit, l.minLimit, hotCostFactor*otherCost)
	l.hasReachedLimit = l.hasReachedLimit || isReached
	return isReached
}

func (l *hotLimiter) observeLatency(latency time.Duration) {
	l.latencySum, l.sampleCount = l.latencySum+latency, l.sampleCount+1
}

func (l *hotLimiter) updateLimit(now time.Duration) {
	if l.hasReachedLimit {
		l.limit, l.reachedTime = max(l.limit, l.minLimit), now
		if l.sampleCount > 0 {
			l.adaptLimit(l.latencySum / time.Duration(l.sampleCount))
		}
	} else if now-l.reachedTime >= sustainedUpdateCount*updateInterval && l.sampleCount == 0 {
		l.limit, l.reference = 0, 0
	}
	l.latencySum, l.sampleCount, l.hasReachedLimit = 0, 0, false
}

func (l *hotLimiter) adaptLimit(meanLatency time.Duration) {
	if l.reference == 0 || meanLatency < l.reference {
		l.reference = meanLatency
	}
	switch {
	case 100*meanLatency <= lowHotLatencyPercent*l.reference:
		l.limit += l.limit / 2
	case 100*meanLatency <= maxHotLatencyPercent*l.reference:
		l.limit += l.limit / increaseDivisor
	case l.limit > l.minLimit:
		l.limit = max(l.minLimit, l.limit-l.limit/decreaseDivisor)
	default:
		// The latency has another cause. Adopting it at once would let several processes raise each other's references.
		l.reference += l.reference / increaseDivisor
	}
}
