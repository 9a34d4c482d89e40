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
		{"one busy thread with low latency", loadSample{coreUsage: 0.9, hasLowLatency: true}, 1},
		{"one busy thread with high latency", loadSample{coreUsage: 0.9}, 2},
		{"latency is low again", loadSample{coreUsage: 0.9, hasLowLatency: true}, 1},
		{"reads that saturate one thread", loadSample{coreUsage: 1.8, hasLowLatency: true}, 2},
		{"slow disk reads", loadSample{coreUsage: 0.2, hasReadDisk: true}, 3},
		{"fast disk reads", loadSample{coreUsage: 0.9, hasReadDisk: true, hasLowLatency: true}, 1},
		{"reads during a compaction", loadSample{coreUsage: 1.8, backgroundCount: 1, hasLowLatency: true}, 2},
		{"a few writes", loadSample{coreUsage: 0.1, hasSyncedLog: true, hasLowLatency: true}, 3},
		{"a few writes during two compactions", loadSample{coreUsage: 0.8, hasSyncedLog: true, backgroundCount: 2}, 5},
		{"saturated", loadSample{coreUsage: 8, hasSyncedLog: true}, 8},
		{"two cores", loadSample{coreUsage: 2, hasSyncedLog: true}, 4},
		{"reads that need over three cores", loadSample{coreUsage: 3.8, hasLowLatency: true}, 4},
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

func TestThreadsAreAddedAlthoughTheHostStealsCPUTime(t *testing.T) {
	const neededThreadCount, receivedShare = 5, 0.7
	policy, now := parallelismPolicy{current: diskParallelism, maximum: 16}, time.Now()
	sufficientCount, sampleCount := 0, int(10*time.Second/busySampleInterval)
	for range sampleCount {
		now = now.Add(busySampleInterval)
		policy.applySample(loadSample{
			time: now, hasSyncedLog: true, coreUsage: receivedShare * float64(min(policy.current, neededThreadCount)),
			hasWaitingGoroutines: policy.current < neededThreadCount,
		})
		if policy.current >= neededThreadCount && policy.current <= 2*neededThreadCount {
			sufficientCount++
		}
	}
	if sufficientCount < sampleCount*9/10 {
		t.Errorf("%d of %d samples had 5 to 10 threads, expected 90%%; parallelism=%d", sufficientCount, sampleCount, policy.current)
	}
}

// runReadLoad returns the final parallelism, and how often it fell to one thread. getUsage maps a thread
// count to the cores in use.
func runReadLoad(getUsage func(threadCount float64) float64) (parallelism, attemptCount int) {
	policy, now := parallelismPolicy{current: 3, maximum: 8}, time.Now()
	for range 2 * time.Minute / busySampleInterval {
		now = now.Add(busySampleInterval)
		previous := policy.current
		policy.applySample(loadSample{time: now, coreUsage: getUsage(float64(policy.current)), hasLowLatency: true})
		if policy.current == 1 && previous > 1 {
			attemptCount++
		}
	}
	return policy.current, attemptCount
}

func TestThreadsThatOnlyAddSchedulingAreRemoved(t *testing.T) {
	parallelism, attemptCount := runReadLoad(func(threadCount float64) float64 { return 0.3 + 0.6*threadCount })
	if parallelism != 1 || attemptCount != 1 {
		t.Errorf("parallelism=%d and attemptCount=%d, expected 1 and 1", parallelism, attemptCount)
	}
}

func TestFailedSingleThreadAttemptsBackOff(t *testing.T) {
	parallelism, attemptCount := runReadLoad(func(threadCount float64) float64 { return min(threadCount, 1.5) })
	if parallelism != 2 || attemptCount == 0 || attemptCount > maxFailedAttemptCount {
		t.Errorf("parallelism=%d and attemptCount=%d, expected 2 and 1 to %d", parallelism, attemptCount, maxFailedAttemptCount)
	}
}
