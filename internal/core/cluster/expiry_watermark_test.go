package cluster_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/cluster/clustertest"
	"syncset/internal/core/partition"
	"syncset/internal/core/protocol"
)

func TestChangeOfTheRetentionRevokesNoExpiry(t *testing.T) {
	random, state := rand.New(rand.NewPCG(1, 1)), clustertest.BuildCluster(3, 3)
	state.ClusterVersion = cluster.Version5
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

func TestRestoreKeepsTimeMarksOnlyAfterTheFinalization(t *testing.T) {
	for version, expected := range map[uint32]bool{cluster.Version4: false, cluster.Version5: true} {
		state, creation := clustertest.BuildCluster(3, 3), clustertest.BuildIndexCreation("scans", 1, 2)
		state.ClusterVersion, creation.GetAdmin().GetCreateIndex().Restore = version, &protocol.IndexRestore{}
		state, _, _ = cluster.Apply(state, &protocol.Command{Changes: []*protocol.Change{creation}})
		if keepsMarks := state.Indices["scans"].Restore.KeepsTimeMarks; keepsMarks != expected {
			t.Errorf("version=%d: KeepsTimeMarks=%t, expected %t", version, keepsMarks, expected)
		}
	}
}

func TestSnapshotExcludesAnAgePauseFromTimeMarks(t *testing.T) {
	var summary partition.Summary
	summary.ApplyEntry(&protocol.Entry{Position: protocol.Position{SeqNo: 1}, Operation: protocol.OperationCreate, TimeMark: &protocol.TimeMark{}})
	summary.Timeline.ApplyStamp(protocol.Stamp{SeqNo: 1, ClockNs: 100})
	index := &protocol.Index{Settings: &protocol.IndexSettings{RetentionNs: 1}, AgePause: &protocol.AgePause{StartNs: 200, EndNs: 900, HasEnded: true}}
	stored := (&cluster.State{RetentionClock: 1000}).ExcludeAgePause(index, summary)
	if stamp, original := stored.Timeline.GetLastMark().Stamp, summary.Timeline.GetLastMark().Stamp; stamp != 800 || original != 100 {
		t.Errorf("the snapshot has stamp=%d and the copy %d, expected 800 and 100", stamp, original)
	}
}

// The stamps of a restored index count from the committed clock, which can be behind the leader's.
func TestRestoredTombstonesWaitForTheLagOfTheClock(t *testing.T) {
	state := &cluster.State{RetentionClock: time.Hour}
	restored, other := state.GetMaxPurgedStamp(&protocol.Index{Origin: &protocol.IndexOrigin{}}, time.Minute), state.GetMaxPurgedStamp(nil, time.Minute)
	if other > int64(59*time.Minute) || other < int64(58*time.Minute) || other-restored != int64(cluster.MaxRetentionClockStep) {
		t.Errorf("the highest purged stamp is %d, and %d after a restore, expected 59 minutes and one step of the clock less", other, restored)
	}
}
