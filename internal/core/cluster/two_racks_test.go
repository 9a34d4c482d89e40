package cluster_test

import (
	"testing"

	"syncset/internal/core/cluster"
	"syncset/internal/core/cluster/clustertest"
	"syncset/internal/core/protocol"
)

// newTwoRackFixture has an unplaced shard with three copies. Nodes 1, 3 and 5 form one rack, and nodes 2 and 4 another.
func newTwoRackFixture(t *testing.T, state *cluster.State) *fixture {
	f := &fixture{t: t, state: state, follower: state, registrationID: 1}
	f.expectApplied(clustertest.BuildIndexCreation("scans", 1, 2))
	return f
}

func (f *fixture) placeInitially(nodeIDs ...protocol.NodeID) {
	f.expectApplied(f.buildPlacement(&protocol.Placement{InitialNodeIds: nodeIDs}))
}

func (f *fixture) buildImpairment(id protocol.NodeID) *protocol.Change {
	change := f.buildLiveness(id, true)
	change.GetSetLiveness().IsImpaired = true
	return change
}

func (f *fixture) buildLogCopyRequest(node protocol.NodeID) *protocol.Change {
	return f.buildShardChange(&protocol.ShardChange{LogStart: []byte{1}, LogCopyNodeIds: []protocol.NodeID{node}})
}

func TestNoChangeRemovesTheSecondRackBesideAnEligibleNode(t *testing.T) {
	for name, buildChange := range map[string]func(*fixture) *protocol.Change{
		"removal": func(f *fixture) *protocol.Change { return f.buildRemoval(3) },
		"failure": func(f *fixture) *protocol.Change {
			return f.buildPlacement(&protocol.Placement{FailedCopyIds: []uint64{3}})
		},
		"drop": func(f *fixture) *protocol.Change {
			return f.buildPlacement(&protocol.Placement{DroppedCopyIds: []uint64{3}})
		},
		"damage":    func(*fixture) *protocol.Change { return buildDamageReport(3) },
		"promotion": func(f *fixture) *protocol.Change { return f.buildPromotion(2, map[uint64]uint64{1: 5, 2: 5}) },
	} {
		for situation, test := range map[string]struct {
			state          *cluster.State
			buildSetup     func(*fixture) *protocol.Change
			expectsRemoval bool
		}{
			"eligible":    {clustertest.BuildCluster(5, 2), func(f *fixture) *protocol.Change { return f.buildLiveness(4, true) }, false},
			"unfinalized": {clustertest.BuildUnfinalizedCluster(5, 2), func(f *fixture) *protocol.Change { return f.buildLiveness(4, true) }, true},
			"down":        {clustertest.BuildCluster(5, 2), func(f *fixture) *protocol.Change { return f.buildLiveness(4, false) }, true},
			"impaired":    {clustertest.BuildCluster(5, 2), func(f *fixture) *protocol.Change { return f.buildImpairment(4) }, true},
			"draining":    {clustertest.BuildCluster(5, 2), func(*fixture) *protocol.Change { return clustertest.BuildDrain(4, true) }, true},
		} {
			t.Run(name+"/"+situation, func(t *testing.T) {
				f := newTwoRackFixture(t, test.state)
				f.placeInitially(1, 3, 2)
				f.expectApplied(f.buildLiveness(2, false))
				f.expectApplied(test.buildSetup(f))
				f.expectApplied(buildChange(f))
				if isRemoved := f.getShard().FindMember(3) == nil; isRemoved != test.expectsRemoval {
					t.Errorf("shard={%v}, expectsRemoval=%t", f.getShard(), test.expectsRemoval)
				}
			})
		}
	}
}

func TestNewShardCannotStartInOneRackBesideAnEligibleNode(t *testing.T) {
	f := newTwoRackFixture(t, clustertest.BuildCluster(5, 2))
	f.expectRefused(f.buildPlacement(&protocol.Placement{InitialNodeIds: []uint64{1, 3, 5}}), "share a rack")
}

func TestShardInOneRackKeepsItsLogCopyUntilAnotherRackHasACompleteCopy(t *testing.T) {
	f := newTwoRackFixture(t, clustertest.BuildCluster(5, 2))
	f.applyChanges(f.buildLiveness(2, false), f.buildLiveness(4, false))
	f.placeInitially(1, 3, 5)
	f.expectApplied(f.buildLiveness(2, true))
	f.expectApplied(f.buildLogCopyRequest(2))
	f.expectApplied(f.buildRemoval(3))
	f.expectShard("term=1 primary=1 in_sync=[1@1 2@3 4@2:failed] recovering=[3@5]")
	f.expectApplied(f.buildAddition(4))
	f.expectApplied(f.buildAddition(3))
	f.expectShard("term=1 primary=1 in_sync=[1@1 2@3 4@2 3@5] recovering=[]")
	f.expectApplied(f.buildPlacement(&protocol.Placement{AddedNodeIds: []uint64{2}}))
	f.expectApplied(f.buildAddition(5))
	if f.expectShard("term=1 primary=1 in_sync=[1@1 2@3 5@2 3@5] recovering=[]"); f.getShard().UsesLogCopies() {
		t.Errorf("shard={%v}, expected no log_start", f.getShard())
	}
}
