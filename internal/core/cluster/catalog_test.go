package cluster_test

import (
	"testing"

	"syncset/internal/core/cluster/clustertest"
	"syncset/internal/core/protocol"
)

func buildDeletionProgress(fencedShardIDs ...uint64) *protocol.Change {
	return &protocol.Change{Operation: &protocol.Change_AdvanceDeletion{
		AdvanceDeletion: &protocol.DeletionProgress{IndexUuid: "scans", FencedShardIds: fencedShardIDs},
	}}
}

func TestDeletedIndexKeepsItsNameUntilItsShardsAreFenced(t *testing.T) {
	f := newFixture(t, 2)
	f.expectRefused(buildDeletionProgress(1), "is being deleted")
	for range 2 {
		f.expectApplied(clustertest.BuildIndexDeletion("scans"))
		f.expectApplied(buildDeletionProgress(2))
		if index := f.state.Indices["scans"]; index == nil || f.getShard() != nil || clustertest.IsShardFenced(index, 1) {
			t.Fatalf("index={%v} shard={%v}, expected shard 1 to be deleted and unfenced", index, f.getShard())
		}
		f.expectRefused(clustertest.BuildIndexCreation("scans", 1, 2), "already exists")
		f.expectRefused(clustertest.BuildIndexUpdate("scans", 1, 1), "no index")
	}
	f.expectApplied(buildDeletionProgress(1))
	f.expectApplied(clustertest.BuildIndexCreation("scans", 1, 2))
}

func TestDeletionOfEarlierVersionReplaysInOneStep(t *testing.T) {
	f := newFixture(t, 2)
	f.expectApplied(clustertest.BuildAdminChange(&protocol.AdminRequest{
		Operation: &protocol.AdminRequest_DeleteIndexWithoutFencing{DeleteIndexWithoutFencing: "scans"},
	}))
	f.expectApplied(clustertest.BuildIndexCreation("scans", 1, 2))
}

func TestWitnessEpochsDoNotOverlap(t *testing.T) {
	f := newFixture(t, 2)
	buildEpoch := func(epoch uint64, nodes ...uint64) *protocol.Change {
		layout := &protocol.WitnessLayout{Epoch: epoch, Groups: []*protocol.WitnessGroup{{NodeIds: nodes}}}
		return &protocol.Change{Operation: &protocol.Change_StartWitnessEpoch{StartWitnessEpoch: layout}}
	}
	buildConfirmation := func(epoch uint64) *protocol.Change {
		return &protocol.Change{Operation: &protocol.Change_ConfirmWitnessEpoch{ConfirmWitnessEpoch: epoch}}
	}
	firstVersion := f.state.GetIndexListVersion()
	f.expectRefused(buildEpoch(1), "empty")
	f.expectApplied(buildEpoch(1, 1, 2))
	f.expectRefused(buildEpoch(1, 3), "expected 2")
	f.expectApplied(buildEpoch(2, 3))
	f.expectRefused(buildConfirmation(1), "not current")
	f.expectRefused(buildEpoch(3, 4), "not confirmed")
	f.expectApplied(buildConfirmation(2))
	f.expectApplied(buildEpoch(3, 4))
	if version := f.state.GetIndexListVersion(); version != firstVersion+3 {
		t.Fatalf("catalog version=%d, expected %d", version, firstVersion+3)
	}
}

func TestSettingsUpdateIsConditional(t *testing.T) {
	f := newFixture(t, 0)
	first, second := clustertest.BuildIndexUpdate("scans", 1, 2), clustertest.BuildIndexUpdate("scans", 1, 0)
	first.GetAdmin().ExpectedSettings = f.state.Indices["scans"].Settings
	second.GetAdmin().ExpectedSettings = f.state.Indices["scans"].Settings
	f.expectApplied(first)
	f.expectRefused(second, "another request changed")
}

func TestEffectiveMinimumRisesWithTheMembers(t *testing.T) {
	f := newFixture(t, 0)
	expectMinimum := func(expected uint32) {
		t.Helper()
		if actual := f.state.GetEffectiveMinInSyncCopies(f.state.Indices["scans"]); actual != expected {
			t.Fatalf("effective min_in_sync_copies=%d, expected %d", actual, expected)
		}
	}
	f.expectApplied(clustertest.BuildIndexUpdate("scans", 1, 2))
	f.expectApplied(f.buildPlacement(&protocol.Placement{AddedNodeIds: []uint64{2}}))
	expectMinimum(1)
	f.expectApplied(f.buildAddition(2))
	expectMinimum(2)
}
