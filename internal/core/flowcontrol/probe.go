package flowcontrol

import (
	"cmp"
	"time"
)

const (
	// Probes start at multiples of probeInterval, which doubles until it is baseLatenciesPerProbe times the base latency.
	probeInterval         = 2 * time.Second
	baseLatenciesPerProbe = 12
	// Each cut starts and ends at a multiple of probeStep. An urgent probe waits only for the next one.
	probeStep = probeInterval / 16
	// The base latency expires after probesPerExpiry intervals. A queue that it includes would otherwise never be found.
	probesPerExpiry = 32
	// probePeriod replaces updateInterval during a probe.
	probePeriod = 20 * time.Millisecond
	// The fastest period may have only the attempts of near shards, so it counts as at least minPeriodPercent of all periods' latency.
	minPeriodPercent = 75
	// A latency is clearly lower than another below lowerPercent of it.
	lowerPercent = 65
	// negligibleLatency replaces a base latency that is too low to raise the target. The cut may then have left some of the queue.
	negligibleLatency = time.Nanosecond
)

type probePhase uint8

// Each phase of a probe lasts until the attempts that were in flight at its start have completed.
const (
	probeOff probePhase = iota
	probeDraining
	probeMeasuring
)

// probe measures the base latency: it cuts the limit for two round trips, which empties the queue. All processes
// probe at the same time, because each would otherwise take the queue of the others for its base latency.
type probe struct {
	phase     probePhase
	phaseTime time.Duration
	// initialLimit and initialLatency precede the probe, and cutLatency its latest cut. lowestLatency is that of the fastest period since then.
	initialLimit                              int
	initialLatency, cutLatency, lowestLatency time.Duration
	// cutSamples has the sums of those periods.
	cutSamples periodSamples
	// previousBaseLatency precedes the probe.
	previousBaseLatency time.Duration
	// needsConfirmation means that the base latency may include the queue of a process that had not joined the probe.
	needsConfirmation bool
	// sharedTime is that of the previous tick, on a clock that all processes share.
	sharedTime time.Duration
}

func isClearlyLower(latency, other time.Duration) bool {
	return 100*latency < lowerPercent*other
}

// advanceProbe is called at every tick. oldest is the oldest held credit, or nil.
func (l *limiter) advanceProbe(now, sharedTime time.Duration, heldCost int, oldest *Credit) {
	for l.phase != probeOff && oldest != nil && oldest.queueClass == classStalled {
		oldest = oldest.next
	}
	switch isPhaseComplete := oldest == nil || oldest.stateTime > l.phaseTime; {
	case l.phase == probeOff:
		l.startProbeIfDue(now, sharedTime, heldCost)
	case l.phase == probeDraining && isPhaseComplete:
		l.endPeriod(now, heldCost)
		l.initialLatency = cmp.Or(l.initialLatency, l.heldLatency)
		l.cutLatency = cmp.Or(l.cutLatency, l.initialLatency)
		l.phase, l.phaseTime, l.lowestLatency, l.cutSamples = probeMeasuring, now, l.cutLatency, periodSamples{}
	case l.phase == probeMeasuring:
		isLast := isPhaseComplete && now-l.phaseTime >= probePeriod && sharedTime/probeStep != l.sharedTime/probeStep
		if now-l.periodTime >= probePeriod {
			l.observeProbePeriod(l.endPeriod(now, heldCost))
		}
		if isLast {
			l.judgeCut(now)
		}
	}
	l.sharedTime = sharedTime
}

func (l *limiter) observeProbePeriod(period periodSamples) {
	l.cutSamples.latencySum += period.latencySum
	l.cutSamples.squaredLatencySum += period.squaredLatencySum
	if period.sampleCount > 0 {
		l.lowestLatency = min(l.lowestLatency, l.heldLatency)
	}
}

func (l *limiter) startProbeIfDue(now, sharedTime time.Duration, heldCost int) {
	interval := probeInterval
	for interval < baseLatenciesPerProbe*l.baseLatency {
		interval *= 2
	}
	isDue := func(interval time.Duration) bool { return sharedTime/interval != l.sharedTime/interval }
	if isDue(probesPerExpiry * interval) {
		l.baseLatency = 0
	}
	// Other processes may not join an urgent probe, so noise must not cause one.
	isUrgent := l.baseLatency == 0 || l.congestedCount == standingCount && l.heldLatency > 2*max(l.getTargetLatency(), l.configuredLatency)
	if l.limit != 0 && (l.isStanding() && isUrgent && isDue(probeStep) || (l.isStanding() || l.mayHideQueue(heldCost)) && isDue(interval)) {
		l.limit = min(l.limit, heldCost)
		l.initialLimit, l.initialLatency, l.cutLatency, l.previousBaseLatency = l.limit, 0, 0, l.baseLatency
		l.cutLimit(now)
	}
}

// mayHideQueue reports whether a high latency counts as normal only because of an unconfirmed base latency.
func (l *limiter) mayHideQueue(heldCost int) bool {
	return l.needsConfirmation && l.heldLatency > l.configuredLatency && heldCost >= l.minLimit
}

func (l *limiter) cutLimit(now time.Duration) {
	l.limit, l.phase, l.phaseTime = max(1, l.minLimit/2, l.limit/baseLatencyFactor), probeDraining, now
}

// judgeCut ends the probe, unless the queue may have been too long for one cut to empty it. Another cut
// can cost throughput, so it is left out if this one agrees with a confirmed base latency.
func (l *limiter) judgeCut(now time.Duration) {
	l.lowestLatency = max(l.lowestLatency, min(l.cutSamples.getHeldLatency()*minPeriodPercent/100, l.cutLatency))
	if l.baseLatency = l.lowestLatency; !isClearlyLower(l.getMinTargetLatency(), baseLatencyFactor*l.baseLatency) {
		l.baseLatency = negligibleLatency
	}
	isUnchanged := !isClearlyLower(l.baseLatency, l.previousBaseLatency) && !isClearlyLower(l.previousBaseLatency, l.baseLatency)
	if (l.needsConfirmation || !isUnchanged) && l.baseLatency != negligibleLatency && isClearlyLower(l.baseLatency, l.cutLatency) && l.limit > l.minLimit/2 {
		l.cutLatency = l.baseLatency
		l.cutLimit(now)
		return
	}
	needsConfirmation := !isUnchanged && l.baseLatency != negligibleLatency
	// A cut that leaves some of the queue would otherwise raise the target, and with it the next probe's result.
	if isUnchanged || l.previousBaseLatency != 0 && !l.needsConfirmation && isClearlyLower(l.lowestLatency, l.initialLatency) {
		l.baseLatency = min(l.baseLatency, max(l.previousBaseLatency, l.baseLatency/(baseLatencyFactor-1)))
	}
	l.needsConfirmation = needsConfirmation
	l.limit = max(l.minLimit, int(float64(l.initialLimit)*min(1, float64(l.getTargetLatency())/float64(max(l.initialLatency, 1)))))
	l.phase, l.congestedCount, l.reachedCount, l.standingTime = probeOff, 0, 0, now
}
