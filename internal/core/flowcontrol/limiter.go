package flowcontrol

import "time"

const (
	// A period is congested if at most 1/fastShareDivisor of its completions met the latency target.
	fastShareDivisor = 3
	// The limit is turned on after minCongestedCount congested periods.
	minCongestedCount = 3
	// Each congested period lowers it by 1/decreaseDivisor, to no less than MaxQueueLength/minLimitDivisor.
	decreaseDivisor = 5
	minLimitDivisor = 32
	// baselineFactor allows for requests that take more round trips than the fastest ones.
	baselineFactor = 3
	// Refusals are costly once minLossCount periods in a row had some, and lost 1/costlyLossDivisor of
	// the throughput. The queue then grows by queueGrowthFactor until the limit is turned off.
	// Fewer periods can be the gap between two batches of completions.
	minLossCount      = 6
	costlyLossDivisor = 4
	queueGrowthFactor = 8
	// throughputSmoothing is the reciprocal weight of one period in the throughput average.
	throughputSmoothing = 5
)

// limiter bounds the live requests in flight while they have a standing queue.
type limiter struct {
	// limit is zero while it is turned off.
	limit, inFlightCount int
	// baseline estimates the latency without queueing: the lowest mean of a period.
	baseline time.Duration
	// Requests that started before decreaseTime say nothing about the current limit.
	decreaseTime time.Duration
	// reachedTime is the end of the last period in which a request waited for the limit.
	reachedTime time.Duration
	// congestedCount counts periods, and is halved by each that is not congested.
	congestedCount int
	period         periodSamples
	// unlimitedThroughput averages the completions per second while the limit is turned off.
	unlimitedThroughput float64
	// lossCount counts consecutive periods with refusals and a lower throughput.
	lossCount int
}

type periodSamples struct {
	startTime, latencySum                   time.Duration
	completionCount, sampleCount, fastCount int
	hasReachedLimit, hasOverflowed          bool
}

// checkLimit reports whether a request has to wait for the limit, and records that.
func (l *limiter) checkLimit() (isReached bool) {
	isReached = l.limit != 0 && l.inFlightCount >= l.limit
	l.period.hasReachedLimit = l.period.hasReachedLimit || isReached
	return isReached
}

// getTarget is the same on all nodes of a fast network. Of two nodes that share a bottleneck, the one
// with the lower target would get almost none of it.
func (l *limiter) getTarget(options *Options) time.Duration {
	return max(baselineFactor*l.baseline, options.TargetLatency)
}

func (l *limiter) completeRequest(startTime, latency time.Duration, options *Options) {
	l.inFlightCount--
	l.period.completionCount++
	if startTime >= l.decreaseTime {
		l.period.sampleCount++
		if l.period.latencySum += latency; latency <= l.getTarget(options) {
			l.period.fastCount++
		}
	}
}

func (l *limiter) getMaxQueueLength(options *Options) int {
	if l.lossCount < minLossCount {
		return options.MaxQueueLength
	}
	return queueGrowthFactor * options.MaxQueueLength
}

func (l *limiter) updateThroughput(throughput float64, hasOverflowed bool) {
	switch {
	case l.limit == 0:
		l.unlimitedThroughput += (throughput - l.unlimitedThroughput) / throughputSmoothing
	case l.lossCount == minLossCount:
	case hasOverflowed && throughput < l.unlimitedThroughput-l.unlimitedThroughput/costlyLossDivisor:
		l.lossCount++
	default:
		l.lossCount = 0
	}
}

func (l *limiter) updateLimit(now time.Duration, options *Options) {
	period, elapsed := l.period, now-l.period.startTime
	if elapsed < updateInterval {
		return
	}
	l.period = periodSamples{startTime: now}
	meanLatency := period.latencySum / time.Duration(max(1, period.sampleCount))
	if period.sampleCount > 0 && (l.baseline == 0 || meanLatency < l.baseline) {
		l.baseline = meanLatency
	}
	isCongested := period.sampleCount > 0 && period.fastCount*fastShareDivisor <= period.sampleCount
	if isCongested {
		l.congestedCount++
	} else if period.sampleCount > 0 || l.inFlightCount == 0 { // Completions come in batches, with gaps.
		l.congestedCount /= 2
	}
	if period.hasReachedLimit {
		l.reachedTime = now
	}
	l.updateThroughput(float64(period.completionCount)/elapsed.Seconds(), period.hasOverflowed)
	decreaseLimit := func(limit int) { l.limit, l.decreaseTime = max(limit, options.MaxQueueLength/minLimitDivisor, 1), now }

	switch {
	case l.limit == 0:
		if isCongested && l.congestedCount >= minCongestedCount && l.inFlightCount >= options.MaxQueueLength {
			// By Little's law, this many requests in flight meet the target at the current throughput.
			decreaseLimit(int(time.Duration(period.completionCount) * l.getTarget(options) / elapsed))
			l.congestedCount, l.reachedTime = 0, now
		}
	case now-l.reachedTime >= sustainedUpdateCount*updateInterval:
		l.limit, l.lossCount = 0, 0
	case isCongested && l.congestedCount >= sustainedUpdateCount:
		// The limit does not lower the latency, so the network or the disks have become slower.
		l.baseline, l.congestedCount = meanLatency, 0
	case isCongested:
		decreaseLimit(l.limit - l.limit/decreaseDivisor)
	case period.hasReachedLimit && (period.sampleCount > 0 || period.completionCount == 0):
		// Without completions the requests in flight wait for a failover, and must not block others.
		l.limit += 1 + l.limit/increaseDivisor
	}
}
