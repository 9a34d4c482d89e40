package replication

import (
	"testing"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

func (f *hostFixture) finishLivenessCheck() {
	f.advanceClock(livenessCheckDelay)
	f.HandleControllerMessage(&protocol.ControllerMessage{BarrierId: f.barriers.sentID, BarrierStateVersion: f.state.Version})
	f.advanceClock(0)
}

func TestRunningNodeChecksLivenessBeforeEachDeletion(t *testing.T) {
	for name, change := range map[string]func(*protocol.StateDelta){
		"move":                  func(*protocol.StateDelta) {},
		"state of a down node":  func(d *protocol.StateDelta) { d.Nodes[0].IsAlive = false },
		"missed configurations": func(d *protocol.StateDelta) { d.Shards[0].ConfigVersion++ },
	} {
		f := newHostFixture()
		f.ApplyState(buildStateOfThreeNodes(2, func(d *protocol.StateDelta) {
			d.Shards[0].TargetCopyCount = 2
			change(d)
		}), 1, nil, true)
		if f.copies[1] == nil {
			t.Errorf("%s: the copy was dropped before the liveness check ended", name)
		}
		f.finishLivenessCheck()
		if f.copies[1] != nil {
			t.Errorf("%s: the copy remains after the liveness check", name)
		}
	}
}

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
		f.CopyManager = NewCopyManager(1, NewDefaultOptions(), f, []RecoveredCopy{{Shard: 1, Copy: 1, Applied: protocol.Position{Term: 2, SeqNo: 9}}})
		f.ApplyState(buildMemberState(1, true), 3, nil, true)
		f.ApplyState(buildMemberState(2, isAlive), 3, nil, false)
		f.finishLivenessCheck()
		for _, reply := range f.lineageChecks {
			reply.IsReply = true
			f.HandleLineageCheck(2, reply)
		}
		f.finishLivenessCheck()
		if isDropped := f.copies[1] == nil; isDropped != isAlive {
			t.Errorf("isDropped=%t although the only member has isAlive=%t", isDropped, isAlive)
		}
	}
}

func TestLivenessCheckScalesWithTheFailureTimeout(t *testing.T) {
	f := newHostFixture()
	f.options.FailureTimeout = livenessCheckDelay
	f.ApplyState(buildStateOfThreeNodes(2, func(d *protocol.StateDelta) { d.Shards[0].TargetCopyCount, d.Nodes[0].IsAlive = 2, false }), 1, nil, true)
	for timeoutCount := 1; timeoutCount <= livenessCheckTimeoutCount; timeoutCount++ {
		f.finishLivenessCheck()
		if isDropped := f.copies[1] == nil; isDropped != (timeoutCount == livenessCheckTimeoutCount) {
			t.Fatalf("isDropped=%t after %d failure timeouts", isDropped, timeoutCount)
		}
	}
}

func TestKeptCopySurvivesAnOutdatedStateWithAllMembers(t *testing.T) {
	for _, areMembersLost := range []bool{true, false} {
		f := newHostFixture()
		applyState := func(version uint64, isMemberAlive bool) {
			f.ApplyState(buildStateOfThreeNodes(2, func(d *protocol.StateDelta) {
				d.Version, d.Shards[0].TargetCopyCount, d.Nodes[2].IsAlive = version, 2, isMemberAlive
			}), 1, nil, true)
		}
		applyState(2, false)
		f.finishLivenessCheck()
		applyState(3, true) // A paused node has this state in its socket buffer.
		applyState(4, !areMembersLost)
		f.finishLivenessCheck()
		if isKept := f.copies[1] != nil; isKept != areMembersLost {
			t.Errorf("isKept=%t with areMembersLost=%t", isKept, areMembersLost)
		}
	}
}
