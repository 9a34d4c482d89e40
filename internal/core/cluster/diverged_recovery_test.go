package cluster_test

import (
	"testing"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

// Node 3 has followed controllers with old disks, whose retention clock is an hour behind.
func TestRecoveryTakesTheClockOfAHistoryFromWhichAShardContinues(t *testing.T) {
	for isOnlyCopy, expectedClock := range map[bool]time.Duration{false: 2 * time.Hour, true: time.Hour} {
		original, fork := newFixture(t, 2), newFixture(t, 2)
		original.leadershipID, fork.leadershipID = 1, 2
		original.expectApplied(original.buildRegistration(4, 4))
		fork.expectApplied(fork.buildRegistration(5, 5))
		original.state.RetentionClock, fork.state.RetentionClock = 2*time.Hour, time.Hour
		index := original.state.Indices["scans"]
		index.ExpiryWatermarkNs, index.AgePause = new(int64(90*time.Minute)), &protocol.AgePause{StartNs: int64(2 * time.Hour), FollowsRemoval: true}
		reports := buildReports(original.state)
		for _, id := range []protocol.NodeID{1, 2} {
			reports[id].Copies[0].LastSeqNo, reports[id].Copies[0].IsDamaged = 100, isOnlyCopy
		}
		state := cluster.RecoverFromSavedStates(map[protocol.NodeID]*cluster.State{1: original.state, 2: original.state, 3: fork.state}, reports, 0).State
		index = state.Indices["scans"]
		if state.RetentionClock != expectedClock || cluster.GetExpiryWatermark(index) >= int64(expectedClock) || index.AgePause.StartNs != int64(expectedClock) {
			t.Errorf("isOnlyCopy=%t: clock=%v and index={%v}, expected a pause from %v, and a watermark before it", isOnlyCopy, state.RetentionClock, index, expectedClock)
		}
	}
}

// Node 1 has the primary of shard 2. Another history has given that copy's id to a copy of shard 1.
func TestNodeStartsAfterARecoveryWithACopyWhoseIDAnotherNodeHas(t *testing.T) {
	f := newFixture(t, 2)
	copies := []*protocol.CopyReport{{ShardId: 1, CopyId: f.createPlacedIndex("other").PrimaryCopyId}}
	recovered := cluster.ResetIdentifiers(f.state, 0)
	if err := recovered.CheckContinuity(f.state, 4, copies); err != nil {
		t.Errorf("node 4 refuses the recovered state: %v", err)
	}
	if recovered.CheckContinuity(f.state, 1, copies) == nil || f.state.CheckContinuity(nil, 4, copies) == nil {
		t.Error("the id is accepted on node 1, or without a recovery")
	}
}
