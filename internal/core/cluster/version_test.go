package cluster_test

import (
	"testing"

	"syncset/internal/core/cluster"
	"syncset/internal/core/cluster/clustertest"
	"syncset/internal/core/protocol"
)

func TestFinalizationExcludesNodesOfThePreviousRelease(t *testing.T) {
	f := newFixture(t, 0)
	f.replaceState(clustertest.BuildUnfinalizedCluster(2, 2))
	buildRollback := func(registrationID uint64) *protocol.Change {
		change := clustertest.BuildRegistration(2, 2, 2, registrationID)
		change.GetRegisterNode().MaxClusterVersion = cluster.PreviousVersion
		return change
	}
	preparation := clustertest.BuildFinalization()
	preparation.GetRaiseVersion().IsPreparation = true
	f.expectApplied(buildRollback(2))
	f.expectRefused(preparation, "node2")
	f.expectApplied(clustertest.BuildRegistration(2, 2, 2, 3))
	f.expectApplied(preparation)
	f.expectRefused(buildRollback(4), "does not support cluster version 6")
	wasFinalized := f.state.HasVersion(cluster.LatestVersion)
	if f.expectApplied(clustertest.BuildFinalization()); wasFinalized || !f.state.HasVersion(cluster.LatestVersion) {
		t.Errorf("finalized=%t after the preparation and %t after the second step, expected false and true", wasFinalized, f.state.HasVersion(cluster.LatestVersion))
	}
}

// A leader of version 1 committed a request that it could not decode, and stored this result.
func TestVersion1LogReplaysAnUnknownRequest(t *testing.T) {
	const expected = "admin operation <nil> does not change the cluster state"
	state := clustertest.BuildVersion1Cluster(1, 1)
	for _, request := range []*protocol.AdminRequest{{}, {Operation: &protocol.AdminRequest_FinalizeUpgrade{FinalizeUpgrade: true}}} {
		command := &protocol.Command{Changes: []*protocol.Change{clustertest.BuildAdminChange(request)}}
		_, delta, results := cluster.Apply(state, command)
		if err := cluster.CheckCommand(state, command); err != nil || results[0].ErrorReason != expected || delta.ClusterVersion+delta.RequiredVersion != 0 {
			t.Errorf("request {%v} gave err=%v and delta {%v}, expected the result %q and no version", request, err, delta, expected)
		}
	}
}

func TestOnlyVersion1PromotesWithOneVerifiedReply(t *testing.T) {
	state := clustertest.BuildVersion1Cluster(3, 3)
	// Copy 1 may be on an old disk, and copy 2 has never caught up.
	shard := &protocol.Shard{Id: 1, ConfigVersion: 1, InSync: []*protocol.Copy{{Id: 1, NodeId: 1, VerifiedIncarnation: 3}, {Id: 2, NodeId: 2}}}
	replies := []*protocol.SealReply{clustertest.BuildSealReply(state, shard, shard.InSync[0], 5), clustertest.BuildSealReply(state, shard, shard.InSync[1], 0)}
	converted, _, _ := cluster.Apply(state, &protocol.Command{Changes: []*protocol.Change{{Operation: &protocol.Change_LeaveVersion1{LeaveVersion1: true}}}})
	if replayed, current := state.CheckPromotion(shard, 1, replies), converted.CheckPromotion(shard, 1, replies); replayed != nil || current == nil {
		t.Errorf("CheckPromotion=%v in version 1 and %v in version 2, expected nil and a refusal", replayed, current)
	}
}
