package recovery

import (
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	ratePeriod = 250 * time.Millisecond
	// The rate grows slowly, because a single period that overloads the disk decides the clients' p99.
	rateGrowthFactor = 1.05
	// A period is slow if its mean sync takes slowSyncFactor times the reference, and syncTolerance more.
	slowSyncFactor = 1.25
	syncTolerance  = 100 * time.Microsecond
	// If it takes overloadedSyncFactor times the reference, the rate then stays below ceilingFactor of its value. That
	// ceiling grows back in five minutes, so that probing for the disk's limit affects under 1% of the requests.
	overloadedSyncFactor = 2
	ceilingFactor        = 0.75
	ceilingGrowthFactor  = 1.00025
	// referenceSmoothing is the reciprocal weight of one period in the reference.
	referenceSmoothing = 8
)

// adaptiveRate raises the limiters of transfers from minRate toward maxRate for as long as that does not slow the
// log's syncs. The size of a disk says how fast it should be refilled, but not how fast it can be.
type adaptiveRate struct {
	minRate, maxRate float64
	limiters         []*rate.Limiter

	mutex                sync.Mutex
	currentRate, ceiling float64
	// hasDecreased marks a period that can still be slow because of the previous rate.
	hasDecreased bool
	// reference is the mean duration of a sync at minRate.
	reference time.Duration
	// These accumulate from periodStart on.
	periodStart                     time.Time
	durationSum, squaredDurationSum float64
	hasChunks                       bool
}

func newAdaptiveRate(minRate, maxRate float64, limiters ...*rate.Limiter) *adaptiveRate {
	return &adaptiveRate{minRate: minRate, maxRate: maxRate, limiters: limiters, currentRate: minRate, ceiling: maxRate}
}

// ObserveSync reports how long a sync of the node's log took.
func (s *Service) ObserveSync(now time.Time, duration time.Duration) {
	s.rate.observeSync(now, duration)
}

func (a *adaptiveRate) observeSync(now time.Time, duration time.Duration) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.durationSum, a.squaredDurationSum = a.durationSum+float64(duration), a.squaredDurationSum+float64(duration)*float64(duration)
	a.finishPeriodIfDue(now)
}

func (a *adaptiveRate) observeChunk(now time.Time) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.hasChunks = true
	a.finishPeriodIfDue(now)
}

// finishPeriodIfDue requires a.mutex.
func (a *adaptiveRate) finishPeriodIfDue(now time.Time) {
	if now.Sub(a.periodStart) < ratePeriod {
		return
	}
	// Each sync is weighted by its duration, like the number of writes that wait for it. A plain mean hides one long sync.
	mean := time.Duration(a.squaredDurationSum / max(a.durationSum, 1))
	if a.reference == 0 && a.currentRate == a.minRate {
		a.reference = mean
	} else if a.currentRate == a.minRate && mean > 0 {
		a.reference += (mean - a.reference) / referenceSmoothing
	}
	excess := float64(mean - syncTolerance)
	a.ceiling = min(a.ceiling*ceilingGrowthFactor, a.maxRate)
	if excess > float64(a.reference)*overloadedSyncFactor && a.reference > 0 && !a.hasDecreased && a.currentRate > a.minRate {
		a.ceiling = max(a.currentRate*ceilingFactor, a.minRate)
	}
	a.hasDecreased = excess > float64(a.reference)*slowSyncFactor || !a.hasChunks
	if a.hasDecreased {
		a.currentRate = max(a.currentRate/2, a.minRate)
	} else {
		a.currentRate = min(a.currentRate*rateGrowthFactor, a.ceiling)
	}
	for _, limiter := range a.limiters {
		limiter.SetLimit(rate.Limit(a.currentRate))
	}
	a.periodStart, a.durationSum, a.squaredDurationSum, a.hasChunks = now, 0, 0, false
}
