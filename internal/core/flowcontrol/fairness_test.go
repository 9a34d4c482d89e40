package flowcontrol

import (
	"slices"
	"testing"
	"time"

	"syncset/internal/core/protocol"
)

// clusterCapacity is the number of operations per second that a clusterModel executes.
const clusterCapacity = 100_000

// clientGroup is one kind of traffic of one sender. It is open-loop if rate is set, and closed-loop otherwise.
// If both are set, the requests wait for one of the connections.
type clientGroup struct {
	sender, rate, connectionCount int
	class                         Class
	// A request has partCount attempts of operationCount operations each.
	partCount, operationCount int
	// Its shards begin at firstShard.
	firstShard, shardCount int
	// timeout, unless zero, is when a client disconnects.
	timeout time.Duration
	// delay, unless zero, is the whole latency of attempts that do not use the server.
	delay time.Duration

	unsentCount, sentCount, pendingCount, completedOperationCount, refusedCount int
	latencies                                                                   []time.Duration
}

type clusterRequest struct {
	model          *clusterModel
	group          *clientGroup
	arrivalTime    time.Duration
	remainingCount int
	isRefused      bool
}

func (*clusterRequest) ReserveResult(int) bool { return true }

func (r *clusterRequest) IsDisconnected() bool {
	return r.group.timeout != 0 && r.model.now-r.arrivalTime > r.group.timeout
}

// clusterModel has three senders, whose attempts share one FIFO server and then take a further delay.
type clusterModel struct {
	senders    [3]*Scheduler
	groups     []*clientGroup
	now, delay time.Duration
	// clockSkew is how far each sender's shared clock is ahead of the previous one's.
	clockSkew time.Duration
	// operationTime is the server's time for one operation.
	operationTime time.Duration
	// Each attempt in flight adds delayPerAttempt to the delay, without lowering the capacity.
	delayPerAttempt time.Duration
	inFlightCount   int
	// getJitter, if set, returns a further delay for each attempt.
	getJitter func() time.Duration
	// idleTime is when the server has executed all attempts so far.
	idleTime time.Duration
	replies  map[time.Duration][]*Credit
	// Shards below stalledShardCount never answer.
	stalledShardCount protocol.ShardID
}

// newClusterModel gives each sender a copy of each group.
func newClusterModel(groups ...clientGroup) *clusterModel {
	m := &clusterModel{delay: 3 * step, operationTime: time.Second / clusterCapacity, replies: map[time.Duration][]*Credit{}}
	for i := range m.senders {
		m.senders[i] = NewScheduler(NewDefaultOptions())
	}
	for _, group := range groups {
		m.addGroup(group)
	}
	return m
}

func (m *clusterModel) addGroup(group clientGroup) {
	for group.sender = range m.senders {
		m.groups = append(m.groups, new(group))
	}
}

func (m *clusterModel) GrantCredit(credit *Credit) {
	if delay := credit.Owner.(*clusterRequest).group.delay; delay != 0 {
		m.inFlightCount++
		m.replies[m.now+delay] = append(m.replies[m.now+delay], credit)
	} else if credit.Shard >= m.stalledShardCount {
		m.idleTime = max(m.idleTime, m.now) + time.Duration(credit.Owner.(*clusterRequest).group.operationCount)*m.operationTime
		m.inFlightCount++
		replyTime := (m.idleTime + m.delay + time.Duration(m.inFlightCount)*m.delayPerAttempt).Truncate(step)
		if m.getJitter != nil {
			replyTime += m.getJitter().Truncate(step)
		}
		m.replies[replyTime] = append(m.replies[replyTime], credit)
	}
}

func (m *clusterModel) RefuseCredit(credit *Credit) {
	credit.Owner.(*clusterRequest).isRefused = true
	m.completePart(credit.Owner.(*clusterRequest))
}

func (m *clusterModel) completePart(request *clusterRequest) {
	if request.remainingCount--; request.remainingCount > 0 {
		return
	}
	group := request.group
	if group.pendingCount--; request.isRefused || request.IsDisconnected() {
		group.refusedCount++
		return
	}
	group.completedOperationCount += group.partCount * group.operationCount
	group.latencies = append(group.latencies, m.now-request.arrivalTime)
}

func (m *clusterModel) sendRequest(group *clientGroup) {
	request := &clusterRequest{model: m, group: group, arrivalTime: m.now, remainingCount: group.partCount}
	group.pendingCount++
	for range group.partCount {
		group.sentCount++
		shard := protocol.ShardID(group.firstShard + group.sentCount%group.shardCount)
		credit := &Credit{Owner: request, Client: request, Deadline: m.now + time.Minute, Shard: shard, Class: group.class}
		if m.senders[group.sender].Acquire(credit, 1000*group.operationCount, group.operationCount) {
			m.GrantCredit(credit)
		}
	}
}

func (g *clientGroup) takeDueRequests(stepIndex int) (count int) {
	if g.rate == 0 {
		return g.connectionCount - g.pendingCount
	}
	g.unsentCount += (stepIndex+1)*g.rate/1000 - stepIndex*g.rate/1000
	if count = g.unsentCount; g.connectionCount > 0 {
		count = min(count, g.connectionCount-g.pendingCount)
	}
	g.unsentCount -= count
	return count
}

// runPhase resets the groups' results.
func (m *clusterModel) runPhase(duration time.Duration) {
	for _, group := range m.groups {
		group.completedOperationCount, group.refusedCount, group.latencies = 0, 0, nil
	}
	for endTime := m.now + duration; m.now < endTime; m.now += step {
		for i, sender := range m.senders {
			sender.SetTime(m.now)
			sender.SetSharedTime(m.now + time.Duration(i)*m.clockSkew)
		}
		for _, credit := range m.replies[m.now] {
			request := credit.Owner.(*clusterRequest)
			m.senders[request.group.sender].Complete(credit)
			m.completePart(request)
		}
		m.inFlightCount -= len(m.replies[m.now])
		delete(m.replies, m.now)
		for _, group := range m.groups {
			for range group.takeDueRequests(int(m.now / step)) {
				m.sendRequest(group)
			}
		}
		for _, sender := range m.senders {
			if m.now%tickInterval == 0 {
				sender.Tick(m)
			}
			sender.Flush(m)
		}
	}
}

type groupResult struct {
	operationCount, refusedCount int
	p99                          time.Duration
}

// getResult sums the senders' copies of the group with that index.
func (m *clusterModel) getResult(index int) (result groupResult) {
	var latencies []time.Duration
	for _, group := range m.groups[index*len(m.senders):][:len(m.senders)] {
		result.operationCount, result.refusedCount = result.operationCount+group.completedOperationCount, result.refusedCount+group.refusedCount
		latencies = append(latencies, group.latencies...)
	}
	if slices.Sort(latencies); len(latencies) > 0 {
		result.p99 = latencies[len(latencies)*99/100]
	}
	return result
}

func newSingles(class Class, rate, connectionCount int) clientGroup {
	return clientGroup{class: class, rate: rate, connectionCount: connectionCount, partCount: 1, operationCount: 1, shardCount: 375}
}

func newDepotBatches(rate, connectionCount int) clientGroup {
	return clientGroup{class: ClassBatch, rate: rate, connectionCount: connectionCount, partCount: 30, operationCount: 2, shardCount: 375}
}

// The load is 45% of the capacity, and the disks become slower for a reason of their own.
func TestSlowdownWithSpareCapacityStarvesNothing(t *testing.T) {
	for _, delay := range []time.Duration{30 * step, 60 * step, 100 * step, 300 * step} {
		m := newClusterModel(newSingles(ClassWrite, 7500, 0), newDepotBatches(125, 0))
		m.runPhase(time.Second)
		m.delay = delay
		m.runPhase(8 * time.Second)
		for index := range 2 {
			result := m.getResult(index)
			t.Logf("delay=%s, group %d: %+v", delay, index, result)
			if result.refusedCount > 0 || result.operationCount < 22_500*7 || result.p99 > 5*delay {
				t.Errorf("delay=%s, group %d: %+v, expected no refusal, no backlog and a p99 within five delays", delay, index, result)
			}
		}
	}
}

func TestSaturatingClassesShareTheCapacityEqually(t *testing.T) {
	uploads := clientGroup{class: ClassUpload, connectionCount: 4, partCount: 375, operationCount: 8, shardCount: 375}
	queries := clientGroup{class: ClassQuery, connectionCount: 20, partCount: 375, operationCount: 1, shardCount: 375}
	m := newClusterModel(newSingles(ClassWrite, 0, 1500), newSingles(ClassRead, 0, 1500), newDepotBatches(0, 200), uploads, queries)
	m.runPhase(2 * time.Second)
	m.runPhase(5 * time.Second)
	for index := range 5 {
		result := m.getResult(index)
		t.Logf("group %d: %+v", index, result)
		if result.refusedCount > 0 || result.operationCount < clusterCapacity*9/10 {
			t.Errorf("group %d: %+v, expected no refusal and 90%% of a fifth of the capacity", index, result)
		}
	}
}

func TestSaturatingBatchesDoNotDelaySingleRequests(t *testing.T) {
	m := newClusterModel(newSingles(ClassWrite, 3000, 0), newDepotBatches(0, 500))
	m.runPhase(2 * time.Second)
	m.runPhase(5 * time.Second)
	singles, batches := m.getResult(0), m.getResult(1)
	t.Logf("singles=%+v, batches=%+v", singles, batches)
	if singles.p99 > maxSingleLatency || singles.operationCount+batches.operationCount < 5*clusterCapacity*98/100 {
		t.Errorf("singles=%+v and batches=%+v, expected a p99 within %s and 98%% of the capacity", singles, batches, maxSingleLatency)
	}
}

func TestHotShardAtMostDoublesTheLatencyOfOthers(t *testing.T) {
	m := newClusterModel(newSingles(ClassWrite, 1000, 0))
	m.runPhase(time.Second)
	before := m.getResult(0)
	m.addGroup(clientGroup{class: ClassWrite, connectionCount: 3000, partCount: 1, operationCount: 1, firstShard: 375, shardCount: 1})
	m.runPhase(10 * time.Second)
	others, hot := m.getResult(0), m.getResult(1)
	t.Logf("before=%+v, others=%+v, hot=%+v", before, others, hot)
	if others.p99 > 2*before.p99 || others.refusedCount > 0 || hot.operationCount < 10*clusterCapacity*8/10 {
		t.Errorf("others=%+v and hot=%+v, expected a p99 within %s and 80%% of the capacity", others, hot, 2*before.p99)
	}
}

func TestStalledShardsDoNotDelayAHealthyShard(t *testing.T) {
	stalled := clientGroup{class: ClassWrite, connectionCount: 8000, partCount: 1, operationCount: 1, shardCount: 24}
	healthy := clientGroup{class: ClassWrite, rate: 1000, partCount: 1, operationCount: 1, firstShard: 24, shardCount: 1}
	m := newClusterModel(stalled, healthy)
	m.runPhase(3 * time.Second)
	m.stalledShardCount = 8
	m.runPhase(5 * time.Second)
	result := m.getResult(1)
	t.Logf("%+v", result)
	if result.refusedCount > 0 || result.p99 > 2*targetLatency {
		t.Errorf("%+v, expected no refusal and a p99 within %s", result, 2*targetLatency)
	}
}

func TestClientsThatTimeOutKeepTheGoodput(t *testing.T) {
	for _, group := range []clientGroup{newSingles(ClassWrite, 2*clusterCapacity/3, 0), newDepotBatches(2*clusterCapacity/3/60, 0)} {
		group.timeout = 300 * time.Millisecond
		m := newClusterModel(group)
		m.runPhase(2 * time.Second)
		m.runPhase(3 * time.Second)
		result := m.getResult(0)
		t.Logf("class=%d: %+v", group.class, result)
		if result.operationCount < 3*clusterCapacity*9/10 {
			t.Errorf("class=%d: %+v, expected 90%% of the capacity", group.class, result)
		}
	}
}

func TestRequestBacklogHoldsBackOnlyHotShards(t *testing.T) {
	hot := clientGroup{class: ClassWrite, connectionCount: 3000, partCount: 1, operationCount: 1, firstShard: 375, shardCount: 1}
	m := newClusterModel(newSingles(ClassWrite, 1000, 0), hot)
	m.runPhase(time.Second)
	for _, sender := range m.senders {
		sender.SetRequestBacklog(true)
	}
	m.runPhase(time.Second)
	if others, hot := m.getResult(0), m.getResult(1); others.operationCount < 2950 || hot.operationCount == 0 || hot.operationCount > 4*others.operationCount {
		t.Errorf("others=%+v and hot=%+v, expected all 3,000 of the former, and at most four times as many of the latter", others, hot)
	}
}

// The backlog of 75,000 operations takes 3 s at the spare 25,000 per second.
func TestMixedBacklogDrainsAfterAStallAt75PercentOfCapacity(t *testing.T) {
	m := newClusterModel(newSingles(ClassWrite, 12_500, 0), newDepotBatches(208, 0))
	m.runPhase(time.Second)
	m.idleTime = m.now + time.Second
	m.runPhase(4*time.Second + 200*step)
	m.runPhase(time.Second)
	for index := range 2 {
		if result := m.getResult(index); result.refusedCount > 0 || result.operationCount < 37_000 || result.p99 > targetLatency {
			t.Errorf("group %d: %+v, expected no refusal and no backlog", index, result)
		}
	}
}
