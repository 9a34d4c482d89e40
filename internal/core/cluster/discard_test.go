package cluster_test

import (
	"testing"

	"syncset/internal/core/cluster"
)

// A node would otherwise take the earlier discard as the permission to delete a copy that the recovery has not seen.
func TestRecoveryWithoutANodeForgetsEarlierDiscards(t *testing.T) {
	base := newFixture(t, 2).state
	base.GetShard(1).DiscardCount = 1
	reports := buildReports(base)
	if shard := cluster.RecoverState(base, reports, 0).State.GetShard(1); shard.DiscardCount != 1 {
		t.Errorf("shard={%v}, expected discard_count=1 after a recovery with all nodes", shard)
	}
	delete(reports, 5)
	if shard := cluster.RecoverState(base, reports, 0).State.GetShard(1); shard.HistoryId == 0 || shard.DiscardCount != 0 {
		t.Errorf("shard={%v}, expected a new history without a discard", shard)
	}
}
