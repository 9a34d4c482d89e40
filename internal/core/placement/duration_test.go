package placement_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"syncset/internal/core/placement"
	"syncset/internal/core/protocol"
)

// Sizes are in bytes, and rates in bytes per second. 24 nodes hold 5 TB each.
const (
	fullShardCount, meanShardSize, fullCapacity = 3000, 5_000_000_000_000 / 375, 7_000_000_000_000
	receiveRate                                 = 100e6
)

type modelTransfer struct {
	sourceID, targetID  protocol.NodeID
	remainingSize, rate float64
}

func newFullModel(t testing.TB) *diskModel {
	m, random := newDiskModel(t, 3, slices.Repeat([]int64{fullCapacity}, 24)...), rand.New(rand.NewPCG(1, 0))
	m.createIndex("scans", fullShardCount, 2)
	m.growShards(func(protocol.ShardID) int64 { return meanShardSize*9/10 + random.Int64N(meanShardSize/5) })
	m.sendDiskReports()
	return m
}

// loseNodes promotes replicas as a failover does, and removes the nodes' copies.
func (m *diskModel) loseNodes(ids ...protocol.NodeID) {
	for _, id := range ids {
		m.planner.SetNodeCondition(id, placement.NodeCondition{NeedsRebuild: true})
	}
	var handoffs, drops []*protocol.Placement
	isLost := func(member *protocol.Copy) bool { return slices.Contains(ids, member.NodeId) }
	for shard := range m.state.IterateShards {
		if isLost(shard.GetPrimary()) {
			successor := slices.MinFunc(slices.DeleteFunc(slices.Clone(shard.InSync), isLost), func(a, b *protocol.Copy) int {
				return m.planner.ComparePrimaryLoads(shard.Id, a.NodeId, b.NodeId)
			})
			m.planner.CountNewPrimary(shard.Id, successor.NodeId)
			handoffs = append(handoffs, &protocol.Placement{ShardId: shard.Id, ConfigVersion: shard.ConfigVersion, SuccessorCopyId: successor.Id})
		}
	}
	m.applyPlacements(handoffs...)
	m.completeHandoffs()
	for shard := range m.state.IterateShards {
		if index := slices.IndexFunc(shard.InSync, isLost); index >= 0 {
			drops = append(drops, &protocol.Placement{ShardId: shard.Id, ConfigVersion: shard.ConfigVersion, DroppedCopyIds: []protocol.CopyID{shard.InSync[index].Id}})
		}
	}
	m.applyPlacements(drops...)
	m.sendDiskReports()
}

// shareRates gives the transfers their max-min fair rates.
func shareRates(transfers []*modelTransfer, sendRate float64) {
	type link struct {
		nodeID     protocol.NodeID
		isOutgoing bool
	}
	usedRates := map[link]float64{}
	for unassigned := slices.Clone(transfers); len(unassigned) > 0; {
		counts := map[link]float64{}
		for _, transfer := range unassigned {
			counts[link{transfer.sourceID, true}]++
			counts[link{transfer.targetID, false}]++
		}
		lowestRate := math.Inf(1)
		for _, transfer := range unassigned {
			outgoing, incoming := link{transfer.sourceID, true}, link{transfer.targetID, false}
			transfer.rate = min((sendRate-usedRates[outgoing])/counts[outgoing], (receiveRate-usedRates[incoming])/counts[incoming])
			lowestRate = min(lowestRate, transfer.rate)
		}
		unassigned = slices.DeleteFunc(unassigned, func(transfer *modelTransfer) bool {
			if transfer.rate == lowestRate {
				usedRates[link{transfer.sourceID, true}] += lowestRate
				usedRates[link{transfer.targetID, false}] += lowestRate
			}
			return transfer.rate == lowestRate
		})
	}
}

// runTransfers follows the planner until it has no step left, and returns the hours that the transfers take.
func (m *diskModel) runTransfers(sendRate float64) (hours float64) {
	byCopy := map[protocol.CopyID]*modelTransfer{}
	for {
		for m.runPass() {
		}
		var transfers []*modelTransfer
		for shard := range m.state.IterateShards {
			for _, recovering := range shard.Recovering {
				if byCopy[recovering.Id] == nil {
					byCopy[recovering.Id] = &modelTransfer{targetID: recovering.NodeId, remainingSize: float64(m.shardSizes[shard.Id])}
				}
				byCopy[recovering.Id].sourceID = shard.GetPrimary().NodeId
				transfers = append(transfers, byCopy[recovering.Id])
			}
		}
		if len(transfers) == 0 {
			return hours
		}
		shareRates(transfers, sendRate)
		seconds := math.Inf(1)
		for _, transfer := range transfers {
			seconds = min(seconds, transfer.remainingSize/transfer.rate)
		}
		seconds = max(seconds, 60) // Fewer passes make the model faster, and its result slightly higher.
		for _, transfer := range transfers {
			transfer.remainingSize -= seconds * transfer.rate
		}
		hours += seconds / 3600
		m.completeRecoveries(func(recovering *protocol.Copy) bool {
			return byCopy[recovering.Id] != nil && byCopy[recovering.Id].remainingSize < 1
		})
		m.sendDiskReports()
	}
}

func TestReplicasShareTheRebuildOfALostNode(t *testing.T) {
	m := newFullModel(t)
	m.loseNodes(1)
	const minHours = 5e12 / (7 * receiveRate) / 3600
	if hours := m.runTransfers(receiveRate); hours > 1.1*minHours || m.moveCount != 375 {
		t.Errorf("hours=%.2f in the model and moveCount=%d, expected at most 10%% more than %.2f, and 375", hours, m.moveCount, minHours)
	}
}

func BenchmarkTransferDurations(b *testing.B) {
	for _, test := range []struct {
		name  string
		start func(*diskModel)
	}{
		{"lost-node", func(m *diskModel) { m.loseNodes(1) }},
		{"24-to-36-nodes", func(m *diskModel) { m.addNodes(slices.Repeat([]int64{fullCapacity}, 12)...) }},
	} {
		for _, sendRate := range []float64{receiveRate, 2 * receiveRate} {
			b.Run(fmt.Sprintf("%s/sendRate=%.0f", test.name, sendRate/1e6), func(b *testing.B) {
				for b.Loop() {
					m := newFullModel(b)
					test.start(m)
					b.ReportMetric(m.runTransfers(sendRate), "hours")
					b.ReportMetric(float64(m.moveCount), "copies")
					b.ReportMetric(float64(m.handoffCount), "handoffs")
				}
			})
		}
	}
}
