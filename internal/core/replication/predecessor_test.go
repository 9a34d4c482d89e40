package replication

import (
	"testing"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

// listLocalCopies applies a state in which node 1 has the member memberID and the recovering copy recoveringID. Either may be zero.
func (f *unlistedFixture) listLocalCopies(memberID, recoveringID protocol.CopyID) {
	shard := &protocol.Shard{
		Id: 1, ConfigVersion: 1, PrimaryTerm: 2, PrimaryCopyId: 2, PrimaryIncarnation: 2, MinInSyncCopies: 1, TargetCopyCount: 2,
		InSync: []*protocol.Copy{{Id: 2, NodeId: 2, VerifiedIncarnation: 2}},
	}
	if memberID != 0 {
		shard.InSync = append(shard.InSync, &protocol.Copy{Id: memberID, NodeId: 1})
	}
	if recoveringID != 0 {
		shard.Recovering = []*protocol.Copy{{Id: recoveringID, NodeId: 1}}
	}
	f.ApplyState(cluster.BuildState(&protocol.StateDelta{
		Version: 1, ClusterVersion: cluster.LatestVersion, LastShardId: 1, LastCopyId: 4, Shards: []*protocol.Shard{shard},
		Nodes: []*protocol.Node{{Id: 1, Incarnation: 3, IsAlive: true}, {Id: 2, Incarnation: 2, IsAlive: true, MaxClusterVersion: cluster.LatestVersion}},
	}), 3, nil, true)
}

// deliverProbe asks copy id whether its log has seqNo in term 2.
func (f *unlistedFixture) deliverProbe(id protocol.CopyID, seqNo uint64) {
	f.HandleAppend(2, &protocol.Append{Shard: 1, Copy: id, Term: 2, ConfigVersion: 1, Previous: protocol.Position{Term: 2, SeqNo: seqNo}})
	f.Flush()
}

func TestOnlyACopyThatCouldHaveCaughtUpIsAnIntactPredecessor(t *testing.T) {
	const laterSeqNo, conflictingSeqNo = 100, 2
	probeCopy := func(f *unlistedFixture) {
		f.listLocalCopies(0, 1)
		f.deliverProbe(1, laterSeqNo)
	}
	replaceCopy := func(f *unlistedFixture) { f.listLocalCopies(0, 4) }
	markDamaged := func(f *unlistedFixture) { f.MarkDamaged(1) }
	type steps = []func(*unlistedFixture)
	for name, c := range map[string]struct {
		steps      steps
		expectedID protocol.CopyID
	}{
		"trimmed log": {steps{probeCopy, replaceCopy, replaceCopy}, 1},
		"member": {steps{func(f *unlistedFixture) {
			f.listLocalCopies(1, 0)
			f.deliverProbe(1, laterSeqNo)
		}, replaceCopy}, 1},
		"no answer since the start": {steps{func(f *unlistedFixture) { f.listLocalCopies(0, 1) }, replaceCopy}, 0},
		"replaced before the start": {steps{replaceCopy, func(f *unlistedFixture) { f.deliverProbe(1, laterSeqNo) }, replaceCopy}, 0},
		"damaged before":            {steps{probeCopy, markDamaged, replaceCopy}, 0},
		"damaged afterwards":        {steps{probeCopy, replaceCopy, markDamaged}, 0},
		"diverged":                  {steps{probeCopy, func(f *unlistedFixture) { f.deliverProbe(1, conflictingSeqNo) }, replaceCopy}, 0},
		"unlisted in between":       {steps{probeCopy, func(f *unlistedFixture) { f.listLocalCopies(0, 0) }, replaceCopy}, 0},
		"lost writes": {steps{probeCopy, replaceCopy, func(f *unlistedFixture) {
			f.finishLivenessCheck()
			f.answerLastCheck(t, true)
		}}, 0},
		"first replacement damaged": {steps{probeCopy, func(f *unlistedFixture) {
			f.listLocalCopies(0, 3)
			f.deliverProbe(3, laterSeqNo)
			f.MarkDamaged(3)
		}, replaceCopy}, 0},
		"member beside a damaged replacement": {steps{probeCopy, func(f *unlistedFixture) {
			f.listLocalCopies(1, 3)
			f.MarkDamaged(3)
		}, replaceCopy}, 0},
	} {
		f := newUnlistedFixture()
		for _, runStep := range c.steps {
			runStep(f)
		}
		if predecessorID := f.FindIntactPredecessor(4); predecessorID != c.expectedID || f.copies[1] == nil {
			t.Errorf("%s: predecessorID=%d, expected %d and that copy 1 remains", name, predecessorID, c.expectedID)
		}
	}
}
