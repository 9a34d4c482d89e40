package node

import (
	"testing"
	"time"

	"syncset/internal/core/protocol"
)

func TestGateInterval(t *testing.T) {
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
		gate := batchGate{maxInterval: test.maxInterval, averageLatency: test.latency, arrivalCount: test.arrivalCount}
		gate.beginIteration(rateWindow)
		if gate.interval != test.expected {
			t.Errorf("%s: interval=%v, expected %v", name, gate.interval, test.expected)
		}
		if gate.beginIteration(2 * rateWindow); gate.interval != 0 {
			t.Errorf("%s: interval=%v after a window without requests, expected 0", name, gate.interval)
		}
	}
}

func TestGateBoundsTheWeightOfAnOutlier(t *testing.T) {
	gate := batchGate{maxInterval: 3 * time.Millisecond}
	if gate.observeLatency(time.Hour); gate.averageLatency <= 0 || gate.averageLatency >= time.Millisecond {
		t.Errorf("averageLatency=%v, expected between 0 and 1ms", gate.averageLatency)
	}
}

func TestGateHoldsRequestsForOneInterval(t *testing.T) {
	loop := newTestLoop(t, 1)
	loop.gate.interval = 2 * time.Millisecond
	for _, step := range []struct {
		now               time.Duration
		expectedHeldCount int
	}{{time.Millisecond, 0}, {2 * time.Millisecond, 1}, {3*time.Millisecond - 1, 2}, {3 * time.Millisecond, 0}, {4 * time.Millisecond, 1}} {
		loop.now = step.now
		loop.gate.beginIteration(loop.now)
		loop.processFrame(2, encodeAttempt(uint64(step.now)))
		loop.releaseRequests()
		if heldCount := len(loop.gate.attempts); heldCount != step.expectedHeldCount {
			t.Errorf("now=%v: heldCount=%d, expected %d", step.now, heldCount, step.expectedHeldCount)
		}
	}
	var sent protocol.Frame
	requireNoError(t, sent.Decode(loop.links.getLink(2).frame[frameHeaderSize:]))
	if replyCount := len(sent.AttemptReplies); replyCount != 4 {
		t.Errorf("replyCount=%d, expected one for each of the 4 released attempts", replyCount)
	}
}
