package simulation

import (
	"maps"
	"slices"
	"testing"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

const (
	slowTestDelay = 30 * time.Millisecond
	// fastWriteLatency is far above that of a write that waits for no slow node, and below slowTestDelay.
	fastWriteLatency = 20 * time.Millisecond
)

// slowNodeTest has six nodes in three racks, so nodes 0 and 3 share one. Its clients use the first of two gateways.
type slowNodeTest struct {
	*scenario
	// writeCount selects the shards in turn.
	writeCount uint64
}

func runSlowNodeTest(t *testing.T, adjustOptions func(*options), run func(*slowNodeTest)) {
	t.Helper()
	o := newDefaultOptions()
	o.nodeCount, o.shardCount, o.gatewayCount, o.retainedEntryCount = 6, 18, 2, 1<<20
	if adjustOptions != nil {
		adjustOptions(&o)
	}
	s := &slowNodeTest{scenario: &scenario{t: t, world: newWorld(newScheduler(0, nil), o)}}
	err := s.catchViolation(func() {
		s.createCluster()
		s.measureLongestWait(time.Second)
		run(s)
	})
	if err != nil {
		t.Fatal(err)
	}
}

func (s *slowNodeTest) startWrite(forwarder *node, shardNumber uint64, source []byte) *operation {
	shard := s.checker.state.Indices[indexName].FirstShardId + shardNumber%uint64(s.options.shardCount)
	return s.startOperation(forwarder.running, protocol.Request{Shard: shard, Writes: []protocol.Write{{Key: keys[0], Source: source}}}, 8*time.Second)
}

// measureLongestWait starts 500 writes a second for duration, and waits until each is acknowledged.
func (s *slowNodeTest) measureLongestWait(duration time.Duration) (longestWait time.Duration) {
	s.t.Helper()
	startTimes := map[*operation]time.Duration{}
	for endTime := s.now + duration; s.now < endTime || len(startTimes) > 0; s.runFor(2 * time.Millisecond) {
		if s.now < endTime {
			s.writeCount++
			startTimes[s.startWrite(s.gateways[0], s.writeCount, buildSource(s.allocateID()))] = s.now
		}
		maps.DeleteFunc(startTimes, func(write *operation, startTime time.Duration) bool {
			if write.isComplete && write.request.WriteResults[0].Outcome != protocol.OutcomeUpdated && write.request.WriteResults[0].Outcome != protocol.OutcomeCreated {
				s.t.Fatalf("a write ended with %s", describeResults(&write.request))
			}
			longestWait = max(longestWait, s.now-startTime)
			return write.isComplete
		})
	}
	return longestWait
}

func (s *slowNodeTest) requireLongestWait(duration, limit time.Duration) {
	s.t.Helper()
	if longestWait := s.measureLongestWait(duration); longestWait > limit {
		s.t.Fatalf("longestWait=%s, expected at most %s; nodes: %v", longestWait, limit, s.checker.state.Nodes)
	}
}

func (s *slowNodeTest) requireSlowNodes(expected ...string) {
	s.t.Helper()
	var names []string
	for _, n := range s.nodes {
		if s.getSlowness(n) != nil {
			names = append(names, n.name)
		}
	}
	if !slices.Equal(names, expected) {
		s.t.Fatalf("slow nodes are %q, expected %q", names, expected)
	}
}

func (s *slowNodeTest) getSlowness(n *node) *protocol.Slowness {
	return s.checker.state.Nodes[n.disk.nodeID].GetSlowness()
}

func (s *slowNodeTest) countMembers(n *node) (memberCount, primaryCount int) {
	for shard := range s.checker.state.IterateShards {
		for _, member := range shard.InSync {
			if member.NodeId == n.disk.nodeID {
				memberCount++
			}
		}
		if shard.GetPrimary().NodeId == n.disk.nodeID {
			primaryCount++
		}
	}
	return memberCount, primaryCount
}

func (s *slowNodeTest) requireGreen() {
	s.t.Helper()
	for shard := range s.checker.state.IterateShards {
		if s.checker.state.GetShardHealth(shard) != cluster.HealthGreen {
			s.t.Fatalf("shard {%v} is not green", shard)
		}
	}
}

func delayNode(n *node, delay time.Duration) {
	n.slowTargets, n.extraDelay = ^uint32(0), delay
}

// stallLinksInTurn imitates packet loss on node a for 12 s: one of its links at a time is 200 ms late.
func (s *slowNodeTest) stallLinksInTurn() {
	const stallInterval = 400 * time.Millisecond
	lossy, peerIndices := s.nodes[0], []int{1, 2, 4, 5}
	for number := range 30 {
		s.scheduleEvent(time.Duration(number)*stallInterval, nil, func() {
			lossy.slowTargets, lossy.extraDelay = 1<<peerIndices[number%len(peerIndices)], 200*time.Millisecond
			s.scheduleEvent(100*time.Millisecond, nil, func() { lossy.slowTargets = 0 })
		})
	}
}

// excludeFirstNode makes node a slow, and returns once its copies have left the in-sync sets.
func (s *slowNodeTest) excludeFirstNode() {
	s.t.Helper()
	delayNode(s.nodes[0], slowTestDelay)
	s.measureLongestWait(2 * time.Second)
	if memberCount, _ := s.countMembers(s.nodes[0]); memberCount > 0 {
		s.t.Fatalf("the slow node has %d in-sync copies after 2 s, expected none", memberCount)
	}
}

func TestWritesStopWaitingForASlowNode(t *testing.T) {
	for name, test := range map[string]struct {
		inject        func(s *slowNodeTest)
		expectedNodes []string
	}{
		"30 ms late":              {func(s *slowNodeTest) { delayNode(s.nodes[0], slowTestDelay) }, []string{"a"}},
		"80 ms late":              {func(s *slowNodeTest) { delayNode(s.nodes[0], 80*time.Millisecond) }, []string{"a"}},
		"syncs of 49 ms":          {func(s *slowNodeTest) { s.nodes[0].syncDelay = 49 * time.Millisecond }, []string{"a"}},
		"retransmission timeouts": {(*slowNodeTest).stallLinksInTurn, []string{"a"}},
		"a slow rack": {func(s *slowNodeTest) {
			delayNode(s.nodes[0], slowTestDelay)
			delayNode(s.nodes[3], slowTestDelay)
		}, []string{"a", "d"}},
	} {
		t.Run(name, func(t *testing.T) {
			runSlowNodeTest(t, nil, func(s *slowNodeTest) {
				test.inject(s)
				s.requireLongestWait(2*time.Second, time.Second)
				s.requireLongestWait(10*time.Second, fastWriteLatency)
				s.requireSlowNodes(test.expectedNodes...)
				for _, n := range s.nodes {
					n.slowTargets, n.syncDelay = 0, 0
				}
				s.requireLongestWait(8*time.Second, fastWriteLatency)
				s.requireSlowNodes()
				s.requireGreen()
				if count := s.eventCounts["node slow"]; count != len(test.expectedNodes) {
					t.Errorf("%d verdicts, expected %d", count, len(test.expectedNodes))
				}
			})
		})
	}
}

func TestNoNodeIsCalledSlowWrongly(t *testing.T) {
	for name, inject := range map[string]func(s *slowNodeTest){
		"a network that is slow everywhere": func(s *slowNodeTest) { s.latency = 20 * time.Millisecond },
		"disks that are slow everywhere": func(s *slowNodeTest) {
			for _, n := range s.nodes {
				n.syncDelay = 50 * time.Millisecond
			}
		},
		"a gateway with a bad link": func(s *slowNodeTest) {
			gateway := s.gateways[0]
			gateway.slowTargets, gateway.extraDelay = 1<<s.nodes[0].index, slowTestDelay
		},
		"one slow link": func(s *slowNodeTest) {
			s.nodes[0].slowTargets, s.nodes[0].extraDelay = 1<<s.nodes[1].index, slowTestDelay
		},
		"one pause": func(s *slowNodeTest) {
			s.nodes[0].syncDelay = 400 * time.Millisecond
			s.scheduleEvent(100*time.Millisecond, nil, func() { s.nodes[0].syncDelay = 0 })
		},
		"a delay that clients would not notice": func(s *slowNodeTest) { delayNode(s.nodes[0], 10*time.Millisecond) },
		"a hot shard": func(s *slowNodeTest) {
			for _, n := range s.nodes {
				n.entryDiskTime = 450 * time.Microsecond
			}
			for offset := time.Duration(0); offset < 5*time.Second; offset += 500 * time.Microsecond {
				s.scheduleEvent(offset, nil, func() { s.startWrite(s.gateways[1], 0, buildSource(s.allocateID())) })
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSlowNodeTest(t, nil, func(s *slowNodeTest) {
				inject(s)
				s.measureLongestWait(5 * time.Second)
				s.latency = s.options.latency
				for _, n := range s.nodes {
					n.costs = costs{}
				}
				s.measureLongestWait(3 * time.Second)
				if count := s.eventCounts["node slow"]; count > 0 {
					t.Errorf("%d verdicts, expected none; nodes: %v", count, s.checker.state.Nodes)
				}
			})
		})
	}
}

func TestRackFailureBesideASlowNodeCostsAtMost500Milliseconds(t *testing.T) {
	for _, isSilent := range []bool{false, true} {
		runSlowNodeTest(t, nil, func(s *slowNodeTest) {
			s.excludeFirstNode()
			s.stopMachine(s.nodes[1].machine, isSilent)
			s.stopMachine(s.nodes[4].machine, isSilent)
			s.requireLongestWait(3*time.Second, 500*time.Millisecond)
			s.startMachine(s.nodes[1].machine)
			s.startMachine(s.nodes[4].machine)
			s.measureLongestWait(5 * time.Second)
			s.requireLongestWait(time.Second, fastWriteLatency)
		})
	}
}

func TestSlowNodeKeepsItsCopiesForMinInSyncCopies(t *testing.T) {
	runSlowNodeTest(t, func(o *options) { o.minInSyncCopies = 3 }, func(s *slowNodeTest) {
		expectedCount, _ := s.countMembers(s.nodes[0])
		delayNode(s.nodes[0], slowTestDelay)
		s.measureLongestWait(4 * time.Second)
		s.requireSlowNodes("a")
		if memberCount, primaryCount := s.countMembers(s.nodes[0]); memberCount != expectedCount || primaryCount > 0 {
			t.Errorf("memberCount=%d and primaryCount=%d, expected %d and 0", memberCount, primaryCount, expectedCount)
		}
	})
}

func TestSlowNodeWithFastReplicationOnlyHandsOffItsPrimaries(t *testing.T) {
	runSlowNodeTest(t, nil, func(s *slowNodeTest) {
		delayNode(s.nodes[0], slowTestDelay)
		for s.getSlowness(s.nodes[0]) == nil && s.now < time.Minute {
			s.measureLongestWait(10 * time.Millisecond)
		}
		s.nodes[0].slowTargets = 0
		s.measureLongestWait(3 * time.Second)
		if _, primaryCount := s.countMembers(s.nodes[0]); primaryCount > 0 || s.eventCounts["slow copy removed"] > 0 {
			t.Errorf("primaryCount=%d and %d removals, expected none", primaryCount, s.eventCounts["slow copy removed"])
		}
	})
}

func TestPlannedStopAddsTheSlowCopyBackFirst(t *testing.T) {
	runSlowNodeTest(t, nil, func(s *slowNodeTest) {
		s.excludeFirstNode()
		stopping := s.nodes[1]
		stopping.running.isStopping = true
		for s.checker.state.IsNodeAlive(stopping.disk.nodeID) {
			s.requireLongestWait(10*time.Millisecond, 200*time.Millisecond)
		}
		for shard := range s.checker.state.IterateShards {
			if count := s.checker.state.CountStartedCopies(shard); count < 2 {
				t.Errorf("shard {%v} has %d started copies when the node may exit, expected 2", shard, count)
			}
		}
	})
}

func TestDrainAddsTheSlowCopyBack(t *testing.T) {
	runSlowNodeTest(t, nil, func(s *slowNodeTest) {
		s.excludeFirstNode()
		s.nodes[1].drainNode()
		s.measureLongestWait(8 * time.Second)
		if memberCount, _ := s.countMembers(s.nodes[1]); memberCount > 0 || s.eventCounts["slow copy added back"] == 0 {
			t.Errorf("memberCount=%d on the drained node and %d additions, expected 0 and some", memberCount, s.eventCounts["slow copy added back"])
		}
		s.requireLongestWait(time.Second, fastWriteLatency)
	})
}

func TestSlowCopiesAreRebuiltOrAddedBackAfterTheRebuildDelay(t *testing.T) {
	for nodeCount, hasRoom := range map[int]bool{6: true, 3: false} {
		runSlowNodeTest(t, func(o *options) { o.nodeCount, o.leader.RebuildDelay = nodeCount, 3*time.Second }, func(s *slowNodeTest) {
			s.excludeFirstNode()
			s.measureLongestWait(5 * time.Second)
			s.requireGreen()
			s.requireSlowNodes("a")
			if memberCount, primaryCount := s.countMembers(s.nodes[0]); (memberCount == 0) != hasRoom || primaryCount > 0 {
				t.Errorf("memberCount=%d and primaryCount=%d on the slow one of %d nodes", memberCount, primaryCount, nodeCount)
			}
		})
	}
}

func TestProbationDoublesWithEachVerdict(t *testing.T) {
	runSlowNodeTest(t, nil, func(s *slowNodeTest) {
		for _, expected := range []time.Duration{5 * time.Second, 10 * time.Second} {
			s.excludeFirstNode()
			s.nodes[0].slowTargets = 0
			s.measureLongestWait(expected - time.Second/2)
			s.requireSlowNodes("a")
			s.measureLongestWait(2500 * time.Millisecond)
			s.requireSlowNodes()
		}
	})
}

func TestVerdictOutlastsTheLeader(t *testing.T) {
	runSlowNodeTest(t, nil, func(s *slowNodeTest) {
		s.excludeFirstNode()
		s.stopMachine(s.findLeader().controller.machine, false)
		s.requireLongestWait(10*time.Second, fastWriteLatency)
		s.requireSlowNodes("a")
	})
}
