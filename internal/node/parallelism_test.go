package node

import (
	"testing"
	"time"
)

func TestParallelismPolicy(t *testing.T) {
	policy, now := parallelismPolicy{current: diskParallelism, maximum: 8}, time.Now()
	for _, phase := range []struct {
		name     string
		sample   loadSample
		expected int
	}{
		{"idle", loadSample{}, 1},
		{"one busy thread with low latency", loadSample{coreUsage: 1, hasLowLatency: true}, 1},
		{"one busy thread with high latency", loadSample{coreUsage: 1}, 2},
		{"latency is low again", loadSample{coreUsage: 1.2, hasLowLatency: true}, 1},
		{"slow disk reads", loadSample{coreUsage: 0.2, hasReadDisk: true}, 2},
		{"fast disk reads", loadSample{coreUsage: 1, hasReadDisk: true, hasLowLatency: true}, 1},
		{"reads during a compaction", loadSample{coreUsage: 2, backgroundCount: 1, hasLowLatency: true}, 2},
		{"a few writes", loadSample{coreUsage: 0.1, hasSyncedLog: true, hasLowLatency: true}, 2},
		{"a few writes during two compactions", loadSample{coreUsage: 0.8, hasSyncedLog: true, backgroundCount: 2}, 4},
		{"saturated", loadSample{coreUsage: 8, hasSyncedLog: true}, 8},
		{"two cores", loadSample{coreUsage: 2, hasSyncedLog: true}, 4},
		{"reads that need over three cores", loadSample{coreUsage: 3.2, hasLowLatency: true}, 4},
		{"reads whose usage is mostly scheduling", loadSample{coreUsage: 1.9, hasLowLatency: true}, 1},
	} {
		for range 5 * time.Second / busySampleInterval {
			now = now.Add(busySampleInterval)
			phase.sample.time = now
			policy.applySample(phase.sample)
		}
		if policy.current != phase.expected {
			t.Errorf("%s: parallelism=%d, expected %d", phase.name, policy.current, phase.expected)
		}
	}
}

func TestFailedSingleThreadAttemptsBackOff(t *testing.T) {
	policy, now, attemptCount := parallelismPolicy{current: 3, maximum: 8}, time.Now(), 0
	for range 2 * time.Minute / busySampleInterval {
		now = now.Add(busySampleInterval)
		previous := policy.current
		policy.applySample(loadSample{time: now, coreUsage: min(float64(policy.current), 2.2), hasLowLatency: policy.current > 1})
		if policy.current == 1 && previous > 1 {
			attemptCount++
		}
	}
	if attemptCount == 0 || attemptCount > maxFailedAttemptCount+1 {
		t.Errorf("attemptCount=%d, expected 1 to %d", attemptCount, maxFailedAttemptCount+1)
	}
}
