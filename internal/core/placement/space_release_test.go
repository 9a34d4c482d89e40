package placement_test

import (
	"fmt"
	"slices"
	"testing"

	"syncset/internal/core/cluster/clustertest"
	"syncset/internal/core/placement"
	"syncset/internal/core/protocol"
)

// fillingModel is a diskModel whose nodes report full disks, and delete unlisted copies only after some reports.
type fillingModel struct {
	*diskModel
	// storedCopies holds the copies on the disks.
	storedCopies map[protocol.CopyID]*storedCopy
	downNodeID   protocol.NodeID
	// deletionDelaySeconds is the duration of each node's liveness check. The deletion takes one more second.
	deletionDelaySeconds int
}

type storedCopy struct {
	copyLocation
	unlistedReportCount int
}

func newFillingModel(t *testing.T, shardCount uint32, capacities ...int64) *fillingModel {
	m := &fillingModel{diskModel: newDiskModel(t, 3, capacities...), storedCopies: map[protocol.CopyID]*storedCopy{}, deletionDelaySeconds: 5}
	m.createIndex("scans", shardCount, 2)
	return m
}

// runSeconds runs one round of reports, plans and recoveries per second.
func (m *fillingModel) runSeconds(secondCount int) {
	for range secondCount {
		reports := map[protocol.NodeID]*protocol.DiskReport{}
		for id, capacity := range m.capacities {
			reports[id] = &protocol.DiskReport{AvailableSize: capacity, CopySizes: map[protocol.CopyID]int64{}, DeletionDelaySeconds: uint32(m.deletionDelaySeconds)}
		}
		for shard := range m.state.IterateShards {
			for _, member := range shard.InSync {
				m.storedCopies[member.Id] = &storedCopy{copyLocation: copyLocation{shard.Id, member.NodeId}}
			}
		}
		for id, stored := range m.storedCopies {
			if shard := m.state.GetShard(stored.shardID); shard.FindCopy(id) == nil && !shard.IsCopyKept(id, stored.nodeID) {
				stored.unlistedReportCount++
			}
			if stored.unlistedReportCount <= m.deletionDelaySeconds+1 {
				reports[stored.nodeID].CopySizes[id] = m.shardSizes[stored.shardID]
				reports[stored.nodeID].AvailableSize -= m.shardSizes[stored.shardID]
			}
		}
		for id, report := range reports {
			if id == m.downNodeID {
				continue
			}
			m.planner.SetDiskReport(id, report) // It precedes the heartbeat, so the condition is one second late.
			if report.AvailableSize < 0 {
				m.planner.SetNodeCondition(id, placement.NodeCondition{IsUp: true, IsDiskFull: true, NeedsRebuild: true})
			} else {
				m.planner.SetNodeCondition(id, healthyCondition)
			}
		}
		m.runPass()
		m.completeRecoveries(func(listed *protocol.Copy) bool {
			return listed.NodeId != m.downNodeID && reports[listed.NodeId].AvailableSize >= 0
		})
	}
}

func (m *fillingModel) restartDeletionDelays() {
	for _, stored := range m.storedCopies {
		stored.unlistedReportCount = 0
	}
}

func (m *fillingModel) setLiveness(id protocol.NodeID, isAlive bool) {
	m.applyChanges(&protocol.Change{Operation: &protocol.Change_SetLiveness{
		SetLiveness: &protocol.Liveness{NodeId: id, Incarnation: m.state.Nodes[id].Incarnation, IsAlive: isAlive},
	}})
}

func (m *fillingModel) setShardSizes(getSize func(protocol.ShardID) int64) {
	for shard := range m.state.IterateShards {
		m.shardSizes[shard.Id] = getSize(shard.Id)
	}
}

// requireShortShards also requires that no shard waits for a full disk.
func (m *fillingModel) requireShortShards(expectedIDs ...protocol.ShardID) {
	m.t.Helper()
	var shortIDs []protocol.ShardID
	for shard := range m.state.IterateShards {
		if len(shard.InSync) < int(shard.TargetCopyCount) {
			shortIDs = append(shortIDs, shard.Id)
			if !m.planner.LacksSpaceForCopy(shard) {
				m.t.Errorf("LacksSpaceForCopy is false for shard={%v}", shard)
			}
		}
	}
	if !slices.Equal(shortIDs, expectedIDs) {
		m.t.Fatalf("shards %v lack a copy, expected %v", shortIDs, expectedIDs)
	}
}

func TestFullNodeWithoutAReplacementGivesUpOnlyItsLargestCopies(t *testing.T) {
	// The 20 shards take 20,210 bytes of node 1's 20,000. Three of them are needed to free a tenth of that.
	m := newFillingModel(t, 20, 20_000, 100_000, 100_000)
	m.setShardSizes(func(id protocol.ShardID) int64 { return testCopySize + int64(id) })
	m.runSeconds(5)
	m.requireShortShards(18, 19, 20)
	m.runSeconds(30)
	m.replaceLeader()
	m.runSeconds(30)
	m.requireShortShards(18, 19, 20)
	if availableSize := m.buildDiskReports()[1].AvailableSize; availableSize < 2000 || m.moveCount != 0 {
		t.Fatalf("availableSize=%d on node 1 and moveCount=%d, expected at least 2000 and 0", availableSize, m.moveCount)
	}

	m.setShardSizes(func(id protocol.ShardID) int64 { return 1200 + int64(id) })
	m.runSeconds(30)
	m.requireShortShards(15, 16, 17, 18, 19, 20)
	if m.moveCount != 0 {
		t.Fatalf("moveCount=%d after the disk has filled again, expected 0", m.moveCount)
	}

	m.capacities[1] *= 2
	m.runSeconds(5)
	m.requireShortShards()
}

// The node deletes the first batch only after a delay, during which the planner forgets that batch.
func TestInterruptedReleaseTakesNoSecondBatch(t *testing.T) {
	for name, interruptRelease := range map[string]func(*fillingModel){
		"leader change": (*fillingModel).replaceLeader,
		"node restart": func(m *fillingModel) {
			m.restartDeletionDelays()
			m.planner.SetNodeCondition(1, placement.NodeCondition{})
		},
		"outage of another member": func(m *fillingModel) {
			m.setLiveness(2, false)
			for range 20 {
				m.restartDeletionDelays()
				m.runSeconds(1)
			}
			m.setLiveness(2, true)
		},
		"disk that has space for one report": func(m *fillingModel) { m.planner.SetNodeCondition(1, healthyCondition) },
	} {
		// These delays belong to failure timeouts of 600 ms, 2 s and 1 min.
		for _, deletionDelaySeconds := range []int{5, 16, 480} {
			t.Run(fmt.Sprintf("%s, deletion after %d s", name, deletionDelaySeconds), func(t *testing.T) {
				m := newFillingModel(t, 20, 20_000, 100_000, 100_000)
				m.deletionDelaySeconds = deletionDelaySeconds
				m.setShardSizes(func(id protocol.ShardID) int64 { return testCopySize + int64(id) })
				m.runSeconds(5)
				m.requireShortShards(18, 19, 20)
				interruptRelease(m)
				for range deletionDelaySeconds + 25 {
					m.runSeconds(1)
					m.requireShortShards(18, 19, 20)
				}
			})
		}
	}
}

func TestUnlistedCopyThatStaysOnlyDelaysARelease(t *testing.T) {
	m := newFillingModel(t, 20, 20_000, 100_000, 100_000)
	m.setShardSizes(func(id protocol.ShardID) int64 { return testCopySize + int64(id) })
	m.storedCopies[1000] = &storedCopy{copyLocation: copyLocation{shardID: 1, nodeID: 1}, unlistedReportCount: -1000}
	m.runSeconds(15)
	m.requireShortShards(17, 18, 19, 20)
}

// After an accepted data loss in shard 20, a node would not delete its unlisted copy.
func TestReleaseDoesNotWaitForTheDeletionOfAKeptCopy(t *testing.T) {
	m := newFillingModel(t, 20, 22_000, 100_000, 100_000)
	m.setShardSizes(func(id protocol.ShardID) int64 { return testCopySize + int64(id) })
	m.shardSizes[20] = 4 * testCopySize
	m.state.GetShard(20).LastKeptCopyId = 1000
	m.runSeconds(40)
	m.requireShortShards(16, 17, 18, 19)
}

// The copies have left in_sync for other files, or while their node was down. The deletion of a few lets the others catch up.
func TestFullNodeGivesUpItsLargestRecoveringCopies(t *testing.T) {
	m := newFillingModel(t, 20, 100_000, 100_000, 100_000)
	m.setShardSizes(func(id protocol.ShardID) int64 { return testCopySize + int64(id) })
	m.capacities[1] = -1
	m.runSeconds(20)
	m.capacities[1] = 20_000
	m.runSeconds(30)
	if m.requireShortShards(18, 19, 20); m.moveCount != 0 {
		t.Fatalf("moveCount=%d, expected that the other copies catch up", m.moveCount)
	}
}

func TestFullNodeKeepsItsRecoveringCopiesWhileAnotherMemberIsDown(t *testing.T) {
	m := newFillingModel(t, 20, 100_000, 100_000, 100_000)
	m.setShardSizes(func(protocol.ShardID) int64 { return testCopySize })
	m.capacities[1] = -1
	m.runSeconds(20)
	m.setLiveness(2, false)
	m.capacities[1] = 19_000
	m.runSeconds(30)
	for shard := range m.state.IterateShards {
		if shard.FindIntactCopy(1) == nil {
			t.Errorf("shard={%v}, expected a copy on node 1", shard)
		}
	}
}

func TestCopiesStayOnAFullDiskIfTheirDeletionWouldNotFreeIt(t *testing.T) {
	m := newFillingModel(t, 4, 100_000, 100_000, 100_000)
	m.setShardSizes(func(protocol.ShardID) int64 { return testCopySize })
	m.capacities[1] = -1 // Other files have filled the disk.
	m.runSeconds(20)
	m.requireShortShards(1, 2, 3, 4)
	m.capacities[1] = 100_000
	m.runSeconds(2)
	if m.requireShortShards(); m.moveCount != 0 {
		t.Fatalf("moveCount=%d, expected that the old copies catch up", m.moveCount)
	}
}

func TestNoCopyLeavesWhenAllDisksFillTogether(t *testing.T) {
	m := newFillingModel(t, 20, 19_000, 20_000, 20_000)
	m.setShardSizes(func(protocol.ShardID) int64 { return testCopySize })
	m.runSeconds(20)
	m.requireShortShards()
}

func TestRepairLeavesHeadroomOnItsTarget(t *testing.T) {
	// Node 1 has half of the 40 shards, and space for 10 more. Node 4, the other one in its rack, is lost.
	m := newFillingModel(t, 40, 30_500, 100_000, 100_000, 30_500, 100_000, 100_000)
	m.setShardSizes(func(protocol.ShardID) int64 { return testCopySize })
	m.runSeconds(2)
	m.downNodeID = 4
	m.planner.SetNodeCondition(4, placement.NodeCondition{NeedsRebuild: true})
	for shard := range m.state.IterateShards {
		if index := slices.IndexFunc(shard.InSync, func(member *protocol.Copy) bool { return member.NodeId == 4 }); index >= 0 {
			if shard.GetPrimary().NodeId == 4 {
				m.applyPlacements(&protocol.Placement{ShardId: shard.Id, ConfigVersion: shard.ConfigVersion, SuccessorCopyId: shard.InSync[(index+1)%3].Id})
				m.completeHandoffs()
			}
			m.applyPlacements(&protocol.Placement{
				ShardId: shard.Id, ConfigVersion: m.state.GetShard(shard.Id).ConfigVersion, FailedCopyIds: []protocol.CopyID{shard.InSync[index].Id},
			})
		}
	}
	m.runSeconds(20)
	if copyCounts, _ := clustertest.CountLoads(m.state); m.buildDiskReports()[1].AvailableSize != 3500 {
		t.Fatalf("copyCounts=%v, expected 27 on node 1, which leave a tenth of its capacity", copyCounts)
	}
}
