package cluster_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/cluster/clustertest"
	"syncset/internal/core/protocol"
)

func TestChangeOfTheRetentionRevokesNoExpiry(t *testing.T) {
	random, state := rand.New(rand.NewPCG(1, 1)), clustertest.BuildCluster(3, 3)
	state.ClusterVersion = cluster.VersionExpiryWatermark
	applyChange := func(change *protocol.Change) int64 {
		state, _, _ = cluster.Apply(state, &protocol.Command{Changes: []*protocol.Change{change}})
		return state.GetMaxExpiredStamp(state.Indices["scans"])
	}
	previous := applyChange(clustertest.BuildIndexCreation("scans", 1, 2))
	for range 1000 {
		retention := []time.Duration{0, time.Second, time.Minute, time.Hour}[random.IntN(4)]
		update := clustertest.BuildIndexUpdate("scans", 1, 2)
		update.GetAdmin().GetUpdateIndex().Settings.RetentionNs = int64(retention)
		isExtension := cluster.HasShorterRetention(state.Indices["scans"], update.GetAdmin().GetUpdateIndex())
		afterUpdate := applyChange(update)
		reading := int64(state.RetentionClock) + random.Int64N(int64(time.Minute))
		afterTick := applyChange(&protocol.Change{Operation: &protocol.Change_AdvanceRetentionClockNs{AdvanceRetentionClockNs: reading}})
		if afterUpdate < previous || isExtension && afterUpdate != previous || afterTick < afterUpdate || afterTick > max(afterUpdate, reading-int64(retention)) {
			t.Fatalf("retention=%v, clock=%d: the highest expired stamp went from %d to %d and %d", retention, reading, previous, afterUpdate, afterTick)
		}
		previous = afterTick
	}
	if index := state.Indices["scans"]; index.GetExpiryWatermarkNs() <= 0 || index.RetentionExtension != nil {
		t.Errorf("index=%v, expected a positive watermark and no retention_extension", index)
	}
}
