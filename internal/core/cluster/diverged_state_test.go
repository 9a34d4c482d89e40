package cluster_test

import (
	"testing"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/cluster/clustertest"
)

func TestDivergedStateIsRefusedOnlyIfItEndangersWrites(t *testing.T) {
	f := newFixture(t, 2)
	original := f.state
	f.expectApplied(f.buildRemoval(3))
	afterRemoval := f.state
	update := clustertest.BuildIndexUpdate("scans", 1, 2)
	update.GetAdmin().GetUpdateIndex().Settings.RetentionNs = int64(time.Hour)
	f.expectApplied(update)
	for name, test := range map[string]struct {
		state, saved *cluster.State
		node         uint64
		isRefused    bool
	}{
		"lost removal":            {original, afterRemoval, 1, true},
		"node without a copy":     {original, afterRemoval, 5, false},
		"smaller in-sync set":     {afterRemoval, original, 1, false},
		"lost end of a retention": {f.state, afterRemoval, 1, true},
		"recovered cluster":       {cluster.ResetIdentifiers(original, 0), afterRemoval, 1, false},
	} {
		if err := test.state.CheckDivergedState(test.saved, test.node); (err != nil) != test.isRefused {
			t.Errorf("%s: err=%v, expected isRefused=%t", name, err, test.isRefused)
		}
	}
}
