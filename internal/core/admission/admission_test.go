package admission

import (
	"slices"
	"testing"
	"time"

	"syncset/internal/core/protocol"
)

const (
	step          = time.Millisecond
	maxQueueDelay = 50 * time.Millisecond
	// capacityPerStep is 10,000 requests per second.
	capacityPerStep = 10
	shardCount      = 20
)

type queuedRequest struct {
	ticket Ticket
	shard  protocol.ShardID
}

// queueModel is one FIFO server behind a network.
type queueModel struct {
	*Controller
	now          time.Duration
	queue        []queuedRequest
	arrivalCount int
	networkDelay time.Duration
	// Shards below stalledShardCount complete nothing.
	stalledShardCount protocol.ShardID
	// isHot sends nine requests in ten to shard 0.
	isHot bool
}

type phaseResult struct {
	completedCount, refusedCount, coldRefusedCount int
	longestLatency                                 time.Duration
}

func newQueueModel() *queueModel {
	return &queueModel{Controller: NewController(maxQueueDelay), networkDelay: step}
}

func (m *queueModel) runPhase(duration time.Duration, arrivalsPerStep int) (result phaseResult) {
	for end := m.now + duration; m.now < end; m.now += step {
		for range arrivalsPerStep {
			m.arrivalCount++
			shard := protocol.ShardID(m.arrivalCount * 7 % 19 % shardCount)
			if m.isHot && m.arrivalCount%10 != 0 {
				shard = 0
			}
			if ticket, isAdmitted := m.Admit(m.now, shard); isAdmitted {
				m.queue = append(m.queue, queuedRequest{ticket, shard})
			} else if result.refusedCount++; shard != 0 {
				result.coldRefusedCount++
			}
		}
		remainingCapacity := capacityPerStep
		m.queue = slices.DeleteFunc(m.queue, func(request queuedRequest) bool {
			latency := m.now - request.ticket.startTime
			if remainingCapacity == 0 || request.shard < m.stalledShardCount || latency < m.networkDelay {
				return false
			}
			remainingCapacity--
			m.Complete(m.now, request.ticket)
			result.completedCount, result.longestLatency = result.completedCount+1, max(result.longestLatency, latency)
			return true
		})
		m.Tick(m.now, 0)
	}
	return result
}

func requireNoRefusal(t *testing.T, result phaseResult) {
	t.Helper()
	if result.refusedCount > 0 {
		t.Fatalf("%+v, expected no refusal", result)
	}
}

func TestOverloadKeepsGoodputAndBoundsLatency(t *testing.T) {
	m := newQueueModel()
	requireNoRefusal(t, m.runPhase(time.Second, capacityPerStep*9/10))
	m.runPhase(2*time.Second, 2*capacityPerStep)
	if result := m.runPhase(5*time.Second, 2*capacityPerStep); result.completedCount < 49_000 || result.longestLatency > 2*maxQueueDelay {
		t.Fatalf("%+v, expected 50,000 completions within %s", result, 2*maxQueueDelay)
	}
	m.runPhase(200*time.Millisecond, capacityPerStep/2)
	requireNoRefusal(t, m.runPhase(3*time.Second, capacityPerStep/2))
	if m.runPhase(2*time.Second, 0); m.node.limit != 0 || m.node.inFlightCount != 0 || len(m.shards) != 0 {
		t.Fatalf("an idle controller has node=%+v and %d shards, expected no limit and none", m.node, len(m.shards))
	}
}

func TestFailoverCausesNoRefusal(t *testing.T) {
	for stalledShardCount, duration := range map[protocol.ShardID]time.Duration{shardCount / 3: 2 * time.Second, shardCount: 700 * time.Millisecond} {
		m := newQueueModel()
		m.runPhase(time.Second, capacityPerStep/2)
		m.stalledShardCount = stalledShardCount
		requireNoRefusal(t, m.runPhase(duration, capacityPerStep/2))
		m.stalledShardCount = 0
		requireNoRefusal(t, m.runPhase(3*time.Second, capacityPerStep/2))
	}
}

func TestUnavailableShardsDoNotExhaustAnActiveLimit(t *testing.T) {
	m := newQueueModel()
	m.runPhase(time.Second, capacityPerStep/2)
	m.runPhase(2*time.Second, 2*capacityPerStep)
	m.stalledShardCount = shardCount / 4
	m.runPhase(3*time.Second, capacityPerStep/2)
	if result := m.runPhase(2*time.Second, capacityPerStep/2); result.completedCount < 7000 {
		t.Fatalf("%+v, expected the 7,368 requests of the other shards to complete", result)
	}
}

func TestHotShardDoesNotDisplaceOthers(t *testing.T) {
	m := newQueueModel()
	m.runPhase(time.Second, capacityPerStep/2)
	m.isHot = true
	m.runPhase(2*time.Second, 2*capacityPerStep)
	if result := m.runPhase(3*time.Second, 2*capacityPerStep); result.refusedCount == 0 || result.coldRefusedCount > 0 {
		t.Fatalf("%+v, expected refusals for the hot shard only", result)
	}
}

func TestNetworkLatencyIsNotQueueing(t *testing.T) {
	m := newQueueModel()
	m.networkDelay = 3 * maxQueueDelay
	requireNoRefusal(t, m.runPhase(3*time.Second, capacityPerStep/2))
	// A later change is learned from refusals that do not help.
	m.networkDelay = 10 * maxQueueDelay
	m.runPhase(25*time.Second, capacityPerStep/2)
	requireNoRefusal(t, m.runPhase(2*time.Second, capacityPerStep/2))
}

func TestBulkWindowFollowsSingleRequestLatency(t *testing.T) {
	c, now := NewController(maxQueueDelay), time.Duration(0)
	runWindows := func(requestCount int, latency, bulkDelay time.Duration) (window int) {
		for range 60 {
			for range requestCount {
				ticket, _ := c.Admit(now, 0)
				c.Complete(now+latency, ticket)
			}
			now += windowDuration
			window = c.Tick(now, bulkDelay)
		}
		return window
	}
	for _, phase := range []struct {
		name               string
		requestCount       int
		latency, bulkDelay time.Duration
		expectedWindow     int
	}{
		{"no backlog", 10, 3 * step, 0, initialBulkWindow},
		{"backlog that slows single requests", 10, 6 * step, time.Second, minBulkWindow},
		{"no single requests", 0, 0, time.Second, MaxBulkWindow},
		{"single requests return", 10, 6 * step, time.Second, minBulkWindow},
		{"backlog ends", 10, 6 * step, 0, initialBulkWindow},
		{"harmless backlog", 10, 6 * step, time.Second, MaxBulkWindow},
	} {
		if window := runWindows(phase.requestCount, phase.latency, phase.bulkDelay); window != phase.expectedWindow {
			t.Fatalf("%s: window=%d, expected %d", phase.name, window, phase.expectedWindow)
		}
	}
}

func BenchmarkAdmitAndComplete(b *testing.B) {
	c := NewController(maxQueueDelay)
	for shard := protocol.ShardID(0); b.Loop(); shard++ {
		ticket, _ := c.Admit(0, shard%3000)
		c.Complete(step, ticket)
	}
}
