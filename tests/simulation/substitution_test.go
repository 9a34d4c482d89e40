package simulation

import (
	"slices"
	"testing"
	"time"

	"syncset/internal/core/protocol"
)

const slowSyncDelay = 200 * time.Millisecond

// substitutionTest has nine nodes in three racks, of which the third is down. Nodes 0, 3 and 6 share the first.
type substitutionTest struct {
	*slowNodeTest
	// originalCopies are those before the fault.
	originalCopies map[protocol.CopyID]bool
	// rebuiltCopies are the complete copies that have been listed since.
	rebuiltCopies    map[protocol.CopyID]bool
	allowsSharedRack bool
}

func newSubstitutionTest(base *slowNodeTest) *substitutionTest {
	s := &substitutionTest{slowNodeTest: base, originalCopies: map[protocol.CopyID]bool{}, rebuiltCopies: map[protocol.CopyID]bool{}}
	for shard := range s.checker.state.IterateShards {
		for listed := range shard.IterateCopies {
			s.originalCopies[listed.Id] = true
		}
	}
	return s
}

func runSubstitutionTest(t *testing.T, rebuildDelay time.Duration, run func(*substitutionTest)) {
	t.Helper()
	runSubstitutionTestWithOptions(t, func(o *options) { o.leader.RebuildDelay = rebuildDelay }, run)
}

func runSubstitutionTestWithOptions(t *testing.T, adjustOptions func(*options), run func(*substitutionTest)) {
	t.Helper()
	t.Parallel()
	runSlowNodeTest(t, func(o *options) { o.nodeCount = 9; adjustOptions(o) }, func(base *slowNodeTest) {
		s := newSubstitutionTest(base)
		for _, index := range []int{2, 5, 8} {
			s.stopMachine(s.nodes[index].machine, false)
		}
		s.measureLongestWait(3 * time.Second)
		s.observeCopies()
		run(s)
	})
}

// observeCopies records new complete copies, and requires the members of each shard to be in two racks. It repeats itself.
func (s *substitutionTest) observeCopies() {
	for shard := range s.checker.state.IterateShards {
		racks := map[string]bool{}
		for _, member := range shard.InSync {
			racks[s.checker.state.Nodes[member.NodeId].Rack] = true
		}
		if len(racks) < 2 && !s.allowsSharedRack {
			reportViolation("placement", "the members of {%v} share a rack", shard)
		}
		for listed := range shard.IterateCopies {
			if !listed.IsLogCopy && !s.originalCopies[listed.Id] {
				s.rebuiltCopies[listed.Id] = true
			}
		}
	}
	s.scheduleEvent(5*time.Millisecond, nil, s.observeCopies)
}

func (s *substitutionTest) requireNoRebuild() {
	s.t.Helper()
	if len(s.rebuiltCopies) > 0 {
		s.t.Fatalf("%d rebuilds have started, expected none", len(s.rebuiltCopies))
	}
}

// listLogStarts returns the log_start of each shard that has one.
func (s *substitutionTest) listLogStarts() (logStarts []string) {
	for shard := range s.checker.state.IterateShards {
		if shard.UsesLogCopies() {
			logStarts = append(logStarts, string(shard.LogStart))
		}
	}
	return logStarts
}

func (s *substitutionTest) requireNoLogCopy() {
	s.t.Helper()
	if logStarts := s.listLogStarts(); len(logStarts) > 0 {
		s.t.Fatalf("%d shards use log copies, expected none; nodes: %v", len(logStarts), s.checker.state.Nodes)
	}
}

// stallDisk schedules one stall. As on a server, it is reported only after the failure timeout, unless another stall is reported already.
func (s *slowNodeTest) stallDisk(n *node, delay, duration time.Duration) {
	s.scheduleEvent(delay, nil, func() {
		s.options.reportsDiskStalls = slices.ContainsFunc(s.nodes, func(other *node) bool { return other.isDiskStalled })
		n.isDiskStalled = true
	})
	if timeout := s.options.leader.FailureTimeout; duration > timeout {
		s.scheduleEvent(delay+timeout, nil, func() { s.options.reportsDiskStalls = true })
	}
	s.scheduleEvent(delay+duration, nil, func() { n.isDiskStalled = false })
}

func TestLogCopiesReplaceSlowMembersUntilTheyKeepUp(t *testing.T) {
	for name, indices := range map[string][]int{"one node": {0}, "two nodes of a rack": {0, 3}} {
		t.Run(name, func(t *testing.T) {
			runSubstitutionTest(t, time.Minute, func(s *substitutionTest) {
				for _, index := range indices {
					s.nodes[index].syncDelay = slowSyncDelay
				}
				s.requireLongestWait(2*time.Second, time.Second)
				s.requireLongestWait(10*time.Second, fastWriteLatency)
				for _, index := range indices {
					s.nodes[index].syncDelay = 0
				}
				s.requireLongestWait(10*time.Second, fastWriteLatency)
				s.requireNoLogCopy()
				s.requireNoRebuild()
			})
		})
	}
}

func TestOnlyTheFirstStallsOfADiskDelayWrites(t *testing.T) {
	for _, duration := range []time.Duration{slowSyncDelay, time.Second, 3 * time.Second} {
		t.Run(duration.String(), func(t *testing.T) {
			runSubstitutionTest(t, time.Minute, func(s *substitutionTest) {
				for delay := time.Duration(0); delay < 25*time.Second; delay += 2*duration + time.Second/2 {
					s.stallDisk(s.nodes[0], delay, duration)
				}
				s.requireLongestWait(4*time.Second, time.Second)
				s.requireLongestWait(20*time.Second, fastWriteLatency)
				s.requireNoRebuild()
			})
		})
	}
}

func TestModerateDelayGetsNoLogCopy(t *testing.T) {
	runSubstitutionTest(t, time.Minute, func(s *substitutionTest) {
		s.nodes[0].syncDelay = 20 * time.Millisecond
		s.measureLongestWait(5 * time.Second)
		s.requireNoLogCopy()
	})
}

func TestCommonSlownessGetsNoLogCopy(t *testing.T) {
	runSubstitutionTest(t, time.Minute, func(s *substitutionTest) {
		for _, n := range s.nodes {
			n.syncDelay = slowSyncDelay
		}
		s.measureLongestWait(10 * time.Second)
		if count := s.eventCounts["log copy verified"]; count > 0 {
			t.Errorf("%d log copies, expected none; nodes: %v", count, s.checker.state.Nodes)
		}
	})
}

func TestSlowLogCopyIsReleasedAndNotReplacedInOneRack(t *testing.T) {
	runSubstitutionTest(t, time.Minute, func(s *substitutionTest) {
		for _, index := range []int{0, 3, 6} {
			s.nodes[index].syncDelay = slowSyncDelay
			s.measureLongestWait(5 * time.Second)
		}
		logCopyCount := s.eventCounts["log copy verified"]
		s.measureLongestWait(10 * time.Second)
		if addedCount := s.eventCounts["log copy verified"] - logCopyCount; addedCount > 0 {
			t.Errorf("%d more log copies while the whole rack is slow, expected none", addedCount)
		}
		s.requireNoRebuild()
	})
}

func TestLogCopyOfASlowMemberIsRenewedEachMinute(t *testing.T) {
	runSubstitutionTest(t, time.Hour, func(s *substitutionTest) {
		s.nodes[0].syncDelay = slowSyncDelay
		s.measureLongestWait(3 * time.Second)
		first := s.listLogStarts()
		s.requireLongestWait(time.Minute, time.Second)
		s.requireLongestWait(3*time.Second, fastWriteLatency)
		second := s.listLogStarts()
		if len(second) != len(first) || slices.ContainsFunc(second, func(start string) bool { return slices.Contains(first, start) }) {
			t.Errorf("the values of log_start were %q and are %q, expected as many new ones", first, second)
		}
		s.requireNoRebuild()
	})
}

func TestHungMemberIsRebuiltAfterTheRebuildDelay(t *testing.T) {
	runSubstitutionTest(t, 8*time.Second, func(s *substitutionTest) {
		s.stallDisk(s.nodes[0], 0, time.Hour)
		s.requireLongestWait(6*time.Second, time.Second)
		s.requireNoRebuild()
		s.requireLongestWait(6*time.Second, fastWriteLatency)
		s.requireNoLogCopy()
	})
}

func TestSubstitutedMemberSucceedsItsPrimary(t *testing.T) {
	for name, stopPrimary := range map[string]func(*substitutionTest, *node){
		"crash": func(s *substitutionTest, n *node) {
			s.allowsSharedRack = true // The base copy continues from the log copy in its own rack.
			s.stopMachine(n.machine, false)
		},
		"drain": func(_ *substitutionTest, n *node) { n.drainNode() },
	} {
		t.Run(name, func(t *testing.T) {
			runSubstitutionTest(t, time.Minute, func(s *substitutionTest) {
				s.nodes[0].syncDelay = slowSyncDelay
				s.measureLongestWait(4 * time.Second)
				stopPrimary(s, s.nodes[1])
				s.requireLongestWait(8*time.Second, 2*time.Second)
				if _, primaryCount := s.countMembers(s.nodes[1]); primaryCount > 0 {
					t.Errorf("primaryCount=%d on node b, expected 0", primaryCount)
				}
			})
		})
	}
}

func TestStalledNodeStaysDownWhileOtherNodesStall(t *testing.T) {
	runSlowNodeTest(t, func(o *options) { o.nodeCount, o.shardCount = 9, 54 }, func(s *slowNodeTest) {
		s.stallDisk(s.nodes[0], 0, time.Hour)
		s.measureLongestWait(2 * time.Second)
		var requireDown func()
		requireDown = func() {
			if s.checker.state.IsNodeAlive(s.nodes[0].disk.nodeID) {
				reportViolation("detection", "node a is readmitted with a stalled disk")
			}
			s.scheduleEvent(time.Millisecond, nil, requireDown)
		}
		requireDown()
		for _, index := range []int{1, 4, 7, 5, 8} {
			s.stallDisk(s.nodes[index], 0, 2*time.Second)
			s.requireLongestWait(3*time.Second, time.Second)
		}
	})
}

func TestSubstitutionOutlastsTheLeader(t *testing.T) {
	runSubstitutionTest(t, time.Minute, func(s *substitutionTest) {
		s.stallDisk(s.nodes[0], 0, time.Second)
		s.measureLongestWait(2 * time.Second)
		s.stopMachine(s.findLeader().controller.machine, false)
		s.stallDisk(s.nodes[0], 3*time.Second, time.Second)
		s.requireLongestWait(5*time.Second, fastWriteLatency)
	})
}

func TestSlowMemberReturnsIfTheLogCopySharesTheRackOfThePrimary(t *testing.T) {
	runSubstitutionTest(t, time.Minute, func(s *substitutionTest) {
		s.stallDisk(s.nodes[0], 0, time.Second)
		s.measureLongestWait(2 * time.Second)
		// The base copies on node a succeed the primaries on node b, and have their log copies in their own rack.
		s.allowsSharedRack = true
		s.stallDisk(s.nodes[1], 0, 2*time.Second)
		s.requireLongestWait(3*time.Second, time.Second)
		s.allowsSharedRack = false
		s.measureLongestWait(2 * time.Second)
		s.requireNoRebuild()
	})
}

func TestMemberThatCannotCatchUpIsRebuiltEvenWithoutSpareCapacity(t *testing.T) {
	runSubstitutionTest(t, 5*time.Second, func(s *substitutionTest) {
		// Two slow nodes are too many for their rack to rebuild them after the rebuild delay.
		s.stallDisk(s.nodes[0], 0, time.Hour)
		s.stallDisk(s.nodes[3], 0, time.Hour)
		s.measureLongestWait(3 * time.Second)
		for range 23 {
			s.runFor(4800 * time.Millisecond)
			s.requireLongestWait(200*time.Millisecond, fastWriteLatency)
		}
		s.requireNoRebuild()
		s.requireLongestWait(10*time.Second, fastWriteLatency)
		s.requireNoLogCopy()
	})
}

func TestAtMostAQuarterOfTheNodesAreSubstituted(t *testing.T) {
	runSlowNodeTest(t, func(o *options) { o.nodeCount, o.shardCount, o.replicaCount = 12, 48, 1 }, func(s *slowNodeTest) {
		for _, index := range []int{0, 1, 2, 3, 4} {
			s.nodes[index].syncDelay = slowSyncDelay
			s.measureLongestWait(2 * time.Second)
		}
		s.measureLongestWait(3 * time.Second)
		slowCount, substitutedCount := 0, 0
		for _, n := range s.nodes {
			if slowness := s.getSlowness(n); slowness != nil {
				slowCount, substitutedCount = slowCount+1, substitutedCount+min(1, len(slowness.SubstitutedShardIds))
			}
		}
		if slowCount <= 3 || substitutedCount != 3 {
			t.Errorf("slowCount=%d and substitutedCount=%d, expected more than 3 and 3", slowCount, substitutedCount)
		}
	})
}

func TestStallStartsNoRebuildOfIdleShards(t *testing.T) {
	runSubstitutionTest(t, time.Minute, func(s *substitutionTest) {
		s.stallDisk(s.nodes[0], 0, 3*time.Second)
		// One write reveals the stall. The other shards of node a's primaries commit only the no-op of their next term.
		for shard := range s.checker.state.IterateShards {
			if shard.GetPrimary().NodeId == s.nodes[0].disk.nodeID {
				s.startWrite(s.gateways[0], shard.Id-s.checker.state.Indices[indexName].FirstShardId, buildSource(s.allocateID()))
				break
			}
		}
		s.runFor(2 * time.Second)
		s.requireNoRebuild()
		s.requireLongestWait(2*time.Second, 100*time.Millisecond)
		s.requireNoRebuild()
	})
}
