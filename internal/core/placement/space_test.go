package placement_test

import (
	"slices"
	"testing"

	"syncset/internal/core/cluster/clustertest"
	"syncset/internal/core/placement"
	"syncset/internal/core/protocol"
)

const testCopySize = 1000

// newSpaceFixture puts shardCount shards of testCopySize on node 1, and adds the empty node 2.
func newSpaceFixture(t *testing.T, shardCount uint32) *fixture {
	f := newFixture(t, placement.Options{MaxRecoveriesPerNode: 4}, 2, 2)
	f.applyChanges(clustertest.BuildDrain(2, true))
	f.createIndex("scans", shardCount, 0)
	sizes := map[protocol.CopyID]int64{}
	for shard := range f.state.IterateShards {
		sizes[shard.PrimaryCopyId] = testCopySize
	}
	f.planner.SetDiskReport(1, &protocol.DiskReport{CopySizes: sizes})
	f.applyChanges(clustertest.BuildDrain(2, false))
	return f
}

// requireRecoveringCount reports the space of node 2, and applies the resulting placements.
func (f *fixture) requireRecoveringCount(report *protocol.DiskReport, expectedCount int) {
	f.t.Helper()
	f.planner.SetDiskReport(2, report)
	for range 3 {
		if placements := f.buildPlan(true).Placements; len(placements) > 0 {
			f.applyPlacements(placements...)
		}
	}
	recoveringCount := 0
	for shard := range f.state.IterateShards {
		recoveringCount += len(shard.Recovering)
	}
	if recoveringCount != expectedCount {
		f.t.Fatalf("recoveringCount=%d with report {%v}, expected %d", recoveringCount, report, expectedCount)
	}
}

func TestRepairsTakeOnlyTheAvailableSpace(t *testing.T) {
	f := newSpaceFixture(t, 3)
	f.applyChanges(clustertest.BuildIndexUpdate("scans", 3, 1))
	f.requireRecoveringCount(nil, 0)
	f.requireRecoveringCount(&protocol.DiskReport{AvailableSize: testCopySize}, 0)
	if !f.planner.LacksSpaceForCopy(f.state.GetShard(1)) {
		t.Fatal("LacksSpaceForCopy is false")
	}
	f.requireRecoveringCount(&protocol.DiskReport{AvailableSize: 3 * testCopySize}, 2)
	f.requireRecoveringCount(&protocol.DiskReport{AvailableSize: 4 * testCopySize}, 3)
}

func TestBalancingMovesOnlyWhatFits(t *testing.T) {
	f := newSpaceFixture(t, 2)
	f.requireRecoveringCount(&protocol.DiskReport{AvailableSize: testCopySize}, 0)
	f.requireRecoveringCount(&protocol.DiskReport{AvailableSize: 2 * testCopySize}, 1)
}

func TestRecoveringCopyIsDroppedIfItsRestDoesNotFit(t *testing.T) {
	f := newSpaceFixture(t, 1)
	f.applyChanges(clustertest.BuildIndexUpdate("scans", 1, 1))
	f.requireRecoveringCount(&protocol.DiskReport{AvailableSize: 2 * testCopySize}, 1)
	id := slices.Collect(f.state.GetShard(1).IterateCopies)[1].Id
	f.requireRecoveringCount(&protocol.DiskReport{CopySizes: map[protocol.CopyID]int64{id: testCopySize}}, 1)
	f.requireRecoveringCount(&protocol.DiskReport{AvailableSize: testCopySize / 2}, 0)
}

func TestFullMemberStaysForItsRack(t *testing.T) {
	// Node 1 is full. Nodes 2 and 5 share a rack, as the source and the target of a move can.
	for name, test := range map[string]struct {
		memberNodeIDs  []protocol.NodeID
		replicaCount   uint32
		expectsRemoval bool
	}{
		"two racks remain": {[]protocol.NodeID{2, 3, 1}, 2, true},
		"one rack remains": {[]protocol.NodeID{2, 5, 1}, 1, false},
	} {
		f := newFixture(t, placement.Options{MaxRecoveriesPerNode: 1}, 6, 3)
		f.applyChanges(clustertest.BuildIndexCreation("scans", 1, test.replicaCount))
		f.applyPlacements(&protocol.Placement{ShardId: 1, ConfigVersion: 1, InitialNodeIds: test.memberNodeIDs})
		for id := range f.state.Nodes {
			f.planner.SetDiskReport(id, &protocol.DiskReport{AvailableSize: testCopySize})
		}
		f.planner.SetNodeCondition(1, placement.NodeCondition{IsUp: true, IsDiskFull: true})
		steps := f.buildPlan(false).Placements
		if len(steps) != 1 || (len(steps[0].FailedCopyIds) > 0) != test.expectsRemoval {
			t.Errorf("%s: placements=%v, expected one step, with expectsRemoval=%t", name, steps, test.expectsRemoval)
		}
	}
}

func TestRemovalOfAFullMemberReservesSpaceForItsReplacement(t *testing.T) {
	// Node 1 is full. Node 4 shares its rack, and has space for two of its six copies.
	const shardCount, expectedCount, headroomSize = 6, 2, 280
	options := placement.Options{MaxRecoveriesPerNode: 4}
	f := newFixture(t, options, 4, 3)
	f.applyChanges(clustertest.BuildIndexCreation("scans", shardCount, 2))
	sizes := map[protocol.CopyID]int64{}
	for id := protocol.ShardID(1); id <= shardCount; id++ {
		f.applyPlacements(&protocol.Placement{ShardId: id, ConfigVersion: 1, InitialNodeIds: []protocol.NodeID{2, 3, 1}})
		sizes[f.state.GetShard(id).PrimaryCopyId] = testCopySize
	}
	requireCounts := func(step string, needsRebuild bool, expectedReplacementCount int) {
		t.Helper()
		f.planner.SetNodeCondition(1, placement.NodeCondition{IsUp: true, IsDiskFull: true, NeedsRebuild: needsRebuild})
		for id := protocol.NodeID(2); id <= 4; id++ {
			f.planner.SetNodeCondition(id, placement.NodeCondition{IsUp: true, IsHealthy: true, AcceptsPrimaries: true})
			report := &protocol.DiskReport{AvailableSize: expectedCount*placement.AddGrowthMargin(testCopySize) + headroomSize}
			if id == 2 {
				report.CopySizes = sizes
			}
			f.planner.SetDiskReport(id, report)
		}
		for range 3 {
			if placements := f.buildPlan(false).Placements; len(placements) > 0 {
				f.applyPlacements(placements...)
			}
		}
		removedCount, replacementCount := 0, 0
		for shard := range f.state.IterateShards {
			if len(shard.InSync) == 3 {
				continue
			}
			removedCount++
			replacementCount += len(shard.Recovering) - 1
			if !needsRebuild && f.planner.LacksSpaceForCopy(shard) {
				t.Errorf("%s: LacksSpaceForCopy is true for shard={%v}", step, shard)
			}
		}
		if removedCount != expectedCount || replacementCount != expectedReplacementCount {
			t.Fatalf("%s: removedCount=%d and replacementCount=%d, expected %d and %d", step, removedCount, replacementCount, expectedCount, expectedReplacementCount)
		}
	}
	requireCounts("after the disk filled", false, 0)
	f.planner = placement.NewPlanner(options, f.state)
	requireCounts("after a leader change", false, 0)
	requireCounts("after the rebuild delay", true, expectedCount)

	// The replacements join before node 4 reports the space that they took.
	for shard := range f.state.IterateShards {
		if change := clustertest.BuildShardChange(f.state, shard, func(listed *protocol.Copy) bool { return listed.NodeId == 4 }); len(change.Additions) > 0 {
			f.applyChanges(&protocol.Change{Operation: &protocol.Change_ChangeShard{ChangeShard: change}})
		}
	}
	for _, step := range f.buildPlan(false).Placements {
		if len(step.FailedCopyIds)+len(step.AddedNodeIds) > 0 {
			t.Errorf("placement={%v} after the replacements joined, expected only dropped copies", step)
		}
	}
}

func TestOnlyCopyLeavesAFullDiskDespiteABackoff(t *testing.T) {
	// Node 1 is full, and node 2 has just reported damage.
	for nodeCount, expectedPrimaryID := range map[int]protocol.NodeID{2: 2, 3: 3} {
		m := newDiskModel(t, 3, slices.Repeat([]int64{testCopySize}, nodeCount)...)
		m.applyChanges(clustertest.BuildIndexCreation("scans", 1, 0))
		m.applyPlacements(&protocol.Placement{ShardId: 1, ConfigVersion: 1, InitialNodeIds: []protocol.NodeID{1}})
		m.planner.SetNodeCondition(1, placement.NodeCondition{IsUp: true, IsDiskFull: true})
		m.planner.SetNodeCondition(2, placement.NodeCondition{IsUp: true, IsHealthy: true})
		for range 4 {
			if steps := m.buildPlan(true).Placements; len(steps) > 0 {
				m.applyPlacements(steps...)
				m.completeHandoffs()
			}
			m.completeRecoveries(func(listed *protocol.Copy) bool { return listed.NodeId != 1 })
		}
		shard := m.state.GetShard(1)
		if len(shard.InSync) != 1 || shard.GetPrimary().NodeId != expectedPrimaryID || (len(shard.Recovering) == 1) != (expectedPrimaryID == 2) {
			t.Fatalf("shard={%v}, expected its only member on node %d, and the old copy only beside one on node 2", shard, expectedPrimaryID)
		}
		if steps := m.buildPlan(true).Placements; len(steps) > 0 {
			t.Fatalf("placements=%v during the backoff, expected none", steps)
		}
		m.planner.SetNodeCondition(2, healthyCondition)
		if m.runRound(); len(m.state.GetShard(1).Recovering) > 0 {
			t.Fatalf("shard={%v} after the backoff, expected no recovering copy", m.state.GetShard(1))
		}
	}
}
