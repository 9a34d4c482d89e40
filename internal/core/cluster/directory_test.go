package cluster_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"syncset/internal/core/cluster"
	"syncset/internal/core/cluster/clustertest"
	"syncset/internal/core/protocol"
)

// copyDirectory returns the registration of a copy of the node's current directory at another address.
func (f *fixture) copyDirectory(id protocol.NodeID) *protocol.Node {
	request := proto.CloneOf(f.state.Nodes[id])
	request.SavedIncarnation, request.TransportAddress = request.Incarnation, "other:9300"
	return request
}

func (f *fixture) expectAdmission(request *protocol.Node, isExpected bool) {
	f.t.Helper()
	if err := f.state.CheckDirectory(request); (err == nil) != isExpected {
		f.t.Fatalf("CheckDirectory returned %v, expected admission=%t", err, isExpected)
	}
}

func TestOutdatedDirectoryDoesNotDisplaceTheCurrentOne(t *testing.T) {
	f := newFixture(t, 2)
	request, saved := f.copyDirectory(2), f.state
	f.expectAdmission(request, true)
	f.expectApplied(f.buildRegistration(2, 2))
	f.expectAdmission(request, true) // An earlier release may have registered from this directory without saving that.
	registration := f.buildRegistration(2, 2)
	registration.GetRegisterNode().MeshSessionId = 7
	f.expectApplied(registration)
	if !f.state.NeedsSaving(saved, 2) {
		t.Fatal("NeedsSaving=false for the node's new incarnation")
	}
	f.expectAdmission(request, false)
	f.expectApplied(f.buildAddition(2))
	f.expectApplied(f.buildLiveness(2, false))
	f.expectAdmission(request, false)

	oldDisk := proto.CloneOf(request)
	oldDisk.TransportAddress = f.state.Nodes[2].TransportAddress
	f.expectAdmission(oldDisk, true)
	f.expectApplied(f.buildRemoval(2))
	f.expectAdmission(request, true)
}

func TestReplacedNodeRegainsItsNameOnlyIfShardsNeedIt(t *testing.T) {
	f := newFixture(t, 2)
	request := f.copyDirectory(2)
	f.expectApplied(f.buildLiveness(2, false))
	f.expectApplied(f.buildRegistration(6, 2))
	f.expectApplied(f.buildLiveness(6, false))
	f.expectAdmission(request, true)
	f.expectApplied(f.buildRemoval(2))
	f.expectAdmission(request, false)
}

// The node may have acknowledged writes to the shard without replicas, although it has verified no other member.
func TestLeftoverOfASoleMemberIsRefusedAfterARecovery(t *testing.T) {
	f := newFixture(t, 2)
	f.createPlacedIndex("single")
	request, reports := f.copyDirectory(1), buildReports(f.state)
	reports[1].Node.MeshSessionId = 7
	reports[1].Copies = append(reports[1].Copies, &protocol.CopyReport{ShardId: 2, CopyId: 4, LastTerm: 1, LastSeqNo: 10})
	f.replaceState(cluster.RecoverState(f.state, reports, 0).State)
	f.expectApplied(f.buildLiveness(1, false))
	f.expectAdmission(request, false)
}

func TestMovedNodeIsAdmittedIfItHasNotServedSinceARecovery(t *testing.T) {
	f := newFixture(t, 2)
	request, reports := f.copyDirectory(1), buildReports(f.state)
	reports[1].Node.MeshSessionId = 7
	f.replaceState(cluster.RecoverState(f.state, reports, 0).State)
	f.expectApplied(f.buildLiveness(1, false))
	f.expectAdmission(request, true)

	f.expectApplied(f.buildLiveness(1, true))
	f.expectApplied(f.buildAddition(2))
	f.expectApplied(f.buildLiveness(1, false))
	f.expectAdmission(request, false)
}

// registerDirectory restarts node 1 at its address, on a directory that has saved savedIncarnation. It returns the new incarnation.
func (f *fixture) registerDirectory(savedIncarnation uint64) uint64 {
	f.t.Helper()
	registration := f.buildRegistration(1, 1)
	registration.GetRegisterNode().MeshSessionId, registration.GetRegisterNode().SavedIncarnation = 7, savedIncarnation
	f.expectApplied(registration)
	return f.state.Nodes[1].Incarnation
}

func TestSoleMemberInAnOutdatedDirectoryIsNotPromoted(t *testing.T) {
	f := newFixture(t, 0)
	buildPromotion := func() *protocol.Change { return f.buildPromotion(1, map[uint64]uint64{1: 10}) }
	outdated := f.state.Nodes[1].Incarnation
	current := f.registerDirectory(outdated)
	f.expectApplied(buildPromotion())
	for range 2 { // At its second start, the outdated directory has the higher incarnation.
		outdated = f.registerDirectory(outdated)
		f.expectRefused(buildPromotion(), "outdated")
	}
	f.registerDirectory(current) // This process stops before it has saved its incarnation.
	f.registerDirectory(current)
	f.expectApplied(buildPromotion())

	outdated = f.registerDirectory(outdated)
	f.expectRefused(buildPromotion(), "outdated")
	f.expectApplied(buildDataLossAcceptance(1))
	f.registerDirectory(outdated)
	f.expectApplied(buildPromotion())
}

func TestCurrentDirectoryKeepsItsSoleMembersAfterAnImageHasServedAnother(t *testing.T) {
	f := newFixture(t, 0)
	expectOutdated := func(expected ...bool) {
		t.Helper()
		for index, isExpected := range expected {
			if isOutdated := f.state.HasOutdatedSoleMember(f.state.GetShard(uint64(index + 1))); isOutdated != isExpected {
				t.Fatalf("shard %d has isOutdated=%t on node {%v}", index+1, isOutdated, f.state.Nodes[1])
			}
		}
	}
	image := f.state.Nodes[1].Incarnation
	current := f.registerDirectory(image)
	f.expectApplied(f.buildPromotion(1, map[uint64]uint64{1: 10}))
	image = f.registerDirectory(image)
	f.expectApplied(clustertest.BuildIndexCreation("other", 1, 0))
	f.expectApplied(&protocol.Change{Operation: &protocol.Change_Place{Place: &protocol.Placement{ShardId: 2, ConfigVersion: 1, InitialNodeIds: []uint64{1}}}})
	expectOutdated(true, false)

	f.registerDirectory(current) // This process stops before it has saved its incarnation.
	expectOutdated(false, true)
	for range 2 {
		current = f.registerDirectory(current)
		expectOutdated(false, true)
	}
	f.registerDirectory(image)
	expectOutdated(true)
}

func TestRecoveryReportsASoleMemberInAnOutdatedDirectory(t *testing.T) {
	f := newFixture(t, 0)
	outdated := f.state.Nodes[1].Incarnation
	f.registerDirectory(outdated)
	f.expectApplied(f.buildPromotion(1, map[uint64]uint64{1: 10}))
	reports := buildReports(f.state)
	reports[1].Node.SavedIncarnation, reports[2].Copies, reports[3].Copies = outdated, nil, nil
	recovery := cluster.RecoverState(f.state, reports, 0)
	if len(recovery.Risks) != 1 || !recovery.State.IsPrimaryAvailable(recovery.State.GetShard(1)) {
		t.Errorf("risks=%q shard={%v}, expected one risk and an available primary", recovery.Risks, recovery.State.GetShard(1))
	}
}

func TestMovedSoleMemberIsAdmittedUntilItHasServedSinceARecovery(t *testing.T) {
	for _, hasReplicatedShard := range []bool{false, true} {
		f := newFixture(t, 0)
		request, reports := f.copyDirectory(1), buildReports(f.state)
		reports[1].Node.MeshSessionId, reports[1].Node.SavedIncarnation, reports[2].Copies, reports[3].Copies = 7, request.SavedIncarnation, nil, nil
		if hasReplicatedShard {
			f.expectApplied(clustertest.BuildIndexCreation("replicated", 1, 1))
			f.expectApplied(&protocol.Change{Operation: &protocol.Change_Place{Place: &protocol.Placement{ShardId: 2, ConfigVersion: 1, InitialNodeIds: []uint64{1, 2}}}})
			for id := uint64(1); id <= 2; id++ {
				reports[id].Copies = append(reports[id].Copies, &protocol.CopyReport{ShardId: 2, CopyId: 1 + id, LastTerm: 1, LastSeqNo: 10})
			}
		}
		f.replaceState(cluster.RecoverState(f.state, reports, 0).State)
		if f.state.IsPrimaryAvailable(f.getShard()) {
			t.Fatal("the sole member serves without a promotion")
		}
		f.expectApplied(f.buildLiveness(1, false))
		f.expectAdmission(request, true)
		f.expectApplied(f.buildPromotion(1, map[uint64]uint64{1: 10}))
		f.expectAdmission(request, false)
	}
}
