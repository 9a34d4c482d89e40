package flowcontrol

import (
	"testing"
	"time"
)

func TestBatchInterval(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct {
		maxInterval, latency time.Duration
		arrivalCount         int
		expected             time.Duration
	}{
		"fewer than two requests per interval": {3 * ms, 5 * ms, 99, 0},
		"two requests per interval":            {3 * ms, 5 * ms, 100, ms},
		"low latency and fewer than eight":     {3 * ms, ms, 399, 0},
		"low latency and eight":                {3 * ms, ms, 400, ms},
		"a fifth of the latency":               {3 * ms, 10 * ms, 100, 2 * ms},
		"capped by maxInterval":                {3 * ms, time.Second, 100, 3 * ms},
		"disabled":                             {0, 10 * ms, 10_000, 0},
	} {
		batcher := Batcher{MaxInterval: test.maxInterval, averageLatency: test.latency, startCount: test.arrivalCount}
		batcher.SetTime(rateWindow)
		if batcher.interval != test.expected {
			t.Errorf("%s: interval=%v, expected %v", name, batcher.interval, test.expected)
		}
		if batcher.SetTime(2 * rateWindow); batcher.interval != 0 {
			t.Errorf("%s: interval=%v after a window without requests, expected 0", name, batcher.interval)
		}
	}
}

func TestBatchIntervalBoundsTheWeightOfAnOutlier(t *testing.T) {
	batcher := Batcher{MaxInterval: NewDefaultOptions().MaxBatchInterval}
	if batcher.ObserveLatency(time.Hour); batcher.averageLatency <= 0 || batcher.averageLatency >= time.Millisecond {
		t.Errorf("averageLatency=%v, expected between 0 and 1ms", batcher.averageLatency)
	}
}

func TestRequestsWaitForOneInterval(t *testing.T) {
	batcher := Batcher{interval: 2 * step}
	for now, expectedDelay := range []time.Duration{0, step, 0, step} {
		batcher.SetTime(time.Duration(now) * step)
		if isDue := batcher.StartBatch(1); isDue != (expectedDelay == 0) || batcher.GetBatchDelay() != expectedDelay {
			t.Errorf("now=%v: isDue=%t and delay=%v, expected a delay of %v", batcher.now, isDue, batcher.GetBatchDelay(), expectedDelay)
		}
	}
}
