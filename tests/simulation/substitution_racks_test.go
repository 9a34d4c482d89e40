package simulation

import (
	"math"
	"testing"
	"time"
)

// requireSeparateRacks runs writes for duration, during which the members of each shard must be in two racks.
func (s *substitutionTest) requireSeparateRacks(duration time.Duration) {
	s.allowsSharedRack = false
	s.measureLongestWait(duration)
}

// holdRebuilds keeps every rebuild from ending, as with large shards.
func (s *substitutionTest) holdRebuilds() {
	var machines []*machine
	for _, n := range s.nodes {
		n.disk.flushEngine(0)
		machines = append(machines, n.machine)
	}
	s.intercept = s.holdMessage
	s.holds = append(s.holds, &hold{kind: "snapshot", from: machines, to: machines, maxCount: math.MaxInt})
}

func TestLogCopyLeavesTheRackOfAPromotedBaseCopy(t *testing.T) {
	runSubstitutionTest(t, time.Minute, func(s *substitutionTest) {
		s.holdRebuilds()
		s.nodes[0].syncDelay = slowSyncDelay
		s.measureLongestWait(4 * time.Second)
		s.allowsSharedRack = true
		s.stopMachine(s.nodes[1].machine, false)
		s.requireLongestWait(time.Second, 2*time.Second)
		s.requireSeparateRacks(5 * time.Second)
	})
}

func TestLogCopyLeavesTheRackOfThePrimaryOnceAnotherRackHasANode(t *testing.T) {
	runSubstitutionTest(t, time.Minute, func(s *substitutionTest) {
		s.holdRebuilds()
		s.stallDisk(s.nodes[0], 0, time.Hour)
		s.measureLongestWait(2 * time.Second)
		s.allowsSharedRack = true
		for _, index := range []int{3, 6} {
			s.stopMachine(s.nodes[index].machine, false)
		}
		s.measureLongestWait(3 * time.Second)
		for _, index := range []int{3, 6} {
			s.startMachine(s.nodes[index].machine)
		}
		s.measureLongestWait(3 * time.Second)
		s.requireSeparateRacks(2 * time.Second)
	})
}

func TestLogCopyStaysIfItsReplacementDoesNotAnswer(t *testing.T) {
	runSubstitutionTest(t, time.Minute, func(s *substitutionTest) {
		s.holdRebuilds()
		s.nodes[0].syncDelay = slowSyncDelay
		s.measureLongestWait(4 * time.Second)
		s.holds = append(s.holds, &hold{
			kind: "append", from: []*machine{s.nodes[0].machine}, to: []*machine{s.nodes[4].machine, s.nodes[7].machine}, maxCount: math.MaxInt,
		})
		s.allowsSharedRack = true
		s.stopMachine(s.nodes[1].machine, false)
		s.requireLongestWait(20*time.Second, 2*time.Second)
		// The attempts have started after 0, 4.8 and 14.4 s. The next is due after 33.6 s, so writes wait only for node a's syncs.
		s.requireLongestWait(10*time.Second, 2*slowSyncDelay+fastWriteLatency)
	})
}

func TestLogCopyLeavesTheRackOfThePrimaryForASlowNode(t *testing.T) {
	runSubstitutionTest(t, time.Minute, func(s *substitutionTest) {
		s.holdRebuilds()
		s.nodes[0].syncDelay = slowSyncDelay
		s.measureLongestWait(4 * time.Second)
		s.allowsSharedRack = true
		s.nodes[4].syncDelay = slowSyncDelay
		s.stallDisk(s.nodes[4], 0, time.Second)
		s.measureLongestWait(3 * time.Second)
		for _, index := range []int{1, 7} {
			s.stopMachine(s.nodes[index].machine, false)
		}
		s.measureLongestWait(4 * time.Second)
		s.requireSeparateRacks(2 * time.Second)
	})
}

// loseAllButASlowNode leaves node 4, which is slow, as the only live node of the second rack.
func (s *substitutionTest) loseAllButASlowNode() {
	s.nodes[4].syncDelay = slowSyncDelay
	s.measureLongestWait(4 * time.Second)
	s.allowsSharedRack = true
	for _, index := range []int{1, 7} {
		s.stopMachine(s.nodes[index].machine, false)
	}
}

func TestRebuildPrefersASlowNodeToTheRackOfThePrimary(t *testing.T) {
	runSubstitutionTest(t, 20*time.Second, func(s *substitutionTest) {
		s.loseAllButASlowNode()
		s.measureLongestWait(4 * time.Second)
		s.requireSeparateRacks(5 * time.Second)
		s.requireNoLogCopy()
		s.requireLongestWait(10*time.Second, time.Second) // Primaries above the primary limit move to the slow node.
		settledVersion := s.checker.state.Version
		s.requireLongestWait(30*time.Second, 2*slowSyncDelay+fastWriteLatency)
		if version := s.checker.state.Version; version != settledVersion {
			t.Errorf("state version=%d after the rebuild delay, expected %d", version, settledVersion)
		}
	})
}

func TestRebuildLeavesASlowNodeWhoseDiskHangs(t *testing.T) {
	runSubstitutionTest(t, 20*time.Second, func(s *substitutionTest) {
		s.loseAllButASlowNode()
		s.stallDisk(s.nodes[4], 300*time.Millisecond, time.Hour)
		s.requireLongestWait(30*time.Second, 2*time.Second)
		s.requireNoLogCopy()
		s.requireLongestWait(2*time.Second, fastWriteLatency)
	})
}
