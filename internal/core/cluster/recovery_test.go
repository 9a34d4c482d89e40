package cluster_test

import (
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"syncset/internal/core/cluster"
	"syncset/internal/core/cluster/clustertest"
	"syncset/internal/core/protocol"
)

// buildReports gives copy i of shard 1 on node i the position 1:10, and the other nodes no copy.
func buildReports(state *cluster.State) map[protocol.NodeID]*protocol.RecoveryReport {
	reports := map[protocol.NodeID]*protocol.RecoveryReport{}
	for id := range state.Nodes {
		reports[id] = &protocol.RecoveryReport{Node: clustertest.BuildRegistration(id, id, fixtureRackCount, 99).GetRegisterNode()}
		if id <= 3 {
			reports[id].Copies = []*protocol.CopyReport{{ShardId: 1, CopyId: id, LastTerm: 1, LastSeqNo: 10}}
		}
	}
	return reports
}

func TestRecoveryChoosesTheHighestIntactCopy(t *testing.T) {
	type reports = map[protocol.NodeID]*protocol.RecoveryReport
	for name, test := range map[string]struct {
		change func(reports)
		// expectedCopies lists the reported copies that remain, the primary first.
		expectedCopies []protocol.CopyID
		expectedRisk   string
	}{
		"equal positions": {func(reports) {}, []uint64{1, 2, 3}, ""},
		"longer log":      {func(r reports) { r[3].Copies[0].LastSeqNo++ }, []uint64{3, 1, 2}, ""},
		"higher term":     {func(r reports) { r[2].Copies[0].LastTerm, r[2].Copies[0].LastSeqNo = 2, 5 }, []uint64{2, 1, 3}, ""},
		"unsaved copy": {func(r reports) {
			r[4].Copies = []*protocol.CopyReport{{ShardId: 1, CopyId: 4, LastTerm: 1, LastSeqNo: 11}}
		}, []uint64{4, 1, 2}, ""},
		"equal damaged copy": {func(r reports) { r[1].Copies[0].IsDamaged = true }, []uint64{2, 3}, ""},
		"higher damaged copy": {func(r reports) { r[1].Copies[0].IsDamaged, r[1].Copies[0].LastSeqNo = true, 11 },
			[]uint64{2, 3}, "scans/0: the copy on node node1 is damaged, and ends at 1:11"},
		"unknown position": {func(r reports) { r[1].Copies[0].IsDamaged, r[1].Copies[0].IsPositionUnknown = true, true },
			[]uint64{2, 3}, "node1 is damaged, and its position is unknown"},
		"missing copy": {func(r reports) { r[1].Copies = nil }, []uint64{2, 3}, "the in-sync copy on node node1 is missing"},
		"missing node": {func(r reports) { delete(r, 5) }, []uint64{1, 2, 3}, "node5"},
		"unknown index": {func(r reports) { r[5].Copies = []*protocol.CopyReport{{ShardId: 2, CopyId: 9}} },
			[]uint64{1, 2, 3}, "copy 9 on node node5 belongs to an unknown index"},
	} {
		t.Run(name, func(t *testing.T) {
			base := newFixture(t, 2).state
			nodeReports := buildReports(base)
			test.change(nodeReports)
			recovery := cluster.RecoverState(base, nodeReports, 0)
			risks := strings.Join(append(recovery.Risks, recovery.MissingNodes...), "\n")
			if (risks == "") != (test.expectedRisk == "") || !strings.Contains(risks, test.expectedRisk) {
				t.Errorf("risks=%q, expected %q", risks, test.expectedRisk)
			}
			state, shard := recovery.State, recovery.State.GetShard(1)
			var copies []protocol.CopyID
			for listed := range shard.IterateCopies {
				if listed.Id < state.GetRecoveryID() {
					copies = append(copies, listed.Id)
				}
			}
			if !slices.Equal(copies, test.expectedCopies) || shard.PrimaryCopyId != copies[0] || !state.IsPrimaryAvailable(shard) {
				t.Errorf("shard={%v}, expected the copies %v and the first as an available primary", shard, test.expectedCopies)
			}
			if err := clustertest.CheckTransition(base, state, state.BuildSnapshot()); err != nil {
				t.Error(err)
			}
			if state.HasIssuedCopy(2, 9) || !state.HasIssuedCopy(1, 3) {
				t.Error("expected copy 9 of shard 2 to be unknown, and copy 3 of shard 1 to be known")
			}
		})
	}
}

// These reports follow a power cut during the creation of an index. They also follow if node 1 then acknowledged
// writes as the only member, and returned with an old disk.
func TestRecoveryNamesTheMissingMemberOfAnEmptyShard(t *testing.T) {
	base := newFixture(t, 2).state
	reports := buildReports(base)
	reports[1].Copies = nil
	for _, id := range []protocol.NodeID{2, 3} {
		reports[id].Copies = []*protocol.CopyReport{{ShardId: 1, CopyId: id}}
	}
	expectedRisks := []string{"scans/0: the in-sync copy on node node1 is missing"}
	if risks := cluster.RecoverState(base, reports, 0).Risks; !slices.Equal(risks, expectedRisks) {
		t.Errorf("risks=%q, expected %q", risks, expectedRisks)
	}
}

// The comparison of whole snapshots also covers fields that are added later.
func TestRecoveryKeepsEverythingButNodesShardsAndCounters(t *testing.T) {
	f := newFixture(t, 2)
	f.expectApplied(clustertest.BuildAdminChange(&protocol.AdminRequest{Operation: &protocol.AdminRequest_PutUser{PutUser: &protocol.User{Name: "scanner"}}}))
	expected, recovered := f.state.BuildSnapshot(), cluster.RecoverState(f.state, buildReports(f.state), 0).State.BuildSnapshot()
	for _, snapshot := range []*protocol.StateDelta{expected, recovered} {
		snapshot.Nodes, snapshot.Shards, snapshot.IdentifierGaps = nil, nil, nil
		snapshot.Version, snapshot.LastIncarnation, snapshot.LastShardId, snapshot.LastCopyId = 0, 0, 0, 0
	}
	if !proto.Equal(expected, recovered) {
		t.Errorf("recovered {%v}, expected {%v}", recovered, expected)
	}
}

func TestRecoveryDoesNotReviveDeletedIndex(t *testing.T) {
	f := newFixture(t, 2)
	saved := f.state
	f.expectApplied(clustertest.BuildIndexDeletion("scans"))
	if !f.state.NeedsSaving(saved, 1) || f.state.NeedsSaving(saved, 4) || f.state.NeedsSaving(f.state, 1) {
		t.Error("expected that exactly the members save the deletion, once")
	}
	if recovery := cluster.RecoverState(f.state, buildReports(f.state), 0); len(recovery.State.Indices)+len(recovery.Risks) > 0 {
		t.Errorf("indices=%v and risks=%q, expected none", recovery.State.Indices, recovery.Risks)
	}
}

// createPlacedIndex creates an index whose only copy is on node 1.
func (f *fixture) createPlacedIndex(name string) *protocol.Shard {
	f.expectApplied(clustertest.BuildIndexCreation(name, 1, 0))
	id := f.state.Indices[name].FirstShardId
	f.expectApplied(&protocol.Change{Operation: &protocol.Change_Place{Place: &protocol.Placement{ShardId: id, ConfigVersion: 1, InitialNodeIds: []uint64{1}}}})
	return f.state.GetShard(id)
}

func (f *fixture) replaceState(state *cluster.State) {
	f.state, f.follower = state, state
}

func TestResetReusesNoIdentifier(t *testing.T) {
	f := newFixture(t, 2)
	survivor := f.state
	lostShard := f.createPlacedIndex("a")
	lost := f.state
	// The second reset starts from the same backup one second later.
	for _, unixSeconds := range []uint64{1_800_000_000, 1_800_000_001} {
		f.replaceState(cluster.ResetIdentifiers(survivor, unixSeconds))
		shard, old := f.createPlacedIndex("b"), f.state.GetShard(1)
		if shard.Id <= lostShard.Id || shard.PrimaryCopyId <= lostShard.PrimaryCopyId || old.PrimaryTerm <= lost.GetShard(1).PrimaryTerm ||
			f.state.Nodes[1].Incarnation <= lost.Nodes[5].Incarnation || f.state.Version <= lost.Version || f.state.Version >= 1<<53 {
			t.Fatalf("state {%v} reuses a value of {%v}", f.state.BuildSnapshot(), lost.BuildSnapshot())
		}
		if f.state.HasIssuedCopy(lostShard.Id, lostShard.PrimaryCopyId) || f.state.IsCopyVerified(old.InSync[1]) || f.state.IsPrimaryAvailable(old) {
			t.Error("expected the lost copy to be unknown, and the survivor's members to be unverified")
		}
		if err := f.state.CheckContinuity(lost, 1, []*protocol.CopyReport{{ShardId: lostShard.Id, CopyId: lostShard.PrimaryCopyId}}); err != nil {
			t.Error(err)
		}
		lost, lostShard = f.state, shard
	}
}

func TestNodeDetectsLostChanges(t *testing.T) {
	f := newFixture(t, 2)
	old := f.state
	shard := f.createPlacedIndex("a")
	withIndex, copies := f.state, []*protocol.CopyReport{{ShardId: shard.Id, CopyId: shard.PrimaryCopyId, LastTerm: 1}}
	if !withIndex.NeedsSaving(old, 1) || withIndex.NeedsSaving(old, 2) {
		t.Error("expected that exactly the node with a copy saves the new index")
	}
	f.expectApplied(clustertest.BuildIndexDeletion("a"))
	withoutIndex := f.state
	f.replaceState(old)
	f.createPlacedIndex("b")
	for name, test := range map[string]struct {
		state, saved  *cluster.State
		copies        []*protocol.CopyReport
		expectedError string
	}{
		"later state":           {withoutIndex, withIndex, copies, ""},
		"lost index":            {old, withIndex, copies, "syncset recover-cluster"},
		"no saved state":        {old, nil, copies, "does not know copy"},
		"lost term":             {old, old, []*protocol.CopyReport{{ShardId: 1, CopyId: 1, LastTerm: 2}}, "in term 2"},
		"lost deletion":         {withIndex, withoutIndex, nil, "changed or deleted"},
		"reused shard id":       {f.state, withIndex, nil, "index [b] has the shard ids of index [a]"},
		"reused id, then reset": {cluster.ResetIdentifiers(f.state, 0), withIndex, copies, "belongs to index [a/a]"},
		"reused copy id":        {f.state, nil, []*protocol.CopyReport{{ShardId: 1, CopyId: shard.PrimaryCopyId}}, "but its id to shard 2"},
	} {
		if err := test.state.CheckContinuity(test.saved, 1, test.copies); (err == nil) != (test.expectedError == "") || err != nil && !strings.Contains(err.Error(), test.expectedError) {
			t.Errorf("%s: err=%v, expected %q", name, err, test.expectedError)
		}
	}
}

func TestRecoveryReportsDivergedHistoriesAndFollowsTheLongerOne(t *testing.T) {
	original, fork := newFixture(t, 2), newFixture(t, 2)
	original.leadershipID, fork.leadershipID = 1, 2
	original.expectApplied(original.buildRemoval(3))
	for range 3 {
		fork.expectApplied(fork.buildRegistration(5, 5))
	}
	fork.expectApplied(fork.buildPromotion(3, map[uint64]uint64{3: 4}))
	reports := buildReports(original.state)
	reports[3].Copies[0].LastTerm, reports[3].Copies[0].LastSeqNo = 2, 5
	recovery := cluster.RecoverFromSavedStates(map[protocol.NodeID]*cluster.State{1: original.state, 2: original.state, 3: fork.state}, reports, 0)
	if len(recovery.Risks) == 0 || !strings.Contains(recovery.Risks[0], "on node3 has diverged") {
		t.Errorf("risks=%q, expected the divergence of node3", recovery.Risks)
	}
	if shard := recovery.State.GetShard(1); shard.PrimaryCopyId != 1 || !shard.IsCopyKept(3, 3) {
		t.Errorf("shard={%v}, expected copy 1 as the primary, and copy 3 to be kept", shard)
	}
	predecessors := map[protocol.NodeID]*cluster.State{1: newFixture(t, 2).state, 3: fork.state}
	if risks := cluster.RecoverFromSavedStates(predecessors, reports, 0).Risks; len(risks) > 0 {
		t.Errorf("risks=%q, expected none for two states of one history", risks)
	}
	reports[1].Copies[0].CommittedSeqNo = 10
	if recovery := cluster.RecoverFromSavedStates(predecessors, reports, 0); len(recovery.Risks) > 0 || recovery.State.GetShard(1).PrimaryCopyId != 1 {
		t.Errorf("risks=%q and shard={%v}, expected copy 1, whose committed entries the later term lacks, as the primary", recovery.Risks, recovery.State.GetShard(1))
	}
}

func TestNodeWithAnUnsavedStateDoesNotMakeAForkLonger(t *testing.T) {
	ancestor, original, fork := newFixture(t, 2), newFixture(t, 2), newFixture(t, 2)
	original.leadershipID, fork.leadershipID = 1, 2
	original.expectApplied(original.buildRemoval(3))
	for range 3 {
		fork.expectApplied(fork.buildRegistration(5, 5))
	}
	fork.expectApplied(fork.buildPromotion(3, map[uint64]uint64{3: 4}))
	reports := buildReports(original.state)
	reports[3].Copies[0].LastTerm, reports[3].Copies[0].LastSeqNo = 2, 5
	recovery := cluster.RecoverFromSavedStates(map[protocol.NodeID]*cluster.State{1: original.state, 2: ancestor.state, 3: fork.state}, reports, 0)
	if len(recovery.Risks) == 0 || !strings.Contains(recovery.Risks[0], "on node3 has diverged") || recovery.State.GetShard(1).PrimaryCopyId != 1 {
		t.Errorf("risks=%q and shard={%v}, expected the divergence of node3, and copy 1 as the primary", recovery.Risks, recovery.State.GetShard(1))
	}
}

func TestRecoveryKeepsTheNameOfAReplacement(t *testing.T) {
	f := newFixture(t, 2)
	f.expectApplied(f.buildLiveness(5, false))
	f.expectApplied(f.buildRegistration(6, 5))
	f.expectApplied(&protocol.Change{Operation: &protocol.Change_DeleteReplacedNode{DeleteReplacedNode: 5}})
	reports := buildReports(f.state)
	reports[6].Node = f.buildRegistration(6, 5).GetRegisterNode()
	reports[5] = &protocol.RecoveryReport{Node: f.buildRegistration(5, 5).GetRegisterNode()}
	reports[5].Node.TransportAddress = "former:9300"
	if owner := cluster.RecoverState(f.state, reports, 0).State.FindNodeByName("node5"); owner.GetId() != 6 || !owner.IsAlive {
		t.Fatalf("node5 is {%v}, expected the live replacement with id 6", owner)
	}
}

func TestPrimaryThatRestartsRightAfterARecoveryIsPromotedAgain(t *testing.T) {
	type reports = map[protocol.NodeID]*protocol.RecoveryReport
	for name, change := range map[string]func(reports){
		"all copies":       func(reports) {},
		"missing copy":     func(r reports) { r[3].Copies = nil },
		"unsaved failover": func(r reports) { r[1].Copies[0].LastTerm = 2 },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 2)
			nodeReports := buildReports(f.state)
			nodeReports[1].Copies[0].LastSeqNo++
			change(nodeReports)
			f.replaceState(cluster.RecoverState(f.state, nodeReports, 0).State)
			f.expectApplied(f.buildRegistration(1, 1))
			buildPromotion := func(lastSeqNo uint64) *protocol.Change {
				promotion := f.buildPromotion(1, map[uint64]uint64{1: lastSeqNo, f.getShard().InSync[1].Id: 0})
				for _, reply := range promotion.GetPromote().Replies {
					reply.LastTerm = nodeReports[1].Copies[0].LastTerm
				}
				return promotion
			}
			f.expectRefused(buildPromotion(10), "two members") // The primary's disk is old, and the other member may lack a committed entry.
			f.expectRefused(f.buildPromotion(1, map[uint64]uint64{1: 11}), "two members")
			f.expectApplied(buildPromotion(11))
		})
	}
}

func TestDeletedIndexDoesNotMakeADivergedHistoryLonger(t *testing.T) {
	original, fork := newFixture(t, 2), newFixture(t, 2)
	original.leadershipID, fork.leadershipID = 1, 2
	original.createPlacedIndex("yesterday")
	deleted := fork.createPlacedIndex("yesterday")
	original.expectApplied(original.buildPromotion(2, map[uint64]uint64{2: 5, 3: 5}))
	original.expectApplied(clustertest.BuildIndexDeletion("yesterday"))
	for range 3 {
		fork.expectApplied(fork.buildRegistration(5, 5))
	}
	reports := buildReports(original.state)
	reports[1].Copies[0].LastSeqNo = 5
	reports[1].Copies = append(reports[1].Copies, &protocol.CopyReport{ShardId: deleted.Id, CopyId: deleted.PrimaryCopyId, LastTerm: 1, LastSeqNo: 1000})
	recovery := cluster.RecoverFromSavedStates(map[protocol.NodeID]*cluster.State{1: fork.state, 2: original.state, 3: original.state}, reports, 0)
	if len(recovery.Risks) == 0 || !strings.Contains(recovery.Risks[0], "on node1 has diverged") || recovery.State.Indices["yesterday"] != nil {
		t.Errorf("risks=%q, expected the divergence of node1, and no index [yesterday]", recovery.Risks)
	}
}

func TestRecoveryKeepsAMemberThatLacksTheLastTerm(t *testing.T) {
	f := newFixture(t, 1)
	f.expectApplied(f.buildPromotion(2, map[uint64]uint64{2: 10}))
	reports := buildReports(f.state)
	reports[2].Copies[0].LastTerm, reports[2].Copies[0].LastSeqNo, reports[3].Copies = 2, 11, nil
	f.replaceState(cluster.RecoverState(f.state, reports, 0).State)
	f.expectApplied(f.buildRegistration(2, 2))
	f.expectApplied(f.buildPromotion(2, map[uint64]uint64{1: 10, 2: 12}))
}

// Copy 3 has an old disk, so copy 2 is among the two highest without the committed entry 11.
func TestStaleMemberOfARecoveryIsNoWitnessForAShorterLog(t *testing.T) {
	for _, version := range []uint32{cluster.Version3, cluster.Version4} {
		f := newFixture(t, 2)
		base := *f.state
		base.ClusterVersion = version
		reports := buildReports(&base)
		reports[1].Copies[0].LastSeqNo, reports[1].Copies[0].CommittedSeqNo, reports[3].Copies[0].LastSeqNo = 11, 11, 5
		f.replaceState(cluster.RecoverState(&base, reports, 0).State)
		f.expectApplied(f.buildRegistration(1, 1))
		buildPromotion := func(candidateSeqNo uint64) *protocol.Change {
			change := f.buildPromotion(1, map[uint64]uint64{1: candidateSeqNo, 2: 10})
			for _, reply := range change.GetPromote().Replies {
				reply.LastTerm = 1
			}
			return change
		}
		f.expectRefused(buildPromotion(10), "two members")
		f.expectApplied(buildPromotion(11))
	}
}

func TestRecoveryAdmitsAReplacedNodeOnlyAtTheAddressOfAnUnusedReplacement(t *testing.T) {
	for _, variant := range []string{"remounted", "other address", "replacement reports", "replacement has a member"} {
		t.Run(variant, func(t *testing.T) {
			f := newFixture(t, 2)
			reports := buildReports(f.state)
			replacement := f.buildRegistration(6, 1)
			replacement.GetRegisterNode().TransportAddress = reports[1].Node.TransportAddress
			f.expectApplied(f.buildLiveness(1, false))
			f.expectApplied(replacement)
			switch variant {
			case "other address":
				reports[1].Node.TransportAddress = "former:9300"
			case "replacement reports":
				reports[6] = &protocol.RecoveryReport{Node: f.buildRegistration(6, 1).GetRegisterNode()}
			case "replacement has a member":
				f.getShard().InSync[2].NodeId = 6
			}
			recovery := cluster.RecoverState(f.state, reports, 0)
			isAdmitted, isComplete := recovery.State.IsNodeAlive(1), len(recovery.Risks)+len(recovery.MissingNodes) == 0
			if expected := variant == "remounted"; isAdmitted != expected || isComplete != expected {
				t.Fatalf("isAdmitted=%t, Risks=%q and MissingNodes=%q, expected isAdmitted=%t", isAdmitted, recovery.Risks, recovery.MissingNodes, expected)
			}
		})
	}
}
