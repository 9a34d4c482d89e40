package flowcontrol

import (
	"slices"
	"testing"
	"time"
)

// The other clients saturate the class, so its queue never becomes empty.
func TestClientsThatTimeOutDoNotStarveTheOthersOfTheirClass(t *testing.T) {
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
