package cluster_test

import (
	"strings"
	"testing"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

// commitAsLeader returns the state after changeCount changes that affect no counter of a node or a shard.
func commitAsLeader(t *testing.T, state *cluster.State, leadershipID uint64, changeCount int) *cluster.State {
	t.Helper()
	for range changeCount {
		tick := &protocol.Change{Operation: &protocol.Change_AdvanceRetentionClockNs{AdvanceRetentionClockNs: int64(state.RetentionClock) + 1}}
		_, delta, _ := cluster.Apply(state, &protocol.Command{Changes: []*protocol.Change{tick}, LeadershipId: leadershipID})
		var err error
		if state, _, err = cluster.ApplyDelta(state, delta); err != nil {
			t.Fatal(err)
		}
	}
	state, _, err := cluster.ApplyDelta(nil, state.BuildSnapshot())
	if err != nil {
		t.Fatal(err)
	}
	return state
}

func TestRecoveryReportsAForkThatHasOvertakenTheOriginal(t *testing.T) {
	image := commitAsLeader(t, newFixture(t, 2).state, 1, 1)
	original, fork := commitAsLeader(t, image, 1, 2), commitAsLeader(t, image, 2, 10)
	for name, test := range map[string]struct {
		older, newer *cluster.State
		isDiverged   bool
	}{
		"fork within a leadership": {original, fork, true},
		"fork at an election":      {commitAsLeader(t, image, 3, 2), fork, true},
		"common ancestor":          {image, fork, false},
		"later leaderships":        {original, commitAsLeader(t, commitAsLeader(t, original, 4, 1), 5, 1), false},
		"no recorded leadership":   {newFixture(t, 2).state, fork, false},
	} {
		states := map[protocol.NodeID]*cluster.State{1: test.older, 2: test.newer}
		risks := strings.Join(cluster.RecoverFromSavedStates(states, buildReports(image), 0).Risks, "\n")
		if strings.Contains(risks, "has diverged") != test.isDiverged {
			t.Errorf("%s: risks=%q, expected isDiverged=%t", name, risks, test.isDiverged)
		}
	}
}

func TestStateOfADiscardedLeadershipCountsAsAnAncestor(t *testing.T) {
	first := commitAsLeader(t, newFixture(t, 2).state, 1, 1)
	last := first
	for id := uint64(2); id < 1100; id++ {
		last = commitAsLeader(t, last, id, 1)
	}
	if last.LacksAncestor(first) || !first.LacksAncestor(last) {
		t.Error("expected first to count as an ancestor of last, and not the reverse")
	}
}

func TestUnsavedTermIsRefusedOnlyIfItBeganInAnotherHistory(t *testing.T) {
	f := newFixture(t, 2)
	saved := f.state
	f.expectApplied(f.buildPromotion(1, map[uint64]uint64{1: 10, 2: 10, 3: 10}))
	image := commitAsLeader(t, f.state, 1, 1)
	base := commitAsLeader(t, image, 2, 3)
	for name, test := range map[string]struct {
		origin, base *cluster.State
		isDiverged   bool
	}{
		"earlier leadership":       {image, base, false},
		"later in the leadership":  {commitAsLeader(t, base, 2, 1), base, false},
		"later leadership":         {commitAsLeader(t, base, 3, 1), base, false},
		"no recorded leadership":   {f.state, base, false},
		"shorter fork":             {commitAsLeader(t, image, 3, 1), base, true},
		"longer fork":              {commitAsLeader(t, image, 3, 10), base, true},
		"fork within a leadership": {commitAsLeader(t, image, 1, 10), base, true},
		"recovered since":          {commitAsLeader(t, image, 3, 1), cluster.ResetIdentifiers(base, 0), false},
	} {
		reports := buildReports(saved)
		stored := reports[2].Copies[0]
		stored.LastTerm, stored.TermOrigin = 2, protocol.FindLastTermOrigin([]protocol.Entry{protocol.NewNoopEntry(test.origin.BuildTermOrigin())})
		if err := test.base.CheckContinuity(saved, reports[2].Copies); (err != nil) != test.isDiverged {
			t.Errorf("%s: err=%v, expected isDiverged=%t", name, err, test.isDiverged)
		}
		recovery := cluster.RecoverFromSavedStates(map[protocol.NodeID]*cluster.State{1: test.base, 2: saved}, reports, 0)
		if isKept := recovery.State.GetShard(1).IsCopyKept(2); strings.Contains(strings.Join(recovery.Risks, ""), "on node2 has diverged") != test.isDiverged || test.isDiverged && !isKept {
			t.Errorf("%s: risks=%q and isKept=%t, expected isDiverged=%t", name, recovery.Risks, isKept, test.isDiverged)
		}
	}
}
