package flowcontrol

import "time"

const (
	// A period is congested if at most 1/fastShareDivisor of its samples met the latency target.
	fastShareDivisor = 3
	// The limit is turned on after minCongestedCount congested periods, if minEnabledFactor times its minimum is in flight.
	minCongestedCount = 3
	minEnabledFactor  = 4
	// A congested period lowers a limit by at least 1/decreaseDivisor. One that is reached without harm grows by 1/increaseDivisor.
	decreaseDivisor = 5
	increaseDivisor = 10
	// A probe's halving is kept if it leaves minThroughputPercent of the throughput. Other processes may not have joined
	// any other halving, so that one has to leave only minUnilateralThroughputPercent.
	minThroughputPercent           = 80
	minUnilateralThroughputPercent = 62
	// A process raises its target if congestion has left it 1/displacedDivisor of its stable limit.
	displacedDivisor = 4
	// stableLimit loses 1/stableLimitDecay in each period without congestion.
	stableLimitDecay = 32
	// While single requests have under 1/minorityDivisor of the throughput, the target may fall to 1/lowTargetDivisor of
	// the configured one. Each halving then has to leave minLowTargetThroughputPercent.
	minorityDivisor               = 4
	lowTargetDivisor              = 4
	minLowTargetThroughputPercent = 90
	// A target is tested at each multiple of probeInterval, which doubles until it is minTargetsPerProbe times the target.
	probeInterval      = 10 * time.Second
	minTargetsPerProbe = 12
	// While the limit is off, probeIntervalFactor extends it if the latency is still that of the last failed probe, and
	// shortens it if the latency is lower.
	probeIntervalFactor = 8
	// A latency up to maxOvershootPercent of a target can result from other processes that maintain that target.
	maxOvershootPercent = 140
)

// limiter bounds the cost in flight while the attempts have a standing queue, which is the evidence that some
// resource is full. A high latency alone is not: if half the limit lowers the throughput, the target is raised instead.
//
// Of two processes that share a bottleneck, the one with the lower target gets almost none of it, and then raises its own.
// So targets are defaultTarget times a power of two, and all processes lower them at the same time.
type limiter struct {
	target, minTarget, defaultTarget time.Duration
	// minorityTime is the end of the last period in which single requests were a minority.
	minorityTime time.Duration
	// limit is zero while it is turned off.
	limit, minLimit int
	// meanLatency is that of the latest period with samples, which ended at sampleTime.
	meanLatency, sampleTime time.Duration
	// Attempts that started before decreaseTime say nothing about the current limit.
	decreaseTime time.Duration
	// isDraining holds while attempts from before a halving are in flight, behind which all others wait.
	isDraining bool
	// reachedTime is the end of the last period in which a credit waited for the limit.
	reachedTime time.Duration
	// sharedTime is that of the last update, on a clock that all processes share.
	sharedTime time.Duration
	// congestedCount counts periods, and is halved by each that is not congested.
	congestedCount int
	// ownLatency is the latency that the last useless halving left.
	ownLatency time.Duration
	// needsProbe means that the limit is halved once the current series of decreases has ended.
	needsProbe bool
	// isProbing means that the series began with a halving, which all processes make at about the same time.
	isProbing bool
	// stableLimit is the highest recent limit of a period without congestion, since the last probe.
	stableLimit int
	// initialCost and initialLatency precede the current series of decreases. initialCost is zero outside of one.
	initialCost    int
	initialLatency time.Duration
	period         periodSamples

	// pacedCost may be granted to queued credits at pacedTime.
	pacedCost int
	pacedTime time.Duration
}

type periodSamples struct {
	latencySum                            time.Duration
	completedCost, sampleCount, fastCount int
	// singleCost is the part of completedCost from ClassWrite and ClassRead.
	singleCost      int
	hasReachedLimit bool
	// These replace the samples while limiter.isDraining holds.
	drainedLatencySum time.Duration
	drainedCount      int
}

// checkLimit reports whether heldCost has reached the limit, and records that.
func (l *limiter) checkLimit(heldCost int) (isReached bool) {
	isReached = l.limit != 0 && heldCost >= l.limit
	l.period.hasReachedLimit = l.period.hasReachedLimit || isReached
	return isReached
}

// checkPace reports whether queued credits have to wait for a later iteration. It spreads the limit over the latency, which
// by Little's law lowers no throughput. Otherwise all attempts would move in step, and the disks would be idle between their rounds.
func (l *limiter) checkPace(now time.Duration) (isReached bool) {
	if l.limit == 0 {
		l.pacedCost = 0
		return false
	}
	latency := min(max(l.meanLatency, 1), l.target)
	if increase := int(float64(l.limit) * float64(min(now-l.pacedTime, 2*latency)) / float64(latency)); increase > 0 {
		l.pacedCost, l.pacedTime = min(max(l.pacedCost, -l.limit)+increase, 1+l.limit/4), now
	}
	l.period.hasReachedLimit = l.period.hasReachedLimit || l.pacedCost <= 0
	return l.pacedCost <= 0
}

func (l *limiter) observeLatency(startTime, latency time.Duration) {
	if l.isDraining {
		l.period.drainedLatencySum, l.period.drainedCount = l.period.drainedLatencySum+latency, l.period.drainedCount+1
	} else if startTime >= l.decreaseTime {
		l.period.sampleCount++
		if l.period.latencySum += latency; latency <= l.target {
			l.period.fastCount++
		}
	}
}

// checkDrained is given the oldest held credit, or nil.
func (l *limiter) checkDrained(now time.Duration, oldest *Credit) {
	if l.isDraining && (oldest == nil || oldest.stateTime > l.decreaseTime) {
		l.isDraining, l.decreaseTime = false, now
	}
}

func (l *limiter) updateLimit(now, sharedTime time.Duration, heldCost int) {
	period := l.period
	l.period = periodSamples{}
	if period.sampleCount > 0 {
		l.meanLatency, l.sampleTime = period.latencySum/time.Duration(period.sampleCount), now
	}
	if period.drainedCount > 0 { // The samples had lagged behind a growing queue.
		l.initialLatency = max(l.initialLatency, period.drainedLatencySum/time.Duration(period.drainedCount))
	}
	isCongested := period.sampleCount > 0 && period.fastCount*fastShareDivisor <= period.sampleCount
	if isCongested {
		l.congestedCount++
	} else if period.sampleCount > 0 || heldCost == 0 { // Completions come in batches, with gaps.
		if l.congestedCount /= 2; !l.isProbing {
			l.initialCost, l.stableLimit = 0, max(l.limit, l.stableLimit-l.stableLimit/stableLimitDecay)
		}
	}
	if period.hasReachedLimit {
		l.reachedTime = now
	}
	l.updateMinTarget(now, &period)
	l.scheduleProbe(sharedTime)

	switch {
	case l.limit == 0:
		if isCongested && l.congestedCount >= minCongestedCount && heldCost >= minEnabledFactor*l.minLimit {
			l.limit, l.reachedTime = heldCost, now
			l.startProbe(now)
		}
	case now-l.reachedTime >= sustainedUpdateCount*updateInterval:
		l.limit, l.initialCost, l.congestedCount, l.needsProbe, l.isProbing = 0, 0, 0, false, false
	case period.sampleCount > 0 && l.isHalved():
		l.judgeHalving(now, isCongested)
	case isCongested && displacedDivisor*l.limit <= l.stableLimit: // Another process has a higher target.
		l.raiseTarget(l.stableLimit)
	case period.sampleCount > 0 && l.needsProbe && period.hasReachedLimit:
		if l.target > l.minTarget {
			l.target /= 2
		}
		l.startProbe(now)
	case isCongested:
		l.decreaseLimit(now, max(l.getTargetLimit(), l.limit/2))
	case period.hasReachedLimit && period.sampleCount > 0 && 2*l.meanLatency < l.target:
		l.limit += 1 + l.limit/2
	case period.hasReachedLimit && (period.sampleCount > 0 || now-l.sampleTime >= max(sustainedUpdateCount*updateInterval, holdLatencyFactor*l.meanLatency)):
		// Without samples there is no evidence of overload.
		l.limit += 1 + l.limit/increaseDivisor
	}
}

// updateMinTarget keeps the queue short that batches, uploads and queries put in front of a few single requests.
func (l *limiter) updateMinTarget(now time.Duration, period *periodSamples) {
	if period.singleCost > 0 && minorityDivisor*period.singleCost < period.completedCost {
		l.minorityTime = now
	}
	if l.minTarget = l.defaultTarget; l.limit != 0 && l.minorityTime != 0 && now-l.minorityTime < sustainedUpdateCount*updateInterval {
		l.minTarget /= lowTargetDivisor
	}
	l.target = max(l.target, l.minTarget)
}

// startProbe may go below minLimit, which can cost throughput too. It does nothing if the limit is already there.
func (l *limiter) startProbe(now time.Duration) {
	if l.needsProbe = false; l.limit >= l.minLimit {
		l.initialCost, l.stableLimit, l.isProbing = 0, 0, true
		l.decreaseLimit(now, l.limit/2)
		l.limit = l.initialCost / 2
	}
}

// isHalved reports whether the series of decreases is large enough for its effect to exceed the noise.
func (l *limiter) isHalved() bool {
	return l.initialCost != 0 && (2*l.limit <= l.initialCost || l.limit == l.minLimit && l.congestedCount >= sustainedUpdateCount)
}

// judgeHalving compares the throughputs, which by Little's law are the limits divided by the latencies.
func (l *limiter) judgeHalving(now time.Duration, isCongested bool) {
	var minPercent time.Duration
	switch {
	case !l.isProbing:
		minPercent = minUnilateralThroughputPercent
	case l.target < l.defaultTarget:
		minPercent = minLowTargetThroughputPercent
	default:
		minPercent = minThroughputPercent
	}
	if 2*minPercent*l.meanLatency > 100*l.initialLatency {
		// The first samples of a halving that has had some effect can still include a part of the old queue.
		if 2*minUnilateralThroughputPercent*l.meanLatency <= 100*l.initialLatency && now-l.decreaseTime < 2*(l.meanLatency+updateInterval) {
			return
		}
		// The network or the disks have become slower, so the same throughput needs more attempts in flight.
		l.raiseTarget(l.initialCost + l.initialCost/2)
		return
	}
	l.needsProbe = l.needsProbe || l.isProbing && l.target > l.minTarget
	if l.initialCost, l.stableLimit, l.isProbing = 0, 0, false; isCongested {
		l.decreaseLimit(now, max(l.getTargetLimit(), l.limit/4))
	}
}

func (l *limiter) raiseTarget(limit int) {
	l.limit, l.ownLatency = limit, l.meanLatency
	l.initialCost, l.stableLimit, l.congestedCount, l.needsProbe, l.isProbing = 0, 0, 0, false, false
	for l.target *= 2; 100*l.meanLatency > maxOvershootPercent*l.target; {
		l.target *= 2
	}
}

// getTargetLimit returns a lower limit that would meet the target.
func (l *limiter) getTargetLimit() int {
	return min(int(float64(l.limit)*float64(l.target)/float64(max(l.meanLatency, 1))), l.limit-l.limit/decreaseDivisor)
}

func (l *limiter) decreaseLimit(now time.Duration, limit int) {
	if l.initialCost == 0 {
		l.initialCost, l.initialLatency = l.limit, l.meanLatency
	}
	l.isDraining = 2*limit <= l.limit
	l.limit, l.decreaseTime = max(limit, l.minLimit), now
}

// scheduleProbe tests from time to time whether the target is too high, or so low that it costs throughput.
// A probe costs nothing if the bottleneck is saturated, and half of the throughput for a few round trips otherwise.
func (l *limiter) scheduleProbe(sharedTime time.Duration) {
	previousTime, interval := l.sharedTime, probeInterval
	for l.sharedTime = sharedTime; interval < minTargetsPerProbe*l.target; {
		interval *= 2
	}
	if l.limit != 0 {
		l.needsProbe = l.needsProbe || sharedTime/interval != previousTime/interval
		return
	}
	if 100*l.ownLatency > maxOvershootPercent*l.meanLatency {
		interval /= probeIntervalFactor
	} else if 100*l.meanLatency <= maxOvershootPercent*l.ownLatency {
		interval *= probeIntervalFactor
	}
	isDue := sharedTime/interval != previousTime/interval
	for l.target > l.minTarget && (isDue && maxOvershootPercent*l.target >= 100*l.meanLatency || l.target > 4*l.meanLatency) {
		l.target /= 2
	}
}
