package placement_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"syncset/internal/core/protocol"
)

// newTrafficModel has equal disks, and shards with 100 writes and 30 reads per second.
func newTrafficModel(t *testing.T, nodeCount int, shardCount uint32) *diskModel {
	m := newDiskModel(t, 3, slices.Repeat([]int64{1e9}, nodeCount)...)
	m.createIndex("scans", shardCount, 2)
	m.growShards(func(protocol.ShardID) int64 { return 1e6 })
	m.shardLoads = map[protocol.ShardID]*protocol.ShardLoad{}
	for shard := range m.state.IterateShards {
		m.shardLoads[shard.Id] = &protocol.ShardLoad{ShardId: shard.Id, WriteRate: 100, ReadRate: 30}
	}
	return m
}

// runLoadReports runs a round after each of reportCount reports, which stand for 10 s each.
func (m *diskModel) runLoadReports(reportCount int) {
	for range reportCount {
		m.sendDiskReports()
		m.runRound()
	}
}

// getPeakTrafficRatio returns the traffic of the busiest node, divided by the mean.
func (m *diskModel) getPeakTrafficRatio() float64 {
	traffic, total := make([]float64, len(m.capacities)+1), 0.0
	for shard := range m.state.IterateShards {
		load := m.shardLoads[shard.Id]
		for _, member := range shard.InSync {
			traffic[member.NodeId] += float64(load.WriteRate)
		}
		traffic[shard.GetPrimary().NodeId] += float64(load.WriteRate + load.ReadRate)
		total += float64(4*load.WriteRate + load.ReadRate)
	}
	return slices.Max(traffic) * float64(len(m.capacities)) / total
}

// changeLoads calls change for the first shardCount shards that node 1 leads.
func (m *diskModel) changeLoads(shardCount int, change func(*protocol.ShardLoad)) {
	for shard := range m.state.IterateShards {
		if shard.GetPrimary().NodeId == 1 && shardCount > 0 {
			change(m.shardLoads[shard.Id])
			shardCount--
		}
	}
}

func (m *diskModel) requireRelief(maxMoveCount int) {
	m.t.Helper()
	initialRatio := m.getPeakTrafficRatio()
	m.runLoadReports(100)
	stepCount := m.moveCount + m.handoffCount
	m.t.Logf("peak ratio %.2f, then %.2f after moveCount=%d and handoffCount=%d", initialRatio, m.getPeakTrafficRatio(), m.moveCount, m.handoffCount)
	if initialRatio < 1.5 || m.getPeakTrafficRatio() > 1.26 || m.moveCount > maxMoveCount {
		m.t.Errorf("expected a ratio of at least 1.5, and then of 1.25 after at most %d moves", maxMoveCount)
	}
	if m.runLoadReports(50); m.moveCount+m.handoffCount > stepCount {
		m.t.Errorf("%d steps followed under the same load, expected none", m.moveCount+m.handoffCount-stepCount)
	}
}

func TestReadLoadIsSpreadByHandoffsAlone(t *testing.T) {
	m := newTrafficModel(t, 12, 240)
	m.changeLoads(8, func(load *protocol.ShardLoad) { load.ReadRate = 2000 })
	m.requireRelief(0)
}

func TestCopiesWithManyWritesLeaveAnOverloadedNode(t *testing.T) {
	m := newTrafficModel(t, 12, 240)
	m.changeLoads(10, func(load *protocol.ShardLoad) { load.WriteRate = 2000 })
	m.requireRelief(30)
}

func TestShortBurstMovesNoCopy(t *testing.T) {
	m := newTrafficModel(t, 12, 240)
	m.runLoadReports(50)
	m.changeLoads(10, func(load *protocol.ShardLoad) { load.WriteRate = 2000 })
	m.runLoadReports(12)
	for _, load := range m.shardLoads {
		load.WriteRate = 100
	}
	if m.runLoadReports(100); m.moveCount > 0 {
		t.Errorf("moveCount=%d after a burst of two minutes, expected 0", m.moveCount)
	}
}

func TestNoisyEvenLoadDoesNotDelayNewNodes(t *testing.T) {
	m, random := newTrafficModel(t, 12, 240), rand.New(rand.NewPCG(1, 0))
	for step := range 150 {
		for shard := range m.state.IterateShards {
			m.shardLoads[shard.Id].WriteRate = 20 + random.Uint32N(160)
		}
		if m.runLoadReports(1); step == 60 {
			if m.moveCount+m.handoffCount > 0 {
				t.Fatalf("moveCount=%d and handoffCount=%d before nodes were added, expected 0", m.moveCount, m.handoffCount)
			}
			m.addNodes(slices.Repeat([]int64{1e9}, 6)...)
		}
	}
	if m.moveCount < 235 || m.moveCount > 245 {
		t.Errorf("moveCount=%d, expected about a third of 720 copies", m.moveCount)
	}
}

func TestChangingSkewedLoadReturnsNoCopy(t *testing.T) {
	for seed := range *growthSeedCount / 4 {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			m := newTrafficModel(t, 6+random.IntN(13), 120)
			for range 6 {
				for rank, index := range random.Perm(len(m.shardLoads)) {
					load := m.shardLoads[protocol.ShardID(index+1)]
					load.WriteRate, load.ReadRate = uint32(8000/math.Pow(float64(rank+1), 0.8)), random.Uint32N(300)
				}
				initialRatio := m.getPeakTrafficRatio()
				if random.IntN(2) == 0 {
					m.replaceLeader()
				}
				// A period exceeds the delay after which an overloaded node gives up copies.
				for periodCount, stepCount := 0, -1; stepCount < m.moveCount+m.handoffCount; periodCount++ {
					stepCount = m.moveCount + m.handoffCount
					if m.runLoadReports(60); periodCount == 10 || m.returnCount > 0 {
						t.Fatalf("periodCount=%d and returnCount=%d, expected that the steps end without a return", periodCount, m.returnCount)
					}
				}
				t.Logf("nodeCount=%d: peak ratio %.2f, then %.2f; moveCount=%d", len(m.capacities), initialRatio, m.getPeakTrafficRatio(), m.moveCount)
			}
		})
	}
}

func TestNewLeaderKeepsThePlacementByLoad(t *testing.T) {
	for name, change := range map[string]func(*protocol.ShardLoad){
		"reads":  func(load *protocol.ShardLoad) { load.ReadRate = 2000 },
		"writes": func(load *protocol.ShardLoad) { load.WriteRate = 2000 },
	} {
		t.Run(name, func(t *testing.T) {
			m := newTrafficModel(t, 12, 240)
			m.changeLoads(8, change)
			m.runLoadReports(150)
			m.moveCount, m.handoffCount = 0, 0
			m.replaceLeader()
			// The first report to a leader rarely ends a period of measurement.
			reports := m.buildDiskReports()
			for id := range protocol.NodeID(len(reports)) {
				report := reports[id+1]
				report.PreviousLoad, report.Load = report.Load, nil
				m.planner.SetDiskReport(id+1, report)
				m.runRound()
			}
			peakRatio := m.getPeakTrafficRatio()
			if m.runLoadReports(100); m.moveCount+m.handoffCount > 0 {
				t.Errorf("moveCount=%d and handoffCount=%d, and the peak ratio was %.2f, expected no step", m.moveCount, m.handoffCount, peakRatio)
			}
		})
	}
}

func TestNoisySkewedLoadStopsMovingPrimaries(t *testing.T) {
	m, random := newTrafficModel(t, 12, 240), rand.New(rand.NewPCG(1, 0))
	ranks := random.Perm(240)
	runNoisyReports := func() {
		for range 100 {
			for index, rank := range ranks {
				load, meanRate := m.shardLoads[protocol.ShardID(index+1)], 100+8000/float64(rank+1)
				load.WriteRate, load.ReadRate = uint32(meanRate*(0.5+random.Float64())), uint32(meanRate*(0.5+random.Float64()))
			}
			m.runLoadReports(1)
		}
	}
	runNoisyReports()
	initialCount := m.handoffCount
	runNoisyReports()
	t.Logf("handoffCount=%d, and then %d more", initialCount, m.handoffCount-initialCount)
	if laterCount := m.handoffCount - initialCount; initialCount == 0 || laterCount > len(ranks)/20 {
		t.Errorf("handoffCount=%d, and then %d more, expected some, and then at most %d", initialCount, laterCount, len(ranks)/20)
	}
}
