package admission

import "time"

const (
	// A window is congested if at most 1/fastShareDivisor of its completions met the latency target.
	fastShareDivisor = 3
	// The backlog of a failover is gone within a second. So a limit is turned on after sustainedWindowCount
	// congested windows. As many windows below the limit turn it off.
	sustainedWindowCount = 10
	// Each window changes an active limit by these fractions.
	decreaseDivisor = 5
	increaseDivisor = 10
	// baselineFactor allows for requests that take more round trips than the fastest ones.
	baselineFactor = 3
)

// limiter bounds the requests in flight while they have a standing queue.
type limiter struct {
	minLimit int
	// limit is zero while it is turned off.
	limit         int
	inFlightCount int
	// baseline estimates the latency without queueing: the lowest mean of a window.
	baseline time.Duration
	// Requests that started before decreaseTime say nothing about the current limit.
	decreaseTime time.Duration

	window windowSamples
	// congestedWindowCount is halved by each window that is not congested.
	congestedWindowCount int
	// belowLimitWindowCount counts consecutive windows.
	belowLimitWindowCount int
}

type windowSamples struct {
	completionCount, sampleCount, fastCount int
	latencySum                              time.Duration
	hasReachedLimit                         bool
}

// checkLimit reports whether a request has to wait for the limit, and records that.
func (l *limiter) checkLimit() (isReached bool) {
	isReached = l.limit != 0 && l.inFlightCount >= l.limit
	l.window.hasReachedLimit = l.window.hasReachedLimit || isReached
	return isReached
}

// getTarget is the same on all nodes of a fast network. Of two nodes that share a bottleneck, the one
// with the lower target would get almost none of it.
func (l *limiter) getTarget(maxQueueDelay time.Duration) time.Duration {
	return max(baselineFactor*l.baseline, maxQueueDelay)
}

// completeRequest keeps parseDelay out of the baseline, so that a node that starts overloaded detects it.
func (l *limiter) completeRequest(now, startTime, parseDelay, maxQueueDelay time.Duration) {
	l.inFlightCount--
	l.window.completionCount++
	if startTime >= l.decreaseTime {
		l.window.sampleCount++
		l.window.latencySum += now - startTime
		if now-startTime+parseDelay <= l.getTarget(maxQueueDelay) {
			l.window.fastCount++
		}
	}
}

func (l *limiter) endWindow(now, elapsed, maxQueueDelay time.Duration) {
	window := l.window
	l.window = windowSamples{}
	var meanLatency time.Duration
	if window.sampleCount > 0 {
		if meanLatency = window.latencySum / time.Duration(window.sampleCount); l.baseline == 0 || meanLatency < l.baseline {
			l.baseline = meanLatency
		}
	}
	isCongested := window.sampleCount > 0 && window.fastCount*fastShareDivisor <= window.sampleCount
	if isCongested {
		l.congestedWindowCount++
	} else if window.sampleCount > 0 || l.inFlightCount == 0 { // Completions come in batches, with gaps.
		l.congestedWindowCount /= 2
	}
	if l.belowLimitWindowCount++; window.hasReachedLimit {
		l.belowLimitWindowCount = 0
	}
	isSustained := isCongested && l.congestedWindowCount >= sustainedWindowCount

	switch {
	case l.limit == 0:
		if isSustained && l.inFlightCount >= l.minLimit {
			// By Little's law, this many requests in flight meet the target at the current throughput.
			l.decreaseLimit(now, int(time.Duration(window.completionCount)*l.getTarget(maxQueueDelay)/elapsed))
			l.congestedWindowCount, l.belowLimitWindowCount = 0, 0
		}
	case l.belowLimitWindowCount >= sustainedWindowCount:
		l.limit = 0
	case isSustained:
		// The limit does not lower the latency, so the network or the disks have become slower.
		l.baseline, l.congestedWindowCount = meanLatency, 0
	case isCongested:
		l.decreaseLimit(now, l.limit-l.limit/decreaseDivisor)
	case window.hasReachedLimit && (window.sampleCount > 0 || window.completionCount == 0):
		// Without completions the requests in flight wait for a failover, and must not block others.
		l.limit += l.limit / increaseDivisor
	}
}

func (l *limiter) decreaseLimit(now time.Duration, limit int) {
	l.limit, l.decreaseTime = max(limit, l.minLimit), now
}
