package recovery

import (
	"testing"
	"time"

	"golang.org/x/time/rate"
)

func TestRateRisesOnlyWhileSyncsStayFast(t *testing.T) {
	const minRate, maxRate = 100, 400
	for name, c := range map[string]struct {
		// getSyncDuration returns zero for a node without writes.
		getSyncDuration          func(currentRate float64) time.Duration
		minExpected, maxExpected float64
	}{
		"no writes": {func(float64) time.Duration { return 0 }, maxRate, maxRate},
		"fast disk": {func(float64) time.Duration { return time.Millisecond }, maxRate, maxRate},
		"disk that saturates at 250": {func(currentRate float64) time.Duration {
			return time.Millisecond + 20*time.Millisecond*time.Duration(min(int(currentRate/250), 1))
		}, 125, 250 * rateGrowthFactor},
	} {
		limiter, now := rate.NewLimiter(minRate, 1), time.Now()
		const stepCount = 200_000
		a, slowCount := newAdaptiveRate(minRate, maxRate, limiter), 0
		for step := range stepCount {
			now = now.Add(10 * time.Millisecond)
			a.observeChunk(now)
			currentRate := float64(limiter.Limit())
			if duration := c.getSyncDuration(currentRate); duration > 0 {
				a.observeSync(now, duration)
				if duration > 2*time.Millisecond {
					slowCount++
				}
			}
			if step > 1000 && (currentRate < c.minExpected || currentRate > c.maxExpected) {
				t.Fatalf("%s: the rate is %.0f at step %d, expected %.0f to %.0f", name, currentRate, step, c.minExpected, c.maxExpected)
			}
		}
		if slowCount > stepCount/100 {
			t.Errorf("%s: %d of %d syncs were slow, expected at most 1%%", name, slowCount, stepCount)
		}
	}
}
