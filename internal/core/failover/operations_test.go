package failover_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"syncset/internal/core/cluster/clustertest"
	"syncset/internal/core/protocol"
)

func getRange(counts map[protocol.NodeID]int) (lowest, highest int) {
	values := slices.Collect(maps.Values(counts))
	return slices.Min(values), slices.Max(values)
}

func (h *harness) expectBalance(maxCopySpread, maxPrimarySpread int) {
	h.t.Helper()
	copyCounts, primaryCounts := clustertest.CountLoads(h.state)
	lowestCopies, highestCopies := getRange(copyCounts)
	lowestPrimaries, highestPrimaries := getRange(primaryCounts)
	if highestCopies-lowestCopies > maxCopySpread || highestPrimaries-lowestPrimaries > maxPrimarySpread {
		h.t.Fatalf("nodes have %d to %d copies and %d to %d primaries, expected spreads of at most %d and %d",
			lowestCopies, highestCopies, lowestPrimaries, highestPrimaries, maxCopySpread, maxPrimarySpread)
	}
}

func (h *harness) hasDistinctRacks() bool {
	return h.checkAllShards(func(shard *protocol.Shard) bool { return clustertest.CountRacks(h.state, shard) == len(shard.InSync) })
}

func TestReturningRackKeepsItsCopiesAndRegainsPrimaries(t *testing.T) {
	h := newHarness(t, defaultOptions, 150, 10, 3000)
	lastCopyID, rack := h.state.BuildSnapshot().LastCopyId, h.listRack("rack3")
	for _, node := range rack {
		h.crashNode(node)
	}
	h.runFor(30 * time.Second)
	h.expectWait("2 of 3 copies", "is down", "starts in 30s")
	for _, node := range rack {
		h.startNode(node.id, node.id)
	}
	h.runUntil(500*time.Millisecond, "all shards are green", h.isGreen)
	h.runFor(2 * time.Second)
	h.expectBalance(0, 4)
	handoffCount := -300 // The rack's loss took 300 promotions.
	for shard := range h.state.IterateShards {
		handoffCount += int(shard.PrimaryTerm) - 1
	}
	t.Logf("handoffCount=%d", handoffCount)
	if handoffCount > 400 {
		t.Fatalf("handoffCount=%d, expected at most a third above the necessary 300", handoffCount)
	}
	if actual := h.state.BuildSnapshot().LastCopyId; actual != lastCopyID {
		t.Fatalf("%d copies were rebuilt, expected none", actual-lastCopyID)
	}
}

func TestLostRackIsRebuiltAfterTheDelayWithBoundedConcurrency(t *testing.T) {
	h := newHarness(t, defaultOptions, 50, 10, 1000)
	rack := h.listRack("rack3")
	for _, node := range rack {
		h.crashNode(node)
	}
	h.runFor(defaultOptions.RebuildDelay - time.Second)
	h.expectEntryCount(2)
	receivers := map[protocol.NodeID]bool{}
	h.runUntil(5*time.Second, "all shards are green", func() bool {
		incomingCounts, outgoingCounts := map[protocol.NodeID]int{0: 0}, map[protocol.NodeID]int{0: 0}
		for shard := range h.state.IterateShards {
			for _, recovering := range shard.Recovering {
				if h.state.IsNodeAlive(recovering.NodeId) {
					receivers[recovering.NodeId] = true
					incomingCounts[recovering.NodeId]++
					outgoingCounts[shard.GetPrimary().NodeId]++
				}
			}
		}
		_, incomingCount := getRange(incomingCounts)
		if _, outgoingCount := getRange(outgoingCounts); max(incomingCount, outgoingCount) > defaultOptions.MaxRecoveriesPerNode {
			t.Fatalf("a node receives %d or sends %d copies at once", incomingCount, outgoingCount)
		}
		return h.isGreen()
	})
	if len(receivers) != 45 || !h.hasDistinctRacks() {
		t.Fatalf("%d nodes received copies and hasDistinctRacks=%t, expected all 45 and true", len(receivers), h.hasDistinctRacks())
	}
	for _, node := range rack {
		h.submitChange(clustertest.BuildNodeRemoval(node.id))
	}
	h.runUntilQuiet(2 * time.Second)
	h.expectBalance(2, 4)
}

func TestShardBelowItsMinimumIsRebuiltAtOnceEvenInTheSameRack(t *testing.T) {
	h := newHarness(t, defaultOptions, 6, 3, 6)
	lostNodes := slices.Concat(h.listRack("rack0"), h.listRack("rack1"))
	for _, node := range lostNodes {
		h.crashNode(node)
	}
	h.runUntil(3*time.Second, "all shards are writable", h.isWritable)
	for _, node := range lostNodes {
		h.startNode(node.id, node.id)
	}
	h.runUntilQuiet(3 * time.Second)
	if !h.isGreen() || !h.hasDistinctRacks() {
		t.Fatalf("shards=%v, expected one copy per rack again", slices.Collect(h.state.IterateShards))
	}
}

func TestLostRackOfThreeIsNotRebuiltInAnotherRack(t *testing.T) {
	options := defaultOptions
	options.RebuildDelay = time.Second
	h := newHarness(t, options, 6, 3, 6)
	for _, node := range h.listRack("rack0") {
		h.crashNode(node)
	}
	h.runFor(5 * time.Second)
	h.expectWait("2 of 3 copies", "no other live node in a suitable rack")
}

func TestShardsWaitForEnoughNodes(t *testing.T) {
	h := newHarness(t, defaultOptions, 1, 3, 4)
	h.expectWait("not placed yet", "min_in_sync_copies=2")
	h.startNode(2, 2)
	h.runUntil(100*time.Millisecond, "all shards are writable", h.isWritable)
	h.startNode(3, 3)
	h.runUntil(time.Second, "all shards are green", h.isGreen)
}

func TestWipedNodeIsReplacedAtOnce(t *testing.T) {
	h := newHarness(t, defaultOptions, 3, 3, 12)
	h.crashNode(h.nodes[2])
	h.startNode(102, 2)
	h.runUntil(2*time.Second, "the old record is gone", func() bool { return h.state.Nodes[2] == nil && h.isGreen() })
}

func TestFullDiskGetsNoNewCopies(t *testing.T) {
	h := newHarness(t, defaultOptions, 6, 3, 6)
	h.nodes[1].health = &protocol.NodeHealth{IsDiskFull: true}
	h.runFor(200 * time.Millisecond)
	h.submitChange(clustertest.BuildIndexCreation("state", 12, 2))
	h.runUntilQuiet(2 * time.Second)
	if copyCount := h.countCopies(1); copyCount > 3 || !h.isGreen() {
		t.Fatalf("the full node has %d copies and isGreen=%t, expected at most its 3 and true", copyCount, h.isGreen())
	}
}

func TestCopiesLeaveADiskThatStaysFull(t *testing.T) {
	options := defaultOptions
	options.RebuildDelay = time.Hour
	// With three nodes, the rack has no other one.
	for nodeCount, expectedCount := range map[int]int{6: 0, 3: 6} {
		h := newHarness(t, options, nodeCount, 3, 6)
		h.nodes[1].health = &protocol.NodeHealth{IsDiskFull: true}
		h.runFor(3 * time.Second)
		if copyCount := h.countCopies(1); copyCount != expectedCount || !h.isGreen() || !h.hasDistinctRacks() {
			t.Fatalf("shards=%v, expected all copies in distinct racks, and %d on node 1", slices.Collect(h.state.IterateShards), expectedCount)
		}
	}
}

func TestFullMemberIsRemovedOnlyIfOtherDisksHaveSpace(t *testing.T) {
	// Nodes 1 and 4 share a rack.
	for name, test := range map[string]struct {
		nodeCount      int
		nearlyFullIDs  []protocol.NodeID
		expectsRemoval bool
	}{
		"other disks have space":       {6, nil, true},
		"the rack has no other node":   {3, nil, true},
		"the replacement lacks space":  {6, []protocol.NodeID{4}, true},
		"the other members lack space": {6, []protocol.NodeID{2, 5}, false},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, defaultOptions, test.nodeCount, 3, 6)
			h.blocksCatchUp = true // No move can end.
			for _, node := range h.nodeList {
				report := &protocol.DiskReport{AvailableSize: 1 << 30}
				if node.id == 1 || slices.Contains(test.nearlyFullIDs, node.id) {
					report.AvailableSize = 0
				}
				h.leader.HandleNodeMessage(h.now, node.id, &protocol.NodeMessage{DiskReport: report})
			}
			if h.countPrimaries(1) == 0 || h.countPrimaries(1) == h.countCopies(1) {
				t.Fatalf("primaryCount=%d on node 1, expected primaries and replicas", h.countPrimaries(1))
			}
			h.nodes[1].health = &protocol.NodeHealth{IsDiskFull: true}
			h.runFor(500 * time.Millisecond)
			if hasReplacement := test.nodeCount == 6 && test.nearlyFullIDs == nil; !hasReplacement {
				if !h.checkAllShards(func(shard *protocol.Shard) bool { return len(shard.InSync) == 3 }) {
					t.Fatalf("shards=%v, expected no removal before further disk reports", slices.Collect(h.state.IterateShards))
				}
				for range 3 {
					h.leader.HandleNodeMessage(h.now, 1, &protocol.NodeMessage{DiskReport: &protocol.DiskReport{AvailableSize: -1}})
					h.runFor(500 * time.Millisecond)
				}
			}
			if !h.isWritable() || !h.checkAllShards(func(shard *protocol.Shard) bool {
				if test.expectsRemoval {
					return !slices.ContainsFunc(shard.InSync, func(member *protocol.Copy) bool { return member.NodeId == 1 })
				}
				return len(shard.InSync) == 3
			}) {
				t.Fatalf("shards=%v, expectsRemoval=%t", slices.Collect(h.state.IterateShards), test.expectsRemoval)
			}
			h.blocksCatchUp, h.nodes[1].health = false, nil
			h.runUntil(3*time.Second, "every shard has its copies", h.isGreen)
		})
	}
}

func TestNewLeaderKeepsTheSpaceOfAFullMembersReplacement(t *testing.T) {
	// Node 1 is full. Node 4 shares its rack, and has space for one of its six copies.
	const copySize = 1000
	options := defaultOptions
	options.RebuildDelay = time.Hour
	for firstIndex := range 6 {
		h := newHarness(t, options, 6, 3, 12)
		h.blocksCatchUp = true
		h.nodes[1].health = &protocol.NodeHealth{IsDiskFull: true}
		for leaderCount := 1; leaderCount <= 2; leaderCount++ {
			h.electLeader()
			h.connectNodes(h.nodeList...)
			for index := range 30 {
				node := h.nodeList[(firstIndex+index)%len(h.nodeList)]
				report := &protocol.DiskReport{AvailableSize: 100 * copySize, CopySizes: map[protocol.CopyID]int64{}}
				switch node.id {
				case 1:
					report.AvailableSize, report.TransientSize = -1, 100*copySize // No copy has to leave without a replacement.
				case 4:
					report.AvailableSize = 5 * copySize / 2
				}
				for shard := range h.state.IterateShards {
					for _, member := range shard.InSync {
						if member.NodeId == node.id {
							report.CopySizes[member.Id] = copySize
						}
					}
				}
				h.leader.HandleNodeMessage(h.now, node.id, &protocol.NodeMessage{DiskReport: report})
				h.runFor(150 * time.Millisecond)
			}
			recoveringCount := 0
			for shard := range h.state.IterateShards {
				recoveringCount += len(shard.Recovering)
			}
			if recoveringCount != 1 {
				t.Fatalf("firstIndex=%d, leaderCount=%d: recoveringCount=%d, expected 1", firstIndex, leaderCount, recoveringCount)
			}
		}
	}
}

func TestCopiesLeaveAFullDiskWhileARackIsDown(t *testing.T) {
	options := defaultOptions
	options.RebuildDelay = 2 * time.Second
	// With three nodes, the rack has no other one.
	for nodeCount, expectedCount := range map[int]int{6: 0, 3: 12} {
		h := newHarness(t, options, nodeCount, 3, 12)
		for _, node := range h.listRack(h.state.Nodes[3].Rack) {
			h.crashNode(node)
		}
		h.runFor(time.Second)
		h.nodes[1].health = &protocol.NodeHealth{IsDiskFull: true}
		h.runFor(5 * options.RebuildDelay)
		if copyCount := h.countCopies(1); copyCount != expectedCount || !h.isWritable() {
			t.Fatalf("copyCount=%d on node 1 of %d, expected %d and writable shards", copyCount, nodeCount, expectedCount)
		}
	}
}

func TestRollingRestartKeepsAllShardsWritable(t *testing.T) {
	h := newHarness(t, defaultOptions, 6, 3, 24)
	for _, node := range h.nodeList {
		node.health = &protocol.NodeHealth{IsStopping: true}
		h.runUntil(500*time.Millisecond, "the node may exit", func() bool { return !h.state.IsNodeAlive(node.id) })
		h.crashNode(node)
		if !h.isWritable() {
			t.Fatalf("node %d was told to exit while a shard needs it", node.id)
		}
		h.startNode(node.id, node.id)
		h.runUntil(time.Second, "the node is running", node.isWorking)
	}
	h.runUntilQuiet(3 * time.Second)
	h.expectBalance(0, 2)
}

func TestStoppingAllNodesDoesNotWait(t *testing.T) {
	h := newHarness(t, defaultOptions, 6, 3, 24)
	for _, node := range h.nodeList {
		node.health = &protocol.NodeHealth{IsStopping: true}
	}
	h.runUntil(300*time.Millisecond, "all nodes may exit", func() bool {
		return !slices.ContainsFunc(h.nodeList, func(node *modelNode) bool { return h.state.IsNodeAlive(node.id) })
	})
}

func TestPlannedHandoffsSealNothing(t *testing.T) {
	h := newHarness(t, defaultOptions, 6, 3, 24)
	h.submitChange(clustertest.BuildDrain(1, true))
	h.runKeepingRedundancy()
	h.submitChange(clustertest.BuildDrain(1, false))
	h.runKeepingRedundancy()
	h.nodes[2].health = &protocol.NodeHealth{IsStopping: true}
	h.runUntil(time.Second, "the node may exit", func() bool { return !h.state.IsNodeAlive(2) })
	if _, primaryCounts := clustertest.CountLoads(h.state); h.sealCount != 0 || primaryCounts[1] == 0 || primaryCounts[2] != 0 {
		t.Fatalf("sealCount=%d primaryCounts=%v, expected no seal, and primaries on node 1 but not on node 2", h.sealCount, primaryCounts)
	}
}

func TestFailedPromotionOfAnIsolatedPrimaryVoidsItsSeal(t *testing.T) {
	h := newHarness(t, defaultOptions, 3, 3, 1)
	members := h.listMemberNodes()
	members[1].ignoresSeals, members[2].ignoresSeals = true, true
	h.requestRemoval(members[1], members[2])
	h.runUntil(200*time.Millisecond, "the shard is sealed", func() bool { return h.sealCount > 0 })
	before := h.state.GetShard(1)
	h.runUntil(300*time.Millisecond, "the shard changes", func() bool { return h.state.GetShard(1) != before })
	if after := h.state.GetShard(1); after.ConfigVersion != before.ConfigVersion+1 || after.PrimaryTerm != before.PrimaryTerm {
		t.Fatalf("shard={%v}, expected only a version increment of {%v}", after, before)
	}
	members[1].ignoresSeals = false
	h.runUntil(1500*time.Millisecond, "the promotion is retried", func() bool { return h.getPrimaryNode() == members[1] })
}

// runKeepingRedundancy runs until the leader is idle, and fails if a shard loses a copy before it has
// gained another.
func (h *harness) runKeepingRedundancy() {
	h.t.Helper()
	for range 10 * time.Second / stepDuration {
		if h.runStep(); !h.checkAllShards(func(shard *protocol.Shard) bool { return h.state.CountStartedCopies(shard) >= 3 }) {
			h.t.Fatalf("a shard has fewer than 3 started copies: %v", h.leader.ListWaits(h.now))
		}
	}
	if !h.isGreen() || !h.hasDistinctRacks() {
		h.t.Fatalf("shards have not settled: %v", h.leader.ListWaits(h.now))
	}
}

func TestDrainedNodeCanBeRemoved(t *testing.T) {
	h := newHarness(t, defaultOptions, 12, 4, 120)
	h.submitChange(clustertest.BuildDrain(5, true))
	h.runKeepingRedundancy()
	h.submitChange(clustertest.BuildNodeRemoval(5))
	h.runUntil(100*time.Millisecond, "the node is removed", func() bool { return h.state.Nodes[5] == nil })
	h.expectBalance(1, 2)
}

func TestAddedNodesTakeTheirShareWithFewMoves(t *testing.T) {
	h := newHarness(t, defaultOptions, 12, 4, 160)
	lastCopyID := h.state.BuildSnapshot().LastCopyId
	for id := uint64(13); id <= 16; id++ {
		h.startNode(id, id)
	}
	h.runKeepingRedundancy()
	h.expectBalance(1, 2)
	if moveCount := h.state.BuildSnapshot().LastCopyId - lastCopyID; moveCount > 132 {
		t.Fatalf("moveCount=%d, expected at most 10%% above the necessary 120", moveCount)
	}
}

// startMovesWithinRack adds node 7 to a cluster of three racks, and returns the nodes of another rack. The moves
// to node 7 last until blocksCatchUp is reset.
func startMovesWithinRack(t *testing.T) (h *harness, otherRack []*modelNode) {
	h = newHarness(t, defaultOptions, 6, 3, 12)
	h.blocksCatchUp = true
	h.startNode(7, 7)
	h.runFor(time.Second)
	for _, node := range h.nodeList {
		h.leader.HandleNodeMessage(h.now, node.id, &protocol.NodeMessage{DiskReport: &protocol.DiskReport{AvailableSize: 1 << 30}})
	}
	h.runFor(2 * time.Second)
	h.expectWait("moves a copy; waits for node7")
	return h, h.listRack(h.state.Nodes[6].Rack)
}

func TestRackRestartDuringMovesKeepsItsCopies(t *testing.T) {
	for _, downtime := range []time.Duration{0, 15 * time.Second, 2 * defaultOptions.RebuildDelay} {
		h, rack := startMovesWithinRack(t)
		for _, node := range rack {
			h.crashNode(node)
		}
		h.runFor(min(downtime, time.Second))
		h.blocksCatchUp = false
		h.runFor(downtime)
		for _, node := range rack {
			h.startNode(node.id, node.id)
		}
		h.runFor(500 * time.Millisecond)
		if !h.checkAllShards(func(shard *protocol.Shard) bool { return clustertest.CountRacks(h.state, shard) == 3 }) {
			t.Errorf("downtime=%s: shards=%v, expected members in three racks", downtime, slices.Collect(h.state.IterateShards))
		}
	}
}

func TestDrainDuringMovesKeepsThreeRacks(t *testing.T) {
	h, rack := startMovesWithinRack(t)
	h.submitChange(clustertest.BuildDrain(rack[0].id, true))
	h.runFor(time.Second)
	h.blocksCatchUp = false
	h.runUntil(10*time.Second, "the node is drained", func() bool {
		if !h.checkAllShards(func(shard *protocol.Shard) bool { return clustertest.CountRacks(h.state, shard) == 3 }) {
			t.Fatalf("shards=%v, expected members in three racks", slices.Collect(h.state.IterateShards))
		}
		return h.countCopies(rack[0].id) == 0 && h.isGreen()
	})
}

func TestReplicaCountChanges(t *testing.T) {
	h := newHarness(t, defaultOptions, 8, 4, 16)
	for _, replicaCount := range []uint32{0, 3, 1, 2} {
		h.submitChange(clustertest.BuildIndexUpdate("scans", 16, replicaCount))
		h.runUntilQuiet(2 * time.Second)
		if !h.isGreen() || !h.hasDistinctRacks() || len(h.listMemberNodes()) != int(replicaCount)+1 {
			t.Fatalf("shard={%v}, expected %d replicas in distinct racks", h.state.GetShard(1), replicaCount)
		}
		h.expectBalance(1, 2)
	}
}

// TestClusterSettlesAfterRandomFaults also checks the state's invariants after every entry.
func TestClusterSettlesAfterRandomFaults(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		options := defaultOptions
		options.RebuildDelay = 2 * time.Second
		nodeCount, rackCount := rapid.IntRange(3, 9).Draw(t, "nodeCount"), rapid.IntRange(1, 4).Draw(t, "rackCount")
		shardCount := rapid.Uint32Range(1, 12).Draw(t, "shardCount")
		h := newHarness(t, options, nodeCount, rackCount, shardCount)
		for range 25 {
			injectFault(t, h, rapid.SampledFrom(h.nodeList).Draw(t, "node"), shardCount)
			h.runFor(rapid.SampledFrom([]time.Duration{5, 20, 50, 300, 2500}).Draw(t, "milliseconds") * time.Millisecond)
		}
		h.failsProposals = false
		h.runFor(time.Second)
		h.submitChange(clustertest.BuildIndexUpdate("scans", shardCount, 2))
		for _, node := range h.nodeList {
			h.submitChange(clustertest.BuildDrain(node.id, false))
			h.startNode(node.id, node.id)
		}
		h.runUntilQuiet(45 * time.Second)
		if !h.isGreen() || rackCount >= 3 && !h.hasDistinctRacks() {
			t.Fatalf("waits=%v shards=%v, expected green in distinct racks", h.leader.ListWaits(h.now), slices.Collect(h.state.IterateShards))
		}
	})
}

func injectFault(t *rapid.T, h *harness, node *modelNode, shardCount uint32) {
	switch rapid.IntRange(0, 10).Draw(t, "fault") {
	case 0:
		h.crashNode(node)
	case 1, 2:
		h.startNode(node.id, node.id)
	case 3:
		node.isSilent = !node.isSilent
	case 4:
		node.ignoresSeals = !node.ignoresSeals
	case 5:
		node.health = rapid.SampledFrom([]*protocol.NodeHealth{nil, {IsDiskStalled: true}, {IsDiskFull: true}, {IsStopping: true}}).Draw(t, "health")
	case 6:
		h.electLeader()
		h.connectNodes(h.nodeList...)
	case 7:
		h.failsProposals = !h.failsProposals
	case 8:
		h.submitChange(clustertest.BuildDrain(node.id, !h.state.Nodes[node.id].IsDraining))
	case 9:
		h.submitChange(clustertest.BuildIndexUpdate("scans", shardCount, rapid.Uint32Range(0, 3).Draw(t, "replicaCount")))
	default:
		h.requestRemoval(node, rapid.SampledFrom(h.nodeList).Draw(t, "otherNode"))
	}
	h.leader.ListWaits(h.now)
}

// BenchmarkLargeCluster reports the CPU time of each phase at 1,000 nodes and 20,000 shards, as a
// fraction of the phase's virtual duration. It includes the model nodes and cluster.Apply.
func BenchmarkLargeCluster(b *testing.B) {
	for b.Loop() {
		start := time.Now()
		h := newHarness(b, defaultOptions, 1000, 20, 20_000)
		b.ReportMetric(time.Since(start).Seconds(), "creation-s")
		measurePhase := func(name string, duration time.Duration, condition func() bool) {
			start, h.entryCount = time.Now(), 0
			h.runFor(duration)
			b.ReportMetric(time.Since(start).Seconds()/duration.Seconds(), name+"-cores")
			b.ReportMetric(float64(h.entryCount), name+"-entries")
			h.runUntil(0, "the phase "+name+" is complete", condition)
		}
		measurePhase("idle", 5*time.Second, h.isGreen)
		for _, node := range h.listRack("rack3") {
			h.crashNode(node)
		}
		measurePhase("failover", 300*time.Millisecond, h.isWritable)
		measurePhase("degraded", defaultOptions.RebuildDelay-400*time.Millisecond, h.isWritable)
		measurePhase("rebuild", 5*time.Second, h.isGreen)
	}
}

func TestUnfinishedMoveOfGreenShardIsListed(t *testing.T) {
	h := newHarness(t, defaultOptions, 3, 3, 12)
	h.blocksCatchUp = true
	h.startNode(4, 4)
	h.runFor(10 * time.Second)
	h.expectWait("moves a copy; waits for node4 to catch up")
	h.runFor(2 * time.Minute)
	h.expectWait("has waited 2 min for node4")
	h.blocksCatchUp = false
	h.runUntilQuiet(2 * time.Second)
	if waits := h.leader.ListWaits(h.now); len(waits) > 0 {
		t.Fatalf("waits=%v, expected none", waits)
	}
}

func TestIsolatedAndHeldNodesAreListed(t *testing.T) {
	h := newHarness(t, defaultOptions, 6, 3, 1)
	members := h.listMemberNodes()
	held := h.nodeList[slices.IndexFunc(h.nodeList, func(node *modelNode) bool { return !slices.Contains(members, node) })]
	h.requestRemoval(members[1], members[2])
	h.flapNode(held, 200*time.Millisecond)
	expected := map[protocol.NodeID]string{members[0].id: "could not reach its peers", held.id: "has failed recently and is readmitted after a delay"}
	if problems := h.leader.GetDetector().ListNodeProblems(); !maps.Equal(problems, expected) {
		t.Fatalf("problems=%v, expected %v", problems, expected)
	}
	if cause := h.leader.GetDetector().GetFailureCause(held.id); cause != "sent no heartbeat" {
		t.Fatalf("failure cause is %q, expected the missing heartbeats", cause)
	}
}
