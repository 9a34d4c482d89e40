package replication

import (
	"testing"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

func TestReturningNodeDropsUnlistedCopyOnlyIfMembersAreAlive(t *testing.T) {
	buildMemberState := func(version uint64, isAlive bool) *cluster.State {
		return cluster.BuildState(&protocol.StateDelta{
			Version: version, LastShardId: 1, LastCopyId: 2,
			Nodes: []*protocol.Node{{Id: 1, Incarnation: 3, IsAlive: true}, {Id: 2, Incarnation: 2, IsAlive: isAlive}},
			Shards: []*protocol.Shard{{
				Id: 1, ConfigVersion: 1, PrimaryTerm: 2, PrimaryCopyId: 2, PrimaryIncarnation: 2, MinInSyncCopies: 1, TargetCopyCount: 1,
				InSync: []*protocol.Copy{{Id: 2, NodeId: 2, VerifiedIncarnation: 2}},
			}},
		})
	}
	for _, isAlive := range []bool{false, true} {
		f := &hostFixture{}
		f.CopyManager = NewCopyManager(1, NewDefaultOptions(), f, []RecoveredCopy{{Shard: 1, Copy: 1, Applied: protocol.Position{Term: 1, SeqNo: 9}}})
		f.ApplyState(buildMemberState(1, true), 3, nil, true)
		f.ApplyState(buildMemberState(2, isAlive), 3, nil, false)
		f.advanceClock(livenessCheckDelay)
		f.HandleControllerMessage(&protocol.ControllerMessage{BarrierId: f.barriers.sentID, BarrierStateVersion: 2})
		f.advanceClock(0)
		if isDropped := f.copies[1] == nil; isDropped != isAlive {
			t.Errorf("isDropped=%t although the only member has isAlive=%t", isDropped, isAlive)
		}
	}
}
