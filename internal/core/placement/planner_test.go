package placement_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"syncset/internal/core/cluster"
	"syncset/internal/core/cluster/clustertest"
	"syncset/internal/core/placement"
	"syncset/internal/core/protocol"
)

// fixture applies a Planner's placements. The failover package tests moves and handoffs, which need
// model nodes.
type fixture struct {
	t       testing.TB
	state   *cluster.State
	planner *placement.Planner
}

func newFixture(t testing.TB, options placement.Options, nodeCount, rackCount int) *fixture {
	state := clustertest.BuildCluster(nodeCount, rackCount)
	f := &fixture{t: t, state: state, planner: placement.NewPlanner(options, state)}
	for id := range state.Nodes {
		f.planner.SetNodeCondition(id, placement.NodeCondition{IsUp: true, IsHealthy: true, AcceptsPrimaries: true})
	}
	return f
}

func (f *fixture) applyChanges(changes ...*protocol.Change) {
	state, delta, results := cluster.Apply(f.state, &protocol.Command{Changes: changes})
	if index := slices.IndexFunc(results, func(result *protocol.ChangeResult) bool { return result.Error != 0 }); index >= 0 {
		f.t.Fatalf("change {%v} was refused: %v", changes[index], results[index])
	}
	f.state = state
	f.planner.UpdateState(state, delta)
}

func (f *fixture) applyPlacements(placements ...*protocol.Placement) {
	var changes []*protocol.Change
	for _, step := range placements {
		changes = append(changes, &protocol.Change{Operation: &protocol.Change_Place{Place: step}})
	}
	f.applyChanges(changes...)
}

func (f *fixture) buildPlan(allowsBalancing bool) placement.Plan {
	return f.planner.BuildPlan(func(protocol.ShardID) bool { return false }, allowsBalancing)
}

func (f *fixture) createIndex(name string, shardCount, replicaCount uint32) {
	f.applyChanges(clustertest.BuildIndexCreation(name, shardCount, replicaCount))
	for plan := f.buildPlan(false); len(plan.Placements) > 0; plan = f.buildPlan(false) {
		f.applyPlacements(plan.Placements...)
	}
}

// countBalancingSteps returns the number of steps that a whole balancing pass proposes.
func (f *fixture) countBalancingSteps() (stepCount int) {
	for range 60 {
		plan := f.buildPlan(true)
		stepCount += len(plan.Placements)
	}
	return stepCount
}

func getSpread(counts map[protocol.NodeID]int) int {
	values := slices.Collect(maps.Values(counts))
	return slices.Max(values) - slices.Min(values)
}

// describeCopysets returns the mean number of peers per node and the number of distinct member sets.
func (f *fixture) describeCopysets() (meanPeerCount float64, copysetCount int) {
	pairs, copysets := map[[2]protocol.NodeID]bool{}, map[string]bool{}
	for shard := range f.state.IterateShards {
		var nodes []protocol.NodeID
		for _, member := range shard.InSync {
			for _, other := range nodes {
				pairs[[2]protocol.NodeID{min(other, member.NodeId), max(other, member.NodeId)}] = true
			}
			nodes = append(nodes, member.NodeId)
		}
		slices.Sort(nodes)
		copysets[fmt.Sprint(nodes)] = true
	}
	return 2 * float64(len(pairs)) / float64(len(f.state.Nodes)), len(copysets)
}

func TestInitialPlacementIsRackAwareAndNeedsNoBalancing(t *testing.T) {
	for _, test := range []struct {
		nodeCount, rackCount     int
		shardCount, replicaCount uint32
	}{
		{3, 3, 1, 2}, {3, 1, 5, 2}, {6, 3, 8, 2}, {6, 3, 16, 1}, {6, 2, 9, 2}, {30, 10, 100, 2}, {30, 10, 45, 0}, {20, 5, 64, 4}, {150, 10, 3000, 2},
	} {
		for _, peersPerNode := range []int{0, 8} {
			t.Run(fmt.Sprint(test, peersPerNode), func(t *testing.T) {
				f := newFixture(t, placement.Options{PeersPerNode: peersPerNode, MaxRecoveriesPerNode: 4}, test.nodeCount, test.rackCount)
				f.createIndex("scans", test.shardCount, test.replicaCount)
				copyCount := int(test.replicaCount) + 1
				for shard := range f.state.IterateShards {
					if len(shard.InSync) != copyCount || clustertest.CountRacks(f.state, shard) != min(copyCount, test.rackCount) {
						t.Fatalf("shard={%v}, expected %d copies in as many racks as possible", shard, copyCount)
					}
				}
				copyCounts, primaryCounts := clustertest.CountLoads(f.state)
				if stepCount := f.countBalancingSteps(); getSpread(copyCounts) > 1 || getSpread(primaryCounts) > 1 || stepCount > 0 {
					t.Fatalf("copyCounts=%v primaryCounts=%v stepCount=%d, expected an even spread and no steps", copyCounts, primaryCounts, stepCount)
				}
			})
		}
	}
}

func TestInitialPlacementSkipsBusyShards(t *testing.T) {
	const shardCount = 3
	for number := range uint64(shardCount) {
		f := newFixture(t, placement.Options{}, 6, 3)
		f.applyChanges(clustertest.BuildIndexCreation("scans", shardCount, 2))
		busyID := f.state.Indices["scans"].FirstShardId + number
		placements := f.planner.BuildPlan(func(id protocol.ShardID) bool { return id == busyID }, false).Placements
		if len(placements) != shardCount-1 || slices.ContainsFunc(placements, func(step *protocol.Placement) bool { return step.ShardId == busyID }) {
			t.Fatalf("placements=%v, expected one for each shard except busyID=%d", placements, busyID)
		}
		f.applyPlacements(placements...)
		f.planner.RefreshShard(busyID)
		if placements = f.buildPlan(false).Placements; len(placements) != 1 || placements[0].ShardId != busyID {
			t.Errorf("placements=%v, expected one for busyID=%d", placements, busyID)
		}
	}
}

func TestUnequalRacksNeverShareCopies(t *testing.T) {
	for nodeCount := 4; nodeCount <= 23; nodeCount++ {
		f := newFixture(t, placement.Options{PeersPerNode: 8}, nodeCount, 3+nodeCount/10)
		f.createIndex("scans", 100, 2)
		for shard := range f.state.IterateShards {
			if clustertest.CountRacks(f.state, shard) != 3 {
				t.Fatalf("nodeCount=%d: shard={%v}, expected three racks", nodeCount, shard)
			}
		}
	}
}

func TestSmallIndicesSpreadOverAllNodes(t *testing.T) {
	f := newFixture(t, placement.Options{PeersPerNode: 8}, 12, 4)
	for number := range 48 {
		f.createIndex(fmt.Sprint("index", number), 1, 2)
	}
	if copyCounts, primaryCounts := clustertest.CountLoads(f.state); getSpread(copyCounts) > 2 || getSpread(primaryCounts) > 1 {
		t.Fatalf("copyCounts=%v primaryCounts=%v, expected an even spread", copyCounts, primaryCounts)
	}
}

func TestPeerLimitHoldsAcrossIndices(t *testing.T) {
	for _, peersPerNode := range []int{4, 8, 16, 0} {
		f := newFixture(t, placement.Options{PeersPerNode: peersPerNode}, 150, 10)
		for number := range 4 {
			f.createIndex(fmt.Sprint("scans", number), 750, 2)
		}
		meanPeerCount, copysetCount := f.describeCopysets()
		t.Logf("peersPerNode=%d: meanPeerCount=%.1f copysetCount=%d", peersPerNode, meanPeerCount, copysetCount)
		if peersPerNode > 0 && meanPeerCount > float64(peersPerNode) || peersPerNode == 0 && meanPeerCount < 50 {
			t.Fatalf("peersPerNode=%d gave meanPeerCount=%.1f", peersPerNode, meanPeerCount)
		}
	}
}

func TestShardsAtMostRiskAreRebuiltFirst(t *testing.T) {
	f := newFixture(t, placement.Options{MaxRecoveriesPerNode: 1}, 8, 8)
	f.createIndex("scans", 8, 3)
	dropReplicas := func(id protocol.ShardID, dropCount int) {
		shard := f.state.GetShard(id)
		step := &protocol.Placement{ShardId: id, ConfigVersion: shard.ConfigVersion}
		for _, member := range shard.InSync[1 : 1+dropCount] {
			step.DroppedCopyIds = append(step.DroppedCopyIds, member.Id)
		}
		f.applyPlacements(step)
	}
	dropReplicas(1, 1)
	dropReplicas(5, 2)
	if steps := f.buildPlan(false).Placements; len(steps) != 2 || steps[0].ShardId != 5 {
		t.Fatalf("placements=%v, expected shard 5 before shard 1", steps)
	}
}

func TestMoveToAnotherRackReplacesACopyThatSharesARack(t *testing.T) {
	f := newFixture(t, placement.Options{MaxRecoveriesPerNode: 1}, 4, 3)
	f.applyChanges(clustertest.BuildIndexCreation("scans", 3, 2))
	// Nodes 1 and 4 share a rack, but node 2 has the most copies.
	f.applyPlacements(
		&protocol.Placement{ShardId: 1, ConfigVersion: 1, InitialNodeIds: []protocol.NodeID{1, 2, 4}},
		&protocol.Placement{ShardId: 2, ConfigVersion: 1, InitialNodeIds: []protocol.NodeID{2, 1}},
		&protocol.Placement{ShardId: 3, ConfigVersion: 1, InitialNodeIds: []protocol.NodeID{4, 2}})
	applyNextPlan := func() {
		f.applyPlacements(f.planner.BuildPlan(func(id protocol.ShardID) bool { return id != 1 }, true).Placements...)
	}
	applyNextPlan()
	addition := clustertest.BuildShardChange(f.state, f.state.GetShard(1), func(*protocol.Copy) bool { return true })
	f.applyChanges(&protocol.Change{Operation: &protocol.Change_ChangeShard{ChangeShard: addition}})
	applyNextPlan()
	if shard := f.state.GetShard(1); len(shard.InSync) != 3 || clustertest.CountRacks(f.state, shard) != 3 {
		t.Fatalf("shard={%v}, expected three members in three racks", shard)
	}
}

func TestStalledMemberKeepsTheOnlyCopyOfItsRack(t *testing.T) {
	f := newFixture(t, placement.Options{MaxRecoveriesPerNode: 1}, 4, 3)
	f.applyChanges(clustertest.BuildIndexCreation("scans", 1, 2))
	// Nodes 1 and 4 share a rack. Node 2 restarts, and stalls before its copy is verified.
	f.applyPlacements(&protocol.Placement{ShardId: 1, ConfigVersion: 1, InitialNodeIds: []protocol.NodeID{1, 2, 3, 4}})
	f.applyChanges(clustertest.BuildRegistration(2, 2, 3, 99))
	f.planner.SetNodeCondition(2, placement.NodeCondition{IsUp: true})
	f.applyPlacements(f.buildPlan(false).Placements...)
	if shard := f.state.GetShard(1); len(shard.InSync) != 3 || shard.FindCopy(2) == nil {
		t.Fatalf("shard={%v}, expected three members, and copy 2 as recovering", shard)
	}
	if steps := f.buildPlan(false).Placements; len(steps) > 0 {
		t.Fatalf("placements=%v, expected none", steps)
	}
}

func TestRestoringCopiesTakeNoRecoverySlots(t *testing.T) {
	f := newFixture(t, placement.Options{MaxRecoveriesPerNode: 1}, 3, 3)
	restore := clustertest.BuildIndexCreation("archive", 6, 1)
	restore.GetAdmin().GetCreateIndex().Restore = &protocol.IndexRestore{}
	f.applyChanges(restore)
	f.createIndex("scans", 1, 1)
	f.applyChanges(clustertest.BuildIndexUpdate("archive", 6, 2))
	f.applyPlacements(f.buildPlan(false).Placements...)
	f.applyChanges(clustertest.BuildIndexUpdate("scans", 1, 2))
	if steps := f.buildPlan(false).Placements; len(steps) != 1 || steps[0].ShardId != f.state.Indices["scans"].FirstShardId {
		t.Fatalf("placements=%v, expected a new copy for the shard of scans", steps)
	}
}

func BenchmarkInitialPlacement(b *testing.B) {
	for _, size := range []struct{ nodeCount, rackCount, shardCount int }{{150, 10, 3000}, {1000, 20, 20_000}} {
		b.Run(fmt.Sprint(size.shardCount), func(b *testing.B) {
			for b.Loop() {
				newFixture(b, placement.Options{PeersPerNode: 8}, size.nodeCount, size.rackCount).createIndex("scans", uint32(size.shardCount), 2)
			}
		})
	}
}
