package flowcontrol

import (
	"slices"
	"testing"
	"time"

	"syncset/internal/core/protocol"
)

const (
	step         = time.Millisecond
	tickInterval = 10 * step
	// capacityPerStep is 10,000 requests per second.
	capacityPerStep = 10
	requestCost     = step / capacityPerStep
	// measuredRefusalCost is the CPU time of a 429, from journal/client-turns.md.
	measuredRefusalCost = requestCost * 6 / 10
	shardCount          = 20
	requestSize         = 400
)

type modelRequest struct {
	Credit
	shard       int
	arrivalTime time.Duration
	isDecided   bool
}

// nodeModel is one FIFO server behind a network, with the production options, and its clients.
type nodeModel struct {
	*Scheduler
	t       *testing.T
	started []*modelRequest
	// cpuTime is what the server may still spend in this step. Refusals can make it negative.
	cpuTime time.Duration
	// unsentCount requests wait for one of the clients' connections.
	unsentCount, idleConnectionCount, sentCount int
	phaseStartTime                              time.Duration
	result                                      phaseResult
	// otherArrivals are the requests of the current step, without those for shard 0.
	otherArrivals []*modelRequest

	networkDelay, refusalCost, timeout time.Duration
	// Shards below stalledShardCount complete nothing.
	stalledShardCount int
	// loadedShardCount shards get requests. It is a prime number.
	loadedShardCount int
	// isHot sends nine requests in ten to shard 0.
	isHot, resendsRefused, sendsLargeRequests bool
}

type phaseResult struct {
	completedCount, refusedCount int
	// These three leave out shard 0. A request counts as queued if it did not start in the step of its arrival.
	otherCompletedCount, otherRefusedCount, otherQueuedCount int
	// longestWait runs from arrival at the node to completion. longestNewWait covers only the requests
	// that arrived in the phase.
	longestWait, longestNewWait, longestRefusalWait time.Duration
}

func newNodeModel(t *testing.T, connectionCount int, refusalCost time.Duration) *nodeModel {
	m := &nodeModel{t: t, idleConnectionCount: connectionCount, refusalCost: refusalCost, networkDelay: step, timeout: time.Minute, loadedShardCount: 19}
	m.Scheduler = NewScheduler(NewDefaultOptions())
	return m
}

func (m *nodeModel) recordDecision(credit *Credit) *modelRequest {
	request := credit.Owner.(*modelRequest)
	if request.isDecided {
		m.t.Fatalf("request %+v was started or refused twice", request)
	}
	request.isDecided = true
	return request
}

func (m *nodeModel) GrantCredit(credit *Credit) {
	m.started = append(m.started, m.recordDecision(credit))
}

func (m *nodeModel) RefuseCredit(credit *Credit) {
	request := m.recordDecision(credit)
	if request.shard != 0 {
		m.result.otherRefusedCount++
	}
	m.result.longestRefusalWait = max(m.result.longestRefusalWait, m.now-request.arrivalTime)
	m.cpuTime -= m.refusalCost
	m.idleConnectionCount++
	if m.result.refusedCount++; m.resendsRefused {
		m.unsentCount++
	}
}

func (m *nodeModel) runPhase(duration time.Duration, arrivalsPerStep int) phaseResult {
	m.result, m.phaseStartTime = phaseResult{}, m.now
	for end := m.now + duration; m.now < end; m.SetTime(m.now + step) {
		m.SetSharedTime(m.now)
		m.unsentCount += arrivalsPerStep
		for range min(m.unsentCount, m.idleConnectionCount) {
			m.sendRequest()
		}
		if m.now%tickInterval == 0 {
			m.Tick(m)
		}
		m.Flush(m)
		m.countQueuedRequests()
		m.cpuTime = min(m.cpuTime+step, step)
		m.started = slices.DeleteFunc(m.started, m.serveRequest)
	}
	return m.result
}

func (m *nodeModel) sendRequest() {
	m.unsentCount, m.idleConnectionCount, m.sentCount = m.unsentCount-1, m.idleConnectionCount-1, m.sentCount+1
	request := &modelRequest{shard: m.sentCount * 7 % m.loadedShardCount, arrivalTime: m.now}
	if m.isHot && m.sentCount%10 != 0 {
		request.shard = 0
	}
	request.Owner, request.Shard, request.Deadline = request, protocol.ShardID(request.shard), m.now+m.timeout
	if m.sendsLargeRequests {
		request.Class = ClassQuery
	}
	if request.shard != 0 {
		m.otherArrivals = append(m.otherArrivals, request)
	}
	if m.Acquire(&request.Credit, requestSize, 1) {
		m.GrantCredit(&request.Credit)
	}
}

func (m *nodeModel) countQueuedRequests() {
	for _, request := range m.otherArrivals {
		if !request.isDecided {
			m.result.otherQueuedCount++
		}
	}
	m.otherArrivals = m.otherArrivals[:0]
}

func (m *nodeModel) serveRequest(request *modelRequest) (isComplete bool) {
	if m.cpuTime <= 0 || request.shard < m.stalledShardCount || m.now-request.stateTime < m.networkDelay {
		return false
	}
	m.cpuTime -= requestCost
	m.Complete(&request.Credit)
	m.idleConnectionCount++
	if request.shard != 0 {
		m.result.otherCompletedCount++
	}
	wait := m.now - request.arrivalTime
	m.result.completedCount, m.result.longestWait = m.result.completedCount+1, max(m.result.longestWait, wait)
	if request.arrivalTime >= m.phaseStartTime {
		m.result.longestNewWait = max(m.result.longestNewWait, wait)
	}
	return true
}
