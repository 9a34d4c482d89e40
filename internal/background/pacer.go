package background

import (
	"cmp"
	"math"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// minPacedRate, in bytes per second, lets every job finish under any load.
	minPacedRate = 16 << 20
	pacedBurst   = 1 << 20
	// A latency is congested above 1.5 times the baseline plus congestionMargin. Under load it also is above 1/targetDivisor of
	// the requests' target latency, unless it has never been much lower. Without that bound, jobs would take the bandwidth
	// that the limit on requests in flight has just freed.
	congestionMargin = 2 * time.Millisecond
	targetDivisor    = 2
	// Writes that add less than minLoadedRate bytes per second to the log do not queue behind each other.
	minLoadedRate = 1 << 20
	// A single congested sample may be a burst that jobs did not cause, so it lowers the limit less than those that
	// follow it. Any other sample raises the limit, if jobs use half of it.
	firstDecrease, laterDecrease, rateIncrease = 0.7, 0.5, 1.06
	// The baseline rises over about risingSampleCount samples, and falls over fallingSampleCount, so it is near the latency's peaks.
	risingSampleCount, fallingSampleCount = 2, 128
	// Under load, the limit decays to maxUnusedFactor times the rate in use or minPacedRate. So a new job starts
	// slowly, instead of filling the disk's queue until the next sample.
	maxUnusedFactor, unusedDecrease, maxUnusedRate = 2, 0.9, 1 << 30
	// The limit ends after idleTimeout without a sample, or after recoveryTimeout without congestion and load.
	idleTimeout     = time.Second
	recoveryTimeout = 10 * time.Second
)

// pacer bounds the bytes of all jobs that can wait, while they raise the latency of writes. Disks and links
// serve their queues in order, so nothing else gives a write priority there. See journal/background-pacing.md.
type pacer struct {
	// Both have the same limit. Each waiter gets one step per turn of its queue, so in a single
	// one, the large steps of hundreds of catch-ups would leave a merge or a transfer a few KiB per second.
	limiter, reservationLimiter *rate.Limiter

	mutex sync.Mutex
	// size counts the bytes since sampleTime.
	size                       int
	sampleTime, congestionTime time.Time
	// baseline is the latency without jobs, or zero before the first sample.
	baseline time.Duration
	// unloadedLatency is the lowest latency under load, or the baseline before that load if it is lower. It is zero while unknown.
	unloadedLatency time.Duration
	// logSize is that of the last sample, in which it grew by less than minLoadedRate if isUnloaded holds.
	logSize    uint64
	isUnloaded bool
}

var processPacer = newPacer()

func newPacer() *pacer {
	return &pacer{limiter: rate.NewLimiter(rate.Inf, pacedBurst), reservationLimiter: rate.NewLimiter(rate.Inf, pacedBurst)}
}

// ObserveWriteLatency reports a high percentile of the log syncs and replication round trips since the previous call,
// which should be some hundred milliseconds ago. targetLatency is the latency of requests under overload.
func ObserveWriteLatency(latency, targetLatency time.Duration) {
	processPacer.observeLatency(time.Now(), latency, targetLatency)
}

// ObserveLogSize precedes ObserveWriteLatency. totalSize counts all bytes that the process has written to its log.
func ObserveLogSize(totalSize uint64) {
	processPacer.observeLogSize(time.Now(), totalSize)
}

// GetRateLimit returns the present limit in bytes per second, or positive infinity.
func GetRateLimit() float64 {
	if limit := processPacer.countBytes(time.Now(), 0).Limit(); limit != rate.Inf {
		return float64(limit)
	}
	return math.Inf(1)
}

// ReserveBytes accounts for work that is no Job, and returns how long it must wait.
func ReserveBytes(now time.Time, size int) time.Duration {
	return processPacer.reserveBytes(now, size)
}

func (p *pacer) reserveBytes(now time.Time, size int) time.Duration {
	p.countBytes(now, size)
	return p.reservationLimiter.ReserveN(now, min(size, pacedBurst)).DelayFrom(now)
}

func (p *pacer) setLimit(now time.Time, limit rate.Limit) {
	p.limiter.SetLimitAt(now, limit)
	p.reservationLimiter.SetLimitAt(now, limit)
}

// countBytes returns the limiter from which a Job must take size tokens.
func (p *pacer) countBytes(now time.Time, size int) *rate.Limiter {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.size += size; now.Sub(p.sampleTime) >= idleTimeout {
		p.setLimit(now, rate.Inf)
	}
	return p.limiter
}

func (p *pacer) observeLogSize(now time.Time, totalSize uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isUnloaded, p.logSize = float64(totalSize-p.logSize) < minLoadedRate*min(now.Sub(p.sampleTime), idleTimeout).Seconds(), totalSize
}

func addCongestionMargin(latency time.Duration) time.Duration {
	return latency*3/2 + congestionMargin
}

func (p *pacer) observeLatency(now time.Time, latency, targetLatency time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	usedRate, limit := rate.Limit(float64(p.size)/max(now.Sub(p.sampleTime), time.Millisecond).Seconds()), p.limiter.Limit()
	previousTime := p.sampleTime
	p.size, p.sampleTime = 0, now
	if p.baseline == 0 {
		p.baseline = latency
	}
	if p.isUnloaded {
		p.unloadedLatency = p.baseline
	} else if latency < cmp.Or(p.unloadedLatency, targetLatency) {
		p.unloadedLatency = latency
	}
	maxLatency := max(targetLatency/targetDivisor, addCongestionMargin(p.unloadedLatency))
	usefulLimit := maxUnusedFactor * max(usedRate, minPacedRate)
	switch {
	case latency > min(addCongestionMargin(p.baseline), maxLatency):
		factor := rate.Limit(firstDecrease)
		if p.congestionTime.Equal(previousTime) {
			factor = laterDecrease
		}
		p.congestionTime = now
		p.setLimit(now, max(min(usedRate, limit)*factor, minPacedRate))
	case !p.isUnloaded && now.Sub(previousTime) < idleTimeout && limit > usefulLimit:
		p.setLimit(now, max(usefulLimit, min(limit, maxUnusedRate)*unusedDecrease))
	case p.isUnloaded && now.Sub(p.congestionTime) >= recoveryTimeout:
		p.setLimit(now, rate.Inf)
	case usedRate >= limit/2:
		p.setLimit(now, limit*rateIncrease)
	}
	if latency < p.baseline {
		p.baseline -= (p.baseline - latency) / fallingSampleCount
	} else if limit == minPacedRate || usedRate <= minPacedRate { // Jobs have not raised this latency.
		p.baseline += (latency - p.baseline) / risingSampleCount
	}
	if !p.isUnloaded {
		p.baseline = min(p.baseline, maxLatency)
	}
}
