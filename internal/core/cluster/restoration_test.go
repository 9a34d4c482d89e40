package cluster_test

import (
	"testing"

	"syncset/internal/core/cluster/clustertest"
	"syncset/internal/core/protocol"
)

func (f *fixture) buildRestoration(id protocol.CopyID) *protocol.Change {
	restoration := &protocol.Restoration{ShardId: 1, CopyId: id, ConfigVersion: f.getShard().ConfigVersion}
	return &protocol.Change{Operation: &protocol.Change_RestoreCopy{RestoreCopy: restoration}}
}

func TestRestoredPrimaryNeedsANewTerm(t *testing.T) {
	f := newFixture(t, 0)
	f.expectRefused(f.buildRestoration(1), "not a damaged member")
	stale := f.buildRestoration(1)
	f.expectApplied(buildDamageReport(1))
	f.expectRefused(stale, "config_version")
	f.expectApplied(f.buildRestoration(1))
	if f.state.IsPrimaryAvailable(f.getShard()) {
		t.Fatal("the restored primary has resumed its term")
	}
	f.expectApplied(f.buildPromotion(1, map[uint64]uint64{1: 5}))
	f.expectShard("term=2 primary=1 in_sync=[1@1] recovering=[]")
}

func TestRestoredSuccessorNeedsANewTerm(t *testing.T) {
	f := newFixture(t, 2)
	f.expectApplied(f.buildPlacement(&protocol.Placement{SuccessorCopyId: 2}))
	f.expectApplied(buildDamageReport(2))
	f.expectApplied(f.buildRestoration(2))
	f.expectShard("term=2 primary=2 in_sync=[1@1 2@2 3@3] recovering=[]")
	if f.state.IsPrimaryAvailable(f.getShard()) {
		t.Fatal("the restored successor has resumed its term")
	}
}

func TestAcceptanceOfDataLossKeepsEarlierCopiesUntilTheyAreDiscarded(t *testing.T) {
	f := newFixture(t, 2)
	f.applyChanges(f.buildLiveness(1, false))
	f.expectApplied(buildDataLossAcceptance(4))
	if id := f.getShard().LastKeptCopyId; id != 3 {
		t.Fatalf("LastKeptCopyId=%d, expected 3", id)
	}
	f.expectApplied(clustertest.BuildAdminChange(&protocol.AdminRequest{Operation: &protocol.AdminRequest_DiscardKeptCopies{DiscardKeptCopies: 1}}))
	if id := f.getShard().LastKeptCopyId; id != 0 {
		t.Fatalf("LastKeptCopyId=%d, expected 0", id)
	}
}

// The restarted primary may have an old disk, which an empty member cannot reveal.
func TestMemberThatWasNeverVerifiedConfirmsNoLog(t *testing.T) {
	f := newFixture(t, 2)
	f.applyChanges(f.buildLiveness(1, false), f.buildLiveness(2, false))
	f.expectApplied(buildDataLossAcceptance(3))
	f.applyChanges(f.buildRegistration(1, 1), f.buildRegistration(3, 3))
	f.expectRefused(f.buildPromotion(3, map[uint64]uint64{3: 5, 4: 0}), "two members")
}
