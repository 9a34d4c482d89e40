package node

import "time"

const (
	// Polling saves two thirds of the CPU time, and adds about 2.5 ms to a request. Below minPollingRate client
	// requests a second, a node needs less than a core anyway. Above maxPollingRate, one thread is not enough.
	minPollingRate = 1750
	maxPollingRate = 6000
	// Polling starts only this factor inside those bounds.
	pollingRateMargin = 1.2
	// Clients that keep all their connections busy would be slowed down by the added latency. So each
	// connection must carry at most maxConnectionRate requests a second.
	maxConnectionRate = 60
	// rateSmoothing is the period over which the request rate is averaged.
	rateSmoothing = 200 * time.Millisecond
	// Polling starts after its conditions have held for minPollingDelay. The delay doubles each time that
	// polling ends within stablePollingDuration.
	minPollingDelay       = 300 * time.Millisecond
	maxPollingDelay       = time.Minute
	stablePollingDuration = 5 * time.Second
)

// pollingPolicy decides whether a node that writes runs eventLoop.pollPeriodically. High latency ends that,
// which covers a saturated thread, a slow disk and a slow network.
type pollingPolicy struct {
	isPolling   bool
	requestRate float64
	delay       time.Duration
	// sampleTime is that of the previous sample. refusalTime is when the conditions last did not hold.
	sampleTime, refusalTime, lowLatencyTime, startTime time.Time
}

func newPollingPolicy(now time.Time) pollingPolicy {
	return pollingPolicy{sampleTime: now, refusalTime: now}
}

func (p *pollingPolicy) applySample(sample loadSample) {
	elapsed := sample.time.Sub(p.sampleTime)
	p.sampleTime = sample.time
	p.requestRate += (float64(sample.requestCount) - p.requestRate*elapsed.Seconds()) / max(elapsed, rateSmoothing).Seconds()
	// Disk reads would run one at a time, since each keeps the only processor.
	if sample.hasLowLatency && sample.hasSyncedLog && !sample.hasReadDisk {
		p.lowLatencyTime = sample.time
	}
	margin := pollingRateMargin
	if p.isPolling {
		margin = 1
	}
	isWorthwhile := !sample.hasDisruption && sample.time.Sub(p.lowLatencyTime) < highLatencyDelay && p.requestRate >= minPollingRate*margin &&
		p.requestRate*margin <= min(maxPollingRate, maxConnectionRate*float64(sample.connectionCount))
	switch {
	case !isWorthwhile:
		if p.isPolling && sample.time.Sub(p.startTime) < stablePollingDuration {
			p.delay = min(2*max(p.delay, minPollingDelay), maxPollingDelay)
		} else if p.isPolling {
			p.delay = 0
		}
		p.isPolling, p.refusalTime = false, sample.time
	case !p.isPolling && sample.time.Sub(p.refusalTime) >= max(p.delay, minPollingDelay):
		p.isPolling, p.startTime = true, sample.time
	}
}
