package cluster_test

import (
	"strings"
	"testing"

	"syncset/internal/core/cluster"
	"syncset/internal/core/cluster/clustertest"
	"syncset/internal/core/protocol"
)

func (f *fixture) buildSnapshotFloor(term, seqNo uint64) *protocol.Change {
	return clustertest.BuildAdminChange(f.state.BuildSnapshotFloorRequest(1, protocol.Position{Term: term, SeqNo: seqNo}))
}

// newFixtureWithSnapshot has a floor at 1:12, and three members that have restarted since.
func newFixtureWithSnapshot(t *testing.T) *fixture {
	f := newFixture(t, 2)
	f.expectApplied(f.buildSnapshotFloor(1, 12))
	f.expectApplied(f.buildSnapshotFloor(1, 5)) // A late request lowers nothing.
	for id := range uint64(3) {
		f.expectApplied(f.buildRegistration(id+1, id+1))
	}
	return f
}

func TestUnverifiedCandidateMustReachTheSnapshotFloor(t *testing.T) {
	f := newFixtureWithSnapshot(t)
	f.expectRefused(f.buildPromotion(1, map[uint64]uint64{1: 11, 2: 11}), "last snapshot")
	f.expectApplied(f.buildPromotion(3, map[uint64]uint64{1: 11, 3: 12}))
	// The unverified primary of term 2 need not have any later entry of term 1.
	f.expectRefused(f.buildSnapshotFloor(1, 13), "may not be in the log")
	f.expectRefused(f.buildSnapshotFloor(3, 14), "may not be in the log")
	f.expectApplied(f.buildSnapshotFloor(2, 13))
}

func TestAcceptanceOfDataLossClearsTheSnapshotFloor(t *testing.T) {
	f := newFixtureWithSnapshot(t)
	f.expectApplied(buildDataLossAcceptance(1))
	if floor := cluster.GetSnapshotFloor(f.getShard()); floor != (protocol.Position{}) {
		t.Errorf("floor=%s, expected none", floor)
	}
	f.expectRefused(f.buildSnapshotFloor(1, 13), "may not be in the log")
}

func TestRecoveryBelowTheSnapshotFloorStartsAHistory(t *testing.T) {
	base := newFixtureWithSnapshot(t).state
	recovery := cluster.RecoverState(base, buildReports(base), 0)
	if risks := strings.Join(recovery.Risks, "\n"); !strings.Contains(risks, "ends at 1:10, before a snapshot at 1:12") || recovery.State.GetShard(1).HistoryId == 0 {
		t.Errorf("risks=%q shard={%v}, expected the snapshot as a risk, and a new history", risks, recovery.State.GetShard(1))
	}
}
