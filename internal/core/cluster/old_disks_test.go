package cluster_test

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"syncset/internal/core/cluster"
	"syncset/internal/core/cluster/clustertest"
	"syncset/internal/core/protocol"
)

// recordStamp commits a heartbeat of the node's current incarnation, and returns its stamp.
func (f *fixture) recordStamp(node protocol.NodeID, position uint64) *protocol.DiskStamp {
	f.t.Helper()
	stamp := &protocol.DiskStamp{Incarnation: f.state.Nodes[node].Incarnation, LogPosition: position}
	stamps := &protocol.NodeStamps{Stamps: []*protocol.NodeStamp{{NodeId: node, Stamp: stamp}}}
	version := f.state.Version
	if f.expectApplied(&protocol.Change{Operation: &protocol.Change_RecordStamps{RecordStamps: stamps}}); f.state.Version != version {
		f.t.Fatalf("a stamp changed the state version from %d to %d", version, f.state.Version)
	}
	return stamp
}

func (f *fixture) buildStampedRegistration(node protocol.NodeID, stamp *protocol.DiskStamp) *protocol.Change {
	change := f.buildRegistration(node, node)
	request := change.GetRegisterNode()
	request.Stamp, request.SavedIncarnation, request.ExpectedIncarnation = stamp, stamp.Incarnation, f.state.Nodes[node].Incarnation
	return change
}

// expectMark restarts the node of copy id with stamp.
func (f *fixture) expectMark(id uint64, stamp *protocol.DiskStamp, isExpected bool) {
	f.t.Helper()
	f.expectApplied(f.buildStampedRegistration(id, stamp))
	if isMarked := f.state.IsCopyMarked(f.getShard().FindMember(id)); isMarked != isExpected {
		f.t.Fatalf("stamp {%v} gives isMarked=%t on node {%v}", stamp, isMarked, f.state.Nodes[id])
	}
}

func buildStampAt(stamp *protocol.DiskStamp, position uint64) *protocol.DiskStamp {
	return &protocol.DiskStamp{Incarnation: stamp.Incarnation, LogPosition: position}
}

// restoreOldDisks restarts each node on an image that lacks recorded writes.
func (f *fixture) restoreOldDisks(nodes ...protocol.NodeID) {
	f.t.Helper()
	for _, node := range nodes {
		f.expectMark(node, buildStampAt(f.recordStamp(node, 100), 40), true)
	}
}

func TestPromotionNeedsOneUnmarkedWitness(t *testing.T) {
	f := newFixture(t, 2)
	f.restoreOldDisks(1, 2)
	f.expectMark(3, f.recordStamp(3, 100), false)
	f.expectRefused(f.buildPromotion(1, map[uint64]uint64{1: 5, 2: 5}), "old disk")
	f.expectRefused(f.buildPromotion(1, map[uint64]uint64{1: 5, 3: 10}), "highest")
	f.expectApplied(f.buildPromotion(3, map[uint64]uint64{1: 5, 2: 5, 3: 10}))
	f.expectApplied(f.buildAddition(1))
	if shard := f.getShard(); f.state.IsCopyMarked(shard.FindMember(1)) || !f.state.IsCopyMarked(shard.FindMember(2)) {
		t.Errorf("shard is {%v}, expected a mark only on the unverified copy 2", shard)
	}
}

func TestMarkedCopyIsAWitnessAndACandidate(t *testing.T) {
	for candidate, lastSeqNos := range map[uint64]map[uint64]uint64{1: {1: 11, 2: 10}, 2: {1: 5, 2: 10}} {
		f := newFixture(t, 1)
		f.restoreOldDisks(1)
		f.expectMark(2, f.recordStamp(2, 100), false)
		f.expectApplied(f.buildPromotion(candidate, lastSeqNos))
	}
}

func TestOnlyTheDisplacedDirectoryClearsAMarkByRestarting(t *testing.T) {
	f := newFixture(t, 2)
	current := f.recordStamp(1, 100)
	f.expectMark(1, buildStampAt(current, 40), true)
	f.expectMark(1, buildStampAt(current, 40), true) // It had not saved its incarnation.
	image := f.recordStamp(1, 200)
	f.expectMark(1, image, true)
	f.expectMark(1, buildStampAt(current, 20), true)
	f.expectMark(1, image, true)
	f.expectMark(1, buildStampAt(current, cluster.UnknownLogPosition), true)
	f.expectMark(1, current, false)
	f.expectMark(1, current, false)
	f.expectMark(1, f.recordStamp(1, 0), false)
	f.expectMark(1, image, true)
}

func TestDamagedLogIsJudgedOnlyByItsIncarnation(t *testing.T) {
	f := newFixture(t, 2)
	damaged := buildStampAt(f.recordStamp(1, 100), cluster.UnknownLogPosition)
	f.expectMark(1, damaged, false)
	f.recordStamp(1, 0)
	f.expectMark(1, damaged, true)

	f.recordStamp(2, 100)
	if f.expectApplied(f.buildRegistration(2, 2)); f.state.Nodes[2].OldDisk != nil {
		t.Errorf("a registration without a stamp gives {%v}", f.state.Nodes[2])
	}
}

func TestDelayedRegistrationIsRefused(t *testing.T) {
	f := newFixture(t, 2)
	stamp := f.recordStamp(1, 100)
	delayed := f.buildStampedRegistration(1, stamp)
	f.expectMark(1, stamp, false)
	f.recordStamp(1, 200)
	if result := f.applyChanges(delayed)[0]; result.Error == 0 || result.CurrentIncarnation != f.state.Nodes[1].Incarnation || f.state.Nodes[1].OldDisk != nil {
		t.Errorf("result={%v} node={%v}, expected a refusal with the current incarnation", result, f.state.Nodes[1])
	}
}

func TestDataLossAcceptanceClearsTheMark(t *testing.T) {
	f := newFixture(t, 0)
	f.restoreOldDisks(1)
	f.expectRefused(f.buildPromotion(1, map[uint64]uint64{1: 5}), "outdated")
	f.expectApplied(buildDataLossAcceptance(1))
	f.expectMark(1, f.recordStamp(1, 0), false)
	f.expectApplied(f.buildPromotion(1, map[uint64]uint64{1: 5}))
}

func TestRecoveryReportsAShardWithOnlyMarkedCopies(t *testing.T) {
	f := newFixture(t, 2)
	f.restoreOldDisks(1, 2)
	if risks := cluster.RecoverState(f.state, buildReports(f.state), 0).Risks; len(risks) != 0 {
		t.Errorf("risks=%q, expected none beside an intact copy", risks)
	}
	f.restoreOldDisks(3)
	if risks := cluster.RecoverState(f.state, buildReports(f.state), 0).Risks; len(risks) != 3 || !strings.Contains(risks[0], "outdated") {
		t.Errorf("risks=%q, expected one for each old disk", risks)
	}
}

func TestRecoveredPrimaryThatBecomesTheSoleMemberIsNotMarked(t *testing.T) {
	f := newFixture(t, 1)
	stamp := &protocol.DiskStamp{Incarnation: f.state.Nodes[1].Incarnation}
	reports := buildReports(f.state)
	reports[3].Copies = nil
	snapshot := cluster.RecoverState(f.state, reports, 0).State.BuildSnapshot()
	shard := snapshot.Shards[0]
	shard.InSync, shard.MinInSyncCopies, shard.TargetCopyCount = shard.InSync[:1], 1, 1
	f.replaceState(cluster.BuildState(snapshot))
	f.expectMark(1, stamp, false)
}

func TestOnlyControllerSnapshotsHaveStamps(t *testing.T) {
	f := newFixture(t, 2)
	stamp := f.recordStamp(1, 100)
	f.recordStamp(1, 99)
	restored, _, err := cluster.ApplyDelta(nil, f.state.BuildControllerSnapshot())
	if err != nil || !proto.Equal(restored.GetRecordedStamp(1), stamp) || f.state.BuildSnapshot().Stamps != nil {
		t.Errorf("err=%v stamp={%v}, expected {%v} and none in a node's snapshot", err, restored.GetRecordedStamp(1), stamp)
	}
}

func TestStampsHaveNoEffectBeforeTheirVersion(t *testing.T) {
	state := cluster.BuildState(&protocol.StateDelta{ClusterId: "c", Version: 1, ClusterVersion: cluster.Version4, Nodes: []*protocol.Node{{Id: 1, Name: "node1", Incarnation: 5}}})
	stamps := &protocol.NodeStamps{Stamps: []*protocol.NodeStamp{{NodeId: 1, Stamp: &protocol.DiskStamp{Incarnation: 5}}}}
	registration := clustertest.BuildRegistration(1, 1, 1, 7)
	registration.GetRegisterNode().Stamp = &protocol.DiskStamp{Incarnation: 2}
	state, _, results := cluster.Apply(state, &protocol.Command{Changes: []*protocol.Change{{Operation: &protocol.Change_RecordStamps{RecordStamps: stamps}}, registration}})
	// Release 0.4.0 keeps the unknown fields of a registration in the record.
	if node := state.Nodes[1]; results[0].Error == 0 || results[1].Error != 0 || node.OldDisk != nil || node.Stamp == nil {
		t.Errorf("results=%v node={%v}, expected no stamps and a plain registration", results, node)
	}
}

// buildStampedReports is buildReports from directories that have saved their current incarnations.
func buildStampedReports(state *cluster.State) map[protocol.NodeID]*protocol.RecoveryReport {
	reports := buildReports(state)
	for id, report := range reports {
		report.Node.SavedIncarnation = state.Nodes[id].Incarnation
		report.Node.Stamp = &protocol.DiskStamp{Incarnation: report.Node.SavedIncarnation, LogPosition: 500}
	}
	return reports
}

func TestRecoveryClearsTheMarkOfAMemberWithTheWholeLog(t *testing.T) {
	f := newFixture(t, 1)
	f.restoreOldDisks(2)
	reports := buildStampedReports(f.state)
	reports[3].Copies = nil
	f.replaceState(cluster.RecoverState(f.state, reports, 0).State)
	f.restoreOldDisks(1)
	f.expectApplied(f.buildPromotion(2, map[uint64]uint64{1: 5, 2: 10}))
}

func TestRecoveryKeepsAMarkedMemberFromJustifyingAShorterLog(t *testing.T) {
	snapshot := newFixture(t, 2).state.BuildSnapshot()
	snapshot.Shards[0].MinInSyncCopies = 3
	for _, node := range snapshot.Nodes[1:3] { // A displaced directory has returned, so the range does not begin at zero.
		node.OldDisk = &protocol.OldDisk{FirstIncarnation: node.Incarnation + 1, MarkedRanges: []*protocol.IncarnationRange{{First: node.Incarnation, End: node.Incarnation + 1}}}
		node.Incarnation++
	}
	f := newFixture(t, 2)
	f.replaceState(cluster.BuildState(snapshot))
	reports := buildStampedReports(f.state)
	reports[2].Copies[0].LastSeqNo, reports[3].Copies[0].LastSeqNo = 5, 5
	f.replaceState(cluster.RecoverState(f.state, reports, 0).State)
	promotion := f.buildPromotion(2, map[uint64]uint64{2: 5, 3: 5})
	for _, reply := range promotion.GetPromote().Replies {
		reply.LastTerm = 1
	}
	f.expectRefused(promotion, "old disk")
}

func TestAcceptanceUnderAnUnsavedIncarnationMarksNoCopy(t *testing.T) {
	f := newFixture(t, 0)
	stamp := f.recordStamp(1, 100)
	f.expectMark(1, stamp, false)
	f.expectApplied(buildDataLossAcceptance(1))
	f.expectMark(1, stamp, false)
	f.expectApplied(f.buildPromotion(1, map[uint64]uint64{1: 5}))
}
