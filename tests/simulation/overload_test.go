package simulation

import (
	"testing"
	"time"

	"syncset/internal/core/protocol"
)

// offerWrites sends writesPerSecond through the second node for duration. It returns the acknowledgements
// and refusals in that time.
func (s *scenario) offerWrites(writesPerSecond int, duration time.Duration) (acknowledgedCount, refusedCount int) {
	acknowledgedBefore, refusedBefore := s.writeCounts[protocol.OutcomeUpdated], s.writeCounts[protocol.OutcomeOverloaded]
	for endTime := s.now + duration; s.now < endTime; s.runFor(time.Second / time.Duration(writesPerSecond)) {
		write := protocol.Write{Key: keys[0], Source: buildSource(s.allocateID())}
		s.startOperation(s.nodes[1].running, protocol.Request{Shard: scenarioShardID, Writes: []protocol.Write{write}}, 8*time.Second)
	}
	return s.writeCounts[protocol.OutcomeUpdated] - acknowledgedBefore, s.writeCounts[protocol.OutcomeOverloaded] - refusedBefore
}

// The disks allow 1,000 writes per second, so the queue is scaled down with them.
func TestTwiceTheCapacityKeepsGoodputAndEvictsNothing(t *testing.T) {
	const capacity = 1000
	o := newDefaultOptions()
	o.plane.FlowControl.MaxQueueLength = 256
	s := &scenario{t: t, world: newWorld(newScheduler(0, nil), o)}
	err := s.catchViolation(func() {
		s.createCluster()
		for _, n := range s.nodes {
			n.costs = costs{requestCPUTime: 100 * time.Microsecond, entryDiskTime: time.Second / capacity}
		}
		s.offerWrites(capacity/2, time.Second)
		s.offerWrites(2*capacity, 2*time.Second)
		if acknowledgedCount, refusedCount := s.offerWrites(2*capacity, 5*time.Second); acknowledgedCount < 5*capacity*98/100 || refusedCount == 0 {
			t.Errorf("acknowledgedCount=%d and refusedCount=%d, expected 98%% of %d and some", acknowledgedCount, refusedCount, 5*capacity)
		}
		s.offerWrites(capacity/2, 200*time.Millisecond)
		if _, refusedCount := s.offerWrites(capacity/2, 3*time.Second); refusedCount > 0 {
			t.Errorf("refusedCount=%d after the overload, expected 0", refusedCount)
		}
		s.runUntil(time.Second, s.findProblem)
		if entryCount := len(s.checker.consensusLog) - s.reportedEntryCount; entryCount > 0 {
			t.Errorf("the control plane committed %d entries, expected none", entryCount)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestCPUShortageDelaysTheRemovalOfAStalledReplica(t *testing.T) {
	for requestCPUTime, expectedTimeout := range map[time.Duration]time.Duration{0: 600 * time.Millisecond, time.Microsecond: 1800 * time.Millisecond} {
		s := &scenario{t: t, world: newWorld(newScheduler(0, nil), newDefaultOptions())}
		err := s.catchViolation(func() {
			s.createCluster()
			s.nodes[0].requestCPUTime, s.nodes[2].isDiskStalled = requestCPUTime, true // The stall is not reported.
			earlyCount, _ := s.offerWrites(100, expectedTimeout-50*time.Millisecond)
			if lateCount, _ := s.offerWrites(100, 100*time.Millisecond); earlyCount > 0 || lateCount == 0 {
				t.Errorf("earlyCount=%d and lateCount=%d, expected the first acknowledgement after %s", earlyCount, lateCount, expectedTimeout)
			}
		})
		if err != nil {
			t.Fatal(err)
		}
	}
}
