package flowcontrol

import "time"

// A period's samples are ignored if its completions explain under 1/minOccupancyDivisor of the cost in flight.
// Slow attempts complete in bursts, and only fast ones between those.
const minOccupancyDivisor = 8

// latencyMeter summarizes the completed attempts of consecutive periods.
type latencyMeter struct {
	// These describe the latest period with samples, which ended at sampleTime. heldLatency is the mean latency of the
	// attempts in flight. Unlike meanLatency, it does not fall if a limit holds back only the slow attempts.
	meanLatency, heldLatency, sampleTime time.Duration
	// period began at periodTime.
	period     periodSamples
	periodTime time.Duration
}

type periodSamples struct {
	duration time.Duration
	// singleCost is the part of completedCost from ClassWrite and ClassRead.
	completedCost, singleCost int
	// occupancy is the sum of each cost times its latency.
	occupancy float64
	// These leave out the attempts whose latency depends on their size.
	latencySum, squaredLatencySum float64
	sampleCount, fastCount        int
}

// getHeldLatency weights each sample by itself. It returns zero without samples.
func (p *periodSamples) getHeldLatency() time.Duration {
	return time.Duration(p.squaredLatencySum / max(p.latencySum, 1))
}

// observeCompletion counts a latency up to threshold as fast.
func (m *latencyMeter) observeCompletion(credit *Credit, latency, threshold time.Duration) {
	p, nanoseconds := &m.period, float64(max(latency, 1))
	if p.completedCost, p.occupancy = p.completedCost+credit.cost, p.occupancy+float64(credit.cost)*nanoseconds; credit.Class <= ClassRead {
		p.singleCost += credit.cost
	}
	if !credit.isSample {
		return
	}
	p.sampleCount, p.latencySum, p.squaredLatencySum = p.sampleCount+1, p.latencySum+nanoseconds, p.squaredLatencySum+nanoseconds*nanoseconds
	if latency <= threshold {
		p.fastCount++
	}
}

// endPeriod returns the completions since its previous call.
func (m *latencyMeter) endPeriod(now time.Duration, heldCost int) periodSamples {
	p := m.period
	p.duration, m.period, m.periodTime = now-m.periodTime, periodSamples{}, now
	if minOccupancyDivisor*p.occupancy < float64(heldCost)*float64(min(p.duration, updateInterval)) {
		p.sampleCount = 0
	}
	if p.sampleCount > 0 {
		m.meanLatency, m.heldLatency, m.sampleTime = time.Duration(p.latencySum/float64(p.sampleCount)), p.getHeldLatency(), now
	}
	return p
}
