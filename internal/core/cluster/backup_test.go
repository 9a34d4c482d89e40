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

func TestRestoreKeepsTheFirstFailureUntilItsShardCompletes(t *testing.T) {
	creation := clustertest.BuildIndexCreation("scans", 3, 0)
	creation.GetAdmin().GetCreateIndex().Restore = &protocol.IndexRestore{}
	state, _, _ := cluster.Apply(clustertest.BuildCluster(1, 1), &protocol.Command{Changes: []*protocol.Change{creation}})
	state.ClusterVersion = cluster.VersionOrderedSnapshots
	for _, step := range []struct {
		shardID           protocol.ShardID
		failure, expected string
	}{{1, "refused", "refused"}, {2, "corrupt", "refused"}, {1, "full", "full"}, {3, "", "full"}, {1, "", ""}, {2, "corrupt", "corrupt"}} {
		report := &protocol.RestoreReport{ShardId: step.shardID, ConfigVersion: state.GetShard(step.shardID).ConfigVersion, Failure: step.failure}
		change := clustertest.BuildAdminChange(&protocol.AdminRequest{Operation: &protocol.AdminRequest_ReportRestore{ReportRestore: report}})
		state, _, _ = cluster.Apply(state, &protocol.Command{Changes: []*protocol.Change{change}})
		if failure := state.Indices["scans"].Restore.Failure; failure != step.expected {
			t.Fatalf("after %+v the failure is %q", step, failure)
		}
	}
}
