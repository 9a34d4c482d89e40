package replication

import (
	"slices"
	"testing"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

func (f *hostFixture) requireReadable(t *testing.T, description string, barrierID uint64, expected []ReadableCopy, isExpectedConfirmed bool) {
	t.Helper()
	readable, isConfirmed := f.ListReadableCopies(barrierID, []protocol.ShardID{1, 2})
	if f.Flush(); !slices.Equal(readable, expected) || isConfirmed != isExpectedConfirmed {
		t.Fatalf("%s: readable=%v and isConfirmed=%t, expected %v and %t", description, readable, isConfirmed, expected, isExpectedConfirmed)
	}
}

func (f *hostFixture) answerBarrier(barrierID, stateVersion uint64) {
	f.HandleControllerMessage(&protocol.ControllerMessage{BarrierId: barrierID, BarrierStateVersion: stateVersion})
	f.Flush()
}

// buildTermState has the copy on primaryNode as the only member.
func buildTermState(version, primaryNode uint64) *cluster.State {
	return cluster.BuildState(&protocol.StateDelta{
		Version: version, LastShardId: 1,
		Nodes: []*protocol.Node{{Id: 1, Incarnation: 1, IsAlive: true}, {Id: 2, Incarnation: 2, IsAlive: true}},
		Shards: []*protocol.Shard{{
			Id: 1, ConfigVersion: version, PrimaryTerm: version, PrimaryCopyId: primaryNode, PrimaryIncarnation: primaryNode, MinInSyncCopies: 1,
			InSync: []*protocol.Copy{{Id: primaryNode, NodeId: primaryNode, VerifiedIncarnation: primaryNode}},
		}},
	})
}

func TestReadOfSeveralShardsNeedsABarrierThatStartedAfterIt(t *testing.T) {
	f := newHostFixture()
	earlierID := f.GetNextBarrierID()
	f.requireReadable(t, "before any reply", earlierID, nil, false)
	laterID := f.GetNextBarrierID()
	f.answerBarrier(earlierID, 1)
	f.requireReadable(t, "after the reply", earlierID, []ReadableCopy{{Shard: 1, Copy: 1}}, true)
	f.requireReadable(t, "after the reply to an earlier barrier", laterID, nil, false)
	f.answerBarrier(laterID, 2)
	f.requireReadable(t, "before the state of the reply", laterID, nil, false)
	f.ApplyState(buildTermState(2, 2), 1, nil, true)
	f.requireReadable(t, "after the loss of the primary", laterID, nil, true)
}

func TestReadOfSeveralShardsOmitsAPrimaryWithInheritedWrites(t *testing.T) {
	f := &hostFixture{documents: map[protocol.Key]protocol.Document{}}
	entries := []protocol.Entry{
		{Position: protocol.Position{Term: 1, SeqNo: 1}},
		{Position: protocol.Position{Term: 1, SeqNo: 2}, Operation: protocol.OperationCreate, Key: protocol.NewKey("", "1"), Version: 1, Source: []byte("{}")},
	}
	f.CopyManager = NewCopyManager(1, NewDefaultOptions(), f, []RecoveredCopy{{Shard: 1, Copy: 1, Entries: entries}})
	f.ApplyState(buildTermState(2, 1), 1, nil, true)
	barrierID := f.GetNextBarrierID()
	f.requireReadable(t, "before the reply", barrierID, nil, false)
	f.answerBarrier(barrierID, 2)
	f.requireReadable(t, "before the term's first commit", barrierID, nil, true)
	f.completeSync()
	f.requireReadable(t, "after that commit", barrierID, []ReadableCopy{{Shard: 1, Copy: 1}}, true)
}
