package cluster_test

import (
	"testing"

	"syncset/internal/core/cluster"
	"syncset/internal/core/cluster/clustertest"
	"syncset/internal/core/lineage"
	"syncset/internal/core/protocol"
)

// recoverWithLogCopy recovers shard 1 from its complete copies at 1:10 and a log copy at 1:20 on node 4.
func recoverWithLogCopy(t *testing.T, base *cluster.State) *fixture {
	reports, noop := buildReports(base), protocol.LineageElement{Position: protocol.Position{Term: 1, SeqNo: 1}, ID: protocol.NewTermID([]byte("0123456789abcdef"))}
	reports[4].Copies = []*protocol.CopyReport{{
		ShardId: 1, CopyId: 4, LastTerm: 1, LastSeqNo: 20, LogStart: lineage.New(noop, protocol.Position{Term: 1, SeqNo: 10}).EncodeLogStart(),
	}}
	for _, report := range reports {
		report.Node.MeshSessionId = 1
		for _, stored := range report.Copies {
			stored.TermStarts = []*protocol.TermStart{{Term: 1, SeqNo: 1, Id: []byte("0123456789abcdef")}}
		}
	}
	state := cluster.RecoverState(base, reports, 0).State
	f := &fixture{t: t, state: state, follower: state, registrationID: 100}
	f.expectShard("term=67108865 primary=1 in_sync=[1@1 4@4] recovering=[2@2 3@3]")
	return f
}

func TestLogCopyMovesBeforeItHasSavedTheIncarnationOfARecovery(t *testing.T) {
	base := newFixture(t, 2).state
	f := recoverWithLogCopy(t, base)
	f.expectApplied(f.buildLiveness(4, false))
	moved := clustertest.BuildRegistration(4, 4, fixtureRackCount, 101).GetRegisterNode()
	moved.TransportAddress, moved.SavedIncarnation = "moved:1", base.Nodes[4].Incarnation
	if err := f.state.CheckDirectory(moved); err != nil {
		t.Errorf("CheckDirectory returned %v, expected nil", err)
	}
}

func TestRecoveredCopyIsPromotedOnlyAfterItsFetch(t *testing.T) {
	f := recoverWithLogCopy(t, newFixture(t, 2).state)
	buildPromotion := func(lastSeqNos map[uint64]uint64) *protocol.Change {
		change := f.buildPromotion(1, lastSeqNos)
		for _, reply := range change.GetPromote().Replies {
			reply.LastTerm = 1
		}
		return change
	}
	f.expectRefused(buildPromotion(map[uint64]uint64{1: 10}), "two members")
	f.expectRefused(buildPromotion(map[uint64]uint64{1: 10, 4: 20}), "highest position")
	// After a restart, the log copy may be on an old disk, so only its reported position is enough.
	f.expectApplied(f.buildRegistration(4, 4))
	f.expectRefused(buildPromotion(map[uint64]uint64{1: 15, 4: 15}), "two members")
	f.expectApplied(buildPromotion(map[uint64]uint64{1: 20, 4: 20}))
	f.expectShard("term=67108866 primary=1 in_sync=[1@1 4@4] recovering=[]")
}
