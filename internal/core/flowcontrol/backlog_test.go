package flowcontrol

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestBacklogDrainsJustAboveTheTarget(t *testing.T) { checkBacklogDrains(t, 45*step) }

func TestBacklogDrainsFarBelowTheTarget(t *testing.T) { checkBacklogDrains(t, 3*step) }

// checkBacklogDrains stalls the server for 1 s at 89% of its capacity. The spare capacity covers that backlog in 9 s.
func checkBacklogDrains(t *testing.T, delay time.Duration) {
	m, random := newClusterModel(newSingles(ClassWrite, 2500, 0), newDepotBatches(41, 0)), rand.New(rand.NewPCG(1, 2))
	m.delay, m.operationTime = delay, 6*time.Second/clusterCapacity
	m.getJitter = func() time.Duration { return time.Duration(random.ExpFloat64() * float64(15*step)) }
	m.runPhase(time.Second)
	m.idleTime = m.now + time.Second
	m.runPhase(49 * time.Second)
	m.runPhase(10 * time.Second)
	singles, batches := m.getResult(0), m.getResult(1)
	t.Logf("singles=%+v, batches=%+v", singles, batches)
	if singles.refusedCount+batches.refusedCount > 0 || max(singles.p99, batches.p99) > time.Second {
		t.Error("a backlog remains, expected no refusal and a p99 within 1s")
	}
}

// The reads take 1 ms, so a limit that holds back the writes lowers the mean latency although there is no queue.
func TestFastReadsDoNotHideTheBaseLatencyOfWrites(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{60 * step, 150 * step, 300 * step} {
		reads := newSingles(ClassRead, 4000, 0)
		reads.delay = step
		m := newClusterModel(newSingles(ClassWrite, 7500, 0), newDepotBatches(125, 0), reads)
		m.runPhase(time.Second)
		m.delay = delay
		m.runPhase(6 * time.Second)
		m.runPhase(4 * time.Second)
		if singles, batches := m.getResult(0), m.getResult(1); singles.refusedCount > 0 || max(singles.p99, batches.p99) > delay*11/10 {
			t.Errorf("delay=%s: singles=%+v and batches=%+v, expected no refusal and a p99 within 110%% of the delay", delay, singles, batches)
		}
	}
}

// An eighth of the shards answer writes late and reads at once, while a backlog keeps the limit on. By Little's law,
// the 9,000 connections of the other shards have a mean latency of 90 ms.
func TestSlowNodeDelaysNoOtherShard(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{400 * step, 2300 * step} {
		slow, reads := newSingles(ClassWrite, 1500, 0), newSingles(ClassRead, 300, 0)
		slow.firstShard, slow.shardCount, slow.delay = 375, 50, delay
		reads.firstShard, reads.shardCount, reads.delay = 375, 50, step
		m := newClusterModel(newSingles(ClassWrite, 0, 3000), slow, reads)
		m.runPhase(5 * time.Second)
		m.runPhase(10 * time.Second)
		if healthy := m.getResult(0); healthy.refusedCount > 0 || healthy.operationCount < 10*clusterCapacity*995/1000 || healthy.p99 > 150*step {
			t.Errorf("delay=%s: healthy=%+v, expected no refusal, 99.5%% of the capacity and a p99 within 150ms", delay, healthy)
		}
		if result := m.getResult(1); result.refusedCount > 0 || result.p99 > delay+100*step {
			t.Errorf("delay=%s: slow=%+v, expected no refusal and a p99 within 100ms of the delay", delay, result)
		}
	}
}

func TestSenderWithTwiceTheTargetLatencyStarvesNoOther(t *testing.T) {
	t.Parallel()
	m, options := newClusterModel(newDepotBatches(0, 300)), NewDefaultOptions()
	options.TargetLatency *= 2
	m.senders[0] = NewScheduler(options)
	m.runPhase(10 * time.Second)
	m.runPhase(10 * time.Second)
	for _, group := range m.groups {
		if group.completedOperationCount < 10*clusterCapacity/4 {
			t.Errorf("sender %d has operationCount=%d, expected a quarter of the capacity", group.sender, group.completedOperationCount)
		}
	}
}

// The first sender has only batches, and the others have only single writes, so their lowest targets differ.
func TestUnequalSendersShareTheCapacity(t *testing.T) {
	t.Parallel()
	for _, clockSkew := range []time.Duration{0, 5 * step, 20 * step} {
		for _, delay := range []time.Duration{3 * step, 20 * step} {
			m := newClusterModel(newSingles(ClassWrite, 0, 3000), newDepotBatches(0, 100), newSingles(ClassWrite, 100, 0))
			m.clockSkew, m.delay = clockSkew, delay
			m.groups[0].connectionCount, m.groups[4].connectionCount, m.groups[5].connectionCount = 0, 0, 0
			m.runPhase(10 * time.Second)
			m.runPhase(10 * time.Second)
			singles, batches, light := m.getResult(0), m.getResult(1), m.getResult(2)
			t.Logf("clockSkew=%s, delay=%s: singles=%+v, batches=%+v, light=%+v", clockSkew, delay, singles, batches, light)
			if min(singles.operationCount, batches.operationCount) < 10*clusterCapacity/4 || singles.operationCount+batches.operationCount < 10*clusterCapacity*98/100 {
				t.Errorf("clockSkew=%s, delay=%s: singles=%+v and batches=%+v, expected 25%% of the capacity each, and 98%% together", clockSkew, delay, singles, batches)
			}
		}
	}
}

// An attempt takes zero, one or two round trips, as do local reads, local writes and forwarded writes. The server is nearly idle.
func TestProbeDoesNotMistakeTheFastestAttemptsForTheBaseLatency(t *testing.T) {
	t.Parallel()
	const roundTrip = 200 * step
	m, random := newClusterModel(newSingles(ClassWrite, 4000, 0)), rand.New(rand.NewPCG(1, 2))
	m.runPhase(time.Second)
	m.getJitter = func() time.Duration { return []time.Duration{0, 1, 1, 1, 2, 2, 2, 2}[random.IntN(8)] * roundTrip }
	m.runPhase(6 * time.Second)
	if result := m.getResult(0); result.refusedCount > 0 || result.p99 > 6*roundTrip {
		t.Errorf("%+v, expected no refusal and a p99 within %s", result, 6*roundTrip)
	}
}
