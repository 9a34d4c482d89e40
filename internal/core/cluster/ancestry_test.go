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
