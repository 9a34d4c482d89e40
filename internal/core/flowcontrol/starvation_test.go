package flowcontrol

import (
	"slices"
	"testing"
	"time"
)

// The other clients saturate the class, so its queue never becomes empty.
func TestClientsThatTimeOutDoNotStarveTheOthersOfTheirClass(t *testing.T) {
	t.Parallel()
	for _, group := range []clientGroup{newSingles(ClassWrite, 0, 4000), newDepotBatches(0, 200)} {
		for _, connectionCount := range []int{1, group.connectionCount / 10} {
			timingOut := group
			timingOut.connectionCount, timingOut.timeout = connectionCount, minAbandonedWait/2
			m := newClusterModel(group, timingOut)
			m.runPhase(2 * time.Second)
			m.runPhase(5 * time.Second)
			result, longestWait := m.getResult(0), time.Duration(0)
			for _, sender := range m.senders {
				for credit := sender.classes[group.class].queue.first; credit != nil; credit = credit.next {
					longestWait = max(longestWait, m.now-credit.stateTime)
				}
			}
			longestWait = max(longestWait, slices.Max(m.groups[0].latencies))
			t.Logf("class=%d, connectionCount=%d: %+v, longestWait=%s", group.class, connectionCount, result, longestWait)
			if result.refusedCount > 0 || longestWait > 1500*time.Millisecond {
				t.Errorf("class=%d, connectionCount=%d: %+v and longestWait=%s, expected no refusal and at most 1.5s", group.class, connectionCount, result, longestWait)
			}
		}
	}
}

// The slowdown raises the latency target, which must not outlast it.
func TestBackgroundClassesDoNotDelaySingleRequests(t *testing.T) {
	t.Parallel()
	for name, group := range map[string]clientGroup{
		"uploads":       {class: ClassUpload, connectionCount: 4, partCount: 375, operationCount: 8, shardCount: 375},
		"large uploads": {class: ClassUpload, connectionCount: 40, partCount: 4, operationCount: 100, shardCount: 375},
		"queries":       {class: ClassQuery, connectionCount: 20, partCount: 375, operationCount: 1, shardCount: 375},
	} {
		for _, initialDelay := range []time.Duration{3 * step, 300 * step} {
			m := newClusterModel(newSingles(ClassWrite, 3000, 0))
			m.delay = initialDelay
			m.runPhase(4 * time.Second)
			m.delay = 3 * step
			m.runPhase(time.Second)
			m.addGroup(group)
			m.runPhase(2 * time.Second)
			m.runPhase(3 * time.Second)
			singles, others := m.getResult(0), m.getResult(1)
			t.Logf("%s, initialDelay=%s: singles=%+v, others=%+v", name, initialDelay, singles, others)
			if singles.p99 > maxSingleLatency || singles.refusedCount > 0 || singles.operationCount+others.operationCount < 3*clusterCapacity*9/10 {
				t.Errorf("%s, initialDelay=%s: singles=%+v and others=%+v, expected a p99 within %s and 90%% of the capacity", name, initialDelay, singles, others, maxSingleLatency)
			}
		}
	}
}

// A burst overflows the queue. The remaining clients wait for their responses, and keep the queue from becoming empty.
func TestRefusalsEndAfterAnOverflowAlthoughTheQueueStays(t *testing.T) {
	t.Parallel()
	m := newClusterModel(newSingles(ClassWrite, 0, 4000))
	m.runPhase(2 * time.Second)
	for _, connectionCount := range []int{8000, 4000} {
		for _, group := range m.groups {
			group.connectionCount = connectionCount
		}
		if m.runPhase(queueTimeout + time.Second/2); m.getResult(0).refusedCount == 0 && connectionCount == 8000 {
			t.Fatal("the burst caused no refusal")
		}
	}
	m.runPhase(queueTimeout + time.Second)
	if result := m.getResult(0); result.refusedCount > 0 {
		t.Errorf("%+v, expected no refusal", result)
	}
}
