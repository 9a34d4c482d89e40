package simulation

import (
	"testing"
	"time"
)

// runTwoRackTest has shards with three copies on nodeCount nodes. The nodes with an odd index form the second rack.
func runTwoRackTest(t *testing.T, nodeCount int, run func(*substitutionTest)) {
	t.Helper()
	t.Parallel()
	runSlowNodeTest(t, func(o *options) { o.nodeCount, o.rackCount, o.shardCount = nodeCount, 2, 6 }, func(base *slowNodeTest) {
		run(newSubstitutionTest(base))
	})
}

func (s *slowNodeTest) requireRackCount(expectedCount int) {
	s.t.Helper()
	for shard := range s.checker.state.IterateShards {
		if racks := listMemberRacks(s.checker.state, shard); len(racks) != expectedCount {
			s.t.Fatalf("the members of {%v} are in racks %v, expected %d racks", shard, racks, expectedCount)
		}
	}
}

func TestLogCopyReplacesTheOnlyMemberOfARack(t *testing.T) {
	runTwoRackTest(t, 4, func(s *substitutionTest) {
		s.observeCopies()
		s.stopMachine(s.nodes[1].machine, false)
		s.requireLongestWait(2*time.Second, 200*time.Millisecond)
		s.startMachine(s.nodes[1].machine)
		s.requireLongestWait(3*time.Second, 200*time.Millisecond)
		s.requireNoLogCopy()
		s.requireNoRebuild()
		s.requireGreen()
	})
}

func TestShardInOneRackKeepsWritingAndGetsASecondRack(t *testing.T) {
	for name, hasWrites := range map[string]bool{"busy": true, "idle": false} {
		t.Run(name, func(t *testing.T) {
			runTwoRackTest(t, 4, func(s *substitutionTest) {
				s.holdRebuilds()
				s.stopMachine(s.nodes[1].machine, false)
				s.stopMachine(s.nodes[3].machine, false)
				s.requireLongestWait(2*time.Second, time.Second)
				s.requireRackCount(1)
				s.nodes[1].replaceDisk()
				s.startMachine(s.nodes[1].machine)
				if hasWrites {
					s.requireLongestWait(2*time.Second, fastWriteLatency)
				} else {
					s.runFor(2 * time.Second)
				}
				s.requireRackCount(2)
			})
		})
	}
}

func TestShardsDoNotWaitForASecondRackThatCannotWork(t *testing.T) {
	for name, test := range map[string]struct {
		injectFault func(*substitutionTest, *node)
		maxWait     time.Duration
	}{
		"hung disk": {func(s *substitutionTest, n *node) { s.stallDisk(n, 0, time.Hour) }, 1500 * time.Millisecond},
		"isolated": {func(s *substitutionTest, n *node) {
			s.partitionSides([]*machine{n.machine}, s.machines[:len(s.nodes)], time.Hour)
		}, 5 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			runTwoRackTest(t, 3, func(s *substitutionTest) {
				test.injectFault(s, s.nodes[1])
				s.requireLongestWait(6*time.Second, test.maxWait)
				s.requireLongestWait(20*time.Second, fastWriteLatency)
				s.requireRackCount(1)
			})
		})
	}
}

func TestFailedLogCopyIsReplacedByItsSlowMember(t *testing.T) {
	for name, isUnfinalized := range map[string]bool{"finalized": false, "unfinalized": true} {
		t.Run(name, func(t *testing.T) {
			runSubstitutionTestWithOptions(t, func(o *options) { o.startsUnfinalized = isUnfinalized }, func(s *substitutionTest) {
				s.nodes[1].syncDelay = slowSyncDelay
				s.measureLongestWait(4 * time.Second)
				s.stopMachine(s.nodes[4].machine, false)
				s.stopMachine(s.nodes[7].machine, false)
				s.requireSeparateRacks(3 * time.Second)
			})
		})
	}
}

func TestRebuildInThePrimaryRackKeepsTheLogCopy(t *testing.T) {
	for name, isUnfinalized := range map[string]bool{"finalized": false, "unfinalized": true} {
		t.Run(name, func(t *testing.T) {
			runSubstitutionTestWithOptions(t, func(o *options) { o.startsUnfinalized, o.retainedEntryCount, o.shardCount = isUnfinalized, 0, 6 }, func(s *substitutionTest) {
				s.holdRebuilds()
				s.allowsSharedRack = true
				for _, index := range []int{1, 4, 7} {
					s.stopMachine(s.nodes[index].machine, false)
				}
				s.measureLongestWait(4 * time.Second)
				s.nodes[1].replaceDisk()
				s.startMachine(s.nodes[1].machine)
				s.measureLongestWait(2 * time.Second)
				s.requireRackCount(2)
				// Only the rebuilds in the primaries' rack end.
				held := s.holds[0]
				held.to = []*machine{s.nodes[1].machine}
				for _, m := range held.messages {
					if m.to != held.to[0] {
						s.transmitMessage(m, false)
					}
				}
				s.requireSeparateRacks(5 * time.Second)
			})
		})
	}
}

// A member that only the leader cannot reach is marked as failed, and stays while the shard needs it. It still answers its primary.
func TestLogCopyReplacesAMemberThatIsCutOffFromTheLeader(t *testing.T) {
	for name, rackCount := range map[string]int{"one rack": 1, "two racks": 2, "three racks": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runSlowNodeTest(t, func(o *options) { o.rackCount, o.shardCount = rackCount, 1 }, func(base *slowNodeTest) {
				s := newSubstitutionTest(base)
				s.holdRebuilds()
				s.partitionSides([]*machine{s.nodes[1].machine, s.nodes[2].machine}, s.listControllerMachines(), time.Hour)
				s.runFor(2 * time.Second)
				s.stopMachine(s.nodes[2].machine, false)
				s.requireLongestWait(2*time.Second, 2*time.Second)
				s.requireRackCount(min(rackCount, 2))
			})
		})
	}
}

func TestLogCopyOnAnIsolatedNodeIsReplaced(t *testing.T) {
	t.Parallel()
	runSlowNodeTest(t, func(o *options) { o.nodeCount, o.rackCount, o.shardCount = 5, 5, 1 }, func(base *slowNodeTest) {
		s := newSubstitutionTest(base)
		s.holdRebuilds()
		s.partitionSides([]*machine{s.nodes[3].machine}, s.machines[:len(s.nodes)], time.Hour)
		s.stopMachine(s.nodes[1].machine, false)
		s.stopMachine(s.nodes[2].machine, false)
		s.requireLongestWait(3*time.Second, 2*time.Second)
	})
}

func TestNodeInItsBackoffIsReadmittedForItsRack(t *testing.T) {
	for name, shardCount := range map[string]int{"without copies": 1, "with copies": 6} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runSlowNodeTest(t, func(o *options) { o.nodeCount, o.rackCount, o.shardCount = 4, 2, shardCount }, func(base *slowNodeTest) {
				s, flappingIndex := newSubstitutionTest(base), 1
				for i, n := range s.nodes {
					if memberCount, _ := s.countMembers(n); memberCount == 0 {
						flappingIndex = i
					}
				}
				flapping, killed := s.nodes[flappingIndex], s.nodes[(flappingIndex+2)%4]
				s.holdRebuilds()
				for _, uptime := range []time.Duration{3 * time.Second, 4 * time.Second, 6 * time.Second, time.Second} {
					flapping.process.isPaused = true
					s.runFor(1500 * time.Millisecond)
					flapping.process.resumeEvents()
					s.runFor(uptime)
				}
				if s.checker.state.Nodes[flapping.disk.nodeID].IsAlive {
					t.Fatal("the node has no backoff, although another node of its rack works")
				}
				s.stopMachine(killed.machine, false)
				for endTime := s.now + 3*time.Second; s.now < endTime; {
					s.startWrite(s.gateways[0], uint64(s.now/time.Millisecond), buildSource(s.allocateID()))
					s.runFor(time.Millisecond)
					for shard := range s.checker.state.IterateShards {
						if racks := listMemberRacks(s.checker.state, shard); len(racks) == 1 {
							t.Fatalf("P9 violated: the members of {%v} are in %v, although node %s works", shard, racks, flapping.name)
						}
					}
				}
				s.requireLongestWait(time.Second, time.Second)
			})
		})
	}
}
