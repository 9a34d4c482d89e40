package flowcontrol

import (
	"math/rand/v2"
	"testing"
	"time"
)

// The latency grows with the load and is above the target, as on machines whose every wake-up is late. Nothing is full.
func TestLatencyNearTheTargetCausesNoBacklog(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{25 * step, 35 * step, 45 * step, 55 * step, 90 * step} {
		for _, delayPerAttempt := range []time.Duration{0, 12 * time.Microsecond} {
			checkNoBacklog(t, delay, delayPerAttempt, 7500, 125)
			checkNoBacklog(t, delay, delayPerAttempt, 1500, 325)
		}
	}
}

func checkNoBacklog(t *testing.T, delay, delayPerAttempt time.Duration, singleRate, batchRate int) {
	t.Helper()
	m := newClusterModel(newSingles(ClassWrite, singleRate, 0), newDepotBatches(batchRate, 0))
	m.delay, m.delayPerAttempt = delay, delayPerAttempt
	m.runPhase(6 * time.Second)
	m.runPhase(16 * time.Second)
	attemptRate := time.Duration(len(m.senders) * (singleRate + 30*batchRate))
	maxLatency := delay * time.Second / (time.Second - attemptRate*delayPerAttempt) * 11 / 10
	for index := range 2 {
		if result := m.getResult(index); result.refusedCount > 0 || result.p99 > maxLatency {
			t.Errorf("delay=%s, delayPerAttempt=%s, singleRate=%d, group %d: %+v, expected no refusal and a p99 within %s",
				delay, delayPerAttempt, singleRate, index, result, maxLatency)
		}
	}
}

// The disk sustains two thirds of the load. Single writes have few connections, so any queue at the disk lowers their rate,
// while the batches have enough in flight. Stalls make the queue look like the disk's own latency, and raise the target.
func TestClassesShareASlowDiskAfterItsStalls(t *testing.T) {
	t.Parallel()
	const diskCapacity = 30_000
	m := newClusterModel(newSingles(ClassWrite, 7500, 500), newDepotBatches(125, 130))
	m.runPhase(time.Second)
	m.operationTime, m.delay = time.Second/diskCapacity, 400*step
	m.runPhase(8 * time.Second)
	m.delay = 3 * step
	m.runPhase(6 * time.Second)
	m.runPhase(10 * time.Second)
	singles, batches := m.getResult(0), m.getResult(1)
	t.Logf("singles=%+v, batches=%+v", singles, batches)
	if min(singles.operationCount, batches.operationCount) < 10*diskCapacity*45/100 {
		t.Errorf("singles=%+v and batches=%+v, expected 45%% of the capacity each", singles, batches)
	}
}

// Each sender needs little more than the lowest limit, as one of many does. A stall turns the limit on, and about a third of
// the attempts meet the target at any load, so the limit stays near its minimum.
func TestLowestLimitIsProbedToo(t *testing.T) {
	t.Parallel()
	const singleRate, batchRate, secondCount = 1875, 31, 20
	m, random := newClusterModel(newSingles(ClassWrite, singleRate, 0), newDepotBatches(batchRate, 0)), rand.New(rand.NewPCG(1, 2))
	m.delay, m.operationTime = 45*step, 6*time.Second/clusterCapacity
	m.getJitter = func() time.Duration { return time.Duration(random.ExpFloat64() * float64(15*step)) }
	m.runPhase(time.Second)
	m.idleTime = m.now + time.Second
	m.runPhase(39 * time.Second)
	m.runPhase(secondCount * time.Second)
	singles, batches := m.getResult(0), m.getResult(1)
	t.Logf("singles=%+v, batches=%+v", singles, batches)
	if expectedCount := len(m.senders) * secondCount * (singleRate + 60*batchRate); singles.refusedCount > 0 || singles.operationCount+batches.operationCount < expectedCount*98/100 {
		t.Errorf("singles=%+v and batches=%+v, expected no refusal and %d operations", singles, batches, expectedCount)
	}
}
