package flowcontrol

import "time"

// A refusal costs over half the CPU time of a served request, and its client sends it again. So the Scheduler refuses
// nothing as long as waiting slows its clients down: each has a bounded number of connections.

const (
	// queueTimeout is the longest wait of a single request before it is refused.
	queueTimeout = 2 * time.Second
	// minAbandonedWait is the wait after which a grant first checks the client's connection, which is a system call.
	minAbandonedWait = 100 * time.Millisecond
	// Refusals are costly once minLossCount periods in a row had some, and lost 1/costlyLossDivisor of
	// the throughput. The queues then grow by queueGrowthFactor until the limit is turned off.
	// Fewer periods can be the gap between two batches of completions.
	minLossCount      = 5
	costlyLossDivisor = 4
	queueGrowthFactor = 8
	// They grow by 1/probeGrowthDivisor for the credits that a probe holds back.
	probeGrowthDivisor = 8
	// throughputSmoothing is the reciprocal weight of one period in the throughput average.
	throughputSmoothing = 5
)

// lossDetector finds out whether refusals lower the throughput.
type lossDetector struct {
	// throughput averages the completed cost per second before the first refusal.
	throughput float64
	// lossCount counts consecutive periods with refusals and a lower throughput.
	lossCount int
	// These cover the current period.
	completedCost int
	hasOverflowed bool
}

func (s *Scheduler) updateLossDetector(elapsed time.Duration) {
	d, throughput := &s.losses, float64(s.losses.completedCost)/elapsed.Seconds()
	switch {
	case d.lossCount == minLossCount:
		if s.limiter.limit == 0 && s.hotLimiter.limit == 0 {
			d.lossCount = 0
		}
	case !d.hasOverflowed:
		d.throughput, d.lossCount = d.throughput+(throughput-d.throughput)/throughputSmoothing, 0
	case throughput >= d.throughput-d.throughput/costlyLossDivisor:
		d.lossCount = 0
	default:
		d.lossCount++
		// A queue that has grown is served in order again, or its oldest requests would expire.
		for i := range s.classes {
			s.classes[i].servesNewest = s.classes[i].servesNewest && d.lossCount < minLossCount
		}
	}
	d.completedCost, d.hasOverflowed = 0, false
}

// refuseOverflow refuses the oldest single requests of the longest queue. The memory budget bounds the other queues.
func (s *Scheduler) refuseOverflow(effects Effects) {
	maxLength := s.options.MaxQueueLength
	if s.losses.lossCount == minLossCount {
		maxLength *= queueGrowthFactor
	}
	if s.limiter.phase != probeOff {
		maxLength += maxLength / probeGrowthDivisor
	}
	writes, reads, hot := &s.classes[ClassWrite], &s.classes[ClassRead], &s.classes[classHot]
	for writes.queue.length+reads.queue.length+hot.queue.length > maxLength {
		longest := hot
		for _, state := range [...]*classState{writes, reads} {
			if state.queue.length > longest.queue.length {
				longest = state
			}
		}
		longest.servesNewest, longest.overflowTime, s.losses.hasOverflowed = true, s.now, true
		s.refuseCredit(longest.queue.first, effects)
	}
}

// updateOrder ends a period. A reversed order must not outlast its cause, because it starves the oldest requests.
func (c *classState) updateOrder() {
	c.servesNewest = c.servesNewest && c.queue.first.stateTime <= c.overflowTime
	c.servesNewestInPeriod, c.hasAbandonedOldest = c.hasAbandonedOldest, false
}

func (s *Scheduler) hasWaitExpired(credit *Credit) bool {
	return credit.Class <= ClassRead && s.now-credit.stateTime >= min(queueTimeout, (credit.Deadline-credit.stateTime)/2)
}

// refuseIfAbandoned refuses a queued credit whose client has disconnected. The next ones would be granted just before
// their clients time out too, so the class serves the newest in the next period. It returns to the oldest once that
// credit's client still waits, which the requests of other clients would otherwise starve.
func (s *Scheduler) refuseIfAbandoned(credit *Credit, effects Effects) (isRefused bool) {
	class := credit.queueClass
	if class > ClassBatch && class != classHot || s.now-credit.stateTime < minAbandonedWait || credit.Client == nil || !credit.Client.IsDisconnected() {
		return false
	}
	if state := &s.classes[class]; state.queue.first == credit {
		state.hasAbandonedOldest = true
	}
	s.refuseCredit(credit, effects)
	return true
}

func (s *Scheduler) refuseCredit(credit *Credit, effects Effects) {
	s.Release(credit)
	effects.RefuseCredit(credit)
}
