package dataplane

import (
	"testing"
	"time"
)

func TestBatcherInterval(t *testing.T) {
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
		batcher := requestBatcher{maxInterval: test.maxInterval, averageLatency: test.latency, arrivalCount: test.arrivalCount}
		batcher.beginIteration(rateWindow)
		if batcher.interval != test.expected {
			t.Errorf("%s: interval=%v, expected %v", name, batcher.interval, test.expected)
		}
		if batcher.beginIteration(2 * rateWindow); batcher.interval != 0 {
			t.Errorf("%s: interval=%v after a window without requests, expected 0", name, batcher.interval)
		}
	}
}

func TestBatcherBoundsTheWeightOfAnOutlier(t *testing.T) {
	batcher := requestBatcher{maxInterval: 3 * time.Millisecond}
	if batcher.observeLatency(time.Hour); batcher.averageLatency <= 0 || batcher.averageLatency >= time.Millisecond {
		t.Errorf("averageLatency=%v, expected between 0 and 1ms", batcher.averageLatency)
	}
}

func TestBatcherHoldsRequestsForOneInterval(t *testing.T) {
	n := newTestNodes(canReachAll)[1]
	n.batcher.interval = 2 * time.Millisecond
	for _, step := range []struct {
		now               time.Duration
		expectedHeldCount int
	}{{time.Millisecond, 0}, {2 * time.Millisecond, 1}, {3*time.Millisecond - 1, 2}, {3 * time.Millisecond, 0}, {4 * time.Millisecond, 1}} {
		n.Step(time.Hour+step.now, &Inputs{Frames: []Frame{{From: 2, Payload: encodeAttempt(uint64(step.now))}}})
		n.releaseRequests()
		if heldCount := len(n.batcher.attempts); heldCount != step.expectedHeldCount {
			t.Errorf("now=%v: heldCount=%d, expected %d", step.now, heldCount, step.expectedHeldCount)
		}
	}
	sent := decodeFrame(t, n.links.byPeer[2].frame[frameHeaderSize:])
	if replyCount := len(sent.AttemptReplies); replyCount != 4 {
		t.Errorf("replyCount=%d, expected one for each of the 4 released attempts", replyCount)
	}
}
