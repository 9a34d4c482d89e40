package cluster_test

import (
	"testing"

	"syncset/internal/core/cluster"
	"syncset/internal/core/cluster/clustertest"
	"syncset/internal/core/protocol"
)

func TestHistoryIDRisesExactlyWhenARecoveryCanLoseWrites(t *testing.T) {
	base, _, _ := cluster.Apply(newFixture(t, 2).state, &protocol.Command{Changes: []*protocol.Change{clustertest.BuildFinalization()}})
	withoutCopy, withoutNode := buildReports(base), buildReports(base)
	withoutCopy[1].Copies = nil
	delete(withoutNode, 5)
	for name, state := range map[string]*cluster.State{
		"reset":        cluster.ResetIdentifiers(base, 0),
		"missing copy": cluster.RecoverState(base, withoutCopy, 0).State,
		"missing node": cluster.RecoverState(base, withoutNode, 0).State,
	} {
		first, second := state.GetShard(1).HistoryId, cluster.ResetIdentifiers(state, 0).GetShard(1).HistoryId
		if first == 0 || second <= first {
			t.Errorf("%s: history_id=%d, and %d after another reset, expected each to rise", name, first, second)
		}
	}
	if id := cluster.RecoverState(base, buildReports(base), 0).State.GetShard(1).HistoryId; id != 0 || base.GetShard(1).HistoryId != 0 {
		t.Errorf("history_id=%d after a recovery without risks, expected it to stay 0", id)
	}
}
