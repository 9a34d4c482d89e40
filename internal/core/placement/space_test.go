package placement_test

import (
	"slices"
	"testing"

	"syncset/internal/core/cluster"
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

func TestFullMemberStaysForItsRackAndBeforeFinalization(t *testing.T) {
	// Node 1 is full. Nodes 2 and 5 share a rack, as the source and the target of a move can.
	for name, test := range map[string]struct {
		memberNodeIDs  []protocol.NodeID
		replicaCount   uint32
		clusterVersion uint32
		expectsRemoval bool
	}{
		"two racks remain":    {[]protocol.NodeID{2, 3, 1}, 2, cluster.Version4, true},
		"one rack remains":    {[]protocol.NodeID{2, 5, 1}, 1, cluster.Version4, false},
		"before finalization": {[]protocol.NodeID{2, 3, 1}, 2, cluster.Version3, false},
	} {
		f := newFixture(t, placement.Options{MaxRecoveriesPerNode: 1}, 6, 3)
		f.applyChanges(clustertest.BuildIndexCreation("scans", 1, test.replicaCount))
		f.applyPlacements(&protocol.Placement{ShardId: 1, ConfigVersion: 1, InitialNodeIds: test.memberNodeIDs})
		f.state.ClusterVersion = test.clusterVersion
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
