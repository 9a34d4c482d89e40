package cluster_test

import (
	"testing"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/cluster/clustertest"
	"syncset/internal/core/protocol"
)

func TestRetentionExtensionRecordsExactlyTheDueStamps(t *testing.T) {
	for _, version := range []uint32{cluster.Version3, cluster.Version4} {
		state := clustertest.BuildCluster(3, 3)
		state.ClusterVersion = version
		applyChange := func(change *protocol.Change) {
			state, _, _ = cluster.Apply(state, &protocol.Command{Changes: []*protocol.Change{change}})
		}
		setRetention := func(retention time.Duration) {
			update := clustertest.BuildIndexUpdate("scans", 1, 2)
			update.GetAdmin().GetUpdateIndex().Settings.RetentionNs = int64(retention)
			applyChange(update)
		}
		applyChange(clustertest.BuildIndexCreation("scans", 1, 2))
		setRetention(64 * time.Second)
		for _, reading := range []time.Duration{1, 100 * time.Second} {
			applyChange(&protocol.Change{Operation: &protocol.Change_AdvanceRetentionClockNs{AdvanceRetentionClockNs: int64(reading)}})
		}
		const maxDueStamp = int64(35750 * time.Millisecond) // The clock less the retention and its drift margin.
		for _, retention := range []time.Duration{time.Hour, 0} {
			setRetention(retention)
			index := state.Indices["scans"]
			term := state.GetShard(index.FirstShardId).PrimaryTerm
			for _, test := range []struct {
				minTerm    uint64
				stamp      int64
				expectsDue bool
			}{{term, maxDueStamp, version == cluster.Version4}, {term, maxDueStamp + 1, false}, {term + 1, maxDueStamp, false}} {
				if wasDue := cluster.WasDueBeforeExtension(index, index.FirstShardId, test.minTerm, test.stamp); wasDue != test.expectsDue {
					t.Errorf("version=%d, retention=%v: wasDue=%t, expected %+v", version, retention, wasDue, test)
				}
			}
		}
	}
}
