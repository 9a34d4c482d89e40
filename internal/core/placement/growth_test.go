package placement_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"syncset/internal/core/cluster/clustertest"
	"syncset/internal/core/placement"
	"syncset/internal/core/protocol"
)

var growthSeedCount = flag.Uint64("growth-seeds", 40, "number of random clusters in TestGrowingDataConvergesOnUnequalDisksAndRacks")

var healthyCondition = placement.NodeCondition{IsUp: true, IsHealthy: true, AcceptsPrimaries: true}

// diskModel gives the nodes capacities and the shards sizes, and completes each recovery and handoff in one round.
type diskModel struct {
	*fixture
	options    placement.Options
	rackCount  int
	capacities map[protocol.NodeID]int64
	shardSizes map[protocol.ShardID]int64
	// shardLoads, unless nil, goes into every disk report.
	shardLoads map[protocol.ShardID]*protocol.ShardLoad
	// moveTargets holds the target of each shard's running move, and departures the nodes that each copy has left.
	moveTargets map[protocol.ShardID]protocol.NodeID
	departures  map[copyLocation][]departure
	// returnCount counts the moves of a copy to a node that it has left. reversalCount counts those of
	// them before which no node or index was added, and the copy's size has not doubled.
	moveCount, returnCount, reversalCount, handoffCount int
}

type copyLocation struct {
	shardID protocol.ShardID
	nodeID  protocol.NodeID
}

type departure struct {
	nodeID                protocol.NodeID
	copySize              int64
	nodeCount, indexCount int
}

func (m *diskModel) recordMove(shardID protocol.ShardID, sourceID, targetID protocol.NodeID) {
	current := departure{sourceID, m.shardSizes[shardID], len(m.state.Nodes), len(m.state.Indices)}
	departures := m.departures[copyLocation{shardID, sourceID}]
	for _, earlier := range slices.Backward(departures) {
		if earlier.nodeID == targetID {
			m.returnCount++
			if earlier.nodeCount == current.nodeCount && earlier.indexCount == current.indexCount && current.copySize <= 2*earlier.copySize {
				m.reversalCount++
			}
			break
		}
	}
	m.departures[copyLocation{shardID, targetID}] = append(departures, current)
	delete(m.departures, copyLocation{shardID, sourceID})
}

func newDiskModel(t testing.TB, rackCount int, capacities ...int64) *diskModel {
	options := placement.Options{PeersPerNode: 8, MaxRecoveriesPerNode: 4}
	m := &diskModel{
		fixture: newFixture(t, options, 0, rackCount), options: options, rackCount: rackCount,
		capacities: map[protocol.NodeID]int64{}, shardSizes: map[protocol.ShardID]int64{},
		moveTargets: map[protocol.ShardID]protocol.NodeID{}, departures: map[copyLocation][]departure{},
	}
	m.addNodes(capacities...)
	return m
}

func (m *diskModel) addNodes(capacities ...int64) {
	for _, capacity := range capacities {
		id := protocol.NodeID(len(m.capacities) + 1)
		m.capacities[id] = capacity
		m.applyChanges(clustertest.BuildRegistration(id, id, m.rackCount, 1))
		m.planner.SetNodeCondition(id, healthyCondition)
	}
	m.sendDiskReports()
}

func (m *diskModel) replaceLeader() {
	m.planner = placement.NewPlanner(m.options, m.state)
	m.planner.SetExpectsDiskReports(true)
	for id := range m.state.Nodes {
		m.planner.SetNodeCondition(id, healthyCondition)
	}
	m.runRound()
}

func (m *diskModel) buildDiskReports() map[protocol.NodeID]*protocol.DiskReport {
	reports := map[protocol.NodeID]*protocol.DiskReport{}
	for id, capacity := range m.capacities {
		reports[id] = &protocol.DiskReport{AvailableSize: capacity, CopySizes: map[protocol.CopyID]int64{}}
		if m.shardLoads != nil {
			reports[id].Load = &protocol.LoadReport{}
		}
	}
	for shard := range m.state.IterateShards {
		for _, member := range shard.InSync {
			reports[member.NodeId].CopySizes[member.Id] = m.shardSizes[shard.Id]
			reports[member.NodeId].AvailableSize -= m.shardSizes[shard.Id]
		}
		if load := m.shardLoads[shard.Id]; load != nil {
			report := reports[shard.GetPrimary().NodeId].Load
			report.Shards = append(report.Shards, load)
		}
	}
	return reports
}

func (m *diskModel) sendDiskReports() {
	reports := m.buildDiskReports()
	for id := range protocol.NodeID(len(reports)) {
		m.planner.SetDiskReport(id+1, reports[id+1])
	}
}

func (m *diskModel) getMaxUtilization() (maxUtilization float64) {
	for id, report := range m.buildDiskReports() {
		maxUtilization = max(maxUtilization, 1-float64(report.AvailableSize)/float64(m.capacities[id]))
	}
	return maxUtilization
}

// runRound is runPass, which then completes all recoveries.
func (m *diskModel) runRound() (hasChanged bool) {
	defer m.completeRecoveries(func(*protocol.Copy) bool { return true })
	return m.runPass()
}

// runPass applies the steps of a whole pass, and reports whether there were any.
func (m *diskModel) runPass() (hasChanged bool) {
	for range 2 + 3*len(m.shardSizes)/1000 {
		steps := m.buildPlan(true).Placements
		for _, step := range steps {
			if step.SuccessorCopyId != 0 {
				m.handoffCount++
			}
			for _, id := range step.AddedNodeIds {
				m.moveCount++
				m.moveTargets[step.ShardId] = id
			}
			for _, id := range step.DroppedCopyIds {
				m.recordMove(step.ShardId, m.state.GetShard(step.ShardId).FindCopy(id).NodeId, m.moveTargets[step.ShardId])
			}
		}
		if len(steps) > 0 {
			hasChanged = true
			m.applyPlacements(steps...)
			m.completeHandoffs()
		}
	}
	return hasChanged
}

func (m *diskModel) completeRecoveries(isCaughtUp func(*protocol.Copy) bool) {
	m.changeShards(func(shard *protocol.Shard) *protocol.ShardChange {
		if !slices.ContainsFunc(shard.Recovering, isCaughtUp) {
			return nil
		}
		return clustertest.BuildShardChange(m.state, shard, isCaughtUp)
	})
}

func (m *diskModel) completeHandoffs() {
	m.changeShards(func(shard *protocol.Shard) *protocol.ShardChange {
		if shard.SuccessorCopyId == 0 {
			return nil
		}
		return clustertest.BuildShardChange(m.state, shard.ResolveHandoff(), func(*protocol.Copy) bool { return false })
	})
}

func (m *diskModel) changeShards(buildChange func(*protocol.Shard) *protocol.ShardChange) {
	var changes []*protocol.Change
	for shard := range m.state.IterateShards {
		if change := buildChange(shard); change != nil {
			changes = append(changes, &protocol.Change{Operation: &protocol.Change_ChangeShard{ChangeShard: change}})
		}
	}
	if changes != nil {
		m.applyChanges(changes...)
	}
}

// runUntilSettled fails unless the moves end, with every shard in as many racks as possible.
func (m *diskModel) runUntilSettled() {
	const maxRoundCount, requiredIdleCount = 1000, 2
	for roundCount, idleCount := 0, 0; idleCount < requiredIdleCount; roundCount++ {
		m.sendDiskReports()
		if idleCount++; m.runRound() {
			idleCount = 0
		}
		if roundCount == maxRoundCount {
			m.t.Fatalf("moveCount=%d, and balancing continues after %d rounds", m.moveCount, roundCount)
		}
	}
	for shard := range m.state.IterateShards {
		if len(shard.InSync) != 3 || len(shard.Recovering) > 0 || clustertest.CountRacks(m.state, shard) != min(3, m.rackCount) {
			m.t.Fatalf("shard={%v}, expected three members in %d racks", shard, min(3, m.rackCount))
		}
	}
}

// growShards adds the result of getGrowth to each shard's size.
func (m *diskModel) growShards(getGrowth func(protocol.ShardID) int64) {
	for shard := range m.state.IterateShards {
		m.shardSizes[shard.Id] += getGrowth(shard.Id)
	}
}

func (m *diskModel) countCopiesOfIndex(name string, node protocol.NodeID) (copyCount int) {
	index := m.state.Indices[name]
	for number := range uint64(index.Settings.ShardCount) {
		if slices.ContainsFunc(m.state.GetShard(index.FirstShardId+number).InSync, func(member *protocol.Copy) bool { return member.NodeId == node }) {
			copyCount++
		}
	}
	return copyCount
}

func TestSmallDiskGivesUpCopiesBeforeItFills(t *testing.T) {
	m := newDiskModel(t, 3, 120_000, 600_000, 600_000, 600_000, 600_000, 600_000)
	m.createIndex("scans", 24, 2)
	for step := range 150 {
		m.growShards(func(protocol.ShardID) int64 { return 100 })
		if step%10 == 0 {
			m.replaceLeader()
		}
		if m.runUntilSettled(); m.getMaxUtilization() > 0.76 {
			t.Fatalf("maxUtilization=%.2f at step %d, expected at most 0.76", m.getMaxUtilization(), step)
		}
	}
	if copyCount := m.countCopiesOfIndex("scans", 1); copyCount != 6 || m.moveCount != 6 {
		t.Fatalf("copyCount=%d on the small disk after moveCount=%d, expected 6 and 6", copyCount, m.moveCount)
	}
}

func TestNewIndexIsPlacedByFreeSpace(t *testing.T) {
	m := newDiskModel(t, 3, 100_000, 1_000_000, 1_000_000, 1_000_000, 1_000_000, 1_000_000)
	m.createIndex("old", 24, 2)
	m.growShards(func(protocol.ShardID) int64 { return 6000 })
	m.runUntilSettled()
	// Node 1 has 28% free, and node 4 in its rack has 93%.
	m.createIndex("new", 60, 2)
	for number := range 12 {
		m.createIndex(fmt.Sprint("small", number), 1, 2)
		if m.countCopiesOfIndex(fmt.Sprint("small", number), 1) > 0 {
			t.Errorf("index small%d is on the fuller node of its rack", number)
		}
	}
	m.runUntilSettled()
	if copyCount := m.countCopiesOfIndex("new", 1); copyCount < 10 || copyCount > 20 {
		t.Errorf("copyCount=%d on node 1, expected 10 to 20 of its rack's 60", copyCount)
	}
	t.Logf("moveCount=%d", m.moveCount)
}

func TestGrowthFrom24To36NodesMovesAThirdOfTheCopies(t *testing.T) {
	const capacity, necessaryCount = 7_000_000, 3000
	m := newDiskModel(t, 3, slices.Repeat([]int64{capacity}, 24)...)
	m.createIndex("scans", 3000, 2)
	random := rand.New(rand.NewPCG(1, 1))
	m.growShards(func(protocol.ShardID) int64 { return 10_000 + random.Int64N(6600) })
	if m.runUntilSettled(); m.moveCount > 0 {
		t.Fatalf("moveCount=%d before nodes were added, expected 0", m.moveCount)
	}
	m.addNodes(slices.Repeat([]int64{capacity}, 12)...)
	for range 100 {
		m.growShards(func(protocol.ShardID) int64 { return random.Int64N(20) })
		m.sendDiskReports()
		m.runRound()
	}
	m.runUntilSettled()
	copyCounts, primaryCounts := clustertest.CountLoads(m.state)
	t.Logf("moveCount=%d returnCount=%d copySpread=%d primarySpread=%d", m.moveCount, m.returnCount, getSpread(copyCounts), getSpread(primaryCounts))
	if m.moveCount > necessaryCount*102/100 || m.returnCount > 0 || getSpread(copyCounts) > 1 || getSpread(primaryCounts) > 2 {
		t.Fatalf("expected at most 2%% more than %d moves, no return, and even counts", necessaryCount)
	}
}

func TestGrowingDataConvergesOnUnequalDisksAndRacks(t *testing.T) {
	moveCount, reversalCount, copyCount := 0, 0, 0
	for seed := range *growthSeedCount {
		random := rand.New(rand.NewPCG(seed, 0))
		drawCapacities := func(nodeCount int) (capacities []int64) {
			for range nodeCount {
				capacities = append(capacities, []int64{1e8, 2e8, 5e8, 5e8, 5e8}[random.IntN(5)])
			}
			return capacities
		}
		rackCount := 1 + random.IntN(5)
		m := newDiskModel(t, rackCount, drawCapacities(6+random.IntN(12))...)
		growthRates := map[protocol.ShardID]int64{}
		m.createIndex("scans", 60, 2)
		for step := 0; m.getRequiredUtilization() < 0.7; step++ {
			switch random.IntN(20) {
			case 0:
				m.addNodes(drawCapacities(1)...)
			case 1:
				m.createIndex(fmt.Sprint("scans", step), uint32(1+random.IntN(30)), 2)
			case 2:
				m.replaceLeader()
			}
			m.growShards(func(id protocol.ShardID) int64 {
				if growthRates[id] == 0 {
					growthRates[id] = 50_000 << random.IntN(4)
				}
				return growthRates[id]
			})
			if m.runUntilSettled(); m.getMaxUtilization() > 0.9 {
				t.Errorf("seed=%d step=%d: maxUtilization=%.2f, expected at most 0.9", seed, step, m.getMaxUtilization())
				break
			}
		}
		moveCount, reversalCount, copyCount = moveCount+m.moveCount, reversalCount+m.reversalCount, copyCount+3*len(m.shardSizes)
	}
	t.Logf("copyCount=%d moveCount=%d reversalCount=%d", copyCount, moveCount, reversalCount)
	if moveCount > copyCount/2 || reversalCount > 0 {
		t.Error("expected at most one move for two copies, and no reversal")
	}
}

// getRequiredUtilization returns a lower bound for the highest utilization, if neither a rack nor a node may hold more
// of a shard's three copies than it must.
func (m *diskModel) getRequiredUtilization() (utilization float64) {
	var dataSize int64
	for _, size := range m.shardSizes {
		dataSize += size
	}
	rackCapacities := make([]int64, m.rackCount)
	for id, capacity := range m.capacities {
		rackCapacities[int(id)%m.rackCount] += capacity
	}
	slices.Sort(rackCapacities)
	maxCopiesPerRack := (2 + m.rackCount) / m.rackCount
	// The racks other than the largestCount largest ones hold at least the remaining copies.
	for largestCount := range min(3, m.rackCount) {
		var capacity int64
		for _, rackCapacity := range rackCapacities[:m.rackCount-largestCount] {
			capacity += rackCapacity
		}
		copyCount := 3 - largestCount*maxCopiesPerRack
		utilization = max(utilization, float64(int64(copyCount)*dataSize)/float64(capacity))
	}
	return utilization
}

func BenchmarkBalancingPassWithUnequalDisks(b *testing.B) {
	m := newDiskModel(b, 20, slices.Concat(slices.Repeat([]int64{100_000}, 900), slices.Repeat([]int64{20_000}, 100))...)
	m.createIndex("scans", 20_000, 2)
	m.growShards(func(protocol.ShardID) int64 { return 300 })
	m.runUntilSettled()
	for b.Loop() {
		m.planner.RefreshShard(1)
		if stepCount := m.countBalancingSteps(); stepCount > 0 {
			b.Fatalf("stepCount=%d, expected 0", stepCount)
		}
	}
}
