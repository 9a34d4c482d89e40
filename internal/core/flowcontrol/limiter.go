package flowcontrol

import "time"

const (
	// A period is congested if minCongestedFactor times the lowest limit is in flight, and at most 1/fastShareDivisor of its
	// samples are within the configured latency, or within queueingPercent of the base latency.
	minCongestedFactor = 4
	fastShareDivisor   = 3
	queueingPercent    = 175
	// A queue is standing after standingCount periods.
	standingCount = 3
	// The limit allows baseLatencyFactor times the base latency, and a probe divides it by that.
	baseLatencyFactor = 4
	// It also allows the configured latency, or 1/lowTargetDivisor of it while single requests have under
	// 1/minorityDivisor of the throughput, because they wait behind the other classes.
	lowTargetDivisor = 4
	minorityDivisor  = 4
)

// limiter bounds the cost in flight while the attempts have a standing queue. The limit is the throughput times a multiple of
// the base latency, which is the latency without a queue. By Little's law that keeps the bottleneck busy however slow the
// disks and the network are, so every backlog drains. Only a probe lowers the limit. See journal/base-latency.md.
type limiter struct {
	latencyMeter
	probe
	configuredLatency time.Duration
	// limit is zero while it is turned off.
	limit, minLimit int
	// baseLatency is zero while it is unknown.
	baseLatency time.Duration
	// minorityEndTime is when the low target expires.
	minorityEndTime time.Duration
	// hasReachedLimit means that a credit has waited for the limit in this period.
	hasReachedLimit bool
	// congestedCount and reachedCount count such periods, and any other period halves them.
	congestedCount, reachedCount int
	// standingTime is when isStanding last held.
	standingTime time.Duration

	// pacedCost may be granted to queued credits at pacedTime.
	pacedCost int
	pacedTime time.Duration
}

// checkLimit reports whether heldCost has reached the limit, and records that.
func (l *limiter) checkLimit(heldCost int) (isReached bool) {
	isReached = l.limit != 0 && heldCost >= l.limit
	l.hasReachedLimit = l.hasReachedLimit || isReached
	return isReached
}

// checkPace reports whether queued credits have to wait for a later iteration. It spreads the limit over the latency, which
// by Little's law lowers no throughput. Otherwise all attempts would move in step, and the disks would be idle between their rounds.
func (l *limiter) checkPace(now time.Duration) (isReached bool) {
	if l.limit == 0 || l.phase != probeOff { // The latency of a probe is not known yet.
		l.pacedCost = 0
		return false
	}
	latency := max(min(l.meanLatency, l.getTargetLatency()), 1)
	if increase := int(float64(l.limit) * float64(min(now-l.pacedTime, 2*latency)) / float64(latency)); increase > 0 {
		l.pacedCost, l.pacedTime = min(max(l.pacedCost, -l.limit)+increase, 1+l.limit/4), now
	}
	l.hasReachedLimit = l.hasReachedLimit || l.pacedCost <= 0
	return l.pacedCost <= 0
}

func (l *limiter) getTargetLatency() time.Duration {
	return max(l.getMinTargetLatency(), baseLatencyFactor*l.baseLatency)
}

func (l *limiter) getMinTargetLatency() time.Duration {
	if l.sampleTime < l.minorityEndTime {
		return l.configuredLatency / lowTargetDivisor
	}
	return l.configuredLatency
}

func (l *limiter) completeAttempt(credit *Credit, latency time.Duration) {
	l.observeCompletion(credit, latency, max(l.configuredLatency, l.baseLatency*queueingPercent/100))
}

// updateLimit ends a period.
func (l *limiter) updateLimit(now time.Duration, heldCost int) {
	if l.phase != probeOff {
		return
	}
	period, hasReachedLimit := l.endPeriod(now, heldCost), l.hasReachedLimit
	if period.singleCost > 0 && minorityDivisor*period.singleCost < period.completedCost {
		l.minorityEndTime = now + probeInterval
	}
	if period.sampleCount > 0 || heldCost == 0 { // Completions come in batches, with gaps.
		l.congestedCount = countPeriod(l.congestedCount, fastShareDivisor*period.fastCount <= period.sampleCount && heldCost >= minCongestedFactor*l.minLimit)
	}
	if l.hasReachedLimit, l.reachedCount = false, countPeriod(l.reachedCount, hasReachedLimit); l.isStanding() {
		l.standingTime = now
	}
	if isClearlyLower(l.heldLatency, l.baseLatency) {
		l.baseLatency = 0
	}
	switch {
	case l.limit == 0 && l.isStanding():
		l.limit = max(heldCost, l.minLimit)
	case now-l.standingTime >= sustainedUpdateCount*updateInterval && !l.mayHideQueue(heldCost):
		l.limit = 0
	case hasReachedLimit && period.sampleCount > 0:
		// The first estimate is too high while the queue grows, and the second after a burst of completions.
		// The constant increase moves the shares of the processes toward each other.
		throughput := min(float64(l.limit)/float64(l.heldLatency), float64(period.completedCost)/float64(max(period.duration, updateInterval)))
		l.limit = min(max(l.limit, int(throughput*float64(l.getTargetLatency()))+l.minLimit/4), 2*l.limit)
	case hasReachedLimit && now-l.sampleTime >= max(sustainedUpdateCount*updateInterval, holdLatencyFactor*l.meanLatency):
		l.limit += 1 + l.limit/increaseDivisor // Without samples there is no evidence of overload.
	}
}

func countPeriod(count int, holdsCondition bool) int {
	if holdsCondition {
		return min(count+1, standingCount)
	}
	return count / 2
}

// isStanding reports whether there is a lasting queue, either in front of the limit or behind it.
func (l *limiter) isStanding() bool {
	return max(l.congestedCount, l.reachedCount) >= standingCount
}
