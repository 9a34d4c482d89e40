package cluster_test

import (
	"fmt"
	"strings"

	"google.golang.org/protobuf/proto"

	"syncset/internal/core/cluster"
	"syncset/internal/core/cluster/clustertest"
	"syncset/internal/core/protocol"
)

type failureReporter interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

// fixture has five nodes and shard 1, whose copy i is on node i and whose primary is copy 1. After
// each change it checks the invariants, and that a follower reaches the same state from the delta.
type fixture struct {
	t               failureReporter
	state, follower *cluster.State
	registrationID  uint64
	// leadershipID differs between the fixtures of two diverged histories.
	leadershipID uint64
}

const fixtureRackCount = 5

func newFixture(t failureReporter, replicaCount uint32) *fixture {
	state := clustertest.BuildCluster(5, fixtureRackCount)
	f := &fixture{t: t, state: state, follower: state, registrationID: 1}
	f.expectApplied(clustertest.BuildIndexCreation("scans", 1, replicaCount))
	f.expectApplied(f.buildPlacement(&protocol.Placement{InitialNodeIds: []uint64{1, 2, 3, 4, 5}[:replicaCount+1]}))
	return f
}

func (f *fixture) applyChanges(changes ...*protocol.Change) []*protocol.ChangeResult {
	f.t.Helper()
	before := proto.CloneOf(f.state.BuildSnapshot())
	next, delta, results := cluster.Apply(f.state, &protocol.Command{Changes: changes, LeadershipId: f.leadershipID})
	if !proto.Equal(before, f.state.BuildSnapshot()) {
		f.t.Fatalf("Apply modified its base state")
	}
	if err := clustertest.CheckTransition(f.state, next, delta); err != nil {
		f.t.Fatalf("%v", err)
	}
	if delta != nil {
		var err error
		if f.follower, _, err = cluster.ApplyDelta(f.follower, proto.CloneOf(delta)); err != nil {
			f.t.Fatalf("ApplyDelta: %v", err)
		}
	}
	if f.state = next; !proto.Equal(next.BuildSnapshot(), f.follower.BuildSnapshot()) {
		f.t.Fatalf("follower has %v, expected %v", f.follower.BuildSnapshot(), next.BuildSnapshot())
	}
	return results
}

func (f *fixture) expectApplied(change *protocol.Change) {
	f.t.Helper()
	if result := f.applyChanges(change)[0]; result.Error != 0 {
		f.t.Fatalf("change %v was refused: %v", change, result)
	}
}

func (f *fixture) expectRefused(change *protocol.Change, reasonPart string) {
	f.t.Helper()
	before := f.getShard()
	if result := f.applyChanges(change)[0]; result.Error == 0 || !strings.Contains(result.ErrorReason, reasonPart) || f.getShard() != before {
		f.t.Fatalf("change %v gave {%v}, expected a refusal containing %q and no effect", change, result, reasonPart)
	}
}

func (f *fixture) getShard() *protocol.Shard { return f.state.GetShard(1) }

// expectShard compares shard 1 with a description such as "term=1 primary=1 in_sync=[1@1 2@2:failed]
// recovering=[3@3]", where 2@2 is copy 2 on node 2.
func (f *fixture) expectShard(expected string) {
	f.t.Helper()
	describeCopies := func(copies []*protocol.Copy) (descriptions []string) {
		for _, listed := range copies {
			description := fmt.Sprintf("%d@%d", listed.Id, listed.NodeId)
			if listed.IsFailed {
				description += ":failed"
			}
			if listed.IsDamaged {
				description += ":damaged"
			}
			descriptions = append(descriptions, description)
		}
		return descriptions
	}
	shard := f.getShard()
	actual := fmt.Sprintf("term=%d primary=%d in_sync=%v recovering=%v",
		shard.PrimaryTerm, shard.PrimaryCopyId, describeCopies(shard.InSync), describeCopies(shard.Recovering))
	if actual != expected {
		f.t.Fatalf("shard is  %s\nexpected %s", actual, expected)
	}
}

func (f *fixture) buildRegistration(id, nameNumber uint64) *protocol.Change {
	f.registrationID++
	return clustertest.BuildRegistration(id, nameNumber, fixtureRackCount, f.registrationID)
}

func (f *fixture) buildLiveness(id uint64, isAlive bool) *protocol.Change {
	return &protocol.Change{Operation: &protocol.Change_SetLiveness{
		SetLiveness: &protocol.Liveness{NodeId: id, Incarnation: f.state.Nodes[id].GetIncarnation(), IsAlive: isAlive},
	}}
}

func (f *fixture) buildPlacement(placement *protocol.Placement) *protocol.Change {
	placement.ShardId, placement.ConfigVersion = 1, f.getShard().ConfigVersion
	return &protocol.Change{Operation: &protocol.Change_Place{Place: placement}}
}

func (f *fixture) buildShardChange(change *protocol.ShardChange, addedIDs ...uint64) *protocol.Change {
	shard := f.getShard()
	change.ShardId, change.ConfigVersion, change.PrimaryTerm = 1, shard.ConfigVersion, shard.PrimaryTerm
	for _, id := range addedIDs {
		incarnation := f.state.Nodes[shard.FindCopy(id).GetNodeId()].GetIncarnation()
		change.Additions = append(change.Additions, &protocol.Addition{CopyId: id, Incarnation: incarnation})
	}
	return &protocol.Change{Operation: &protocol.Change_ChangeShard{ChangeShard: change}}
}

func (f *fixture) buildRemoval(ids ...uint64) *protocol.Change {
	return f.buildShardChange(&protocol.ShardChange{Removals: ids})
}

func (f *fixture) buildAddition(ids ...uint64) *protocol.Change {
	return f.buildShardChange(&protocol.ShardChange{}, ids...)
}

// buildPromotion uses a seal reply from each copy in lastSeqNos, which is keyed by copy id.
func (f *fixture) buildPromotion(candidate uint64, lastSeqNos map[uint64]uint64) *protocol.Change {
	shard := f.getShard()
	promotion := &protocol.Promotion{ShardId: 1, ConfigVersion: shard.ConfigVersion, CandidateCopyId: candidate}
	for listed := range shard.IterateCopies {
		if lastSeqNo, hasReplied := lastSeqNos[listed.Id]; hasReplied {
			promotion.Replies = append(promotion.Replies, clustertest.BuildSealReply(f.state, shard, listed, lastSeqNo))
		}
	}
	return &protocol.Change{Operation: &protocol.Change_Promote{Promote: promotion}}
}

func buildDamageReport(id uint64) *protocol.Change {
	return &protocol.Change{Operation: &protocol.Change_ReportDamage{ReportDamage: &protocol.DamageReport{ShardId: 1, CopyId: id}}}
}

func buildDataLossAcceptance(node uint64) *protocol.Change {
	return clustertest.BuildAdminChange(&protocol.AdminRequest{
		Operation: &protocol.AdminRequest_AcceptDataLoss{AcceptDataLoss: &protocol.DataLossAcceptance{ShardId: 1, NodeId: node}},
	})
}
