package flowcontrol

import (
	"math"
	"strconv"
	"testing"
	"time"
)

// These repeat the production values, so that a change of those cannot loosen a test.
const (
	targetLatency        = 50 * time.Millisecond
	expectedQueueTimeout = 2 * time.Second
)

// maxSingleLatency is 20 ms above the latency of an idle clusterModel.
const maxSingleLatency = 23 * time.Millisecond

func requireNoRefusal(t *testing.T, result phaseResult) phaseResult {
	t.Helper()
	if result.refusedCount > 0 {
		t.Fatalf("%+v, expected no refusal", result)
	}
	return result
}

func requireIdleScheduler(t *testing.T, m *nodeModel) {
	t.Helper()
	if m.runPhase(2*time.Second, 0); m.limiter.limit != 0 || m.hotLimiter.limit != 0 || m.losses.lossCount != 0 {
		t.Fatalf("an idle node has limiter=%+v, hotLimiter=%+v and losses=%+v, expected no limit and no loss", m.limiter, m.hotLimiter, m.losses)
	}
	if m.classes != [classCount]classState{} || m.heldCost != 0 || len(m.shards) != 0 || m.singleCount != 0 {
		t.Fatalf("an idle node has classes=%+v, heldCost=%d, %d shards and singleCount=%d, expected no credit", m.classes, m.heldCost, len(m.shards), m.singleCount)
	}
}

// The clients have unlimited connections, so waiting does not slow them down, and half of their requests
// must be refused. That is possible only if refusals do not use the bottleneck, as with a slow disk.
func TestOverloadKeepsGoodputAndBoundsLatency(t *testing.T) {
	for _, loadedShardCount := range []int{19, 2999, 19_997} {
		t.Run(strconv.Itoa(loadedShardCount), func(t *testing.T) { checkGoodputAndLatency(t, loadedShardCount) })
	}
}

func checkGoodputAndLatency(t *testing.T, loadedShardCount int) {
	t.Helper()
	m := newNodeModel(t, math.MaxInt, 0)
	m.loadedShardCount = loadedShardCount
	requireNoRefusal(t, m.runPhase(time.Second, capacityPerStep*9/10))
	m.runPhase(2*time.Second, 2*capacityPerStep)
	if result := m.runPhase(5*time.Second, 2*capacityPerStep); result.completedCount < 49_000 || result.longestWait > 2*targetLatency {
		t.Fatalf("%+v, expected 49,000 completions within %s of their arrival", result, 2*targetLatency)
	} else if result.longestRefusalWait > 500*time.Millisecond {
		t.Fatalf("%+v, expected every refusal within 500 ms of its arrival", result)
	}
	m.runPhase(200*time.Millisecond, capacityPerStep/2)
	if result := requireNoRefusal(t, m.runPhase(3*time.Second, capacityPerStep/2)); result.longestNewWait > 2*targetLatency {
		t.Fatalf("%+v, expected new requests to complete within %s", result, 2*targetLatency)
	}
	requireIdleScheduler(t, m)
}

// The bottleneck is the node's CPU, so each refusal lowers the goodput. From 20,000 connections, the wait
// reaches expectedQueueTimeout.
func TestOverloadKeepsGoodputIfRefusalsAreCostly(t *testing.T) {
	for _, connectionCount := range []int{3000, 4196, 5000, 10_000, 19_000} {
		m := newNodeModel(t, connectionCount, measuredRefusalCost)
		requireNoRefusal(t, m.runPhase(time.Second, capacityPerStep*9/10))
		m.runPhase(2*time.Second, 2*capacityPerStep)
		// By Little's law, no policy without refusals has a lower mean wait.
		maxWait := time.Duration(connectionCount)*requestCost + tickInterval
		if result := m.runPhase(5*time.Second, 2*capacityPerStep); result.completedCount < 49_000 || result.longestWait > maxWait {
			t.Fatalf("connectionCount=%d: %+v, expected 49,000 completions within %s of their arrival", connectionCount, result, maxWait)
		}
		m.unsentCount = 0
		m.runPhase(200*time.Millisecond, capacityPerStep/2)
		requireNoRefusal(t, m.runPhase(3*time.Second, capacityPerStep/2))
		requireIdleScheduler(t, m)
	}
}

// A backlog of 40,000 takes 20 s at the spare 2,000 requests per second.
func TestBacklogDrainsAfterStallAt80PercentOfCapacity(t *testing.T) {
	m := newNodeModel(t, 3000, measuredRefusalCost)
	m.resendsRefused = true
	m.runPhase(time.Second, capacityPerStep*8/10)
	m.stalledShardCount = shardCount
	m.runPhase(5*time.Second, capacityPerStep*8/10)
	m.stalledShardCount = 0
	m.runPhase(20*time.Second+200*time.Millisecond, capacityPerStep*8/10)
	if result := requireNoRefusal(t, m.runPhase(time.Second, capacityPerStep*8/10)); m.unsentCount > 0 || result.longestWait > targetLatency {
		t.Fatalf("%+v with %d unsent requests, expected no backlog", result, m.unsentCount)
	}
}

func TestQueueIsBoundedInLengthAndTime(t *testing.T) {
	for timeout, maxAge := range map[time.Duration]time.Duration{time.Minute: expectedQueueTimeout, time.Second: time.Second / 2} {
		m := newNodeModel(t, math.MaxInt, 0)
		m.timeout = timeout
		m.runPhase(time.Second, capacityPerStep/2)
		m.runPhase(5*time.Second, 2*capacityPerStep)
		if maxLength := m.options.MaxQueueLength + 3*2*capacityPerStep; m.classes[ClassWrite].queue.length > maxLength {
			t.Fatalf("%d requests are queued, expected at most %d, which includes one batch", m.classes[ClassWrite].queue.length, maxLength)
		}
		// At the capacity, the newest requests keep passing the queued ones.
		m.runPhase(maxAge+tickInterval, capacityPerStep)
		for credit := m.classes[ClassWrite].queue.first; credit != nil; credit = credit.next {
			if age := m.now - credit.Owner.(*modelRequest).arrivalTime; age > maxAge+tickInterval {
				t.Fatalf("timeout=%s: a request is queued for %s, expected at most %s", timeout, age, maxAge)
			}
		}
	}
}

func TestWaitingForABatchCausesNoRefusal(t *testing.T) {
	m := newNodeModel(t, math.MaxInt, measuredRefusalCost)
	m.networkDelay, m.timeout = 20*step, step
	requireNoRefusal(t, m.runPhase(2*time.Second, capacityPerStep/2))
}

// This keeps 5,000 large requests in flight, whose latency says nothing about queueing.
func TestSlowLargeRequestsDoNotCountTowardTheLimit(t *testing.T) {
	m := newNodeModel(t, math.MaxInt, measuredRefusalCost)
	m.runPhase(time.Second, capacityPerStep/2)
	m.sendsLargeRequests, m.networkDelay = true, time.Second
	if requireNoRefusal(t, m.runPhase(3*time.Second, capacityPerStep/2)); m.limiter.limit != 0 {
		t.Fatalf("limit=%d, expected no limit", m.limiter.limit)
	}
	requireIdleScheduler(t, m)
}

func TestFailoverCausesNoRefusal(t *testing.T) {
	for stalledShardCount, duration := range map[int]time.Duration{shardCount / 3: 2 * time.Second, shardCount: 1500 * time.Millisecond} {
		m := newNodeModel(t, math.MaxInt, measuredRefusalCost)
		m.runPhase(time.Second, capacityPerStep/2)
		m.stalledShardCount = stalledShardCount
		requireNoRefusal(t, m.runPhase(duration, capacityPerStep/2))
		m.stalledShardCount = 0
		requireNoRefusal(t, m.runPhase(3*time.Second, capacityPerStep/2))
	}
}

func TestUnavailableShardsDoNotExhaustAnActiveLimit(t *testing.T) {
	m := newNodeModel(t, math.MaxInt, measuredRefusalCost)
	m.runPhase(time.Second, capacityPerStep/2)
	if m.runPhase(2*time.Second, 2*capacityPerStep); m.limiter.limit == 0 {
		t.Fatal("the limit is not active")
	}
	m.stalledShardCount = shardCount / 4
	m.runPhase(3*time.Second, capacityPerStep/2)
	if result := m.runPhase(2*time.Second, capacityPerStep/2); result.completedCount < 7000 {
		t.Fatalf("%+v, expected the 7,368 requests of the other shards to complete", result)
	}
	// Large requests are never exempt from the limit.
	m.sendsLargeRequests = true
	m.runPhase(3*time.Second, capacityPerStep/2)
	if result := m.runPhase(2*time.Second, capacityPerStep/2); result.completedCount < 7000 {
		t.Fatalf("%+v, expected the 7,368 large requests of the other shards to complete", result)
	}
}

// Only the hot shard may wait for credit, and below 4,096 connections nothing is refused.
func TestHotShardDoesNotDisplaceOthers(t *testing.T) {
	for _, connectionCount := range []int{3000, 4196, 5000, 10_000, 19_000} {
		m := newNodeModel(t, connectionCount, measuredRefusalCost)
		m.runPhase(time.Second, capacityPerStep/2)
		m.isHot = true
		onset := m.runPhase(2*time.Second, 2*capacityPerStep)
		result := m.runPhase(3*time.Second, 2*capacityPerStep)
		if result.otherRefusedCount+result.otherQueuedCount > 0 || result.otherCompletedCount == 0 {
			t.Errorf("connectionCount=%d: %+v, expected refusals and queueing for shard 0 only", connectionCount, result)
		}
		if m.hotLimiter.limit == 0 {
			t.Errorf("connectionCount=%d: hotLimiter.limit=0, expected an active limit", connectionCount)
		}
		if connectionCount <= 4096 {
			requireNoRefusal(t, onset)
			requireNoRefusal(t, result)
		}
	}
}

// The hot shard is slow, and in the second case it also stops while it holds the whole limit. Of the
// 60,000 requests in the last phase, 5,684 are for other shards.
func TestOnlyHotShardIsRefusedUnderLimit(t *testing.T) {
	for _, stalledShardCount := range []int{0, 1} {
		m := newNodeModel(t, math.MaxInt, 0)
		m.runPhase(time.Second, capacityPerStep/2)
		m.isHot = true
		m.runPhase(2*time.Second, 2*capacityPerStep)
		m.stalledShardCount = stalledShardCount
		if result := m.runPhase(3*time.Second, 2*capacityPerStep); result.refusedCount == 0 || result.otherRefusedCount+result.otherQueuedCount > 0 || result.otherCompletedCount < 5600 {
			t.Fatalf("stalledShardCount=%d: %+v, expected refusals and queueing for shard 0 only, and 5,600 completions for the others", stalledShardCount, result)
		}
		m.stalledShardCount = 0
		m.runPhase(3*time.Second, 0)
		requireIdleScheduler(t, m)
	}
}

func TestNetworkLatencyIsNotQueueing(t *testing.T) {
	m := newNodeModel(t, math.MaxInt, measuredRefusalCost)
	m.networkDelay = 3 * targetLatency
	requireNoQueueing := func(duration time.Duration) {
		t.Helper()
		if result := requireNoRefusal(t, m.runPhase(duration, capacityPerStep/2)); result.longestWait > m.networkDelay+tickInterval || m.limiter.limit != 0 {
			t.Fatalf("%+v and limit=%d, expected only networkDelay=%s and no limit", result, m.limiter.limit, m.networkDelay)
		}
	}
	requireNoQueueing(3 * time.Second)
	// A later change is learned from a limit that does not help. This one keeps 5,000 requests in flight.
	m.networkDelay = 20 * targetLatency
	m.runPhase(25*time.Second, capacityPerStep/2)
	requireNoQueueing(2 * time.Second)
}
