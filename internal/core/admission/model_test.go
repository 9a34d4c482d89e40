package admission

import (
	"slices"
	"testing"
	"time"

	"syncset/internal/core/protocol"
)

const (
	step          = time.Millisecond
	tickInterval  = 10 * step
	maxQueueDelay = 50 * time.Millisecond
	// capacityPerStep is 10,000 requests per second.
	capacityPerStep = 10
	requestCost     = step / capacityPerStep
	refusalCost     = requestCost * 6 / 10
	shardCount      = 20
)

type modelRequest struct {
	shard                 protocol.ShardID
	submitTime, startTime time.Duration
	ticket                Ticket
	isDecided             bool
}

// nodeModel is one FIFO server behind a network, and its clients.
type nodeModel struct {
	*Controller
	t       *testing.T
	started []*modelRequest
	// cpuTime is what the server may still spend in this step. Refusals can make it negative.
	cpuTime time.Duration
	// unsentCount requests wait for one of the clients' connections.
	unsentCount, idleConnectionCount, sentCount int
	bulkWindow                                  int
	result                                      phaseResult

	networkDelay, parseDelay, bulkDelay, timeout time.Duration
	operationCount                               int
	// Shards below stalledShardCount complete nothing.
	stalledShardCount protocol.ShardID
	// isHot sends nine requests in ten to shard 0.
	isHot, isBlocked, resendsRefused bool
}

type phaseResult struct {
	completedCount, refusedCount, expiredCount int
	// These exclude shard 0.
	coldRefusedCount, coldQueuedCount int
	// longestLatency excludes the admission queue, and longestWait includes it.
	longestLatency, longestWait time.Duration
}

func newNodeModel(t *testing.T, connectionCount int) *nodeModel {
	m := &nodeModel{t: t, idleConnectionCount: connectionCount, networkDelay: step, timeout: time.Minute, operationCount: 1}
	m.Controller = NewController(maxQueueDelay, m)
	return m
}

func (m *nodeModel) IsBlocked(any) bool { return m.isBlocked }

func (m *nodeModel) recordDecision(owner any) *modelRequest {
	request := owner.(*modelRequest)
	if request.isDecided {
		m.t.Fatalf("request %+v was started or refused twice", request)
	}
	request.isDecided = true
	return request
}

func (m *nodeModel) StartRequest(owner any, ticket Ticket) {
	request := m.recordDecision(owner)
	request.ticket, request.startTime, m.started = ticket, m.now, append(m.started, request)
	if request.shard != 0 && m.now > request.submitTime {
		m.result.coldQueuedCount++
	}
}

func (m *nodeModel) RefuseRequest(owner any, hasExpired bool) {
	m.cpuTime -= refusalCost
	m.idleConnectionCount++
	if m.result.refusedCount++; m.recordDecision(owner).shard != 0 {
		m.result.coldRefusedCount++
	}
	if hasExpired {
		m.result.expiredCount++
	}
	if m.resendsRefused {
		m.unsentCount++
	}
}

func (m *nodeModel) runPhase(duration time.Duration, arrivalsPerStep int) phaseResult {
	m.result = phaseResult{}
	for end := m.now + duration; m.now < end; m.SetTime(m.now+step, m.parseDelay) {
		m.unsentCount += arrivalsPerStep
		for range min(m.unsentCount, m.idleConnectionCount) {
			m.sendRequest()
		}
		m.cpuTime = min(m.cpuTime+step, step)
		m.started = slices.DeleteFunc(m.started, m.serveRequest)
		if m.now%tickInterval == 0 {
			m.bulkWindow = m.Tick(m.bulkDelay)
		}
		m.Flush()
	}
	return m.result
}

func (m *nodeModel) sendRequest() {
	m.unsentCount, m.idleConnectionCount, m.sentCount = m.unsentCount-1, m.idleConnectionCount-1, m.sentCount+1
	request := &modelRequest{shard: protocol.ShardID(m.sentCount * 7 % 19), submitTime: m.now}
	if m.isHot && m.sentCount%10 != 0 {
		request.shard = 0
	}
	m.Submit(Request{IsInteractive: m.operationCount == 1, Shard: request.shard, OperationCount: m.operationCount, Timeout: m.timeout, Owner: request})
}

func (m *nodeModel) serveRequest(request *modelRequest) (isComplete bool) {
	latency := m.now - request.startTime
	if m.cpuTime <= 0 || request.shard < m.stalledShardCount || latency < m.networkDelay {
		return false
	}
	m.cpuTime -= requestCost
	m.Complete(request.ticket)
	m.idleConnectionCount++
	m.result.completedCount, m.result.longestLatency = m.result.completedCount+1, max(m.result.longestLatency, latency)
	m.result.longestWait = max(m.result.longestWait, m.now-request.submitTime)
	return true
}
