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
		admission := Admission{options: Options{MaxBatchInterval: test.maxInterval}, averageLatency: test.latency, startCount: test.arrivalCount}
		admission.SetTime(rateWindow)
		if admission.interval != test.expected {
			t.Errorf("%s: interval=%v, expected %v", name, admission.interval, test.expected)
		}
		if admission.SetTime(2 * rateWindow); admission.interval != 0 {
			t.Errorf("%s: interval=%v after a window without requests, expected 0", name, admission.interval)
		}
	}
}

func TestBatchIntervalBoundsTheWeightOfAnOutlier(t *testing.T) {
	admission := NewAdmission(NewDefaultOptions(), nil)
	admission.SetTime(time.Hour)
	if admission.Complete(&Ticket{}); admission.averageLatency <= 0 || admission.averageLatency >= time.Millisecond {
		t.Errorf("averageLatency=%v, expected between 0 and 1ms", admission.averageLatency)
	}
}

func TestRequestsWaitForOneInterval(t *testing.T) {
	m := newNodeModel(t, 5, 0)
	m.interval = 2 * step
	for now, expectedQueuedCount := range []int{0, 1, 0, 1} {
		m.SetTime(time.Duration(now) * step)
		m.sendRequest()
		if isDue := m.StartBatch(0); len(m.queue) != expectedQueuedCount || isDue != (expectedQueuedCount == 0) || m.GetBatchDelay() != time.Duration(expectedQueuedCount)*step {
			t.Errorf("now=%v: isDue=%t, delay=%v and %d queued requests, expected %d", m.now, isDue, m.GetBatchDelay(), len(m.queue), expectedQueuedCount)
		}
	}
}
