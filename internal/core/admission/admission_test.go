package admission

import (
	"math"
	"testing"
	"time"

	"syncset/internal/core/protocol"
)

func requireNoRefusal(t *testing.T, result phaseResult) {
	t.Helper()
	if result.refusedCount > 0 {
		t.Fatalf("%+v, expected no refusal", result)
	}
}

func TestOverloadKeepsGoodputAndRefusesOnArrival(t *testing.T) {
	m := newNodeModel(t, 3000)
	requireNoRefusal(t, m.runPhase(time.Second, capacityPerStep*9/10))
	m.runPhase(2*time.Second, 2*capacityPerStep)
	result := m.runPhase(5*time.Second, 2*capacityPerStep)
	if result.completedCount < 45_000 || result.longestLatency > 2*maxQueueDelay {
		t.Fatalf("%+v, expected 45,000 completions within %s of their start", result, 2*maxQueueDelay)
	}
	if maxWait := time.Second / 3; result.longestWait > maxWait {
		t.Fatalf("%+v, expected at most %s from arrival: 3,000 connections at 9,000 completions per second", result, maxWait)
	}
	if result.refusedCount < result.completedCount/completionsPerRefusal || result.expiredCount > 0 {
		t.Fatalf("%+v, expected one refusal per %d completions, all on arrival", result, completionsPerRefusal)
	}
	m.unsentCount = 0
	m.runPhase(time.Second, capacityPerStep/2)
	requireNoRefusal(t, m.runPhase(3*time.Second, capacityPerStep/2))
	if m.runPhase(2*time.Second, 0); m.common.limit != 0 || m.common.inFlightCount != 0 || m.HasTimers() {
		t.Fatalf("an idle controller has common=%+v, expected no limit and no request", m.common)
	}
}

// Refusals within the budget leave 9,300 requests per second, so a backlog of 40,000 takes 31 s.
func TestBacklogDrainsAfterStallAt80PercentOfCapacity(t *testing.T) {
	m := newNodeModel(t, 3000)
	m.resendsRefused = true
	m.runPhase(time.Second, capacityPerStep*8/10)
	m.stalledShardCount = shardCount
	m.runPhase(5*time.Second, capacityPerStep*8/10)
	m.stalledShardCount = 0
	if result := m.runPhase(32*time.Second, capacityPerStep*8/10); result.refusedCount == 0 || m.unsentCount > 0 {
		t.Fatalf("%+v with %d unsent requests, expected refusals and no unsent request", result, m.unsentCount)
	}
	requireNoRefusal(t, m.runPhase(time.Second, capacityPerStep*8/10))
}

func TestQueueTimeoutBoundsQueueOfUnlimitedConnections(t *testing.T) {
	m := newNodeModel(t, math.MaxInt)
	m.runPhase(time.Second, capacityPerStep/2)
	result := m.runPhase(10*time.Second, 2*capacityPerStep)
	if age := m.now - m.common.queue[0].submitTime; result.expiredCount == 0 || age > queueTimeout+tickInterval {
		t.Fatalf("%+v with a request queued for %s, expected expiry after %s", result, age, queueTimeout)
	}
}

func TestDelayBeforeParsingIsNeverTheBaseline(t *testing.T) {
	m := newNodeModel(t, 3000)
	m.networkDelay, m.parseDelay = maxQueueDelay/2, 10*maxQueueDelay
	if m.runPhase(2*time.Second, capacityPerStep); m.common.limit == 0 {
		t.Fatalf("baseline=%s and no limit, expected a limit at parseDelay=%s", m.common.baseline, m.parseDelay)
	}
}

func TestFailoverCausesNoRefusal(t *testing.T) {
	for stalledShardCount, duration := range map[protocol.ShardID]time.Duration{shardCount / 3: 2 * time.Second, shardCount: 700 * time.Millisecond} {
		m := newNodeModel(t, math.MaxInt)
		m.runPhase(time.Second, capacityPerStep/2)
		m.stalledShardCount = stalledShardCount
		requireNoRefusal(t, m.runPhase(duration, capacityPerStep/2))
		m.stalledShardCount = 0
		requireNoRefusal(t, m.runPhase(3*time.Second, capacityPerStep/2))
	}
}

func TestUnavailableShardsDoNotExhaustAnActiveLimit(t *testing.T) {
	m := newNodeModel(t, math.MaxInt)
	m.runPhase(time.Second, capacityPerStep/2)
	m.runPhase(2*time.Second, 2*capacityPerStep)
	m.stalledShardCount = shardCount / 4
	m.runPhase(3*time.Second, capacityPerStep/2)
	if result := m.runPhase(2*time.Second, capacityPerStep/2); result.completedCount < 7000 {
		t.Fatalf("%+v, expected the 7,368 requests of the other shards to complete", result)
	}
}

func TestHotShardDoesNotDisplaceOthers(t *testing.T) {
	m := newNodeModel(t, 3000)
	m.runPhase(time.Second, capacityPerStep/2)
	m.isHot = true
	m.runPhase(2*time.Second, 2*capacityPerStep)
	if result := m.runPhase(3*time.Second, 2*capacityPerStep); result.refusedCount == 0 || result.coldRefusedCount+result.coldQueuedCount > 0 {
		t.Fatalf("%+v, expected refusals and queueing for the hot shard only", result)
	}
}

func TestNetworkLatencyIsNotQueueing(t *testing.T) {
	m := newNodeModel(t, math.MaxInt)
	m.networkDelay = 3 * maxQueueDelay
	requireNoRefusal(t, m.runPhase(3*time.Second, capacityPerStep/2))
	// A later change is learned from a limit that does not help.
	m.networkDelay = 10 * maxQueueDelay
	m.runPhase(25*time.Second, capacityPerStep/2)
	requireNoRefusal(t, m.runPhase(2*time.Second, capacityPerStep/2))
}

func TestBlockedRequestsAreRefusedWithinBudgetAndOtherwiseWait(t *testing.T) {
	m := newNodeModel(t, math.MaxInt)
	m.isBlocked = true
	if result := m.runPhase(step, refusalBurstSize+1); result.refusedCount != refusalBurstSize || !m.HasTimers() {
		t.Fatalf("%+v, expected %d refusals and one queued request", result, refusalBurstSize)
	}
	requireNoRefusal(t, m.runPhase(queueTimeout-step, 0))
	if result := m.runPhase(tickInterval, 0); result.expiredCount != 1 {
		t.Fatalf("%+v, expected the queued request to expire", result)
	}
	// Time alone restores the budget, and one large request exhausts it.
	m.operationCount = 2 * refusalBurstSize
	if result := m.runPhase(step, 2); result.refusedCount != 1 {
		t.Fatalf("%+v, expected one of two large requests to be refused", result)
	}
	m.timeout = 10 * tickInterval
	m.runPhase(step, 1)
	if result := m.runPhase(m.timeout/2+tickInterval, 0); result.expiredCount != 1 {
		t.Fatalf("%+v, expected one request to expire after half of timeout=%s", result, m.timeout)
	}
	m.isBlocked = false
	if result := m.runPhase(2*tickInterval, 0); result.completedCount != 1 || m.HasTimers() {
		t.Fatalf("%+v, expected the remaining request to complete", result)
	}
}

func TestBulkWindowFollowsSingleRequestLatency(t *testing.T) {
	m := newNodeModel(t, math.MaxInt)
	runWindows := func(arrivalsPerStep int, latency, bulkDelay time.Duration) (window int) {
		m.networkDelay, m.bulkDelay = latency, bulkDelay
		m.runPhase(60*windowDuration, arrivalsPerStep)
		return m.bulkWindow
	}
	for _, phase := range []struct {
		name               string
		arrivalsPerStep    int
		latency, bulkDelay time.Duration
		expectedWindow     int
	}{
		{"no backlog", 1, 3 * step, 0, initialBulkWindow},
		{"backlog that slows single requests", 1, 6 * step, time.Second, minBulkWindow},
		{"no single requests", 0, 0, time.Second, MaxBulkWindow},
		{"single requests return", 1, 6 * step, time.Second, minBulkWindow},
		{"backlog ends", 1, 6 * step, 0, initialBulkWindow},
		{"harmless backlog", 1, 6 * step, time.Second, MaxBulkWindow},
	} {
		if window := runWindows(phase.arrivalsPerStep, phase.latency, phase.bulkDelay); window != phase.expectedWindow {
			t.Fatalf("%s: window=%d, expected %d", phase.name, window, phase.expectedWindow)
		}
	}
}
