package cluster_test

import (
	"testing"

	"syncset/internal/core/cluster"
	"syncset/internal/core/cluster/clustertest"
	"syncset/internal/core/protocol"
)

func TestRemovedMemberKeepsItsIDAndReturns(t *testing.T) {
	f := newFixture(t, 2)
	removal := f.buildRemoval(3)
	f.expectApplied(removal)
	f.expectShard("term=1 primary=1 in_sync=[1@1 2@2] recovering=[3@3]")
	if health := f.state.GetShardHealth(f.getShard()); health != cluster.HealthYellow {
		t.Fatalf("health=%s, expected yellow", health)
	}
	f.expectApplied(f.buildAddition(3))
	f.expectRefused(removal, "config_version")
	f.expectShard("term=1 primary=1 in_sync=[1@1 2@2 3@3] recovering=[]")
}

func TestFailedMembersStayUntilTheirReplacementIsAdded(t *testing.T) {
	f := newFixture(t, 2)
	f.expectApplied(f.buildRemoval(2, 3))
	f.expectApplied(f.buildPlacement(&protocol.Placement{AddedNodeIds: []uint64{4}}))
	f.expectShard("term=1 primary=1 in_sync=[1@1 2@2:failed 3@3:failed] recovering=[4@4]")
	f.expectApplied(f.buildAddition(4))
	f.expectShard("term=1 primary=1 in_sync=[1@1 4@4] recovering=[2@2 3@3]")
}

func TestAdditionForAnEarlierIncarnationIsSkipped(t *testing.T) {
	f := newFixture(t, 2)
	f.expectApplied(f.buildRemoval(3))
	addition := f.buildAddition(3)
	f.expectApplied(f.buildRegistration(3, 3))
	f.expectApplied(addition)
	f.expectShard("term=1 primary=1 in_sync=[1@1 2@2] recovering=[3@3]")
}

func TestDeposedOrRestartedPrimaryCannotChangeTheShard(t *testing.T) {
	f := newFixture(t, 2)
	f.expectApplied(f.buildRegistration(1, 1))
	f.expectRefused(f.buildRemoval(2), "has ended")
	f.expectApplied(f.buildPromotion(2, map[uint64]uint64{2: 5, 3: 5}))
	removal := f.buildRemoval(3)
	removal.GetChangeShard().PrimaryTerm = 1
	f.expectRefused(removal, "has ended")
}

func TestHandoffRecordsTheTermOnlyAtTheRequestOfTheSuccessor(t *testing.T) {
	f := newFixture(t, 2)
	f.expectApplied(f.buildRegistration(3, 3))
	for _, successorID := range []uint64{1, 3, 9} {
		f.expectRefused(f.buildPlacement(&protocol.Placement{SuccessorCopyId: successorID}), "not a started replica")
	}
	f.expectApplied(f.buildPlacement(&protocol.Placement{SuccessorCopyId: 2}))
	f.expectApplied(f.buildPlacement(&protocol.Placement{FailedCopyIds: []uint64{2}, DroppedCopyIds: []uint64{2}}))
	f.expectRefused(f.buildRemoval(2), "has ended")
	f.expectShard("term=1 primary=1 in_sync=[1@1 2@2 3@3] recovering=[]")
	request := f.buildRemoval(1)
	request.GetChangeShard().PrimaryTerm = 2
	f.expectApplied(request)
	f.expectShard("term=2 primary=2 in_sync=[2@2 3@3] recovering=[1@1]")
}

func TestPromotionConditions(t *testing.T) {
	for _, test := range []struct {
		name           string
		restartedNodes []uint64
		candidate      uint64
		lastSeqNos     map[uint64]uint64
		expectedShard  string
		expectedReason string
	}{
		{name: "verified with a shorter log", candidate: 2, lastSeqNos: map[uint64]uint64{2: 5, 3: 9},
			expectedShard: "term=2 primary=2 in_sync=[2@2 3@3] recovering=[1@1]"},
		{name: "lone survivor keeps in_sync", candidate: 2, lastSeqNos: map[uint64]uint64{2: 5},
			expectedShard: "term=2 primary=2 in_sync=[1@1 2@2 3@3] recovering=[]"},
		{name: "restarted primary gets a new term", restartedNodes: []uint64{1, 2}, candidate: 1, lastSeqNos: map[uint64]uint64{1: 9, 2: 9},
			expectedShard: "term=2 primary=1 in_sync=[1@1 2@2] recovering=[3@3]"},
		{name: "unverified alone", restartedNodes: []uint64{2}, candidate: 2, lastSeqNos: map[uint64]uint64{2: 5}, expectedReason: "two members"},
		{name: "unverified with a shorter log", restartedNodes: []uint64{2}, candidate: 2, lastSeqNos: map[uint64]uint64{2: 5, 3: 9}, expectedReason: "highest"},
		{name: "not sealed", candidate: 2, lastSeqNos: map[uint64]uint64{3: 9}, expectedReason: "no seal reply"},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := newFixture(t, 2)
			for _, id := range test.restartedNodes {
				f.expectApplied(f.buildRegistration(id, id))
			}
			if test.expectedReason != "" {
				f.expectRefused(f.buildPromotion(test.candidate, test.lastSeqNos), test.expectedReason)
				return
			}
			f.expectApplied(f.buildPromotion(test.candidate, test.lastSeqNos))
			f.expectShard(test.expectedShard)
			for _, id := range test.restartedNodes {
				if isVerified := f.state.IsCopyVerified(f.getShard().FindCopy(id)); isVerified != (id == test.candidate) {
					t.Fatalf("copy %d has isVerified=%t, expected only the candidate to become verified", id, isVerified)
				}
			}
		})
	}
}

func TestPromotionRejectsInvalidReplies(t *testing.T) {
	f := newFixture(t, 2)
	promotion := f.buildPromotion(2, map[uint64]uint64{2: 5, 3: 5})
	f.expectApplied(f.buildRegistration(3, 3))
	f.expectRefused(promotion, "copy 3")

	promotion = f.buildPromotion(3, map[uint64]uint64{3: 5})
	promotion.GetPromote().Replies = append(promotion.GetPromote().Replies, promotion.GetPromote().Replies[0])
	f.expectRefused(promotion, "repeated")

	promotion = f.buildPromotion(2, map[uint64]uint64{2: 5})
	f.expectApplied(f.buildRemoval(3))
	f.expectRefused(promotion, "config_version")
	f.expectRefused(f.buildPromotion(3, map[uint64]uint64{2: 5, 3: 9}), "copy 3")
}

func TestDamagedCopiesAreRebuiltAndNeverPromoted(t *testing.T) {
	f := newFixture(t, 2)
	f.expectApplied(buildDamageReport(3))
	f.expectApplied(buildDamageReport(4))
	f.expectApplied(buildDamageReport(2))
	f.expectApplied(f.buildAddition(2))
	f.expectShard("term=1 primary=1 in_sync=[1@1 2@2:failed:damaged] recovering=[5@3 6@2]")
	f.expectRefused(f.buildPromotion(2, map[uint64]uint64{2: 5}), "copy 2")
	f.expectApplied(f.buildAddition(6))
	f.expectApplied(buildDamageReport(1))
	f.expectApplied(f.buildPromotion(6, map[uint64]uint64{6: 5}))
	f.expectShard("term=2 primary=6 in_sync=[1@1:failed:damaged 6@2] recovering=[5@3 7@1]")
}

func TestLastCopyIsNeverDropped(t *testing.T) {
	f := newFixture(t, 0)
	f.expectApplied(buildDamageReport(1))
	f.expectApplied(f.buildPlacement(&protocol.Placement{FailedCopyIds: []uint64{1}, DroppedCopyIds: []uint64{1}}))
	f.expectShard("term=1 primary=1 in_sync=[1@1:damaged] recovering=[]")
}

func TestMemberIsNotDroppedInFavorOfUnverifiedOnes(t *testing.T) {
	f := newFixture(t, 2)
	f.expectApplied(f.buildRegistration(2, 2))
	f.expectApplied(f.buildPlacement(&protocol.Placement{DroppedCopyIds: []uint64{3}}))
	f.expectShard("term=1 primary=1 in_sync=[1@1 2@2 3@3] recovering=[]")
}

func TestAcceptDataLossPromotesAStaleCopy(t *testing.T) {
	f := newFixture(t, 2)
	f.expectApplied(f.buildRemoval(3))
	f.expectRefused(buildDataLossAcceptance(3), "available primary")
	f.applyChanges(f.buildLiveness(1, false), f.buildLiveness(2, false))
	f.expectRefused(buildDataLossAcceptance(2), "not alive")
	f.expectApplied(buildDataLossAcceptance(3))
	f.expectShard("term=2 primary=3 in_sync=[3@3 4@1:failed] recovering=[]")
	f.expectRefused(f.buildPromotion(4, map[uint64]uint64{4: 0}), "two members")
}

func TestMinInSyncCopiesFollowsTheReplicaCount(t *testing.T) {
	f := newFixture(t, 0)
	expectMinimum := func(expected uint32) {
		t.Helper()
		if actual := f.getShard().MinInSyncCopies; actual != expected {
			t.Fatalf("min_in_sync_copies=%d, expected %d", actual, expected)
		}
	}
	f.expectApplied(clustertest.BuildIndexUpdate("scans", 1, 2))
	expectMinimum(1)
	f.expectApplied(f.buildPlacement(&protocol.Placement{AddedNodeIds: []uint64{2}}))
	f.expectApplied(f.buildAddition(2))
	expectMinimum(2)
	f.expectApplied(f.buildRemoval(2))
	f.expectApplied(clustertest.BuildIndexUpdate("scans", 1, 0))
	expectMinimum(1)
	f.expectShard("term=1 primary=1 in_sync=[1@1] recovering=[2@2]")
}
