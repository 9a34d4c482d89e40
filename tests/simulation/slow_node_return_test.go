package simulation

import (
	"testing"
	"time"
)

// longDelay exceeds the FailureTimeout/4 within which any other follower must catch up to be added.
const longDelay = 250 * time.Millisecond

func TestCopyWithALongDelayIsAddedBackAfterTheRebuildDelay(t *testing.T) {
	runSlowNodeTest(t, func(o *options) { o.nodeCount, o.leader.RebuildDelay = 3, 4*time.Second }, func(s *slowNodeTest) {
		s.excludeFirstNode()
		delayNode(s.nodes[0], longDelay)
		s.measureLongestWait(8 * time.Second)
		s.requireSlowNodes("a")
		s.requireGreen()
	})
}

func TestDrainAddsACopyWithALongDelayBack(t *testing.T) {
	runSlowNodeTest(t, nil, func(s *slowNodeTest) {
		s.excludeFirstNode()
		delayNode(s.nodes[0], longDelay)
		s.measureLongestWait(time.Second)
		s.nodes[1].drainNode()
		for endTime := s.now + 12*time.Second; s.now < endTime; s.runFor(2 * time.Millisecond) {
			s.writeCount++
			s.startWrite(s.gateways[0], s.writeCount, buildSource(s.allocateID()))
		}
		if memberCount, _ := s.countMembers(s.nodes[1]); memberCount > 0 {
			t.Errorf("memberCount=%d on the drained node, expected 0", memberCount)
		}
	})
}

func TestRecoveredNodeReturnsWhileAllDisksStallPeriodically(t *testing.T) {
	runSlowNodeTest(t, nil, func(s *slowNodeTest) {
		s.excludeFirstNode()
		s.nodes[0].slowTargets = 0
		setSyncDelays := func(delay time.Duration) {
			for _, n := range s.nodes {
				n.syncDelay = delay
			}
		}
		for range 6 {
			setSyncDelays(120 * time.Millisecond)
			s.scheduleEvent(100*time.Millisecond, nil, func() { setSyncDelays(0) })
			s.measureLongestWait(2 * time.Second)
		}
		s.requireSlowNodes()
		s.requireGreen()
	})
}

// slowFirstNodeBriefly gives node a verdictCount verdicts, and returns at the start of the last probation.
func (s *slowNodeTest) slowFirstNodeBriefly(verdictCount int) {
	for range verdictCount {
		s.runFor(time.Minute) // Without writes, every probation ends after 5 s.
		s.measureLongestWait(3 * time.Second)
		s.requireSlowNodes()
		for _, delay := range []time.Duration{slowTestDelay, 0} {
			delayNode(s.nodes[0], delay)
			s.measureLongestWait(2 * time.Second)
		}
	}
}

func TestProbationDoesNotPreventTheVerdictOnAnotherNode(t *testing.T) {
	// With one node per rack, only one may be slow.
	runSlowNodeTest(t, func(o *options) { o.rackCount = o.nodeCount }, func(s *slowNodeTest) {
		s.slowFirstNodeBriefly(3)
		s.measureLongestWait(6 * time.Second)
		s.requireSlowNodes("a")
		delayNode(s.nodes[1], slowTestDelay)
		s.measureLongestWait(3 * time.Second)
		s.requireLongestWait(2*time.Second, fastWriteLatency)
		s.requireSlowNodes("b")
	})
}
