package cluster_test

import (
	"testing"

	"syncset/internal/core/cluster"
	"syncset/internal/core/cluster/clustertest"
	"syncset/internal/core/protocol"
)

func TestRestoredShardContinuesTermsAndEndsOnlyAtItsConfigVersion(t *testing.T) {
	const lastTerm = 1 << 52
	state := clustertest.BuildCluster(1, 1)
	applyChange := func(change *protocol.Change) *protocol.Shard {
		state, _, _ = cluster.Apply(state, &protocol.Command{Changes: []*protocol.Change{change}})
		return state.GetShard(1)
	}
	reportCompletion := func(configVersion uint64) *protocol.Shard {
		report := &protocol.RestoreReport{ShardId: 1, ConfigVersion: configVersion}
		return applyChange(clustertest.BuildAdminChange(&protocol.AdminRequest{Operation: &protocol.AdminRequest_ReportRestore{ReportRestore: report}}))
	}
	creation := clustertest.BuildIndexCreation("scans", 1, 0)
	creation.GetAdmin().GetCreateIndex().Restore = &protocol.IndexRestore{LastTerm: lastTerm}
	applyChange(creation)
	shard := applyChange(&protocol.Change{Operation: &protocol.Change_Place{Place: &protocol.Placement{ShardId: 1, ConfigVersion: 1, InitialNodeIds: state.ListLiveNodeIDs()}}})
	if shard.PrimaryTerm != lastTerm+1 || state.GetShardHealth(shard) != cluster.HealthRed {
		t.Fatalf("shard is %v, expected a red one with primary_term=%d", shard, uint64(lastTerm+1))
	}
	if !reportCompletion(shard.ConfigVersion - 1).IsRestoring {
		t.Error("a report from an earlier configuration has ended the restore")
	}
	restoring := state
	if reportCompletion(shard.ConfigVersion).IsRestoring || state.Indices["scans"].Restore != nil {
		t.Error("the report of the last shard has not ended the restore")
	}
	if node := shard.GetPrimary().NodeId; !state.NeedsSaving(restoring, node) || restoring.NeedsSaving(restoring, node) {
		t.Error("a member must save the end of the restore, and nothing before it")
	}
	if term := cluster.ResetIdentifiers(state, 0).GetShard(1).PrimaryTerm; term <= lastTerm+1 {
		t.Errorf("a recovery of the control plane has lowered primary_term to %d", term)
	}
}

func TestRestoreFailuresAndExclusions(t *testing.T) {
	state := clustertest.BuildCluster(3, 1)
	state.ClusterVersion = cluster.Version4
	applyChange := func(change *protocol.Change) (isApplied bool) {
		var results []*protocol.ChangeResult
		state, _, results = cluster.Apply(state, &protocol.Command{Changes: []*protocol.Change{change}})
		return results[0].GetError() == protocol.AdminError_ADMIN_ERROR_NONE
	}
	applyReport := func(report *protocol.RestoreReport) (isApplied bool) {
		report.ConfigVersion = state.GetShard(report.ShardId).ConfigVersion
		return applyChange(clustertest.BuildAdminChange(&protocol.AdminRequest{Operation: &protocol.AdminRequest_ReportRestore{ReportRestore: report}}))
	}
	creation := clustertest.BuildIndexCreation("scans", 3, 2)
	creation.GetAdmin().GetCreateIndex().Restore = &protocol.IndexRestore{}
	applyChange(creation)
	applyChange(&protocol.Change{Operation: &protocol.Change_Place{Place: &protocol.Placement{ShardId: 1, ConfigVersion: 1, InitialNodeIds: state.ListLiveNodeIDs()}}})
	initial := state.GetShard(1)
	for i, expected := range []bool{true, false} { // The second exclusion would leave fewer than min_in_sync_copies.
		if applyReport(&protocol.RestoreReport{ShardId: 1, Failure: "refused", ExcludedCopyId: initial.InSync[i].Id, SuccessorCopyId: initial.InSync[2].Id}) != expected {
			t.Fatalf("exclusion %d gave %v, expected isApplied=%t", i, state.GetShard(1), expected)
		}
	}
	if shard := state.GetShard(1); shard.PrimaryCopyId != initial.InSync[2].Id || shard.PrimaryTerm <= initial.PrimaryTerm || len(shard.Recovering) != 1 || !shard.IsRestoring {
		t.Fatalf("shard is %v, expected a restoring one with a new primary and a recovering copy", shard)
	}
	applyReport(&protocol.RestoreReport{ShardId: 1, Failure: "refused", ExcludedCopyId: initial.InSync[2].Id, SuccessorCopyId: initial.InSync[1].Id})
	if shard := state.GetShard(1); shard.PrimaryCopyId != initial.InSync[1].Id || len(shard.InSync) != 2 {
		t.Fatalf("shard is %v, expected that a primary without a spare member only loses its role", shard)
	}
	restart := &protocol.RestoreReport{ShardId: 1, Failure: "refused", ExcludedCopyId: initial.InSync[1].Id}
	if applyReport(restart) {
		t.Fatal("the restore has started again, although the primary has a successor")
	}
	state.Nodes[initial.InSync[2].NodeId].Incarnation++
	if !applyReport(restart) || len(state.GetShard(1).InSync) > 0 {
		t.Fatalf("shard is %v, expected that its restore starts again", state.GetShard(1))
	}
	for _, step := range []struct {
		report          *protocol.RestoreReport
		expectedFailure string
	}{
		{&protocol.RestoreReport{ShardId: 1, Failure: "first"}, "first"},
		{&protocol.RestoreReport{ShardId: 2, Failure: "second", WithdrawsFailure: true}, "first"},
		{&protocol.RestoreReport{ShardId: 1, Failure: "first", WithdrawsFailure: true}, ""},
		{&protocol.RestoreReport{ShardId: 1, Failure: "third"}, "third"},
		{&protocol.RestoreReport{ShardId: 2}, "third"},
		{&protocol.RestoreReport{ShardId: 1}, ""},
	} {
		if !applyReport(step.report) || state.Indices["scans"].Restore.Failure != step.expectedFailure {
			t.Fatalf("after %v the restore is %v, expected failure=%q", step.report, state.Indices["scans"].Restore, step.expectedFailure)
		}
	}
}

func TestRestoringMemberIsReplacedOnTheReportedNodes(t *testing.T) {
	for _, replicaCount := range []uint32{0, 1} {
		state := clustertest.BuildCluster(3, 1)
		state.ClusterVersion = cluster.Version4
		applyChange := func(change *protocol.Change) {
			next, delta, results := cluster.Apply(state, &protocol.Command{Changes: []*protocol.Change{change}})
			if results[0].GetError() != protocol.AdminError_ADMIN_ERROR_NONE {
				t.Fatalf("change=%v got %v", change, results[0])
			} else if err := clustertest.CheckTransition(state, next, delta); err != nil {
				t.Fatal(err)
			}
			state = next
		}
		creation := clustertest.BuildIndexCreation("scans", 1, replicaCount)
		creation.GetAdmin().GetCreateIndex().Restore = &protocol.IndexRestore{}
		applyChange(creation)
		applyChange(&protocol.Change{Operation: &protocol.Change_Place{Place: &protocol.Placement{ShardId: 1, ConfigVersion: 1, InitialNodeIds: []uint64{1, 2}[:replicaCount+1]}}})
		initial := state.GetShard(1)
		report := &protocol.RestoreReport{ShardId: 1, ConfigVersion: initial.ConfigVersion, Failure: "refused", ExcludedCopyId: initial.PrimaryCopyId, ReplacementNodeIds: []uint64{3}}
		if replicaCount > 0 {
			report.SuccessorCopyId = initial.InSync[1].Id
		}
		applyChange(clustertest.BuildAdminChange(&protocol.AdminRequest{Operation: &protocol.AdminRequest_ReportRestore{ReportRestore: report}}))
		addition := clustertest.BuildShardChange(state, state.GetShard(1), func(listed *protocol.Copy) bool { return listed.NodeId == 3 })
		applyChange(&protocol.Change{Operation: &protocol.Change_ChangeShard{ChangeShard: addition}})
		shard := state.GetShard(1)
		if shard.FindMember(initial.PrimaryCopyId) != nil || shard.InSync[replicaCount].NodeId != 3 || shard.PrimaryTerm <= initial.PrimaryTerm || !shard.IsRestoring {
			t.Errorf("replicaCount=%d: shard is %v, expected a restoring one in a new term, with node 3 instead of node 1", replicaCount, shard)
		}
	}
}
