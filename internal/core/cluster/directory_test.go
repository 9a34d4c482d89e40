package cluster_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"syncset/internal/core/cluster"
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
