package cluster_test

import (
	"strings"
	"testing"

	"syncset/internal/core/cluster"
	"syncset/internal/core/cluster/clustertest"
	"syncset/internal/core/protocol"
)

func TestAcceptanceOfDataLossIsRefusedAfterAChangeOfItsCopies(t *testing.T) {
	for name, buildChange := range map[string]func(*fixture) *protocol.Change{
		"returned member":    func(f *fixture) *protocol.Change { return f.buildLiveness(2, true) },
		"restarted target":   func(f *fixture) *protocol.Change { return f.buildRegistration(4, 4) },
		"changed copies":     func(*fixture) *protocol.Change { return buildDamageReport(3) },
		"unrelated (accept)": func(f *fixture) *protocol.Change { return f.buildRegistration(5, 5) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 2)
			f.applyChanges(f.buildLiveness(1, false), f.buildLiveness(2, false), f.buildLiveness(3, false))
			acceptance := clustertest.BuildAdminChange(f.state.BuildDataLossRequest(1, nil, 4))
			if f.expectApplied(buildChange(f)); strings.HasSuffix(name, "(accept)") {
				f.expectApplied(acceptance)
			} else {
				f.expectRefused(acceptance, "another request changed")
			}
		})
	}
}

func TestRemovalOfAStoppedNodeIsRefusedAfterItsReturn(t *testing.T) {
	f := newFixture(t, 2)
	f.applyChanges(clustertest.BuildDrain(5, true), f.buildLiveness(5, false))
	removal := clustertest.BuildNodeRemoval(5)
	f.state.ExpectNode(removal.GetAdmin(), 5)
	f.expectApplied(f.buildRegistration(5, 5))
	f.expectRefused(removal, "which nodes are alive")
}

func TestIrreplaceableData(t *testing.T) {
	outdatedCopy := &cluster.DiskContents{Copies: []cluster.StoredCopy{{Shard: 1, Copy: 2, HasData: true}}}
	stopNodes := func(ids ...uint64) func(*fixture) {
		return func(f *fixture) {
			for _, id := range ids {
				f.expectApplied(f.buildLiveness(id, false))
			}
		}
	}
	for name, test := range map[string]struct {
		node     protocol.NodeID
		change   func(*fixture)
		contents *cluster.DiskContents
		expected string
	}{
		"one of three members": {1, stopNodes(), &cluster.DiskContents{}, ""},
		"last live member":     {1, stopNodes(2, 3), &cluster.DiskContents{}, "scans/0 cannot spare"},
		"base copy":            {4, func(f *fixture) { f.getShard().BaseCopies = []*protocol.Copy{{Id: 4, NodeId: 4}} }, &cluster.DiskContents{}, "cannot spare"},
		"no report":            {4, stopNodes(), nil, "has not reported"},
		"unproven writes":      {4, stopNodes(), &cluster.DiskContents{HasUnprovenWrites: true}, "unproven writes"},
		"diverged copy":        {4, stopNodes(), &cluster.DiskContents{Copies: []cluster.StoredCopy{{Shard: 1, Copy: 2, HasData: true, HasDiverged: true}}}, "has diverged"},
		"obsolete copy":        {4, stopNodes(), outdatedCopy, ""},
		"kept copy":            {4, func(f *fixture) { f.getShard().LastKeptCopyId = 3 }, outdatedCopy, "before accept-data-loss"},
		"last outdated copy":   {4, stopNodes(1, 2, 3), outdatedCopy, "outdated copy of shard scans/0"},
		"copy of a lost index": {4, func(f *fixture) { f.replaceState(cluster.ResetIdentifiers(f.state, 0)) },
			&cluster.DiskContents{Copies: []cluster.StoredCopy{{Shard: 2, Copy: 4, HasData: true}}}, "--shard-id 2"},
	} {
		f := newFixture(t, 2)
		test.change(f)
		if actual := f.state.DescribeIrreplaceableData(test.node, test.contents); (actual == "") != (test.expected == "") || !strings.Contains(actual, test.expected) {
			t.Errorf("%s: the result is %q, expected %q", name, actual, test.expected)
		}
	}
}

// The first recovery hears only the nodes of an early state. Node 6 has joined later, and has the only copy of an index.
func TestNodeThatARecoveryDidNotKnowKeepsItsIndex(t *testing.T) {
	f := newFixture(t, 2)
	early := f.state
	f.expectApplied(f.buildRegistration(6, 6))
	f.expectApplied(clustertest.BuildIndexCreation("late", 1, 0))
	f.expectApplied(&protocol.Change{Operation: &protocol.Change_Place{Place: &protocol.Placement{
		ShardId: 2, ConfigVersion: f.state.GetShard(2).ConfigVersion, InitialNodeIds: []uint64{6},
	}}})
	recovered := cluster.RecoverState(early, buildReports(early), 0).State
	if err := recovered.CheckContinuity(f.state, 6, nil); err == nil || !strings.Contains(err.Error(), "has left out index [late]") {
		t.Errorf("err=%v, expected node 6 to refuse the recovered state", err)
	}
	if err := recovered.CheckContinuity(f.state, 5, nil); err != nil {
		t.Errorf("node 5 has reported, but refuses the recovered state: %v", err)
	}
	reports := buildReports(f.state)
	reports[6].Copies = []*protocol.CopyReport{{ShardId: 2, CopyId: 4, LastTerm: 1, LastSeqNo: 1000}}
	second := cluster.RecoverFromSavedStates(map[protocol.NodeID]*cluster.State{1: recovered, 6: f.state}, reports, 100)
	if second.State.Indices["late"] == nil {
		t.Errorf("the second recovery lacks the index too, with risks=%q", second.Risks)
	}
}
