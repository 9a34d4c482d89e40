package cluster_test

import (
	"slices"
	"testing"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/cluster/clustertest"
	"syncset/internal/core/partition"
	"syncset/internal/core/protocol"
)

func TestSnapshotStampsExcludeAnAgePause(t *testing.T) {
	state := &cluster.State{RetentionClock: 1000}
	summary := partition.Summary{Closed: []partition.Partition{{Stamp: -50, IsStamped: true}, {Stamp: 300, IsStamped: true}, {Stamp: 900, IsStamped: true}, {}}}
	for _, test := range []struct {
		name           string
		retention      int64
		pause          *protocol.AgePause
		expectedStamps []int64
	}{
		{"no pause", 1, nil, []int64{-50, 300, 900, 0}},
		{"no retention", 0, nil, []int64{1000, 1000, 1000, 0}},
		{"retention was removed", 0, &protocol.AgePause{FollowsRemoval: true, StartNs: 400}, []int64{550, 900, 1000, 0}},
		{"retention was just set", 1, &protocol.AgePause{ResetsAges: true}, []int64{1000, 1000, 1000, 0}},
		{"retention was set", 1, &protocol.AgePause{ResetsAges: true, HasEnded: true, EndNs: 500}, []int64{500, 500, 900, 0}},
		{"retention was set, removed and set again", 1, &protocol.AgePause{
			FollowsRemoval: true, StartNs: 400, HasEnded: true, EndNs: 450, Previous: &protocol.AgePause{ResetsAges: true, HasEnded: true, EndNs: 100},
		}, []int64{150, 350, 900, 0}},
		{"restored", 1, &protocol.AgePause{StartNs: 100, HasEnded: true, EndNs: 500}, []int64{350, 500, 900, 0}},
	} {
		var stamps []int64
		index := &protocol.Index{Settings: &protocol.IndexSettings{RetentionNs: test.retention}, AgePause: test.pause}
		for _, closed := range state.ExcludeAgePause(index, summary).Closed {
			stamps = append(stamps, closed.Stamp)
		}
		if !slices.Equal(stamps, test.expectedStamps) {
			t.Errorf("%s: stamps=%v, expected %v", test.name, stamps, test.expectedStamps)
		}
	}
}

func TestOnlyTimeWithARetentionAgesDocuments(t *testing.T) {
	state := clustertest.BuildCluster(3, 3)
	applyChange := func(change *protocol.Change) {
		state, _, _ = cluster.Apply(state, &protocol.Command{Changes: []*protocol.Change{change}})
	}
	runWithRetention := func(retention, duration time.Duration) {
		update := clustertest.BuildIndexUpdate("scans", 1, 2)
		update.GetAdmin().GetUpdateIndex().Settings.RetentionNs = int64(retention)
		applyChange(update)
		for _, step := range []time.Duration{1, duration} { // The first tick ends a pause.
			applyChange(&protocol.Change{Operation: &protocol.Change_AdvanceRetentionClockNs{AdvanceRetentionClockNs: int64(state.RetentionClock + step)}})
		}
	}
	applyChange(clustertest.BuildIndexCreation("scans", 1, 2))
	for periodCount := 1; periodCount <= 20; periodCount++ {
		runWithRetention(0, time.Minute)
		runWithRetention(time.Hour, time.Second)
		// The oldest of eight pauses resets the ages.
		expectedAge := time.Duration(min(periodCount, 8)) * time.Second
		if age := state.RetentionClock - cluster.GetAgeStart(state.Indices["scans"], 0); age != expectedAge {
			t.Fatalf("age=%v after %d periods with a retention, expected %v", age, periodCount, expectedAge)
		}
	}
}

func TestSnapshotDuringAnOpenPauseKeepsAges(t *testing.T) {
	const age = 300
	state := &cluster.State{RetentionClock: 1000}
	for _, startNs := range []int64{400, 1050} {
		index := &protocol.Index{Settings: &protocol.IndexSettings{RetentionNs: 1}, AgePause: &protocol.AgePause{StartNs: startNs}}
		summary := partition.Summary{Closed: []partition.Partition{{Stamp: startNs - age, IsStamped: true}}}
		if stamp := state.ExcludeAgePause(index, summary).Closed[0].Stamp; stamp != 1000-age || index.AgePause.HasEnded {
			t.Errorf("startNs=%d: stamp=%d and pause=%v, expected %d and an open pause", startNs, stamp, index.AgePause, 1000-age)
		}
	}
}

func TestRestoredIndexContinuesTheAgesOfARemovedRetention(t *testing.T) {
	for sourcePause, expectedAge := range map[*protocol.AgePause]time.Duration{nil: 0, {FollowsRemoval: true}: time.Second} {
		state := clustertest.BuildCluster(3, 3)
		creation, update := clustertest.BuildIndexCreation("scans", 1, 2), clustertest.BuildIndexUpdate("scans", 1, 2)
		creation.GetAdmin().GetCreateIndex().Restore = &protocol.IndexRestore{KeepsAges: cluster.KeepsAgesOf(&protocol.Index{AgePause: sourcePause})}
		update.GetAdmin().GetUpdateIndex().Settings.RetentionNs = int64(time.Hour)
		state, _, _ = cluster.Apply(state, &protocol.Command{Changes: []*protocol.Change{creation}})
		state.Indices["scans"].Restore = nil // The restore has ended.
		buildTick := func(reading time.Duration) *protocol.Change {
			return &protocol.Change{Operation: &protocol.Change_AdvanceRetentionClockNs{AdvanceRetentionClockNs: int64(reading)}}
		}
		state, _, _ = cluster.Apply(state, &protocol.Command{Changes: []*protocol.Change{buildTick(time.Minute), update, buildTick(2 * time.Minute)}})
		if age := state.RetentionClock - cluster.GetAgeStart(state.Indices["scans"], -int64(time.Second)); age != expectedAge {
			t.Errorf("sourcePause=%v: age=%v, expected %v", sourcePause, age, expectedAge)
		}
	}
}

func TestRestoreAheadOfTheCommittedClockAgesNoDocument(t *testing.T) {
	const snapshotAge = time.Second
	state := clustertest.BuildCluster(3, 3)
	creation, update := clustertest.BuildIndexCreation("scans", 1, 2), clustertest.BuildIndexUpdate("scans", 1, 2)
	creation.GetAdmin().GetCreateIndex().Restore = &protocol.IndexRestore{KeepsAges: true, RetentionClockNs: int64(time.Minute)}
	update.GetAdmin().GetUpdateIndex().Settings.RetentionNs = int64(time.Hour)
	state, _, _ = cluster.Apply(state, &protocol.Command{Changes: []*protocol.Change{creation}})
	restoredStamp := state.Indices["scans"].Restore.RetentionClockNs - int64(snapshotAge)
	state.Indices["scans"].Restore = nil    // The restore has ended.
	newStamp := int64(state.RetentionClock) // The next leader starts from the committed clock.
	tick := &protocol.Change{Operation: &protocol.Change_AdvanceRetentionClockNs{AdvanceRetentionClockNs: newStamp + 1}}
	state, _, _ = cluster.Apply(state, &protocol.Command{Changes: []*protocol.Change{update, tick}})
	for stamp, expectedAge := range map[int64]time.Duration{restoredStamp: snapshotAge, newStamp: 0} {
		if age := state.RetentionClock - cluster.GetAgeStart(state.Indices["scans"], stamp); age != expectedAge {
			t.Errorf("stamp=%d: age=%v, expected %v", stamp, age, expectedAge)
		}
	}
}
