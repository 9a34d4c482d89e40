package admission

import "time"

const (
	// A window is congested if at most 1/fastShareDivisor of its completions met the latency target.
	fastShareDivisor = 3
	// The backlog of a failover shrinks, and is gone within a second. So a limit is turned on after
	// growingWindowCount congested windows in which the queue has grown, or sustainedWindowCount in
	// which it has not. As many windows below the limit turn it off.
	growingWindowCount   = 3
	sustainedWindowCount = 10
	// Each window changes an active limit by these fractions.
	decreaseDivisor = 5
	increaseDivisor = 10
	// baselineFactor allows for requests that take more round trips than the fastest ones.
	baselineFactor = 2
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
	// congestedWindowCount is halved by each window that is not congested. initialInFlightCount is from
	// the first of them.
	congestedWindowCount, initialInFlightCount int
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

func (l *limiter) getTarget(maxQueueDelay time.Duration) time.Duration {
	return baselineFactor*l.baseline + maxQueueDelay
}

func (l *limiter) completeRequest(now, startTime, maxQueueDelay time.Duration) {
	l.inFlightCount--
	l.window.completionCount++
	if startTime >= l.decreaseTime {
		l.window.sampleCount++
		l.window.latencySum += now - startTime
		if now-startTime <= l.getTarget(maxQueueDelay) {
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
		if l.congestedWindowCount++; l.congestedWindowCount == 1 {
			l.initialInFlightCount = l.inFlightCount
		}
	} else if window.sampleCount > 0 || l.inFlightCount == 0 { // Completions come in batches, with gaps.
		l.congestedWindowCount /= 2
	}
	if l.belowLimitWindowCount++; window.hasReachedLimit {
		l.belowLimitWindowCount = 0
	}
	isSustained := isCongested && l.congestedWindowCount >= sustainedWindowCount

	switch {
	case l.limit == 0:
		isGrowing := isCongested && l.congestedWindowCount >= growingWindowCount &&
			l.inFlightCount > l.initialInFlightCount+l.initialInFlightCount/increaseDivisor
		if (isSustained || isGrowing) && l.inFlightCount >= l.minLimit {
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
